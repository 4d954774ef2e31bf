"""Holds a record to every check, and says how much there was to check."""

from collections import Counter

import check_departures as departures
import check_finality as finality
import check_money as money
import check_operations as operations
import check_reads as reads
from formats import Warrant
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
    "holds while catching up",
    "accounts read without their old owner",
    "transfers of a shard that retired behind the archive",
    "history proofs",
    "good forgeries with retired keys",
)
NEEDED_IF_STEERED = "jumps of clocks", "final under wrong clocks", "rounds of forgers"


def violations(facts):
    return {name: found for name, check in CHECKS.items() if (found := list(check(facts)))}


def counts(facts):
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
        "successions": len(facts.verifier.ended),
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
        "rounds of forgers": len(facts.rows["forgers"]),
        "commands done": sum(row["code"] == 0 for row in facts.rows["admin"]),
        "commands refused": sum(row["code"] == 8 for row in facts.rows["admin"]),
        "audits balanced": sum(row["code"] == 0 for row in facts.rows["audit"]),
    }
