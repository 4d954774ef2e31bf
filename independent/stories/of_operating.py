"""Stories of floods, low disks, gaps, rolls, access and gates: promises that the first check left out."""

import collections
import contextlib
import hashlib
import http.client
import json
import pathlib
import random
import re
import select
import signal
import subprocess
import time

from harness import RIDGELINE, Process, kill_at_once
from judge import close, verdict
from of_seats import lose_the_archives_disk
from riders import BASE_PORT, Client
from telling import Unfit, story, until, wait_for
from wire import FINAL, KEYS

GATE = pathlib.Path(__file__).resolve().parents[2] / "sdk/typescript/dist/examples/gate.js"


def judge(network, broken, seen):
    """The whole record, and what the story itself found."""
    holds, counts = verdict(network, close(network) | {promise: cases for promise, cases in broken.items() if cases})
    return holds, f"{seen}; {counts}"


def restart_with(validator, setting, value):
    validator.kill()
    path = pathlib.Path(validator.folder, "node.toml")
    path.write_text(re.sub(rf"(?m)^{setting} = \d+", f"{setting} = {value}", path.read_text()))
    validator.start()


def leader_of(network, shard):
    listed = next(it for it in network.status()["shards"] if it["shard"] == shard)
    told = [it["leadership"] for it in listed["validators"] if it and it.get("leadership")]
    return max(told, key=lambda it: (it["epoch"], it["view"]))["leader"] if told else None


@story
def flood(network):
    """One payer sends far more than its rate, which is set low, at the gateway that the riders use."""
    network.start(1, archive=True, payer_rate=50)
    network.load()
    ends = time.time() + 20

    def pour(client):
        while time.time() < ends:
            client.send(client.sign("m5", "m4", 1, lasts=5), 0)

    for _ in range(16):
        network.spawn(pour, Client(network, None))
    rider, answers = Client(network, "rider"), []
    while time.time() < ends:
        answers.append(rider.send(rider.sign(f"w{100 + len(answers) % 20}", "m0", 1), 5000))
        time.sleep(0.05)
    poured = sum(fare["payer"] == "m5" for fare in list(network.sent.values()))
    if poured < 5 * 50 * 20:
        raise Unfit(f"the flood was of only {poured} transfers")
    unserved = [row for row in answers if row["status"] != 200]
    seen = (
        f"beside {poured} transfers of one payer, {len(answers) - len(unserved)} of {len(answers)} riders were served"
    )
    return judge(network, {"P30 a rider is not served at once": unserved}, seen)


@story
def low_disks(network):
    """First the leader's disk is low, and then all seven are. No disk is filled: `min_free_bytes` is raised."""
    network.start(1, archive=True)
    network.load()
    rider, seats, broken = Client(network, "rider"), network.seats("0"), {}
    low = leader_of(network, "0")
    for _ in range(7):  # a restart alone may pass the lead on, so it is handed round until it would be back
        restart_with(seats[low], "min_free_bytes", 2**60)
        rider.pay("w100", "m0", 1)
        if not wait_for(lambda: leader_of(network, "0") not in (low, None), 30):
            broken["P45 a leader with a low disk keeps the lead"] = [low]
        restart_with(seats[low], "min_free_bytes", 2**30)
        until("the shard is whole", network.is_whole)
        low = leader_of(network, "0")
    for validator in seats:
        restart_with(validator, "min_free_bytes", 2**60)
    time.sleep(8)
    fare = rider.sign("w100", "m0", 7, lasts=110)
    answers = [rider.send(fare) for _ in range(3)]
    broken["P45 a transfer is taken with all disks low"] = [row for row in answers if row["status"] in FINAL]
    for validator in seats:
        restart_with(validator, "min_free_bytes", 2**30)
    broken["P45 nothing is paid once there is room"] = [] if rider.settle(fare, 60) else [fare["id"]]
    return judge(network, broken, f"with all disks low a fare gets `{answers[-1].get('detail')}`")


@story
def gap(network):
    """The archive loses its database, and accepts a gap. No fare that was paid may then be "not found"."""
    lose_the_archives_disk(network, "--accept-gaps")
    rider = Client(network, "rider")
    until(
        "the archive has gone on",
        lambda: rider.look_up(rider.pay("w100", "m0", 6)["id"], wait_ms=2000)["status"] == 200,
    )
    time.sleep(30)  # so that the first fares' expiries are closed
    final = [*{row["id"]: None for row in network.rows if "settled" in row}]
    answers = collections.defaultdict(collections.Counter)

    def ask(ids):
        for id in ids:
            for for_good in False, True:
                answers[for_good][Client(network, None).look_up(id, for_good, 15_000)["status"]] += 1

    for n in range(50):
        network.spawn(ask, final[n :: max(50, len(final) // 8)])
    page = get(network, f"/v1/accounts/{KEYS['m0'].address}/history?limit=1")[1]
    network.end_load()
    if not any(answers[True][status] + answers[False][status] for status in (404, 409)):
        raise Unfit(f"there is no gap: {dict(answers)}")
    return bool(not answers[False][404] + answers[True][404] and page.get("whole_since")), (
        f"look-ups of final fares give {dict(answers[False])}, and with their expiry {dict(answers[True])}; "
        f"a page is whole since {page.get('whole_since')}"
    )


@story
def narrow_gap(network):
    """The same loss. The archive had not signed for its last 15 s, so the gap may take in no fare from then on."""
    rider, first = lose_the_archives_disk(network, "--accept-gaps")
    lost = next(row["at"] for row in network.rows if row["what"] == "archive-lost")
    time.sleep(20)
    last = rider.pay("w100", "m0", 6)
    network.end_load()
    if not wait_for(lambda: rider.look_up(last["id"])["status"] == 200, 90):
        return False, "the archive does not go on"
    if rider.look_up(first["id"])["status"] == 200:
        raise Unfit("there is no gap")
    paid = {row["id"] for row in network.rows if row.get("settled", [None])[0] == "paid"}
    kept = [row for row in network.rows if row["what"] == "signed" and row["at"] > lost - 15 and row["id"] in paid]
    if not (before := sum(row["at"] < lost for row in kept)):
        raise Unfit("no fare was paid just before the loss")
    answers = collections.Counter(rider.look_up(row["id"], wait_ms=0)["status"] for row in kept)
    return set(answers) == {200}, f"{before} fares of those 15 s and {len(kept) - before} later give {dict(answers)}"


@story
def third_seat(network):
    """Two seats are replaced, and another shard goes down. The third must wait, until the operators go on without it."""
    network.start(2, 4, archive=True)
    network.load()
    down, old = network.seats("1"), network.seats("0")
    for seat in 0, 1:
        until("a seat is replaced", lambda: network.run(f"admin replace 0/{seat} --timeout 200")[0] == 0, 150)
    kill_at_once(down)
    network.note("fault", kind="kill", victims=[victim.name for victim in down])
    code = network.run("admin replace 0/2 --timeout 20")[0]
    broken = {"P4 a third seat changes unheard": [code] * (code == 0 or network.seats("0")[2] is not old[2])}
    if code not in (0, 6):
        raise Unfit(f"the third replacement exits with {code}")
    until("governance goes on without it", lambda: network.run("admin go-on-without 1 --vouch")[0] == 0)
    broken["P48 the order does not go on"] = [2] * (not wait_for(lambda: network.seats("0")[2] is not old[2], 90))
    for validator in down:
        validator.start()
    time.sleep(5)
    return judge(network, broken, f"the third replacement exits with {code} before the operators' word")


@story
def shared_archive(network):
    """Two processes stand by for the archive. They are killed in turn, while accounts move."""
    network.start(2, archive=True)
    network.load(12, 0.05)
    network.spawn(Client(network, None).follow, "m0", True)
    shares = [Process(network, f"standby-{k}", [RIDGELINE, "archive"]).start() for k in (1, 2)]
    network.others += shares
    rng, rider, missed = random.Random(network.options.seed), Client(network, "rider"), []
    for n in range(16):
        network.run(f"admin move --from {n % 2} --to {1 - n % 2} --percent 30 --no-wait")
        victims = rng.choice(([network.archive], shares, shares[:1], shares[1:]))
        network.note("fault", kind="kill", victims=[victim.name for victim in victims])
        kill_at_once(victims)
        for payer in "w100", "w101", "w102", "w103":
            id = rider.pay(payer, "m0", 1)["id"]
            missed += [] if wait_for(lambda: rider.look_up(id)["status"] == 200, 45) else [id]
        for victim in victims:
            victim.start()
        time.sleep(rng.uniform(0, 3))
    return judge(network, {"P66 those that are left do not take over": missed}, "64 fares were looked up meanwhile")


@story
def archive_beside_liars(network):
    """Two followers in a row withhold blocks, and then two say nothing. Each may cost the archive one turn of 3 s."""
    network.start(1, archive=True, steered=True)
    network.load(12, 0.05)
    rider, seats, longest = Client(network, "rider"), network.seats("0"), {}
    for kind in "none", "lie", "pause":
        until("the shard is whole", network.is_whole)
        leader = leader_of(network, "0")
        victims = [seats[(leader + n) % 7] for n in (3, 4) if kind != "none"]
        network.note("fault", kind=kind, victims=[victim.name for victim in victims])
        for victim in victims:
            victim.steer(lie="withhold", accomplices=victims) if kind == "lie" else victim.signal(signal.SIGSTOP)
        ends, waits = time.time() + 40, []  # it asks a silent one again after 30 s
        while time.time() < ends:
            fare = rider.pay("w100", "m0", 1)
            wait_for(lambda: rider.look_up(fare["id"])["status"] == 200, 30)
            waits.append(time.time() - fare["at"])
        longest[kind] = round(max(waits), 1)
        for victim in victims:
            victim.signal(signal.SIGCONT)
            victim.steer()
    late = [[kind, wait] for kind, wait in longest.items() if wait > 3 * 3]
    return judge(network, {"P67 two liars cost a third turn": late}, f"the archive's longest lags in s: {longest}")


@story
def old_age(network):
    """Fares, rejoins and moves, and then five times as many. At rest, no snapshot or answer may have grown by a fifth."""
    network.start(2, archive=True, snapshot_every_bytes=4096)
    rng, rider = random.Random(network.options.seed), Client(network, "rider")
    seats = {shard: network.seats(shard) for shard in ("0", "1")}

    def ride(client):
        while network.loaded:
            client.send(client.sign(f"m{rng.randrange(1, 6)}", f"w{rng.randrange(90)}", 1, lasts=3))
            time.sleep(0.05)

    def live(rounds):
        network.loaded = True
        for _ in range(6):
            network.spawn(ride, Client(network, None))
        for _ in range(rounds):
            for victim in (victims := [rng.choice(it) for it in seats.values()]):
                victim.lose_disk()
                victim.start()
            network.note("fault", kind="empty-disk", victims=[victim.name for victim in victims])
            for to in 1, 0:
                network.run(f"admin place {KEYS['m0'].address} --to {to} --timeout 60")
            until("the shards are whole", network.is_whole)
        network.end_load()
        time.sleep(90)  # a shard forgets a fare a minute after its expiry, and then takes another snapshot
        sizes = {}
        for shard, validators in seats.items():
            newest = [max(pathlib.Path(it.data).glob("snapshot-[0-9]*")) for it in validators]
            sizes[f"snapshot {shard}"] = sorted(file.stat().st_size for file in newest)[3]
        fare = rider.pay("w100", "m0", 1)
        sizes["receipt"] = len(get(network, f"/v1/transfers/{fare['id']}?wait_ms=15000")[1]["receipt"]["bytes"])
        sizes["reading"] = len(get(network, f"/v1/accounts/{KEYS['m0'].address}/balance")[1]["reading"]["bytes"])
        return sizes | {"token": len(rider.token)}

    young, old = live(4), live(20)
    grown = [name for name in young if old[name] > 1.2 * young[name]]
    return judge(network, {"P77 it grows with age": grown}, f"sizes went from {young} to {old}")


def restart_in_turn(network):
    """Plays the supervisor for `ridgeline roll`. Returns what that has broken."""
    asked, unsafe, restarted = pathlib.Path(network.folder, "asked"), [], []
    asked.mkdir()
    command = f"touch {asked}/$NAME; while [ -e {asked}/$NAME ]; do sleep 0.05; done"
    rolling = Process(network, "roll", [RIDGELINE, "roll", "--at-once", "3", "--restart", command]).start()
    network.others.append(rolling)
    while rolling.runs():
        for file in asked.iterdir():
            validator = network.validators[file.name]
            for listed in network.status()["shards"]:
                if listed["ready"] < 7 and validator.key in [member["key"] for member in listed["members"]]:
                    unsafe.append([file.name, listed["ready"]])
            network.note("fault", kind="roll", victims=[file.name])
            validator.kill()
            validator.start()
            restarted.append(file.name)
            file.unlink()
        time.sleep(0.05)
    broken = {"P70 a restart while its shard is not whole": unsafe}
    if rolling.child.returncode or sorted(restarted) != sorted(network.validators):
        broken["P70 not each is restarted once"] = [[rolling.child.returncode, restarted]]
    return broken


@story
def roll(network):
    """`roll` restarts every validator under load. Then one is given a genesis of another format version."""
    network.start(2, 2, archive=True)
    network.load(12, 0.05)
    broken = restart_in_turn(network)
    other = pathlib.Path(network.folder, "other")
    other.mkdir()
    genesis = pathlib.Path(network.folder, "network", "genesis.json").read_text()
    (other / "genesis.json").write_text(re.sub(r'("(format_)?version": *)\d+', r"\g<1>1", genesis, count=1))
    if "format version 1" not in json.dumps(answer := network.run("status --dir other")):
        broken["P70 another version is not refused"] = [answer]
    return judge(network, broken, f"{len(network.validators)} were to be restarted")


@story
def careless_init(network):
    """`init` is run over a network that exists, and with balances that are wrong."""
    network.start(1)
    kill_at_once(network.processes())
    folder, one, other = pathlib.Path(network.folder), KEYS["w0"].address, KEYS["w1"].address

    def contents():
        return {it: hashlib.sha256(it.read_bytes()).digest() for it in (folder / "network").rglob("*") if it.is_file()}

    before = contents()
    taken = ["a folder that exists"] * (network.run("init --wallets 5 --ignore-size")[0] == 0 or contents() != before)
    wrong = {
        "an address twice": f"{one},5\n{one},6\n",
        "a mistyped address": f"{one[:-1]}{'q' if one[-1] != 'q' else 'p'},5\n",
        "a negative balance": f"{one},-5\n",
        "a supply beyond 64 bits": f"{one},{2**64 - 1}\n{other},1\n",
    }
    for n, (what, text) in enumerate({**wrong, None: f"{one},5\n{other},6\n"}.items()):
        (folder / "balances.csv").write_text(text)
        code = network.run(f"init --balances balances.csv --ignore-size --dir made-{n}")[0]
        if what is None and code != 0:
            raise Unfit("good balances are refused too")
        taken += [what] * bool(what and (code == 0 or (folder / f"made-{n}/genesis.json").exists()))
    return not taken, f"of five mistakes, it accepts: {taken or 'none'}"


def get(network, path, bearer=None, port=900):
    headers = {"Read-Token": "none"} | ({"Authorization": f"Bearer {bearer}"} if bearer else {})
    with contextlib.closing(http.client.HTTPConnection(network.host, BASE_PORT + port, timeout=30)) as link:
        try:
            link.request("GET", path, headers=headers)
            status, answer = (reply := link.getresponse()).status, json.loads(reply.read())
        except OSError:
            status, answer = None, {}
    network.note("get", route=path, status=status)
    return status, answer


@story
def access(network):
    """Tokens are tried beyond their scopes. Then a token and an access key are revoked, and the validators restart."""
    network.start(1, archive=True)
    network.load()
    mine, others = (f"/v1/accounts/{KEYS[name].address}" for name in ("m0", "m1"))
    paths = [
        f"{account}/{what}" for account in (mine, others) for what in ("balance", "history", "transfers?reference=r")
    ]
    allowed = {"pay": [], f"balance:{KEYS['m0'].address}": paths[:1], f"history:{KEYS['m0'].address}": paths[1:3]}
    tokens = {scope: network.must(f"token add t{n} --scope {scope}")["token"] for n, scope in enumerate(allowed)}
    command = [RIDGELINE, "gateway", "--listen", f"{network.host}:{BASE_PORT + 910}"]
    network.others.append(Process(network, "guarded", [*command, "--archive", "network/archive.sqlite"]).start())
    until("the gateway answers", lambda: get(network, paths[0], port=910)[0])
    wrong = [
        [scope, path, status]
        for scope in (*allowed, None)
        for path in paths
        if (status := get(network, path, tokens.get(scope), 910)[0])
        not in ((200,) if path in allowed.get(scope, ()) else (401, 403))
    ]
    network.run("token remove t1", code=6)
    time.sleep(3)
    wrong += ["a removed token"] * (get(network, paths[0], [*tokens.values()][1], 910)[0] != 401)
    guest = pathlib.Path(network.folder, "guest")
    guest.mkdir()
    (guest / "genesis.json").write_text(pathlib.Path(network.folder, "network", "genesis.json").read_text())
    key = network.must("keygen guest/access.key")["address"]

    def is_let_in():
        return network.run("balance m0 --dir guest --timeout 3")[0] == 0

    wrong += ["a key that is not listed"] * is_let_in()
    network.must(f"admin grant-access {key} --roles read")
    until("the key is let in", is_let_in)
    network.must(f"admin revoke-access {key}")
    wrong += ["a revoked key"] * (not wait_for(lambda: not is_let_in(), 20))
    kill_at_once(network.validators.values())
    for validator in network.validators.values():
        validator.start()
    wrong += ["a revoked key, after a restart"] * any(is_let_in() for _ in range(3))
    return judge(network, {"P73 access is wrong": wrong}, "24 pairs of token and route were tried")


@story
def killed_gate(network):
    """The SDK's example gate is killed in mid-fare, and so are its gateway and the validators. Riders tap until it opens."""
    if not GATE.exists():
        raise Unfit("the SDK is not built: run `make console`")
    network.start(2, archive=True)
    network.load()
    rng, rides = random.Random(network.options.seed), [(card, 10**n) for n in range(3) for card in range(100, 120)]
    till = network.must(f"card issue --owner m0 --key {KEYS['w99'].address} --limit 9000")["id"]
    env = network.env | {"RIDGELINE_TOKEN": network.must("token add gate --scope pay")["token"], "RIDGELINE_TILL": f"99:{till}"}
    command = ["node", GATE, f"http://{network.host}:{BASE_PORT + 900}", "network/genesis.json", "gate"]
    gate = Process(network, "gate", [*command, KEYS["m0"].address])
    network.others.append(gate)
    time.sleep(3)

    def hear(seconds):
        """What the barrier is told next, but for the outcomes of earlier fares."""
        while select.select([gate.child.stdout], [], [], seconds)[0]:
            if not (line := gate.child.stdout.readline().decode().strip()).startswith("late"):
                return line
        return None

    for card, price in rides:
        victims = rng.choice(([], [], network.gateways, network.seats("0")[:3] + network.seats("1")[:3]))
        said, deadline, first = None, time.time() + 90, True
        while said != "open":
            if time.time() > deadline:
                return False, f"after 90 s the gate still tells card {card} `{said}`"
            if not gate.runs():
                with open(gate.log, "a") as log:
                    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": log}
                    gate.child = subprocess.Popen(gate.command, bufsize=0, cwd=network.folder, env=env, **pipes)
                time.sleep(0.7)
            gate.child.stdin.write(f"{card} {price}\n".encode())
            if first:
                time.sleep(rng.uniform(0, 0.08))
                kill_at_once(victims)
                if rng.random() < 0.6:
                    gate.child.kill()
                    gate.child.wait()
                names = [victim.name for victim in victims] + ["gate"] * (not gate.runs())
                network.note("fault", kind="kill" if names else "none", victims=names)
            said = hear(20)
            network.note("tap", card=card, price=price, said=said)
            for victim in victims * first:
                victim.start()
            first = False
    until("the gate has no fare left", lambda: not any(pathlib.Path(network.folder, "gate").glob("un*/toll*")))
    gate.child.kill()
    gate.child = None
    clerk = Client(network, None)
    spent = {card: 10_000 - until("a read", lambda: clerk.read(f"w{card}").get("balance")) for card in range(100, 120)}
    wrong = {card: units for card, units in spent.items() if units != 111}
    taps = collections.Counter(row["said"] or "killed" for row in network.rows if row["what"] == "tap")
    return not wrong, f"20 cards each rode for 1, 10 and 100 units; charged otherwise: {wrong or 'none'}; {dict(taps)}"
