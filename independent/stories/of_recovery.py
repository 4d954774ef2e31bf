"""Stories of a new network that opens with an old one's money, as docs/recovery.md says."""

import csv
import json
import pathlib
import shutil
import time

from harness import RIDGELINE, Network, Process, kill_at_once
from holders import Holder, Holders, authorize, debit
from holders import close as closing
from judge import close, verdict
from of_operating import judge
from of_riders import disturb
from riders import BASE_PORT, Client
from telling import Unfit, story, until, wait_for
from wire import ACCOUNTS, FINAL, KEYS, OPENING


def accounts(network: Network) -> dict[str, tuple[int, list]]:
    clerk = Client(network, None)
    rows = (until("a read", lambda it=it: (row := clerk.read(it))["status"] == 200 and row) for it in ACCOUNTS)
    return {row["account"]: (row["balance"], row["records"]) for row in rows}


def open_anew(network: Network, export: str) -> dict[str, tuple[int, list]]:
    """Stops the old network for good. Its gateway's address then serves the new one, whose accounts are returned."""
    kill_at_once(network.processes())
    network.must(f"init --dir new --balances {export} --shards 1 --ignore-size --host {network.host} --base-port 23000")
    listen = ["--listen", f"{network.host}:{BASE_PORT + 900}", "--anonymous", "pay,balance:all"]
    network.others.append(Process(network, "up", [RIDGELINE, "up", "--dir", "new"]).start())
    network.gateways = [Process(network, "new-gateway", [RIDGELINE, "gateway", "--dir", "new", *listen]).start()]
    network.must("status --dir new --wait 100")
    network.must("audit --dir new")
    return accounts(network)


def exports_monday(network: Network) -> bool:
    """False while the archive has only one side of a move, which D4 refuses. Any other failure ends the story."""
    code, answer = network.run("export monday --archive network/archive.sqlite")
    if code != 0 and "Export again once the archives have them" not in answer.get("error", ""):
        raise Unfit(f"`ridgeline export` exited with {code}: {answer}")
    return code == 0


def busy_day(network: Network) -> Holders:
    """Fares, cards and faults, with a move on each side of an export."""
    network.start(2, archive=True)
    network.load(8, 0.05)
    holders = Holders(network)
    network.spawn(disturb, network, ["0", "1"])
    time.sleep(8)
    network.must("admin move --from 0 --to 1 --percent 30 --no-wait --timeout 60")
    time.sleep(2)
    until("the archive has both sides of the move", lambda: exports_monday(network))
    time.sleep(4)
    network.run("admin move --from 1 --to 0 --percent 50 --timeout 60")
    time.sleep(4)
    return holders


@story
def suspended(network: Network) -> tuple[bool, str]:
    """A suspended network pays nothing new, through a restart too. Its export has the balances that reads prove."""
    network.start(2, archive=True)
    payers, rider = (network.wallet_in(0), network.wallet_in(1)), Client(network, "rider")
    network.load(8, 0.05)
    time.sleep(5)
    earlier = rider.pay(*payers, 5, lasts=110)
    network.must("admin suspend --timeout 60")
    fares = [rider.sign(payer, "m0", 1, lasts=110) for payer in payers]
    answers = [rider.send(fare) for fare in fares]
    kill_at_once(network.validators.values())
    for validator in network.validators.values():
        validator.start()
    until("all are back", network.is_whole)
    answers += [rider.send(fare) for fare in fares]
    network.must("export today")
    rows = csv.DictReader(pathlib.Path(network.folder, "today/balances.csv").read_text().splitlines())
    exported, read = {row["address"]: int(row["balance"]) for row in rows}, accounts(network)
    broken = {
        "P119 a new fare has an outcome": [row for row in answers if row["status"] != 504],
        "P119 a resend has none": [earlier] * (not rider.settle(network.sent[earlier["id"]], 10)),
        "P120 a balance is wrong": [it for it in ACCOUNTS if exported.get(KEYS[it].address, 0) != read[it][0]],
    }
    network.must("admin reopen --timeout 60")
    broken["P119 it does not reopen"] = [it for it in fares if (rider.settle(it) or {}).get("status") != 200]
    return judge(network, broken, f"{len(exported)} accounts were exported")


@story
def exported_whole(network: Network) -> tuple[bool, str]:
    """Every disk is lost once the archive has it all. The new network has each balance and authorization as it was."""
    found = close(network, holders=busy_day(network))
    before, stale = accounts(network), Client(network, None).sign("m2", "w100", 1, lasts=110)
    kill_at_once(network.processes())
    network.must("export last --from monday --archive network/archive.sqlite")
    after = open_anew(network, "last")
    broken = {
        "P120 an account differs": [[it, before[it], after[it]] for it in ACCOUNTS if before[it] != after[it]],
        "P121 an old transfer runs": [stale] * (Client(network, None).send(stale)["status"] in FINAL),
    }
    holds, seen = verdict(network, found | {promise: cases for promise, cases in broken.items() if cases})
    return holds, f"{sum(len(records) for _, records in after.values())} authorizations were carried over; {seen}"


@story
def exported_in_part(network: Network) -> tuple[bool, str]:
    """The archive dies under load, and then every disk. `verify` says of each fare whether its money has moved."""
    busy_day(network)
    for n in range(8):
        if n == 3:
            wait_for(lambda: network.run("history w112")[1], 30)
        if n == 6:
            network.archive.kill()
        network.must(f"pay --from w{100 + n} --to w{110 + n} --amount 7 --receipt fare-{n}.json --timeout 60")
    network.end_load()
    kill_at_once(network.processes())
    network.must(f"export last --from monday --archive network/archive.sqlite --shortfalls-from {KEYS['m5'].address}")
    after = {name: balance - OPENING[name[0]] for name, (balance, _) in open_anew(network, "last").items()}
    codes = [network.run(f"verify fare-{n}.json --dir new --database network/archive.sqlite")[0] for n in range(8)]
    fares = [(codes[n], after[f"w{100 + n}"], after[f"w{110 + n}"]) for n in range(8)]
    carried, lost, shortfall = (0, -7, 7), (10, 0, 0), (10, 0, 7)
    holds = fares[:3] == [carried] * 3 and fares[6:] == [lost] * 2 and set(fares) <= {carried, lost, shortfall}
    made = sum(after.values())
    return holds and not made, f"the supply changed by {made}; exit codes, and the gains of payer and payee: {fares}"


@story
def exported_in_a_move(network: Network) -> tuple[bool, str]:
    """The archive has a moved account's new shard, and lacks its old one. That is refused, or adds up with a bearer."""
    network.start(2, archive=True)
    payer, payee = network.wallet_in(0), network.wallet_in(1)
    until("the archive has begun", lambda: network.run(f"history {payer}")[0] == 0)
    network.archive.kill()
    network.must(f"admin place {KEYS[payer].address} --to 1")
    network.must(f"card issue --owner {payer} --key {KEYS['w101'].address} --limit 900 --per 1day")
    Client(network, None).pay(payer, payee, 7)
    kill_at_once(network.seats("0"))
    network.archive.start()

    def is_refused() -> bool:
        shutil.rmtree(pathlib.Path(network.folder, "monday"), ignore_errors=True)
        return not exports_monday(network)

    was_refused = bool(wait_for(is_refused, 60))
    time.sleep(3)  # for the archive to take the fare as well as the card
    kill_at_once(network.processes())
    network.must(f"export last --archive network/archive.sqlite --shortfalls-from {KEYS['m5'].address}")
    after = open_anew(network, "last")
    gains = {name: gain for name, (balance, _) in after.items() if (gain := balance - OPENING[name[0]])}
    holds = was_refused and gains == {payer: -7, payee: 7} and len(after[payer][1]) == 1
    return holds, f"refused at first: {was_refused}; gains {gains}; the payer has {len(after[payer][1])} cards"


@story
def lien(network: Network) -> tuple[bool, str]:
    """A payee has spent a credit whose debit is lost. When that is made again, it can go only to the bearer."""
    network.start(2, archive=True)
    payer, payee, shop = network.wallet_in(0), network.wallet_in(1), network.wallet_in(1, 1)
    office, rider, stranger = Holder(network, "office"), Client(network, "rider"), KEYS["w0"]
    mandate = office.operate(payer, KEYS[payer], authorize(None, KEYS[payee].key.hex(), [payee], 900))["id"]
    until("the archive has the mandate", lambda: office.ask("find", f"/v1/operations/{mandate}")["status"] == 200)
    network.archive.kill()
    office.operate(payer, KEYS[payee], collection := debit(mandate, [(payee, 500)], 0))
    rider.token = office.token
    rider.pay(payee, shop, 10_500)
    kill_at_once(network.seats("0"))
    network.archive.start()
    until("the archive has what was spent", lambda: Client(network, None).list("feed", shop, "limit=1").get("items"))
    kill_at_once(network.processes())
    network.must(f"export last --archive network/archive.sqlite --shortfalls-from {KEYS['m5'].address}")
    liens = open_anew(network, "last")[payee][1]
    if [it["limit"] for it in liens] != [505]:  # with its deposit, which the bearer has lent too
        return False, f"the payee opens with {liens}"
    network.id = bytes.fromhex(json.loads(pathlib.Path(network.folder, "new/genesis.json").read_text())["network"])
    office, rider, id = Holder(network, "office"), Client(network, "rider"), liens[0]["id"]
    again = office.operate(payer, KEYS[payee], collection)
    rider.token = office.token
    rows = [
        again,
        until("a fare has an outcome", lambda: rider.settle(rider.sign(payee, shop, 1))),
        office.operate(payee, KEYS[payee], closing(id)),
        office.operate(payee, stranger, closing(id)),
        office.operate(payee, KEYS[payee], debit(id, [(shop, 505)], has_references=False)),
        office.operate(payee, stranger, debit(id, [("m5", 505)], has_references=False)),
    ]
    until("the bearer's credit has landed", lambda: office.read("m5")["status"] == 200)
    after = accounts(network)
    gains = {name: gain for name, (balance, _) in after.items() if (gain := balance - OPENING[name[0]])}
    holds = [row["status"] for row in rows] == [200, 402, 402, 402, 402, 200] and not after[payee][1]
    seen = f"the outcomes are {[row['settled'][0] for row in rows]}, and the gains {gains}"
    return holds and gains == {payer: -500, payee: -10_000, shop: 10_500}, seen
