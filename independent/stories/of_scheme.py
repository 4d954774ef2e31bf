"""A storm over a whole scheme: gates and their refund service, top-ups, readers of events, and two archives."""

import base64
import collections
import csv
import datetime
import json
import pathlib
import random
import shutil
import subprocess
import time
from functools import partial

from harness import RELEASE, RIDGELINE, Network, Process
from holders import Holder, Holders, debit
from judge import close, violations
from keyers import key_of, keyed
from links import Link
from of_gates import REFUNDS, Barrier
from of_operating import GATE
from of_records import stop_cleanly
from once import UNUSED
from riders import BASE_PORT, Client
from scheme import RESERVE, SHOP
from storms import Storm, play_storm
from telling import Unfit, story, until, wait_for
from wire import ACCOUNTS, KEYS

NAMES = {account.address: name for name, account in KEYS.items()}
CARDS, TOPPED_UP, PRICES = range(90, 112), ACCOUNTS[112:118], (7, 11, 13, 17)
RUST_GATE = pathlib.Path(RELEASE, "examples/gate")
FINISHED = {"archive": "archive.record", "second": "store"}
ARCHIVES = BASE_PORT + 940
MOST_TOP_UPS = 1000  # so that every key is free (I3)


def brief(event: dict) -> dict:
    it = event["transfer"] or event["operation"]
    legs = [[NAMES[leg["payee"]], int(leg["amount"])] for leg in it.get("legs", [it]) if int(leg["amount"])]
    told = {"id": it["id"], "shard": int(event["shard"]), "height": int(event["height"]), "legs": legs}
    told |= {
        "payer": NAMES[it.get("payer") or it["account"]],
        "outcome": it["denial"] if it["outcome"] == "denied" else it["outcome"],
    }
    if told["payer"] == SHOP:
        told |= {"fare": it["legs"][0]["reference"], "key": base64.b64decode(it["bytes"])[105:121].hex()}
    return told


class Reader(Client):
    """Goes on from its cursor, at any gateway."""

    def __init__(self, network: Network, name: str) -> None:
        super().__init__(network, name, network.options.seed)
        self.cursor, self.events = "start", []

    def has_read_all(self, wait_ms: int = 0) -> bool:
        path = f"/v1/events?cursor={self.cursor}&limit={self.rng.choice((1, 30, 1000, 10_000))}&wait_ms={wait_ms}"
        if self.ask("events", path)["status"] != 200:
            return False
        page = self.last_answer
        self.cursor, self.events = page["next"], self.events + [brief(it) for it in page["items"]]
        return not page["more"] and not page["behind"]

    def read_on(self) -> None:
        while self.network.loaded:
            self.has_read_all(500)
            time.sleep(0.05)

    def finish(self) -> None:
        is_whole = wait_for(lambda: self.has_read_all(2000), 120)
        self.network.note("all-events" if is_whole else "events-behind", source=self.name, events=self.events)


class Topper(Holder):
    """Signs top-ups that others sign too. Once one is reported, its rider's card pays, with no token."""

    def top_up(self, begun: list[str], made: dict[str, dict]) -> None:
        rng, card = self.rng, Client(self.network, None)
        while self.network.loaded:
            time.sleep(rng.uniform(0, 0.3))
            if not begun or rng.random() < 0.4 and len(begun) < MOST_TOP_UPS:
                begun.append(rng.choice(TOPPED_UP))
            number = rng.randrange(len(begun))
            number = rng.choice((number, len(begun) - 1, len(begun) - 1))
            action = keyed(debit(None, [(begun[number], 5 + (rng.random() < 0.05))]), key_of(number), 7)
            signed = self.sign_operation(RESERVE, KEYS[RESERVE], action, rng.choice((30, 30, 30, 0.02)))
            made[signed["id"]], self.signature = signed, base64.b64decode(signed["bytes"])[-64:]
            path = f"/v1/top-ups?wait_ms={rng.choice((1500,) * 5 + (1,))}"
            row = self.ask("top-up", path, json.dumps({"bytes": signed["bytes"]}), id=signed["id"])
            if row["status"] == 200:
                fare = card.sign(begun[number], RESERVE, 2)
                self.network.note("spent", top_up=row["detail"] or row["id"], fare=fare["id"])
                card.send(fare, 500)


class Scheme(Storm):
    """Each gateway prefers an archive of its own, and each gate a gateway. A fourth source of faults strikes those."""

    def join(self, holders: Holders) -> None:
        if not (GATE.exists() and RUST_GATE.exists()):
            raise Unfit("the example gates are not built: see `independent` in the Makefile")
        network, self.links = self.network, []
        self.start_archives()
        self.start_gates()
        self.readers = [Reader(network, f"reader-{n}") for n in range(2)]
        begun: list[str] = []
        for n in range(3):
            holders.clients.append(topper := Topper(network, f"topper-{n}"))
            network.spawn(topper.top_up, begun, holders.made)
        for work in *(it.read_on for it in self.readers), self.refund_by_hand, self.blow_at_the_edge:
            network.spawn(work)

    def link(self, name: str, to: int) -> str:
        self.links.append(link := Link(self.network, name, to))
        return f"{self.network.host}:{link.port}"

    def start_archives(self) -> None:
        """The second has a store, and answers from Parquet files."""
        network = self.network
        reader, key = (network.must(f"keygen {name}.key")["address"] for name in ("reader", "second"))
        network.must(f"admin add-archive {key} --timeout 60")
        command = [RIDGELINE, "archive", "--key", "second.key", "--database", "network/second.index"]
        command += ["--store", f"{network.folder}/network/store", "--partition-size", "3000", "--keep", "0s"]
        network.others.append(second := Process(network, "second", command))
        self.archives, self.addresses = [network.archive, second], []
        for n, (archive, file) in enumerate(zip(self.archives, ("network/archive.key", "second.key"), strict=True)):
            archive.command += ["--listen", f"{network.host}:{ARCHIVES + n}", "--reader", reader]
            self.addresses.append(
                f"{network.must(f'address {file}')['address']}@{self.link(archive.name, ARCHIVES + n)}"
            )
            archive.kill()
            archive.start()
        self.read_from(self.addresses)

    def read_from(self, addresses: list[str]) -> None:
        for gateway, order in zip(self.network.gateways, (addresses, addresses[::-1]), strict=True):
            gateway.kill()
            gateway.command[-1] = f"ridgeline://{','.join(order)}?key=reader.key"
            gateway.start()

    def start_gates(self) -> None:
        network = self.network
        env = {"RIDGELINE_TOKEN": network.must("token add gate --scope pay")["token"]}
        env["RIDGELINE_REFUNDS_TOKEN"] = network.must(f"token add refunds --scope refund:{KEYS[SHOP].address}")["token"]
        env["RIDGELINE_REFUNDS"] = f"http://{self.link('refunds', REFUNDS)}"
        command = [RIDGELINE, "refund-service", "--till", SHOP, "--listen", f"{network.host}:{REFUNDS}"]
        self.service = Process(network, "refunds", [*command, *network.gateways[0].command[-2:]]).start()
        network.others.append(self.service)
        urls = [f"http://{self.link(it.name, BASE_PORT + 900 + n)}" for n, it in enumerate(network.gateways)]
        kinds = (GATE, urls), (RUST_GATE, urls[::-1]), (GATE, urls[1:]), (RUST_GATE, urls[:1])
        self.gates = [
            Barrier(network, f"gate-{n}", it, SHOP, ",".join(own), **env) for n, (it, own) in enumerate(kinds)
        ]
        self.busy.update(self.gates)  # their riders kill them
        for gate, price in zip(self.gates, PRICES, strict=True):
            network.spawn(self.ride, gate, price)

    def ride(self, gate: Barrier, price: int) -> None:
        """A rider who is turned away taps again, or stays away until its fare has expired."""
        rng, card = random.Random(f"{gate.name} {self.network.options.seed}"), CARDS[0]
        away = dict.fromkeys(CARDS, 0.0)
        while self.network.loaded:
            said = gate.tap(card, price, rng.uniform(0, 0.15) if rng.random() < 0.06 else None)
            if said == "open" or rng.random() < 0.6:
                away[card] = (time.time() + 32) * (said != "open")
                card = rng.choice([it for it in CARDS if away[it] < time.time()] or CARDS)
            time.sleep(rng.uniform(0, 0.3))

    def refund_by_hand(self) -> None:
        """Staff refund most of a fare, under either of two keys, while its gate may be reporting it."""
        rng = random.Random(f"staff {self.network.options.seed}")
        while self.network.loaded:
            time.sleep(0.5)
            fares = [it for it in self.readers[0].events if it["outcome"] == "paid" and it["legs"][0][0] == SHOP]
            for fare in rng.choices(fares[-rng.choice((5, 200)) :], k=1) * 2 if fares else ():
                line = f"refund {fare['id']} --signer {SHOP} --amount {fare['legs'][0][1] - 2} --timeout 3"
                self.network.run(f"{line} --idempotency-key {rng.choice('ab')}", rng.choice((0.1, 30, 30)))

    def blow_at_the_edge(self) -> None:
        network, rng = self.network, random.Random(f"edge {self.network.options.seed}")
        kinds = ["cut-link", "kill-service", "pause-service"] * 2 + [
            "lost-answers",
            "false-answers",
            "lost-index",
            "lost-record",
        ]
        while network.loaded:
            for kind in rng.sample(kinds, len(kinds)):
                time.sleep(rng.uniform(0.5, 3) * network.loaded)
                candidates = (
                    self.links[-2:] if kind.endswith("answers") else self.links if "link" in kind else self.archives
                )
                candidates = candidates + [self.service, *network.gateways] * kind.endswith("service")
                victims, span = self.claim(candidates, rng.choice((1, 2, 2, 3)), rng), rng.choice((0.3, 2, 4, 7))
                if kind == "lost-record" and len(victims) < 2:
                    victims += wait_for(partial(self.claim, self.archives, 1, rng), 10)
                if network.loaded and len(victims) > (kind == "lost-record"):
                    network.note("fault", kind=kind, victims=[it.name for it in victims], span=span)
                    self.strike_the_edge(kind, victims, span, rng)
                with self.lock:
                    self.busy.difference_update(victims)

    def strike_the_edge(self, kind: str, victims: list, span: float, rng: random.Random) -> None:
        if kind.endswith("service"):
            return self.strike(kind.removesuffix("-service"), victims, [], span, rng, False)
        if kind in ("lost-index", "lost-record"):
            return self.lose(victims[0], victims[1] if kind == "lost-record" else None)
        for link in victims:
            link.is_cut, link.is_mute, link.lies = kind == "cut-link", kind == "lost-answers", kind == "false-answers"
        time.sleep(span)
        for link in victims:
            link.is_cut = link.is_mute = link.lies = False

    def lose(self, archive: Process, other: Process | None = None) -> None:
        """Its index, and its record's folder if it has a store. Or all, which is then copied from the other archive."""
        folder, finished = pathlib.Path(self.network.folder, "network"), FINISHED[archive.name]
        archive.kill()
        for name in {f"{archive.name}.index", f"{archive.name}.record", finished} - (set() if other else {finished}):
            shutil.rmtree(folder / name, ignore_errors=True)
        if other:
            (folder / finished).mkdir()
            sources = [folder / FINISHED[other.name] / it for it in ("segments", "snapshots")]
            subprocess.run(["cp", "-a", *sources, folder / finished], stderr=subprocess.DEVNULL)
        archive.start()

    def tally(self) -> str:
        rows = self.network.rows
        taps = collections.Counter(it["said"] + "+kill" * it["is_killed"] for it in rows if it["what"] == "tap")
        paid = [it["key"] == UNUSED for it in self.readers[0].events if it["payer"] == SHOP and it["outcome"] == "paid"]
        refunds = f"{sum(paid)} refunds by the service and {len(paid) - sum(paid)} by staff"
        spent = sum(it["what"] == "spent" for it in rows)
        return f", taps {dict(taps)}, {refunds}, {spent} top-ups reported, {len(self.readers[0].events)} events"

    def end(self, holders: Holders) -> dict[str, list]:
        network = self.network
        network.end_load()

        def unsettled() -> list[str]:
            return [str(it) for it in pathlib.Path(network.folder).glob("gate-*/un*/toll*")]

        if not wait_for(lambda: not unsettled(), 300):
            network.note("unsettled", files=unsettled())
        close(network, holders=holders)
        for reader in self.readers:
            reader.finish()
        self.adopt(self.readers[0].events)
        self.lose(self.archives[0])
        for archive, address in zip(self.archives, self.addresses, strict=True):
            self.read_from([address])
            Reader(network, f"only {archive.name}").finish()
            for account in "m0", "w1", RESERVE, SHOP:
                Client(network, None).follow(account, False)
        self.close_the_books()
        return violations(network.rows)

    def adopt(self, events: list[dict]) -> None:
        """We did not see gates and their refunds signed. Of our own, each that ran needs a receipt for the replay."""
        network, by_id = self.network, {it["id"]: it for it in events}
        settled, clerk = {row["id"] for row in network.rows if "settled" in row}, Client(network, None)
        for it in events:
            if it["payer"] == SHOP:
                share = by_id[it["fare"]]["legs"][0][1] if it["fare"] in by_id else 0
                network.note("signed", **it, action="debit", share=share)
            elif it["id"] not in network.sent and [payee for payee, _ in it["legs"]] == [SHOP]:
                network.note("signed", **it, payee=SHOP, amount=it["legs"][0][1])
            elif it["id"] in network.sent and it["id"] not in settled:
                until("the archive has a receipt", lambda it=it: clerk.look_up(it["id"])["status"] in (200, 404))

    def close_the_books(self) -> None:
        network, now = self.network, datetime.datetime.now(datetime.timezone.utc)
        zone = f"Etc/GMT{now.hour - 12:+}"  # where it is noon
        network.run(f"trial-balance {now.date()} --zone {zone} --reserve {RESERVE} --timeout 60")
        stop_cleanly(self.archives[1])
        balances = None
        if network.run("export books --record network/store")[0] == 0:
            rows = csv.DictReader(pathlib.Path(network.folder, "books/balances.csv").read_text().splitlines())
            balances = dict.fromkeys(ACCOUNTS, 0) | {NAMES[it["address"]]: int(it["balance"]) for it in rows}
        network.note("exported", balances=balances)


@story
def storm_over_a_scheme(network: Network) -> tuple[bool, str]:
    """A storm with cuts and reboots, with gates, top-ups and events too. Their links and two archives fail as well."""
    return play_storm(network, True, reboots=True, kind=Scheme)


@story
def liars_over_a_scheme(network: Network) -> tuple[bool, str]:
    """The same with twice the faults, and validators that lie or have wrong clocks."""
    return play_storm(network, True, 0.5, reboots=True, liars=True, kind=Scheme)
