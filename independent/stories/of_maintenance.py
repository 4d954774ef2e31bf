"""Stories of machines that are away for a while, or for good."""

import json
import random
import time

from harness import Network, kill_at_once
from of_operating import judge
from of_restores import answers_by, restore, snapshot
from riders import Client
from telling import story, until, wait_for

SHARDS = "gov", "0", "1"


@story
def short_muster(network: Network) -> tuple[bool, str]:
    """Twice, two of each shard do not return from a power cut. It waits until it is given leave, each time anew."""
    network.start(2, archive=True)
    rng, payers = random.Random(network.options.seed), [network.wallet_in(0), network.wallet_in(1)]
    groups, rider, took, unasked = [network.seats(it) for it in SHARDS], Client(network, "rider"), [], []
    network.load(8, 0.05)
    for _ in range(2):
        time.sleep(3)
        gone = [it for seats in groups for it in rng.sample(seats, 2)]
        network.note("fault", kind="power-cut", victims=[it.name for it in gone])
        kill_at_once(network.validators.values())
        for validator in network.validators.values():
            validator.lose_memory()
            if validator not in gone:
                validator.start()
        fares = [rider.sign(payer, "m0", 1, lasts=110) for payer in payers]
        unasked += filter(None, [rider.settle(fare, 11) for fare in fares])
        began = time.time()
        network.must("admin short-muster --timeout 60")
        if not all(rider.settle(fare, 40) for fare in fares):
            return False, f"P113 no fare is paid after the leave: {network.status()}"
        took.append(round(time.time() - began, 1))
        time.sleep(3)
        for validator in gone:
            validator.start()
        until("all have rejoined", network.is_whole)
    return judge(network, {"P113 five go on without leave": unasked}, f"fares were paid {took} s after the command")


@story
def short_muster_of_old_disks(network: Network) -> tuple[bool, str]:
    """Five volumes are put back, and the two newest stay off. Outsiders have seen more, so a leave must not help."""
    network.start(2, archive=True)
    payer, payee, rider = network.wallet_in(0), network.wallet_in(1), Client(network, "rider")
    seats = network.seats("0")
    old = random.Random(network.options.seed).sample(seats, 5)
    network.load(8, 0.05)
    time.sleep(3)
    snapshot(old)
    time.sleep(2)
    rider.pay(payer, payee, 10_000)
    until("the credit has landed", lambda: rider.read(payee).get("balance") == 20_000)
    kill_at_once(seats)
    restore(old, old)
    since = time.time()
    until("they wait", lambda: network.standings("0").get("silent") == 2)
    time.sleep(5)
    code = network.run("admin short-muster --shard 0 --timeout 20")[0]
    again = Client(network, "thief").settle(rider.sign(payer, "w90", 10_000, lasts=110), 20)
    answers = answers_by(network, "0", since)
    return not again and not answers, f"the command exits with {code}, and the shard gives {len(answers)} answers"


@story
def hosts_in_turn(network: Network) -> tuple[bool, str]:
    """Under a new network's policy, each host reboots, the first for 40 s. No key is lost, though standbys wait."""
    network.must("init --dir fresh --shards 1 --wallets 1 --merchants 1 --ignore-size")
    with open(f"{network.folder}/fresh/genesis.json") as file:
        default = json.load(file)["constitution"]["policy"]["dead_after_ms"]
    small = {"snapshot_every_bytes": 300_000, "segment_bytes": 262_144}
    network.start(2, 3, archive=True, **small)
    network.must(f"admin set-policy dead_after_ms={default}")
    network.must("admin resume")
    groups, took = [network.seats(it) for it in SHARDS], []
    network.load(12, 0.03)
    for seat in range(7):
        host = [seats[seat] for seats in groups]
        network.note("fault", kind="reboot", victims=[it.name for it in host])
        kill_at_once(host)
        time.sleep(1 if seat else 40)
        for validator in host:
            validator.lose_memory()
            validator.start()
        began = time.time()
        took.append(wait_for(network.is_whole, 60) and round(time.time() - began, 1))
    broken = {
        "P114 a seat has changed hands": [it for it in SHARDS if network.seats(it) not in groups],
        "P114 an absence of five minutes is too long": [default] * (default <= 300_000),
        "P115 a host is not ready again": [it for it in took if it is False],
    }
    return judge(network, broken, f"ready again after {took} s")
