//! Each checker can fail: break what its invariant rests on, and it says so.

use super::story::{GOV, fair_weather, governed, holds, play};
use crate::sim::checks::Seen;
use crate::sim::checks::retirements::check_notice;
use crate::sim::mix::{Mix, Traitor, ms};
use crate::sim::network::{Class, Parties};
use crate::sim::recovery::Phase;
use crate::sim::riders::{Errand, FAVOURITE, Wish};
use crate::sim::world::World;
use crate::workload::Lie;
use client::{Done, Governed, Payment, ReadToken};
use governance::Governance;
use protocol::wire::{CatchUp, ConsensusMessage, MAX_FRAME_BYTES, PartId, PeerMessage, Proposal, SnapshotPart};
use protocol::{Action, Address, Block, Entry, Parcel, SecretKey, StreamEntry, Transfer};
use protocol::{AlreadyChecked, Certificate, Epoch, Now, QUORUM, Signature, View};
use protocol::{Amount, BlockId, Hash, Height, Invalid, Kind, Moment, Seat, ShardId, Statement, fixtures};
use std::collections::BTreeSet;
use std::time::Duration;
use validator::{Event, Input, Output, Replay, Setup, Stored};

#[track_caller]
fn is_caught_by(invariant: &str, mix: Mix, arrange: impl Fn(&mut World)) {
    let mut others = BTreeSet::new();
    let is_caught = play(&mix, 200, arrange).filter_map(|run| run.violation).any(|violation| {
        others.insert(violation.invariant);
        violation.invariant == invariant
    });
    assert!(is_caught, "only {others:?} failed");
}

fn brief() -> Mix {
    fair_weather(1, ms(300))
}

fn three_twins() -> Mix {
    let twins = |seat| Traitor { shard: ShardId(0), seat: Seat::new(seat), twins: true };
    Mix { traitors: (0..3).map(twins).collect(), ..brief() }
}

/// Shows the checkers a ballot from seat 1, made from the lock that it holds.
fn plant_ballot(world: &mut World, forge: fn(Statement) -> Statement) {
    let machine = &world.machines[world.seat(1)];
    let lock = machine.validator().unwrap().replica().voting().lock().unwrap().statement;
    let ballot =
        forge(Statement { kind: Kind::Vote, ..lock }).sign(&world.cast.genesis.scope(ShardId(0)), &machine.key);
    let output = Output::Send(Vec::new(), PeerMessage::Consensus(ConsensusMessage::SignedStatement(ballot)));
    world.checks.observe(Seen::Output(&machine.who, &output));
}

#[test]
fn a_third_traitor_lets_a_fork_be_formed() {
    is_caught_by("forks", three_twins(), |_| ());
}

#[test]
fn a_third_traitor_that_the_checkers_are_not_told_of_forks_the_logs() {
    is_caught_by("agreement", three_twins(), |world| world.checks.truth.traitors.clear());
}

#[test]
fn a_vote_for_a_block_that_is_not_on_disk_is_caught() {
    is_caught_by("durability", brief(), |world| {
        let higher = |it: Statement| Statement { block: BlockId { height: Height(999), ..it.block }, ..it };
        world.agenda.after(ms(200), move |world| plant_ballot(world, higher));
    });
}

#[test]
fn such_a_vote_is_caught_on_its_way_to_a_client_too() {
    is_caught_by("durability", brief(), |world| {
        world.agenda.after(ms(200), |world| {
            let machine = &world.machines[world.seat(1)];
            let lock = machine.validator().unwrap().replica().voting().lock().unwrap().statement;
            let vote = Statement { kind: Kind::Vote, block: BlockId { height: Height(999), ..lock.block }, ..lock };
            let reply = protocol::wire::Reply::Ballot(vote.sign(&world.cast.genesis.scope(ShardId(0)), &machine.key));
            world.checks.observe(Seen::Output(&machine.who, &Output::Reply(validator::ClientId(0), reply)));
        });
    });
}

#[test]
fn a_second_vote_for_one_height_is_caught() {
    is_caught_by("equivocation", brief(), |world| {
        world.agenda.after(ms(200), |world| {
            // Or it would be caught as a vote for a block that is not on disk.
            let (who, height) = (world.machines[world.seat(1)].who, world.checks.truth.height(ShardId(0)));
            world.checks.observe(Seen::Input(&who, &Input::SnapshotSaved(height)));
            plant_ballot(world, |it| Statement { block: BlockId { hash: Hash::ZERO, ..it.block }, ..it });
        });
    });
}

/// At a height that has long been final.
const RIVAL: BlockId = BlockId { height: Height(1), hash: Hash::ZERO };

/// Shows the checkers seat 1 proposing [`RIVAL`]. A proposal need not be on disk, so only `own_log` objects to it.
fn plant_rival(world: &mut World) {
    let machine = &world.machines[world.seat(1)];
    let block = machine.validator().unwrap().chain().tip().block().unwrap().clone();
    let statement = Statement { kind: Kind::Propose, epoch: Epoch(0), view: View(1), block: RIVAL };
    let ballot = statement.sign(&world.cast.genesis.scope(ShardId(0)), &machine.key);
    let message = PeerMessage::Consensus(ConsensusMessage::Proposal(Proposal { ballot, block }));
    world.checks.observe(Seen::Output(&machine.who, &Output::Send(Vec::new(), message)));
}

#[test]
fn signing_for_a_rival_of_a_final_block_is_caught() {
    is_caught_by("own_log", brief(), |world| world.agenda.after(ms(250), plant_rival));
}

/// Ballots wait until an installed snapshot is saved, so they may be older than the blocks that are final by then.
#[test]
fn a_snapshot_of_height_0_excuses_a_rival_only_until_it_is_saved() {
    let story = |saved_at: Duration| {
        move |world: &mut World| {
            let who = world.machines[world.seat(1)].who;
            let installed = Output::Event(Event::InstalledSnapshot(Height(0)));
            world.agenda.after(ms(1), move |world| world.checks.observe(Seen::Output(&who, &installed)));
            let saved = Input::SnapshotSaved(Height(0));
            world.agenda.after(saved_at, move |world| world.checks.observe(Seen::Input(&who, &saved)));
            world.agenda.after(ms(250), plant_rival);
        }
    };
    holds(brief(), story(ms(251)));
    is_caught_by("own_log", brief(), story(ms(100)));
}

/// Shows the checkers seat 1 as it would be with a lock of view 1 on this block.
#[track_caller]
fn a_lock_is_caught(why: &str, block: BlockId) {
    let plant = move |world: &mut World| {
        let machine = &world.machines[world.seat(1)];
        let (who, real) = (&machine.who, machine.validator().unwrap());
        let statement = Statement { kind: Kind::Vote, epoch: Epoch(0), view: View(1), block };
        let signatures = Seat::all().take(QUORUM).map(|seat| (seat, Signature([0; 64]))).collect();
        let lock = Certificate { statement, signatures }.verify(real.chain().committee(), &AlreadyChecked).unwrap();
        let (mut voting, mut replay) = (real.replica().voting().clone(), Replay::new(real.chain().clone()));
        assert!(voting.take_lock(&lock, |_| None));
        replay.record(&Stored::Voting(Box::new(voting)).to_record().bytes);
        let (key, verifier) = (machine.key.clone(), world.verifier.clone());
        let setup = Setup { key, config: Default::default(), verifier, entropy: [0; 32] };
        let validator = &replay.finish(setup, Now { moment: Moment(0), time: world.time() });
        world.checks.observe(Seen::Polled { who, validator, now: Moment(0), had_input: true });
    };
    let violation = play(&brief(), 1, |world| world.agenda.after(ms(250), plant)).next().unwrap().violation.unwrap();
    assert!(violation.invariant == "locks" && violation.detail.contains(why), "{violation}");
}

#[test]
fn a_lock_on_a_block_that_is_not_held_is_caught() {
    a_lock_is_caught("does not hold", BlockId { height: Height(999), ..RIVAL });
}

#[test]
fn taking_a_lock_on_a_rival_of_a_final_block_is_caught() {
    a_lock_is_caught("took a lock", RIVAL);
}

/// Seat 0 leads, and its disk is too slow for a proposal to leave. It is then shown with its tail and without the blocks.
#[test]
fn dropping_an_unsent_block_that_is_not_ruled_out_is_caught() {
    let plant = |world: &mut World| {
        let machine = &world.machines[world.seat(0)];
        let (who, real) = (&machine.who, machine.validator().unwrap());
        let voting = real.replica().voting().clone();
        assert!(!voting.tail().is_empty() && world.checks.truth.block(&voting.head().hash).is_none());
        let mut replay = Replay::new(world.machines[world.seat(1)].validator().unwrap().chain().clone());
        replay.record(&Stored::Voting(Box::new(voting)).to_record().bytes);
        let (key, verifier) = (machine.key.clone(), world.verifier.clone());
        let setup = Setup { key, config: Default::default(), verifier, entropy: [0; 32] };
        let validator = &replay.finish(setup, Now { moment: Moment(0), time: world.time() });
        world.checks.observe(Seen::Polled { who, validator, now: Moment(0), had_input: true });
    };
    let mix = Mix { disk_sync: ms(200), syncs_block: false, ..brief() };
    let violation = play(&mix, 1, |world| world.agenda.after(ms(100), plant)).next().unwrap().violation.unwrap();
    assert!(violation.invariant == "locks" && violation.detail.contains("does not hold"), "{violation}");
}

#[test]
fn a_message_that_no_link_would_carry_is_caught() {
    is_caught_by("frames", brief(), |world| {
        world.agenda.after(ms(200), |world| {
            let part = SnapshotPart { id: PartId { height: Height(1), index: 1 }, bytes: vec![0; MAX_FRAME_BYTES] };
            world.send_to_peers(0, vec![world.machines[1].who.key], &PeerMessage::CatchUp(CatchUp::Part(part)));
        });
    });
}

#[test]
fn a_third_random_liar_forks_the_logs_without_a_script() {
    is_caught_by("agreement", fair_weather(1, ms(500)).with_liars(0, &[0, 1, 2], Lie::Random), |world| {
        world.checks.truth.traitors.clear();
        // Three liars can keep the shard from recovering, which is not the point here.
        world.agenda.after(ms(499), |world| world.phase = Phase::Over);
    });
}

#[test]
fn a_credit_that_the_ledger_lacks_is_caught() {
    is_caught_by("money", brief(), |world| {
        let (account, balance) = (world.cast.address(0), world.cast.accounts[0].1);
        world.checks.truth.books.set(&account, ShardId(0), Height(0), balance.checked_add(Amount(1)));
    });
}

#[test]
fn the_books_take_no_made_up_payer_but_those_of_the_lie_junk() {
    holds(brief(), |world| {
        world.agenda.after(ms(250), |world| {
            let truth = &mut world.checks.truth;
            let mut block = Block::clone(truth.block(truth.log(ShardId(0)).last().unwrap()).unwrap());
            let mut enter = |payer: SecretKey| {
                let transfer = Transfer { payer: Address(payer.public()), ..fixtures::transfer(0, 1, 5, 0).transfer };
                block.body.entries = vec![Entry::Transfer(transfer.sign(&payer))];
                truth.books.enter(&block)
            };
            assert_eq!(enter(SecretKey::derived("junk", 0)), Ok(()));
            assert!(enter(SecretKey::derived("stranger", 0)).is_err());
            world.phase = Phase::Over;
        });
    });
}

#[test]
fn calling_a_valid_transfer_invalid_is_caught() {
    is_caught_by("receipts", brief(), |world| {
        let errand = Errand { rider: 0, wish: Wish::Pay(Box::new(fixtures::transfer(0, 1, 5, 0))) };
        world.checks.observe(Seen::Answered(0, &errand, &Done::Pay(Payment::Invalid(Invalid::BadSignature))));
    });
}

#[test]
fn riders_who_lose_their_tokens_get_stale_reads() {
    fn lose_tokens(world: &mut World) {
        world.riders.tokens.fill(ReadToken::default());
        world.agenda.after(ms(1), lose_tokens);
    }
    let mix = Mix { between_taps: ms(10), ..fair_weather(2, ms(1000)) };
    is_caught_by("reads", mix.with_liars(0, &[0], Lie::StaleRead), lose_tokens);
}

#[test]
fn a_deadline_that_stays_in_the_past_is_caught() {
    is_caught_by("deadlines", brief(), |world| {
        world.agenda.after(ms(200), |world| {
            let machine = &world.machines[0];
            let (who, validator) = (&machine.who, machine.validator().unwrap());
            (0..30).for_each(|_| {
                world.checks.observe(Seen::Polled { who, validator, now: Moment::NEVER, had_input: false })
            });
        });
    });
}

#[test]
fn a_shard_that_stays_without_a_quorum_is_caught() {
    is_caught_by("recovery", brief(), |world| {
        let three = Parties::machines([0, 1, 2].map(|seat| world.seat(seat)));
        world.agenda.after(ms(301), move |world| world.cut(three, Parties::ALL, None));
    });
}

#[test]
fn one_validator_that_never_votes_again_is_caught() {
    is_caught_by("recovery", brief(), |world| {
        let one = Parties::machines([world.seat(4)]);
        world.agenda.after(ms(301), move |world| world.cut(one, Parties::ALL, Some(Class::Vote)));
    });
}

/// Breaks something as soon as the first trial of `service` has begun, when all earlier riders have had their answers.
fn in_the_trial(world: &mut World, harm: fn(&mut World)) {
    let is_fare = |errand: &Errand| matches!(&errand.wish, Wish::Pay(it) if it.transfer.amount == Amount(1));
    if world.now() > world.riders.last_tap && world.riders.errands.values().any(is_fare) {
        harm(world);
    } else {
        world.agenda.after(Duration::from_micros(500), move |world| in_the_trial(world, harm));
    }
}

#[track_caller]
fn service_lacks(what: &str, harm: fn(&mut World)) {
    let run = play(&fair_weather(2, ms(300)), 1, |world| in_the_trial(world, harm)).next().unwrap();
    let violation = run.violation.unwrap();
    assert!(violation.invariant == "service" && violation.detail.contains(what), "{violation}");
}

#[test]
fn a_shard_that_makes_blocks_and_refuses_every_fare_is_caught() {
    service_lacks("shard 1 has paid no fresh fare", |world| {
        let members: Vec<_> = world.members(ShardId(1)).map(|machine| machine.who.machine).collect();
        members.into_iter().for_each(|machine| world.give(machine, Input::DiskLow(true)));
    });
}

#[test]
fn a_shard_that_pays_fares_and_shows_no_balance_is_caught() {
    service_lacks("'s read of ", |world| {
        let members = Parties::machines(world.members(ShardId(1)).map(|machine| machine.who.machine));
        world.cut(members, Parties::ALL, Some(Class::Reading));
    });
}

#[test]
fn a_command_that_the_operators_did_not_sign_is_caught() {
    is_caught_by("commands", governed(1, 0, ms(1000)), |world| {
        let command = world.checks.truth.governance.draft(Action::Pause, world.time() + ms(9000));
        world.submit(fixtures::endorse(command));
    });
}

/// Governance's clocks are briefly ahead by 41 s and then by 83 s. Its state is then shown with those times closed.
#[test]
fn an_expiry_that_brief_jumps_of_the_clocks_have_closed_is_caught() {
    let plant = |world: &mut World| {
        let validator = world.members(GOV).find_map(|machine| machine.validator()).unwrap();
        let (at, state) = (validator.chain().final_header().unwrap(), validator.chain().governance().unwrap());
        let mut governed = Governed { at: at.clone(), state: Governance::clone(state) };
        let signed = fixtures::endorse(state.draft(Action::Pause, world.time() + ms(60_000)));
        governed.state.set_closed_expiries(vec![(world.time(), world.time() + ms(80_000))]);
        world.checks.observe(Seen::Governed(&signed, &governed));
    };
    let jump_twice = |world: &mut World| {
        for (at, skew) in [(1000, 41_000_000), (3000, 83_000_000), (5000, 0)] {
            world.skew_after(ms(at), GOV, 7, skew);
        }
        world.agenda.after(ms(8000), plant);
    };
    let violation = play(&governed(1, 0, ms(9000)), 1, jump_twice).next().unwrap().violation.unwrap();
    assert!(violation.invariant == "commands" && violation.detail.contains("closed"), "{violation}");
}

#[test]
fn a_third_slanderer_gets_the_honest_blamed() {
    let mix = governed(2, 1, ms(8000)).with_liars(0, &[4, 5, 6], Lie::Slander);
    is_caught_by("slander", mix, |_| ());
}

#[test]
fn an_eviction_from_a_shard_that_has_suffered_nothing_is_caught() {
    is_caught_by("slander", governed(1, 1, ms(14_000)), |world| {
        world.agenda.after(ms(100), |world| world.stop(world.seat(6), true));
    });
}

#[test]
fn an_order_that_is_never_carried_out_is_caught() {
    let mix = governed(1, 1, ms(1000));
    let mut runs = play(&mix, 1, |world| {
        let standby = Parties::machines([world.machines.len() - 1]);
        let starve = move |world: &mut World| world.cut(Parties::ALL, standby, Some(Class::CatchUp));
        [0, 1000].into_iter().for_each(|at| world.agenda.after(ms(at) + Duration::from_micros(1), starve));
        world.in_turn(1, |world, _| Action::Replace { validator: world.machines[7].who.key, standby: None });
    });
    assert!(runs.next().unwrap().violation.unwrap().detail.ends_with("not done"));
}

/// A rider pays the favourite from another shard, and the credit is held up until the lull. Nobody else taps. Returns
/// that rider, and the third shard.
fn hold_up_a_credit(world: &mut World) -> (usize, ShardId) {
    let (cast, to) = (world.cast.clone(), world.favourites_owner());
    let [from, third] = [1, 2].map(|step| ShardId((to.0 + step) % 3));
    let rider = (0..).find(|&rider| cast.genesis.directory.shard_of(&cast.address(rider)) == from).unwrap();
    let [senders, receivers] = [from, to].map(|it| Parties::machines(world.members(it).map(|it| it.who.machine)));
    world.cut(senders, receivers, None);
    world.riders.last_tap = world.now();
    let (network, payer, payee) = (cast.genesis.network, cast.address(rider), cast.address(FAVOURITE));
    let transfer = Transfer { network, payer, payee, ..fixtures::transfer(0, 0, 1, 0).transfer };
    let signed = Box::new(transfer.sign(&cast.accounts[rider].0));
    world.agenda.after(ms(200), move |world| world.begin_errand(rider, Wish::Pay(signed)));
    (rider, third)
}

/// Once the story's move is done, the rider reads the favourite's balance. That must be caught just if it loses its token.
fn is_caught_only_without_a_token(arrange: fn(&mut World) -> usize) {
    let story = |loses_token: bool| {
        move |world: &mut World| {
            let rider = arrange(world);
            world.agenda.after(ms(1800), move |world| {
                if loses_token {
                    world.riders.tokens[rider] = ReadToken::default();
                }
                world.begin_errand(rider, Wish::Read(world.cast.address(FAVOURITE)));
            });
        }
    };
    holds(governed(3, 0, ms(2200)), story(false));
    // Only what follows an account through its owners names both the shard and the transfer.
    let follows_owners = |detail: &str| detail.contains(" of shard ") && detail.contains(", lacks ");
    for violation in play(&governed(3, 0, ms(2200)), 4, story(true)).map(|run| run.violation.unwrap()) {
        assert!(violation.invariant == "reads" && follows_owners(&violation.detail), "{violation:?}");
    }
}

#[test]
fn a_rider_who_loses_its_token_misses_a_credit_that_chases_an_account() {
    is_caught_only_without_a_token(|world| {
        let (payer, third) = hold_up_a_credit(world);
        world.agenda.after(ms(500), move |world| world.in_turn(1, move |world, _| world.move_favourite_to(third)));
        payer
    });
}

#[test]
fn a_rider_who_loses_its_token_misses_the_credit_of_a_debit_that_it_has_read_in_a_moved_account() {
    is_caught_only_without_a_token(|world| {
        let (payer, to) = hold_up_a_credit(world);
        let payer = world.cast.address(payer);
        let action = Action::MoveRun { run: protocol::Run::of(payer.bucket()), to };
        world.agenda.after(ms(500), move |world| world.in_turn(1, move |_, _| action.clone()));
        world.agenda.after(ms(1400), move |world| world.begin_errand(FAVOURITE, Wish::Read(payer)));
        FAVOURITE
    });
}

/// After a move, shows the books a block of the new owner that is made from the entries that `forge` gives.
fn is_refused_after_a_move(why: &'static str, forge: fn(Entry) -> Option<Entry>) {
    is_refused_after_a_move_in(governed(2, 0, ms(2000)), why, forge);
}

pub fn is_refused_after_a_move_in(mix: Mix, why: &'static str, forge: fn(Entry) -> Option<Entry>) {
    holds(mix, |world| {
        world.riders.travelling = vec![FAVOURITE];
        world.in_turn(1, |world, _| world.move_favourite_to(ShardId(1 - world.favourites_owner().0)));
        world.agenda.after(ms(1900), move |world| {
            let (owner, truth) = (world.favourites_owner(), &mut world.checks.truth);
            let blocks = [ShardId(1 - owner.0), owner].map(|it| truth.log(it)).concat();
            let blocks: Vec<_> = blocks.iter().filter_map(|hash| truth.block(hash)).collect();
            let entry = blocks.iter().flat_map(|block| &block.body.entries).cloned().find_map(forge).unwrap();
            let mut forged = Block::clone(blocks.last().unwrap());
            forged.body.entries = vec![entry];
            let refusal = truth.books.enter(&forged).unwrap_err();
            assert!(refusal.contains(why), "{refusal}");
            world.phase = Phase::Over;
        });
    });
}

pub fn with_parcel(entry: Entry, spoil: fn(&mut Parcel) -> bool) -> Option<Entry> {
    let Entry::Slice(mut slice) = entry else { return None };
    let spoilt = slice.entries.iter_mut().any(|it| if let StreamEntry::Parcel(it) = it { spoil(it) } else { false });
    spoilt.then_some(Entry::Slice(slice))
}

#[test]
fn a_transfer_that_a_new_owner_executes_again_is_caught() {
    is_refused_after_a_move("executes again", |entry| matches!(entry, Entry::Transfer(_)).then_some(entry));
}

#[test]
fn a_parcel_with_too_much_money_is_caught() {
    is_refused_after_a_move("where the books have", |entry| {
        with_parcel(entry, |parcel| {
            let Parcel::Accounts(accounts) = parcel else { return false };
            accounts[0].1.0 += 1;
            true
        })
    });
}

#[test]
fn a_parcel_that_forgets_a_transfer_is_caught() {
    is_refused_after_a_move("where the books have", |entry| {
        with_parcel(entry, |parcel| if let Parcel::Memory(memory) = parcel { memory.pop().is_some() } else { false })
    });
}

#[test]
fn a_retirement_notice_that_leaves_a_block_out_or_has_another_root_is_caught() {
    holds(governed(2, 0, ms(12_000)), |world| {
        world.in_turn(1, |_, _| Action::Retire { shard: ShardId(0) });
        world.agenda.after(ms(11_000), |world| {
            let (truth, notice) = (&world.checks.truth, *world.directory().retirement(ShardId(0)).unwrap());
            let height = Height(notice.history.height.0 - 1);
            let shorter = protocol::merkle::Frontier::from_iter(truth.log(ShardId(0))[..=height.0 as usize].to_vec());
            for height in [height, notice.history.height] {
                let history = protocol::HistoryRoot { height, root: shorter.root() };
                assert!(check_notice(&protocol::Retirement { history, ..notice }, truth).is_err());
            }
        });
    });
}

/// As if the disk had only pretended to sync. The roll call would expose it, and a rejoin would hide the loss.
#[test]
fn a_restart_that_has_lost_a_synced_write_is_caught() {
    is_caught_by("restarts", brief(), |world| {
        world.agenda.after(ms(100), |world| {
            let (victim, earlier) = (world.seat(1), world.machines[world.seat(1)].disk.copy());
            world.agenda.after(ms(100), move |world| {
                world.stop(victim, false);
                world.machines[victim].disk = earlier;
                world.start(victim);
            });
        });
    });
}
