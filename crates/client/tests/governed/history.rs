//! N3: blocks that no archive has outlast replacements and rescues. G3: a key that has left is erased.

use crate::maintenance::stay_away;
use crate::network::{A, GATE, Network, Setting, millis, secs, standby};
use protocol::wire::{Archived, CatchUp, ConsensusMessage, FinalRun, Membership, PeerMessage, Request};
use protocol::{Action, Block, Condition, Epoch, Height, PublicKey, SecretKey, codec, fixtures};
use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use validator::Input;

/// Its archive is down throughout. Also returns the height of shard A.
fn unarchived(setting: Setting) -> (Network, Height) {
    let mut network = Network::start(setting);
    network.order(Action::AddArchive { key: SecretKey::derived("archive", 0).public() });
    network.wait(secs(3));
    let height = network.foremost(A).status().final_height;
    (network, height)
}

/// As if there were so much to fetch that it took minutes.
fn hold_up_backfills(network: &mut Network) {
    network.meddle(|_, _, message| !matches!(message, PeerMessage::CatchUp(CatchUp::Past(_))));
}

#[track_caller]
fn assert_held_by_all(network: &mut Network, height: Height) {
    network.meddle(|_, _, _| true);
    network.wait(secs(25));
    let holds = |key: &PublicKey| (1..=height.0).all(|it| network.machines[key].disk.holds(Height(it)));
    assert!(network.committee(A).keys().iter().all(holds), "unarchived blocks are missing");
}

#[test]
fn validators_that_are_down_in_turn_are_not_replaced_faster_than_their_blocks_are_copied() {
    let (mut network, height) = unarchived(Setting::unpaused(1, 7));
    hold_up_backfills(&mut network);
    for key in network.committee(A).keys() {
        network.kill([key]);
        network.wait(secs(16));
        network.boot([key]);
        network.wait(secs(2));
    }
    assert_held_by_all(&mut network, height);
}

#[test]
fn a_stall_does_not_let_a_standby_take_a_seat_before_it_has_backfilled() {
    let (mut network, height) = unarchived(Setting::paused(1, 1));
    hold_up_backfills(&mut network);
    let keys = network.committee(A).keys();
    let decision = network.order(Action::Replace { validator: keys[0], standby: None });
    network.wait(secs(3));
    network.kill(keys[4..].to_vec());
    network.until("it is marked", |network| network.state().directory().is_stalled(A));
    network.wait(secs(3));
    network.boot(keys);
    network.wait(secs(10));
    assert_eq!(network.committee(A).keys(), keys);

    network.meddle(|_, _, _| true);
    network.see_through(decision);
    assert_held_by_all(&mut network, height);
}

#[test]
fn a_rescue_does_not_wait_for_backfills_and_one_honest_survivor_passes_its_blocks_on() {
    let (mut network, _) = unarchived(Setting::paused(1, 4));
    hold_up_backfills(&mut network);
    let keys = network.committee(A).keys();
    network.order(Action::Replace { validator: keys[0], standby: None });
    network.wait(secs(3));
    network.kill(keys[..4].to_vec());
    network.until("it is marked", |network| network.state().directory().is_stalled(A));
    network.carry_out(Action::Rescue { shard: A, survivors: keys[4..].to_vec() });
    network.wait(secs(3));

    let height = network.foremost(A).status().final_height;
    network.meddle(move |from, _, message| {
        !(keys[5..].contains(&from) && matches!(message, PeerMessage::CatchUp(CatchUp::Past(_))))
    });
    network.wait(secs(30));
    let holds = |key: &PublicKey| (1..=height.0).all(|it| network.machines[key].disk.holds(Height(it)));
    assert!(network.committee(A).keys().iter().all(holds), "unarchived blocks are missing");
}

#[test]
fn a_standby_backfills_for_an_archive_that_was_listed_after_logs_were_pruned() {
    let mut network = Network::start(Setting::paused(1, 1));
    network.open_gates();
    let keys = network.committee(A).keys();
    // Until the first blocks have left the validators' memory too.
    network.until("there are many blocks", |network| network.foremost(A).status().final_height > Height(4000));
    assert!(keys.iter().all(|key| !network.machines[key].disk.holds(Height(100))));
    network.order(Action::AddArchive { key: SecretKey::derived("archive", 0).public() });
    network.wait(secs(1));
    let height = network.foremost(A).status().final_height;
    network.wait(secs(1));
    network.carry_out(Action::Replace { validator: keys[0], standby: None });
    assert!(network.machines[&standby(0).1.key].disk.holds(height), "unarchived blocks are missing");
}

#[test]
fn the_last_holder_of_unarchived_blocks_keeps_its_seat_though_its_answers_are_lost() {
    let (mut network, _) = unarchived(Setting::paused(1, 1));
    let holder = network.committee(A).keys()[0];
    // The other six are liars, or have lost their disks and not backfilled yet.
    network.meddle(move |from, _, message| {
        let PeerMessage::CatchUp(message) = message else { return true };
        let CatchUp::Past(run) = message else { return true };
        *message = CatchUp::NoPast { from: run.blocks[0].header.height, next: Height(u64::MAX) };
        from != holder
    });
    network.order(Action::Replace { validator: holder, standby: None });
    network.wait(secs(30));
    assert!(network.committee(A).keys().contains(&holder), "the last holder has left");
}

/// In turn. Each takes a snapshot and votes again, and its backfill is held up.
fn lose_disks(network: &mut Network, keys: &[PublicKey]) {
    network.meddle(|_, _, message| {
        let PeerMessage::CatchUp(message) = message else { return true };
        if matches!(message, CatchUp::Final(run) if run.blocks[0].header.height == Height(1)) {
            *message = CatchUp::Gone;
        }
        if let CatchUp::Branch(blocks) = message {
            blocks.retain(|block| block.header.height > Height(1));
        }
        !matches!(message, CatchUp::Past(_))
    });
    for &key in keys {
        network.kill([key]);
        network.machine(key).disk = Default::default();
        network.boot([key]);
        network.until("it has rejoined", |network| network.is_active(key));
        network.wait(secs(1));
        assert!(!network.machines[&key].disk.holds(Height(1)));
    }
}

#[test]
fn the_last_holder_of_unarchived_blocks_keeps_its_seat_though_it_is_down() {
    let (mut network, height) = unarchived(Setting::paused(1, 1));
    let keys = network.committee(A).keys();
    lose_disks(&mut network, &keys[1..]);
    network.kill([keys[0]]);
    network.meddle(|_, _, _| true);
    let decision = network.order(Action::Replace { validator: keys[0], standby: None });
    network.wait(secs(30));
    assert!(network.committee(A).keys().contains(&keys[0]), "the last holder has left");

    network.boot([keys[0]]);
    network.see_through(decision);
    assert_held_by_all(&mut network, height);
}

#[test]
fn blocks_that_are_known_to_be_lost_do_not_keep_a_dead_seat_empty() {
    let (mut network, _) = unarchived(Setting::paused(1, 1));
    let keys = network.committee(A).keys();
    lose_disks(&mut network, &keys);
    network.meddle(|_, _, _| true);
    network.wait(secs(25));
    network.kill([keys[0]]);
    network.carry_out(Action::Replace { validator: keys[0], standby: None });
}

#[test]
fn unarchived_blocks_outlast_seven_disks_that_are_lost_before_any_copy_is_made() {
    let (mut network, height) = unarchived(Setting::paused(1, 0));
    let keys = network.committee(A).keys();
    lose_disks(&mut network, &keys);
    fixtures::expected_failure("history-x2", "unarchived blocks are missing", || {
        assert_held_by_all(&mut network, height);
    });
}

#[test]
fn blocks_below_one_that_is_lost_are_still_copied() {
    let (mut network, height) = unarchived(Setting::paused(1, 1));
    network.wait(secs(3));
    let lost = height.next();
    network.meddle(move |_, _, message| {
        let PeerMessage::CatchUp(message) = message else { return true };
        let CatchUp::Past(run) = message else { return true };
        let from = run.blocks[0].header.height;
        if from < lost {
            run.blocks.retain(|block| block.header.height < lost);
            run.certificate = fixtures::finalize(&run.blocks.last().unwrap().header).certificate;
        } else if from == lost {
            *message = CatchUp::NoPast { from, next: lost.next() };
        }
        true
    });
    network.carry_out(Action::Replace { validator: network.committee(A).keys()[0], standby: None });
    let disk = &network.machines[&standby(0).1.key].disk;
    assert!((1..height.0 + 3).all(|it| disk.holds(Height(it)) == (it != lost.0)));
}

#[test]
fn a_long_past_of_earlier_committees_is_backfilled_across_restarts_and_from_one_who_backfilled_it() {
    let (mut network, _) = unarchived(Setting::paused(1, 3));
    network.open_gates();
    // Until the first blocks have left the validators' memory, and their hashes with them.
    network.until("there are many blocks", |network| network.foremost(A).status().final_height > Height(4000));
    network.close_gates();
    network.wait(secs(152));
    let keys = network.committee(A).keys();
    assert_eq!(network.foremost(A).chain().final_hash(Height(4000)), None);
    network.carry_out(Action::Replace { validator: keys[0], standby: None });
    let (source, newcomer) = (network.committee(A).keys()[0], network.state().spares()[0].key);

    let (runs, fetched) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(0)));
    let counts = (runs.clone(), fetched.clone());
    network.meddle(move |from, _, message| {
        let PeerMessage::CatchUp(message) = message else { return true };
        let CatchUp::Past(run) = message else { return true };
        if from == source {
            counts.0.set(counts.0.get() + 1);
            counts.1.set(counts.1.get() + run.blocks.len() as u64);
        } else {
            *message = CatchUp::NoPast { from: run.blocks[0].header.height, next: Height(u64::MAX) };
        }
        true
    });
    let decision = network.order(Action::Replace { validator: keys[1], standby: Some(newcomer) });
    for count in [4, 8] {
        network.until("it has fetched some", |_| runs.get() >= count);
        network.kill([newcomer]);
        network.boot([newcomer]);
    }
    network.see_through(decision);
    let held: Vec<_> = network.machines[&newcomer].disk.blocks().map(|block| block.header.height.0).collect();
    let (distinct, tip) = (BTreeSet::from_iter(&held), network.foremost(A).status().final_height.0);
    assert!(fetched.get() < 2 * tip, "it fetched {} blocks for {tip}", fetched.get());
    assert!((1..tip - 5).all(|height| distinct.contains(&height)), "unarchived blocks are missing");
}

#[test]
fn three_keys_that_have_left_and_two_liars_cannot_give_a_standby_a_false_past() {
    let (mut network, _) = unarchived(Setting::paused(1, 4));
    let keys = network.committee(A).keys();
    let first = network.machines[&keys[6]].disk.blocks().next().unwrap();
    keys[..3].iter().for_each(|&validator| _ = network.carry_out(Action::Replace { validator, standby: None }));
    let newcomer = network.state().spares()[0].key;
    let mut forged = (*first).clone();
    forged.header.state.0[0] ^= 1;
    let run = FinalRun { certificate: fixtures::finalize(&forged.header).certificate, blocks: vec![Arc::new(forged)] };
    // The liars' answer is the first to arrive.
    let mut has_lied = false;
    network.meddle(move |from, _, message| match message {
        PeerMessage::CatchUp(CatchUp::Past(past)) if !has_lied => {
            (*past, has_lied) = (run.clone(), keys[3..5].contains(&from));
            has_lied
        }
        _ => true,
    });
    network.carry_out(Action::Replace { validator: keys[5], standby: None });
    assert!(network.machines[&newcomer].disk.blocks().any(|block| block == first), "it lacks the true block");
}

#[test]
fn old_keys_cannot_change_the_last_block_of_a_run_that_fits_its_hole() {
    let (mut network, _) = unarchived(Setting::paused(1, 4));
    let keys = network.committee(A).keys();
    keys[..3].iter().for_each(|&validator| _ = network.carry_out(Action::Replace { validator, standby: None }));
    let newcomer = network.state().spares()[0].key;
    let is_old = |block: &Arc<Block>| block.header.epoch == Epoch(0);
    let true_blocks: Vec<_> = network.machines[&keys[6]].disk.blocks().filter(is_old).collect();
    // The others' old blocks are lost until each liar has lied about a hole whose top is the first committee's last block.
    let (have_lied, mut forged) = (Rc::new(RefCell::new(BTreeSet::new())), (**true_blocks.last().unwrap()).clone());
    forged.header.state.0[0] ^= 1;
    let (liars, forged, mut hole_top) = (have_lied.clone(), Arc::new(forged), None);
    let (certificate, lie) = (fixtures::finalize(&forged.header).certificate, forged.clone());
    network.meddle(move |from, to, message| match message {
        PeerMessage::CatchUp(CatchUp::WantPast { top, .. }) if from == newcomer => {
            hole_top = *top;
            true
        }
        PeerMessage::CatchUp(CatchUp::Past(run)) if to == newcomer && is_old(&run.blocks[0]) => {
            let is_liar = keys[3..5].contains(&from);
            if is_liar && run.certificate.block().height == lie.header.height {
                (*run.blocks.last_mut().unwrap(), run.certificate) = (lie.clone(), certificate.clone());
                if hole_top == Some(lie.header.height) {
                    liars.borrow_mut().insert(from);
                }
            }
            is_liar || liars.borrow().len() == 2
        }
        _ => true,
    });
    network.carry_out(Action::Replace { validator: keys[5], standby: None });
    let held: Vec<_> = network.machines[&newcomer].disk.blocks().collect();
    assert!(!held.contains(&forged), "it holds a false block");
    assert_eq!(have_lied.borrow().len(), 2, "a liar's run did not fit the hole");
    assert!(true_blocks.iter().all(|block| held.contains(block)));
}

fn start_on_a_full_disk(network: &mut Network, key: PublicKey) {
    network.kill([key]);
    network.machine(key).is_full = true;
    network.boot([key]);
    network.give(key, Input::DiskLow(true), secs(0));
}

/// It would take the place of one who has the blocks, with nothing but a copy in memory.
#[test]
fn a_standby_whose_disk_is_full_gets_no_seat() {
    let (mut network, _) = unarchived(Setting::paused(1, 1));
    let (keys, newcomer) = (network.committee(A).keys(), standby(0).1.key);
    // It saves its state, and stops before governance has heard of that.
    network.meddle(move |from, _, message| {
        let PeerMessage::Membership(Membership::Health(report)) = message else { return true };
        from != newcomer || report.health.condition != Condition::Following { caught_up: true }
    });
    let decision = network.order(Action::Replace { validator: keys[3], standby: None });
    network.until("it has backfilled", |network| network.machines[&newcomer].disk.holds(Height(1)));
    start_on_a_full_disk(&mut network, newcomer);
    network.meddle(|_, _, _| true);
    network.wait(secs(10));
    assert_eq!(network.committee(A).keys(), keys);

    network.kill([newcomer]);
    network.machine(newcomer).is_full = false;
    network.boot([newcomer]);
    network.see_through(decision);
    assert_eq!(network.committee(A).keys()[3], newcomer);
}

#[test]
fn blocks_that_wait_for_room_on_a_full_disk_do_not_count_as_held() {
    let (mut network, height) = unarchived(Setting::paused(1, 0));
    let key = network.committee(A).keys()[6];
    network.kill([key]);
    network.wait(secs(5));
    network.meddle(move |from, _, message| {
        let is_signed = matches!(
            message,
            PeerMessage::Consensus(ConsensusMessage::SignedStatement(_) | ConsensusMessage::Report(_))
        );
        assert!(from != key || !is_signed, "S7: a signature has left that is not on disk");
        true
    });
    start_on_a_full_disk(&mut network, key);
    network.wait(secs(8));
    let missed = Height(height.0 + 3);
    assert!(network.validator(key).unwrap().status().final_height > missed);
    assert!(!network.machines[&key].disk.holds(missed));
    assert!(!network.state().report(&key).unwrap().observations().unwrap().holds_unarchived);
    assert!(!network.is_active(key), "it signs nothing, and counts towards the quorum in `status`");
}

#[test]
fn a_dead_seat_is_filled_after_a_restart_of_all_while_the_archive_is_down() {
    let (mut network, _) = unarchived(Setting::unpaused(1, 1));
    network.open_gates();
    network.until("there are many blocks", |network| network.foremost(A).status().final_height > Height(1000));
    network.close_gates();
    // The archive is up just long enough to let the logs be pruned.
    let (committee, signed) = (network.committee(A), network.foremost(A).status().final_height);
    let (keys, word) = (committee.keys(), Archived::sign(&committee.scope, signed, &SecretKey::derived("archive", 0)));
    for key in keys {
        network.give(key, Input::Request(GATE, Request::Archived { ticket: 0, word }), secs(1));
    }
    network.wait(secs(3));
    let disks = keys.map(|key| &network.machines[&key].disk);
    assert!(disks.iter().all(|disk| !disk.holds(Height(1)) && disk.holds(signed.next())));

    network.kill(keys);
    network.boot(keys[1..].to_vec());
    network.wait(secs(60));
    assert!(network.state().is_beating(A));
    assert!(!network.committee(A).keys().contains(&keys[0]), "the dead seat is still empty");
}

#[test]
fn blocks_below_one_that_is_lost_are_copied_though_one_peer_is_silent() {
    let (mut network, height) = unarchived(Setting::paused(1, 1));
    network.wait(secs(3));
    let (lost, keys) = (height.next(), network.committee(A).keys());
    network.meddle(move |sender, _, message| {
        let PeerMessage::CatchUp(message) = message else { return true };
        let CatchUp::Past(run) = message else { return true };
        let from = run.blocks[0].header.height;
        if from < lost {
            run.blocks.retain(|block| block.header.height < lost);
            run.certificate = fixtures::finalize(&run.blocks.last().unwrap().header).certificate;
        } else if from == lost {
            *message = CatchUp::NoPast { from, next: lost.next() };
        }
        sender != keys[6]
    });
    network.order(Action::Replace { validator: keys[0], standby: None });
    network.wait(secs(60));
    let disk = &network.machines[&standby(0).1.key].disk;
    assert!(disk.holds(lost.next()));
    assert!(disk.holds(height), "the blocks below the gap are not copied");
}

#[test]
fn old_keys_cannot_plant_a_block_while_its_honest_holders_are_silent() {
    let (mut network, _) = unarchived(Setting::paused(1, 1));
    network.open_gates();
    network.until("there are many blocks", |network| network.foremost(A).status().final_height > Height(4000));
    network.close_gates();
    network.wait(secs(150));
    assert_eq!(network.foremost(A).chain().final_hash(Height(1)), None);
    let (keys, newcomer) = (network.committee(A).keys(), standby(0).1.key);
    let first = network.machines[&keys[6]].disk.blocks().next().unwrap();
    let mut forged = (*first).clone();
    forged.header.state.0[0] ^= 1;
    let run = FinalRun { certificate: fixtures::finalize(&forged.header).certificate, blocks: vec![Arc::new(forged)] };
    // The liars deny having the top of the hole, and offer their own block if they are asked for its bottom.
    let mut answer = CatchUp::Gone;
    network.meddle(move |sender, _, message| {
        let PeerMessage::CatchUp(message) = message else { return true };
        match *message {
            CatchUp::WantPast { from: Height(1), top: None } => answer = CatchUp::Past(run.clone()),
            CatchUp::WantPast { from, .. } => answer = CatchUp::NoPast { from, next: Height(u64::MAX) },
            CatchUp::Past(_) if keys[3..5].contains(&sender) => *message = answer.clone(),
            CatchUp::Past(_) => return false,
            _ => {}
        }
        true
    });
    let decision = network.order(Action::Replace { validator: keys[5], standby: None });
    network.wait(secs(60));
    network.meddle(|_, _, _| true);
    network.see_through(decision);
    let mut held = network.machines[&newcomer].disk.blocks().filter(|block| block.header.height == Height(1));
    assert!(held.next() == Some(first), "it lacks the true block");
}

#[test]
fn old_keys_cannot_give_a_standby_a_false_past_below_a_block_that_is_lost() {
    let (mut network, height) = unarchived(Setting::paused(1, 4));
    network.is_quiet = true;
    network.wait(secs(3));
    let (keys, lost) = (network.committee(A).keys(), height.next());
    let mut forged = (*network.machines[&keys[6]].disk.blocks().next().unwrap()).clone();
    forged.header.state.0[0] ^= 1;
    let (certificate, forged) = (fixtures::finalize(&forged.header).certificate, Arc::new(forged));
    let lie = FinalRun { certificate, blocks: vec![forged.clone()] };
    network.wait(secs(150));
    assert_eq!(network.foremost(A).chain().final_hash(Height(1)), None, "no snapshot has its hash any more");
    keys[..3].iter().for_each(|&validator| _ = network.carry_out(Action::Replace { validator, standby: None }));
    let newcomer = network.state().spares()[0].key;

    // Every peer lacks that block. On the way up from the first, a liar's answer is the first to arrive.
    let mut asked = (Height(0), None);
    network.meddle(move |sender, _, message| {
        let PeerMessage::CatchUp(message) = message else { return true };
        if let CatchUp::WantPast { from, top } = message {
            asked = (*from, *top);
        }
        let CatchUp::Past(run) = message else { return true };
        let from = asked.0;
        run.blocks.retain(|block| block.header.height >= from);
        if asked == (Height(1), None) {
            *run = lie.clone();
            return keys[3..5].contains(&sender);
        } else if from == lost {
            *message = CatchUp::NoPast { from, next: lost.next() };
        } else if from < lost {
            run.blocks.retain(|block| block.header.height < lost);
            run.certificate = fixtures::finalize(&run.blocks.last().unwrap().header).certificate;
        }
        true
    });
    network.order(Action::Replace { validator: keys[5], standby: None });
    network.wait(secs(20));
    let disk = &network.machines[&newcomer].disk;
    assert!(disk.holds(lost.next()) && !disk.holds(lost));
    assert!(disk.blocks().all(|block| block != forged), "it holds a false block");
}

/// What a peer does when a standby asks for the blocks below one that all have lost.
#[derive(Clone, Copy, PartialEq)]
enum Below {
    Gives,
    Lacks,
    IsSilent,
    /// With the keys of the first committee, of which three have left.
    Forges,
}

/// Three seats change hands, so long ago that no validator has a hash from before. Two blocks are lost, either just before
/// that or just after. Says whether a standby then copies all the blocks below them, and whether it gets its seat.
fn backfill_below_a_gap(is_lost_before: bool, peers: [Below; 7]) -> (bool, bool) {
    let (mut network, early) = unarchived(Setting::paused(1, 4));
    network.is_quiet = true;
    network.wait(secs(3));
    let first_keys = network.committee(A).keys();
    let mut forged = (*network.machines[&first_keys[6]].disk.blocks().next().unwrap()).clone();
    forged.header.state.0[0] ^= 1;
    let (certificate, forged) = (fixtures::finalize(&forged.header).certificate, Arc::new(forged));
    let lie = FinalRun { certificate, blocks: vec![forged.clone()] };
    first_keys[..3].iter().for_each(|&validator| _ = network.carry_out(Action::Replace { validator, standby: None }));
    let replaced = network.committee(A).epoch;
    network.wait(secs(150));
    assert_eq!(network.foremost(A).chain().final_hash(Height(1)), None);
    let (keys, newcomer) = (network.committee(A).keys(), network.state().spares()[0].key);
    let disk = &network.machines[&keys[6]].disk;
    let late = disk.blocks().find(|block| block.header.epoch == replaced).unwrap().header.height;
    let lost = if is_lost_before { early.next() } else { late };
    let above = lost.next().next();
    assert_eq!(network.foremost(A).chain().final_hash(lost), None);

    let mut asked = Height(0);
    network.meddle(move |sender, _, message| {
        let PeerMessage::CatchUp(message) = message else { return true };
        if let CatchUp::WantPast { from, .. } = message {
            asked = *from;
        }
        let CatchUp::Past(run) = message else { return true };
        let (from, below) = (asked, peers[keys.iter().position(|&key| key == sender).unwrap()]);
        run.blocks.retain(|block| block.header.height >= from);
        // A run may begin above the height that was asked for.
        let begins_in_gap = run.blocks.first().is_some_and(|it| (lost..above).contains(&it.header.height));
        if from == Height(1) && below == Below::Forges {
            *run = lie.clone();
        } else if from < above && (from >= lost || begins_in_gap || below != Below::Gives) {
            *message = CatchUp::NoPast { from, next: above };
        } else if run.blocks[0].header.height < lost && run.certificate.block().height >= lost {
            run.blocks.retain(|block| block.header.height < lost);
            run.certificate = fixtures::finalize(&run.blocks.last().unwrap().header).certificate;
        }
        below != Below::IsSilent
    });
    network.order(Action::Replace { validator: keys[5], standby: None });
    network.wait(secs(40));
    let disk = &network.machines[&newcomer].disk;
    assert!(disk.holds(above) && !disk.holds(lost));
    assert!(disk.blocks().all(|block| block != forged), "it holds a false block");
    ((1..lost.0).all(|height| disk.holds(Height(height))), network.committee(A).keys().contains(&newcomer))
}

#[test]
fn three_holders_below_a_gap_are_believed_though_two_forge_and_one_is_silent() {
    use Below::*;
    assert_eq!(backfill_below_a_gap(true, [Gives, Gives, Gives, Forges, Forges, IsSilent, Lacks]), (true, false));
}

#[test]
fn one_holder_below_a_gap_is_enough_for_the_blocks_that_a_later_committee_names() {
    use Below::*;
    assert_eq!(backfill_below_a_gap(false, [Lacks, Lacks, Lacks, Forges, Forges, Lacks, Gives]), (true, true));
}

#[test]
fn two_liars_with_old_keys_cannot_plant_a_block_that_nobody_else_has() {
    use Below::*;
    assert!(!backfill_below_a_gap(true, [Lacks, Lacks, Lacks, Forges, Forges, Lacks, Lacks]).0);
}

/// The standby sees just what it does in the test above.
#[test]
fn two_holders_below_a_gap_keep_their_seats_and_their_blocks_are_copied() {
    use Below::*;
    let (is_copied, is_seated) = backfill_below_a_gap(true, [Lacks, Lacks, Lacks, Lacks, Lacks, Gives, Gives]);
    assert!(is_copied || !is_seated, "one of the last holders has left");
    fixtures::expected_failure("history-x6", "not copied", || assert!(is_copied, "the blocks are not copied"));
}

#[test]
fn a_base_outlasts_seven_replacements_though_two_liars_offer_a_false_one_or_none() {
    let (mut network, _) = unarchived(Setting::paused(1, 7));
    network.is_quiet = true;
    network.open_gates();
    network.until("there are many blocks", |network| network.foremost(A).status().final_height > Height(1000));
    let (committee, signed) = (network.committee(A), network.foremost(A).status().final_height);
    let (keys, word) = (committee.keys(), Archived::sign(&committee.scope, signed, &SecretKey::derived("archive", 0)));
    for key in keys {
        network.give(key, Input::Request(GATE, Request::Archived { ticket: 0, word }), secs(1));
    }
    network.wait(secs(3));
    network.close_gates();
    // They are asked first, and are replaced last.
    network.meddle(move |from, _, message| match message {
        PeerMessage::CatchUp(CatchUp::Base(Some(part))) if from == keys[0] && part.id.index > 0 => {
            part.bytes.iter_mut().skip(100).take(64).for_each(|byte| *byte ^= 1);
            true
        }
        PeerMessage::CatchUp(CatchUp::Base(_)) => from != keys[1],
        _ => true,
    });
    for validator in keys.into_iter().rev() {
        network.carry_out(Action::Replace { validator, standby: None });
    }
    for key in network.committee(A).keys() {
        let disk = &network.machines[&key].disk;
        let base = disk.oldest_snapshot().filter(|&base| base <= signed).expect("no state is left");
        let held = BTreeSet::from_iter(disk.blocks().map(|block| block.header.height.0));
        assert!((base.0 + 1..=signed.0 + 1).all(|height| held.contains(&height)), "the log does not go on from it");
    }
}

/// The archive has signed once, and is down. The first seat has pruned nothing, and gives its true old blocks one at a time,
/// each just in time. Orders another seat replaced, and returns the height up to which all others have pruned.
fn replace_beside_a_hoarder(are_other_bases_lost: bool) -> (Network, Height) {
    let (mut network, _) = unarchived(Setting::paused(1, 1));
    network.is_quiet = true;
    network.open_gates();
    network.until("there are many blocks", |network| network.foremost(A).status().final_height > Height(1500));
    network.close_gates();
    let (committee, signed) = (network.committee(A), network.foremost(A).status().final_height);
    let (keys, word) = (committee.keys(), Archived::sign(&committee.scope, signed, &SecretKey::derived("archive", 0)));
    for &key in &keys[1..] {
        network.give(key, Input::Request(GATE, Request::Archived { ticket: 0, word }), secs(1));
    }
    // Until the pruned blocks have left the validators' memory too.
    network.wait(secs(3));
    network.kill(keys[1..].to_vec());
    network.boot(keys);
    let pruned = keys[1..].iter().filter_map(|key| network.machines[key].disk.oldest_snapshot()).min().unwrap();
    assert!(network.machines[&keys[0]].disk.oldest_snapshot().unwrap().0 + 500 < pruned.0);

    network.machine(keys[0]).delay = millis(1500);
    network.meddle(move |from, to, message| {
        let PeerMessage::CatchUp(message) = message else { return true };
        match message {
            CatchUp::WantPast { from, top: Some(top) } if to == keys[0] => *from = *top,
            CatchUp::Past(run) if from == keys[0] => {
                run.blocks.truncate(1);
                run.certificate = fixtures::finalize(&run.blocks[0].header).certificate;
            }
            CatchUp::Base(part) if from != keys[0] && are_other_bases_lost => *part = None,
            _ => {}
        }
        true
    });
    network.order(Action::Replace { validator: keys[6], standby: None });
    (network, pruned)
}

#[test]
fn a_liar_with_a_very_old_base_neither_delays_a_replacement_nor_fills_the_newcomers_disk() {
    let ((mut network, pruned), newcomer) = (replace_beside_a_hoarder(false), standby(0).1.key);
    network.wait(secs(30));
    assert!(network.committee(A).keys().contains(&newcomer), "the replacement still waits");
    let disk = &network.machines[&newcomer].disk;
    assert!(disk.oldest_snapshot().is_some_and(|base| base >= pruned && base <= Height(1502)), "it has no honest base");
    assert!(!disk.holds(pruned));
}

#[test]
fn a_replacement_does_not_wait_long_for_a_base_that_only_a_slow_liar_has() {
    let (mut network, _) = replace_beside_a_hoarder(true);
    network.wait(secs(200));
    assert!(network.committee(A).keys().contains(&standby(0).1.key), "the replacement still waits");
}

/// In every other round, the whole shard is killed with it.
#[test]
fn a_standby_that_is_killed_while_it_fetches_its_base_has_one_when_it_takes_its_seat() {
    let (mut network, _) = unarchived(Setting::paused(1, 7));
    network.is_quiet = true;
    network.open_gates();
    network.until("there are many blocks", |network| network.foremost(A).status().final_height > Height(1000));
    let (committee, signed) = (network.committee(A), network.foremost(A).status().final_height);
    let word = Archived::sign(&committee.scope, signed, &SecretKey::derived("archive", 0));
    for key in committee.keys() {
        network.give(key, Input::Request(GATE, Request::Archived { ticket: 0, word }), secs(1));
    }
    network.wait(secs(3));
    network.close_gates();
    // It is killed so many milliseconds after that part was sent.
    let moments = [(0, 0), (0, 5), (1, 0), (1, 1), (1, 3), (1, 20), (1, 60)];
    for (round, (index, delay)) in moments.into_iter().enumerate() {
        let is_sent = Rc::new(Cell::new(false));
        let seen = is_sent.clone();
        network.meddle(move |_, _, message| {
            let is_it = matches!(message, PeerMessage::CatchUp(CatchUp::Base(Some(part))) if part.id.index == index);
            seen.set(seen.get() || is_it);
            true
        });
        let (keys, newcomer) = (network.committee(A).keys(), network.state().spares()[0].key);
        let decision = network.order(Action::Replace { validator: keys[round], standby: Some(newcomer) });
        network.until("the part is sent", |_| is_sent.get());
        network.wait(millis(delay));
        let killed = Vec::from_iter(keys.into_iter().filter(|_| round % 2 == 0).chain([newcomer]));
        network.kill(killed.clone());
        network.boot(killed);
        network.see_through(decision);
        let disk = &network.machines[&newcomer].disk;
        let base = disk.oldest_snapshot().filter(|&base| base <= signed);
        let base = base.unwrap_or_else(|| panic!("it has no base in round {round}"));
        let held = BTreeSet::from_iter(disk.blocks().map(|block| block.header.height.0));
        assert!((base.0 + 1..=signed.0 + 1).all(|height| held.contains(&height)), "the log does not go on from it");
    }
}

/// The archive has signed up to the height that is returned, and is down. The fares go on.
fn ahead_of_its_archive() -> (Network, Height) {
    let (mut network, _) = unarchived(Setting::paused(1, 1));
    network.is_quiet = true;
    network.open_gates();
    network.until("there are many blocks", |network| network.foremost(A).status().final_height > Height(1000));
    let (committee, signed) = (network.committee(A), network.foremost(A).status().final_height);
    let word = Archived::sign(&committee.scope, signed, &SecretKey::derived("archive", 0));
    for key in committee.keys() {
        network.give(key, Input::Request(GATE, Request::Archived { ticket: 0, word }), secs(1));
    }
    network.wait(secs(3));
    (network, signed)
}

#[track_caller]
fn assert_has_base(network: &Network, key: PublicKey, signed: Height) {
    let disk = &network.machines[&key].disk;
    let base = disk.oldest_snapshot().filter(|&base| base <= signed).expect("it has no base");
    let held = BTreeSet::from_iter(disk.blocks().map(|block| block.header.height.0));
    assert!((base.0 + 1..=signed.0 + 1).all(|height| held.contains(&height)), "the log does not go on from it");
}

/// The archive tells only the seats what it has, as a real one does.
#[test]
fn a_reserve_drops_the_blocks_and_snapshots_that_the_archive_has_passed() {
    let (mut network, _) = unarchived(Setting::unpaused(1, 2));
    let committee = network.committee(A);
    let late = committee.keys()[1];
    stay_away(&mut network, late);
    let reserve = network.state().seatings()[0].incoming.key;
    network.boot([late]);
    network.until("it keeps its seat", |network| network.state().seatings().is_empty());
    network.meddle(|_, _, _| true);
    network.open_gates();
    network.until("the reserve has four snapshots", |network| network.machines[&reserve].disk.snapshots().count() >= 4);
    network.close_gates();
    network.wait(secs(3));

    let old = network.machines[&reserve].disk.snapshots().nth(1).unwrap().height();
    let assert_pruned = |network: &Network, key: PublicKey| {
        let disk = &network.machines[&key].disk;
        let (snapshots, bytes) = (disk.snapshots().count(), disk.log_bytes());
        let is_pruned = disk.oldest_snapshot() > Some(old) && !disk.holds(old);
        assert!(is_pruned, "it still keeps {snapshots} snapshots and {bytes} bytes of log");
    };
    let signed = network.foremost(A).status().final_height;
    let word = Archived::sign(&committee.scope, signed, &SecretKey::derived("archive", 0));
    for key in committee.keys() {
        network.give(key, Input::Request(GATE, Request::Archived { ticket: 0, word }), millis(1));
    }
    network.open_gates();
    network.until("it saves another", |network| network.machines[&reserve].disk.newest_snapshot() > Some(signed));
    network.close_gates();
    network.wait(secs(30));
    committee.keys().into_iter().for_each(|key| assert_pruned(&network, key));
    assert_pruned(&network, reserve);
}

/// Each answers just in time, and keeps the last part back.
#[test]
fn two_slow_liars_with_the_newest_bases_delay_a_replacement_by_seconds_and_it_has_a_base() {
    let (mut network, signed) = ahead_of_its_archive();
    network.close_gates();
    let (mut keys, newcomer) = (network.committee(A).keys(), standby(0).1.key);
    keys.sort_by_key(|key| network.machines[key].disk.oldest_snapshot());
    let liars = [keys[5], keys[6]];
    let last_parts = liars.map(|key| network.machines[&key].disk.oldest_snapshot_parts() - 1);
    liars.into_iter().for_each(|key| network.machine(key).delay = millis(900));
    let kept_back = Rc::new(Cell::new(0));
    let count = kept_back.clone();
    network.meddle(move |from, _, message| {
        let PeerMessage::CatchUp(CatchUp::Base(Some(part))) = message else { return true };
        let is_last = liars.into_iter().zip(last_parts).any(|it| it == (from, part.id.index));
        count.set(count.get() + u32::from(is_last));
        !is_last
    });
    network.order(Action::Replace { validator: keys[0], standby: None });
    let took = network.until("it sits", |network| network.committee(A).keys().contains(&newcomer));
    assert_eq!(kept_back.get(), 2, "each liar is followed to its last part, once");
    assert!(took < secs(30), "it took {took:?}");
    assert_has_base(&network, newcomer, signed);
}

/// Only the first seat offers a base. It is quick, and its base is many snapshots below the archives' height. Also returns
/// the bytes of its log.
fn replace_beside_the_only_base() -> (Network, PublicKey, u64) {
    let (mut network, _) = replace_beside_a_hoarder(true);
    let holder = network.committee(A).keys()[0];
    network.machine(holder).delay = millis(0);
    // Its runs are short, or not even one would fit its share of a small disk.
    network.meddle(move |from, to, message| {
        let PeerMessage::CatchUp(message) = message else { return true };
        match message {
            CatchUp::Base(part) if from != holder => *part = None,
            CatchUp::WantPast { from, top: Some(top) } if to == holder => *from = Height(top.0.max(10) - 9),
            CatchUp::Past(run) if from == holder => {
                run.blocks.truncate(10);
                run.certificate = fixtures::finalize(&run.blocks.last().unwrap().header).certificate;
            }
            _ => {}
        }
        true
    });
    let past = network.machines[&holder].disk.log_bytes();
    (network, holder, past)
}

/// The newcomer's disk is low once its log has `capacity` bytes. It is measured once a second, as by a node.
fn wait_with_capacity(network: &mut Network, capacity: u64, seconds: u64) {
    let newcomer = standby(0).1.key;
    for _ in 0..seconds {
        let room = capacity.saturating_sub(network.machines[&newcomer].disk.log_bytes());
        network.give(newcomer, Input::DiskRoom(room), secs(0));
        network.give(newcomer, Input::DiskLow(room == 0), secs(0));
        network.wait(secs(1));
        assert!(!network.validator(newcomer).unwrap().status().refuses_transfers, "it refuses transfers");
    }
}

/// Neither later rounds nor restarts give the liar a new share.
#[test]
fn a_liar_who_alone_has_a_base_cannot_fill_a_newcomers_disk() {
    let ((mut network, _, past), newcomer) = (replace_beside_the_only_base(), standby(0).1.key);
    let capacity = past / 3;
    let backfilled = |network: &Network| network.machines[&newcomer].disk.backfilled_bytes();
    wait_with_capacity(&mut network, capacity, 90);
    let before = backfilled(&network);
    assert!(before > 0 && before < capacity / 2, "{before} of {capacity} bytes are spent");
    let restart_thrice = |network: &mut Network| {
        for _ in 0..3 {
            network.kill([newcomer]);
            network.boot([newcomer]);
            wait_with_capacity(network, capacity, 15);
        }
        assert_eq!(backfilled(network), before);
    };
    restart_thrice(&mut network);

    // A seat that has failed does not wait for that base.
    network.kill([network.committee(A).keys()[6]]);
    wait_with_capacity(&mut network, capacity, 90);
    assert!(network.committee(A).keys().contains(&newcomer), "the replacement still waits");
    restart_thrice(&mut network);
}

/// The newcomer sees just what it does in the test above, so there it may not turn the base down for its age.
#[test]
fn a_very_old_base_that_is_the_last_is_copied_once_there_is_room() {
    let ((mut network, holder, past), newcomer) = (replace_beside_the_only_base(), standby(0).1.key);
    wait_with_capacity(&mut network, past / 3, 20);
    let base = network.machines[&holder].disk.oldest_snapshot();
    assert!(network.machines[&newcomer].disk.oldest_snapshot() > base);
    wait_with_capacity(&mut network, past * 8, 90);
    assert_eq!(network.machines[&newcomer].disk.oldest_snapshot(), base);
    assert_has_base(&network, newcomer, Height(1500));
}

/// The disk has room for the holder's whole log, but one peer's share of that is too small for the blocks.
#[test]
fn no_seat_changes_hands_while_the_last_base_does_not_fit_the_newcomers_disk() {
    let ((mut network, holder, past), newcomer) = (replace_beside_the_only_base(), standby(0).1.key);
    wait_with_capacity(&mut network, past, 110);
    assert!(!network.committee(A).keys().contains(&newcomer), "it sits, and has no base");
    wait_with_capacity(&mut network, past * 8, 90);
    let [base, oldest] = [holder, newcomer].map(|key| network.machines[&key].disk.oldest_snapshot());
    assert_eq!(oldest, base, "the base is not copied");
    assert!(network.committee(A).keys().contains(&newcomer), "the replacement still waits");
}
/// Its peers could pass such blocks on, and use up the budget of every later newcomer.
#[test]
fn old_blocks_that_do_not_lead_up_to_the_unarchived_ones_are_not_kept() {
    let ((mut network, liar, _), newcomer) = (replace_beside_the_only_base(), standby(0).1.key);
    let oldest = network.machines[&liar].disk.oldest_snapshot().unwrap().next();
    let (mut asked, is_offered) = ((Height(0), None), Rc::new(Cell::new(false)));
    let offered = is_offered.clone();
    // It denies the blocks just below those that the others have, and gives its first ones.
    network.meddle(move |from, _, message| {
        let PeerMessage::CatchUp(message) = message else { return true };
        match message {
            CatchUp::Base(part) if from != liar => *part = None,
            CatchUp::WantPast { from, top } => asked = (*from, *top),
            CatchUp::Past(_) if from == liar && asked == (oldest, None) => offered.set(true),
            CatchUp::Past(_) if from == liar => *message = CatchUp::NoPast { from: asked.0, next: Height(u64::MAX) },
            _ => {}
        }
        true
    });
    network.until("it sits", |network| network.committee(A).keys().contains(&newcomer));
    assert!(is_offered.get());
    assert!(!network.machines[&newcomer].disk.holds(oldest), "it keeps blocks that lead nowhere");
}

/// Also returns the height of shard A, and the bytes of its blocks.
fn with_unarchived_blocks(count: u64, standbys: u64) -> (Network, Height, u64) {
    let (mut network, _) = unarchived(Setting::paused(1, standbys));
    network.is_quiet = true;
    network.open_gates();
    network.until("there are many blocks", |network| network.foremost(A).status().final_height > Height(count));
    network.close_gates();
    let blocks = network.machines[&network.committee(A).keys()[0]].disk.blocks();
    let bytes = blocks.map(|block| codec::encoded_len(&block) as u64).sum();
    let height = network.foremost(A).status().final_height;
    (network, height, bytes)
}

#[track_caller]
fn assert_newcomer_holds(network: &Network, height: Height) {
    let held = BTreeSet::from_iter(network.machines[&standby(0).1.key].disk.blocks().map(|it| it.header.height.0));
    assert!((1..=height.0).all(|height| held.contains(&height)), "unarchived blocks are missing");
}

/// The liars' runs have one block that the newcomer lacks, and then many that it has. The others' first answers are lost.
fn replace_beside_repeaters(network: &mut Network, liars: usize, capacity: u64) {
    let keys = network.committee(A).keys();
    let lie = move |are_others_heard| {
        move |from, to, message: &mut PeerMessage| {
            match message {
                PeerMessage::CatchUp(CatchUp::WantPast { from, top: Some(top) }) if keys[..liars].contains(&to) => {
                    *from = *top;
                }
                PeerMessage::CatchUp(CatchUp::Past(_)) => return are_others_heard || keys[..2].contains(&from),
                _ => {}
            }
            true
        }
    };
    network.meddle(lie(false));
    network.order(Action::Replace { validator: keys[6], standby: None });
    wait_with_capacity(network, capacity, 30);
    network.meddle(lie(true));
    wait_with_capacity(network, capacity, 30);
}

#[test]
fn two_liars_whose_runs_repeat_each_other_neither_fill_a_newcomers_disk_nor_keep_blocks_from_it() {
    let (mut network, height, _) = with_unarchived_blocks(1000, 1);
    let capacity = 3 * network.machines[&network.committee(A).keys()[0]].disk.log_bytes();
    replace_beside_repeaters(&mut network, 2, capacity);
    assert_newcomer_holds(&network, height);
}

#[test]
fn two_liars_cannot_fill_a_disk_that_has_room_for_an_honest_backfill() {
    let replace = |liars| {
        let (mut network, height, bytes) = with_unarchived_blocks(1000, 1);
        replace_beside_repeaters(&mut network, liars, 2 * bytes);
        assert_newcomer_holds(&network, height);
    };
    replace(0);
    replace(2);
}

/// Nobody has the first block, so the backfill ends with a hole, just after the last run has come.
#[test]
fn a_standby_is_not_ready_while_backfilled_blocks_wait_for_their_write() {
    let (mut network, height) = unarchived(Setting::paused(1, 1));
    let (newcomer, is_ready) = (standby(0).1.key, Rc::new(Cell::new(false)));
    let (reported, mut asked) = (is_ready.clone(), (Height(0), None));
    network.meddle(move |from, _, message| {
        match message {
            PeerMessage::CatchUp(CatchUp::WantPast { from, top }) => asked = (*from, *top),
            PeerMessage::CatchUp(CatchUp::Past(run)) if asked.1 > Some(Height(1)) => {
                run.blocks.retain(|block| block.header.height > Height(1));
            }
            PeerMessage::CatchUp(answer @ CatchUp::Past(_)) => {
                *answer = CatchUp::NoPast { from: asked.0, next: Height(2) };
            }
            PeerMessage::Membership(Membership::Health(report)) if from == newcomer => {
                reported.set(reported.get() || report.health.condition == Condition::Following { caught_up: true });
            }
            _ => {}
        }
        true
    });
    network.order(Action::Replace { validator: network.committee(A).keys()[0], standby: None });
    network.until("it says that it is ready", |_| is_ready.get());
    network.kill([newcomer]);
    let disk = &network.machines[&newcomer].disk;
    assert!((1..=height.0).all(|it| disk.holds(Height(it)) == (it > 1)), "unarchived blocks are missing");
}

/// Its disk hangs while it backfills, so all that it fetches from then on is in memory only.
#[test]
fn the_last_holder_keeps_its_seat_until_its_successor_has_synced_the_blocks() {
    let (mut network, height) = unarchived(Setting::paused(1, 1));
    let (keys, newcomer) = (network.committee(A).keys(), standby(0).1.key);
    hold_up_backfills(&mut network);
    let decision = network.order(Action::Replace { validator: keys[0], standby: None });
    network.wait(secs(3));
    network.machine(newcomer).is_full = true;
    network
        .meddle(move |from, _, message| from == keys[0] || !matches!(message, PeerMessage::CatchUp(CatchUp::Past(_))));
    network.wait(secs(60));
    assert!(!network.machines[&newcomer].disk.holds(Height(1)));
    assert!(network.committee(A).keys() == keys && !network.machines[&keys[0]].retired, "the last holder has left");

    network.kill([newcomer]);
    network.machine(newcomer).is_full = false;
    network.boot([newcomer]);
    network.see_through(decision);
    assert_held_by_all(&mut network, height);
}

/// The holder has backfilled, so it passes its runs on whole. The liar is quicker, and gives all but the first block of each.
#[test]
fn a_liar_cannot_keep_the_last_holders_blocks_out_by_making_its_runs_repeat() {
    let (mut network, height, bytes) = with_unarchived_blocks(3000, 2);
    let (keys, holder, newcomer) = (network.committee(A).keys(), standby(1).1.key, standby(0).1.key);
    network.carry_out(Action::Replace { validator: keys[6], standby: Some(holder) });
    network.machine(holder).delay = millis(100);
    let (runs, mut asked) = (Vec::from_iter(network.machines[&holder].disk.backfilled_runs()), (Height(0), None));
    network.meddle(move |from, _, message| {
        let PeerMessage::CatchUp(message) = message else { return true };
        match message {
            CatchUp::WantPast { from, top } => asked = (*from, *top),
            CatchUp::Past(past) if from != holder && past.blocks[0].header.height <= height => {
                let first = |run: &FinalRun| Some(run.blocks[0].header.height);
                *message = match runs
                    .iter()
                    .find(|run| (first(run)..=Some(run.certificate.block().height)).contains(&asked.1))
                {
                    Some(run) if from == keys[0] && first(run) < asked.1 => {
                        CatchUp::Past(FinalRun { blocks: run.blocks[1..].to_vec(), ..run.clone() })
                    }
                    _ => CatchUp::NoPast { from: asked.0, next: Height(u64::MAX) },
                };
            }
            _ => {}
        }
        true
    });
    network.order(Action::Replace { validator: keys[5], standby: None });
    wait_with_capacity(&mut network, 4 * bytes, 120);
    assert_newcomer_holds(&network, height);
    assert!(network.committee(A).keys().contains(&newcomer), "the replacement still waits");
}

/// A backup has only the newest snapshot. Each is also killed when it has saved its base, and has not heard so.
#[test]
fn a_base_outlasts_seven_backups_that_are_put_back_in_turn() {
    let (mut network, signed) = ahead_of_its_archive();
    let keys = network.committee(A).keys();
    network.until("all have a later snapshot", |network| {
        keys.iter().all(|key| network.machines[key].disk.newest_snapshot() > Some(signed))
    });
    network.close_gates();
    for key in keys {
        let backup = network.machines[&key].disk.backup();
        assert!(backup.oldest_snapshot() > Some(signed));
        network.kill([key]);
        network.machine(key).disk = backup;
        network.boot([key]);
        network.until("it saves a base", |network| network.machines[&key].disk.oldest_snapshot() <= Some(signed));
        network.kill([key]);
        network.boot([key]);
        network.wait(secs(10));
        assert_has_base(&network, key, signed);
    }
}

#[test]
fn a_kill_between_saving_a_snapshot_and_pruning_loses_no_base_and_keeps_no_old_one_for_good() {
    let (mut network, signed) = ahead_of_its_archive();
    let committee = network.committee(A);
    let key = committee.keys().into_iter().find(|&key| key != network.leader(A)).unwrap();
    let kill_when_saved = |network: &mut Network| {
        let before = network.machines[&key].disk.newest_snapshot();
        network.until("it saves one", |network| network.machines[&key].disk.newest_snapshot() > before);
        network.kill([key]);
        network.machines[&key].disk.newest_snapshot()
    };
    kill_when_saved(&mut network);
    network.boot([key]);
    network.wait(millis(100));
    assert_has_base(&network, key, signed);

    // Now the archive is ahead of it, so the next snapshot lets all older ones go.
    let word = Archived::sign(&committee.scope, Height(1_000_000), &SecretKey::derived("archive", 0));
    network.give(key, Input::Request(GATE, Request::Archived { ticket: 0, word }), millis(1));
    network.wait(millis(100));
    let saved = kill_when_saved(&mut network);
    assert!(network.machines[&key].disk.oldest_snapshot() < saved, "the kill came too late");
    network.boot([key]);
    network.until("the older one goes", |network| network.machines[&key].disk.oldest_snapshot() >= saved);
    network.until("it votes again", |network| network.is_active(key));
}
