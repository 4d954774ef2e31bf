//! Wrong answers of an archive, and ways in which one validator can stop it.

use crate::world::*;
use chain::Chain;
use client::ReadToken;
use protocol::wire::FinalRun;
use protocol::*;
use ridgeline_archive::{Absence, Error, Indexer, Inquiry};
use std::sync::Arc;
use std::time::Duration;

/// L6 lets a leader date its blocks 5 s ahead. It needs no liar: an honest leader's clock may be that far off.
#[test]
fn a_paid_fare_is_not_said_to_be_not_found_when_its_leader_dates_blocks_ahead() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let (payer, ahead) = (world.wallet_in(SHARDS[0]), Duration::from_secs(4));
    world.time += ahead;
    world.block(SHARDS[0], []);
    books.catch_up(&world, [SHARDS[0]]);
    let paid = world.pay(payer, payer, 5, "");
    world.time = world.time - ahead;

    // A second later, by the true time, the merchant asks. The archive has not fetched the fare's block yet.
    world.time += Duration::from_secs(1);
    let asked = world.inquire();
    SHARDS[1..].iter().for_each(|&shard| world.block(shard, []));
    books.catch_up(&world, [SHARDS[1], SHARDS[2]]);
    let answer = books.archive.transfer(paid.settlement.id, Absence::AsOf(asked), &ReadToken::default());
    assert!(matches!(answer, Err(Error::Behind { .. })), "a paid fare was looked up, and the answer is {answer:?}");
}

/// The archive has the shards up to `written` s from now by the reader's clock. Then a question is put.
fn absence(written: i64, goes_on: bool) -> Result<bool, Error> {
    let now = ridgeline_archive::calendar::now();
    let mut world = World::founded_at(Time(now.0.saturating_add_signed(written * 1_000_000)));
    let mut books = Books::new(&world);
    world.deliver();
    let absence = Absence::AsOf(world.inquire());
    if goes_on {
        SHARDS.into_iter().for_each(|shard| world.block(shard, []));
    }
    books.catch_up(&world, SHARDS);
    books.archive.transfer(TransferId([1; 32]), absence, &ReadToken::default()).map(|found| found.is_none())
}

#[test]
fn nothing_is_not_found_by_blocks_that_only_seem_later_than_the_question() {
    // Among them a leader that is 5 s ahead with a reader that is 4 s behind, and a reader that is ten minutes behind.
    for written in [-600, 0, 9, 600] {
        assert!(matches!(absence(written, false), Err(Error::Behind { .. })), "with blocks dated {written} s ahead");
        assert_eq!(absence(written, true), Ok(true), "with blocks dated {written} s ahead");
    }
}

#[test]
fn two_liars_neither_deny_a_fare_nor_hold_up_a_denial() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    world.deliver();
    SHARDS.into_iter().for_each(|shard| world.block(shard, []));
    books.catch_up(&world, SHARDS);
    let payer = world.wallet_in(SHARDS[0]);
    let Settlement { id, position: Position { height, .. }, .. } = world.pay(payer, payer, 5, "").settlement;
    let keys = world.chain(SHARDS[0]).committee().keys();
    let hearing = |signed: &[u64]| {
        let inquiry = Inquiry::default();
        for shard in [SHARDS[1], SHARDS[2]] {
            // The keys of other shards do not speak for this one.
            for key in world.chain(shard).committee().keys() {
                [shard, SHARDS[0]].into_iter().for_each(|shard| inquiry.hear(shard, key, Height(0)));
            }
        }
        keys.iter().zip(signed).for_each(|(&key, &signed)| inquiry.hear(SHARDS[0], key, Height(signed)));
        Absence::AsOf(inquiry)
    };
    // The liars, and two honest validators that the fare went without.
    let (four, all) = (hearing(&[0; 4]), hearing(&[0, 0, 0, 0, height.0, height.0, height.0]));
    let (silent, boasting) = (hearing(&[height.0; 5]), hearing(&[&[u64::MAX; 2][..], &[height.0; 5]].concat()));
    assert_eq!(books.archive.transfer(id, four, &ReadToken::default()), Err(Error::Unheard(SHARDS[0])));
    assert!(matches!(books.archive.transfer(id, all, &ReadToken::default()), Err(Error::Behind { .. })));

    world.block(SHARDS[0], []);
    books.catch_up(&world, SHARDS);
    for absence in [silent, boasting] {
        assert_eq!(books.archive.transfer(TransferId([1; 32]), absence, &ReadToken::default()), Ok(None));
    }
}

/// Where the decimal mark is a comma, spreadsheets split a CSV file at semicolons. A quote then protects nothing, since
/// it does not begin a cell.
#[test]
fn a_reference_puts_no_formula_in_a_spreadsheet_that_splits_at_semicolons() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let [payer, shop, _] = SHARDS.map(|shard| world.wallet_in(shard));
    world.pay(payer, shop, 1, "x;=cmd|' /c calc'!A0;");
    world.deliver();
    world.pass(DAY);
    books.catch_up(&world, SHARDS);
    let lines = books.statement(shop, FIRST_DAY).unwrap();
    let formula = lines.iter().flat_map(|line| line.split(';')).find(|cell| cell.starts_with('='));
    assert_eq!(formula, None);
}

/// Every reference of up to three of these, wherever a reader may begin a cell. East Asian spreadsheets take the wide signs too.
#[test]
fn no_short_reference_begins_a_cell_with_a_formulas_sign() {
    const SIGNS: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];
    let mut world = World::new();
    let mut books = Books::new(&world);
    let [payer, shop, _] = SHARDS.map(|shard| world.wallet_in(shard));
    let leads = ["", ";", "\"", "'", " ", "\u{a0}", "\u{3000}"];
    let leads = leads.iter().flat_map(|first| leads.map(|second| format!("{first}{second}")));
    let references = Vec::from_iter(leads.flat_map(|lead| SIGNS.map(|sign| format!("{lead}{sign}1"))));
    let fares = references.iter().map(|reference| Entry::Transfer(world.transfer(payer, shop, 1, reference)));
    let fares = Vec::from_iter(fares);
    world.block(SHARDS[0], fares);
    world.deliver();
    world.pass(DAY);
    books.catch_up(&world, SHARDS);
    let lines = books.statement(shop, FIRST_DAY).unwrap();
    assert!(lines.len() > references.len());
    let cells = lines.iter().flat_map(|line| line.split([',', ';'])).map(|cell| cell.strip_prefix('"').unwrap_or(cell));
    assert_eq!(Vec::from_iter(cells.filter(|cell| cell.trim_start().starts_with(SIGNS))), [""; 0]);
}

/// A download takes its pieces one by one. Between two of them, the database fails over to a replica that lags.
#[test]
fn a_statement_does_not_close_early_when_its_index_goes_back_between_two_pieces() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let [payer, shop, _] = SHARDS.map(|shard| world.wallet_in(shard));
    let mut lagging_at = 0;
    for round in 0..5 {
        for (from, to) in [(shop, payer), (payer, shop)] {
            let fares: Vec<_> = (0..1000).map(|_| Entry::Transfer(world.transfer(from, to, 1, ""))).collect();
            world.block(world.holder(from).unwrap(), fares);
            if (round, from) == (3, shop) {
                lagging_at = world.chain(SHARDS[1]).tip().id().height.0;
            }
            world.deliver();
        }
    }
    world.pass(DAY);
    world.deliver();
    books.catch_up(&world, SHARDS);
    let truth = books.statement(shop, FIRST_DAY).unwrap().pop().unwrap();

    let mut replica = Books::new(&world);
    replica.catch_up(&world, [SHARDS[0], SHARDS[2]]);
    let run = world.run_for(replica.scribe(SHARDS[1]), lagging_at as usize).unwrap();
    take(replica.scribe(SHARDS[1]), run).and_then(|()| replica.scribe(SHARDS[1]).write()).unwrap();

    let mut download = books.archive.statement(fixtures::address(shop), day(FIRST_DAY), &ReadToken::default()).unwrap();
    download.next_piece().unwrap();
    for stopped in [&books, &replica] {
        stopped.database.abandon();
    }
    let [lost, lagging] = [&books, &replica].map(|it| it.location.index().unwrap());
    std::fs::remove_dir_all(&lost).and_then(|()| std::fs::rename(lagging, lost)).unwrap();

    let rest = std::iter::from_fn(|| download.next_piece().transpose()).collect::<Result<String, _>>();
    match rest {
        Ok(text) => assert_eq!(text.lines().last().unwrap(), truth),
        Err(why) => assert!(why.is_too_soon(), "{why}"),
    }
}

fn grow(chain: &mut Chain, time: Time, entry: Option<Entry>) -> Arc<Block> {
    let mut draft = chain.draft(chain.tip(), time, Seat::new(0));
    entry.into_iter().for_each(|entry| draft.add(entry, &Zip215).unwrap());
    let executed = draft.finish();
    let block = chain.insert(executed).block().unwrap().clone();
    let certificate = fixtures::finalize(&block.header).certificate;
    chain.finalize(&certificate.verify(chain.committee(), &Zip215).unwrap());
    block
}

fn run_of(blocks: &[Arc<Block>]) -> FinalRun {
    FinalRun { certificate: fixtures::finalize(&blocks.last().unwrap().header).certificate, blocks: blocks.to_vec() }
}

/// Governance's warrant of `charter`, at a block of its `committee`. Seats 0 to 4 sign.
fn warrant(world: &World, charter: &Charter, committee: &Committee, successions: &[Succession]) -> Warrant {
    let Bulletin { at, roots, other_books, mut directory, .. } = world.chain(ShardId::GOVERNANCE).bulletin().unwrap();
    directory.notices.charters.push(charter.clone());
    let roots = StateRoots { directory: directory.hash(), ..roots };
    let (epoch, signers, height) = (committee.epoch, committee.signers(), Height(1 + committee.epoch.0));
    let header = Header { epoch, signers, height, state: roots.hash(), ..at.header };
    let statement = Statement { kind: Kind::Commit, epoch, view: View(0), block: header.id() };
    let at = FinalHeader { certificate: fixtures::certify(ShardId::GOVERNANCE, statement, 0..5), header };
    let introductions = successions.iter().cloned().map(Introduction::from).collect();
    Bulletin { introductions, at, roots, other_books, directory }.warrant(|_| true).unwrap()
}

/// Every block and signature here is true. An honest validator ends a run with its epoch, and the liar does not.
/// `Follower::advance` asks another validator after `Forged`, and ends the whole process after any other error.
#[test]
fn one_liar_cannot_stop_an_archive_that_is_behind_a_rescue() {
    // With epoch 2, governance had not heard of the rejoin.
    for (blocks_after_the_rejoin, epoch) in [(1, 3), (0, 3), (1, 2), (0, 2)] {
        let (mut world, shard) = (World::new(), SHARDS[0]);
        world.block(ShardId::GOVERNANCE, []);
        let (mut chain, seat) = (world.opening(shard), Seat::new(1));
        let rejoin = Rejoin::sign(chain.committee(), seat, [7; 16], &fixtures::validator_key(shard, seat));
        let mut blocks = vec![grow(&mut chain, world.time, Some(Entry::Rejoin(rejoin)))];
        blocks.extend((0..blocks_after_the_rejoin).map(|_| grow(&mut chain, world.time, None)));
        let rescuers = Committee { epoch: Epoch(epoch), ..chain.committee().clone() };
        let author = fixtures::committee(ShardId::GOVERNANCE);
        let charter = Charter { number: 1, committee: rescuers.clone(), start: Some(chain.tip().id()), author };
        let warrant = warrant(&world, &charter, &fixtures::committee(ShardId::GOVERNANCE), &[]);
        let warrant = Committees::new(&world.genesis).verify_warrant(warrant, &Zip215).unwrap();
        chain.expect(warrant.clone());
        let rescued = grow(&mut chain, world.time, None);

        // As `Follower::check` does, for a certificate of the rescue's epoch.
        let mut books = Books::new(&world);
        let scribe = books.scribe(shard);
        let rescues = vec![warrant.into_inner()];
        let lie = scribe.take_across(
            rescues.clone(),
            run_of(&[&blocks[..], std::slice::from_ref(&rescued)].concat()),
            &rescuers,
        );
        assert!(matches!(lie, Ok(()) | Err(Error::Forged(_))), "{}", lie.unwrap_err());

        // The honest validators' answers must still do.
        if lie.is_err() {
            blocks.chunks(1).for_each(|block| take(scribe, run_of(block)).unwrap());
            scribe.take_across(rescues, run_of(&[rescued]), &rescuers).unwrap();
        }
        assert_eq!(scribe.height(), chain.tip().id().height);
    }
}

/// Every history of three steps, with the archive at every height. A liar offers every run of true blocks from there.
#[test]
fn no_run_of_true_blocks_stops_an_archive_whatever_rejoins_and_rescues_it_crosses() {
    let (mut world, shard) = (World::new(), SHARDS[0]);
    world.block(ShardId::GOVERNANCE, []);
    let books = Books::new(&world);
    for history in 0..4u32.pow(3) {
        let mut chain = world.opening(shard);
        let mut blocks = vec![(chain.committee().clone(), grow(&mut chain, world.time, None))];
        let mut warrants = Vec::new();
        for step in 0..3 {
            let (mut committee, mut entry, seat) = (chain.committee().clone(), None, Seat::new(step.into()));
            match history >> (2 * step) & 3 {
                0 => {}
                1 => entry = Some(Rejoin::sign(&committee, seat, [step; 16], &fixtures::validator_key(shard, seat))),
                kind => {
                    // The survivors may not have heard that the last block ended its epoch.
                    let reported = if kind == 2 { committee.epoch } else { blocks.last().unwrap().1.header.epoch };
                    committee.epoch = Epoch(reported.0 + 2);
                    let (number, start) = (1 + u64::from(step), Some(chain.tip().id()));
                    let author = fixtures::committee(ShardId::GOVERNANCE);
                    let charter = Charter { number, committee: committee.clone(), start, author };
                    let warrant = warrant(&world, &charter, &fixtures::committee(ShardId::GOVERNANCE), &[]);
                    warrants.push(Committees::new(&world.genesis).verify_warrant(warrant, &Zip215).unwrap());
                    chain.expect(warrants.last().unwrap().clone());
                }
            }
            blocks.push((committee, grow(&mut chain, world.time, entry.map(Entry::Rejoin))));
        }

        // As `Follower::check` does.
        let offer = |scribe: &mut Indexer, end: usize| {
            let run: Vec<_> = blocks[scribe.height().0 as usize..=end].iter().map(|it| it.1.clone()).collect();
            let (signers, known) = (&blocks[end].0, scribe.chain().committee().epoch);
            let passed =
                warrants.iter().filter(|it| (known.next()..=signers.epoch).contains(&it.charter.committee.epoch));
            if signers.epoch != known && passed.clone().all(|it| it.charter.committee != *signers) {
                return Err(Error::Forged(Invalid::WrongCommittee));
            }
            scribe.take_across(passed.map(|it| Warrant::clone(it)).collect(), run_of(&run), signers)
        };
        for (first, last) in (0..4).flat_map(|first| (first + 1..4).map(move |last| (first, last))) {
            let mut scribe = Indexer::new(books.database.clone(), world.opening(shard));
            (0..first).for_each(|end| offer(&mut scribe, end).unwrap());
            let lie = offer(&mut scribe, last);
            assert!(matches!(lie, Ok(()) | Err(Error::Forged(_))), "{history}, {first} to {last}: {lie:?}");
            for end in scribe.height().0 as usize..4 {
                assert_eq!(offer(&mut scribe, end), Ok(()), "{history}, after {first} to {last}");
            }
        }
    }
}

/// The archive's client knows that governance has changed a key. Its directory lists the charter, so `Session::admit`
/// takes any warrant of it, and `Follower::begin` starts from what `verify_warrant` returns.
#[test]
fn old_keys_of_governance_cannot_stop_an_archive_of_an_added_shard() {
    let mut world = World::new();
    world.block(ShardId::GOVERNANCE, []);
    let old = fixtures::committee(ShardId::GOVERNANCE);
    let mut next = Committee { epoch: Epoch(1), ..old.clone() };
    next.members[6].key = SecretKey::derived("standby", 1).public();
    let last = &world.chain(ShardId::GOVERNANCE).final_header().unwrap().header;
    let end = fixtures::finalize(&Header { successor: Some(next.hash()), ..last.clone() });
    let succession = Succession { end, next: next.clone() };
    let committee = Committee { epoch: Charter::FOUNDING_EPOCH, ..fixtures::committee(ShardId(3)) };
    let charter = Charter { number: 5, committee, start: None, author: next.clone() };

    let mut known = Committees::new(&world.genesis);
    let true_one = known.verify_warrant(warrant(&world, &charter, &next, &[succession]), &Zip215).unwrap();
    let first = grow(&mut Chain::founded(world.genesis.clone(), true_one.clone()), world.time, None);
    let archive_from = |warrant| {
        let books = Books::new(&world);
        let mut scribe = Indexer::new(books.database, Chain::founded(world.genesis.clone(), warrant));
        take(&mut scribe, run_of(std::slice::from_ref(&first))).map_err(|why| why.to_string())
    };
    assert_eq!(archive_from(true_one), Ok(()));

    if let Ok(by_old_keys) = known.verify_warrant(warrant(&world, &charter, &old, &[]), &Zip215) {
        assert_eq!(archive_from(by_old_keys), Ok(()));
    }
}

/// Every shard stalls for an hour. Then all run for another, and two of them take no fare.
#[test]
fn a_shard_without_fares_does_not_hold_up_denials_for_ever_after_a_stall() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let (payer, hour) = (world.wallet_in(SHARDS[0]), Duration::from_secs(3600));
    world.pass(hour);
    world.pay(payer, payer, 5, "");
    world.live(hour);
    let unsent = world.transfer(payer, payer, 5, "").transfer;
    world.live(hour / 6);
    books.catch_up(&world, SHARDS);
    assert_eq!(books.archive.transfer(unsent.id(), Absence::Expired(unsent.expiry), &ReadToken::default()), Ok(None));
}

/// A day is closed. Then the shard's clocks are back in it for 20 minutes.
#[test]
fn a_closed_statement_gains_no_line_from_clocks_that_stay_behind() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let (payer, midday) = (world.wallet_in(SHARDS[0]), world.time + DAY / 2);
    world.pay(payer, WALLETS, 1, "");
    world.pass(DAY);
    books.catch_up(&world, SHARDS);
    let (closed, true_time) = (books.money(payer, FIRST_DAY).unwrap(), world.time);
    assert_eq!(closed.last().unwrap(), "closing,1,0,999");

    world.time = midday;
    world.live(Duration::from_secs(1200));
    world.pay(payer, WALLETS, 2, "");
    world.time = true_time;
    world.pass(DAY);
    books.catch_up(&world, SHARDS);
    assert_eq!(books.money(payer, FIRST_DAY).unwrap(), closed);
}

/// Two faults at once: the reader's clock is a minute behind, and the archive 45 s.
#[test]
fn a_paid_fare_is_not_said_to_be_not_found_by_a_slow_clock_and_an_archive_that_lags() {
    let asked_at = ridgeline_archive::calendar::now() - Duration::from_secs(11);
    let mut world = World::founded_at(asked_at + Duration::from_secs(15));
    let mut books = Books::new(&world);
    world.deliver();
    books.catch_up(&world, SHARDS);
    world.live(Duration::from_secs(30));
    let payer = world.wallet_in(SHARDS[0]);
    let paid = world.pay(payer, payer, 5, "");

    let answer = books.archive.transfer(paid.settlement.id, Absence::AsOf(world.inquire()), &ReadToken::default());
    assert!(matches!(answer, Err(Error::Behind { .. })), "a paid fare was looked up, and the answer is {answer:?}");
}
