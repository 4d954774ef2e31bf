"""What operators are promised: progress, recovery, the audit, and commands that count once."""

from collections import defaultdict
from itertools import pairwise

from formats import Succession, shard_number

UNWELL = "no-quorum", "wrong-time", "stalled", "refusing"


def progress(facts):
    first_sent, finals = facts.first_sent(), defaultdict(list)
    for row, receipt in facts.settled().values():
        finals[receipt.settlement.shard].append((first_sent.get(receipt.transfer.id, 0), row, receipt))
    for fault in facts.rows["fault"]:
        during = [
            receipt
            for sent, row, receipt in finals[shard_number(fault["shard"])]
            if sent > fault["began"] and row["at"] < fault["at"]
        ]
        where = f"line {fault['line']}: shard {fault['shard']}, under {fault['fault']},"
        if fault["expect"] == "progress" and not during:
            yield f"{where} made nothing final in {(fault['at'] - fault['began']) // 10**6} s"
        # In a later epoch, one of the dead may have been replaced.
        if fault["expect"] == "stall" and any(r.certified.header.epoch == fault["leadership"]["epoch"] for r in during):
            yield f"{where} made a transfer final without a quorum"


def reads_go_on(facts):
    """A validator that is behind takes no reads (L4), and its shard answers them all the same."""
    for fault in facts.rows["fault"]:
        if fault.get("reads") and fault["expect"] == "progress":
            shard, began, ended = shard_number(fault["shard"]), fault["began"], fault["at"]
            answered = (row for row, reading in facts.readings if reading.at.header.shard == shard)
            if not any(began <= row["asked"] and row["at"] <= ended for row in answered):
                yield f"line {fault['line']}: shard {shard} answered no read in {(ended - began) // 10**6} s"


def status_tells(facts):
    """While three or more of a shard's clocks are far wrong, `status` says so within a minute, and exits with 7."""
    for row in facts.rows["wrong-clocks"]:
        if row["health"]["said"] not in UNWELL or row["health"]["code"] != 7:
            yield f"line {row['line']}: with {row['count']} wrong clocks in shard {row['shard']}, `status` gives {row['health']}"


def forgers_replaced(facts):
    """Within a minute a leader that forges a payment loses its seat for that, and nobody else does (G4)."""
    for row in facts.rows["forgers"]:
        unseated = {
            key.hex()
            for old, new in pairwise(facts.verifier.lineages[shard_number(row["shard"])])
            for key in set(old.keys) - set(new.keys)
        }
        decisions = row["lines"][0].get("decisions", [])
        accused = {decision["evidence"]["validator"] for decision in decisions if decision["kind"] == "forged"}
        if not accused & unseated:
            yield f"line {row['line']}: governance has replaced no forger of shard {row['shard']}"
        if accused - set(row["forgers"]):
            yield f"line {row['line']}: governance takes an honest validator for a forger"


def recovery(facts):
    for row in facts.rows["exit"]:
        if row["code"] != 0 or not row["retired"]:
            yield f"line {row['line']}: {row['name']} exited by itself, with {row['code']}"
    for row in facts.rows["whole"]:
        if not row["whole"]:
            ready = {shard["shard"]: shard["ready"] for shard in row["status"].get("shards", [])}
            yield f"line {row['line']}: 90 s after the faults were undone, the ready validators are {ready}"
    for row in facts.rows["backup"]:
        if row["code"] != 0 and not row["retired"]:
            yield f"line {row['line']}: `{' '.join(row['arguments'])}` ends with {row['code']}: {row['lines'][-1:]}"
    if facts.rows["out-of-time"]:
        yield "the run did not end in its time"


def retired_keys(facts):
    """A validator whose seat went to another erases its key, unless it is of a shard that retired or was rescued."""
    for row in facts.rows["keys-left"]:
        for lineage in facts.verifier.lineages.values():
            unseated = {key.hex() for committee in lineage for key in committee.keys if key not in lineage[-1].keys}
            for key in unseated.intersection(row["keys"]):
                yield f"line {row['line']}: {key[:8]} lost its seat in shard {lineage[0].shard}, and still has its key"


def seats(facts):
    """A succession changes at most one seat. A key has one seat, in one shard, and never returns once it has left (G3)."""
    by_succession = {one.next for _, one in facts.introductions if isinstance(one, Succession)}
    seated = set()
    for lineage in facts.verifier.lineages.values():
        for old, new in pairwise([None, *lineage]):
            where = f"epoch {new.epoch} of shard {new.shard}"
            newcomers = set(new.keys).difference(old.keys if old else ())
            if newcomers & seated or len(set(new.keys)) != 7:
                yield f"{where} seats a key that has another seat, or had one"
            if new in by_succession and sum(before != after for before, after in zip(old.keys, new.keys)) > 1:
                yield f"{where} changes more than one seat"
            seated |= newcomers


def audits(facts):
    for row in facts.rows["audit"]:
        if row["code"] == 7 or (row["code"] == 0 and row["lines"][0]["supply"] != sum(facts.openings.values())):
            yield f"line {row['line']}: the audit says that the books do not balance"
    if facts.rows["end"] and not facts.rows["audit"]:
        yield "the run ended before any audit"
    elif facts.rows["end"] and ((last := facts.rows["audit"][-1])["code"] != 0 or last["lines"][0]["in_flight"]):
        yield f"line {last['line']}: the audit of a healthy, idle network exits with {last['code']}, or has money in flight"


def commands(facts):
    for row in facts.rows["admin"]:
        if row["code"] not in (0, 8):
            yield f"line {row['line']}: `{' '.join(row['arguments'])}` ends with {row['code']}: {row['lines'][-1:]}"
    for row in facts.rows["submit"]:
        if row["stage"] == "under-signed" and row["code"] != 8:
            yield f"line {row['line']}: an under-signed command exits with {row['code']}"
    for row in facts.rows["decisions"]:
        decisions = row["lines"][0].get("decisions", [])
        decided = [decision["evidence"] for decision in decisions if decision["kind"] == "command"]
        numbers = sorted(evidence["command"]["sequence"] for evidence in decided)
        if not numbers or numbers != list(range(numbers[0], numbers[0] + len(numbers))):
            yield f"line {row['line']}: the commands that were decided have the numbers {numbers}"
        operators = facts.genesis["constitution"]["operators"]
        if any(len(set(evidence["signers"]) & set(operators["keys"])) < operators["threshold"] for evidence in decided):
            yield f"line {row['line']}: a command was decided without enough operators"
        if sum("'buckets': 77," in str(evidence["command"]["action"]) for evidence in decided) > 1:
            yield f"line {row['line']}: the command that was submitted three times was decided more than once"
