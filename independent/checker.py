"""Holds a record to every check, and says how much there was to check."""

from collections import Counter

import check_archive as archive
import check_departures as departures
import check_finality as finality
import check_money as money
import check_operations as operations
import check_reads as reads
from dating import Dating
from formats import Warrant, bucket_of, shard_number
from verifier import VOTE, anchored

CHECKS = {
    check.__name__: check
    for check in (
        finality.proofs,
        finality.committees,
        finality.summaries,
        finality.agreement,
        finality.ownership,
        finality.order,
        finality.one_outcome,
        finality.validity,
        finality.expiry,
        finality.durability,
        money.closing_balances,
        money.exactly_once,
        money.payer_balances,
        money.live_feed,
        money.statements,
        archive.movement_times,
        archive.never_executed,
        reads.read_values,
        reads.read_your_writes,
        reads.both_halves,
        reads.freshness,
        departures.old_owner_not_needed,
        departures.retirements,
        departures.archive_after_retirement,
        departures.stolen_retired_keys,
        operations.progress,
        operations.reads_go_on,
        operations.status_tells,
        operations.forgers_replaced,
        operations.recovery,
        operations.retired_keys,
        operations.seats,
        operations.audits,
        operations.commands,
    )
}

# A run that has none of one of these shows too little, and is void.
NEEDED = (
    "ended",
    "paid",
    "declined",
    "expired",
    "invalid",
    "unknown answers",
    "cross-shard",
    "fast receipts",
    "commit receipts",
    "repeated receipts",
    "receipts from a new owner",
    "readings of moved accounts",
    "readings before a move settled",
    "view changes",
    "successions",
    "faults",
    "denials while an added shard paid",
    "holds while catching up",
    "accounts read without their old owner",
    "transfers of a shard that retired behind the archive",
    "history proofs",
    "good forgeries with retired keys",
)
NEEDED_IF_STEERED = (
    "jumps of clocks",
    "final under wrong clocks",
    "debits under a setback",
    "forgotten transfers resent in their time",
    "denied transfers resent in their time",
    "rounds of forgers",
)


def violations(facts):
    return {name: found for name, check in CHECKS.items() if (found := list(check(facts)))}


def denials_while_an_added_shard_paid(facts):
    added = len(facts.genesis["directory"]["committees"]) - 1
    times = [row["at"] for row, receipt in facts.settled().values() if receipt.settlement.shard == added] or [0]
    first, last = min(times), max(times)
    return sum(first < row["asked"] and row["at"] < last for row in archive.denials_of(facts))


def resent_in_their_time(facts, since):
    """How many of these transfers, each after its given time, went to a shard whose clocks had gone back before its expiry."""
    resent = set()
    for fault in facts.rows["wrong-clocks"]:
        if 0 < -fault["offset"] < fault["at"] - facts.genesis["time"]:
            placement = next(
                directory for row, directory in reversed(facts.directories) if row["at"] < fault["began"]
            ).placement
            for row, transfer, _ in facts.sent:
                if since.get(transfer.id, row["asked"]) < fault["began"] < row["asked"] < fault.get("set_right", 0):
                    owner = next(shard for start, shard, _ in reversed(placement) if start <= bucket_of(transfer.payer))
                    if (
                        owner == shard_number(fault["shard"])
                        and 0 <= transfer.expiry - row["asked"] - fault["offset"] <= finality.LONGEST_EXPIRY
                    ):
                        resent.add(transfer.id)
    return len(resent)


def forgotten_since(facts):
    """By id: when a transfer that had a receipt was first turned away as past its grace."""
    settled = facts.settled()
    return {
        transfer.id: row["at"]
        for row, transfer, _ in reversed(facts.sent)
        if transfer.id in settled
        and settled[transfer.id].row["at"] < row["asked"]
        and row.get("answer", {}).get("reason") == "past-grace"
    }


def counts(facts):
    dating = Dating(facts)
    denied_since = {bytes.fromhex(row["id"]): row["at"] for row in reversed(archive.denials_of(facts))}
    settled = [seen.proof for seen in facts.settled().values()]
    receipts = [seen.proof for seen in facts.receipts]
    certificates = {final.certificate[1:3] + final.header[:1] for final, _ in facts.verifier.certified}
    warrants = {one.charter.committee for _, one in facts.introductions if isinstance(one, Warrant)}
    return {
        "ended": len(facts.rows["end"]),
        "pay requests": len(facts.sent),
        **Counter(receipt.settlement.outcome for receipt in settled),
        "never executed": len(facts.first_sent()) - len(settled),
        "invalid": sum(not valid for valid in facts.validity.values()),
        "unknown answers": sum(row["status"] in (None, 504) for row in facts.rows["pay"]),
        "cross-shard": sum(receipt.settlement.route.position is not None for receipt in facts.paid()),
        "fast receipts": sum(receipt.certified.certificate.kind == VOTE for receipt in receipts),
        "commit receipts": sum(receipt.certified.certificate.kind != VOTE for receipt in receipts),
        "repeated receipts": len(receipts) - len(settled),
        "receipts from a new owner": sum(anchored(receipt).shard != receipt.settlement.shard for receipt in receipts),
        "readings": len(facts.readings),
        "readings of moved accounts": sum(reading.account.generation > 1 for _, reading in facts.readings),
        "readings before a move settled": sum(len(reading.account.owners) > 1 for _, reading in facts.readings),
        "certificates": len(facts.verifier.certified),
        "view changes": sum(view > 0 for _, view, _ in certificates),
        "successions": sum(len(lineage) - 1 for lineage in facts.verifier.lineages.values()),
        "warrants": len(warrants),
        "faults": len(facts.rows["fault"]),
        "holds while catching up": sum(
            row["fault"] == "needed-while-behind" and row["reads"] and row["expect"] == "progress"
            for row in facts.rows["fault"]
        ),
        "accounts read without their old owner": sum(len(row["accounts"]) for row in facts.rows["old-owner-down"]),
        "transfers of a shard that retired behind the archive": sum(
            len(row["transfers"]) for row in facts.rows["retired-behind-archive"] if row["retired"]
        ),
        "history proofs": len(facts.rows["history-proof"]),
        **Counter(
            f"good forgeries with {row['keys']} keys"
            for row in facts.rows["verify-retired"]
            if row["forged"] and row["offline"] == 0
        ),
        "jumps of clocks": len(facts.rows["wrong-clocks"]),
        "final under wrong clocks": sum(row["misdated_final"] for row in facts.rows["wrong-clocks"]),
        "debits under a setback": sum(dating.ran_under_a_setback(receipt.transfer.id) for receipt in facts.paid()),
        "denials": len(denied_since),
        "denials while an added shard paid": denials_while_an_added_shard_paid(facts),
        "forgotten transfers resent in their time": resent_in_their_time(facts, forgotten_since(facts)),
        "denied transfers resent in their time": resent_in_their_time(facts, denied_since),
        "rounds of forgers": len(facts.rows["forgers"]),
        "commands done": sum(row["code"] == 0 for row in facts.rows["admin"]),
        "commands refused": sum(row["code"] == 8 for row in facts.rows["admin"]),
        "audits balanced": sum(row["code"] == 0 for row in facts.rows["audit"]),
    }
