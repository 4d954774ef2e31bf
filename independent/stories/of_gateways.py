"""Stories of gateways under strain: an overloaded shard, a large statement, and SIGTERM."""

import collections
import concurrent.futures
import datetime
import signal
import time

from harness import Network
from of_operating import judge
from of_riders import disturb
from riders import Client
from telling import Unfit, story, until, wait_for
from wire import FINAL, KEYS


@story
def overload(network: Network) -> tuple[bool, str]:
    """800 callers keep a shard, whose rate is set low, overloaded. Then validators fail too."""
    network.start(1, archive=True, shard_rate=100)
    network.load(2)
    ends = time.time() + 20

    def press(number: int) -> list[tuple[dict, str]]:
        caller, answers = Client(network, None), []
        while time.time() < ends:
            fare = caller.sign(f"w{number % 120}", "m0", 1, lasts=110)
            status = caller.send(fare, 5000)["status"]
            answers.append((fare, "final" if status in FINAL else caller.last_answer.get("reason")))
            time.sleep(0.5)
        return answers

    with concurrent.futures.ThreadPoolExecutor(800) as pool:
        pressed = pool.map(press, range(800))
        time.sleep(10)
        network.spawn(disturb, network, ["0"])
        answers = [answer for it in pressed for answer in it]
    network.end_load()
    reasons = dict(collections.Counter(reason for _, reason in answers))
    refused = [fare for fare, reason in answers if reason == "busy"]
    if set(reasons) == {"final"}:
        raise Unfit(f"the shard was not overloaded: {reasons}")
    rider = Client(network, "rider")
    broken = {"P96 nothing is `busy`, or nothing is served": [reasons] * (not refused or "final" not in reasons)}
    broken["P96 a fare that was `busy` is never served"] = [it["id"] for it in refused[-100:] if not rider.settle(it)]
    return judge(network, broken, f"the answers were {reasons}")


@story
def large_statement(network: Network) -> tuple[bool, str]:
    """A merchant's statement of 17,000 lines is asked for, while its gateway and the archive are killed."""
    network.start(2, archive=True)
    offset = 12 - datetime.datetime.now(datetime.UTC).hour  # a zone in which it is noon
    day = (datetime.datetime.now(datetime.UTC) + datetime.timedelta(hours=offset)).date()
    zone = f"Etc/GMT{-offset:+}".replace("+", "%2B")
    path = f"/v1/accounts/{KEYS['m0'].address}/statements/{day}?zone={zone}"

    def pay(number: int) -> None:
        payer = Client(network, None)
        for _ in range(170):
            payer.pay(f"w{number}", "m0", 1)

    with concurrent.futures.ThreadPoolExecutor(100) as pool:
        list(pool.map(pay, range(100)))
    merchant = Client(network, "merchant")
    until("every credit has landed", lambda: merchant.read("m0").get("balance") == 10**8 + 17_000)

    def statement() -> dict:
        return merchant.ask("statement", path, account="m0", day=0)

    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        for tenths in range(8):
            whole = until("a statement is given", lambda: (row := statement())["status"] == 200 and row)
            asked, victim = pool.submit(statement), (network.gateways[0], network.archive)[tenths % 2]
            time.sleep((whole["at"] - whole["asked"]) * tenths / 10)
            network.note("fault", kind="kill", victims=[victim.name])
            victim.kill()
            victim.start()
            asked.result()
    rows = [row for row in network.rows if row["what"] == "statement"]
    given = [row["lines"] for row in rows if row["status"] == 200]
    short = [[len(lines), lines[-1]] for lines in given if len(lines) != 17_002 or lines[-1][0] != "so far"]
    return judge(network, {"P97 a statement is not whole": short}, f"{len(given)} of {len(rows)} statements came whole")


@story
def stopping_gateway(network: Network) -> tuple[bool, str]:
    """A gateway gets SIGTERM while a long poll waits for news, and a fare for a shard that is paused."""
    network.start(2, archive=True)
    quiet, payer, gateway = network.wallet_in(0), network.wallet_in(1), network.gateways[0]
    network.load()
    time.sleep(3)
    # Nobody may be left to say `busy` or `stalled`, which would end the fare's wait.
    for victim in (down := network.seats("1") + network.seats("gov")):
        victim.signal(signal.SIGSTOP)
    network.note("fault", kind="pause", victims=[victim.name for victim in down])
    fare = (rider := Client(network, "rider")).sign(payer, "m0", 1, lasts=110)
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        waiting = pool.submit(Client(network, None).list, "feed", quiet, "wait_ms=30000")
        paying = pool.submit(rider.send, fare, 30_000)
        time.sleep(2)
        if waiting.done() or paying.done():
            raise Unfit("a request did not wait")
        network.note("fault", kind="sigterm", victims=[gateway.name])
        stopped = time.time()
        gateway.signal(signal.SIGTERM)
        poll, pay = ((row["status"], round(row["at"] - stopped, 1)) for row in (waiting.result(), paying.result()))
    broken: dict[str, list] = {
        "P98 a long poll is not answered at once": [poll] * (poll[0] != 200 or poll[1] > 3),
        "P98 a fare is not `unknown` after ten seconds": [pay] * (pay[0] != 504 or not 9 <= pay[1] <= 13),
        "P98 the gateway does not end": [1] * (not wait_for(lambda: not gateway.runs(), 5)),
    }
    for process in gateway, *down:
        process.kill()
        process.start()
    broken["P68 the fare is not settled afterwards"] = [] if rider.settle(fare, 60) else [fare["id"]]
    return judge(network, broken, f"status and seconds after SIGTERM: the poll {poll}, the fare {pay}")
