"""Stories of a network that the last release made, by the steps of docs/upgrades.md. They need --old-program."""

import hashlib
import os
import pathlib
import signal
import time

from harness import RIDGELINE, Network, Process, Validator, kill_at_once
from holders import Holder, debit
from keyers import dated, key_of, keyed
from of_devices import compare
from of_operating import judge
from of_riders import disturb
from riders import Client
from storms import Storm
from telling import Unfit, story, until, wait_for
from wire import ACCOUNTS, KEYS


def start_old(network: Network, standbys: int) -> None:
    if not network.options.old_program:
        raise Unfit("name the last release's `ridgeline` with --old-program")
    network.program = network.options.old_program
    network.start(2, standbys, archive=True, gateways=2, snapshot_every_bytes=300_000, segment_bytes=262_144)


def load(network: Network, name: str) -> None:
    """New riders, who have no read token yet."""
    network.loaded = True
    for n in range(12):
        network.spawn(Client(network, f"{name}-{n}", network.options.seed).ride, 0.05)


def stop_everything(network: Network) -> None:
    network.note("fault", kind="kill-everything")
    kill_at_once(network.processes())


def migrate(network: Network) -> None:
    """Once, when this build first takes the archive over."""
    if network.program == RIDGELINE and not os.path.exists(os.path.join(network.folder, "network/archive.record")):
        network.must("migrate-archive network/archive.sqlite")


def start_everything(network: Network, program: str) -> None:
    network.program = program
    migrate(network)
    for process in network.processes():
        process.command[0] = program
        process.start()
    if not wait_for(network.is_whole, 90):
        network.note("not-whole", status=network.status())


def upgrade(network: Network) -> tuple[float, float]:
    """When the command was first given, and when it had ended well. Faults may make it take several tries."""
    began = time.time()
    until("`admin upgrade` is done", lambda: network.run("admin upgrade --timeout 150")[0] == 0, 150)
    return began, time.time()


def ask_for_rules(network: Network) -> None:
    """An older command's order that no wallet can afford is declined under rules 7, and forgotten under rules 8."""
    holder, (encoded, noted) = Holder(network, None), debit(None, [("m0", 2**60)])
    action = encoded, noted | {"asks_for_rules": True}
    while network.loaded:
        for wallet in ACCOUNTS[90:120]:
            if network.loaded:
                holder.send(holder.sign_operation(wallet, KEYS[wallet], action, 30, dated(0)), 500)
                time.sleep(0.02)


def wrong_switches(network: Network, began: float, done: float) -> dict[str, list]:
    rows = list(network.rows)
    asked = {row["id"]: row["at"] for row in rows if row.get("asks_for_rules")}
    receipts = [row for row in rows if "settled" in row and row["id"] in asked]
    new, old = ([row for row in receipts if row["settled"][0] == it] for it in ("forgotten", "declined"))
    if not any(asked[row["id"]] > done for row in receipts) or not old:
        raise Unfit("no order was answered before the upgrade, or none after it")
    first: dict[int, int] = {}
    for _, shard, height, *_ in (row["settled"] for row in new):
        first[shard] = min(height, first.get(shard, height))
    return {
        "P90 new rules before the command": [row for row in new if row["at"] < began],
        "P90 old rules after the command has ended": [row for row in old if asked[row["id"]] > done],
        "P90 a shard's rules go back": [it for it in old if it["settled"][2] > first.get(it["settled"][1], 2**64)],
    }


def takes_keys(network: Network) -> bool:
    """Whether every wallet that is tried gets an answer to a key. None can afford its payment."""
    holder, action = Holder(network, None), keyed(debit(None, [("m0", 2**60)]), key_of(1))
    return all(holder.settle(holder.sign_operation(it, KEYS[it], action), 20) for it in ACCOUNTS[90:120])


def refuses_the_disk(old_program: str, validator: Validator) -> bool:
    """Whether the old program exits with an error, and changes nothing."""

    def contents() -> dict[pathlib.Path, bytes]:
        files = (it for it in pathlib.Path(validator.data).rglob("*") if it.is_file())
        return {it: hashlib.sha256(it.read_bytes()).digest() for it in files}

    validator.kill()
    before, validator.command[0] = contents(), old_program
    child = validator.start().child
    if has_refused := bool(wait_for(child.poll, 20)):
        validator.child = None
    validator.kill()
    is_unchanged, validator.command[0] = contents() == before, RIDGELINE
    validator.start()
    return has_refused and is_unchanged


@story
def upgrade_in_a_storm(network: Network) -> tuple[bool, str]:
    """The last release makes and loads a network. It restarts on this build in mid-move, and is upgraded in a storm."""
    start_old(network, 12)
    load(network, "rider")
    network.spawn(Client(network, None).follow, "m0", True)
    network.spawn(Client(network, None).keep_books, "w1")
    old = Client(network, "first").pay("w100", "m0", 1)["id"]
    until("a seat is replaced", lambda: network.run("admin replace 0/3 --timeout 200")[0] == 0, 150)
    until("a receipt is saved", lambda: network.run(f"lookup {old} --receipt old.json")[0] == 0)
    time.sleep(10)
    storm, seed = Storm(network, 0.5, False, False), network.options.seed  # its first old disks are of the last release
    network.must("admin move --from 0 --to 1 --percent 30 --no-wait")
    stop_everything(network)
    start_everything(network, RIDGELINE)
    broken = {"P90 a key is taken before the command": [True] * takes_keys(network)}

    network.spawn(ask_for_rules, network)
    network.spawn(storm.watch)
    network.spawn(storm.operate, seed)
    for n in range(3):
        network.spawn(storm.blow, f"{seed} {n}")
    time.sleep(20)
    began, done = upgrade(network)
    time.sleep(40)
    network.end_load()
    broken |= wrong_switches(network, began, done)
    if wait_for(network.is_whole, 150):
        broken["P90 a key is not taken after it"] = [True] * (not takes_keys(network))
        is_refused = refuses_the_disk(network.options.old_program, network.seats("gov")[0])
        broken["P92 the old program takes or changes an upgraded disk"] = [] if is_refused else ["gov/0"]
    code, answer = network.run("verify old.json --online --timeout 60")
    broken["P89 an old receipt does not verify"] = [answer] * (code != 0)
    return judge(network, broken, f"the upgrade took {done - began:.1f} s")


@story
def going_back(network: Network) -> tuple[bool, str]:
    """The last release, this build, that release, and this build upgraded. Validators fail under load in each."""
    start_old(network, 0)

    def ride_through_faults(name: str) -> None:
        load(network, name)
        network.spawn(disturb, network, ["0", "1", "gov"])
        time.sleep(10)

    for name, following in ("old", RIDGELINE), ("new", network.options.old_program), ("back", RIDGELINE):
        ride_through_faults(name)
        network.end_load()
        stop_everything(network)
        start_everything(network, following)
    ride_through_faults("last")
    network.spawn(ask_for_rules, network)
    time.sleep(5)
    began, done = upgrade(network)
    time.sleep(10)
    network.end_load()
    broken = wrong_switches(network, began, done) | {"P90 a key is not taken": [True] * (not takes_keys(network))}
    return judge(network, broken, f"the upgrade took {done - began:.1f} s")


@story
def recovered_before(network: Network) -> tuple[bool, str]:
    """The last release has recovered a network with debts. Before its upgrade and after, nothing is paid again."""
    start_old(network, 0)
    payer, debtor = network.wallet_in(0), network.wallet_in(0, 1)
    rider, shop, spender = (network.wallet_in(1, n) for n in range(3))
    mandate = network.must(f"mandate --owner {debtor} --key {KEYS['w0'].address} --to {spender} --limit 900")["id"]
    till = network.must(f"card issue --owner {shop} --key {KEYS['w0'].address} --limit 900")["id"]
    kept, lost = (f"pay --from {it} --to {shop} --amount 250 --reference invoice" for it in (rider, payer))
    refund = f"refund {network.must(kept)['id']} --account {shop} --under {till} --signer w0 --idempotency-key"
    network.must(f"{refund} a --amount 100")
    until("the archive has the mandate", lambda: network.run(f"lookup {mandate}")[0] == 0)
    network.archive.kill()
    network.must(f"{lost} --receipt lost.json")
    network.must(collect := f"collect {mandate} --account {debtor} --signer w0 --to {spender} --owed 500")
    spent = network.must(f"pay --from {spender} --to {rider} --amount 10500")["id"]
    kill_at_once(network.seats("0"))
    network.archive.start()
    until("the archive has what was spent", lambda: network.run(f"lookup {spent}")[0] == 0)
    kill_at_once(network.processes())
    network.must(f"export last --archive network/archive.sqlite --shortfalls-from {KEYS['m5'].address}")
    network.must(f"init --dir new --balances last --shards 1 --ignore-size --host {network.host} --base-port 23000")
    network.others.append(up := Process(network, "up", [network.program, "up", "--dir", "new"]))
    cases, old = {}, "--old-database network/archive.index"

    def run(line: str) -> int | None:
        return network.run(f"{line} --dir new --state state-{len(network.rows)}")[0]

    for when in "by the last release", "before the upgrade":
        up.start()
        network.must("status --dir new --wait 100")
        cases[f"the order that was kept, {when}"] = run(kept) != 0, True
        if network.program != RIDGELINE:
            up.signal(signal.SIGTERM)
            until("the network has stopped", lambda: not up.runs())
            network.program = up.command[0] = RIDGELINE
            for name in "archive", "archive-2":
                network.must(f"migrate-archive new/{name}.sqlite --dir new")
    network.must("migrate-archive network/archive.sqlite")
    network.must("admin upgrade --dir new --timeout 60")
    cases["orders after the upgrade"] = [run(kept), run(lost)], [1, 1]
    owners = f"{payer} lost.json", rider, shop
    cases["reconciling"] = [run(f"reconcile --owner {it} --nothing-else {old}") for it in owners], [0] * 3
    again = kept, lost, f"{refund} a --amount 100 {old}", f"{refund} b --amount 151 {old}", collect, collect
    cases["once reconciled"] = [run(it) for it in (*again, "holds release")], [1, 1, 0, 1, 0, 0, 0]
    due = {payer: 10_000, debtor: 9_500, rider: 20_350, shop: 10_400, spender: 0, "m5": 10**8 - 250}
    return compare(cases | {"balances": ({it: network.must(f"balance {it} --dir new")["balance"] for it in due}, due)})
