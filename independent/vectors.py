"""Holds our verifier to the test vectors that docs/formats.md points to."""

import json
import pathlib

from formats import Decoder, Refused, address, bucket_of, decode, is_weak, signature_is_good
from vectors_of_operations import SECTIONS
from verifier import Token, Verifier, balance_in, opened

CRATES = pathlib.Path(__file__).parent.parent / "crates"


def verifier_for(genesis):
    decoder = Decoder(genesis)
    _, network, _, _ = decoder.fields("H16s?Q")
    decoder.list(lambda: decoder.take(48))  # the openings
    verifier = Verifier({"network": network.hex(), "directory": {"committees": []}})
    verifier.lineages = {committee.shard: [committee] for committee in decoder.directory().committees}
    return verifier


def cases():
    """Yields each case's name, and whether we agree."""
    vectors = json.loads((CRATES / "protocol/tests/vectors.json").read_text())
    for case in vectors["accounts"]:
        key = bytes.fromhex(case["key"])
        yield case["address"], (address(key), bucket_of(key)) == (case["address"], case["bucket"])
    for key in vectors["small_order_keys"]:
        yield key, is_weak(bytes.fromhex(key))
    keyed = vectors["format_8"]
    for name, case in keyed["operations"].items():
        operation = decode("operation", bytes.fromhex(case["bytes"]))
        verifier = Verifier({"network": operation.network.hex(), "directory": {"committees": []}})
        verifier.operation(operation, bytes.fromhex(case["signature"]))
        yield name, operation.id.hex() == case["hash"]
    details = {"repeat_of_pay": keyed["operations"]["pay"]["hash"], "exceeds_fare_130": 130}
    for name, encoded in keyed["settlements"].items():
        yield name, decode("settlement", bytes.fromhex(encoded)).detail == details.get(name)
    verdicts = json.loads((CRATES / "client/tests/verdicts.json").read_text())
    for case in verdicts["signatures"]:
        good = signature_is_good(*(bytes.fromhex(case[field]) for field in ("key", "message", "signature")))
        yield case["name"], good == (case["verdict"] == "ok")
    for section in "transfers", "receipts", "sealed_receipts", "readings", "attested_balances", "directories":
        for case in verdicts[section]:
            verifier, data, verdict = (
                verifier_for(bytes.fromhex(verdicts["genesis"])),
                bytes.fromhex(case["bytes"]),
                "ok",
            )
            try:
                for name in case.get("after", ()):
                    verifier.admit(decode("introduction", bytes.fromhex(verdicts["introductions"][name])))
                if section == "transfers":
                    verifier.transfer(*decode("signed_transfer", data))
                elif section == "receipts":
                    verifier.receipt(decode("receipt", data))
                elif section == "sealed_receipts":
                    verifier.receipt(receipt := decode("receipt", data))
                    balance = opened(receipt, bytes.fromhex(case["signature"])).settlement.balance
                    if balance != (case["balance"] and int(case["balance"])):
                        verdict = "another balance"
                elif section == "attested_balances":
                    attested = decode("attested_balance", data)
                    verifier.attested_balance(attested, decode("reading", bytes.fromhex(case["reading"])))
                    if attested.balance != int(case["balance"]):
                        verdict = "another balance"
                elif section == "directories":
                    verifier.directory(decode("directory", data), decode("reading", bytes.fromhex(case["reading"])))
                else:
                    verifier.reading(reading := decode("reading", data))
                    if reading.account and balance_in(reading) != int(case["balance"]):
                        verdict = "another balance"
            except Refused as refusal:
                verdict = str(refusal)
            yield f"{section}: {case['name']}: {verdict}", verdict == case["verdict"]
    for section, shown_by in SECTIONS.items():
        for case in verdicts[section]:
            try:
                shown = shown_by(verifier_for(bytes.fromhex(verdicts["genesis"])), bytes.fromhex(case["bytes"]), case)
                verdict = "ok" if shown == case.get("shows", case.get("id")) else f"it shows {shown}"
            except Refused as refusal:
                verdict = str(refusal)
            yield f"{section}: {case['name']}: {verdict}", verdict == case["verdict"]
    token = Token()
    for case in verdicts["tokens"]:
        what = "receipt" if "receipt" in case else "reading"
        getattr(token, f"add_{what}")(decode(what, bytes.fromhex(case[what])))
        yield f"tokens: {case['name']}", token.text() == case["token"]
