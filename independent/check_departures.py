"""What is promised of accounts that have moved, and of shards that have retired."""

import base64

from formats import Refused, decode
from verifier import anchored, leads_to


def old_owner_not_needed(facts):
    """A move settles. From then on its accounts can be read with every validator of the old owner down, by any token."""
    for down in facts.rows["old-owner-down"]:
        if down["unsettled"]:
            yield f"line {down['line']}: a minute after their move, {len(down['unsettled'])} accounts have not settled"
        read = {
            (row["client"], row["account"])
            for row, _ in facts.readings
            if down["began"] <= row["asked"] and row["at"] <= down["at"]
        }
        for reader in down["readers"]:
            if unread := [account for account in down["accounts"] if (reader, account) not in read]:
                yield f"line {down['line']}: with shard {down['shard']} down, {reader} cannot read {len(unread)} accounts"


def notices_of(facts):
    return {notice.shard: notice for _, directory in facts.directories for notice in directory.retired}


def retirements(facts):
    """A notice never changes, and the archive proves that every receipt of its shard is in the history that it records."""
    notices = notices_of(facts)
    for row, directory in facts.directories:
        true = {notice for notice in notices.values() if notice.version <= directory.version}
        if set(directory.retired) != true:
            yield f"line {row['line']}: this directory lacks a retirement notice, or has another"
    if not facts.rows["end"]:
        return
    proofs = {(row["shard"], row["height"]): row for row in facts.rows["history-proof"] if row["status"] == 200}
    headers = {
        anchored(receipt): row
        for row, receipt in facts.receipts
        if receipt.certified.header.shard in notices and "proof" not in row
    }
    for header, row in headers.items():
        if not (answered := proofs.get((header.shard, header.height))):
            yield f"line {row['line']}: no gateway proves that block {header.height} is in the history of shard {header.shard}"
            continue
        try:
            proof = decode("proof", base64.b64decode(answered["answer"]["bytes"]))
            leads_to(proof, header.hash, notices[header.shard].root)
        except Refused as refusal:
            yield f"lines {row['line']}, {answered['line']}: the proof of this receipt's block fails: {refusal}"


def archive_after_retirement(facts):
    """An archive that was down while a shard retired has that shard's last transfers within a minute of its return."""
    for retired in facts.rows["retired-behind-archive"]:
        found = {row["id"] for row, _ in facts.receipts if row["kind"] == "lookup" and row["at"] <= retired["at"]}
        if missing := set(retired["transfers"]) - found:
            yield f"line {retired['line']}: the archive lacks {len(missing)} transfers of shard {retired['shard']}"


def stolen_retired_keys(facts):
    """`verify --online` accepts a true receipt by keys that no longer sit, and none that was signed with them later."""
    for row in facts.rows["verify-retired"]:
        if row["code"] not in ((5, 6) if row["forged"] else (0,)):
            yield f"line {row['line']}: `verify --online` of a {'forged' if row['forged'] else 'true'} receipt exits with {row['code']}"
