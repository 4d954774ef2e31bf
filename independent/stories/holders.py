"""Clients with cards, holds and mandates. They share their accounts with each other, and with the riders' transfers."""

import base64
import collections
import concurrent.futures
import json
import os
import struct
import time

from control import CONTROL, rights
from harness import Network
from of_riders import own_verifier
from riders import Client
from telling import until
from wire import ACCOUNTS, KEYS, WALLETS, Account, digest

NEVER = 2**64 - 1
OWNERS = [f"w{n}" for n in range(6)] + ["m0", "m1"]
PAYEES = ACCOUNTS[:12] + ACCOUNTS[WALLETS:]
SIGNERS = {account.key.hex(): account for account in (Account(f"w{1000 + n}") for n in range(5))}


def optional(value: bytes | None) -> bytes:
    return b"\0" if value is None else b"\1" + value


def listed(values: list[bytes]) -> bytes:
    return struct.pack("<I", len(values)) + b"".join(values)


def text(value: str) -> bytes:
    return struct.pack("<I", len(value.encode())) + value.encode()


def hash_of(payees: list[str]) -> str | None:
    return digest(23, listed([KEYS[it].key for it in payees])).hex() if payees else None


def in_seconds(seconds: float) -> int:
    return int((time.time() + seconds) * 1e6)


Action = tuple[bytes, dict]  # as it is signed, and as it is recorded


def authorize(
    card: str | None, key: str, payees: list[str], limit: int, period_s: int = 0, ends: int = NEVER, hold: bool = False
) -> Action:
    encoded = optional(card and bytes.fromhex(card)) + bytes.fromhex(key) + listed([KEYS[it].key for it in payees])
    encoded += struct.pack("<QIQ?", limit, period_s, ends, hold) + text("")
    terms = dict(key=key, payees=hash_of(payees), limit=limit, period_s=period_s, until=ends, reserve=hold)
    return b"\0" + encoded, {"action": "authorize", "under": card, "terms": terms, "bound_to": payees}


def debit(
    under: str | None,
    legs: list[tuple[str, int]],
    expected: int | None = None,
    closes: bool = False,
    has_references: bool = True,
) -> Action:
    encoded = optional(under and bytes.fromhex(under))
    encoded += optional(None if expected is None else struct.pack("<Q", expected)) + bytes([closes])
    references = {to: text(f"{to}/".ljust(64, "x") * has_references) for to, _ in legs}
    encoded += listed([KEYS[to].key + struct.pack("<Q", units) + references[to] for to, units in legs])
    terms = {"legs": legs, "payees": hash_of([to for to, _ in legs]), "expected": expected, "close": closes}
    return b"\1" + encoded, {"action": "debit", "under": under, **terms}


def close(under: str) -> Action:
    return b"\2" + bytes.fromhex(under), {"action": "close", "under": under}


class Holder(Client):
    """Sends operations, and keeps every proof that it gets."""

    owners = OWNERS

    def __init__(self, network: Network, name: str | None) -> None:
        super().__init__(network, name, network.options.seed)
        self.decode = own_verifier(network)[0]
        self.proofs: list[tuple[str, tuple]] = []
        self.signature, self.account = b"", ""  # of the operation in hand

    def take_apart(self, receipt: dict | str) -> dict:
        from verifier import anchored, by_leg, opened

        data = base64.b64decode(receipt["bytes"] if isinstance(receipt, dict) else receipt)
        self.proofs.append(("operation_receipt", whole := self.decode("operation_receipt", data)))
        first, (header, certificate) = opened(by_leg(whole)[0], self.signature).settlement, whole.certified
        is_its_own_block = (anchored(whole).shard, anchored(whole).height) == (first.shard, first.height)
        return {
            "of": first.id.hex(),
            "settled": [first.denial or first.outcome, first.shard, first.height, first.index, first.balance],
            "detail": first.detail,
            "generation": first.generation,
            "block": [header.shard, header.height, header.hash.hex()[:16]],
            "kind": certificate.kind,
            "signatures": len(certificate.signatures),
        } | ({"time": anchored(whole).time} if is_its_own_block else {})

    def sign_operation(
        self, account: str, signer: Account, action: Action, lasts: float = 110, nonce: bytes | None = None
    ) -> dict:
        expiry, nonce = in_seconds(lasts), nonce or os.urandom(16)
        fixed = struct.pack("<16s32s32s16sQ", self.network.id, KEYS[account].key, signer.key, nonce, expiry)
        id = digest(43, fixed + action[0])
        signed = {"id": id.hex(), "payer": account, "signer": signer.key.hex(), "expiry": expiry, **action[1]}
        signed["bytes"] = base64.b64encode(fixed + action[0] + signer.sign(id)).decode()
        self.network.note("signed", **signed, nonce=nonce.hex())
        return signed

    def send(self, fare: dict, wait_ms: int = 2000) -> dict:
        self.signature, body = base64.b64decode(fare["bytes"])[-64:], json.dumps({"bytes": fare["bytes"]})
        return self.ask("operate", f"/v1/operations?wait_ms={wait_ms}", body, id=fare["id"])

    def find(self, signed: dict) -> dict:
        self.signature = base64.b64decode(signed["bytes"])[-64:]
        return self.ask("lookup", f"/v1/operations/{signed['id']}?wait_ms=15000", id=signed["id"], for_good=False)

    def operate(self, account: str, signer: Account, action: Action) -> dict:
        signed = self.sign_operation(account, signer, action)
        return until("an operation has an outcome", lambda: self.settle(signed))

    def draw(self, records: list[dict], made: dict[str, dict]) -> tuple[str | None, Action]:
        """An action that is mostly right by the records last read, and its signer, unless that is the owner."""
        rng, key = self.rng, self.rng.choice(list(SIGNERS))
        draw, some = rng.random(), rng.sample(PAYEES, rng.choice((1, 1, 2, 3, 8)))
        if draw < 0.13 or not records:
            hold, ends = rng.random() < 0.25, in_seconds(rng.choice((-1, 3, 20, 20, 3600, 3600)))
            terms = rng.choice((300, 2000, 9000)), 0 if hold else rng.choice((0, 2, 7, 86_400))
            return None, authorize(None, key, rng.choice(([], [], some)), *terms, rng.choice((ends, ends, NEVER)), hold)
        record = rng.choice(records)
        if draw < 0.31:
            return rng.choice((None, None, None, record["key"], key)), close(record["id"])
        if draw < (0.33 if record["reserve"] or record["payees"] else 0.55):
            ends, hold = in_seconds(rng.choice((2, 2, 10, 47 * 3600, 49 * 3600))), rng.random() < 0.95
            return record["key"], authorize(record["id"], key, rng.choice(([], some)), 250, 0, ends, hold)
        payees = rng.random() < 0.9 and made[record["id"]]["bound_to"] or some
        most = rng.choice((10, 30, 30, 300, 9000))
        legs = [(payee, rng.randint(1, most) * (payee == payees[-1] or rng.random() < 0.8)) for payee in payees]
        if draw > 0.94:
            return None, debit(None, legs)
        expected = rng.choice((None, None, record["total"], record["total"], 0))
        return record["key"], debit(record["id"], legs, expected, rng.random() < (0.5 if record["reserve"] else 0.03))

    def travel(self, made: dict[str, dict]) -> None:
        rng, mine, known = self.rng, [], collections.defaultdict(list)
        while self.network.loaded:
            time.sleep(rng.uniform(0, 0.08))
            if mine and rng.random() < 0.1:
                self.send(rng.choice(mine[-rng.choice((3, 30, 300)) :]), 500)
                continue
            account = mine[-1]["payer"] if mine and rng.random() < 0.5 else rng.choice(self.owners)
            self.account = account
            if rng.random() < 0.6 and "records" in (row := self.read(account, 1000)):
                known[account], data = row["records"], base64.b64decode(self.last_answer["reading"]["bytes"])
                self.proofs.append(("reading", self.decode("reading", data)))
            key, action = self.draw(known[account], made)
            signer = SIGNERS.get(key if rng.random() < 0.96 else rng.choice(list(SIGNERS)), KEYS[account])
            mine.append(signed := self.sign_operation(account, signer, action, rng.choice((30,) * 6 + (110, 2, 0.02))))
            made[signed["id"]] = signed
            self.send(signed, rng.choice((1500,) * 9 + (1,)))


class Controller(Holder):
    """Changes keys and controllers, and freezes, among a few accounts of its own. Old keys go on trying."""

    owners = [f"w{n}" for n in range(12, 15)]

    def draw(self, records: list[dict], made: dict[str, dict]) -> tuple[str | None, Action]:
        rng, others = self.rng, [it for it in records if it["id"] != CONTROL]
        key, controller, is_frozen = rights({it["id"]: it for it in records}, self.account)
        if rng.random() < 0.7:
            signer, (encoded, noted) = super().draw(others, made)
            if noted.get("terms", {}).get("period_s") == 86_400:
                minutes = int(time.time() // 60 + 1) % 1440
                encoded, noted = b"\x08" + struct.pack("<H", minutes) + encoded[1:], noted | {"shift": minutes}
            return signer if signer in SIGNERS else key if rng.random() < 0.8 else None, (encoded, noted)
        new, keeps = rng.choice([*SIGNERS, *[KEYS[self.account].key.hex()] * 5]), rng.random() < 0.7
        named, mandate = rng.choice((new, new, None)), rng.choice(others)["id"] if others else CONTROL
        change, to, encoded = rng.choice((
            ("key", new, b"\0" + bytes.fromhex(new) + bytes([keeps])),
            ("controller", named, b"\1" + optional(named and bytes.fromhex(named))),
            *[("frozen", not is_frozen, bytes([2, not is_frozen]))] * 2,
            ("mandate", new, b"\3" + bytes.fromhex(mandate + new)),
        ))
        noted = {"action": "control", "under": None, "change": change, "to": to, "keeps": keeps, "mandate": mandate}
        return controller if controller and rng.random() < 0.9 else key, (b"\7" + encoded + text(""), noted)


class Holders:
    """Eight of them, from now until the load ends."""

    def __init__(self, network: Network) -> None:
        self.network = network
        self.made: dict[str, dict] = {}
        self.clients = [Holder(network, f"holder-{n}") for n in range(8)]
        for client in self.clients:
            network.spawn(client.travel, self.made)

    def settled(self) -> dict[str, str]:
        """The outcome of each operation of which we know the block's time too."""
        return {row["id"]: row["settled"][0] for row in self.network.rows if "settled" in row and "time" in row}

    def outcomes(self) -> dict[str, int]:
        return dict(collections.Counter(self.settled().values()).most_common())

    def clerk(self) -> Holder:
        self.clients.append(clerk := Holder(self.network, None))
        return clerk

    def resend(self) -> None:
        """So that none runs after the books are read."""
        clerk, settled = self.clerk(), self.settled()
        for id, signed in self.made.items():
            if id not in settled and signed["expiry"] > in_seconds(-50):
                clerk.send(signed, 1000)

    def close(self) -> None:
        """Asks the archive about all that is unsettled, and a sample of the rest. Then verifies every proof."""
        settled, made = self.settled(), list(self.made.values())
        asked = [it for n, it in enumerate(made) if it["id"] not in settled or n % 8 == 0]

        def ask(share: list[dict]) -> None:
            clerk = self.clerk()
            for signed in share:
                until("the archive can tell", lambda signed=signed: clerk.find(signed)["status"] in (200, 404, 409))
                if signed["action"] == "authorize" and settled.get(signed["id"]) == "done":
                    path = f"/v1/accounts/{KEYS[signed['payer']].address}/authorizations/{signed['id']}"
                    until("the archive answers", lambda path=path: clerk.ask("record", path)["status"] in (200, 404))
                    state = {"open": clerk.last_answer.get("open"), "total": int(clerk.last_answer.get("total", -1))}
                    self.network.note("archived-authorization", id=signed["id"], account=signed["payer"], **state)

        with concurrent.futures.ThreadPoolExecutor(60) as pool:
            list(pool.map(ask, (asked[n::60] for n in range(60))))
        self.verify()

    def verify(self) -> None:
        (decode, verifier), clerk = own_verifier(self.network), Client(self.network, None)
        for shard in "gov", *sorted({row["block"][0] for row in self.network.rows if "block" in row}):
            after = "0"
            while True:
                path = f"/v1/shards/{shard}/committees?after={after}"
                until("committees are given", lambda path=path: clerk.ask("committees", path)["status"] == 200)
                if not (given := clerk.last_answer["introductions"]):
                    break
                for it in given:
                    verifier.admit(decode("introduction", base64.b64decode(it["bytes"])))
                after = given[-1]["epoch"]
        for kind, proof in (it for client in self.clients for it in client.proofs):
            try:
                getattr(verifier, kind)(proof)
            except Exception as why:
                self.network.note("unverified", why=repr(why), proof=repr(proof))
