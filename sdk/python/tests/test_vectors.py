"""The good and forged proofs by which the Rust and TypeScript verifiers are judged."""

import json
import os
import unittest
from pathlib import Path

from ridgeline import Error, Verifier

VERDICTS = json.loads(Path(os.environ["REPO"], "crates/client/tests/verdicts.json").read_text())


class Vectors(unittest.TestCase):
    def judge(self, sections, verify):
        for case in (case for section in sections for case in VERDICTS[section]):
            with self.subTest(case["name"]):
                verifier, verdict = Verifier(bytes.fromhex(VERDICTS["genesis"])), "ok"
                try:
                    for name in case.get("after", []):
                        verifier.admit(bytes.fromhex(VERDICTS["introductions"][name]))
                    verify(verifier, case, *(bytes.fromhex(case[it]) for it in ("reading", "bytes") if it in case))
                except Error as error:
                    verdict = error.verdict or error.code.title()
                self.assertEqual(verdict, case["verdict"])

    def test_receipts(self):
        def verify(verifier, case, data):
            receipt = verifier.receipt(data)
            if shows := case.get("shows"):
                self.assertEqual((receipt.outcome, receipt.denial), (shows["outcome"], shows["denial"]))
                self.assertEqual(json.loads(receipt.file), json.loads(case["file"]))

        self.judge(["receipts", "sealed_receipts", "operation_receipts"], verify)

    def test_balances(self):
        def verify(verifier, case, *proof):
            read, shows = verifier.balance(*proof), case.get("shows")
            self.assertEqual(read and str(read.balance), (shows or case)["balance"])
            if shows:
                records = [{"id": it.id, "total": str(it.total)} for it in read.authorizations]
                self.assertEqual((str(read.available), records), (shows["available"], shows["authorizations"]))

        self.judge(["readings", "readings_with_records", "attested_balances", "attested_balances_with_records"], verify)
