"""Stories of seats that change hands while something else fails. Each ends with the storms' checks."""

import contextlib
import os
import time

from harness import kill_at_once
from of_operating import judge
from riders import Client
from telling import story, until, wait_for


def kill(network, victims, kind="kill"):
    network.note("fault", kind=kind, victims=[victim.name for victim in victims])
    kill_at_once(victims)


def start(victims):
    for victim in victims:
        victim.start()


def load(network):
    network.load(8, 0.05)
    network.spawn(Client(network, None).follow, "m0", True)
    network.spawn(Client(network, None).inquire)
    network.spawn(Client(network, None).keep_books, "w1")


def order(network, line):
    until(f"`{line}` is taken", lambda: network.run(f"admin {line} --no-wait --timeout 60")[0] == 0)


def is_done(network):
    governance = network.status().get("governance")
    return governance and not governance["orders"]


def lands(network, payer, payee, seconds=90):
    """A fare is paid, and then its payee can be read with the receipt's token."""
    rider = Client(network, f"rider-{time.time()}")
    paid = rider.settle(rider.sign(payer, payee, 1, 110), seconds)
    return paid and paid["status"] == 200 and wait_for(lambda: rider.read(payee)["status"] == 200, seconds)


def obstruct(validator):
    with contextlib.suppress(FileExistsError):  # it is writing just now
        os.mkdir(os.path.join(validator.folder, "acquaintances.new"))
        return True


@story
def unwritable_notes(network):
    """Two validators cannot write acquaintances.json when a seat of their shard changes hands. They must stop, and say why."""
    network.start(2, 1, archive=True)
    load(network)
    victims, payer, payee = network.seats("0")[5:], network.wallet_in(0), network.wallet_in(1)
    network.note("fault", kind="unwritable", victims=[victim.name for victim in victims])
    for victim in victims:
        until("a folder is in the way of its next write", lambda: obstruct(victim))
    network.must("admin replace 0/0 --timeout 200")
    wait_for(lambda: not any(victim.runs() for victim in victims), 60)
    codes = [victim.child.poll() for victim in victims]
    broken = {
        "P38 it goes on after a failed write": [it.name for it in victims if not it.child.poll()],
        "P38 it does not name the file": [it.name for it in victims if "acquaintances" not in it.said()[-600:]],
        "P11 two faults stop a shard": [0] * (not lands(network, payer, payee)),
    }
    for victim in victims:
        if victim.child.poll():
            victim.child.stdin.close()
            victim.child = None  # this exit is wanted
        victim.kill()
        os.rmdir(os.path.join(victim.folder, "acquaintances.new"))
    start(victims)
    return judge(network, broken, f"they exit with {codes}")


@story
def held_replacement(network):
    """A third shard stops just before a seat is to change hands, and then governance is killed. Credits may wait, but must land."""
    network.start(3, 1, archive=True)
    load(network)
    payer, payee, rider = network.wallet_in(0), network.wallet_in(1), Client(network, "rider")
    old, third, governance = network.seats("0")[0], network.seats("2"), network.seats("gov")

    def has_landed():
        return rider.read(payee, 1000)["status"] == 200

    def is_held():
        rider.pay(payer, payee, 1)
        return not has_landed()

    kill(network, third)
    order(network, "replace 0/0")
    wait_for(is_held, 8)
    kill(network, governance)
    start(third)
    paid = rider.settle(rider.sign(payer, payee, 1))
    waited = not wait_for(has_landed, 10)
    start(governance)
    broken = {
        "P23 a fare waits for governance": [paid] * (not paid or paid["status"] != 200),
        "P8 a credit does not land": [payee] * (not wait_for(has_landed, 90)),
        "P48 the order does not go on": [0] * (not wait_for(lambda: is_done(network), 120) or old in network.seats("0")),
    }
    return judge(network, broken, "a credit waited for governance" if waited else "no credit waited for governance")
