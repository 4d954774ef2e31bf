//! N3: the blocks that an archive lacks outlast every disk that first held them.

use crate::stage::{Disk, SHARD, Shard, own_transfer};
use protocol::wire::{Archived, CatchUp, FinalRun, PartId, PeerMessage, Reply, Request, ValidatorState};
use protocol::{Block, Height, SEATS, SecretKey, Zip215, codec, fixtures};
use ridgeline_validator::{ClientId, Config, Input, Piece, Stored};
use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

fn archive() -> SecretKey {
    SecretKey::derived("archive", 0)
}

fn busy_shard() -> Shard {
    let mut shard = Shard::honest_with(Config { archives: vec![archive().public()], ..Config::default() });
    for number in 0..80 {
        shard.submit(&own_transfer(number), 0..SEATS);
        shard.wait(Duration::from_millis(100));
    }
    shard
}

/// It is told that the blocks are gone, as by three peers that are new themselves, and so takes a snapshot.
fn lose_disk(shard: &mut Shard, seat: usize, mut tamper: impl FnMut(usize, &mut CatchUp) -> bool + 'static) {
    let installed = shard.snapshots_installed;
    shard.kill(seat);
    shard.tamper(move |from, to, message| match message {
        PeerMessage::CatchUp(message) if to == seat => {
            if matches!(message, CatchUp::Final(run) if run.blocks[0].header.height == Height(1)) {
                *message = CatchUp::Gone;
            }
            if let CatchUp::Branch(blocks) = message {
                blocks.retain(|block| block.header.height > Height(1));
            }
            tamper(from, message).then_some(Duration::ZERO)
        }
        _ => Some(Duration::ZERO),
    });
    shard.restart(seat, Disk::default());
    shard.wait_until("it has rejoined", |shard| shard.status(seat).standing == ValidatorState::Active);
    assert!(shard.snapshots_installed > installed);
    shard.wait(Duration::from_secs(5));
}

fn run_from(shard: &mut Shard, seat: usize, from: Height) -> Option<FinalRun> {
    shard.meddling.replies.clear();
    shard.flood(seat, [Input::Request(ClientId(0), Request::Blocks { ticket: 0, from })]);
    let is_answer = |(_, reply): &(_, Reply)| matches!(reply, Reply::Blocks { .. } | Reply::Refused { .. });
    shard.wait_until("it answers", |shard| shard.meddling.replies.iter().any(is_answer));
    let Some((_, Reply::Blocks { run, .. })) = shard.meddling.replies.drain(..).find(is_answer) else { return None };
    Some(run)
}

/// What a validator gives an archive that asks for the blocks from a height on, until it refuses or `until` is reached.
fn served(shard: &mut Shard, seat: usize, mut from: Height, until: Height) -> Vec<Arc<Block>> {
    let mut blocks = Vec::new();
    while from <= until
        && let Some(run) = run_from(shard, seat, from)
    {
        from = run.certificate.block().height.next();
        blocks.extend(run.blocks.into_iter().filter(|block| block.header.height <= until));
    }
    blocks
}

#[test]
fn unarchived_blocks_outlast_the_loss_of_all_seven_disks_in_turn_and_a_restart() {
    let mut shard = busy_shard();
    let early = shard.status(0).final_height;
    let first_blocks = served(&mut shard, 0, Height(1), early);
    (0..SEATS).for_each(|seat| lose_disk(&mut shard, seat, |_, _| true));
    let tip = shard.status(0).final_height;
    shard.restart(3, shard.disk(3));
    shard.wait(Duration::from_secs(1));
    shard.set_network(|_, _, message| !matches!(message, PeerMessage::CatchUp(_)));
    shard.restart(4, shard.disk(4));

    for seat in 0..SEATS {
        let blocks = served(&mut shard, seat, Height(1), tip);
        assert_eq!(blocks.len() as u64, tip.0, "seat {seat} lacks blocks that no archive has");
        assert!(blocks.starts_with(&first_blocks));
    }
}

#[test]
fn one_honest_holder_is_enough_though_others_forge_deny_and_keep_silent() {
    let mut shard = busy_shard();
    let tip = shard.status(0).final_height;
    let true_blocks = served(&mut shard, 0, Height(1), tip);
    lose_disk(&mut shard, 6, |from, message| {
        match (from, &mut *message) {
            (0, CatchUp::Past(run)) => Arc::make_mut(&mut run.blocks[0]).header.state.0[0] ^= 1,
            (1, CatchUp::Past(run)) => run.blocks.iter_mut().for_each(|it| Arc::make_mut(it).body.entries.clear()),
            (0 | 1, CatchUp::Archived(words)) => {
                let word = Archived::sign(&fixtures::committee(SHARD).scope, Height(1), &archive());
                words.push(Archived { height: Height(u64::MAX), ..word });
            }
            (2 | 3, CatchUp::Past(run)) => {
                *message = CatchUp::NoPast { from: run.blocks[0].header.height, next: Height(u64::MAX) };
            }
            (4, CatchUp::Past(_)) => return false,
            _ => {}
        }
        true
    });
    assert!(served(&mut shard, 6, Height(1), tip) == true_blocks, "it lacks true blocks");
}

#[test]
fn what_the_archives_have_signed_for_is_not_fetched_though_only_peers_have_heard_them() {
    let mut shard = busy_shard();
    let signed = shard.status(0).final_height;
    let word = Archived::sign(&fixtures::committee(SHARD).scope, signed, &archive());
    for seat in 0..SEATS {
        shard.flood(seat, [Input::Request(ClientId(0), Request::Archived { ticket: 0, word })]);
    }
    shard.wait(Duration::from_secs(3));
    let tip = shard.status(0).final_height;
    lose_disk(&mut shard, 6, |_, _| true);

    assert_eq!(served(&mut shard, 6, signed.next(), tip).len() as u64, tip.0 - signed.0);
    let asks_for_archived = |message: &PeerMessage| matches!(message, PeerMessage::CatchUp(CatchUp::WantPast { from, .. }) if *from <= signed);
    assert_eq!(shard.meddling.sent.iter().filter(|(.., message)| asks_for_archived(message)).count(), 1);
}

/// Seat 6 loses its disk, and hears of the past only from two liars. Each of their runs has one block that it lacks, and
/// `repeated` more. It is restarted at any moment. Returns the true blocks.
fn backfill_from_repeaters(shard: &mut Shard, repeated: fn(usize) -> usize) -> Vec<Arc<Block>> {
    lose_disk(shard, 6, |_, message| !matches!(message, CatchUp::Past(_)));
    let tip = shard.status(0).final_height;
    let blocks = served(shard, 0, Height(1), tip);
    let (true_blocks, mut top) = (blocks.clone(), None);
    shard.tamper(move |from, _, message| {
        match message {
            PeerMessage::CatchUp(CatchUp::WantPast { top: asked, .. }) => top = *asked,
            PeerMessage::CatchUp(CatchUp::Past(run)) => {
                let rest = &blocks[top.filter(|_| from < 2)?.0 as usize - 1..];
                let of_epoch = rest.iter().take_while(|block| block.header.epoch == rest[0].header.epoch);
                run.blocks = of_epoch.take(1 + repeated(blocks.len() - rest.len())).cloned().collect();
                run.certificate = fixtures::finalize(&run.blocks.last().unwrap().header).certificate;
                return Some(Duration::from_millis(100));
            }
            _ => {}
        }
        Some(Duration::ZERO)
    });
    for life in 0..8 {
        shard.wait(Duration::from_millis(4000 + 370 * life));
        shard.restart(6, shard.disk(6));
    }
    shard.wait(Duration::from_secs(25));
    shard.restart(6, shard.disk(6));
    true_blocks
}

fn pieces(shard: &Shard, seat: usize) -> Vec<Piece> {
    let mut pieces = Vec::new();
    let note = |_, bytes: &[u8]| {
        if let Ok(Stored::Backfilled(piece)) = codec::decode(bytes) {
            pieces.push(*piece);
        }
    };
    store::Log::open(shard.disk(seat).copy(), store::Config::default(), note).unwrap();
    pieces
}

#[test]
fn blocks_that_come_in_overlapping_runs_are_stored_once_and_each_is_served_with_a_certificate() {
    for repeated in [|_| 0, |_| 1, |_| 30, |_| 1000, |at| at * at % 23] {
        let mut shard = busy_shard();
        let true_blocks = backfill_from_repeaters(&mut shard, repeated);
        let mut stored = Vec::from_iter(pieces(&shard, 6).into_iter().flat_map(|piece| piece.blocks));
        stored.sort_by_key(|block| block.header.height);
        assert!(stored.len() >= 80 && true_blocks.starts_with(&stored), "a block is missing, or is stored twice");

        for at in 0..stored.len() {
            let FinalRun { blocks, certificate } = run_from(&mut shard, 6, Height(at as u64 + 1)).expect("it is gone");
            assert!(true_blocks[at..].starts_with(&blocks));
            assert_eq!(certificate.block(), blocks.last().unwrap().header.id());
            certificate.verify(&fixtures::committee(SHARD), &Zip215).unwrap();
        }
    }
}

#[test]
fn the_last_holder_passes_on_what_it_got_in_overlapping_runs_and_sends_no_block_often() {
    for repeated in [|_| 30, |at| at * at % 23] {
        let mut shard = busy_shard();
        let true_blocks = backfill_from_repeaters(&mut shard, repeated);
        let backfilled = pieces(&shard, 6).iter().map(Piece::last).max().unwrap();
        // Counted from when the newcomer has the blocks above those.
        let sent = Rc::new(Cell::new(None));
        let count = sent.clone();
        lose_disk(&mut shard, 5, move |from, message| {
            match message {
                CatchUp::Past(run) if from == 6 => {
                    let ends_search = run.blocks.iter().any(|block| block.header.height == backfilled.next());
                    count.set(count.get().map(|count| count + run.blocks.len() as u64).or(ends_search.then_some(0)));
                }
                CatchUp::Past(run) => {
                    *message = CatchUp::NoPast { from: run.blocks[0].header.height, next: Height(u64::MAX) };
                }
                _ => {}
            }
            true
        });
        shard.wait(Duration::from_secs(20));
        assert!(served(&mut shard, 5, Height(1), Height(true_blocks.len() as u64)) == true_blocks, "it lacks blocks");
        let sent = sent.get().unwrap();
        assert!(sent <= 2 * backfilled.0, "{sent} blocks were sent for {backfilled}");
    }
}

/// The height of the oldest snapshot that a validator gives an archive which has lost its state.
fn oldest_saved(shard: &mut Shard, seat: usize) -> Option<Height> {
    shard.meddling.replies.clear();
    let part = PartId { height: Height(1), index: 0 };
    shard.flood(seat, [Input::Request(ClientId(0), Request::SavedSnapshot { ticket: 0, part })]);
    let is_answer = |(_, reply): &(_, Reply)| matches!(reply, Reply::Snapshot { .. } | Reply::Refused { .. });
    shard.wait_until("it answers", |shard| shard.meddling.replies.iter().any(is_answer));
    let Some((_, Reply::Snapshot { part, .. })) = shard.meddling.replies.drain(..).find(is_answer) else { return None };
    Some(part.id.height)
}

/// Every validator has saved snapshots before the height that the archive has signed for, which is returned, and after it.
fn shard_ahead_of_its_archive() -> (Shard, Height) {
    let config = Config { archives: vec![archive().public()], snapshot_every_bytes: 16 << 10, ..Config::default() };
    let (mut shard, mut signed) = (Shard::honest_with(config), Height(0));
    for number in 0..80 {
        shard.submit(&own_transfer(number), 0..SEATS);
        shard.wait(Duration::from_millis(100));
        if number == 40 {
            signed = shard.status(0).final_height;
            tell_all(&mut shard, signed);
        }
    }
    (shard, signed)
}

fn tell_all(shard: &mut Shard, archived: Height) {
    let word = Archived::sign(&fixtures::committee(SHARD).scope, archived, &archive());
    for seat in 0..SEATS {
        shard.flood(seat, [Input::Request(ClientId(0), Request::Archived { ticket: 0, word })]);
    }
}

#[test]
fn a_snapshot_stays_until_the_archives_have_passed_the_next_and_no_longer() {
    let (mut shard, signed) = shard_ahead_of_its_archive();
    shard.restart(3, shard.disk(3));
    let base = oldest_saved(&mut shard, 3).unwrap();
    let on_disk = store::snapshots(&shard.disk(3)).unwrap();
    assert!(on_disk.len() > 1 && on_disk.iter().all(|&height| (height <= signed) == (height == base)), "{on_disk:?}");
    assert!(base <= signed);

    tell_all(&mut shard, on_disk[0]);
    shard.wait(Duration::from_millis(100));
    assert_eq!(store::snapshots(&shard.disk(3)).unwrap().last(), on_disk.first());
}

#[test]
fn a_snapshot_below_the_unarchived_blocks_outlasts_the_loss_of_all_seven_disks_in_turn() {
    let (mut shard, signed) = shard_ahead_of_its_archive();
    lose_all_disks_in_turn(&mut shard);
    for seat in 0..SEATS {
        let base = oldest_saved(&mut shard, seat).filter(|&base| base <= signed).expect("no state is left");
        assert_eq!(served(&mut shard, seat, base.next(), signed).len() as u64, signed.0 - base.0);
    }
}

#[test]
fn a_shard_that_has_no_snapshot_yet_keeps_its_first_blocks_through_the_loss_of_all_seven_disks_in_turn() {
    let mut shard = busy_shard();
    let signed = shard.status(0).final_height;
    tell_all(&mut shard, signed);
    shard.wait(Duration::from_secs(3));
    lose_all_disks_in_turn(&mut shard);
    assert!((0..SEATS).all(|seat| served(&mut shard, seat, Height(1), signed).len() as u64 == signed.0));
}

/// Each asks for the past once before it has heard the archive. That answer is lost, or it would bring so short a past whole.
fn lose_all_disks_in_turn(shard: &mut Shard) {
    for seat in 0..SEATS {
        let mut is_first = true;
        lose_disk(shard, seat, move |_, it| !(matches!(it, CatchUp::Past(_)) && std::mem::take(&mut is_first)));
    }
}

#[test]
fn a_validator_that_votes_again_is_ready_only_once_it_has_backfilled() {
    let (mut shard, is_withheld) = (busy_shard(), Rc::new(Cell::new(true)));
    let withholds = is_withheld.clone();
    lose_disk(&mut shard, 6, move |_, message| !(withholds.get() && matches!(message, CatchUp::Past(_))));
    assert!(shard.status(6).takes_part() && !shard.status(6).is_ready());
    assert!((0..6).all(|seat| shard.status(seat).is_ready()));

    is_withheld.set(false);
    shard.wait_until("it is ready", |shard| shard.status(6).is_ready());
    assert!(run_from(&mut shard, 6, Height(1)).is_some());
}

/// As on a network that dropped blocks before it listed an archive: no peer gives any.
#[test]
fn blocks_that_are_lost_do_not_keep_a_validator_from_being_ready_while_two_seats_are_silent() {
    let (mut shard, silent_below) = (busy_shard(), Rc::new(Cell::new(0)));
    let silent = silent_below.clone();
    lose_disk(&mut shard, 6, move |from, message| {
        if let CatchUp::Past(run) = message {
            *message = CatchUp::NoPast { from: run.blocks[0].header.height, next: Height(u64::MAX) };
        }
        !matches!(message, CatchUp::NoPast { .. }) || from >= silent.get()
    });
    shard.wait_until("it is ready", |shard| shard.status(6).is_ready());
    assert!(run_from(&mut shard, 6, Height(1)).is_none());

    silent_below.set(2);
    for _ in 0..40 {
        shard.wait(Duration::from_secs(1));
        assert!(shard.status(6).is_ready(), "it was ready until others fell silent");
    }
    shard.restart(6, shard.disk(6));
    shard.wait(Duration::from_secs(15));
    shard.wait_until("it is ready again", |shard| shard.status(6).is_ready());

    silent_below.set(3);
    shard.restart(6, shard.disk(6));
    (0..2).for_each(|_| shard.wait(Duration::from_secs(20)));
    assert!(shard.status(6).takes_part() && !shard.status(6).is_ready(), "an honest peer may have them");
}

#[test]
fn blocks_that_come_late_are_kept() {
    let mut shard = busy_shard();
    let tip = shard.status(0).final_height;
    lose_disk(&mut shard, 3, |_, message| !matches!(message, CatchUp::Past(..)));
    shard.tamper(|_, _, message| {
        Some(Duration::from_secs(if matches!(message, PeerMessage::CatchUp(CatchUp::Past(..))) { 3 } else { 0 }))
    });
    (0..3).for_each(|_| shard.wait(Duration::from_secs(20)));
    assert_eq!(served(&mut shard, 3, Height(1), tip).len() as u64, tip.0);
}
