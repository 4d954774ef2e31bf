"""Stories of a back office whose jobs are killed, repeated and run twice at once, while validators fail."""

import collections
import concurrent.futures
import pathlib
import random

from harness import Network
from of_riders import disturb
from riders import Client
from telling import story, until
from wire import ACCOUNTS, OPENING


def open_the_office(network: Network) -> str:
    """Its key's address."""
    network.start(2, archive=True)
    network.load()
    return network.must("keygen office.key")["address"]


def at_once(network: Network, lines: list[str], may_refuse: str | None = None) -> list[dict]:
    """Each is killed at three moments, and then run until it succeeds, or refuses in those words."""

    def run(number: int, line: str) -> dict:
        rng, line = random.Random(f"{network.options.seed} {number} {line}"), f"{line} --state state-{number}"
        for _ in range(3):
            network.run(line, rng.uniform(0.01, rng.choice((0.08, 0.6))))

        def ended() -> dict | bool:
            code, answer = network.run(line)
            return (code == 0 or bool(may_refuse) and may_refuse in answer.get("error", "")) and answer

        return until(f"`{line}` ends", ended, 150)

    with concurrent.futures.ThreadPoolExecutor(len(lines)) as pool:
        return list(pool.map(run, range(len(lines)), lines))


def gains_other_than(network: Network, due: dict[str, int]) -> dict[str, tuple[int, int]]:
    """Of the wallets that the load leaves alone, once all money has landed: the gain, and what was due."""
    network.end_load()
    until("the books balance at rest", lambda: (audit := network.run("audit"))[0] == 0 and audit[1]["in_flight"] == 0)
    clerk, wrong = Client(network, "clerk"), {}
    for name in ACCOUNTS[90:120]:
        until("a receipt shows the shard's height", lambda name=name: clerk.settle(clerk.sign(name, "m0", 2**60)))
        read = until("a read", lambda name=name: (row := clerk.read(name))["status"] == 200 and row)
        if (gain := read["balance"] - OPENING["w"]) != due.get(name, 0):
            wrong[name] = gain, due.get(name, 0)
    return wrong


def kills(network: Network) -> int:
    return sum(row["what"] == "command" and row["code"] is None for row in network.rows)


@story
def collected_once(network: Network) -> tuple[bool, str]:
    """Three offices collect under one mandate. Two have the same taps, and the third has an old database."""
    office = open_the_office(network)
    payer, payee = network.wallet_in(0), network.wallet_in(1)
    mandate = network.must(f"mandate --owner {payer} --key {office} --to {payee} --limit 9000 --per 1day")["id"]
    network.spawn(disturb, network, ["0", "1"])
    line = f"collect {mandate} --account {payer} --signer office.key --to {payee} --owed"
    rounds = {it: at_once(network, [f"{line} {it - old}" for old in (0, 0, 70)]) for it in range(100, 2001, 20)}
    totals = [(owed, answers) for owed, answers in rounds.items() if max(it["total"] for it in answers) != owed]
    network.must(f"close {mandate} --signer {payer} --timeout 60")
    code, late = network.run(f"{line} 2500 --timeout 60")
    totals += [late] * ((code, late.get("outstanding")) != (3, 500))
    wrong = gains_other_than(network, {payer: -2000, payee: 2000}) or totals
    return not wrong, f"{len(rounds)} uploads, {kills(network)} kills; wrong: {wrong or 'none'}"


@story
def refunded_once(network: Network) -> tuple[bool, str]:
    """Four tills refund 100 of a leg of 250, under three idempotency keys. Two keys must be paid, each once."""
    office = open_the_office(network)
    rider, shop, other = network.wallet_in(0), network.wallet_in(1), network.wallet_in(1, 1)
    card = network.must(f"card issue --owner {shop} --key {office} --limit 9000 --per 1day")["id"]
    split = f"debit --signer {rider} --to {shop}=250 --to {other}=250 --reference"
    fares = [network.must(f"{split} {n}")["id"] for n in range(8)]
    network.spawn(disturb, network, ["0", "1"])
    twice = []
    for fare in fares:
        line = f"refund {fare} --account {shop} --under {card} --signer office.key --amount 100 --idempotency-key"
        ids = [it.get("id") for it in at_once(network, [f"{line} {key}" for key in "aabc"], "refunded already")]
        twice += [ids] * (ids[0] != ids[1] or len(set(ids) - {None}) != 2)
    wrong = gains_other_than(network, {rider: -300 * 8, shop: 50 * 8, other: 250 * 8})
    return not wrong and not twice, f"8 fares, {kills(network)} kills; wrong: {wrong or twice or 'none'}"


@story
def paid_out_once(network: Network) -> tuple[bool, str]:
    """Three processes run one payout. Then its plan is lost, and it is prepared and run again."""
    open_the_office(network)
    rng, due = random.Random(network.options.seed), collections.Counter()
    lines = [(f"w{rng.randrange(90, 120)}", rng.randint(1, 999), n) for n in range(20_000)]
    for payee, amount, _ in lines:
        due[payee] += amount
    wages = "".join(f"{payee},{amount},wages-{n}\n" for payee, amount, n in lines)
    pathlib.Path(network.folder, "wages.csv").write_text("payee,amount,reference\n" + wages)
    network.must("payout prepare wages.csv --signer m5 --plan first.plan")
    network.spawn(disturb, network, ["0", "1"])
    until("a fault", lambda: any(row["what"] == "fault" for row in list(network.rows)))
    at_once(network, ["payout run wages.csv --signer m5 --plan first.plan"] * 3)
    again = network.run("payout prepare wages.csv --signer m5 --plan second.plan --timeout 40")[0]
    network.must("payout prepare wages.csv --signer m5 --plan third.plan --recover --timeout 40")
    at_once(network, ["payout run wages.csv --signer m5 --plan third.plan"])
    wrong = gains_other_than(network, due)
    seen = f"20000 lines, {kills(network)} kills; preparing again exits with {again}; wrong: {wrong or 'none'}"
    return not wrong and again == 1, seen
