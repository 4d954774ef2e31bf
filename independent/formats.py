"""The bytes of docs/formats.md: decoding, hashes, addresses and signatures. Written from that page alone."""

import functools
import hashlib
import re
import struct
from collections import namedtuple

import nacl.exceptions
import nacl.signing

GOV = 65535
ZERO = bytes(32)
PAID, DECLINED, EXPIRED = "paid", "declined", "expired"
DONE, DENIED = "done", "denied"
DENIALS = "not-authorized not-permitted lapsed wrong-payees unexpected-total over-limit too-many not-overdue".split()
DENIALS += "repeated forgotten repeated key-reused exceeds-fare too-old too-many-keys gap frozen not-controller".split()


class Refused(Exception):
    """Carries the verdict that docs/formats.md names."""


def require(condition, verdict):
    if not condition:
        raise Refused(verdict)


def digest(domain, encoded):
    return hashlib.sha256(bytes([domain]) + encoded).digest()


def node(left, right):
    return digest(0, left + right)


def shard_number(name):
    return GOV if name == "gov" else int(name)


@functools.cache
def bucket_of(key):
    return int.from_bytes(digest(8, key)[:2], "big") >> 2


# `raw` is a value's own encoding, for hashing.
Transfer = namedtuple("Transfer", "network payer payee amount nonce reference expiry id")
Header = namedtuple(
    "Header",
    "shard epoch signers height parent time records state history directory_version dependencies successor hash",
)
Certificate = namedtuple("Certificate", "kind epoch view height hash statement signatures")
FinalHeader = namedtuple("FinalHeader", "header certificate")
Committee = namedtuple("Committee", "network shard epoch keys seated_by raw")
Proof = namedtuple("Proof", "len start outside")
Route = namedtuple("Route", "shard position generation")
Settlement = namedtuple(
    "Settlement",
    "id expiry shard height index outcome route balance bucket generation raw seal denial detail",
    defaults=[None, None],
)
Operation = namedtuple("Operation", "network account signer nonce expiry action id")
Authorize = namedtuple("Authorize", "card key payees limit period_s until reserve reference once shift", defaults=[None, None])
Debit = namedtuple("Debit", "authorization expected close legs once is_all fare", defaults=[None, False, None])
Idempotency = namedtuple("Idempotency", "key days past")
Import = namedtuple("Import", "entries is_complete")
Control = namedtuple("Control", "kind key reference")
Leg = namedtuple("Leg", "payee amount reference")
Close = namedtuple("Close", "authorization")
OperationReceipt = namedtuple("OperationReceipt", "operation settlements certified ancestor")
Authorization = namedtuple("Authorization", "id key payees limit period_s until reserve card total period used raw")
Receipt = namedtuple("Receipt", "transfer settlement proof certified ancestor")
Roots = namedtuple("Roots", "machine counts directory raw")
AccountProof = namedtuple("AccountProof", "account page within_bucket generation owners above_bucket digests own")
AttestedBalance = namedtuple("AttestedBalance", "height hash account balance generation owners claim signatures own")
Absence = namedtuple("Absence", "network account id expiry claim signatures")
Reading = namedtuple("Reading", "at roots counts account")
Succession = namedtuple("Succession", "end next")
Charter = namedtuple("Charter", "number committee start author raw")
Warrant = namedtuple("Warrant", "charter successions at roots directory proof")
Retirement = namedtuple("Retirement", "shard version height root")
Directory = namedtuple("Directory", "version placement committees retired charters flushed raw")

FORBIDDEN = re.compile("[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069]")


class Decoder:
    def __init__(self, data):
        self.data, self.at = data, 0

    def take(self, count):
        require(self.at + count <= len(self.data), "Malformed")
        self.at += count
        return self.data[self.at - count : self.at]

    def fields(self, layout):
        return struct.unpack("<" + layout, self.take(struct.calcsize("<" + layout)))

    def number(self, size, below=None):
        value = int.from_bytes(self.take(size), "little")
        require(below is None or value < below, "Malformed")
        return value

    def since(self, start):
        return self.data[start : self.at]

    def list(self, item):
        return tuple(item() for _ in range(self.number(4, len(self.data) + 1)))

    def option(self, item):
        return item() if self.number(1, 2) else None

    def hash(self):
        return self.take(32)

    def string(self):
        try:
            return self.take(self.number(4)).decode()
        except UnicodeDecodeError:
            raise Refused("Malformed") from None

    def flag(self):
        return bool(self.number(1, 2))

    def short_list(self, item, most):
        values = self.list(item)
        require(len(values) <= most, "Malformed")
        return values

    def marked(self, *items):
        """One list for each pair of an item and the most that there may be."""
        if not self.data.startswith(b"\xff" * 4, self.at):
            return [() for _ in items]
        self.take(4)
        lists = [self.short_list(item, most) for item, most in items]
        require(any(lists), "Malformed")
        return lists

    def reference(self):
        reference = self.string()
        require(len(reference.encode()) <= 64 and not FORBIDDEN.search(reference), "Malformed")
        return reference

    def transfer(self):
        start = self.at
        fixed = self.fields("16s32s32sQ16s")
        return Transfer(*fixed, self.reference(), self.number(8), digest(32, self.since(start)))

    def authorize(self):
        parties = self.option(self.hash), self.hash(), self.short_list(self.hash, 8)
        return Authorize(*parties, *self.fields("QIQ"), self.flag(), self.reference())

    def debit(self):
        terms = self.option(self.hash), self.option(lambda: self.number(8)), self.flag()
        return Debit(*terms, self.short_list(lambda: Leg(*self.fields("32sQ"), self.reference()), 8))

    def imported(self):
        """Its days."""
        self.take(32) if self.number(1, 2) == 0 else (self.take(30), self.flag())
        return self.fields("32sH")[1]

    def control(self) -> Control:
        kind = self.number(1, 4)
        self.take(32 * (kind == 3))  # the mandate
        key = self.option(self.hash) if kind == 1 else None if kind == 2 else self.hash()
        if kind in (0, 2):
            self.flag()
        return Control(kind, key, self.reference())

    def action(self, kinds):
        require((kind := self.number(1)) in kinds, "Malformed")
        if kind in (3, 4):
            once = Idempotency(*self.fields("16sH"), self.number(1, 3))
            more = {"is_all": self.flag()} if kind == 3 else {}
            return (self.debit() if kind == 3 else self.authorize())._replace(once=once, **more)
        if kind == 5:
            self.take(16), self.option(lambda: self.take(10))
            fare = self.operation(kinds=(1, 3)) if self.number(1, 2) else self.transfer()
            return self.debit()._replace(fare=fare)
        if kind == 6:
            return Import(self.short_list(self.imported, 16), self.flag())
        if kind == 7:
            return self.control()
        if kind == 8:
            shift = self.number(2)
            return self.authorize()._replace(shift=shift)
        return (self.authorize, self.debit, lambda: Close(self.hash()))[kind]()

    def operation(self, kinds=range(9)):
        start = self.at
        return Operation(*self.fields("16s32s32s16sQ"), self.action(kinds), digest(43, self.since(start)))

    def signed_operation(self):
        return self.operation(), self.take(64)

    def operation_receipt(self):
        first = self.operation(), self.short_list(lambda: (self.settlement(), self.proof()), 8), self.final_header()
        return OperationReceipt(*first, self.option(lambda: (self.header(), self.proof())))

    def authorization(self):
        start = self.at
        terms = self.hash(), self.hash(), self.option(self.hash), *self.fields("QIQ"), self.flag()
        return Authorization(*terms, self.option(self.hash), *self.fields("QQQ"), self.since(start))

    def signed_transfer(self):
        return self.transfer(), self.take(64)

    def header(self):
        start = self.at
        fixed = self.fields("HQ32sQ32sQ32x32s32s32x32sQ")
        dependencies = self.list(lambda: self.fields("HQ"))
        return Header(*fixed, dependencies, self.option(self.hash), digest(2, self.since(start)))

    def final_header(self):
        header, start = self.header(), self.at
        stated = self.number(1, 4), *self.fields("QQQ32s")
        statement = self.since(start)
        signatures = self.list(lambda: (self.number(1, 7), self.take(64)))
        return FinalHeader(header, Certificate(*stated, statement, signatures))

    def member(self):
        """Its key."""
        return (self.hash(), self.string())[0]

    def committee(self):
        start = self.at
        fixed = self.fields("16sHQ")
        keys = tuple(self.member() for _ in range(7))
        self.number(1, 7)
        return Committee(*fixed, keys, self.option(self.hash), self.since(start))

    def proof(self):
        return Proof(*self.fields("QQ"), self.list(self.hash))

    def settlement(self):
        start = self.at
        fixed = self.fields("32sQHQI")
        kind = self.number(1, 11)
        is_sealed, outcome, route = 3 <= kind < 6, ((PAID, DECLINED, EXPIRED) * 3 + (DONE, DENIED))[kind], None
        reason = self.number(1, len(DENIALS)) if outcome == DENIED else None
        denial = None if reason is None else DENIALS[reason]
        detail = self.hash().hex() if reason == 10 else self.number(8) if reason == 12 else None
        if outcome == PAID:
            route = Route(self.number(2), self.option(lambda: self.number(8)), self.number(4))
        seal = (self.take(16), self.number(8)) if is_sealed else None
        rest = None if kind >= 3 else self.number(8), self.number(2, 16384), self.number(4)
        return Settlement(*fixed, outcome, route, *rest, self.since(start), seal, denial, detail)

    def receipt(self):
        first = self.transfer(), self.settlement(), self.proof(), self.final_header()
        return Receipt(*first, self.option(lambda: (self.header(), self.proof())))

    def saved_receipt(self):
        return self.receipt(), self.list(self.introduction)

    def roots(self):
        raw = self.take(128)
        return Roots(raw[:32], raw[32:64], raw[64:96], raw)

    def account_proof(self):
        account, page = self.hash(), self.list(lambda: self.fields("32sQ"))
        within = self.list(self.hash)
        records = self.marked((lambda: self.fields("32s32s"), 16), (self.authorization, 32))
        generation, owners = self.number(4), self.list(lambda: self.number(2))
        return AccountProof(account, page, within, generation, owners, self.fields("32s" * 14), *records)

    def reading(self):
        at, roots, counts = self.final_header(), self.roots(), self.list(lambda: self.fields("QQ"))
        return Reading(at, roots, counts, self.option(self.account_proof))

    def attested_balance(self):
        start, fixed = self.at, self.fields("Q32s32sQ")
        (own,), fixed = self.marked((self.authorization, 32)), (*fixed, self.number(4))
        owners, claim = self.list(lambda: self.number(2)), self.since(start)
        return AttestedBalance(*fixed, owners, claim, self.list(lambda: (self.number(1, 7), self.take(64))), own)

    def absence(self):
        start, fixed = self.at, self.fields("16s32s32sQ")
        return Absence(*fixed, self.since(start), self.list(lambda: (self.number(1, 7), self.take(64))))

    payment = absence

    def succession(self):
        return Succession(self.final_header(), self.committee())

    def charter(self):
        start = self.at
        number, committee, block = self.number(8), self.committee(), self.option(lambda: self.fields("Q32s"))
        return Charter(number, committee, block, self.committee(), self.since(start))

    def introduction(self):
        if self.number(1, 2) == 0:
            return self.succession()
        charter = self.charter()
        successions, at, roots = self.list(self.succession), self.final_header(), self.roots()
        return Warrant(charter, successions, at, roots, self.fields("32s32s"), self.proof())

    def directory(self):
        start, version = self.at, self.number(8)
        placement = self.list(lambda: (self.number(2, 16384), *self.fields("HI")))
        buckets = [bucket for bucket, _, _ in placement]
        require(buckets[:1] == [0] and buckets == sorted(set(buckets)), "Malformed")
        committees = self.list(self.committee)
        # The standbys, the access keys, the archives, the assignments, those who are leaving, and the stalled shards.
        for item in self.member, self.hash, self.hash, lambda: self.take(34), self.member, lambda: self.take(2):
            self.list(item)
        retired = self.list(lambda: Retirement(*self.fields("HQQ32s")))
        self.list(lambda: (self.take(10), self.list(self.hash)))  # the halts
        charters, flushed = self.list(self.charter), self.list(lambda: self.number(8))
        self.list(lambda: self.number(8))
        return Directory(version, placement, committees, retired, charters, flushed, self.since(start))


def decode(what, data):
    decoder = Decoder(data)
    value = getattr(decoder, what)()
    require(decoder.at == len(data), "Malformed")
    return value


def encode_list(layout, rows):
    return struct.pack("<I", len(rows)) + b"".join(struct.pack("<" + layout, *row) for row in rows)


def encode_transfer(network, payer, payee, amount, nonce, reference, expiry):
    text = reference.encode()
    fixed = struct.pack("<16s32s32sQ16sI", network, payer, payee, amount, nonce, len(text))
    return fixed + text + struct.pack("<Q", expiry)


@functools.cache
def address(key):
    """Bech32m (BIP-350) with the prefix `toll`."""
    padded = int.from_bytes(key, "big") << 4
    groups = [padded >> 5 * i & 31 for i in reversed(range(52))]
    check = 1
    for value in [c >> 5 for c in b"toll"] + [0] + [c & 31 for c in b"toll"] + groups + [0] * 6:
        top, check = check >> 25, (check & 0x1FFFFFF) << 5 ^ value
        for i, generator in enumerate((0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)):
            check ^= generator * (top >> i & 1)
    groups += [(check ^ 0x2BC830A3) >> 5 * i & 31 for i in reversed(range(6))]
    return "toll1" + "".join("qpzry9x8gf2tvdw0s3jn54khce6mua7l"[group] for group in groups)


P = 2**255 - 19
L = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P


def _point(encoded):
    number = int.from_bytes(encoded, "little")
    y = number % 2**255 % P
    square = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    x = pow(square, (P + 3) // 8, P)
    if (x * x - square) % P:
        x = x * pow(2, (P - 1) // 4, P) % P
    if (x * x - square) % P:
        return None
    return (-x % P if x & 1 != number >> 255 else x), y


def _add(a, b):
    product = D * a[0] * b[0] * a[1] * b[1] % P
    x = (a[0] * b[1] + b[0] * a[1]) * pow(1 + product, -1, P)
    return x % P, (a[1] * b[1] + a[0] * b[0]) * pow(1 - product, -1, P) % P


def _times(scalar, point):
    total = (0, 1)
    for bit in bin(scalar)[2:]:
        total = _add(total, total)
        if bit == "1":
            total = _add(total, point)
    return total


BASE = _point((4 * pow(5, -1, P) % P).to_bytes(32, "little"))


@functools.cache
def is_weak(key):
    point = _point(key)
    return int.from_bytes(key, "little") % 2**255 >= P or (point is not None and _times(8, point) == (0, 1))


@functools.cache
def is_usable(key):
    return not is_weak(key) and _point(key) is not None


def signature_is_good(key, message, signature):
    """ZIP-215. All that libsodium accepts passes that rule too, so only its refusals take the slow way."""
    try:
        nacl.signing.VerifyKey(key).verify(message, signature)
        return True
    except nacl.exceptions.BadSignatureError:
        pass
    a, r, s = _point(key), _point(signature[:32]), int.from_bytes(signature[32:], "little")
    if a is None or r is None or s >= L:
        return False
    k = int.from_bytes(hashlib.sha512(signature[:32] + key + message).digest(), "little") % L
    return _times(8 * s, BASE) == _times(8, _add(r, _times(k, a)))
