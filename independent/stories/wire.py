"""Accounts, signatures, receipts and readings, from docs/formats.md alone."""

import base64
import hashlib
import struct

WALLETS, MERCHANTS = 120, 6
ACCOUNTS = [f"w{n}" for n in range(WALLETS)] + [f"m{n}" for n in range(MERCHANTS)]
OPENING = {"w": 10_000, "m": 100_000_000}
FINAL = 200, 402, 410

P, L = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493
D2 = 2 * -121665 * pow(121666, -1, P) % P


def add_points(p, q):
    a, b = (p[1] - p[0]) * (q[1] - q[0]) % P, (p[1] + p[0]) * (q[1] + q[0]) % P
    c, d = p[3] * q[3] % P * D2 % P, 2 * p[2] * q[2] % P
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % P, g * h % P, f * g % P, e * h % P


def multiples_of_the_base():
    x, y = 15112221349535400772501151409588531511454012693041857206046113283949847762202, 4 * pow(5, -1, P) % P
    step, rows = (x, y, 1, x * y % P), []
    for _ in range(32):
        row = [(0, 1, 1, 0)]
        for _ in range(256):
            row.append(add_points(row[-1], step))
        step = row.pop()
        rows.append(row)
    return rows


MULTIPLES = multiples_of_the_base()


def times_the_base(scalar):
    point = 0, 1, 1, 0
    for row, byte in zip(MULTIPLES, scalar.to_bytes(32, "little")):
        point = add_points(point, row[byte])
    z = pow(point[2], -1, P)
    return (point[1] * z % P | (point[0] * z % P & 1) << 255).to_bytes(32, "little")


def digest(domain, encoded):
    return hashlib.sha256(bytes([domain]) + encoded).digest()


def bech32m(key):
    groups, check = [int.from_bytes(key, "big") << 4 >> 5 * i & 31 for i in reversed(range(52))], 1
    for value in [c >> 5 for c in b"toll"] + [0] + [c & 31 for c in b"toll"] + groups + [0] * 6:
        top, check = check >> 25, (check & 0x1FFFFFF) << 5 ^ value
        for i, generator in enumerate((0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)):
            check ^= generator * (top >> i & 1)
    groups += [(check ^ 0x2BC830A3) >> 5 * i & 31 for i in reversed(range(6))]
    return "toll1" + "".join("qpzry9x8gf2tvdw0s3jn54khce6mua7l"[group] for group in groups)


class Account:
    def __init__(self, name):
        kind = {"w": b"wallet", "m": b"merchant"}[name[0]]
        seed = digest(64, struct.pack("<I", len(kind)) + kind + struct.pack("<Q", int(name[1:])))
        wide = hashlib.sha512(seed).digest()
        self.scalar, self.prefix = int.from_bytes(wide[:32], "little") & 2**254 - 8 | 2**254, wide[32:]
        self.key = times_the_base(self.scalar)
        self.address = bech32m(self.key)

    def sign(self, message):
        r = int.from_bytes(hashlib.sha512(self.prefix + message).digest(), "little") % L
        point = times_the_base(r)
        k = int.from_bytes(hashlib.sha512(point + self.key + message).digest(), "little")
        return point + ((r + k * self.scalar) % L).to_bytes(32, "little")


KEYS = {name: Account(name) for name in ACCOUNTS}


class Bytes:
    """Takes receipts and readings apart. Their signatures are left to the gateway, and to independent/."""

    def __init__(self, text):
        self.data, self.at = base64.b64decode(text), 0

    def take(self, layout):
        values = struct.unpack_from("<" + layout, self.data, self.at)
        self.at += struct.calcsize("<" + layout)
        return values

    def skip_list(self, size):
        (count,) = self.take("I")
        self.at += count * size

    def final_header(self):
        start = self.at
        shard, height = self.take("H8x32xQ32x8x160x8x")
        self.skip_list(10)
        (has_successor,) = self.take("B")
        self.at += 32 * has_successor
        block = digest(2, self.data[start : self.at]).hex()[:16]
        kind, signatures = self.take("B56xI")
        self.at += 65 * signatures
        return {"block": [shard, height, block], "kind": kind, "signatures": signatures}

    def receipt(self, sent):
        self.take("104x")
        self.skip_list(1)
        id, *position, outcome = self.take("8x32s8xHQIB")
        if outcome == 7:  # declined with no balance, since its order was paid before
            (generation,) = self.take("2xI16x")
            self.skip_list(32)
            shown = {"of": id.hex(), "settled": ["repeated", *position, None], "generation": generation}
            return shown | self.final_header()
        if outcome > 5:
            raise ValueError(f"a transfer has the outcome {outcome}")
        is_sealed, outcome = divmod(outcome, 3)
        if outcome == 0 and self.take("2xB")[0]:
            self.take("8x")
        check, balance, generation = self.take(("4x" if outcome == 0 else "") + f"{16 * is_sealed}sQ2xI16x")
        names_a_freeze = (check, balance) == (bytes(16), 1)
        if is_sealed:
            pad = digest(20, base64.b64decode(sent.get(id.hex(), {}).get("bytes", ""))[-64:])
            balance = balance ^ int.from_bytes(pad[:8], "little") if check == pad[8:24] else None
        self.skip_list(32)
        settled = [("paid", "declined", "expired")[outcome], *position, balance]
        shown = {"of": id.hex(), "settled": settled, "sealed": bool(is_sealed), "generation": generation}
        return shown | {"names_a_freeze": names_a_freeze} | self.final_header()

    def optional_hash(self):
        return self.take("32s")[0].hex() if self.take("B")[0] else None

    def authorization(self):
        values = [it.hex() for it in self.take("32s32s")] + [self.optional_hash(), *self.take("QIQ?")]
        values += [self.optional_hash(), *self.take("QQQ")]
        return dict(zip("id key payees limit period_s until reserve card total period used".split(), values))

    def reading(self):
        header = self.final_header()
        self.take("128x")
        self.skip_list(16)
        self.take("33x")
        self.skip_list(40)
        self.skip_list(32)
        records = []
        if self.data.startswith(b"\xff" * 4, self.at):
            self.take("4x")
            self.skip_list(64)
            records = [self.authorization() for _ in range(self.take("I")[0])]
        return {**header, "generation": self.take("I")[0], "records": records}
