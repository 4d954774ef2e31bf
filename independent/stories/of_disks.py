"""Stories of lost disks and dead validators."""

import random
import shutil
import time

from harness import RIDGELINE, Process, Validator, kill_at_once
from judge import close, verdict
from riders import Client
from telling import expected_failure, story, until, wait_for


@story
def old_disks(network):
    """Three validators come back from old copies of their disks, while two are down. Nobody lies."""
    return spend_twice(network, False)


@story
def old_disks_after_a_reboot(network):
    """The same, but all seven machines have rebooted, so no bookmark tells the old disks."""
    return spend_twice(network, True)


def spend_twice(network, reboot):
    network.start(2)
    network.load()
    rider, seats = Client(network, "rider"), network.seats("0")
    payer, first, second = network.wallet_in(0), network.wallet_in(1), network.wallet_in(0, 1)
    rolled_back, witnesses, absent = seats[:3], seats[3:5], seats[5:]
    kill_at_once(absent)
    time.sleep(1)
    for validator in rolled_back:
        validator.copy_disk()
    time.sleep(1)
    paid = rider.pay(payer, first, 10_000, lasts=110)
    until("the credit has landed", lambda: rider.read(first).get("balance") == 20_000)
    kill_at_once(seats)
    for validator in seats * reboot:
        validator.lose_memory()
    for validator in rolled_back:
        validator.take_old_disk()
    for validator in rolled_back + absent:
        validator.start()
    again = Client(network, "thief").settle(rider.sign(payer, second, 10_000, lasts=110), 30)
    for validator in witnesses:
        validator.start()
    if not again or again["status"] != 200:
        # Three disks that are known to be old wait for their operators' word (agreement-10).
        for validator in rolled_back * (not reboot or not wait_for(network.is_whole, 10)):
            validator.kill()
            network.must(f"muster {validator.folder}")
            validator.start()
        kept = wait_for(lambda: [rider.read(it).get("balance") for it in (payer, second)] == [0, 10_000], 90)
        if not kept:
            return False, f"the first fare is not shown within 90 s; the shard is {network.standings('0')}"
        return True, f"{payer}'s 10,000 units are not spent a second time, and the shard goes on from the first"
    time.sleep(5)
    network.end_load()
    time.sleep(3)
    code, audit = network.run("audit")
    balances = {name: Client(network, None).read(name).get("balance") for name in (payer, first, second)}
    return False, (
        f"{payer} had 10,000 units, and holds receipts for paying them twice (heights {paid['settled'][2]} and "
        f"{again['settled'][2]}); the three accounts opened with 30,000 and now have {balances}; audit exits {code}; "
        f"the shard's validators are {network.standings('0')}"
    )


@expected_failure("agreement-10", "no fare is paid")
def three_empty_disks(network):
    """Three validators of a shard, and three of governance, come back with empty disks. Four of each are intact."""
    network.start(1, 4)
    network.load()
    rider = Client(network, "rider")
    rider.pay("w100", "m0", 5)
    lost = network.seats("0")[:3] + network.seats("gov")[:3]
    kill_at_once(lost)
    for validator in lost:
        validator.lose_disk()
        validator.start()
    if rider.settle(rider.sign("w100", "m0", 5, lasts=110), 60) and wait_for(network.is_whole, 30):
        return True, "both shards are whole again"
    code, answer = network.run("admin rescue 0 --survivors 3,4,5,6 --vouch --timeout 5")
    return False, (
        f"after 60 s with every process running, no fare is paid: shard 0 is {network.standings('0')}, and governance "
        f"{network.standings('gov')}; `admin rescue 0` exits {code}"
    )


@story
def three_empty_disks_and_a_word(network):
    """The same, and then the operators vouch for them, as docs/runbooks.md says. Nothing may be lost."""
    network.start(1, 4, archive=True)
    network.load(12, 0.05)
    time.sleep(5)
    lost = network.seats("0")[:3] + network.seats("gov")[:3]
    network.note("fault", kind="empty-disk", victims=[victim.name for victim in lost])
    kill_at_once(lost)
    for validator in lost:
        validator.lose_disk()
        validator.start()
    time.sleep(8)
    for validator in lost:
        validator.kill()
        network.must(f"muster {validator.folder}")
        validator.start()
    time.sleep(10)
    return verdict(network, close(network))


@story
def rescue_under_fire(network):
    """Three disks of a shard are lost. While it is rescued, processes are killed again and again. Then more disks fail."""
    network.start(2, 5, archive=True)
    network.load(12, 0.05)
    time.sleep(5)
    rng, seats = random.Random(network.options.seed), network.seats("0")
    for validator in seats:
        validator.copy_disk()
    network.must("admin move --from 0 --to 1 --percent 50 --no-wait")
    time.sleep(rng.uniform(0, 0.3))
    lost = rng.sample(seats, 3)
    survivors = [validator for validator in seats if validator not in lost]
    kill_at_once(lost)
    for validator in lost:
        shutil.rmtree(network.validators.pop(validator.name).folder)
    line = f"admin rescue 0 --survivors {','.join(str(n) for n in range(7) if seats[n] not in lost)} --vouch --no-wait"
    until("the rescue is ordered", lambda: network.run(line)[0] == 0)
    for _ in range(12):
        time.sleep(rng.uniform(0, 1.2))
        victims = rng.sample(network.processes(), rng.choice((5, 12, len(network.processes()))))
        network.note("fault", kind="kill", victims=[victim.name for victim in victims])
        kill_at_once(victims)
        for victim in victims:
            victim.start()
    for harm in Validator.take_old_disk, Validator.lose_disk:
        if wait_for(network.is_whole, 90):
            victims = rng.sample(survivors, 2) if harm is Validator.take_old_disk else rng.sample(network.seats("0"), 2)
            network.note("fault", kind=harm.__name__, victims=[victim.name for victim in victims])
            for victim in victims:
                harm(victim)
                victim.start()
    time.sleep(5)
    return verdict(network, close(network))


@story
def spare_with_empty_disk(network):
    """A standby that has never had a seat comes back with an empty disk. Then it is needed."""
    network.start(1, 1, paused=False)
    network.load()
    spare, seat = network.validators["standby-0"], network.seats("0")[6]
    spare.lose_disk()
    spare.start()
    time.sleep(7)
    seat.kill()
    if wait_for(lambda: spare in network.seats("0") and network.is_whole(), 45):
        return True, "it takes the dead validator's seat"
    state, warns = network.status()["governance"]["standbys"][0]["state"], "WARN" in spare.said()
    return False, f"it runs, but is `{state}`, and does not take a dead seat in 45 s; its log has a warning: {warns}"


@expected_failure("promises-11", "its riders cannot pay")
def stalled_shard(network):
    """Three validators of a shard die. The policy is on, standbys are spare, and another shard is well."""
    network.start(2, 3, paused=False)
    network.load()
    rider, payer = Client(network, "rider"), network.wallet_in(0)
    kill_at_once(network.seats("0")[:3])
    if rider.settle(rider.sign(payer, "m0", 5, lasts=110), 70):
        return True, "its riders pay again"
    buckets = {it["shard"]: it["buckets"] for it in network.status()["shards"]}
    return False, f"after 70 s its riders cannot pay, and the buckets are still {buckets}"


@story
def killed_up(network):
    """`ridgeline up` gets SIGKILL under load, three times. Nothing may outlive it, and it must resume."""
    network.start(1, archive=True)
    network.load()
    kill_at_once(network.validators.values())
    for _ in range(3):
        up = network.validators["up"] = Process(network, "up", [RIDGELINE, "up", "--ignore-size"]).start()
        until("`up` has started them", network.is_whole)
        time.sleep(2)
        up.kill()
        if not wait_for(lambda: not any(it["ready"] for it in network.status()["shards"]), 20):
            return False, "validators outlive it"
    up.start()
    return verdict(network, close(network))
