"""Stories of seats that change hands, and of the archive."""

import os
import shutil
import signal
import time

from harness import kill_at_once
from riders import Client
from telling import story, until, wait_for


def check_history(network, rider, fare, when):
    if wait_for(lambda: rider.look_up(fare["id"])["status"] == 200, 60):
        return True, f"the archive has a fare that was paid {when}"
    said = [line for line in network.archive.said().splitlines() if "not being archived" in line] or [""]
    status = rider.look_up(fare["id"])["status"]
    return False, f"a fare that was paid {when} is still {status} after 60 s; the archive says `{said[-1][34:140]}`"


@story
def archive_after_new_seats(network):
    """The archive has a key, and runs while a shard's seats are replaced in turn. Then it is killed, once."""
    network.start(1, 7, archive=True)
    network.load()
    rider = Client(network, "rider")
    network.replace("0")
    fare = rider.pay("w100", "m0", 5)
    until("the archive is up to date", lambda: rider.look_up(fare["id"])["status"] == 200)
    network.archive.kill()
    network.archive.start()
    return check_history(network, rider, rider.pay("w100", "m0", 6), "after its restart")


@story
def new_seats_behind_the_archive(network):
    """The archive has a key, and is stopped cleanly. A fare is paid, and the shard's seats are replaced in turn."""
    network.start(1, 7, archive=True)
    network.load()
    rider = Client(network, "rider")
    network.archive.signal(signal.SIGTERM)
    until("the archive has stopped", lambda: not network.archive.runs())
    fare = rider.pay("w100", "m0", 5)
    network.replace("0")
    network.archive.start()
    return check_history(network, rider, fare, "while it was down")


@story
def archive_with_empty_disk(network):
    """On a real network, the only archive that runs comes back without its database, after it has signed for its blocks."""
    return check_history(network, *lose_the_archives_disk(network, real=True), "before it lost its disk")


def lose_the_archives_disk(network, *options, real=False):
    short = {
        "retain_bytes": 100_000,
        "segment_bytes": 65_536,
        "snapshot_every_bytes": 100_000,
        "recent_blocks_bytes": 100_000,
    }
    network.start(1, archive=True, real=real, **short)
    network.load(12, 0.02)
    rider = Client(network, "rider")
    fare = rider.pay("w100", "m0", 5)
    time.sleep(8)
    network.archive.signal(signal.SIGTERM)
    until("the archive has written a checkpoint", lambda: not network.archive.runs())
    network.archive.start()
    time.sleep(12 + 30)  # it signs for what it has held for 30 s
    kill_at_once([network.archive, *network.gateways])
    network.note("archive-lost")
    for name in "archive.record", "archive.index":
        shutil.rmtree(os.path.join(network.folder, "network", name))
    network.archive.start(*options)
    time.sleep(2)
    network.gateways[0].start()
    return rider, fare


@story
def down_while_retiring(network):
    """A shard retires while its archive is down. Its validators are killed, and two of them return after the archive."""
    network.start(2, archive=True)
    network.load()
    rider, seats = Client(network, "rider"), network.seats("0")
    network.archive.kill()
    fare = rider.pay(network.wallet_in(0), "m0", 5)
    network.must("admin retire 0 --timeout 200")
    kill_at_once(seats)
    for validator in seats[2:]:
        validator.start()
    network.archive.start()
    holds, seen = check_history(network, rider, fare, "while it was down")
    if not holds:
        return holds, seen
    until("those five have left", lambda: all(it.has_retired() for it in seats[2:]))
    time.sleep(8)
    for validator in seats[:2]:
        validator.start()
    if wait_for(lambda: all(it.has_retired() for it in seats), 70):
        return True, "the archive is whole, and all seven have erased their keys"
    return (
        False,
        "the archive is whole, but after 70 s the two that were late still run, and hold the retired shard's keys",
    )


def write_contacts(network):
    """governance.md: "Someone who knows only the genesis must ... be given contacts"."""
    lines = [f"{it['key']} {it['endpoint']}\n" for it in network.must("contacts")["contacts"]]
    with open(os.path.join(network.folder, "network", "contacts"), "w") as file:
        file.writelines(lines)


def renew_everything(network):
    """Returns a spare that was made at the same time as those who now sit."""
    network.start(1)
    network.load()
    standbys = [network.add_standby() for _ in range(15)]
    network.replace("0", standbys[:7])
    network.replace("gov", standbys[7:14])
    old = [it for it in network.validators.values() if it not in standbys]
    until("the old validators have left", lambda: not any(it.runs() for it in old))
    write_contacts(network)
    return standbys[14]


@story
def all_new(network):
    """Every seat has changed hands once. Then a validator loses its disk, and a spare is merely restarted."""
    spare = renew_everything(network)
    seat = network.seats("0")[3]
    seat.lose_disk()
    seat.start()
    spare.kill()
    spare.start()
    time.sleep(7)

    def states():
        return network.standings("0"), network.status()["governance"]["standbys"][0]["state"]

    if wait_for(lambda: states() == ({"active": 7}, "spare"), 60):
        return True, "both are back"
    return False, "after 60 s both run, but shard 0 is {} and the spare is `{}`".format(*states())


@story
def all_new_and_killed(network):
    """Every seat has changed hands once. Then every process is killed, and comes back with its own disk."""
    renew_everything(network)
    rider = Client(network, "rider")
    fare = rider.sign("w100", "m0", 5, lasts=110)
    before = rider.settle(fare)
    kill_at_once(network.processes())
    for process in network.processes():
        process.start()
    after = rider.settle(fare, 60)
    holds = bool(after and after["settled"] == before["settled"] and wait_for(network.is_whole, 60))
    return (
        holds,
        f"a fare was {before['settled']}, and is then {after and after['settled']}; whole: {network.is_whole()}",
    )


def stand_still(network, shards):
    network.start(shards, 8)
    network.load()
    seats = network.seats("0")
    kill_at_once(seats)
    until("governance goes on without it", lambda: network.run("admin go-on-without 0 --vouch")[0] == 0)
    for seat in range(7):
        until("a seat of governance is replaced", lambda: network.run(f"admin replace gov/{seat}")[0] == 0)
    old = [it for name, it in network.validators.items() if name.startswith("shard-gov")]
    until("the old governance has left", lambda: not any(it.runs() for it in old))
    if shards == 1:
        write_contacts(network)
    for validator in seats:
        validator.start()

    def verdict():
        return (next(it for it in network.status()["shards"] if it["shard"] == "0")["assessed"] or {}).get("verdict")

    if wait_for(lambda: verdict() == "well", 90):
        return True, "governance hears from it again"
    done = network.run("admin replace 0/0 --timeout 20", 20)[0] == 0
    return (
        False,
        f"after 90 s shard 0 is {network.standings('0')}, but governance calls it {verdict()}; a seat can be replaced: {done}",
    )


@story
def lost_after_new_governance(network):
    """The only shard is down while all of governance is replaced. Then it comes back, with its disks."""
    return stand_still(network, 1)


@story
def found_after_new_governance(network):
    """The same with a second shard, which runs throughout."""
    return stand_still(network, 2)


@story
def idle_gateway(network):
    """A gateway runs all the time, but has no callers while every seat changes hands."""
    network.start(1, 14)
    rider = Client(network, "rider")
    rider.pay("w100", "m0", 5)
    rider.read("m0")
    standbys = [it for name, it in network.validators.items() if name.startswith("standby")]
    old = [it for it in network.validators.values() if it not in standbys]
    network.replace("gov")
    network.replace("0")
    until("the old validators have left", lambda: not any(it.runs() for it in old))
    rider.links.clear()
    paid, read = (
        rider.settle(rider.sign("w100", "m0", 5, lasts=110), 45),
        wait_for(lambda: rider.read("m0")["status"] == 200, 30),
    )
    if paid and read:
        return True, "it pays and reads"
    return False, f"it pays: {bool(paid)}; it reads: {read}. It says `{rider.read('m0').get('detail')}`"
