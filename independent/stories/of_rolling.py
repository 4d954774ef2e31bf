"""A network of the last release is rolled and upgraded, with that release's gates and back office at work on it.

It needs --old-program and --old-sdk. The gates and the office keep to wallets that the load leaves alone.
"""

import collections
import pathlib
import signal
import time
from collections.abc import Callable

from harness import RIDGELINE, Network, Process
from judge import close, verdict
from of_gates import Barrier
from of_operating import GATE, restart_in_turn
from of_upgrades import load, migrate, start_old
from riders import Client
from telling import Unfit, story, until, wait_for
from wire import ACCOUNTS, KEYS

PRICE = 3
TILL, BUYER, EMPLOYER, KIOSK, SHOP = "w99", "w116", "w117", "w118", "w119"
WAGES = [(f"w{110 + line % 4}", 1 + line % 7) for line in range(320)]


class Scheme:
    """What the old programs have done, and what each wallet must gain by it."""

    def __init__(self, network: Network) -> None:
        self.network, self.old = network, network.options.old_program
        self.due: collections.Counter[str] = collections.Counter()
        self.broken: dict[str, list] = collections.defaultdict(list)
        self.orders: list[str] = []
        self.is_upgrading = False
        self.token = network.must("token add gate --scope pay")["token"]
        line = f"card issue --key {KEYS[TILL].address} --limit 9000 --owner"
        self.tills = {shop: network.must(f"{line} {shop}")["id"] for shop in (SHOP, KIOSK)}
        old_gate = pathlib.Path(network.options.old_sdk, "dist/examples/gate.js")
        self.gates = {SHOP: self.gate(SHOP, old_gate, True), KIOSK: self.gate(KIOSK, old_gate, False)}

    def gate(self, shop: str, program: pathlib.Path, has_till: bool) -> Barrier:
        till = f"{TILL[1:]}:{self.tills[shop]}" if has_till else "none"
        return Barrier(self.network, f"gate-{shop}", program, shop, RIDGELINE_TOKEN=self.token, RIDGELINE_TILL=till)

    def count(self, payer: str, payee: str, amount: int) -> None:
        self.due.update({payer: -amount, payee: amount})

    def expect(self, what: str, line: str, holds: Callable[[int | None, dict], object], old: bool = False) -> dict:
        line += f" --timeout 60 --state {'old' if old else len(self.network.rows)}"
        code, answer = self.network.run(line, program=self.old if old else RIDGELINE)
        self.broken[what] += [[line, code, answer]] * (not holds(code, answer))
        return answer

    def gain(self, wallet: str) -> int:
        clerk = Client(self.network, None)
        return until("a read", lambda: clerk.read(wallet).get("balance")) - 10_000

    def ride(self, shop: str, riders: range) -> None:
        while self.network.loaded:
            for rider in riders:
                self.count(f"w{rider}", shop, PRICE * (self.gates[shop].tap(rider, PRICE) == "open"))
            time.sleep(0.5)

    def order(self) -> None:
        """An old command pays each order, until the upgrade stops it."""
        while self.network.loaded:
            line = f"pay --from {BUYER} --to w115 --amount 2 --reference order-{len(self.orders)}"
            code, answer = self.network.run(f"{line} --state orders --timeout 60", program=self.old)
            if self.is_upgrading and stops_with(1, "gap")(code, answer):
                return
            self.broken["an old `pay --reference` fails"] += [[line, code, answer]] * (code != 0)
            self.count(BUYER, "w115", 2 * (code == 0))
            self.orders.append(line)
            time.sleep(1)

    def walk_away(self, rider: int) -> None:
        """At each gate a rider is turned away while the gateway is paused, and does not come back."""
        self.network.gateways[0].signal(signal.SIGSTOP)
        said = [gate.tap(rider + n, PRICE) for n, gate in enumerate(self.gates.values())]
        self.network.gateways[0].signal(signal.SIGCONT)
        if "open" in said:
            raise Unfit("a gate has opened without its gateway")
        until("both fares are paid", lambda: self.gain(f"w{rider}") == self.gain(f"w{rider + 1}") == -PRICE, 25)

    def pay_half_of_the_wages(self) -> int:
        """Returns how much. The run gets a millisecond at a time."""
        rows = "".join(f"{payee},{amount},wages-{n}\n" for n, (payee, amount) in enumerate(WAGES))
        pathlib.Path(self.network.folder, "wages.csv").write_text("payee,amount,reference\n" + rows)
        self.network.must(f"payout prepare wages.csv --signer {EMPLOYER} --plan wages.plan")
        run, total = Process(self.network, "payout", [self.old, *RUN_WAGES.split()]).start(), sum(it[1] for it in WAGES)
        while -self.gain(EMPLOYER) < total // 4:
            run.signal(signal.SIGCONT)
            time.sleep(0.001)
            run.signal(signal.SIGSTOP)
            time.sleep(0.1)
        run.kill()
        time.sleep(2)
        for payee, amount in WAGES:
            self.count(EMPLOYER, payee, amount)
        if (paid := -self.gain(EMPLOYER)) == total:
            raise Unfit("the payout has ended before it could be killed")
        return paid


RUN_WAGES = f"payout run wages.csv --signer {EMPLOYER} --plan wages.plan"


def succeeds(code: int | None, _: dict) -> bool:
    return code == 0


def stops_with(due: int, name: str) -> Callable[[int | None, dict], bool]:
    """As docs/paying-once.md says."""
    return lambda code, answer: (code, answer.get("code")) == (due, name)


def roll(network: Network, meanwhile: Callable[[], object] | None) -> list:
    """Returns what was unsafe. Validators go first if there is something to do while only they are new."""
    network.must("admin pause")
    network.program = RIDGELINE
    for process in network.processes():
        if process.command[0] == network.options.old_program:
            process.command[0] = RIDGELINE
    if meanwhile:
        unsafe = restart_in_turn(network)
        meanwhile()
    for service in network.archive, *network.gateways:
        service.signal(signal.SIGTERM)
        wait_for(lambda service=service: not service.runs(), 30)
        service.kill()
        migrate(network)
        service.start()
    if not meanwhile:
        unsafe = restart_in_turn(network)
    network.must("admin resume")
    return [case for cases in unsafe.values() for case in cases]


@story
def rolled_upgrade(network: Network) -> tuple[bool, str]:
    """The last release is rolled and upgraded under load. Its gates go on, its plan settles, nothing is paid twice."""
    return upgrade(network, archive_is_last=True)


@story
def rolled_archive_first(network: Network) -> tuple[bool, str]:
    """The same, against the runbook's order: a new archive and new gateways serve old validators."""
    return upgrade(network, archive_is_last=False)


def upgrade(network: Network, archive_is_last: bool) -> tuple[bool, str]:
    if not network.options.old_sdk or not GATE.exists():
        raise Unfit("name the last release's sdk/typescript with --old-sdk, and run `make console` in both")
    start_old(network, 2)
    scheme = Scheme(network)
    load(network, "rider")
    fare = network.must(f"pay --from w114 --to {SHOP} --amount 250 --reference invoice")["id"]
    refund = f"refund {fare} --account {SHOP} --under {scheme.tills[SHOP]} --signer {TILL} --idempotency-key"
    network.must(f"{refund} a --amount 100")
    duplicate = f"pay --from {BUYER} --to w115 --amount 7 --reference by-an-sdk"
    network.must(f"{duplicate} --allow-duplicate")
    scheme.count(BUYER, "w115", 7)
    half = scheme.pay_half_of_the_wages()
    for shop, riders in (SHOP, range(100, 103)), (KIOSK, range(103, 106)):
        until("the gate opens", lambda shop=shop: scheme.gates[shop].tap(106, PRICE) == "open")
        scheme.count("w106", shop, PRICE)
        network.spawn(scheme.ride, shop, riders)
    network.spawn(scheme.order)
    scheme.walk_away(90)
    until("the till has returned a fare under the old rules", lambda: scheme.gain("w90") == 0)
    scheme.walk_away(92)

    def refund_by_the_old_program() -> None:
        paid = network.must(f"pay --from w113 --to {SHOP} --amount 9")["id"]
        line = f"{refund.replace(fare, paid)} a --amount 9"
        scheme.expect("an old refund fails in the roll", line, succeeds, old=True)

    began = time.time()
    scheme.broken["P70 the roll"] = roll(network, refund_by_the_old_program if archive_is_last else None)
    rolled = time.time()
    unarchived = f"{duplicate}-since-the-migration"
    network.must(f"{unarchived} --allow-duplicate")
    scheme.count(BUYER, "w115", 7)
    scheme.walk_away(94)
    scheme.is_upgrading = True
    network.must("admin upgrade --timeout 150")
    done = time.time()

    for shard in 0, 1:
        payer = next(it for it in ACCOUNTS[107:114] if shard_of(network, it) == shard)
        for how in "--reference next", "--idempotency-key next":
            scheme.expect(
                "P90 the next payment is not taken", f"pay --from {payer} --to w115 --amount 5 {how}", succeeds
            )
            scheme.count(payer, "w115", 5)
    scheme.walk_away(96)
    scheme.expect("an old payout goes on, or has no clear code", RUN_WAGES, stops_with(6, "gap"), old=True)
    scheme.expect("an old refund goes on", f"{refund} b --amount 50", stops_with(6, "behind"), old=True)
    scheme.expect("an old command pays again what its database shows", duplicate, stops_with(1, "other"), old=True)
    scheme.expect("an old command pays again, or has no clear code", unarchived, stops_with(1, "gap"), old=True)
    scheme.broken["an old back office has paid"] = [half] * (
        scheme.gain(EMPLOYER) != -half or scheme.gain("w114") != -150
    )
    for _ in range(2):
        scheme.expect("the old plan does not settle", RUN_WAGES, succeeds)
    scheme.expect("an old refund is not known", f"{refund} a --amount 100", succeeds)
    scheme.expect("a refund passes the fare", f"{refund} c --amount 151", lambda code, _: code in (1, 3))
    scheme.expect("the rest of a fare is not refunded", f"{refund} d --amount 150", succeeds)
    returned = wait_for(lambda: scheme.gain("w96") == scheme.gain("w94") == scheme.gain("w92") == 0, 120)
    scheme.broken["an old till does not return a fare under the new rules"] = [] if returned else ["w92, w94, w96"]
    network.end_load()
    for line in scheme.orders:
        scheme.expect("an old order is paid again", line, lambda code, _: code == 1)
    for shop in SHOP, KIOSK:
        scheme.gates[shop].kill()
        give_back = f"give-back gate-{shop} --account {shop} --under {scheme.tills[shop]} --till {TILL}"
        scheme.expect("what an old gate's folder owes is not refunded", give_back, succeeds)
        scheme.gate(shop, GATE, True)

    def wrong() -> dict[str, tuple[int, int]]:
        return {it: (gain, scheme.due[it]) for it in ACCOUNTS[90:120] if (gain := scheme.gain(it)) != scheme.due[it]}

    wait_for(lambda: not wrong(), 150)
    scheme.broken["a wallet has gained other than its rides, orders and wages"] = list(wrong().items())
    found = {promise: others for promise, cases in close(network).items() if (others := of_the_load(network, cases))}
    holds, counts = verdict(network, found | {what: cases for what, cases in scheme.broken.items() if cases})
    taps = collections.Counter(row["said"] for row in network.rows if row["what"] == "tap")
    seen = f"the roll took {rolled - began:.0f} s; {len(scheme.orders)} old orders, {half} of the wages before"
    late = sum(row["what"] == "tap" and row["said"] == "open" and row["at"] > done for row in network.rows)
    return holds and late > 0, f"{seen}, taps {dict(taps)}, {late} opened after the upgrade; {counts}"


def shard_of(network: Network, wallet: str) -> int:
    return int(until("a read", lambda: Client(network, None).read(wallet).get("block"))[0])


def of_the_load(network: Network, cases: list) -> list:
    """The judge has not seen the programs' payments and cards signed. `Scheme.due` checks their wallets."""

    def is_of_a_program(case: object) -> bool:
        match case:
            case [str(id), None, list(moves)]:
                return id not in network.sent and all(account in ACCOUNTS[90:120] for _, account, _ in moves)
            case [{"account": str(account), "records": _}, _]:
                return account in (SHOP, KIOSK, EMPLOYER)
        return False

    return [case for case in cases if not is_of_a_program(case)]
