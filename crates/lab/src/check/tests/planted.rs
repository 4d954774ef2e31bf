//! Each test plants one wrong in a true story. Where validators could have covered it up, they do.

use super::story::{Deed, Story, Told, certify};
use super::{EAST, WEST, assert_breaks, assert_passes, busy_morning, stage};
use crate::check::Promise::{Agreement, Finality, Money, OneOutcome, Reads};
use crate::record::Attempt;
use protocol::*;

fn last_slice(story: &mut Story, shard: ShardId) -> &mut Slice {
    let Some(Entry::Slice(slice)) = story.tip(shard).block.body.entries.last_mut() else { panic!("no slice") };
    slice
}

/// One fare within the east shard, in its last block.
fn with_local_fare() -> (Story, usize, [u64; 2]) {
    let (mut story, [payer, payee], _) = stage();
    let row = story.pay(payer, payee, 100);
    story.close();
    assert_passes(&story);
    (story, row, [payer, payee])
}

/// One fare from east to west, in the last block of each.
fn with_crossing_fare() -> (Story, usize, [u64; 2]) {
    let (mut story, [payer, _], [payee, _]) = stage();
    let row = story.pay(payer, payee, 100);
    story.close();
    assert_passes(&story);
    (story, row, [payer, payee])
}

/// Takes a fare out of its block, and gives the money back.
fn erase(story: &mut Story, row: usize, [payer, payee]: [u64; 2]) {
    story.block_of(row).block.body.entries.clear();
    story.block_of(row).settlements.clear();
    story.adjust_closing(payer, 100);
    story.adjust_closing(payee, -100);
}

mod finality {
    use super::*;

    #[test]
    fn a_lost_transfer() {
        let (mut story, row, wallets) = with_local_fare();
        erase(&mut story, row, wallets);
        story.collude();
        assert_breaks(&story, &[(Finality, &format!("request {row}: transfer")), (Finality, "is lost")]);
    }

    #[test]
    fn a_final_block_that_every_validator_forgot() {
        let (mut story, [payer, payee], _) = stage();
        let hashes = story.hashes.clone();
        story.pay(payer, payee, 100);
        story.blocks.pop();
        story.hashes = hashes;
        assert_breaks(&story, &[(Finality, "above all that honest validators hold"), (Finality, "is lost")]);
    }

    #[test]
    fn two_transfers_reordered() {
        let (mut story, [ann, bob], [cat, _]) = stage();
        let transfers = [story.sign(ann, cat, 5000), story.sign(bob, cat, 5000)];
        story.block(EAST, transfers.clone().map(Entry::Transfer));
        let [row, _] = transfers.map(|transfer| story.send(ann, Attempt::First, transfer));
        let logged = story.block_of(row);
        logged.block.body.entries.reverse();
        logged.settlements.reverse();
        (0..).zip(&mut logged.settlements).for_each(|(index, settlement)| settlement.position.index = index);
        story.collude();
        assert_breaks(&story, &[(Finality, "the final log gives declined as entry 1")]);
    }

    #[test]
    fn a_receipt_with_another_balance() {
        let (mut story, row, _) = with_local_fare();
        story.receipt(row).settlement.balance = Amount(901).into();
        assert_breaks(&story, &[(Finality, "(balance 901)")]);
    }

    #[test]
    fn the_receipt_of_another_transfer() {
        let (mut story, row, _) = with_local_fare();
        *story.receipt(row) = story.receipt(0).clone();
        assert_breaks(&story, &[(Finality, "took the receipt of")]);
    }

    #[test]
    fn short_certificates() {
        let short: [(Kind, &[usize]); 7] = [
            (Kind::Vote, &[0, 1, 2, 3, 4, 5]),
            (Kind::Vote, &[0, 1, 2, 3, 4]),
            (Kind::Commit, &[0, 1, 2, 3]),
            (Kind::Open, &[0, 1, 2, 3, 4, 5, 6]),
            (Kind::Propose, &[0, 1, 2, 3, 4, 5, 6]),
            (Kind::Vote, &[0, 1, 2, 3, 4, 5, 5]),
            (Kind::Commit, &[0, 1, 2, 3, 0]),
        ];
        for (kind, seats) in short {
            let (mut story, row, _) = with_local_fare();
            let certified = &mut story.receipt(row).anchor.certified;
            certified.certificate = certify(&certified.header, kind, seats.iter().copied());
            assert_breaks(&story, &[(Finality, &format!("request {row}: its header is not final"))]);
        }
    }

    #[test]
    fn a_short_certificate_beside_a_good_one_for_the_same_block() {
        let (mut story, row, _) = with_local_fare();
        let again = story.resend(row);
        story.receipt(again).anchor.certified.certificate.signatures.pop();
        assert_breaks(&story, &[(Finality, &format!("request {again}: its header is not final"))]);
    }

    #[test]
    fn a_forged_signature() {
        let (mut story, row, _) = with_local_fare();
        let signatures = &mut story.receipt(row).anchor.certified.certificate.signatures;
        signatures[4].1 = signatures[3].1;
        assert_breaks(&story, &[(Finality, "a signature that does not match")]);
    }

    #[test]
    fn the_certificate_of_another_block() {
        let (mut story, row, _) = with_local_fare();
        story.receipt(row).anchor.certified.certificate = story.receipt(0).anchor.certified.certificate.clone();
        assert_breaks(&story, &[(Finality, "for another block")]);
    }

    #[test]
    fn the_anchor_of_another_block() {
        let (mut story, row, _) = with_local_fare();
        story.receipt(row).anchor = story.receipt(0).anchor.clone();
        assert_breaks(&story, &[(Finality, "not the one it names")]);
    }

    #[test]
    fn an_ancestor_without_a_proof() {
        let mut story = busy_morning();
        let row = story.resend(0);
        story.receipt(row).anchor.ancestor.as_mut().unwrap().1.outside[0] = Hash::ZERO;
        assert_breaks(&story, &[(Finality, "not in the history")]);
    }

    #[test]
    fn a_retired_key_in_the_next_epoch() {
        let (mut story, shard, standby) = (busy_morning(), ShardId::GOVERNANCE, SecretKey::derived("standby", 0));
        story.end_epoch(shard);
        let mut next = story.chain(shard).committee().clone();
        next.members[0].key = standby.public();
        story.tip(shard).block.header.successor = Some(next.hash());
        story.new_committees.push(next.clone());
        story.block(shard, []);
        story.tip(shard).block.header.signers = next.signers();
        story.collude();
        assert_breaks(&story, &[(Finality, "a signature that does not match")]);

        let certificate = &mut story.tip(shard).certificate;
        certificate.signatures[0].1 = certificate.statement.sign(&next.scope, &standby).signature;
        assert_passes(&story);
    }

    #[test]
    fn a_log_that_ends_on_a_lock() {
        let mut story = busy_morning();
        let tip = story.tip(WEST);
        tip.certificate = certify(&tip.block.header, Kind::Vote, 0..5);
        assert_breaks(&story, &[(Finality, "5 signers of Vote")]);
    }
}

mod agreement {
    use super::*;

    #[test]
    fn an_honest_validator_on_a_fork() {
        let mut story = busy_morning();
        story.hashes.get_mut(&(EAST, Seat::new(2))).unwrap()[1] = Hash::ZERO;
        assert_breaks(&story, &[(Agreement, "block 2 of shard 0: validator")]);
    }

    #[test]
    fn honest_validators_that_part_above_the_copy() {
        let mut story = busy_morning();
        (0..2).for_each(|seat| story.hashes.get_mut(&(WEST, Seat::new(seat))).unwrap().push(Hash([seat as u8; 32])));
        assert_breaks(&story, &[(Agreement, "another honest validator")]);
    }

    #[test]
    fn a_fork_whose_other_side_only_the_client_saw() {
        let (mut story, row, wallets) = with_local_fare();
        let seen = story.receipt(row).clone();
        erase(&mut story, row, wallets);
        story.collude();
        *story.receipt(row) = seen;
        assert_breaks(&story, &[(Agreement, "is not the final log's"), (Finality, "is lost")]);
    }

    #[test]
    fn two_final_blocks_at_one_height() {
        let mut story = busy_morning();
        let mut rival = story.tip(WEST).clone();
        rival.block.header.time.0 += 1;
        rival.certificate = certify(&rival.block.header, Kind::Vote, 0..7);
        story.blocks.push(rival);
        assert_breaks(&story, &[(Agreement, "were served as final")]);
    }

    #[test]
    fn a_log_that_is_not_a_chain() {
        let mut story = busy_morning();
        story.block(ShardId::GOVERNANCE, []);
        let tip = story.tip(ShardId::GOVERNANCE);
        tip.block.header.parent = Hash::ZERO;
        tip.certificate = certify(&tip.block.header, Kind::Vote, 0..7);
        assert_breaks(&story, &[(Agreement, "is not the final block before it")]);
    }

    #[test]
    fn a_body_under_another_header() {
        let mut story = busy_morning();
        story.tip(WEST).block.body.proposer = Seat::new(5);
        assert_breaks(&story, &[(Agreement, "not those that its header names")]);
    }

    #[test]
    fn a_block_of_an_epoch_that_had_ended() {
        let mut story = busy_morning();
        story.block(EAST, []);
        story.tip(EAST).block.header.epoch = Epoch(0);
        story.collude();
        assert_breaks(&story, &[(Agreement, "epoch 0, in epoch 1")]);
    }

    #[test]
    fn time_that_goes_back() {
        let mut story = busy_morning();
        story.block(EAST, []);
        story.tip(EAST).block.header.time = fixtures::START;
        story.collude();
        assert_breaks(&story, &[(Agreement, "before its parent's")]);
    }
}

mod money {
    use super::*;

    #[test]
    fn a_slice_that_is_applied_twice() {
        let (mut story, _, [_, payee]) = with_crossing_fare();
        let again = Entry::Slice(Box::new(last_slice(&mut story, WEST).clone()));
        story.tip(WEST).block.body.entries.push(again);
        story.collude();
        assert_passes(&story);

        story.adjust_closing(payee, 100);
        let account = format!("account {}", fixtures::address(payee));
        assert_breaks(&story, &[(Money, &account), (Money, "the replay has 1100"), (Money, "come to 40100")]);
    }

    #[test]
    fn one_debit_credited_at_two_positions() {
        let (mut story, _, [_, payee]) = with_crossing_fare();
        last_slice(&mut story, WEST).entries.extend_from_within(..);
        story.adjust_closing(payee, 100);
        story.collude();
        assert_breaks(&story, &[(Money, "without a debit"), (Money, "the supply")]);
    }

    #[test]
    fn a_credit_without_a_debit() {
        let (mut story, row, wallets @ [_, payee]) = with_crossing_fare();
        erase(&mut story, row, wallets);
        story.adjust_closing(payee, 100);
        story.requests.truncate(row);
        story.collude();
        assert_breaks(&story, &[(Money, "from shard 0 to 1: 100 was credited"), (Money, "the supply")]);
    }

    #[test]
    fn a_credit_to_another_payee_although_the_supply_is_right() {
        let (mut story, _, [_, payee]) = with_crossing_fare();
        let [_, thief] = story.wallets(WEST);
        let stolen = Credit { payee: fixtures::address(thief), amount: Amount(100) };
        last_slice(&mut story, WEST).entries = vec![StreamEntry::Credit(stolen)];
        story.adjust_closing(payee, -100);
        story.adjust_closing(thief, 100);
        story.collude();
        assert_breaks(&story, &[(Money, "to another payee")]);
        assert_eq!(story.verdict().violation_count, 1);
    }

    #[test]
    fn a_credit_that_never_lands() {
        let (mut story, [payer, _], [payee, _]) = stage();
        story.pay(payer, payee, 100);
        story.audit();
        assert_breaks(&story, &[(Money, "never credited")]);
    }

    #[test]
    fn a_credit_passed_over() {
        let (mut story, ..) = with_crossing_fare();
        last_slice(&mut story, WEST).entries_proof.start += 1;
        story.collude();
        assert_breaks(&story, &[(Money, "passes over it")]);
    }

    #[test]
    fn a_credit_before_its_debit_was_final() {
        let (mut story, ..) = with_crossing_fare();
        last_slice(&mut story, WEST).source.header.height.0 -= 1;
        story.collude();
        assert_breaks(&story, &[(Money, "before its debit")]);
    }

    #[test]
    fn a_credit_on_the_word_of_a_lock() {
        let (mut story, ..) = with_crossing_fare();
        let source = &mut last_slice(&mut story, WEST).source;
        source.signatures = certify(&source.header, Kind::Vote, 0..6).signatures;
        assert_breaks(&story, &[(Money, "does not match"), (Agreement, "not those that its header names")]);
    }

    #[test]
    fn a_credit_on_the_word_of_four() {
        let (mut story, ..) = with_crossing_fare();
        last_slice(&mut story, WEST).source.signatures.pop();
        assert_breaks(&story, &[(Money, "4 have attested"), (Agreement, "not those that its header names")]);
    }

    #[test]
    fn money_moved_without_a_transfer() {
        let (mut story, [ann, bob], _) = stage();
        story.adjust_closing(ann, -1);
        story.adjust_closing(bob, 1);
        assert_breaks(&story, &[(Money, "showed 999"), (Money, "showed 1001")]);
    }

    #[test]
    fn an_overdraft_that_all_seven_certify() {
        let (mut story, [payer, payee], _) = stage();
        let row = story.pay(payer, payee, 1001);
        story.close();
        let outcome = Outcome::Paid(CreditRoute { shard: EAST, position: None, generation: Generation(1) });
        let paid = Settlement { outcome, balance: Amount::ZERO.into(), ..story.receipt(row).settlement };
        story.receipt(row).settlement = paid;
        story.block_of(row).settlements = vec![paid];
        story.collude();
        assert_breaks(&story, &[(Money, "certifies other outcomes"), (Finality, "the final log gives declined")]);
    }

    #[test]
    fn a_transfer_that_its_payer_did_not_sign() {
        let (mut story, row, _) = with_local_fare();
        let forged = SignedTransfer { signature: story.sent(0).signature, ..story.sent(row) };
        let signature = story.sent(row).signature;
        reseal(&mut story.block_of(row).settlements[0], &signature, &forged.signature);
        reseal(&mut story.receipt(row).settlement, &signature, &forged.signature);
        story.block_of(row).block.body.entries = vec![Entry::Transfer(forged)];
        story.collude();
        assert_breaks(&story, &[(Money, "not signed by its payer")]);
    }

    #[test]
    fn a_transfer_run_by_a_shard_that_does_not_hold_its_payer() {
        let (mut story, _, [payer, payee]) = stage();
        let transfer = story.sign(payer, payee, 5000);
        story.tip(EAST).block.body.entries.push(Entry::Transfer(transfer));
        story.collude();
        assert_breaks(&story, &[(Money, "spends from an account of shard 1"), (OneOutcome, "no client sent")]);
    }

    #[test]
    fn an_audit_under_a_short_certificate() {
        let mut story = busy_morning();
        story.closing[9].0.certificate.signatures.pop();
        assert_breaks(&story, &[(Money, "its header is not final")]);
    }
}

mod reads {
    use super::*;

    /// Has `client` ask again, and get the very answer that another client got earlier.
    fn replay_answer(story: &mut Story, client: u64, earlier: usize) -> String {
        let row = story.request(client, story.requests[earlier].1.clone());
        story.close();
        format!("request {row}: client {client}")
    }

    #[test]
    fn a_read_without_the_readers_own_debit() {
        let (mut story, [payer, payee], _) = stage();
        let before = story.read(payee, payer);
        story.pay(payer, payee, 100);
        let request = replay_answer(&mut story, payer, before);
        assert_breaks(&story, &[(Reads, &request), (Reads, "without the transfer of")]);
    }

    #[test]
    fn a_read_without_the_credit_on_another_shard() {
        let (mut story, [payer, other], [payee, _]) = stage();
        story.pay(payer, payee, 100);
        let before = story.read(other, payee);
        story.close();
        assert_passes(&story);

        let request = replay_answer(&mut story, payer, before);
        assert_breaks(&story, &[(Reads, &request), (Reads, "without the credit of")]);
    }

    #[test]
    fn a_read_older_than_the_readers_last() {
        let (mut story, [payer, payee], [reader, _]) = stage();
        let before = story.read(reader, payee);
        story.pay(payer, payee, 100);
        story.read(reader, payee);
        let request = replay_answer(&mut story, reader, before);
        assert_breaks(&story, &[(Reads, &request)]);
    }

    #[test]
    fn a_read_without_the_debit_of_a_credit_that_the_reader_saw() {
        let (mut story, [payer, reader], [payee, _]) = stage();
        let before = story.read(reader, payer);
        story.pay(payer, payee, 100);
        story.close();
        story.read(reader, payee);
        let request = replay_answer(&mut story, reader, before);
        assert_breaks(&story, &[(Reads, &request)]);
    }

    #[test]
    fn an_old_balance_under_a_new_header() {
        let (mut story, [payer, payee], _) = stage();
        let before = story.read(payee, payer);
        story.pay(payer, payee, 100);
        let after = story.read(payer, payer);
        story.reading(after).account = story.reading(before).account.clone();
        story.close();
        assert_breaks(&story, &[(Reads, "showed 1000"), (Reads, "the replay has 900")]);
    }

    #[test]
    fn a_read_from_a_shard_that_does_not_hold_the_account() {
        let (mut story, [reader, _], [wallet, _]) = stage();
        let row = story.read(reader, wallet);
        story.reading(row).at = story.chain(EAST).final_header().unwrap().clone();
        assert_breaks(&story, &[(Reads, "did not hold that account")]);
    }

    #[test]
    fn a_read_under_a_short_certificate() {
        let (mut story, [reader, _], _) = stage();
        let row = story.read(reader, reader);
        story.reading(row).at.certificate.signatures.pop();
        assert_breaks(&story, &[(Reads, "its header is not final")]);
    }
}

mod one_outcome {
    use super::*;

    #[test]
    fn paid_and_then_declined() {
        let (mut story, row, _) = with_local_fare();
        let again = story.resend(row);
        story.receipt(again).settlement.outcome = Outcome::Declined;
        assert_breaks(&story, &[(OneOutcome, "has two receipts"), (Finality, "its receipt says declined")]);
    }

    #[test]
    fn a_resend_that_is_paid_again() {
        let (mut story, row, [payer, payee]) = with_local_fare();
        let again = story.pay(payer, payee, 100);
        story.close();
        let signature = story.sent(again).signature;
        story.requests.truncate(again);
        let (transfer, first) = (story.sent(row), story.receipt(row).settlement);
        let tip = story.tip(EAST);
        reseal(&mut tip.settlements[0], &signature, &transfer.signature);
        tip.block.body.entries = vec![Entry::Transfer(transfer)];
        tip.settlements[0] = Settlement { id: first.id, expiry: first.expiry, ..tip.settlements[0] };
        story.collude();
        assert_breaks(&story, &[(OneOutcome, "ran twice")]);
    }

    #[test]
    fn a_declined_transfer_that_no_client_sent() {
        let (mut story, ..) = with_local_fare();
        let [payer, payee] = story.wallets(EAST);
        let row = story.pay(payer, payee, u64::MAX);
        assert_eq!(story.receipt(row).settlement.outcome, protocol::Outcome::Declined);
        story.requests.truncate(row);
        story.close();
        assert_breaks(&story, &[(OneOutcome, "no client sent")]);
    }

    #[test]
    fn an_old_transfer_that_no_client_sent_is_excused_only_if_it_ran_before_the_record() {
        let (mut story, _, [payer, payee]) = with_local_fare();
        let (old, second) = (story.sign(payer, payee, 1), std::time::Duration::from_secs(1));
        story.time = old.transfer.expiry + 2 * second;
        story.execute(&old);
        story.close();
        story.setup.began = Some(old.transfer.expiry + second);
        assert_breaks(&story, &[(OneOutcome, "no client sent")]);
        story.setup.began = Some(story.time + second);
        crate::check::tests::assert_passes(&story);
    }

    #[test]
    fn a_transfer_that_no_client_sent() {
        let (mut story, row, _) = with_local_fare();
        story.requests.truncate(row);
        assert_breaks(&story, &[(OneOutcome, "no client sent")]);
    }

    #[test]
    fn a_valid_transfer_called_invalid() {
        let (mut story, [payer, payee], _) = stage();
        let valid = story.sign(payer, payee, 100);
        let forged = SignedTransfer { signature: story.sent(0).signature, ..story.sign(payer, payee, 100) };
        story.request(payer, Deed::Pay(Attempt::First, forged, Told::Invalid));
        assert_passes(&story);

        story.request(payer, Deed::Pay(Attempt::First, valid, Told::Invalid));
        assert_breaks(&story, &[(OneOutcome, "was called invalid")]);
    }

    #[test]
    fn an_invalid_transfer_that_ran() {
        let mut story = busy_morning();
        let is_invalid = |(_, deed): &(_, Deed)| matches!(deed, Deed::Pay(_, _, Told::Invalid));
        let invalid = story.sent(story.requests.iter().position(is_invalid).unwrap());
        story.tip(WEST).block.body.entries.push(Entry::Transfer(invalid));
        story.collude();
        let verdict = story.verdict();
        assert!(verdict.violations.iter().any(|it| it.promise == OneOutcome && it.seen.contains("amount is zero")));
    }

    #[test]
    fn a_transfer_to_a_payee_off_the_curve_that_ran() {
        let mut story = busy_morning();
        let is_invalid = |(_, deed): &(_, Deed)| matches!(deed, Deed::Pay(_, _, Told::Invalid));
        let mut burning = story.sent(story.requests.iter().position(is_invalid).unwrap());
        burning.transfer.amount = Amount(1);
        burning.transfer.payee.0.0 = std::array::from_fn(|at| if at == 0 { 2 } else { 0 });
        story.tip(WEST).block.body.entries.push(Entry::Transfer(burning));
        story.collude();
        let verdict = story.verdict();
        assert!(verdict.violations.iter().any(|it| it.promise == OneOutcome && it.seen.contains("off the curve")));
    }

    #[test]
    fn a_transfer_that_ran_past_its_grace() {
        let (mut story, [payer, payee], _) = stage();
        let late = story.sign(payer, payee, 100);
        story.time += DEFAULT_LIFETIME;
        story.execute(&late);
        story.send(payer, Attempt::First, late);
        story.tip(EAST).block.header.time += GRACE;
        story.collude();
        assert_breaks(&story, &[(OneOutcome, "outside the time in which it is remembered")]);
    }

    #[test]
    fn a_pay_that_is_still_unknown_within_its_grace() {
        let (mut story, [payer, payee], _) = stage();
        let transfer = story.sign(payer, payee, 100);
        let row = story.request(payer, Deed::Pay(Attempt::First, transfer.clone(), Told::Unknown));
        story.time += DEFAULT_LIFETIME + GRACE;
        story.request(payer, Deed::Pay(Attempt::Closing, transfer, Told::Unknown));
        assert_breaks(&story, &[(OneOutcome, &format!("request {row}: transfer")), (OneOutcome, "still unknown")]);
    }
}

/// V1: as colluders must, who put another signature in a block.
fn reseal(settlement: &mut protocol::Settlement, old: &protocol::Signature, new: &protocol::Signature) {
    settlement.balance = protocol::PayerBalance::sealed(settlement.balance.open(old).unwrap(), &protocol::Pad::of(new));
}
