"""What a record proves. Every proof is verified here, and the checks of the promises see only those that passed."""

import base64
from collections import defaultdict, namedtuple
from datetime import datetime, timedelta
from functools import reduce

from formats import PAID, Refused, decode, require
from record import EPOCH
from verifier import Verifier, opened

Seen = namedtuple("Seen", "row proof")  # a verified receipt or reading, and the exchange that brought it
Sent = namedtuple("Sent", "row transfer valid")
Movement = namedtuple("Movement", "id kind amount balance time")


def microseconds(text):
    return (datetime.fromisoformat(text) - EPOCH) // timedelta(microseconds=1)


def movement(item):
    numbers = int(item["amount"]), int(item["balance"]), microseconds(item["time"])
    # In a history, a credit lacks its transfer until the archive has the payer's shard that far.
    return Movement(bytes.fromhex(item["transfer"]["id"] if item["transfer"] else ""), item["kind"], *numbers)


def signed_bytes(row):
    return bytes.fromhex(row["signed"]) if "signed" in row else base64.b64decode(row["sent"]["bytes"])


def introductions(rows):
    for row in rows:
        if row["status"] == 200:
            for listed in row["answer"]["introductions"]:
                yield row, decode("introduction", base64.b64decode(listed["bytes"]))


class Facts:
    def __init__(self, rows):
        self.rows = defaultdict(list)
        for row in rows:
            self.rows[row["kind"]].append(row)
        setup = self.rows["setup"][0]
        self.genesis = setup["genesis"]
        self.openings = {bytes.fromhex(key): units for key, units in setup["openings"].items()}
        self.verifier, self.refusals = Verifier(self.genesis), []
        self.sent, self.receipts, self.readings, self.introductions = [], [], [], []
        self.validity, self.directories = {}, []
        for row, introduction in introductions(self.rows["committees"]):
            try:
                self.verifier.admit(introduction)
                self.introductions.append(Seen(row, introduction))
            except Refused as refusal:
                self.refusals.append((row, refusal))
        for row in rows:
            self.prove(row)
        signatures = defaultdict(set)
        for row, transfer, _ in self.sent:
            signatures[transfer.id].add(signed_bytes(row)[-64:])
        self.receipts = [Seen(row, reduce(opened, signatures[it.transfer.id], it)) for row, it in self.receipts]
        for seen in [seen for seen in self.receipts if seen.proof.settlement.balance is None]:
            self.receipts.remove(seen)
            self.refusals.append((seen.row, Refused("no signature that was sent opens its balance")))
        self.feeds = defaultdict(list)
        for row in self.rows["feed"]:
            if row["status"] == 200:
                self.feeds[bytes.fromhex(row["account"])] += map(movement, row["answer"]["items"])

    def prove(self, row):
        try:
            if row["kind"] == "pay" or "signed" in row:
                subject = self.note_sent(row).id
            elif row["kind"] == "lookup":
                subject = bytes.fromhex(row["id"])
            elif row["kind"] == "read" and row["status"] == 200:
                reading = decode("reading", base64.b64decode(row["answer"]["reading"]["bytes"]))
                self.verifier.reading(reading)
                require(reading.account and reading.account.account.hex() == row["account"], "another account")
                require(reading.account.owners[-1] == reading.at.header.shard, "not the owner")
                return self.readings.append(Seen(row, reading))
            elif row["kind"] == "directory" and row["status"] == 200:
                directory = decode("directory", base64.b64decode(row["answer"]["bytes"]))
                self.verifier.directory(
                    directory, decode("reading", base64.b64decode(row["answer"]["reading"]["bytes"]))
                )
                return self.directories.append(Seen(row, directory))
            else:
                return None
            if "proof" in row:  # a saved receipt must stand on the genesis alone
                (receipt, leading), offline = (
                    decode("saved_receipt", base64.b64decode(row["proof"])),
                    Verifier(self.genesis),
                )
                for introduction in leading:
                    offline.admit(introduction)
                offline.receipt(receipt)
            elif row.get("status") in (200, 402, 410):
                require(row["answer"].get("receipt"), "a final outcome without a receipt")
                receipt = decode("receipt", base64.b64decode(row["answer"]["receipt"]["bytes"]))
            else:
                return None
            self.verifier.receipt(receipt)
            require(receipt.transfer.id == subject, "another transfer")
            return self.receipts.append(Seen(row, receipt))
        except Refused as refusal:
            return self.refusals.append((row, refusal))

    def note_sent(self, row):
        signed = signed_bytes(row)
        transfer, signature = decode("signed_transfer", signed)
        if signed not in self.validity:
            try:
                self.verifier.transfer(transfer, signature)
                self.validity[signed] = True
            except Refused:
                self.validity[signed] = False
        self.sent.append(Sent(row, transfer, self.validity[signed]))
        return transfer

    def time_of(self, kind):
        """Of a milestone of the run; for ever away if the run never got there."""
        return self.rows[kind][0]["at"] if self.rows[kind] else float("inf")

    def settled(self):
        """By id: the first receipt that anyone got."""
        return {seen.proof.transfer.id: seen for seen in reversed(self.receipts)}

    def paid(self):
        return [seen.proof for seen in self.settled().values() if seen.proof.settlement.outcome == PAID]

    def first_sent(self):
        """By id: when a valid copy first left a client."""
        first = {}
        for row, transfer, valid in self.sent:
            if valid:
                first[transfer.id] = min(first.get(transfer.id, row["asked"]), row["asked"])
        return first
