"""Stories of docs/gates.md, and of a top-up that is done only once it can be spent."""

import pathlib
import random
import threading
import time

from harness import RIDGELINE, Network, Process, kill_at_once
from links import Link
from of_devices import compare
from of_office import at_once, gains_other_than
from of_operating import GATE
from of_riders import disturb
from riders import BASE_PORT, Client
from telling import Unfit, story, until, wait_for
from wire import KEYS

REFUNDS = BASE_PORT + 930


class Barrier(Process):
    """An example gate, whose folder has its name."""

    def __init__(self, network: Network, name: str, file: pathlib.Path, shop: str, urls: str = "", **env: str) -> None:
        urls = urls or f"http://{network.host}:{BASE_PORT + 900}"
        command = ["env", *(f"{it}={value}" for it, value in env.items()), *["node"] * (file.suffix == ".js"), file]
        command += [urls, "network/genesis.json", name, KEYS[shop].address]
        super().__init__(network, name, command)
        self.turn = threading.Lock()
        network.others.append(self.start())

    def tap(self, card: int, price: int, killed_after: float | None = None) -> str:
        """The first word that its rider is told. A gate that is killed starts again."""

        def told() -> list[str]:
            return [line for line in self.said().splitlines() if line.startswith(("open", "closed"))]

        with self.turn:
            before = len(told())
            self.child.stdin.write(f"{card} {price}\n".encode())
            self.child.stdin.flush()
            if is_killed := killed_after is not None:
                time.sleep(killed_after)
                self.kill()
                self.start()
            line = until("the gate answers", lambda: told()[before:] or ["nothing"] * is_killed)[0]
        said = line.removeprefix("closed: ").split()[0].rstrip(",")
        self.network.note("tap", gate=self.name, card=card, price=price, said=said, is_killed=is_killed)
        return said


@story
def unused_fares(network: Network) -> tuple[bool, str]:
    """Gates with no key open only on a receipt. A fare with no ride comes back once, whoever else refunds it."""
    if not GATE.exists():
        raise Unfit("the SDK is not built: run `make console`")
    network.start(2, archive=True)
    shop = KEYS["w119"].address
    token = network.must("token add gate --scope pay")["token"]
    for_refunds = network.must(f"token add gate-refunds --scope refund:{shop}")["token"]
    command = [RIDGELINE, "refund-service", "--till", "w119", "--listen", f"{network.host}:{REFUNDS}"]
    network.others.append(service := Process(network, "refunds", [*command, "--archive", "network/archive.sqlite"]))
    env = {"RIDGELINE_TOKEN": token, "RIDGELINE_REFUNDS_TOKEN": for_refunds, "RIDGELINE_REFUNDS": f"http://{network.host}:{REFUNDS}"}
    link = Link(network, "gateway", BASE_PORT + 900)
    url = f"http://{network.host}:{link.port}"
    first, second = (Barrier(network, name, GATE, "w119", url, **env) for name in ("first", "second"))
    for gate in first, second:
        until("the gate opens", lambda gate=gate: gate.tap(90, 10) == "open")
    clerk, gateway = Client(network, None), network.gateways[0]

    def spent(card: int) -> int:
        return 10_000 - until("a read", lambda: clerk.read(f"w{card}").get("balance"))

    link.is_mute = True
    cases = {"lost answers": ([first.tap(card, 250) for card in (100, 101, 102)], ["unknown"] * 3)}
    link.is_mute = False
    until("the fares are paid", lambda: [spent(card) for card in (100, 101, 102)] == [250] * 3, 20)
    cases["the same gate, and another"] = [first.tap(100, 250), second.tap(101, 250)], ["open"] * 2
    fare = until("the fare is listed", lambda: network.run("history w102")[1].get("items"))[0]["transfer"]["id"]
    network.must(f"refund {fare} --signer w119 --amount 100 --idempotency-key by-staff")
    gateway.kill()
    cases["no gateway"] = first.tap(103, 250), "unknown"
    time.sleep(92)
    cases["no gateway for long"] = [first.tap(103, 250), first.tap(104, 10**6)].count("open"), 0
    first.kill()
    for process in first, gateway, service:
        process.start()
    network.load()
    network.spawn(disturb, network, ["0", "1"])
    cases["nobody is barred"] = bool(wait_for(lambda: first.tap(105, 250) == "open", 25)), True
    wait_for(lambda: not any(pathlib.Path(network.folder).glob("*/un*/toll*")), 200)
    due = {"w90": -20, "w100": -250, "w101": -250, "w105": -250, "w119": 770}
    return compare(cases | {"gains": (gains_other_than(network, due), {})})


@story
def landed_top_ups(network: Network) -> tuple[bool, str]:
    """Top-ups are killed and raced. Each is paid once, and can be spent when done, though its payer's shard dies."""
    network.start(2, archive=True)
    issuer, rider, shop = network.wallet_in(0), network.wallet_in(1), network.wallet_in(1, 1)
    card, rng = Client(network, None), random.Random(network.options.seed)
    card.pay(rider, shop, 10_000)
    line = f"top-up --from {issuer} --to {rider} --amount 100 --idempotency-key"
    shards, cases = [network.seats("0"), network.seats("1")], {}

    def restart(victims: list) -> None:
        for validator in victims:
            validator.start()
        until("all are back", network.is_whole)

    kill_at_once(shards[1])
    cases["while the rider's shard is down"] = network.run(f"{line} 0 --timeout 3")[0], 6
    restart(shards[1])
    for number in range(8):
        kill_at_once(few := rng.sample(shards[0], 2) + rng.sample(shards[1], 2))
        at_once(network, [f"{line} {number}"] * 3)
        kill_at_once(shards[0])
        fare = card.sign(rider, shop, 100, lasts=110)
        cases[f"top-up {number} is spent"] = (card.settle(fare) or {}).get("status"), 200
        restart([*{*few, *shards[0]}])
    return compare(cases | {"gains": (gains_other_than(network, {issuer: -800, rider: -10_000, shop: 10_800}), {})})
