"""Random text is never an address with a checksum, a known id or a signed transfer. Half the time, this puts real
ones in their place, so that the fuzzer also gets past the first check of each handler."""

import base64
import json
import os
import random

import schemathesis

REAL = json.loads(os.environ["RIDGELINE_FUZZ_REAL"])


@schemathesis.hook
def before_call(context, case, kwargs):
    # A long wait in which nothing happens tests no more than a short one.
    wait = str((case.query or {}).get("wait_ms", 5000))
    if wait.isascii() and wait.isdigit() and int(wait) <= 30_000:
        case.query = {**(case.query or {}), "wait_ms": int(wait) % 450}

    if case.meta is None or case.meta.generation.mode.is_negative:
        return
    # No handler is reached without a true one, so this is replaced more often.
    if "Read-Token" in (case.headers or {}) and random.random() < 0.9:
        case.headers["Read-Token"] = random.choice([REAL["token"], "none"])
    if random.random() < 0.5:
        return
    for name, values in REAL["path"].items():
        if name in (case.path_parameters or {}):
            case.path_parameters[name] = random.choice(values)
    if "zone" in (case.query or {}):
        case.query["zone"] = "UTC"
    if case.body and case.method == "POST" and case.operation.path in REAL:
        transfer = bytearray.fromhex(random.choice(REAL[case.operation.path]))
        if random.random() < 0.5:
            transfer[random.randrange(len(transfer))] ^= 1 << random.randrange(8)
        case.body = {"bytes": base64.b64encode(transfer).decode()}
