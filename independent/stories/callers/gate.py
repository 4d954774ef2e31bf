#!/usr/bin/env python3
"""A gate on the C library, by its header. It is run as the example gates are, and its barrier jams now and then.

Riders pay by the cards in cards.json, whose key is w1. With HOLD_KEY, a tap holds the price for that address.
"""

import ctypes
import json
import os
import pathlib
import random
import sys
from ctypes import CFUNCTYPE, byref, c_char_p, c_int, c_size_t, c_uint32, c_uint64, c_void_p

sys.path.insert(0, str(pathlib.Path(__file__).parents[1]))
from wire import KEYS

SIGN, OPEN = CFUNCTYPE(c_int, c_void_p, c_void_p, c_void_p, c_size_t, c_void_p), CFUNCTYPE(c_int, c_void_p, c_char_p)
TEXTS = "genesis folder gateways bearer merchant reference refunds refunds_bearer till_seed till_card hold_key payees"
PAID, CLOSED = 1, {2: "declined", 3: "denied", 4: "expired", 6: "unknown", 7: "refused", -3: "jammed"}


class Options(ctypes.Structure):
    _fields_ = [(name, c_char_p) for name in TEXTS.split()]
    _fields_ += [("hold_seconds", c_uint32), ("settled", c_void_p), ("context", c_void_p)]


class Tap(ctypes.Structure):
    _fields_ = [(name, c_char_p) for name in ("key", "account", "card")]
    _fields_ += [("price", c_uint64), ("sign", SIGN), ("open", OPEN), ("context", c_void_p)]


@SIGN
def sign(_context: None, id: int, _fare: int, _size: int, signature: int) -> int:
    ctypes.memmove(signature, KEYS["w1"].sign(ctypes.string_at(id, 32)), 64)
    return 1


@OPEN
def open_the_barrier(_context: None, fare: bytes) -> int:
    return random.random() > 0.1 and os.write(1, b"open " + fare + b"\n") > 0


library, gate, message = ctypes.CDLL(os.environ["LIBRARY"]), c_uint64(), ctypes.create_string_buffer(512)
texts = dict(zip(("gateways", "genesis", "folder", "merchant"), sys.argv[1:], strict=True))
texts |= {"bearer": os.environ["RIDGELINE_TOKEN"], "refunds": os.environ["RIDGELINE_REFUNDS"]}
texts |= {"refunds_bearer": os.environ["RIDGELINE_REFUNDS_TOKEN"], "hold_key": os.environ["HOLD_KEY"]}
options = Options(**{name: text.encode() for name, text in texts.items()}, hold_seconds=3600 * bool(texts["hold_key"]))
if library.rl_gate_open(byref(options), byref(gate), message, c_size_t(512)):
    sys.exit(message.value.decode())
cards = json.loads(pathlib.Path("cards.json").read_text())
for line in sys.stdin:
    wallet, price = line.split()
    account, card = KEYS[f"w{wallet}"].address.encode(), cards[wallet].encode()
    tap = Tap(KEYS["w1"].key, account, card, int(price), sign, open_the_barrier)
    if (status := library.rl_gate_tap(gate, byref(tap), message, c_size_t(512))) != PAID:
        os.write(1, f"closed: {CLOSED.get(status, status)}\n".encode())
