"""Proofs, agreement, order and outcomes. Each check yields a sentence for each violation."""

import itertools
from collections import defaultdict

from dating import wrong_clocks_showing
from facts import introductions, microseconds
from formats import DECLINED, EXPIRED, PAID, Refused, Succession, address, bucket_of, shard_number
from verifier import VOTE, Verifier, anchored, balance_in, oldest_listed

SECOND = 10**6
GRACE, LONGEST_EXPIRY, LEAST_SETBACK = 60 * SECOND, 120 * SECOND, 10 * SECOND


def proofs(facts):
    for row, refusal in facts.refusals:
        yield f"line {row['line']}: the proof in this {row['kind']} fails: {refusal}"


def committees(facts):
    """After the power cut, a verifier that has only the genesis can still learn every committee that signed."""
    if not facts.rows["end"]:
        return
    newcomer = Verifier(facts.genesis)
    for row, introduction in introductions(row for row in facts.rows["committees"] if row["closing"]):
        try:
            newcomer.admit(introduction)
        except Refused as refusal:
            yield f"line {row['line']}: an introduction fails: {refusal}"
    highest = {}
    for row, receipt in sorted(facts.receipts, key=lambda seen: seen.proof.certified.header.height):
        header = receipt.certified.header
        highest[header.shard, header.epoch, header.signers] = row, header
    for row, header in highest.values():
        try:
            newcomer.committee_of(header)
        except Refused:
            yield f"line {row['line']}: at the close no gateway introduces the signers of epoch {header.epoch} of shard {header.shard}"


def summaries(facts):
    """Status codes, exit codes and the readable fields say what the proof says."""
    for row, receipt in facts.receipts:
        transfer, settlement = receipt.transfer, receipt.settlement
        true = {
            "outcome": settlement.outcome,
            "id": transfer.id.hex(),
            "payer": address(transfer.payer),
            "payee": address(transfer.payee),
            "amount": transfer.amount,
            "reference": transfer.reference,
            "balance": settlement.balance,
            "shard": settlement.shard,
            "height": settlement.height,
            "index": settlement.index,
            "certificate": "fast" if receipt.certified.certificate.kind == VOTE else "commit",
        }
        if "proof" in row:
            code = {PAID: 0, DECLINED: 3, EXPIRED: 4}[settlement.outcome]
            told, right = row["lines"][0], row["code"] == row["verify_code"] == code
            right = right and row.get("checkpoint_code", code) in (code, 6)
        else:
            status = {PAID: 200, DECLINED: 402, EXPIRED: 410}[settlement.outcome] if row["kind"] == "pay" else 200
            told = row["answer"]["receipt"]
            right = row["status"] == status and row["answer"]["outcome"] == settlement.outcome
        if settlement.seal and "balance" not in told and row["kind"] == "lookup" and settlement.outcome != PAID:
            del true["balance"]  # the archive has no movement to take it from
        if not right or any(str(told.get(field)) != str(value) for field, value in true.items()):
            yield f"line {row['line']}: the answer does not say what its receipt proves"
    for row, reading in facts.readings:
        header, told = reading.at.header, row["answer"]["reading"]
        stated = (
            int(row["answer"]["balance"]),
            shard_number(told["shard"]),
            int(told["height"]),
            microseconds(told["time"]),
        )
        if stated != (balance_in(reading), header.shard, header.height, header.time):
            yield f"line {row['line']}: the answer does not say what its reading proves"
    for row in facts.rows["command-pay"]:
        if "proof" not in row and row["code"] != 6 and (row["code"] != 1 or "signed" in row):
            yield f"line {row['line']}: `pay` exits with {row['code']}, and saved no receipt"


def is_setback(facts, lower, higher):
    """Block time goes back only by over 10 s (L6), and here only as we set the shard's clocks back, or right again."""
    left = any(fault["offset"] > 0 for fault in wrong_clocks_showing(facts, lower.time, lower.shard))
    entered = any(fault["offset"] < 0 for fault in wrong_clocks_showing(facts, higher.time, higher.shard))
    return lower.time - higher.time > LEAST_SETBACK and (left or entered)


def agreement(facts):
    headers = [
        (row, header) for row, receipt in facts.receipts for header in {anchored(receipt), receipt.certified.header}
    ]
    headers += [(row, reading.at.header) for row, reading in facts.readings]
    headers += [(row, one.end.header) for row, one in facts.introductions if isinstance(one, Succession)]
    chain = {}
    for row, header in headers:
        first_row, first = chain.setdefault((header.shard, header.height), (row, header))
        if first.hash != header.hash:
            yield f"lines {first_row['line']}, {row['line']}: shard {header.shard} has two blocks at {header.height}"
    for (_, (row, lower)), (_, (_, higher)) in itertools.pairwise(sorted(chain.items(), key=lambda item: item[0])):
        if lower.shard == higher.shard:
            unlinked = higher.height == lower.height + 1 and higher.parent != lower.hash
            earlier = higher.time < lower.time and not is_setback(facts, lower, higher)
            if unlinked or earlier or higher.epoch < lower.epoch + (lower.successor is not None):
                yield f"line {row['line']}: block {higher.height} of shard {lower.shard} does not follow {lower.height}"
    places = {}
    for row, receipt in facts.receipts:
        settlement = receipt.settlement
        claimed = [("place", settlement.shard, settlement.height, settlement.index)]
        if settlement.route and settlement.route.position is not None:
            claimed.append(("stream entry", settlement.shard, *settlement.route[:2]))
        for place in claimed:
            if places.setdefault(place, settlement.id) != settlement.id:
                yield f"line {row['line']}: two transfers have the {place}"


def ownership(facts):
    """A generation of a bucket has one owner."""
    owners = {}
    claims = [
        (row, receipt.settlement.bucket, receipt.settlement.generation, receipt.settlement.shard)
        for row, receipt in facts.receipts
    ]
    for row, reading in facts.readings:
        bucket = bucket_of(reading.account.account)
        listed = enumerate(reading.account.owners, oldest_listed(reading.account))
        claims += [(row, bucket, generation, shard) for generation, shard in listed]
    for row, bucket, generation, shard in claims:
        if generation < 1 or owners.setdefault((bucket, generation), shard) != shard:
            yield f"line {row['line']}: generation {generation} of bucket {bucket} has two owners"


def order(facts):
    """What was final before a transfer was first sent stands before it: in a shard's log, and in a bucket's history."""
    first_sent, logs = facts.first_sent(), defaultdict(list)
    for row, receipt in facts.settled().values():
        settlement = receipt.settlement
        times = first_sent.get(settlement.id, 0), row["at"], row["line"]
        logs["shard", settlement.shard].append(((settlement.height, settlement.index), *times))
        logs["bucket", settlement.bucket].append(((settlement.generation, settlement.height, settlement.index), *times))
    for name, log in logs.items():
        latest_sent = 0
        for _, sent, final, line in sorted(log):
            if final < latest_sent:
                yield f"line {line}: in {name}, a transfer that was sent after this one was final stands before it"
            latest_sent = max(latest_sent, sent)


def one_outcome(facts):
    settled = facts.settled()
    for row, receipt in facts.receipts:
        first = settled[receipt.transfer.id]
        if first.proof.settlement != receipt.settlement:
            yield f"lines {first.row['line']}, {row['line']}: one transfer has two settlements"


def validity(facts):
    first_sent = facts.first_sent()
    for row, transfer, valid in facts.sent:
        status = row.get("status")
        if status is not None and transfer.network != facts.verifier.network:
            if (status, row["answer"].get("code")) != (504, "other-network"):
                yield f"line {row['line']}: a transfer of another network got status {status}, or another code"
        elif status is not None and status not in ((200, 402, 410, 504) if valid else (422,)):
            yield f"line {row['line']}: a transfer that is {'valid' if valid else 'invalid'} got status {status}"
        if status in (422, 504) and row["answer"].get("outcome") != ("invalid" if status == 422 else "unknown"):
            yield f"line {row['line']}: status {status} comes with another outcome"
    for row, receipt in facts.receipts:
        if first_sent.get(receipt.transfer.id, row["at"]) >= row["at"]:
            yield f"line {row['line']}: a transfer was executed that its payer had not sent"
    for row in facts.rows["off-curve"]:
        if row["status"] != 422 or row["answer"].get("outcome") != "invalid":
            yield f"line {row['line']}: a payee off the curve got status {row['status']}, or is not called invalid"


def expiry(facts):
    for row, receipt in facts.receipts:
        settlement, header = receipt.settlement, anchored(receipt)
        if (header.shard, header.height) != (settlement.shard, settlement.height):
            continue  # attested by a new owner, under that one's time
        late = header.time - receipt.transfer.expiry
        if not (0 <= late <= GRACE if settlement.outcome == EXPIRED else -LONGEST_EXPIRY <= late <= 0):
            yield f"line {row['line']}: {settlement.outcome} by a block {late} microseconds after its expiry"


def durability(facts):
    """After the power cut, a resend within the grace is answered, and the archive has all that was ever final."""
    if not facts.rows["end"]:
        return
    closing, settled = facts.time_of("closing"), facts.settled()
    answered = {
        receipt.transfer.id for row, receipt in facts.receipts if row["asked"] > closing and row["kind"] == "pay"
    }
    last_resend = {transfer.id: (row, transfer) for row, transfer, _ in facts.sent if row["asked"] > closing}
    for row, transfer in last_resend.values():
        # A block's time may be 5 s ahead of this clock (L6).
        if transfer.id not in answered and row["at"] < transfer.expiry + GRACE - 5 * SECOND:
            yield f"line {row['line']}: a healthy network gives no outcome for a resend within its grace"
    last_lookup = {bytes.fromhex(row["id"]): row for row in facts.rows["lookup"] if row["asked"] > closing}
    for row in last_lookup.values():
        if row["status"] not in (200, 404):
            yield f"line {row['line']}: a healthy network's archive answers a look-up with {row['status']}"
    for row in facts.rows["lookup"]:
        first = settled.get(bytes.fromhex(row["id"]))
        if row["status"] == 404 and first and (row["for_good"] or first.row["at"] < row["asked"]):
            yield f"lines {first.row['line']}, {row['line']}: a final transfer is not found"
    for unknown in facts.first_sent().keys() - settled.keys() - last_lookup.keys():
        yield f"transfer {unknown.hex()} has neither a receipt nor a closing look-up"
