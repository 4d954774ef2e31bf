"""Plants one fault at a time in a good record, to show that each check can fail.

Forged bytes go through the verifier. The other faults are planted behind it, as if validators had signed them.
"""

import base64
import copy
import struct
from collections import defaultdict

from check_archive import PROBER, denials_of, expiry_asked
from check_reads import Histories, by_client
from checker import CHECKS
from dating import Dating
from facts import Seen
from formats import DECLINED, EXPIRED, GOV, PAID, ZERO, Receipt, Succession, encode_list, shard_number
from verifier import COMMIT, VOTE, anchored, balance_in, oldest_listed

PLANTS = []


def caught_by(*checks, steered=False):
    """With `steered`, it is planted only in a run that has liars and wrong clocks."""

    def register(plant):
        PLANTS.append((plant, checks, steered))
        return plant

    return register


def first(items, test=lambda item: True):
    return next(item for item in items if test(item))


def swap(items, old, new):
    items[next(n for n, item in enumerate(items) if item is old)] = new


def resettled(seen, **changes):
    return Seen(seen.row, seen.proof._replace(settlement=seen.proof.settlement._replace(**changes)))


def a_receipt(facts, outcome=PAID):
    """One from the middle of the run, with its own header, and if it is paid, to another shard."""

    def fits(seen):
        settlement = seen.proof.settlement
        own = anchored(seen.proof)[:4:3] == (settlement.shard, settlement.height)
        return own and settlement.outcome == outcome and (outcome != PAID or settlement.route.position is not None)

    settled = sorted(facts.settled().values(), key=lambda seen: seen.row["line"])
    return first(settled[len(settled) // 2 :], lambda seen: fits(seen) and seen.row["kind"] == "pay")


def forge(facts, seen, what, change):
    data = change(base64.b64decode(seen.row["answer"][what]["bytes"]))
    facts.prove(seen.row | {"answer": {what: {"bytes": base64.b64encode(data).decode()}}})


def recertify(facts, kind, change):
    seen = first(
        facts.receipts, lambda seen: seen.row["kind"] == "pay" and seen.proof.certified.certificate.kind == kind
    )
    signatures = seen.proof.certified.certificate.signatures

    def encoded(signatures):
        return struct.pack("<I", len(signatures)) + b"".join(
            bytes([seat]) + signature for seat, signature in signatures
        )

    forge(facts, seen, "receipt", lambda data: data.replace(encoded(signatures), encoded(change(signatures))))


@caught_by("proofs")
def six_votes(facts):
    recertify(facts, VOTE, lambda signatures: signatures[:6])


@caught_by("proofs")
def four_commits(facts):
    recertify(facts, COMMIT, lambda signatures: signatures[:4])


@caught_by("proofs")
def one_signer_five_times(facts):
    recertify(facts, COMMIT, lambda signatures: signatures[:1] * 5)


@caught_by("proofs")
def a_borrowed_signature(facts):
    recertify(facts, VOTE, lambda signatures: (*signatures[:6], (6, signatures[0][1])))


@caught_by("proofs")
def a_decline_rewritten_as_expired(facts):
    seen = a_receipt(facts, DECLINED)
    raw = seen.proof.settlement.raw
    forge(facts, seen, "receipt", lambda data: data.replace(raw, raw[:54] + b"\2" + raw[55:]))


@caught_by("proofs")
def the_receipt_of_another_transfer(facts):
    facts.prove(a_receipt(facts).row | {"answer": a_receipt(facts, DECLINED).row["answer"]})


@caught_by("proofs")
def a_rewritten_balance(facts):
    seen = first(facts.readings, lambda seen: balance_in(seen.proof))
    entry = [struct.pack("<32sQ", seen.proof.account.account, balance_in(seen.proof) + more) for more in (0, 1)]
    forge(facts, seen, "reading", lambda data: data.replace(*entry))


@caught_by("committees")
def forgotten_committees(facts):
    facts.rows["committees"] = [row for row in facts.rows["committees"] if not row["closing"]]


@caught_by("summaries")
def a_decline_with_status_200(facts):
    seen = a_receipt(facts, DECLINED)
    swap(facts.receipts, seen, Seen(seen.row | {"status": 200}, seen.proof))


@caught_by("agreement")
def a_fork(facts):
    row, receipt = a_receipt(facts)
    rival = receipt.certified._replace(header=receipt.certified.header._replace(hash=ZERO))
    facts.receipts.append(Seen(row, receipt._replace(certified=rival)))


@caught_by("agreement")
def two_transfers_at_one_place(facts):
    facts.receipts.append(resettled(a_receipt(facts), id=ZERO))


@caught_by("ownership")
def two_owners_at_once(facts):
    facts.receipts.append(resettled(a_receipt(facts), shard=40))


@caught_by("order", "payer_balances")
def a_transfer_reordered(facts):
    seen = a_receipt(facts)
    swap(facts.receipts, seen, resettled(seen, height=0, generation=1))


@caught_by("one_outcome")
def paid_and_later_expired(facts):
    facts.receipts.append(resettled(a_receipt(facts), outcome=EXPIRED, route=None))


@caught_by("validity")
def a_good_transfer_called_invalid(facts):
    sent = first(facts.sent, lambda sent: sent.valid)
    facts.sent.append(sent._replace(row=sent.row | {"status": 422}))


@caught_by("validity")
def a_transfer_of_another_network_called_invalid(facts):
    sent = first(facts.sent, lambda sent: sent.transfer.network != facts.verifier.network)
    facts.sent.append(sent._replace(row=sent.row | {"status": 422, "answer": {"outcome": "invalid"}}))


@caught_by("validity")
def a_forgery_paid(facts):
    paid = a_receipt(facts).proof.transfer
    facts.sent = [sent._replace(valid=False) if sent.transfer == paid else sent for sent in facts.sent]


@caught_by("expiry")
def paid_after_its_expiry(facts):
    row, receipt = a_receipt(facts)
    facts.receipts.append(
        Seen(row, receipt._replace(transfer=receipt.transfer._replace(expiry=anchored(receipt).time - 1)))
    )


@caught_by("durability")
def a_final_transfer_not_found(facts):
    row = first(facts.rows["lookup"], lambda row: row["status"] == 200 and row["asked"] > facts.time_of("closing"))
    facts.rows["lookup"].append(row | {"status": 404, "asked": facts.time_of("end")})


@caught_by("durability")
def resends_unanswered_after_the_power_cut(facts):
    facts.receipts = [seen for seen in facts.receipts if seen.row["asked"] < facts.time_of("closing")]


@caught_by("durability")
def a_transfer_that_runs_after_it_was_denied(facts):
    denial = denials_of(facts)[0]
    facts.rows["lookup"].append(denial | {"id": a_receipt(facts).proof.transfer.id.hex()})


@caught_by("never_executed")
def a_denial_within_the_grace(facts):
    denial = first(denials_of(facts), lambda row: row["client"] == PROBER)
    facts.rows["lookup"].append(denial | {"at": expiry_asked(denial) + 54 * 10**6})


@caught_by("never_executed")
def no_denial_once_a_shard_is_added(facts):
    """The question that was open then is still open when the load ends."""
    added = first(facts.rows["admin"], lambda row: "add-shard" in row["arguments"])["at"]
    asked = [row for row in facts.rows["lookup"] if row["client"] == PROBER and row["asked"] > added]
    facts.receipts = [seen for seen in facts.receipts if seen.row["at"] < asked[-1]["asked"]]
    facts.readings = [seen for seen in facts.readings if seen.row["at"] < asked[-1]["asked"]]
    facts.rows["lookup"] = [asked[0] | {"status": 503, "asked": max(asked[-1]["asked"], added + 120 * 10**6)}]


def redate(facts, kind, fits, by):
    """Moves the time of the first movement whose transfer's receipt fits."""
    settled = facts.settled()
    for feed in facts.feeds.values():
        for n, moved in enumerate(feed):
            if moved.kind == kind and fits(settled[moved.id]):
                feed[n] = moved._replace(time=moved.time + by)
                return


@caught_by("movement_times")
def a_debit_that_does_not_show_its_blocks_time(facts):
    transfer = a_receipt(facts).proof.transfer
    redate(facts, "debit", lambda seen: seen.proof.transfer == transfer, 1)


@caught_by("movement_times")
def a_credit_dated_before_it_was_sent(facts):
    redate(facts, "credit", lambda seen: seen.row["at"] < facts.genesis["time"] + 30 * 10**6, -60 * 10**6)


@caught_by("movement_times", steered=True)
def a_credit_that_shows_clocks_a_year_behind(facts):
    fault = first(facts.rows["wrong-clocks"], lambda row: row["offset"] < 0 and row["shard"] != "gov")

    def fits(seen):
        to_that_shard = seen.proof.settlement.route.shard == shard_number(fault["shard"])
        return to_that_shard and fault["began"] < seen.row["at"] < fault["at"]

    redate(facts, "credit", fits, fault["offset"])


@caught_by("movement_times", steered=True)
def a_debit_under_a_setback_dated_before_the_genesis(facts):
    """The steady clock starts at the genesis."""
    dating, length = Dating(facts), facts.time_of("end") - facts.genesis["time"]
    redate(facts, "debit", lambda seen: dating.ran_under_a_setback(seen.proof.transfer.id), -length)


@caught_by("movement_times", steered=True)
def debits_that_show_clocks_45_s_behind(facts):
    dating = Dating(facts)
    for feed in facts.feeds.values():
        for n, moved in enumerate(feed):
            if moved.kind == "debit" and dating.ran_under_a_setback(moved.id):
                feed[n] = moved._replace(time=anchored(dating.settled[moved.id].proof).time)


@caught_by("statements")
def a_day_closed_before_it_is_over(facts):
    row = facts.rows["statement"][0]
    facts.rows["statement"] = [
        row | {"at": 0, "answer": {"csv": row["answer"]["csv"].replace(",so far,", ",closing,")}}
    ]


@caught_by("closing_balances", "exactly_once", "read_values")
def a_final_transfer_lost(facts):
    row, receipt = a_receipt(facts)
    lost = receipt._replace(transfer=receipt.transfer._replace(id=ZERO))
    facts.receipts.append(Seen(row, lost))


@caught_by("closing_balances", "exactly_once")
def money_moved_without_a_final_debit(facts):
    paid = a_receipt(facts).proof.transfer
    facts.receipts = [seen for seen in facts.receipts if seen.proof.transfer != paid]


@caught_by("exactly_once", "live_feed", "statements")
def a_credit_twice(facts):
    feed = facts.feeds[bytes.fromhex(facts.rows["live-feed"][0]["account"])]
    credit = first(feed, lambda moved: moved.kind == "credit")
    feed.insert(feed.index(credit), credit)


@caught_by("closing_balances", "read_values")
def one_unit_created(facts):
    row, reading = seen = facts.readings[-1]
    richer = reading.account._replace(page=((reading.account.account, balance_in(reading) + 1),))
    swap(facts.readings, seen, Seen(row, reading._replace(account=richer)))


@caught_by("payer_balances")
def a_wrong_balance_on_a_receipt(facts):
    seen = a_receipt(facts)
    swap(facts.receipts, seen, resettled(seen, balance=seen.proof.settlement.balance + 1))


@caught_by("payer_balances")
def declined_with_enough(facts):
    seen = a_receipt(facts, DECLINED)
    swap(facts.receipts, seen, resettled(seen, balance=seen.proof.transfer.amount))


@caught_by("read_your_writes", "freshness")
def a_read_without_the_credit_just_paid(facts):
    """A true reading, and the latest that anybody got, from before the credit landed."""
    histories, readings = Histories(facts), defaultdict(list)
    for _, reading in facts.readings:
        readings[reading.account.account].append(reading)
    for events in by_client(facts):
        for (_, paid), (row, read) in zip(events, events[1:]):
            if (
                isinstance(paid, Receipt)
                and not isinstance(read, Receipt)
                and paid.transfer.payee == read.account.account
            ):
                needed = histories.after.get((paid.transfer.payee, paid.transfer.id), 0)
                if stale := [old for old in readings[paid.transfer.payee] if max(histories.lengths(old)) < needed]:
                    swap(
                        facts.readings,
                        first(facts.readings, lambda seen, row=row: seen.row is row),
                        Seen(row, stale[-1]),
                    )
                    return


@caught_by("freshness")
def an_old_header(facts):
    row, reading = facts.readings[-1]
    facts.readings.append(Seen(row | {"asked": reading.at.header.time + 10_000_001, "client": None}, reading))


@caught_by("progress")
def no_progress_with_two_faults(facts):
    facts.rows["fault"].append(
        first(facts.rows["fault"], lambda row: row["fault"] == "power-cut" and row["expect"] == "stall")
        | {"expect": "progress"}
    )


@caught_by("progress")
def progress_without_a_quorum(facts):
    facts.rows["fault"] = [row | {"expect": "stall"} for row in facts.rows["fault"]]


@caught_by("validity")
def a_payee_off_the_curve_is_paid(facts):
    facts.rows["off-curve"] = [row | {"status": 200} for row in facts.rows["off-curve"]]


@caught_by("reads_go_on")
def no_reads_while_two_catch_up(facts):
    fault = first(facts.rows["fault"], lambda row: row["reads"] and row["expect"] == "progress")
    shard = shard_number(fault["shard"])
    facts.readings = [
        seen
        for seen in facts.readings
        if seen.proof.at.header.shard != shard or not fault["began"] <= seen.row["asked"] <= fault["at"]
    ]


@caught_by("recovery")
def a_crash(facts):
    facts.rows["exit"].append({"line": 0, "name": "shard-0-seat-0", "code": -6, "retired": False})


@caught_by("recovery")
def a_validator_that_never_rejoins(facts):
    facts.rows["whole"].append(facts.rows["whole"][0] | {"whole": False})


@caught_by("recovery")
def a_backup_that_fails(facts):
    facts.rows["backup"].append({"line": 0, "arguments": ["backup"], "code": 1, "lines": [], "retired": False})


@caught_by("retired_keys")
def keys_never_erased(facts):
    keys = [key.hex() for lineage in facts.verifier.lineages.values() for key in lineage[0].keys]
    facts.rows["keys-left"].append({"line": 0, "keys": keys})


def reseat(facts, change):
    """Adds a succession to governance's lineage, with its keys changed."""
    facts.verifier = copy.copy(facts.verifier)
    lineage = facts.verifier.lineages[GOV]
    new = lineage[-1]._replace(epoch=lineage[-1].epoch + 1, keys=change(lineage[-1].keys))
    facts.verifier.lineages = facts.verifier.lineages | {GOV: [*lineage, new]}
    facts.introductions = [*facts.introductions, Seen({}, Succession(None, new))]


@caught_by("seats")
def two_seats_changed_at_once(facts):
    reseat(facts, lambda keys: (b"\1" * 32, b"\2" * 32, *keys[2:]))


@caught_by("seats")
def a_key_of_another_shard_seated(facts):
    reseat(facts, lambda keys: (facts.verifier.lineages[0][0].keys[0], *keys[1:]))


@caught_by("audits")
def unbalanced_books(facts):
    facts.rows["audit"].insert(0, facts.rows["audit"][0] | {"code": 7})


@caught_by("commands")
def a_command_decided_twice(facts):
    row = facts.rows["decisions"][0]
    facts.rows["decisions"] = [row | {"lines": [{"decisions": row["lines"][0]["decisions"] * 2}]}]


@caught_by("commands")
def an_under_signed_command_accepted(facts):
    facts.rows["submit"] = [row | {"code": 0} for row in facts.rows["submit"]]


def rewrite_header(facts, seen, **changes):
    row, reading = seen
    at = reading.at._replace(header=reading.at.header._replace(**changes))
    facts.readings = [
        Seen(one.row, one.proof._replace(at=at)) if one.proof.at.header == reading.at.header else one
        for one in facts.readings
    ]
    facts.receipts = [
        one for one in facts.receipts if reading.at.header not in (anchored(one.proof), one.proof.certified.header)
    ]


@caught_by("proofs")
def a_header_that_names_other_signers(facts):
    seen = a_receipt(facts)
    forge(facts, seen, "receipt", lambda data: data.replace(seen.proof.certified.header.signers, ZERO))


@caught_by("proofs")
def a_directory_without_its_retirements(facts):
    row, directory = facts.directories[-1]
    notices = encode_list("HQQ32s", directory.retired)
    data = base64.b64encode(directory.raw.replace(notices, encode_list("HQQ32s", []))).decode()
    facts.prove(row | {"answer": row["answer"] | {"bytes": data}})


@caught_by("agreement")
def a_setback_under_right_clocks(facts):
    seen = facts.readings[-1]
    rewrite_header(facts, seen, time=seen.proof.at.header.time - 3600 * 10**6)


@caught_by("agreement")
def an_epoch_that_goes_on_after_its_end(facts):
    rewrite_header(facts, facts.readings[0], successor=ZERO)


@caught_by("read_values")
def a_move_settled_before_its_credits_landed(facts):
    """A reading that lists no earlier owner, and lacks a credit which was routed to one."""
    row, reading = first(reversed(facts.readings), lambda seen: oldest_listed(seen.proof.account) > 1)
    receipt = a_receipt(facts).proof
    lost = receipt._replace(
        transfer=receipt.transfer._replace(id=ZERO, payer=ZERO, payee=reading.account.account, amount=2**62),
        settlement=receipt.settlement._replace(route=receipt.settlement.route._replace(generation=1)),
    )
    facts.receipts.append(Seen(row, lost))
    facts.readings = [Seen(row, reading)]


@caught_by("freshness")
def a_reading_below_a_dependency(facts):
    row, reading = facts.readings[-1]
    header = reading.at.header
    depending = reading.at._replace(header=header._replace(dependencies=((header.shard, header.height + 1),)))
    facts.readings += [Seen(row | {"client": "planted"}, one) for one in (reading._replace(at=depending), reading)]


@caught_by("freshness")
def a_reading_below_the_directory(facts):
    row, directory = facts.directories[-1]
    facts.directories = [Seen(row, directory._replace(version=1, flushed=(2**60,) * 10))]


@caught_by("freshness")
def a_reading_of_an_earlier_generation(facts):
    row, reading = facts.readings[-1]
    later = reading._replace(account=reading.account._replace(generation=reading.account.generation + 1))
    facts.readings += [Seen(row | {"client": "planted"}, one) for one in (later, reading)]


@caught_by("both_halves")
def a_credit_read_and_then_not_its_debit(facts):
    """Two true readings: the payee's last, and then the payer's first."""
    oldest = {seen.proof.account.account: seen for seen in reversed(facts.readings)}
    newest = {seen.proof.account.account: seen for seen in facts.readings}
    transfer = first(
        facts.receipts[len(facts.receipts) // 2 :],
        lambda seen: (
            seen.proof.settlement.outcome == PAID
            and seen.proof.transfer.payer != seen.proof.transfer.payee
            and oldest[seen.proof.transfer.payer].proof.at.header.time < anchored(seen.proof).time < seen.row["at"]
        ),
    ).proof.transfer
    row = newest[transfer.payee].row | {"client": "planted", "own_token": False}
    facts.readings += [Seen(row, newest[transfer.payee].proof), Seen(row, oldest[transfer.payer].proof)]


def change_rows(facts, kind, **changes):
    facts.rows[kind] = [row | changes for row in facts.rows[kind]]


@caught_by("old_owner_not_needed")
def a_move_that_never_settles(facts):
    change_rows(facts, "old-owner-down", unsettled=[ZERO.hex()])


@caught_by("old_owner_not_needed")
def an_old_token_that_needs_the_old_owner(facts):
    facts.readings = [seen for seen in facts.readings if seen.row["client"] != "veteran-with-own-token"]


@caught_by("retirements")
def a_receipt_outside_the_recorded_history(facts):
    retired = facts.rows["history-proof"][0]["shard"]
    row, receipt = first(
        facts.receipts, lambda seen: seen.proof.certified.header.shard == retired and "proof" not in seen.row
    )
    rival = receipt.certified._replace(header=anchored(receipt)._replace(hash=ZERO))
    facts.receipts.append(Seen(row, receipt._replace(certified=rival, ancestor=None)))


@caught_by("retirements")
def a_history_that_the_archive_cannot_prove(facts):
    facts.rows["history-proof"][0] = facts.rows["history-proof"][0] | {"status": 409}


@caught_by("retirements")
def a_retirement_notice_rewritten(facts):
    row, directory = facts.directories[-1]
    rewritten = directory._replace(retired=tuple(notice._replace(root=ZERO) for notice in directory.retired))
    facts.directories = [Seen(row, rewritten), *facts.directories]


@caught_by("archive_after_retirement")
def an_archive_that_missed_the_last_blocks(facts):
    lost = facts.rows["retired-behind-archive"][0]["transfers"][0]
    facts.receipts = [seen for seen in facts.receipts if seen.row.get("id") != lost]


@caught_by("stolen_retired_keys")
def a_forgery_with_retired_keys_accepted(facts):
    change_rows(facts, "verify-retired", code=0)


@caught_by("stolen_retired_keys")
def a_true_receipt_of_a_retired_shard_refused(facts):
    change_rows(facts, "verify-retired", code=5)


@caught_by("progress", "reads_go_on", steered=True)
def a_shard_frozen_after_its_clocks_were_ahead(facts):
    fault = first(facts.rows["fault"], lambda row: row["fault"].endswith("ahead") and row["expect"] == "progress")
    facts.rows["fault"] = [fault]
    facts.receipts = [seen for seen in facts.receipts if seen.row["at"] < fault["began"]]
    facts.readings = [seen for seen in facts.readings if seen.row["at"] < fault["began"]]


@caught_by("one_outcome", steered=True)
def a_transfer_run_again_under_wrong_clocks(facts):
    seen = first(facts.receipts, lambda seen: anchored(seen.proof).time > facts.time_of("end"))
    facts.receipts.append(resettled(seen, height=seen.proof.settlement.height + 1))


@caught_by("read_your_writes", "read_values", steered=True)
def a_stale_read_just_before_clocks_go_back(facts):
    """The movements of that minute are dated less exactly. A balance without the credit just paid must show even so."""
    began = first(facts.rows["wrong-clocks"], lambda row: row["offset"] < 0 and row["shard"] != "gov")["began"]
    histories = Histories(facts)
    for events in by_client(facts):
        for (_, paid), (row, read) in zip(events, events[1:]):
            if began - 30 * 10**6 < row["at"] < began and isinstance(paid, Receipt) and not isinstance(read, Receipt):
                payee = read.account.account
                if paid.settlement.outcome == PAID and paid.transfer.payer != paid.transfer.payee == payee:
                    before = histories.balances[payee][histories.after[payee, paid.transfer.id] - 1]
                    if histories.balances[payee].count(before) == 1:
                        stale = read._replace(account=read.account._replace(page=((payee, before),)))
                        facts.readings = [Seen(row, stale)]
                        return


def a_setback_after_a_stall(facts):
    """Makes a debit under clocks that are behind one that was first sent long before, and that shows a minute early.

    Returns two true readings of its account from that minute, with a movement between them. The client of the later
    one had a receipt for that movement. Only that reading stays in the record, and the checks must accept it.
    """
    dating, histories, minute = Dating(facts), Histories(facts), 60 * 10**6
    readings, paid_before = defaultdict(list), {}
    for seen in facts.readings:
        readings[seen.proof.account.account].append(seen)
    for events in by_client(facts):
        for (_, paid), (row, _) in zip(events, events[1:]):
            if isinstance(paid, Receipt):
                paid_before[row["line"]] = paid.transfer.id
    for account, feed in facts.feeds.items():
        for n, moved in enumerate(feed):
            after, _ = dating.executed[moved.id]
            if moved.kind != "debit" or not dating.ran_under_a_setback(moved.id):
                continue
            recent = [seen for seen in readings[account] if after - minute < seen.proof.at.header.time < after]
            for old, new in zip(recent, recent[1:]):
                known = histories.after.get((account, paid_before.get(new.row["line"])), 0)
                if max(histories.lengths(old.proof)) < known and balance_in(old.proof) != balance_in(new.proof):
                    sent = first(facts.sent, lambda sent, moved=moved: sent.valid and sent.transfer.id == moved.id)
                    facts.sent.append(sent._replace(row=sent.row | {"asked": after - 3 * minute}))
                    feed[n] = moved._replace(time=after - minute)
                    facts.readings, facts.rows["history"], facts.rows["command-read"] = [new], [], []
                    assert not [*CHECKS["read_values"](facts), *CHECKS["read_your_writes"](facts)]
                    return old, new
    raise LookupError("no debit under clocks that were behind")


@caught_by("read_your_writes", steered=True)
def an_old_reading_replayed_in_the_minute_that_a_late_debit_shows(facts):
    old, new = a_setback_after_a_stall(facts)
    facts.readings = [Seen(new.row, old.proof)]


@caught_by("read_values", "read_your_writes", steered=True)
def an_old_balance_in_the_minute_that_a_late_debit_shows(facts):
    old, (row, reading) = a_setback_after_a_stall(facts)
    facts.readings = [Seen(row, reading._replace(account=reading.account._replace(page=old.proof.account.page)))]


@caught_by("read_values", steered=True)
def a_debit_dated_early_just_before_clocks_go_back(facts):
    """Only a movement that was made under those clocks may show an earlier time."""
    began = first(facts.rows["wrong-clocks"], lambda row: row["offset"] < 0 and row["shard"] != "gov")["began"]
    histories = Histories(facts)
    for row, reading in reversed(facts.readings):
        if row["at"] < began:
            feed, n = facts.feeds[reading.account.account], max(histories.lengths(reading))
            if n < len(feed) and feed[n].kind == "debit" and feed[n].time < began - 10**6:
                feed[n] = feed[n]._replace(time=reading.at.header.time - 1)
                facts.readings = [Seen(row, reading)]
                return


@caught_by("status_tells", steered=True)
def a_frozen_shard_called_well(facts):
    change_rows(facts, "wrong-clocks", health={"said": "well", "code": 0})


@caught_by("forgers_replaced", steered=True)
def a_forger_that_keeps_its_seat(facts):
    facts.verifier = copy.copy(facts.verifier)
    facts.verifier.lineages = {shard: lineage[:1] for shard, lineage in facts.verifier.lineages.items()}


@caught_by("forgers_replaced", steered=True)
def an_honest_validator_evicted_as_a_forger(facts):
    change_rows(facts, "forgers", forgers=[])


def plants_for(facts):
    return [(plant, names) for plant, names, steered in PLANTS if facts.rows["setup"][0]["steered"] or not steered]


def missed(good):
    """The plants that a check does not notice, and the checks that have no plant."""
    for name in CHECKS.keys() - {name for _, names, _ in PLANTS for name in names}:
        yield f"nothing is planted for {name}"
    for plant, names in plants_for(good):
        facts = copy.copy(good)
        facts.rows = defaultdict(list, {kind: list(rows) for kind, rows in good.rows.items()})
        facts.feeds = defaultdict(list, {account: list(feed) for account, feed in good.feeds.items()})
        facts.sent, facts.receipts, facts.readings, facts.refusals = (
            list(good.sent),
            list(good.receipts),
            list(good.readings),
            [],
        )
        plant(facts)
        for name in names:
            if next(CHECKS[name](facts), None) is None:
                yield f"{name} does not notice {plant.__name__}"
