#!/usr/bin/env python3
"""Weakens the ledger's rules for keys and refunds, one at a time, and plays ordinary seeds until one fails.

It works on a copy of the sources under target/.

    model/weaken_keys.py          # each of them
    model/weaken_keys.py swept    # those with this word
"""

import os
import sys

from rediscover import build, failures

KEYS, HANDOVER = "crates/chain/src/keys.rs", "crates/chain/src/handover.rs"
REPEATS, OPERATIONS = "crates/chain/src/repeats.rs", "crates/chain/src/operations.rs"
SEEDS = range(300_000_000, 300_002_000)
# The file, an expression in it, and what takes its place.
WEAKENINGS = {
    "a key belongs to its signer": (
        REPEATS,
        "!self.is_of_stranger() || row.is_signed_by(self.operation.signer)",
        "row.is_signed_by(self.operation.signer)",
    ),
    "a stranger learns of keys": (
        REPEATS,
        "!self.is_of_stranger() || row.is_signed_by(self.operation.signer)",
        "!self.is_of_stranger() || row.is_signed_by(self.operation.signer) || true",
    ),
    "other terms are a repeat": (REPEATS, "is_same(row)", "is_same(row) || true"),
    "a repeat names itself": (OPERATIONS, "Denial::repeat_of(first)", "Denial::repeat_of(id)"),
    "refunds may pass the fare by a unit": (
        KEYS,
        "sum <= fare.share_of(*account.address())",
        "sum.0 - 1 <= fare.share_of(*account.address()).0",
    ),
    "an old till's return is not counted": (KEYS, "sum_of(true).max(listed_sum.0)", "listed_sum.0"),
    "an old till may return a refunded fare": (KEYS, "!earlier.is_empty()", "false"),
    "rows are swept by block time": (KEYS, "self.state.horizon.elapsed_until(self.time)", "self.time"),
    "a key is dated by block time": (KEYS, "self.time.max(self.state.horizon.clock.time())", "self.time"),
    "a swept fare is refunded again": (KEYS, "new.last_day <= self.state.extension.swept", "false"),
    "a swept fare is returned again": (
        KEYS,
        "series.since.time().min(case.operation.expiry - YOUNG)",
        "series.since.time()",
    ),
    "a departing bucket is swept": (KEYS, "!departures.contain(bucket)", "!departures.contain(bucket) || true"),
    "orders of rules 7 are forgotten": (KEYS, "forms.iter().take(may_learn)", "forms.iter().take(may_learn.min(1))"),
    "a gap is ignored": (KEYS, "self.state.rows.has_gap(account.bucket()) && !self.is_reconciled(account)", "false"),
    "a move loses a row": (HANDOVER, "rows.iter()", "rows[rows.len().min(1)..].iter()"),
    "a move does not say what is swept": (
        HANDOVER,
        "self.state.extension.swept.max(*swept)",
        "self.state.extension.swept",
    ),
}


def main() -> int:
    missed = 0
    for name, (file, old, new) in WEAKENINGS.items():
        if all(word in name for word in sys.argv[1:]):
            seed, why = next(failures(build([(file, old, f"({new})")]), SEEDS, os.cpu_count()), (None, "MISSED"))
            print(f"{name:40}{seed}  {why[:100]}", flush=True)
            missed += seed is None
    return int(missed > 0)


if __name__ == "__main__":
    sys.exit(main())
