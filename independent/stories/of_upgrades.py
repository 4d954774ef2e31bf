"""Stories of a network that format 4 made and loaded, by the steps of docs/runbooks.md. They need --old-program."""

import contextlib
import hashlib
import pathlib
import sqlite3
import time

from harness import RIDGELINE, Network, Validator, kill_at_once
from of_operating import judge
from of_riders import disturb
from riders import Client
from storms import Storm
from telling import Unfit, story, until, wait_for

UNDO_THE_MIGRATION = """
    DROP TABLE signers; DROP TABLE timeline; DROP TABLE busy_accounts;
    DROP TABLE sums; DROP INDEX transfers_by_payer;
    DROP TABLE holds; DROP TABLE closed_holds; DROP INDEX transfers_by_authorization;
    ALTER TABLE transfers DROP COLUMN generation; ALTER TABLE transfers DROP COLUMN authorization_id;
    ALTER TABLE transfers DROP COLUMN operation; DROP TABLE opening_authorizations;
    DROP TABLE partitions; DROP TABLE partition_shards; DROP TABLE catalog; DROP TABLE volumes; DROP TABLE files;
    UPDATE archive SET format = 3, filled = filled & 32767;
    VACUUM;
"""


def start_old(network: Network, standbys: int) -> None:
    if not network.options.old_program:
        raise Unfit("name a `ridgeline` of format 4 with --old-program")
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


def start_everything(network: Network, program: str) -> None:
    network.program = program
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


def wrong_switches(network: Network, began: float, done: float) -> dict[str, list]:
    receipts = [row for row in list(network.rows) if "settled" in row]
    late = {row["id"] for row in list(network.rows) if row["what"] == "signed" and row["at"] > done}
    sealed, plain = ([row for row in receipts if row["sealed"] == it] for it in (True, False))
    if not any(row["id"] in late for row in receipts) or not plain:
        raise Unfit("no fare was paid before the upgrade, or none after it")
    first: dict[int, int] = {}
    for _, shard, height, *_ in (row["settled"] for row in sealed):
        first[shard] = min(height, first.get(shard, height))
    return {
        "P90 sealed before the command": [row for row in sealed if row["at"] < began],
        "P90 not sealed after the command has ended": [row for row in plain if row["id"] in late],
        "P90 a shard's rules go back": [it for it in plain if it["settled"][2] > first.get(it["settled"][1], 2**64)],
    }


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
    """Format 4 makes and loads a network. It restarts on this build in mid-move, and gets rules 5 in a storm."""
    start_old(network, 12)
    load(network, "rider")
    network.spawn(Client(network, None).follow, "m0", True)
    network.spawn(Client(network, None).keep_books, "w1")
    old = Client(network, "first").pay("w100", "m0", 1)["id"]
    until("a seat is replaced", lambda: network.run("admin replace 0/3 --timeout 200")[0] == 0, 150)
    until("a receipt is saved", lambda: network.run(f"lookup {old} --receipt old.json")[0] == 0)
    time.sleep(10)
    storm, seed = Storm(network, 0.5, False, False), network.options.seed  # its first old disks are of format 4
    network.must("admin move --from 0 --to 1 --percent 30 --no-wait")
    stop_everything(network)
    start_everything(network, RIDGELINE)

    network.spawn(storm.watch)
    network.spawn(storm.operate, seed)
    for n in range(3):
        network.spawn(storm.blow, f"{seed} {n}")
    time.sleep(20)
    began, done = upgrade(network)
    time.sleep(40)
    network.end_load()
    broken = wrong_switches(network, began, done)
    if wait_for(network.is_whole, 150):
        is_refused = refuses_the_disk(network.options.old_program, network.seats("gov")[0])
        broken["P92 the old program takes or changes a disk of rules 5"] = [] if is_refused else ["gov/0"]
    code, answer = network.run("verify old.json --online --timeout 60")
    broken["P89 an old receipt does not verify"] = [answer] * (code != 0)
    return judge(network, broken, f"the upgrade took {done - began:.1f} s")


@story
def going_back(network: Network) -> tuple[bool, str]:
    """Format 4, this build, format 4 again, and this build with rules 5. Validators fail under load in each."""
    start_old(network, 0)
    folder = pathlib.Path(network.folder, "network")

    def ride_through_faults(name: str) -> None:
        load(network, name)
        network.spawn(disturb, network, ["0", "1", "gov"])
        time.sleep(10)

    for name, following in ("old", RIDGELINE), ("new", network.options.old_program), ("back", RIDGELINE):
        ride_through_faults(name)
        network.end_load()
        stop_everything(network)
        if following != RIDGELINE:
            with contextlib.closing(sqlite3.connect(folder / "archive.sqlite")) as database:
                database.executescript(UNDO_THE_MIGRATION)
            for token in folder.glob("client/read-token-*"):
                token.unlink()
        start_everything(network, following)
    ride_through_faults("last")
    began, done = upgrade(network)
    time.sleep(10)
    network.end_load()
    return judge(network, wrong_switches(network, began, done), f"the upgrade took {done - began:.1f} s")
