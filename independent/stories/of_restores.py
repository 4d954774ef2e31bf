"""Stories of shards whose volumes are put back from one instant (R7), and of power cuts that R7 must not prolong."""

import random
import shutil
import signal
import subprocess
import time

from harness import RIDGELINE, Network, Validator, kill_at_once
from of_operating import judge
from riders import Client
from storms import Storm, play_storm
from telling import Unfit, story, until, wait_for

HELD_S = 25  # well past the 10 s after which a muster stops waiting for witnesses


def snapshot(validators: list[Validator]) -> None:
    """Copies their whole volumes, as of one instant."""
    for validator in validators:
        validator.signal(signal.SIGSTOP)
    time.sleep(0.05)
    for validator in validators:
        shutil.rmtree(validator.folder + ".snapshot", ignore_errors=True)
        subprocess.run(["cp", "-a", validator.folder, validator.folder + ".snapshot"], check=True)
    for validator in validators:
        validator.signal(signal.SIGCONT)


def restore(seats: list[Validator], restored: list[Validator]) -> None:
    """All seats reboot, and those that are restored start from their snapshots. The newest volumes are set aside."""
    kill_at_once(seats)
    for validator in restored:
        shutil.rmtree(validator.folder + ".newest", ignore_errors=True)
        shutil.move(validator.folder, validator.folder + ".newest")
        shutil.move(validator.folder + ".snapshot", validator.folder)
    for validator in seats:
        validator.lose_memory()
        validator.start()


def put_the_newest_back(seats: list[Validator], restored: list[Validator]) -> None:
    """As docs/runbooks.md says: with no reboot, and no operator's word."""
    kill_at_once(seats)
    for validator in restored:
        shutil.rmtree(validator.folder)
        shutil.move(validator.folder + ".newest", validator.folder)
    for validator in seats:
        validator.start()


def health_of(network: Network, shard: str) -> str | None:
    return next((it["health"] for it in network.status().get("shards", []) if it["shard"] == shard), None)


def answers_by(network: Network, shard: str, since: float) -> list[dict]:
    """Receipts and readings under that shard's certificates. Look-ups come from the archive, and do not count."""
    rows = (row for row in list(network.rows) if row["what"] in ("pay", "read") and row["asked"] > since)
    return [row for row in rows if str(row.get("block", [None])[0]) == shard]


def spend_again(network: Network, shards: int, volumes: int, archive_sees: bool = True) -> tuple[bool, str]:
    """A wallet of shard 0 is emptied after the snapshot, and tries to spend the same money after the restore."""
    network.start(shards, archive=True, gateways=2)
    payer, second, first = network.wallet_in(0), network.wallet_in(0, 1), network.wallet_in(shards - 1, 2)
    rider, seats = Client(network, "rider"), network.seats("0")
    restored = random.Random(network.options.seed).sample(seats, volumes)
    network.load(12, 0.05)
    time.sleep(4)
    if not archive_sees:
        network.archive.kill()
    snapshot(restored)
    time.sleep(2)
    paid = rider.pay(payer, first, 10_000, lasts=110)
    until("the credit has landed", lambda: rider.read(first).get("balance") == 20_000)
    if archive_sees:
        until("the archive has the fare", lambda: rider.look_up(paid["id"])["status"] == 200)
    network.note("fault", kind=f"restore-{volumes}", shard="0", victims=[it.name for it in restored])
    restore(seats, restored)
    since = time.time()

    again, thief = rider.sign(payer, second, 10_000, lasts=110), Client(network, "thief")
    outcome, broken = thief.settle(again, HELD_S), {}
    if outcome:
        seen = "the shard goes on"
        broken["P79 a shard goes on from seven old volumes"] = [outcome] * (volumes == 7)
    else:
        health, words = ("rolled-back", "ROLLED BACK") if volumes == 7 else ("no-quorum", "5 disks are lost or old")
        told = wait_for(lambda: health_of(network, "0") == health, 30)
        broken["P79 a shard that is rolled back answers"] = answers_by(network, "0", since)
        shown = subprocess.run([RIDGELINE, "status"], cwd=network.folder, env=network.env, capture_output=True)
        network.note("status", text=(text := shown.stdout.decode()))
        told = told and words in text and "A shard is rolled back" in text
        broken["P79 `status` does not say what happened"] = [text] * (not told)
        broken["P79 `status` exits with 0"] = [0] * (shown.returncode == 0)
        others = answers_by(network, "1", since + 15)
        broken["P23 the other shard does not pay"] = [] if shards == 1 or any("settled" in it for it in others) else [1]
        put_the_newest_back(seats, restored)
        began, outcome = time.time(), thief.settle(again, 50)
        seen = f"the shard signs nothing, and goes on {time.time() - began:.1f} s after the newest volumes are back"
    broken["P79 the second spending is not declined"] = [] if outcome and outcome["status"] == 402 else [outcome]
    if not archive_sees:
        network.archive.start()
    time.sleep(4)
    return judge(network, broken, seen)


@story
def restored_seven(network: Network) -> tuple[bool, str]:
    """All seven volumes of a shard are put back with a reboot, after outsiders have seen later blocks."""
    return spend_again(network, 2, 7)


@story
def restored_five(network: Network) -> tuple[bool, str]:
    """The same for five. The shard may stop, or go on if it loses nothing."""
    return spend_again(network, 2, 5)


@story
def restored_seen_by_archive(network: Network) -> tuple[bool, str]:
    """Seven volumes of the only ledger shard."""
    return spend_again(network, 1, 7)


@story
def restored_seen_by_shard(network: Network) -> tuple[bool, str]:
    """Seven volumes, while the archive is off."""
    return spend_again(network, 2, 7, archive_sees=False)


@story
def restored_seen_by_marks(network: Network) -> tuple[bool, str]:
    """Seven volumes of the only ledger shard, while the archive is off. Only its marks in governance can tell (R9)."""
    return spend_again(network, 1, 7, archive_sees=False)


class Restoring(Storm):
    """Beside a storm's other faults, one shard after another is restored. The archive is spared meanwhile."""

    def watch(self) -> None:
        self.network.spawn(self.restore_shards)
        super().watch()

    def restore_shards(self) -> None:
        network, rng = self.network, random.Random(f"restores {self.network.options.seed}")
        while network.loaded:
            time.sleep(rng.uniform(2, 8))
            shard = rng.choice([it for it in self.groups if it != "gov"])
            seats, held = self.groups[shard][:7], []
            while network.loaded and len(held) < 8:
                held += self.claim([*seats, network.archive], 8, rng)
                time.sleep(0.05)
            if network.loaded:
                self.restore_shard(shard, seats, rng.choice((1, 4, 13, HELD_S)))
            with self.lock:
                self.busy.difference_update(held)

    def restore_shard(self, shard: str, seats: list[Validator], span: float) -> None:
        network, clerk = self.network, Client(self.network, None)
        snapshot(seats)
        copied = time.time()

        def is_seen() -> bool:
            signed = {row["id"] for row in list(network.rows) if row["what"] == "signed" and row["at"] > copied}
            later = [row for row in answers_by(network, shard, copied) if row.get("id") in signed]
            return bool(later) and clerk.look_up(later[0]["id"])["status"] == 200

        if not wait_for(is_seen, 10):
            return
        self.look()
        if self.groups.get(shard) != seats:  # a newcomer would be an eighth volume
            return
        network.note("fault", kind="restore-7", shard=shard, victims=[it.name for it in seats], span=span)
        restore(seats, seats)
        since = time.time()
        time.sleep(span)
        if answers := answers_by(network, shard, since):
            network.note("answered-rolled-back", shard=shard, first=answers[0])
        put_the_newest_back(seats, seats)


@story
def storm_with_restores(network: Network) -> tuple[bool, str]:
    """A storm with reboots, in which whole shards are also restored from one instant, and then put right."""
    holds, seen = play_storm(network, False, reboots=True, kind=Restoring)
    if holds and not any(row.get("kind") == "restore-7" for row in network.rows):
        raise Unfit("no shard was restored")
    return holds, seen


def cut_the_power(network: Network, shards: int) -> tuple[bool, str]:
    network.start(shards, archive=True)
    network.load(12, 0.05)
    rng, took, stopped = random.Random(network.options.seed), [], []
    for archive_is_off in False, True, True:
        time.sleep(rng.uniform(2, 4))
        network.note("fault", kind="power-cut", archive_is_off=archive_is_off)
        kill_at_once(network.processes())
        for process in network.processes():
            process.lose_memory()
            if not (archive_is_off and process is network.archive):
                process.start()
        began = time.time()
        stopped += [] if wait_for(network.is_whole, 60) else [network.status()]
        took.append(round(time.time() - began, 1))
    network.archive.start()
    return judge(network, {"P80 a network that is whole does not start": stopped}, f"ready after {took} s")


@story
def power_cuts_of_one_shard(network: Network) -> tuple[bool, str]:
    """Three power cuts of everything, under load. After the last two the listed archive stays off."""
    return cut_the_power(network, 1)


@story
def power_cuts_of_two_shards(network: Network) -> tuple[bool, str]:
    """The same with two ledger shards."""
    return cut_the_power(network, 2)
