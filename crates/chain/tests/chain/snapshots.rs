//! R3: a snapshot gives the whole final state or nothing.

use crate::heap::held_bytes;
use crate::network::*;
use protocol::fixtures::{self, START};
use protocol::*;
use ridgeline_chain::{BadSnapshot, Chain, Finalized, Rejected, Restore, Unpacked, Unsaved, Update};
use std::sync::Arc;

/// Shard A with something in every part of its state, and a transfer that it still remembers.
fn eventful() -> (Chain, Transfer) {
    let (mut a, mut b) = (open(A), open(B));
    a.commit((0..3).map(|nonce| pay((A, 0), (B, 0), 5, nonce)));
    a.commit([rejoin(&a, 4)]);
    b.commit([entry(&a.slice_for(&b)), pay((B, 1), (A, 4), 9, 0), rejoin(&b, 0)]);
    let fare = Transfer { expiry: seconds(120), ..transfer((A, 1), (B, 1), 7, 0) };
    a.run_until(seconds(100));
    a.commit([entry(&b.slice_for(&a)), signed(&fare)]);
    a.commit([]);
    assert_eq!((a.first_remembered(), a.backlog(), a.acknowledged(B).entries), (Height(10), 1, 3));
    (a, fare)
}

#[test]
fn a_restored_chain_is_the_same_and_goes_on_the_same() {
    let (mut a, fare) = eventful();
    let mut copy = restore(A, &parts(&a)).unwrap();
    assert_eq!(parts(&copy), parts(&a));
    assert_eq!((copy.origin(), copy.committee(), copy.tip().time()), (a.origin(), a.committee(), a.tip().time()));
    assert_eq!(copy.receipt(&fare), Some(a.receipt(&fare).unwrap()));
    assert_eq!(copy.rejection(signed(&fare)), Rejected::Duplicate);
    assert_eq!(copy.slice(B, 0, Epoch(0)), a.slice(B, 0, Epoch(0)));
    assert_eq!(copy.read(Some(&address((A, 4)))), a.read(Some(&address((A, 4)))));

    a.commit_at(seconds(200), [signed(&Transfer { expiry: seconds(200), ..fare })]);
    copy.adopt(copy.execute(copy.tip(), block(a.tip()), &Zip215).unwrap());
    assert_eq!(parts(&copy), parts(&a));
}

#[test]
fn changes_bring_a_copy_up_to_date_or_are_refused_whatever_bit_is_changed() {
    let (mut a, fare) = eventful();
    let (base, mut unsaved) = (restore(A, &parts(&a)).unwrap(), Unsaved::after(&a));
    for nonce in 0..2 {
        a.commit([signed(&Transfer { expiry: fare.expiry, ..transfer((A, 2), (A, 3), 7, nonce) })]);
        unsaved.add(&Finalized { blocks: vec![a.tip().clone()], abandoned: Vec::new() });
    }
    let changes = Vec::from_iter(unsaved.take(&a, Default::default()).unwrap().into_parts());
    let [preface, head, items] = &changes[..] else { panic!("{} parts", changes.len()) };
    let updated = |base: &Chain, items: &[u8]| {
        let restore = Restore::begin(genesis(), A, head, &AlreadyChecked)?;
        let mut update = Update::begin(&codec::decode(preface)?, restore);
        update.add(a.tip().id().height, Unpacked::new(items)?)?;
        update.apply(base.clone(), &|| ()).map(|it| parts(&it))
    };
    let expected = parts(&a);
    assert_eq!(updated(&base, items).unwrap(), expected);
    assert!(updated(&open(A), items).is_err());
    for at in 0..items.len() {
        let mut changed = items.clone();
        changed[at] ^= 1 << (at % 8);
        assert!(updated(&base, &changed).ok().is_none_or(|it| it == expected), "byte {at}");
    }
}

#[test]
fn a_snapshot_keeps_its_state_while_the_chain_moves_on() {
    let (mut a, fare) = eventful();
    let (snapshot, then) = (a.snapshot().unwrap(), parts(&a));
    a.commit_at(seconds(500), [signed(&Transfer { expiry: seconds(500), ..fare })]);

    let later = std::thread::spawn(move || Vec::from_iter((0..).map_while(|index| snapshot.part(index))));
    assert_eq!(later.join().unwrap(), then);
}

/// Whatever it still holds is in memory twice once the chain has moved on, and a slow disk takes a minute over it.
#[test]
fn a_snapshot_that_is_being_saved_lets_go_of_each_part_that_it_has_given() {
    let mut a = open(A);
    (0..4).for_each(|round| drop(a.commit_unsigned((0..2000).map(|n| transfer((A, 0), (A, 0), 1, round * 2000 + n)))));
    let (expected, mut saving) = (parts(&a), a.snapshot().unwrap().into_parts());
    drop(a);

    assert!(expected.len() > 4);
    assert_eq!(saving.next().as_ref(), Some(&expected[0]));
    for part in &expected[1..] {
        let before = held_bytes();
        assert_eq!(saving.next().as_ref(), Some(part));
        let freed = before - held_bytes();
        assert!(freed > part.len() as isize / 2, "a part of {} bytes freed {freed}", part.len());
    }
    assert_eq!(saving.next(), None);
}

#[test]
fn governance_is_restored_at_the_end_of_an_epoch() {
    let mut governance = open(ShardId::GOVERNANCE);
    governance.commit([rejoin(&governance, 0)]);
    let copy = restore(ShardId::GOVERNANCE, &parts(&governance)).unwrap();
    assert!(copy.tip().ends_epoch() && copy.origin() == copy.tip().id());
    assert_eq!(copy.child(copy.tip(), START, []).id(), governance.child(governance.tip(), START, []).id());
}

#[test]
fn another_shards_or_networks_snapshot_is_refused() {
    let parts = parts(&eventful().0);
    assert!(matches!(restore(B, &parts), Err(BadSnapshot::NotFinal(_))));
    assert!(matches!(restore(ShardId(9), &parts), Err(BadSnapshot::NotFinal(_))));

    let mut other = Genesis::clone(&genesis());
    other.directory.committees[A.slot()].members = fixtures::committee(B).members;
    assert!(matches!(Restore::begin(Arc::new(other), A, &parts[0], &Zip215), Err(BadSnapshot::NotFinal(_))));
}

#[test]
fn parts_count_only_whole_in_order_and_of_one_snapshot() {
    let mut a = open(A);
    (0..4).for_each(|round| drop(a.commit_unsigned((0..2000).map(|n| transfer((A, 0), (A, 0), 1, round * 2000 + n)))));
    let ours = parts(&a);
    assert!(ours.len() > 4 && ours.iter().all(|part| part.len() <= 257 << 10));
    a.commit([]);
    let later = parts(&a);

    let mut restoring = Restore::begin(genesis(), A, &ours[0], &Zip215).unwrap();
    for index in 1..ours.len() {
        assert_eq!(restoring.next_part(), Some(index as u32));
        let mut others = (1..ours.len()).filter(|&other| other != index);
        assert!(others.all(|other| matches!(restoring.add(&ours[other]), Err(BadSnapshot::OutOfOrder))));
        assert!(matches!(restoring.add(&ours[index][..100]), Err(BadSnapshot::Malformed(_))));
        assert!(matches!(restore(A, &ours[..index]), Err(BadSnapshot::Incomplete)));
        restoring.add(&ours[index]).unwrap();
    }
    assert_eq!(restoring.next_part(), None);
    assert_eq!(restoring.finish().unwrap().tip().id().height, Height(4));
    assert!(matches!(restore(A, &[&ours[..1], &later[1..]].concat()), Err(BadSnapshot::Mismatch("memory"))));
}

/// Remembers what it has verified, so that thousands of restores need not verify the same certificates again.
#[derive(Default)]
struct Remembering(std::sync::Mutex<std::collections::HashSet<Check>>);

impl Verifier for Remembering {
    fn all_valid(&self, checks: &[Check]) -> bool {
        let mut valid = self.0.lock().unwrap();
        checks.iter().all(|check| valid.contains(check) || Zip215.all_valid(&[*check]) && valid.insert(*check))
    }
}

/// Flips a bit in each byte in turn, unless it `skips` that by its part and its distances from the part's two ends.
fn assert_every_change_is_refused(chain: &Chain, skips: impl Fn(usize, usize, usize) -> bool) {
    let (honest, verifier) = (parts(chain), Remembering::default());
    let restore = |parts: &[Vec<u8>]| {
        let mut restore = Restore::begin(genesis(), chain.shard(), &parts[0], &verifier)?;
        parts[1..].iter().try_for_each(|part| restore.add(part))
    };
    restore(&honest).unwrap();
    let mut parts = honest.clone();
    for (part, bytes) in honest.iter().enumerate() {
        for at in (0..bytes.len()).filter(|&at| !skips(part, at, bytes.len() - at)) {
            parts[part][at] ^= 1 << (at % 8);
            assert!(restore(&parts).is_err(), "byte {at} of part {part}");
            parts[part][at] = bytes[at];
        }
    }
}

#[test]
fn a_ledgers_snapshot_is_refused_with_any_bit_changed() {
    // The middle of part 1 lists 8,192 buckets, nearly all empty. It is sampled; the ledger's own tests cover outlines.
    let is_outline = |part, at, to_end| part == 1 && at > 300 && to_end > 1200;
    assert_every_change_is_refused(&eventful().0, |part, at, to_end| is_outline(part, at, to_end) && at % 997 != 0);
}

#[test]
fn governances_snapshot_is_refused_with_any_bit_changed() {
    let mut governance = open(ShardId::GOVERNANCE);
    governance.commit([rejoin(&governance, 0)]);
    assert_every_change_is_refused(&governance, |_, _, _| false);
}

/// G5: what the standbys of a rescue start from, if no survivor holds a final certificate.
#[test]
fn a_chain_without_a_final_block_is_restored_and_goes_on_the_same() {
    for shard in [A, ShardId::GOVERNANCE] {
        let chain = open(shard);
        let copy = restore(shard, &parts(&chain)).unwrap();
        assert_eq!((copy.tip().id(), copy.final_header()), (genesis().origin(shard), None));
        assert_eq!(copy.child(copy.tip(), START, []).id(), chain.child(chain.tip(), START, []).id());
        assert!(Chain::stateless(genesis(), shard).snapshot().is_none());
    }
}

#[test]
fn a_snapshot_of_height_0_is_refused_with_any_bit_changed() {
    let is_outline = |part, at, to_end| part == 1 && at > 300 && to_end > 1200;
    assert_every_change_is_refused(&open(A), |part, at, to_end| is_outline(part, at, to_end) && at % 997 != 0);
    assert_every_change_is_refused(&open(ShardId::GOVERNANCE), |_, _, _| false);
}

/// No certificate vouches for it, so a liar can make one whose parts all agree with each other.
#[test]
fn a_snapshot_of_height_0_with_other_balances_than_the_genesis_fixes_is_refused() {
    let mut forged = Genesis::clone(&genesis());
    let balances = [(address((A, 0)), Amount(1 << 40))];
    let (file, opening) = ledger::opening::write(&forged.directory.placement, A, &balances).unwrap();
    forged.openings[usize::from(A.0)] = opening;
    let forged = Chain::from_genesis(Arc::new(forged), A, &file).unwrap();

    assert!(matches!(restore(A, &parts(&forged)), Err(BadSnapshot::Mismatch("roots"))));
    assert!(matches!(restore(B, &parts(&open(A))), Err(BadSnapshot::Mismatch("shard"))));
}

/// With the longest addresses, the successions alone are larger than a frame.
#[test]
fn a_snapshot_can_be_sent_after_thousands_of_changes_of_keys() {
    const GOV: ShardId = ShardId::GOVERNANCE;
    /// Commits the entry, and empty blocks until no order to change a seat is open.
    fn commit(chain: &mut Chain, make: impl FnOnce(&Chain, Time) -> Entry) {
        // Seven founders must report within the life of one report.
        let step_ms = if chain.committee().epoch < Epoch(6_500) { 1000 } else { 100 };
        let time = chain.tip().time() + std::time::Duration::from_millis(step_ms);
        let mut entry = Some(make(chain, time));
        while entry.is_some() || chain.governance().unwrap().seatings().iter().any(|seating| seating.ordered) {
            let mut draft = chain.draft(chain.tip(), time, Seat::new(3));
            entry.take().into_iter().for_each(|entry| draft.add(entry, &AlreadyChecked).unwrap());
            let executed = chain.insert(draft.finish());
            let epoch = chain.committee().epoch;
            let statement = Statement { kind: Kind::Commit, epoch, view: View(0), block: executed.id() };
            let signatures = Seat::all().take(QUORUM).map(|seat| (seat, *BLANK)).collect();
            chain.finalize(&Certificate { statement, signatures }.verify(chain.committee(), &AlreadyChecked).unwrap());
        }
    }
    static BLANK: std::sync::LazyLock<Signature> = std::sync::LazyLock::new(|| fixtures::wallet(0).sign(&Hash::ZERO));
    let order = |chain: &mut Chain, action| {
        commit(chain, |chain, time| {
            Entry::Command(fixtures::endorse(chain.governance().unwrap().draft(action, time)).into())
        });
    };
    let report = |chain: &mut Chain, validator, condition| {
        commit(chain, |_, time| {
            let health = Health {
                validator,
                process: fixtures::PROCESS,
                time,
                directory_version: fixtures::LATEST_VERSION,
                condition,
                testimony: None,
                rejoin: None,
            };
            Entry::Health(Box::new(SignedHealth { health, signature: *BLANK }))
        });
    };

    let mut chain = open(GOV);
    for shard in genesis().directory.shards().filter(|&shard| shard != GOV) {
        order(&mut chain, Action::GoOnWithout { shard });
    }
    for change in 0..6_500 {
        let (key, endpoint) = (SecretKey::derived("standby", change).public(), format!("{change:0>250}:7000"));
        order(&mut chain, Action::AddStandby { member: Member { key, endpoint }, site: None });
        report(&mut chain, key, Condition::Spare);
        let validator = chain.committee().key(Seat::new(change as usize % SEATS));
        order(&mut chain, Action::Replace { validator, standby: Some(key) });
        report(&mut chain, key, Condition::Following { caught_up: true });
    }
    assert_eq!(chain.committee().epoch, Epoch(6_500));
    assert!(codec::encoded_len(chain.lineage().since(Epoch(0))) > wire::MAX_FRAME_BYTES);

    // A shard that is added now has all of them in its warrant.
    for number in 0..SEATS as u64 {
        let key = SecretKey::derived("founder", number).public();
        let member = Member { key, endpoint: format!("founder-{number}.invalid:7000") };
        order(&mut chain, Action::AddStandby { member, site: None });
        report(&mut chain, key, Condition::Spare);
    }
    order(&mut chain, Action::AddShard { standbys: Vec::new() });
    let (warrant, mut committees) = (chain.bulletin().unwrap().warrant(|_| true).unwrap(), Committees::new(&genesis()));
    let added = Chain::founded(genesis(), committees.verify_warrant(warrant, &AlreadyChecked).unwrap());

    for chain in [&chain, &added] {
        let parts = parts(chain);
        let largest = parts.iter().map(Vec::len).max().unwrap();
        assert!(largest <= 1 << 20, "a part has {largest} bytes");
        let mut restore = Restore::begin(genesis(), chain.shard(), &parts[0], &AlreadyChecked).unwrap();
        assert!(restore.has_outgrown(open(A).lineage()));
        for part in &parts[1..] {
            assert!(!restore.has_outgrown(chain.lineage()), "a true snapshot is given up for its pages");
            restore.add_with(part, &AlreadyChecked).unwrap();
        }
        assert!(restore.finish().unwrap().lineage().since(Epoch(0)) == chain.lineage().since(Epoch(0)));
    }
    // A client has governance's successions by the time it asks for a warrant.
    let [for_a_client] = &added.introductions(Epoch(0), 64)[..] else { panic!() };
    assert!(codec::encoded_len(for_a_client) <= 1 << 20);
    committees.admit(for_a_client, &AlreadyChecked).unwrap();
    assert!(committees.lineage(added.shard()).unwrap().since(Epoch(0)) == added.lineage().since(Epoch(0)));

    // An archive takes only so many pages of a snapshot by old keys. This shard has one committee, and many pages.
    let mut pages = parts(&added).into_iter();
    let mut restore = Restore::begin(genesis(), added.shard(), &pages.next().unwrap(), &AlreadyChecked).unwrap();
    pages.take(committees.most_pages(added.shard())).for_each(|part| restore.add_with(&part, &AlreadyChecked).unwrap());
    assert!(!restore.is_paging(), "a true snapshot has more pages than an archive takes");

    // Until the last page is in, nothing is believed, and a liar cannot go on for ever.
    let (parts, known) = (parts(&chain), Directory::clone(chain.directory()));
    let begin = |known: &Directory| {
        let mut restore = Restore::begin(genesis(), GOV, &parts[0], &AlreadyChecked).unwrap();
        assert!(restore.require_present_keys(known).is_ok() && restore.streams().is_none());
        restore
    };
    let as_part = |index: u32, part: &[u8]| [&index.to_le_bytes(), &part[4..]].concat();
    assert!(matches!(begin(&known).add(&parts[1]), Err(BadSnapshot::NotFinal(Invalid::BadSignature))));
    assert!(matches!(begin(&known).add(&as_part(1, &parts[parts.len() - 1])), Err(BadSnapshot::OutOfOrder)));
    let mut repeated = begin(&known);
    repeated.add_with(&parts[1], &AlreadyChecked).unwrap();
    assert!(matches!(repeated.add_with(&as_part(2, &parts[1]), &AlreadyChecked), Err(BadSnapshot::NotFinal(_))));
    // By these directories, it is keys that have left which signed the pages: all but the first few, or only the last.
    for (epoch, most_taken) in [(100, 0), (6_501, parts.len() - 2)] {
        let mut other = known.clone();
        other.committees[GOV.slot()] = Committee { epoch: Epoch(epoch), ..fixtures::committee(GOV) };
        let mut restore = begin(&other);
        let verdict = parts[1..=1 + most_taken].iter().try_for_each(|part| restore.add_with(part, &AlreadyChecked));
        assert!(matches!(verdict, Err(BadSnapshot::NotFinal(Invalid::RetiredKeys(GOV)))), "{verdict:?}");
    }
}

/// M7. A shard has not listened while governance made more small changes than a slice holds, each padded to 128 bytes.
#[test]
fn a_backlog_of_padded_entries_is_cut_into_parts_and_slices_that_fit() {
    let (mut governance, mut a) = (open(ShardId::GOVERNANCE), open(A));
    let [lasting, key] = [100, 101].map(|number| SecretKey::derived("access", number).public());
    let grant = governance.governance().unwrap().draft(Action::GrantAccess { key: lasting }, START);
    governance.commit([Entry::Command(Box::new(fixtures::endorse(grant)))]);
    for _ in 0..25 {
        let first = governance.governance().unwrap().draft(Action::Pause, START);
        let mut draft = governance.draft(governance.tip(), START, Seat::new(3));
        for step in 0..200 {
            let action = if step % 2 == 0 { Action::GrantAccess { key } } else { Action::RevokeAccess { key } };
            let command = Command { sequence: first.sequence + step, action, ..first.clone() };
            draft.add(Entry::Command(Box::new(fixtures::endorse(command))), &AlreadyChecked).unwrap();
        }
        let executed = draft.finish();
        governance.adopt(executed);
    }
    assert!(governance.tip().counts(A).sent > MAX_SLICE_ENTRIES as u64);

    let parts = parts(&governance);
    let longest = parts.iter().map(Vec::len).max().unwrap();
    assert!((MAX_SLICE_BYTES..MAX_SLICE_BYTES + 4096).contains(&longest), "{longest} bytes");
    let copy = restore(ShardId::GOVERNANCE, &parts).unwrap();
    while a.directory() != governance.directory() {
        let slice = copy.slice_for(&a);
        assert!(codec::encoded_len(&slice) < MAX_SLICE_BYTES + 4096);
        a.commit([entry(&slice)]);
    }
}
