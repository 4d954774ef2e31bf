"""Stories of what one rider is promised: that a top-up counts, a receipt is true, and its balance is its own."""

import base64
import collections
import contextlib
import http.client
import json
import pathlib
import random
import signal
import struct
import sys
import time

from harness import RIDGELINE, Network, Process, kill_at_once
from of_operating import judge
from riders import BASE_PORT, Client
from telling import Unfit, story, until, wait_for
from wire import ACCOUNTS, KEYS

GUARDED = BASE_PORT + 910


def disturb(network: Network, shards: list[str]) -> None:
    """Kills or pauses one to three validators of a shard, again and again."""
    rng, groups = random.Random(network.options.seed), [network.seats(shard) for shard in shards]
    while network.loaded:
        time.sleep(rng.uniform(0.5, 2))
        victims, kind = rng.sample(rng.choice(groups), rng.choice((1, 2, 2, 3))), rng.choice(("kill", "pause"))
        network.note("fault", kind=kind, victims=[victim.name for victim in victims])
        for victim in victims:
            victim.signal(signal.SIGSTOP)
        if kind == "kill":
            kill_at_once(victims)
        time.sleep(rng.uniform(0.2, 2))
        for victim in victims:
            victim.start() if kind == "kill" else victim.signal(signal.SIGCONT)


@story
def top_ups(network: Network) -> tuple[bool, str]:
    """Two wallets on two shards pass all their money to and fro, while validators fail. None may be declined."""
    network.start(2, archive=True, gateways=2)
    rider, payer, payee = Client(network, "rider"), network.wallet_in(0), network.wallet_in(1)
    network.load(8, 0.05)
    network.spawn(disturb, network, ["0", "1"])
    rider.pay(payee, payer, 10_000)
    ends, paid, unpaid = time.time() + 40, 0, []
    while time.time() < ends and not unpaid:
        row = rider.settle(rider.sign(payer, payee, 20_000, lasts=110), 60)
        unpaid += [] if row and row["status"] == 200 else [row]
        payer, payee, paid = payee, payer, paid + 1
    return judge(network, {"P83 a fare after a top-up is not paid": unpaid}, f"{paid} fares each spent a top-up")


def ask(network: Network, path: str, bearer: str, headers: dict[str, str] | None = None) -> dict:
    """Asks the gateway that wants tokens."""
    row = {"what": "guarded", "asked": time.time(), "path": path, "status": None, "answer": {}}
    headers = {"Read-Token": "none", "Authorization": f"Bearer {bearer}"} | (headers or {})
    with contextlib.closing(http.client.HTTPConnection(network.host, GUARDED, timeout=30)) as link:
        with contextlib.suppress(OSError, http.client.HTTPException):
            link.request("GET", path, headers=headers)
            reply = link.getresponse()
            row |= {"answer": json.loads(reply.read()), "status": reply.status}
            row["cache"] = reply.getheader("Cache-Control")
    network.rows.append(row := row | {"at": time.time()})
    return row


def bytes_in(answer: object) -> bytes:
    """All that an answer's fields `bytes` hold."""
    if not isinstance(answer, dict):
        return b""
    return b"".join(base64.b64decode(it) if name == "bytes" and it else bytes_in(it) for name, it in answer.items())


def own_verifier(network: Network) -> tuple:
    """The decoder and the verifier of run.py."""
    sys.path.append(str(pathlib.Path(__file__).resolve().parents[1]))
    try:
        from formats import decode
        from verifier import Verifier
    except ImportError as why:
        raise Unfit(f"it verifies signatures, so play it with the Python of `make independent`: {why}") from why
    return decode, Verifier(json.loads(pathlib.Path(network.folder, "network/genesis.json").read_text()))


@story
def direct_ballots(network: Network) -> tuple[bool, str]:
    """Far validators fail, and we verify every receipt. One that takes under four trips has skipped the leader."""
    network.one_way_ms = 40
    network.start(1, archive=True, steered=True)
    decode, verifier = own_verifier(network)
    network.load(4)
    trips, false, ends = [], [], time.time() + 50

    def ride(rider: Client, payer: str) -> None:
        while time.time() < ends:
            fare, sent = rider.sign(payer, "m0", 1, lasts=110), time.time()
            row = rider.settle(fare, 60)
            trips.append((row["kind"], (row["at"] - sent) * 1000 / network.one_way_ms))
            try:
                verifier.receipt(decode("receipt", bytes_in(rider.last_answer["receipt"])))
            except Exception as why:
                false.append([repr(why), rider.last_answer])

    for n in range(100, 104):
        network.spawn(ride, Client(network, f"rider-{n}"), f"w{n}")
    time.sleep(12)
    network.spawn(disturb, network, ["0"])
    time.sleep(38)
    # By way of the leader, seven votes take four trips, and five commits take six.
    votes, commits = (sum(kind == of and took < most for kind, took in trips) for of, most in ((1, 3.8), (3, 5.8)))
    seen = f"of {len(trips)} receipts, {votes} of votes and {commits} of commits came too soon for the leader's"
    holds, seen = judge(network, {"P88 a receipt does not verify": false}, seen)
    if holds and not (votes and commits):
        raise Unfit(seen)
    return holds, seen


@story
def narrow_tokens(network: Network) -> tuple[bool, str]:
    """While validators fail, a payee, a gate and an app each see their own and no more. Then tokens are revoked."""
    network.start(2, archive=True)
    payer, payee = network.wallet_in(0), network.wallet_in(1)
    decode, verifier = own_verifier(network)
    scopes = {"app": f"balance:{KEYS[payee].address}", "payee": f"history:{KEYS[payee].address}", "gate": "pay"}
    scopes |= {"payer": f"history:{KEYS[payer].address}"}
    tokens = {name: network.must(f"token add {name} --scope {scope}")["token"] for name, scope in scopes.items()}
    command = [RIDGELINE, "gateway", "--listen", f"{network.host}:{GUARDED}", "--archive", "network/archive.sqlite"]
    network.others.append(gateway := Process(network, "guarded", command).start())
    balance_path = f"/v1/accounts/{KEYS[payee].address}/balance"
    until("the gateway answers", lambda: ask(network, balance_path, tokens["app"])["status"] == 200)
    network.load(8, 0.05)
    network.spawn(disturb, network, ["0", "1"])

    def answered(path: str, caller: str, headers: dict[str, str]) -> dict:
        def look() -> dict | bool:
            row = ask(network, path, tokens[caller], headers)
            return row["status"] not in (None, 503, 504) and row

        return until(f"{caller} has an answer", look, 60)

    rider, broken, fares = Client(network, "rider"), collections.defaultdict(list), 0
    ends = time.time() + 30
    while time.time() < ends:
        paid, fares = rider.pay(payer, payee, 7, lasts=110), fares + 1
        seen, left = {"Read-Token": rider.token}, paid["settled"][4]
        answer = answered(balance_path, "app", seen)["answer"]
        reading = decode("reading", bytes_in(answer["reading"]))
        attested = decode("attested_balance", bytes_in(answer["attestation"]))
        try:
            verifier.attested_balance(attested, reading)
        except Exception as why:
            broken["P85 an attestation does not verify"].append([repr(why), answer])
        due = 10_000 + 7 * fares
        if (attested.account, attested.balance, int(answer["balance"])) != (KEYS[payee].key, due, due):
            broken["P85, P6 an attested balance is wrong"].append([due, answer])
        if reading.account or any(KEYS[it].key in bytes_in(answer) for it in ACCOUNTS if it != payee):
            broken["P85 a proof shows other accounts"].append(answer)

        path, signature = f"/v1/transfers/{paid['id']}", base64.b64decode(network.sent[paid["id"]]["bytes"])[-64:]
        signed = {"Transfer-Signature": signature.hex()}
        for caller, more in ("payee", {}), ("gate", {}), ("payer", {}), ("gate", signed):
            row = answered(path, caller, seen | more)
            shows = struct.pack("<Q", left) in bytes_in(row["answer"]) or f'"{left}"' in json.dumps(row["answer"])
            if row["status"] != 200 or shows != (caller == "payer" or bool(more)):
                broken["P84 a look-up hides or shows the wrong thing"].append([caller, row])
            elif shows:
                verifier.receipt(decode("receipt", bytes_in(row["answer"]["receipt"])))
        row = answered(path, "gate", seen | {"Transfer-Signature": KEYS[payee].sign(bytes.fromhex(paid["id"])).hex()})
        broken["P84 another's signature is taken"] += [row] * (row["status"] != 400)
        row = answered(f"/v1/accounts/{KEYS[payee].address}/history?limit=3", "payee", seen)
        broken["P84 a list shows its payer's balance"] += [row] * (
            row["status"] != 200 or struct.pack("<Q", left) in b"".join(map(bytes_in, row["answer"]["items"]))
        )
        broken["P84 a list shows its payer's balance"] += [row] * (f'"{left}"' in json.dumps(row["answer"]))

    (listed := pathlib.Path(network.folder, "network/tokens.json")).chmod(0o640)
    network.run("token remove app", code=6)
    time.sleep(3)
    statuses = [ask(network, balance_path, tokens["app"])["status"]]
    gateway.kill()
    gateway.start()
    statuses.append(wait_for(lambda: ask(network, balance_path, tokens["app"])["status"], 30))
    statuses.append(answered(path, "payee", {})["status"])
    broken["P86 revocation"] = [statuses] * (statuses != [401, 401, 200] or listed.stat().st_mode & 0o777 != 0o640)
    given = [row for row in network.rows if row["what"] == "guarded" and row["status"]]
    broken["P86 an answer may be cached"] = [row for row in given if "no-store" not in (row["cache"] or "")]
    return judge(network, broken, f"{fares} fares were each asked about in seven ways")
