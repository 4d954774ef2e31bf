//! X5: a standby's attestation, a preview and a report each keep a seating going. None may give old keys a way in.

use crate::gate::address;
use crate::network::{A, B, GOV, Network, Setting, millis, secs, standby};
use chain::{Draft, Rejected};
use protocol::merkle::Log;
use protocol::wire::{Membership, PeerMessage, Relay};
use protocol::*;
use validator::Input;

fn quiet(standbys: u64) -> Network {
    let mut network = Network::start(Setting::paused(2, standbys));
    network.is_quiet = true;
    network.wait(secs(3));
    network
}

/// Hands the test a draft of A's next block.
fn with_draft(network: &Network, test: impl FnOnce(&mut Draft)) {
    let chain = network.foremost(A).chain();
    test(&mut chain.draft(chain.tip(), chain.tip().time(), Seat::new(0)));
}

/// The standby of that number is to have that seat of the first committee.
fn swap(shard: ShardId, seat: usize, number: u64) -> Swap {
    Swap { leaving: fixtures::committee(shard).keys()[seat], standby: standby(number).1.key }
}

fn set_aside(shard: ShardId, keys: Swap) -> StreamEntry {
    StreamEntry::Order(Box::new(Order::SetAside { shard, keys, decision: 1, attempt: 0 }))
}

fn credit() -> StreamEntry {
    StreamEntry::Credit(Credit { payee: address(0), amount: Amount(1) })
}

/// Entries that the sender never sent to A, from `start` on. Its first committee has made those `swaps`. Nobody has attested it yet.
fn invented(network: &Network, sender: ShardId, start: u64, entries: Vec<StreamEntry>, swaps: &[Swap]) -> Slice {
    invented_for(network, (sender, A), start, entries, swaps)
}

fn invented_for(
    network: &Network,
    (sender, to): (ShardId, ShardId),
    start: u64,
    entries: Vec<StreamEntry>,
    swaps: &[Swap],
) -> Slice {
    let model = network.foremost(sender).chain().slice(to, 0, Epoch(0)).unwrap();
    let stream: Log = (0..start).map(|_| Hash::ZERO).chain(entries.iter().map(StreamEntry::hash)).collect();
    let end = start + entries.len() as u64;
    let link = Link { counts: StreamCounts { sent: end, received: 0 }, stream: stream.root(), ..model.link };
    let links: Log = [link.hash()].into_iter().collect();
    let (mut sitting, mut successions) = (fixtures::committee(sender), Vec::new());
    let header_of = |it: &Committee, successor| {
        let (epoch, signers, links) = (it.epoch, it.signers(), links.root());
        Header { epoch, signers, links, successor, ..model.source.header.clone() }
    };
    for it in swaps {
        let mut next = Committee { epoch: sitting.epoch.next(), ..sitting.clone() };
        next.members[sitting.seat_of(&it.leaving).unwrap().index()].key = it.standby;
        successions
            .push(Succession { end: commit(header_of(&sitting, Some(next.hash())), 2..SEATS), next: next.clone() });
        sitting = next;
    }
    let (link_proof, entries_proof) = (links.prove(0..1, 1), stream.prove(start..end, end));
    Slice {
        successions,
        source: fixtures::attest(&header_of(&sitting, None)),
        link,
        link_proof,
        entries,
        entries_proof,
    }
}

/// Under the first keys of those seats.
fn commit(header: Header, seats: impl IntoIterator<Item = usize>) -> FinalHeader {
    let statement = Statement { kind: Kind::Commit, epoch: header.epoch, view: View(0), block: header.id() };
    FinalHeader { certificate: fixtures::certify(header.shard, statement, seats), header }
}

/// By the first keys of those seats, and perhaps by a standby.
fn attested(mut slice: Slice, seats: &[usize], by_standby: Option<u64>) -> Box<Slice> {
    let shard = slice.sender();
    let digest = slice.source.attestation().digest(&fixtures::committee(shard).scope);
    let sign = |&seat| (Seat::new(seat), fixtures::validator_key(shard, Seat::new(seat)).sign(&digest));
    slice.source.signatures = seats.iter().map(sign).collect();
    slice.source.standby = by_standby.map(|number| standby(number).0).map(|key| (key.public(), key.sign(&digest)));
    Box::new(slice)
}

#[test]
fn a_key_that_is_set_aside_counts_only_beside_its_own_standby_and_four_others() {
    let network = quiet(2);
    with_draft(&network, |draft| {
        let order = invented(&network, GOV, draft.counts(GOV).received, vec![set_aside(GOV, swap(GOV, 0, 0))], &[]);
        draft.add(Entry::Slice(Box::new(order)), &Zip215).unwrap();
        let slice = invented(&network, GOV, draft.counts(GOV).received, vec![credit()], &[]);
        let by = |seats: &[usize], standby| attested(slice.clone(), seats, standby);
        let mut forged = by(&[0, 1, 2, 3, 4], Some(1));
        forged.source.standby.as_mut().unwrap().0 = standby(0).1.key;
        let mut add = |slice| draft.add(Entry::Slice(slice), &Zip215);
        assert_eq!(add(by(&[0, 1, 2, 3, 4], None)), Err(Rejected::AwaitsGovernance));
        assert_eq!(add(by(&[0, 1, 2, 3, 4], Some(1))), Err(Rejected::AwaitsGovernance));
        assert_eq!(add(forged), Err(Invalid::BadSignature.into()));
        assert_eq!(add(by(&[1, 2, 3, 4], Some(0))), Err(Invalid::NoQuorum.into()));
        assert_eq!(add(by(&[0, 1, 2, 3, 4], Some(0))), Ok(()));
    });
}

/// Not by six others, not beside the standby, and not after the very succession that is due.
#[test]
fn a_shard_takes_nothing_from_a_ledger_shard_whose_key_it_has_set_aside() {
    let network = quiet(2);
    with_draft(&network, |draft| {
        let (start, cursor, due) = (draft.counts(GOV).received, draft.counts(B).received, swap(B, 2, 0));
        let mut add = |entry| draft.add(entry, &Zip215);
        let order = |start, entry| Entry::Slice(Box::new(invented(&network, GOV, start, vec![entry], &[])));
        add(order(start, set_aside(B, due))).unwrap();
        let slice = invented(&network, B, cursor, vec![credit()], &[]);
        let by = |seats: &[usize], standby| Entry::Slice(attested(slice.clone(), seats, standby));
        let successions = invented(&network, B, cursor, vec![], &[due, swap(B, 0, 9), swap(B, 1, 8)]).successions;
        let refused = [
            by(&[0, 1, 3, 4, 5, 6], None),
            by(&[0, 1, 2, 3, 4], Some(0)),
            credit_after(&network, B, cursor, &[due], 0),
            Entry::Successions(SuccessionPage { sender: B, successions }),
        ];
        refused.into_iter().for_each(|entry| assert_eq!(add(entry), Err(Rejected::AwaitsGovernance)));
        add(order(start + 1, StreamEntry::Order(Box::new(Order::CountAgain { shard: B })))).unwrap();
        assert_eq!(add(by(&[0, 1, 2, 3, 4], None)), Ok(()));
    });
}

#[test]
fn a_preview_sets_its_key_aside_and_applies_nothing_else() {
    let network = quiet(2);
    with_draft(&network, |draft| {
        let cursor = draft.counts(GOV).received;
        let slice = invented(&network, GOV, cursor, vec![credit(), set_aside(GOV, swap(GOV, 0, 0))], &[]);
        let by = |seats: &[usize]| attested(slice.clone(), seats, None);
        assert_eq!(draft.add(Entry::Preview(by(&[1, 2, 3])), &Zip215), Err(Invalid::NoQuorum.into()));
        assert_eq!(draft.add(Entry::Slice(by(&[1, 2, 3, 4])), &Zip215), Err(Invalid::NoQuorum.into()));
        assert_eq!(draft.add(Entry::Preview(by(&[1, 2, 3, 4])), &Zip215), Ok(()));
        assert_eq!(draft.counts(GOV).received, cursor);
        assert_eq!(draft.add(Entry::Preview(by(&[1, 2, 3, 4])), &Zip215), Err(Rejected::Stale));
        assert_eq!(draft.add(Entry::Slice(by(&[0, 1, 2, 3, 4])), &Zip215), Err(Rejected::AwaitsGovernance));

        // An earlier order, which the stream brings only now, must not take its place.
        let earlier = invented(&network, GOV, cursor, vec![set_aside(GOV, swap(GOV, 6, 1))], &[]);
        draft.add(Entry::Slice(attested(earlier, &[1, 2, 3, 4, 5], None)), &Zip215).unwrap();
        let later = attested(invented(&network, GOV, cursor + 1, vec![credit()], &[]), &[0, 1, 2, 3, 4], None);
        assert_eq!(draft.add(Entry::Slice(later), &Zip215), Err(Rejected::AwaitsGovernance));
    });
}

#[test]
fn no_preview_counts_by_a_committee_whose_key_may_have_left_or_puts_a_shard_three_keys_behind() {
    let network = quiet(3);
    with_draft(&network, |draft| {
        let (cursor, swaps) = (draft.counts(GOV).received, [0, 1, 2].map(|it| swap(GOV, it, it as u64)));
        let mut preview = |number: usize, made: usize| {
            let slice = invented(&network, GOV, cursor, vec![set_aside(GOV, swaps[number])], &swaps[..made]);
            draft.add(Entry::Preview(attested(slice, &[3, 4, 5, 6], None)), &Zip215)
        };
        assert_eq!(preview(0, 0), Ok(()));
        assert_eq!(preview(1, 0), Err(Rejected::Stale));
        assert_eq!(preview(1, 1), Ok(()));
        assert_eq!(preview(2, 2), Err(Rejected::Stale));
    });
}

/// A is kept from the true order. A false preview has the right number, and other keys.
#[test]
fn a_confirmation_for_other_keys_lets_no_key_leave() {
    let mut network = quiet(2);
    let [deaf, first] = [A, GOV].map(|shard| network.committee(shard).keys());
    network.meddle(move |from, to, it| {
        !(first.contains(&from) && deaf.contains(&to) && matches!(it, PeerMessage::Relay(_)))
    });
    let decision = network.order(Action::Replace { validator: first[0], standby: Some(standby(0).1.key) });
    network.until("B has heard", |it| it.state().seatings()[0].aware.as_ref().is_some_and(|it| it.contains(&B)));
    let order = Order::SetAside { shard: GOV, keys: swap(GOV, 1, 1), decision, attempt: 0 };
    let counts = network.foremost(A).chain().tip().counts(GOV);
    let slice = invented(&network, GOV, counts.received, vec![StreamEntry::Order(Box::new(order))], &[]);
    let preview = PeerMessage::Relay(Relay::Preview(attested(slice, &[3, 4, 5, 6], None)));
    network.give(network.leader(A), Input::Message(first[6], preview), millis(1));
    network.until("A's answer arrives", |it| it.foremost(GOV).chain().tip().counts(A).received > counts.sent);
    network.wait(secs(3));
    assert_eq!(network.committee(GOV).keys(), first);
}

/// B is kept from the order. Some of it report that the seat has changed hands, and some sign a block to show it.
/// Rivals report the same keys, seated by another block.
#[test]
fn a_seating_ends_on_reports_only_if_three_agree_and_five_have_signed() {
    for (reporters, rivals, signers, ends) in
        [(4, 0, 4, false), (2, 0, 5, false), (3, 0, 5, true), (4, 2, 5, false), (5, 2, 5, true)]
    {
        let mut network = quiet(1);
        let [first, governance] = [B, GOV].map(|shard| network.committee(shard).keys());
        let is_seat = |it: &StreamEntry| matches!(it, StreamEntry::Order(it) if matches!(**it, Order::Seat { .. }));
        let model = network.foremost(B).chain().final_header().unwrap().header.clone();
        let seated_by = |block| {
            let mut next = Committee { epoch: Epoch(1), seated_by: Some(Hash([block; 32])), ..fixtures::committee(B) };
            next.members[0] = standby(0).1;
            let proof = commit(Header { epoch: next.epoch, signers: next.signers(), ..model.clone() }, 1..=signers);
            Seated { committee: next.hash(), members: next.keys(), seated_by: next.seated_by, proof }
        };
        let (seated, rival) = (seated_by(1), seated_by(2));
        let agreed = seated.committee;
        network.meddle(move |from, _, message| match message {
            PeerMessage::Relay(Relay::Slice(it)) => !(governance.contains(&from) && it.entries.iter().any(is_seat)),
            PeerMessage::Membership(Membership::Health(signed)) => {
                if let Some(seat) = (1..=reporters).find(|&seat| first[seat] == from)
                    && let Condition::Seated(observed) = &mut signed.health.condition
                {
                    observed.seated = Some(Box::new(if seat <= rivals { &rival } else { &seated }.clone()));
                    **signed =
                        signed.health.clone().sign(fixtures::NETWORK, &fixtures::validator_key(B, Seat::new(seat)));
                }
                true
            }
            _ => true,
        });
        network.order(Action::Replace { validator: first[0], standby: None });
        network.until("the seat is to change", |it| it.state().seatings().first().is_none_or(|it| it.ordered));
        network.wait(secs(10));
        assert_eq!(network.state().totals().seats_replaced == 1, ends, "{reporters} report, and {signers} sign");
        assert_eq!(network.state().directory().committees[B.slot()].hash() == agreed, ends);
    }
}

/// A hears only previews while a key leaves governance, and then the standby that took its seat. So the thief has both keys.
#[test]
fn a_standby_that_has_left_in_its_turn_vouches_for_no_key() {
    let mut network = quiet(3);
    let (deaf, first) = (network.committee(A).keys(), network.committee(GOV).keys());
    let of_b = network.committee(B).keys();
    network.meddle(move |from, to, message| {
        if let PeerMessage::Relay(relay) = message
            && let Relay::Slice(slice) = relay
            && deaf.contains(&to)
            && !of_b.contains(&from)
        {
            *relay = Relay::Preview(slice.clone());
        }
        true
    });
    let replace = |validator, number| Action::Replace { validator, standby: Some(standby(number).1.key) };
    for action in [replace(first[0], 0), replace(standby(0).1.key, 1)] {
        let decision = network.order(action);
        network.see_seated(decision);
    }
    let third = network.order(replace(first[1], 2));
    network.wait(secs(10));
    assert_eq!(network.state().seating_awaits(&network.state().seatings()[0]), Some(A));

    let live = network.foremost(A).chain();
    assert_eq!(live.tip().peer_committee(GOV).unwrap().keys(), first);
    let slice = invented(&network, GOV, live.tip().counts(GOV).received, vec![credit()], &[]);
    for chain in [live, &network.restore(&live.snapshot().unwrap())] {
        let mut draft = chain.draft(chain.tip(), chain.tip().time(), Seat::new(0));
        let forged = Entry::Slice(attested(slice.clone(), &[0, 1, 2, 3, 4], Some(0)));
        assert_eq!(draft.add(forged, &Zip215), Err(Rejected::AwaitsGovernance));
    }
    network.meddle(|_, _, _| true);
    network.see_through(third);
    network.audit();
}

/// A false credit. The committee to which those swaps lead attests it: its last four seats, and that standby in its new seat.
fn credit_after(network: &Network, sender: ShardId, cursor: u64, swaps: &[Swap], number: u64) -> Entry {
    let mut slice = attested(invented(network, sender, cursor, vec![credit()], swaps), &[3, 4, 5, 6], None);
    let (attesters, (key, member)) = (&slice.successions.last().unwrap().next, standby(number));
    let signature = key.sign(&slice.source.attestation().digest(&attesters.scope));
    slice.source.signatures.insert(0, (attesters.seat_of(&member.key).unwrap(), signature));
    Entry::Slice(slice)
}

/// The key has left. It signs a succession with two liars and two validators that were left behind, and seats a thief.
#[test]
fn a_key_that_is_set_aside_signs_no_succession_but_to_its_standby() {
    let network = quiet(2);
    with_draft(&network, |draft| {
        let order = invented(&network, GOV, draft.counts(GOV).received, vec![set_aside(GOV, swap(GOV, 2, 0))], &[]);
        draft.add(Entry::Slice(Box::new(order)), &Zip215).unwrap();
        let cursor = draft.counts(GOV).received;
        let mut add = |entry| draft.add(entry, &Zip215);
        for seat in [0, 2] {
            assert_eq!(
                add(credit_after(&network, GOV, cursor, &[swap(GOV, seat, 9)], 9)),
                Err(Rejected::AwaitsGovernance)
            );
        }
        let again = Swap { leaving: standby(8).1.key, standby: standby(7).1.key };
        let successions =
            invented(&network, GOV, cursor, vec![], &[swap(GOV, 0, 9), swap(GOV, 1, 8), again]).successions;
        assert_eq!(
            add(Entry::Successions(SuccessionPage { sender: GOV, successions })),
            Err(Rejected::AwaitsGovernance)
        );
        assert_eq!(add(credit_after(&network, GOV, cursor, &[swap(GOV, 2, 0)], 0)), Ok(()));
    });
}

/// The first key has left, and the second not yet. So the second standby may be misled besides two that sit.
/// A shard that has missed the first preview takes both from the second.
#[test]
fn two_keys_that_were_previewed_leave_only_in_that_order() {
    let network = quiet(2);
    for shown in [&[0, 1][..], &[1]] {
        with_draft(&network, |draft| {
            let (cursor, swaps) = (draft.counts(GOV).received, [0, 1].map(|it| swap(GOV, it, it as u64)));
            let mut add = |entry| draft.add(entry, &Zip215);
            for &number in shown {
                let slice = invented(&network, GOV, cursor, vec![set_aside(GOV, swaps[number])], &swaps[..number]);
                assert_eq!(add(Entry::Preview(attested(slice, &[3, 4, 5, 6], None))), Ok(()));
            }
            assert_eq!(add(credit_after(&network, GOV, cursor, &swaps[1..], 1)), Err(Rejected::AwaitsGovernance));
            assert_eq!(add(credit_after(&network, GOV, cursor, &swaps, 1)), Ok(()));
        });
    }
}

/// It would be three keys behind, or refuse the true successions for good.
#[test]
fn no_preview_counts_after_two_changes_that_were_missed_or_after_one_beside_another_key_that_is_set_aside() {
    let network = quiet(2);
    with_draft(&network, |draft| {
        let (cursor, first) = (draft.counts(GOV).received, swap(GOV, 0, 0));
        let mut preview = |keys, made: &[Swap]| {
            let slice = invented(&network, GOV, cursor, vec![set_aside(GOV, keys)], made);
            draft.add(Entry::Preview(attested(slice, &[3, 4, 5, 6], None)), &Zip215)
        };
        for second in [swap(GOV, 1, 1), Swap { leaving: first.standby, standby: standby(1).1.key }] {
            assert_eq!(preview(swap(GOV, 2, 2), &[first, second]), Err(Rejected::Stale));
        }
        assert_eq!(preview(first, &[]), Ok(()));
        assert_eq!(preview(swap(GOV, 2, 2), &[swap(GOV, 0, 9)]), Err(Rejected::Stale));
    });
}

/// A has set one key aside. That key leaves, and two more of which A has heard nothing.
#[test]
fn a_shard_that_was_left_out_after_it_set_a_key_aside_follows_the_true_successions() {
    for shard in [B, GOV] {
        let mut network = quiet(3);
        let (deaf, first) = (network.committee(A).keys(), network.committee(shard).keys());
        let replace = |seat: usize| Action::Replace { validator: first[seat], standby: None };
        let decision = network.order(replace(2));
        network.until("A has heard", |it| it.state().seatings()[0].aware.as_ref().is_some_and(|it| it.contains(&A)));
        network.meddle(move |from, to, _| deaf.contains(&from) == deaf.contains(&to));
        network.see_seated(decision);
        assert_eq!(network.foremost(A).chain().tip().peer_committee(shard).unwrap().keys(), first);
        network.order(Action::GoOnWithout { shard: A });
        [0, 1].into_iter().for_each(|seat| _ = network.carry_out(replace(seat)));
        network.meddle(|_, _, _| true);
        let last = network.committee(shard).keys();
        network.until("A follows", |it| it.foremost(A).chain().tip().peer_committee(shard).unwrap().keys() == last);
        network.audit();
    }
}

/// A thief holds five of B's seats, as it can after old keys of governance have given B orders (money-x26). It tells
/// governance who sits in A, in a shard that does not exist, or in B itself. A key that is seated and unseated is retired.
#[test]
fn a_shard_that_a_thief_has_taken_retires_no_key_of_another() {
    let ([of_a, of_b], thieves) =
        ([A, B].map(fixtures::committee), std::array::from_fn(|seat| standby(100 + seat as u64).1));
    let sits = |like: &Committee, epoch, members| Committee { epoch: Epoch(epoch), members, ..like.clone() };
    let nowhere = fixtures::committee(ShardId(9));
    for claims in [
        vec![sits(&of_b, 1, of_a.members.clone()), sits(&of_b, 2, of_b.members.clone())],
        vec![sits(&of_a, 1, thieves.clone())],
        vec![sits(&nowhere, 1, thieves.clone())],
    ] {
        let mut network = quiet(0);
        let cursor = network.foremost(GOV).chain().tip().counts(B).received;
        let confirm = |it| StreamEntry::Confirmation(Box::new(Confirmation::Sits(Box::new(it))));
        let slice = invented_for(&network, (B, GOV), cursor, claims.into_iter().map(confirm).collect(), &[]);
        let message = PeerMessage::Relay(Relay::Slice(attested(slice, &[2, 3, 4, 5, 6], None)));
        network.give(network.leader(GOV), Input::Message(of_b.keys()[6], message), millis(1));
        network.until("governance has taken it", |it| it.foremost(GOV).chain().tip().counts(B).received > cursor);
        network.wait(secs(10));
        assert_eq!(of_a.keys().map(|key| network.machines[&key].retired), [false; SEATS], "erased keys");
        assert!(network.state().directory().committees == network.genesis.directory.committees, "false seats");
    }
}
