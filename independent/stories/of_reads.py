"""Stories of reads, look-ups and the command `pay`."""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import time

from harness import RIDGELINE, kill_at_once
from riders import Client
from telling import Unfit, story, until


@story
def plain_read(network):
    """Nothing fails. A client pays over HTTP, and reads the payee's balance on the same connection, without a token."""
    network.start(2)
    network.load()
    payer, payee, plain = network.wallet_in(0), network.wallet_in(1), Client(network, None)
    bare, stale, refused = Client(network, None), 0, 0
    bare.sends_token, bare.links = False, plain.links
    for paid in range(1, 51):
        plain.pay(payer, payee, 1)
        read = until("a read is answered", lambda: (row := bare.read(payee))["status"] in (200, 400) and row)
        stale += read["status"] == 200 and read["balance"] < 10_000 + paid
        refused += read["status"] == 400 and "Read-Token" in read["detail"]
    return not stale, f"{stale} of 50 balances leave out the fare whose receipt came just before; {refused} are refused"


@story
def read_after_seeing(network):
    """A client sees a fare final by `verify`, `lookup`, `history` or `feed`, and then reads the payee's balance."""
    network.start(2, archive=True)
    network.load()
    payer, payee, stale, seats = network.wallet_in(0), network.wallet_in(1), [], network.seats("1")
    time.sleep(2)
    kill_at_once(seats[4:])
    id = network.must(f"pay --from {payer} --to {payee} --amount 250 --reference r1 --receipt fare.json --state rider")[
        "id"
    ]
    until("the archive has it", lambda: network.run(f"lookup {id} --timeout 1 --state other")[0] == 0, 5)
    ways = (
        "verify fare.json",
        f"lookup {id}",
        f"history {payee} --reference r1",
        f"history {payer}",
        f"feed {payer} --count 1",
    )
    for way in ways:
        shutil.rmtree(os.path.join(network.folder, "network", "client"), ignore_errors=True)
        if '"paid"' not in json.dumps(network.must(way)):
            raise Unfit(f"`{way}` does not show the fare")
        if network.run(f"balance {payee} --timeout 0.5")[1].get("balance") == 10_000:
            stale.append(way.replace(id, "ID"))
    merchant = Client(network, "merchant")
    if merchant.list("transfers", payee, "reference=r1").get("items") == [[id, "paid"]]:
        stale += ["GET /transfers?reference=r1"] * (merchant.read(payee, 500).get("balance") == 10_000)
    return not stale, f"the next balance leaves out the 250 units that were shown as paid by: {stale or 'none'}"


@story
def not_found_too_soon(network):
    """One clock, the leader's, is a second fast. A fare is paid, and then somebody without its token looks it up."""
    network.start(1, archive=True, steered=True)
    network.load()
    status = next(it for it in network.status()["shards"] if it["shard"] == "0")
    network.seats("0")[status["validators"][0]["leadership"]["leader"]].steer(clock_ms=1000)
    time.sleep(2)
    rider, denied, commands = Client(network, "rider"), 0, 0
    for _ in range(20):
        denied += Client(network, None).look_up(rider.pay("w100", "m0", 1)["id"], wait_ms=15_000)["status"] == 404
        commands += network.run(f"lookup {rider.pay('w100', 'm0', 1)['id']}")[0] == 9
    return (
        not denied + commands,
        f"of 20 fares that were final, {denied} are 404; of 20 more, `lookup` exits 9 for {commands}",
    )


@story
def killed_pay(network):
    """`pay` is killed at some moment, and run again until it succeeds, as cli.md says is safe."""
    network.start(1)
    network.load()
    rng, killed, twice, unsettled = random.Random(network.options.seed), [0, 0], [0, 0], "network/client/unsettled"
    os.makedirs(os.path.join(network.folder, unsettled), exist_ok=True)
    began = time.time()
    network.must("pay --from w100 --to w101 --amount 1")
    usual = time.time() - began
    for n in range(100):
        line = f"pay --from w100 --to w101 --amount 1 --reference order-{n}"
        before = network.must("balance w101")["balance"]
        child = subprocess.Popen(
            [RIDGELINE, *line.split()], cwd=network.folder, env=network.env, stdout=subprocess.DEVNULL
        )
        if n % 2:
            time.sleep(rng.uniform(0, usual))
        for is_there in (True, False) * (n % 2 == 0):  # just as it removes the saved transfer
            while child.poll() is None and bool(os.listdir(os.path.join(network.folder, unsettled))) != is_there:
                pass
        child.kill()
        if child.wait() != 0:
            killed[n % 2] += 1
            if network.run(line)[0] != 0:
                for name in os.listdir(os.path.join(network.folder, unsettled)):
                    network.run(f"pay --resend {unsettled}/{name}")
        for name in os.listdir(os.path.join(network.folder, unsettled)):
            os.remove(os.path.join(network.folder, unsettled, name))
        twice[n % 2] += network.must("balance w101")["balance"] - before > 1
    return not any(twice), (
        f"killed and run again, {twice[1]} of {killed[1]} orders were paid twice when the moment was random, and "
        f"{twice[0]} of {killed[0]} when it was just after the saved transfer was removed"
    )


@story
def killed_plain_pay(network):
    """The same for orders without a reference, while validators are killed too. Each is paid exactly once."""
    network.start(1)
    network.load()
    rng, seats, killed, wrong = random.Random(network.options.seed), network.seats("0"), 0, []
    pay, unsettled = "pay --from w100 --to w101 --amount", os.path.join(network.folder, "network/client/unsettled")
    began = time.time()
    network.must(f"{pay} 1")
    usual, due = time.time() - began, 10_001
    for amount in range(2, 92):
        line, victims = f"{pay} {amount}", rng.sample(seats, 3) if amount % 15 == 0 else []
        child = subprocess.Popen(
            [RIDGELINE, *line.split()], cwd=network.folder, env=network.env, stdout=subprocess.DEVNULL
        )
        if amount % 2:
            time.sleep(rng.uniform(0, usual))
        for is_there in (True, False) * (amount % 2 == 0):  # just as the saved transfer leaves that folder
            while child.poll() is None and bool(os.listdir(unsettled)) != is_there:
                pass
        child.kill()
        killed += child.wait() != 0
        kill_at_once(victims)
        for victim in victims:
            victim.start()
        code, answer = network.run(line)
        if code != 0 and (printed := re.search(r"--resend ([\w./-]+)", json.dumps(answer))):
            code = network.run(f"pay --resend {printed[1]} --timeout 30")[0]
        again = network.run(line)[0]
        before, due = due, network.must("balance w101")["balance"]
        if (code, again, due - before) != (0, 1, amount):
            wrong.append({"amount": amount, "exits": [code, again], "paid": due - before})
    network.must(f"{pay} 1 --allow-duplicate")
    wrong += ["--allow-duplicate pays nothing"] * (network.must("balance w101")["balance"] != due + 1)
    if not killed:
        raise Unfit("every `pay` had ended before it was killed")
    return not wrong, f"of 90 orders {killed} were killed, and all run twice more; not paid once: {wrong[:5] or 'none'}"


@story
def frozen_commands(network):
    """Every validator and the archive are paused. A command may outlast its --timeout by 4 s, and gets 2 s to start."""
    network.start(2, archive=True)
    network.load()
    for process in (frozen := [*network.validators.values(), network.archive]):
        process.signal(signal.SIGSTOP)
    lines = "status", "audit", "admin pause", "admin watch", "balance w100", "pay --from w100 --to w101 --amount 1"
    ends = {}
    for line in (*lines, f"lookup {'0' * 64}"):
        began = time.time()
        ends[line[:12]] = network.run(f"{line} --timeout 3", 30)[0], round(time.time() - began, 1)
    for process in frozen:
        process.signal(signal.SIGCONT)
    return all(code not in (0, 9, None) and took <= 9 for code, took in ends.values()), f"exits and seconds: {ends}"


@story
def late_resend(network):
    """One `pay` ends unknown in a stall and never runs; another was paid. Both are resent after their grace."""
    network.start(1, archive=True)
    network.load()
    seats, pay = network.seats("0"), "pay --from w100 --to w101 --expires-in 2 --amount"
    network.must(f"{pay} 5 --save-transfer paid.json")
    kill_at_once(seats)
    network.run(f"{pay} 7 --save-transfer lost.json --timeout 1", code=6)
    again = network.run(f"{pay} 7 --timeout 1")[0]
    for validator in seats:
        validator.start()
    time.sleep(66)
    codes = [again, *(network.run(f"pay --resend {name}.json --timeout 60")[0] for name in ("paid", "lost"))]
    balance = network.must("balance w101")["balance"]
    return (codes, balance) == ([1, 0, 9], 10_005), f"the rerun and the resends exit {codes}; the payee has {balance}"
