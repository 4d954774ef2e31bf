"""Storms: faults that overlap, under load, while operators work."""

import contextlib
import os
import random
import shutil
import signal
import threading
import time

from harness import Validator, kill_at_once
from holders import Holders
from judge import close, verdict
from plants import require_that_plants_are_noticed
from repeaters import start_repeaters
from riders import Client
from telling import Unfit, story, wait_for
from wire import ACCOUNTS, KEYS, WALLETS

LIES = "equivocate", "withhold", "censor", "bad-state", "forge-credit", "forge-payment", "stale-read", "slander"
NO_KILL = "pause", "cut-off", "split", "old-archive", "lie", "skew"


class Storm:
    """Faults that overlap, of any process, standbys too. Only liars, wrong clocks and lost or old disks are held to two a shard."""

    def __init__(self, network, pace, reboots, liars):
        self.reboots, self.liars = reboots, liars
        self.network, self.pace, self.lock, self.busy = network, pace, threading.Lock(), set()
        self.groups, self.spares, self.harmed, self.shard_of = {}, [], {}, {}
        for validator in network.validators.values():
            validator.copy_disk()
        self.look()

    def look(self):
        asked, status = time.time(), self.network.status()
        by_key = {validator.key: validator for validator in list(self.network.validators.values())}
        if not status.get("governance"):
            return
        with self.lock:
            self.groups = {it["shard"]: [by_key[member["key"]] for member in it["members"]] for it in status["shards"]}
            self.spares = [by_key[it["key"]] for it in status["governance"]["standbys"]]
            for it in status["governance"]["standbys"]:
                self.shard_of[it["key"]] = (
                    it["state"].split()[-1] if "shard" in it["state"] else self.shard_of.get(it["key"])
                )
                self.groups.get(self.shard_of[it["key"]], []).append(by_key[it["key"]])
            for told in (told for shard in status["shards"] for told in shard["validators"] if told):
                if told["standing"] == "active" and self.harmed.get(by_key[told["key"]], asked) < asked:
                    del self.harmed[by_key[told["key"]]]

    def join(self, holders):
        """Starts what else a kind of storm has."""

    def end(self, holders):
        return close(self.network, holders=holders)

    def tally(self):
        return ""

    def watch(self):
        while self.network.loaded:
            self.look()

    def claim(self, candidates, count, rng, harms=False):
        with self.lock:
            free = [it for it in candidates if it not in self.busy]
            if harms:
                free = [it for it in free if not it.has_retired()]
                count = min(count, 2 - sum(it in self.harmed for it in candidates))
            victims = rng.sample(free, max(0, min(count, len(free))))
            self.busy.update(victims)
            self.harmed.update({victim: float("inf") for victim in victims if harms})
            return victims

    def blow(self, seed):
        network, rng = self.network, random.Random(seed)
        kinds = (
            ["kill"] * 4
            + ["pause"] * 3
            + ["empty-disk", "old-disk"] * 2
            + ["kill-seven", "standbys", "standbys", "services"]
        )
        kinds += ["old-archive", "kill-again-and-again", "sigterm"] + ["cut-off", "split"] * 2 * network.steered
        kinds += ["newcomer"] * round(1 / self.pace) + ["lie", "lie", "skew"] * 3 * self.liars
        while network.loaded:
            time.sleep(rng.uniform(0.5, 5) * self.pace)
            kind, shard = rng.choice(kinds), rng.choice(list(self.groups))
            kind = "kill-everything" if rng.random() < 0.02 else kind
            seats, span = self.groups[shard], rng.choice((0, 0.3, 1, 2, 4, 6, 13))
            candidates, count = {
                "kill-seven": (seats, 8),
                "newcomer": (seats[7:], 1),
                "kill-everything": (network.processes(), 999),
                "standbys": (self.spares, 5),
                "services": ([*network.gateways, network.archive], 2),
                "old-archive": ([network.archive], 1),
            }.get(kind, (seats, rng.choice((1, 1, 2, 2, 3, 4))))
            victims = self.claim(candidates, count, rng, harms=kind.endswith(("disk", "lie", "skew")))
            if not victims:
                continue
            span = min(span, 4) if len(victims) > 2 and kind != "standbys" else span
            span = 25 if rng.random() < 0.02 * self.pace else span * self.pace
            reboot = self.reboots and kind not in NO_KILL and rng.random() < 0.6
            names = [victim.name for victim in victims]
            network.note("fault", kind=kind + "+reboot" * reboot, shard=shard, victims=names, span=span)
            self.strike(kind, victims, seats, span, rng, reboot)
            with self.lock:
                self.busy.difference_update(victims)
                self.harmed.update({victim: time.time() for victim in victims if victim in self.harmed})

    def strike(self, kind, victims, seats, span, rng, reboot):
        if kind in ("lie", "skew"):
            how = (
                {"lie": rng.choice(LIES)}
                if kind == "lie"
                else {"clock_ms": rng.choice((-9000, -1000, 1000, 4000, 9000))}
            )
            self.network.note("steered", victims=[victim.name for victim in victims], **how)
            for victim in victims:
                victim.steer(accomplices=victims, **how)
            time.sleep(span)
            return [victim.steer() for victim in victims]
        if kind in ("cut-off", "split"):
            rest = [it for it in seats if it not in victims]
            for victim in victims:
                victim.steer(isolated=kind == "cut-off", cut_from=rest)
            time.sleep(span)
            return [victim.steer() for victim in victims]
        if kind == "pause" or kind in ("standbys", "services") and rng.random() < 0.3:
            for victim in victims:
                victim.signal(signal.SIGSTOP)
            time.sleep(span)
            return [victim.signal(signal.SIGCONT) for victim in victims]
        if kind == "old-archive":
            return self.roll_back_the_archive(span)
        if kind == "old-disk":
            for victim in victims:
                if not os.path.exists(victim.data + ".old") or rng.random() < 0.3:
                    victim.copy_disk()
            time.sleep(rng.uniform(0.1, 2))
        for _ in range(4 if kind == "kill-again-and-again" else 0):
            kill_at_once(victims)
            for victim in victims:
                victim.start()
            time.sleep(rng.uniform(0.02, 0.6))
        for victim in victims if kind == "sigterm" else ():
            victim.signal(signal.SIGTERM)
            if not wait_for(lambda: not victim.runs(), 30):
                self.network.note("exit", name=victim.name, code="it ignores SIGTERM")
        kill_at_once(victims)
        for victim in victims:
            {"empty-disk": Validator.lose_disk, "old-disk": Validator.take_old_disk}.get(kind, id)(victim)
            if reboot:
                victim.lose_memory()
        time.sleep(span)
        for victim in victims:
            victim.start()

    def roll_back_the_archive(self, span):
        """Puts back a snapshot of its disk that is some seconds old, under the running gateways."""
        folders = [os.path.join(self.network.folder, "network", name) for name in ("archive.record", "archive.index")]
        self.network.archive.kill()
        for folder in folders:
            shutil.copytree(folder, folder + ".old", ignore=shutil.ignore_patterns("socket"))
        self.network.archive.start()
        time.sleep(span)
        self.network.archive.kill()
        for folder in folders:
            os.rename(folder, folder + ".lost")
            os.rename(folder + ".old", folder)
            shutil.rmtree(folder + ".lost", ignore_errors=True)
        self.network.archive.start()

    def operate(self, seed):
        rng, network = random.Random(seed), self.network
        while network.loaded:
            shards = [shard for shard in self.groups if shard != "gov"]
            one, other = rng.sample(shards, 2) if len(shards) > 1 else shards * 2
            lines = [f"move --from {one} --to {other} --percent {rng.choice((5, 30))}", "rebalance", "cancel-moves"]
            lines += [f"place {KEYS[rng.choice(ACCOUNTS[WALLETS:])].address} --to {one}"] * 2 + [
                f"drain {one}",
                f"refill {one}",
                f"refill {other}",
            ]
            lines += [f"replace {rng.choice(list(self.groups))}/{rng.randrange(7)}"] * 3
            lines += ["add-shard"] * (len(shards) < 3) + [f"retire {one}"] * (len(shards) > 2)
            network.run(f"admin {rng.choice(lines)} --no-wait --timeout 5", 30)
            if len(self.spares) < 8:
                with contextlib.suppress(Unfit):
                    network.add_standby(5)
            if rng.random() < 0.3:
                network.run("audit --timeout 15", 60)
            time.sleep(rng.uniform(0.2, 3))


def play_storm(network, steered, pace=1, reboots=False, liars=False, kind=Storm):
    seed = network.options.seed
    retained = 500_000 if pace == 1 else 50_000_000
    small = {
        "snapshot_every_bytes": 300_000,
        "segment_bytes": 262_144,
        "retain_bytes": retained,
        "recent_blocks_bytes": 100_000,
    }
    network.start(2, 12, paused=seed % 2 == 1, archive=True, gateways=2, steered=steered, **small)
    storm = kind(network, pace, reboots, liars)
    if pace < 1:
        network.archive.command += ["--checkpoint-every", "20000"]
    network.load(24 if pace == 1 else 12, 0.04)
    network.spawn(Client(network, None).follow, "m0", True)
    network.spawn(Client(network, None).keep_books, "w1")
    for _ in range(3):
        network.spawn(Client(network, None).inquire)
    holders = Holders(network)
    start_repeaters(network, holders)
    storm.join(holders)
    network.spawn(storm.watch)
    network.spawn(storm.operate, seed)
    for n in range(3):
        network.spawn(storm.blow, f"{seed} {n}")
    time.sleep(network.options.seconds)
    holds, seen = verdict(network, storm.end(holders))
    seen += f", operations {holders.outcomes()}{storm.tally()}"
    return holds, seen + (f", {require_that_plants_are_noticed(network.rows)} plants noticed" if holds else "")


@story
def storm(network):
    """Overlapping kills, pauses, empty and old disks, moves and new seats, under load. Odd seeds pause the policy."""
    return play_storm(network, False)


@story
def storm_with_cuts(network):
    """The same with links that are cut too, for which the validators run inside `ridgeline-lab node --steered`."""
    return play_storm(network, True)


@story
def hail(network):
    """The same with faults that are five times as many and as short, so that more of them strike a recovery."""
    return play_storm(network, True, 0.2)


@story
def storm_with_reboots(network):
    """A storm in which most kills are power cuts, which erase the bookmarks too."""
    return play_storm(network, False, reboots=True)


@story
def hail_with_reboots(network):
    """The same in hail, with links that are cut."""
    return play_storm(network, True, 0.2, reboots=True)


@story
def storm_with_liars(network):
    """A storm with cuts and reboots, in which validators also lie, or have clocks that are wrong by seconds."""
    return play_storm(network, True, 0.5, reboots=True, liars=True)


@story
def storm_far_apart(network):
    """The same with validators that are far enough apart to send their ballots straight to the gateways (L1)."""
    network.one_way_ms = 10
    return play_storm(network, True, 0.5, reboots=True, liars=True)
