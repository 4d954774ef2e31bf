//! What is left of a retired shard: what an archive may say of it, and what its keys can still sign.

use crate::admin::{self, admin};
use crate::archives::{assert_archived, short_log, start_awaiting_an_archive};
use crate::rig::{DEADLINE, Rig, SHARD, eventually, seat, seats_of};
use crate::service::{Service, decode, gateway};
use archive::{Absence, Archive, Error, Location, Witnesses};
use client::{Payment, Question, ReadToken, SavedReceipt, Unknown};
use fleet::Derived::{Merchant, Wallet};
use fleet::ValidatorId;
use net::{Event, Links};
use protocol::merkle::{Log, Proof};
use protocol::wire::{FinalRun, PartId, Refusal, Reply, Request, SnapshotPart};
use protocol::*;
use std::net::TcpListener;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

fn retire_and_see_off(rig: &Rig) {
    admin(rig, "retire 0");
    eventually("its validators have erased their keys", || seats_of(SHARD).all(|id| !rig.network.can_run(id)));
}

/// A command waits for an archive that is behind, but not for one that has yet to make its database.
fn await_database(rig: &Rig) {
    await_archived(rig, Height(0));
}

/// A receipt from the shard that is to retire.
fn pay_in_the_shard(rig: &Rig) -> Verified<Receipt> {
    let payments = rig.pay(&rig.fares(40));
    let mut receipts = payments.iter().filter_map(Payment::receipt);
    receipts.find(|receipt| receipt.anchor.header().shard == SHARD).unwrap().clone()
}

#[test]
fn an_archive_that_last_saw_a_shard_drained_does_not_deny_what_it_paid_after_a_refill() {
    let rig = admin::start(2, 0);
    let archive = Service::start(&rig, "archive");
    await_database(&rig);
    admin(&rig, "drain 0");
    // "Not found" is said only once every shard is archived up to now.
    rig.shell.json(&format!("lookup {} --timeout 100", "0".repeat(64)), 9);
    archive.stop();
    admin(&rig, "refill 0");
    let missed = pay_in_the_shard(&rig).settlement.id;
    retire_and_see_off(&rig);

    let log = std::fs::File::create(rig.shell.path("log")).unwrap();
    let mut waiting = rig.shell.command("archive --accept-gaps --without 0/0,0/1").stderr(log).spawn().unwrap();
    eventually("it names the others", || rig.shell.read("log").contains("--without 0/2,0/3,0/4,0/5,0/6"));
    waiting.kill().and_then(|()| waiting.wait()).unwrap();
    rig.shell.says(&format!("lookup {missed} --timeout 0"), 6, "behind");

    let _archive = Service::start(&rig, "archive --accept-gaps --without 0");
    assert_eq!(rig.shell.json(&format!("lookup {missed} --timeout 100"), 6)["problem"], "gap");
}

/// N3 promises such an archive nothing, so it may miss the last blocks. But it must know whether it did.
#[test]
fn an_archive_that_nobody_waits_for_is_complete_after_a_retirement_under_load_or_says_that_it_is_not() {
    let rig = admin::start(2, 0);
    let _archive = Service::start(&rig, "archive --accept-gaps --without 0");
    let (retiring, mut payments) = (AtomicBool::new(true), rig.pay(&rig.fares(300)));
    thread::scope(|scope| {
        scope.spawn(|| {
            while retiring.load(Ordering::Relaxed) {
                payments.extend(rig.pay(&rig.further_fares(40)));
            }
        });
        let retired = scope.spawn(|| retire_and_see_off(&rig)).join();
        retiring.store(false, Ordering::Relaxed);
        retired.unwrap();
    });

    let location = Location::Local(rig.shell.path("network/archive.sqlite"));
    let archive = Archive::new(location, rig.network.genesis().clone());
    let inquiry = rig.block_on(async { Witnesses::new(rig.client.clone()).inquire() });
    let look_up = |id| archive.transfer(id, Absence::AsOf(inquiry.clone()), &ReadToken::default());
    let nothing = TransferId([0; 32]);
    eventually("the archive can answer", || matches!(look_up(nothing), Ok(_) | Err(Error::Gap { .. })));
    for receipt in payments.iter().filter_map(Payment::receipt) {
        match look_up(receipt.settlement.id) {
            Err(Error::Gap { shard, .. }) => assert_eq!((shard, receipt.settlement.position.shard), (SHARD, SHARD)),
            found => assert_eq!(found.unwrap().map(|it| it.settlement), Some(receipt.settlement)),
        }
    }
    if look_up(nothing) == Ok(None) {
        assert_archived(&rig, "network/archive.sqlite", &payments);
    }
}

/// A receipt for a fare that was never sent, at the height and time of a true one. Its block claims to be of `shard`.
fn forge(rig: &Rig, keys: &[SecretKey], model: &Receipt, shard: ShardId) -> Receipt {
    let transfer = rig.transfer(Wallet(0), Merchant(0), 9_000);
    let settlement = Settlement { id: transfer.id(), ..model.settlement };
    let records = Log::from_iter([Record::Settlement(settlement).hash()]);
    let block = Header { shard, records: records.root(), ..model.anchor.header().clone() };
    let history = Log::from_iter([block.hash()]);
    let header = Header { history: history.root(), ..model.anchor.certified.header.clone() };
    let statement = Statement { kind: Kind::Vote, block: header.id(), ..model.anchor.certified.certificate.statement };
    let digest = statement.digest(&rig.network.genesis().scope(SHARD));
    let signatures = Seat::all().zip(keys).map(|(seat, key)| (seat, key.sign(&digest))).collect();
    let certified = FinalHeader { header, certificate: Certificate { statement, signatures } };
    let anchor = Anchor { certified, ancestor: Some((block, history.prove(0..1, 1))) };
    Receipt { transfer, settlement, proof: records.prove(0..1, 1), anchor }
}

/// All by the keys that sit now. Returns the true one.
fn save_true_and_forged_receipts(rig: &Rig) -> Verified<Receipt> {
    let read_key = |id| node::key_file::read(&rig.network.folder(id).join(node::KEY_FILE)).unwrap();
    let (keys, old) = (Vec::from_iter(seats_of(SHARD).map(read_key)), pay_in_the_shard(rig));
    let committees = rig.block_on(rig.client.committees()).unwrap();
    let save = |name: &str, receipt: Receipt| {
        let saved = SavedReceipt::new(&receipt.verify(&committees, &Zip215).unwrap(), &committees);
        rig.shell.write(name, &serde_json::to_string(&saved).unwrap());
    };
    save("true.json", Receipt::clone(&old));
    save("forged.json", forge(rig, &keys, &old, SHARD));
    save("disguised.json", forge(rig, &keys, &old, ShardId(1)));
    old
}

#[test]
fn only_the_true_receipts_of_an_earlier_committee_are_found_in_the_history_that_its_successor_signs() {
    let rig = start_awaiting_an_archive(1);
    let _archive = Service::start(&rig, "archive");
    await_database(&rig);
    save_true_and_forged_receipts(&rig);
    admin(&rig, "replace 0/3");

    // A stranger's folder has no checkpoint, so only the network can tell it that the keys have left.
    std::fs::create_dir(rig.shell.path("stranger")).unwrap();
    for name in ["genesis.json", "access.key"] {
        std::fs::copy(rig.shell.path("network").join(name), rig.shell.path("stranger").join(name)).unwrap();
    }
    let stranger = "verify forged.json --dir stranger --database network/archive.sqlite";
    rig.shell.says(&format!("{stranger} --offline"), 0, "This rests on the genesis alone");
    rig.shell.says(&format!("{stranger} --timeout 100"), 5, "not in that shard's history");

    assert_eq!(rig.shell.json("verify true.json --online --timeout 100", 0)["outcome"], "paid");
    for name in ["forged.json", "disguised.json"] {
        rig.shell.says(&format!("verify {name} --offline"), 6, "its keys have left shard 0");
        rig.shell.says(&format!("verify {name} --online --timeout 100"), 5, "not in that shard's history");
    }
}

/// The snapshot is a true one, but nobody could tell it from one that the old keys have forged since.
#[test]
fn an_archive_skips_to_no_snapshot_by_keys_that_it_knows_to_have_left() {
    let rig = admin::start(1, 1);
    let first = PartId { height: Height(0), index: 0 };
    let head = rig.block_on(rig.client.snapshot_part(SHARD, Seat::new(1), first, DEADLINE)).unwrap();
    admin(&rig, "replace 0/3");
    eventually("the client knows", || {
        rig.block_on(rig.client.governance(DEADLINE)).unwrap();
        rig.block_on(rig.client.directory()).unwrap().committee(SHARD).unwrap().epoch > Epoch(0)
    });
    rig.block_on(rig.network.connector().unwrap().save(&rig.client)).unwrap();
    rig.kill([0, 1, 2, 4, 5, 6].map(seat).into_iter().chain([ValidatorId::Standby(0)]));
    std::fs::remove_file(rig.network.opening(SHARD)).unwrap();

    // The liar takes the place of seat 1, and is the only one of its shard that answers.
    let key = node::key_file::read(&rig.network.folder(seat(1)).join(node::KEY_FILE)).unwrap();
    let listener = TcpListener::bind(&rig.network.member(seat(1)).endpoint).unwrap();
    listener.set_nonblocking(true).unwrap();
    let _archive = Service::start(&rig, "archive --accept-gaps --without 0");
    let lie = async {
        let mut links = Links::validator(&key, rig.network.genesis().network, listener).unwrap();
        links.set_roster([], &rig.network.genesis().directory.access_keys);
        let mut asked = Vec::new();
        while asked.len() < 2 {
            links.ready().await;
            let mut questions = Vec::new();
            links.receive(|event| {
                if let Event::Frame(from, bytes) = event
                    && let Request::Snapshot { ticket, part } = codec::decode(bytes)?
                {
                    questions.push((from, ticket, part));
                }
                Ok(())
            });
            for (from, ticket, id) in questions {
                asked.push(id.index);
                links.send(
                    from,
                    &codec::encode(&Reply::Snapshot { ticket, part: SnapshotPart { id, bytes: head.clone() } }),
                );
            }
        }
        asked
    };
    let asked = rig.block_on(async { tokio::time::timeout(DEADLINE, lie).await }).unwrap();
    assert_eq!(asked, [0, 0], "it never asks for the rest");
}

/// The snapshot is a true one again, and the oldest on offer. But the blocks that would show that are gone.
#[test]
fn an_archive_skips_to_no_saved_snapshot_by_old_keys_from_which_no_blocks_lead_on() {
    let rig = admin::start_tuned(1, 1, short_log);
    let first = PartId { height: Height(0), index: 0 };
    rig.pay(&rig.fares(1));
    let Ok(Reply::Snapshot { part: head, .. }) = rig.ask(seat(1), Question::Snapshot(first)) else { panic!("no head") };
    admin(&rig, "replace 0/3");
    eventually("the next block is gone", || {
        drop(rig.pay(&rig.fares(200)));
        let ask = |id| rig.ask(id, Question::Blocks(head.id.height.next()));
        seats_of(SHARD).all(|id| matches!(ask(id), Err(Unknown::Refused(Refusal::Gone))))
    });
    rig.block_on(rig.client.governance(DEADLINE)).unwrap();
    rig.block_on(rig.network.connector().unwrap().save(&rig.client)).unwrap();
    rig.kill([seat(1)]);

    let key = node::key_file::read(&rig.network.folder(seat(1)).join(node::KEY_FILE)).unwrap();
    let listener = TcpListener::bind(&rig.network.member(seat(1)).endpoint).unwrap();
    listener.set_nonblocking(true).unwrap();
    let _archive = Service::start(&rig, "archive --accept-gaps --without 0");
    let lie = async {
        let mut links = Links::validator(&key, rig.network.genesis().network, listener).unwrap();
        links.set_roster([], &rig.network.genesis().directory.access_keys);
        let (mut was_followed, mut has_offered) = (false, false);
        loop {
            links.ready().await;
            let mut questions = Vec::new();
            links.receive(|event| {
                if let Event::Frame(from, bytes) = event {
                    questions.push((from, codec::decode(bytes)?));
                }
                Ok(())
            });
            for (from, request) in questions {
                let reply = match request {
                    Request::SavedSnapshot { part, .. } if was_followed || part.index > 0 => return part.index,
                    Request::SavedSnapshot { ticket, .. } => {
                        has_offered = true;
                        Reply::Snapshot { ticket, part: head.clone() }
                    }
                    Request::Blocks { ticket, from } => {
                        was_followed |= has_offered && from == head.id.height.next();
                        Reply::Refused { ticket, why: Refusal::Gone }
                    }
                    Request::Snapshot { ticket, .. } => Reply::Refused { ticket, why: Refusal::Gone },
                    _ => continue,
                };
                links.send(from, &codec::encode(&reply));
            }
        }
    };
    let asked = rig.block_on(async { tokio::time::timeout(DEADLINE, lie).await }).unwrap();
    assert_eq!(asked, 0, "it asks for the rest");
}

/// The four that are left answer with a header that is recent, as a liar would with one from before a change of keys.
#[test]
fn keys_are_not_known_to_sit_until_both_governance_and_their_shard_have_made_another_block() {
    let rig = admin::start(2, 0);
    save_true_and_forged_receipts(&rig);
    for shard in [ShardId::GOVERNANCE, SHARD] {
        rig.shell.json("verify true.json --online --timeout 100", 0);
        let three = Vec::from_iter(seats_of(shard).take(3));
        rig.kill(three.clone());
        rig.shell.says("verify true.json --online --timeout 4", 6, "gave no answer");
        rig.shell.says("verify true.json --timeout 4", 0, "checked offline");
        rig.restart(three);
    }
}

/// From where `verify` stands, a true receipt by newer keys looks the same if this machine's clock is behind.
#[test]
fn a_receipt_that_is_ahead_of_our_clock_and_of_all_that_its_shard_shows_is_not_called_a_forgery() {
    let rig = start_awaiting_an_archive(1);
    let _archive = Service::start(&rig, "archive");
    let read_key = |id| node::key_file::read(&rig.network.folder(id).join(node::KEY_FILE)).unwrap();
    let (keys, mut model) = (Vec::from_iter(seats_of(SHARD).map(read_key)), pay_in_the_shard(&rig).into_inner());
    let header = &mut model.anchor.certified.header;
    (header.time, header.height) = (header.time + Duration::from_secs(3600), Height(header.height.0 + 1_000_000));
    let committees = rig.block_on(rig.client.committees()).unwrap();
    let ahead = forge(&rig, &keys, &model, SHARD);
    rig.shell.write(
        "ahead.json",
        &serde_json::to_string(&SavedReceipt::new(&ahead.verify(&committees, &Zip215).unwrap(), &committees)).unwrap(),
    );
    admin(&rig, "replace 0/3");
    std::fs::remove_file(rig.network.checkpoint_file()).unwrap();

    rig.shell.says("verify ahead.json --online --timeout 100", 6, "ahead of this machine's clock");
}

#[test]
fn only_the_true_receipts_of_a_retired_shard_are_found_in_its_history() {
    let rig = start_awaiting_an_archive(0);
    let _archive = Service::start(&rig, "archive");
    let old = save_true_and_forged_receipts(&rig);
    rig.shell.json("verify true.json --online --timeout 100", 0);
    retire_and_see_off(&rig);

    assert_eq!(rig.shell.json("verify true.json --online --timeout 100", 0)["outcome"], "paid");
    rig.shell.says("verify true.json --online --timeout 100 --database none.sqlite", 6, "have been retired");
    for name in ["forged.json", "disguised.json"] {
        rig.shell.says(&format!("verify {name} --offline"), 6, "its keys have left shard 0");
        rig.shell.says(&format!("verify {name} --online --timeout 100"), 5, "not in that shard's history");
    }

    let governed = rig.block_on(rig.client.governance(DEADLINE)).unwrap();
    let (notice, header) = (*governed.state.directory().retirement(SHARD).unwrap(), old.anchor.header());
    let (_gateway, api) = gateway(&rig, "--anonymous pay --archive network/archive.sqlite");
    let until = notice.history.height;
    let ask = |height| api.get_patiently(&format!("/v1/shards/0/history-proof?height={height}&until={until}"));
    assert_eq!(notice.history.includes(header, &decode::<Proof>(&ask(header.height).json)), Ok(()));
    assert_eq!(ask(until.next()).kind(), (404, "not-found"));
}

/// The archive's client is shown the forged warrant first, here through its checkpoint, and keeps it.
#[test]
fn old_keys_of_governance_that_prove_a_true_charter_anew_do_not_stop_an_archive() {
    let (rig, governance) = (admin::start(1, 8), ShardId::GOVERNANCE);
    let genesis = rig.network.genesis().clone();
    let read_key = |id| node::key_file::read(&rig.network.folder(id).join(node::KEY_FILE)).unwrap();
    let keys = Vec::from_iter(seats_of(governance).map(read_key));
    let old = rig.block_on(audit::pull(&rig.client, &genesis, governance, DEADLINE)).unwrap().bulletin().unwrap().at;
    admin(&rig, "replace gov/3");
    admin(&rig, "add-shard");
    let payments = rig.pay(&rig.fares(200));

    let present = rig.block_on(audit::pull(&rig.client, &genesis, governance, DEADLINE)).unwrap();
    let warrant = present.bulletin().unwrap().warrant(|_| true).unwrap();
    let header = Header { state: warrant.roots.hash(), ..old.header };
    let statement = Statement { kind: Kind::Vote, block: header.id(), ..old.certificate.statement };
    let digest = statement.digest(&genesis.scope(governance));
    let signatures = Seat::all().zip(keys).map(|(seat, key)| (seat, key.sign(&digest))).collect();
    let at = FinalHeader { header, certificate: Certificate { statement, signatures } };
    let forged = Introduction::Warrant(Box::new(Warrant { successions: Vec::new(), at, ..warrant }));
    Committees::new(&genesis).admit(&forged, &Zip215).unwrap();
    let checkpoint = client::Checkpoint { introductions: vec![forged], directory: None, copy: None };
    std::fs::write(rig.network.checkpoint_file(), codec::encode(&checkpoint)).unwrap();

    let mut archive = Service::start(&rig, "archive");
    let location = Location::Local(rig.shell.path("network/archive.sqlite"));
    let reader = Archive::new(location, genesis);
    eventually("the added shard is archived", || {
        assert_eq!(archive.child.try_wait().unwrap(), None, "the archive has stopped");
        reader.progress().is_ok_and(|shards| shards.get(1).is_some_and(|added| added.height > Height(0)))
    });
    assert_archived(&rig, "network/archive.sqlite", &payments);
}

/// The warrant is by the keys that sit. But the old ones have signed their succession anew, too large for any snapshot.
#[test]
fn old_keys_of_governance_that_pad_their_succession_do_not_spoil_an_archives_checkpoint() {
    let (rig, governance) = (admin::start(1, 8), ShardId::GOVERNANCE);
    let genesis = rig.network.genesis().clone();
    let read_key = |id| node::key_file::read(&rig.network.folder(id).join(node::KEY_FILE)).unwrap();
    let keys = Vec::from_iter(seats_of(governance).map(read_key));
    admin(&rig, "replace gov/3");
    admin(&rig, "add-shard");
    let payments = rig.pay(&rig.fares(200));

    let mut warrant = None;
    eventually("a validator of governance shows the charter", || {
        let state = rig.block_on(audit::pull(&rig.client, &genesis, governance, DEADLINE)).ok();
        warrant = state.and_then(|state| state.bulletin()?.warrant(|_| true));
        warrant.is_some()
    });
    let mut warrant = warrant.unwrap();
    let FinalHeader { header, certificate } = &mut warrant.successions[0].end;
    header.dependencies = vec![(ShardId(0), Height(0)); 7_000];
    certificate.statement = Statement { kind: Kind::Vote, block: header.id(), ..certificate.statement };
    let digest = certificate.statement.digest(&genesis.scope(governance));
    certificate.signatures = Seat::all().zip(keys).map(|(seat, key)| (seat, key.sign(&digest))).collect();
    let forged = Introduction::Warrant(Box::new(warrant));
    Committees::new(&genesis).admit(&forged, &Zip215).unwrap();
    let checkpoint = client::Checkpoint { introductions: vec![forged], directory: None, copy: None };
    std::fs::write(rig.network.checkpoint_file(), codec::encode(&checkpoint)).unwrap();

    let reader = Archive::new(Location::Local(rig.shell.path("network/archive.sqlite")), genesis);
    let added = || reader.progress().ok().and_then(|shards| Some(shards.get(1)?.height)).unwrap_or_default();
    for _ in 0..2 {
        let (before, mut archive) = (added(), Service::start(&rig, "archive"));
        eventually("more of the added shard is archived", || {
            assert_eq!(archive.child.try_wait().unwrap(), None, "the archive has stopped");
            added() > before
        });
        assert_archived(&rig, "network/archive.sqlite", &payments);
        archive.stop();
    }
}

/// The blocks are gone, and only a liar gives a state. It is true, but the old keys have signed their succession anew. The
/// warrant of a later rescue would not follow from such successions, and the checkpoint could then not be read.
#[test]
fn an_archive_that_accepts_a_gap_keeps_no_false_succession_of_governance() {
    let (rig, governance, added) = (admin::start(1, 8), ShardId::GOVERNANCE, ShardId(1));
    let genesis = rig.network.genesis().clone();
    let read_key = |id| node::key_file::read(&rig.network.folder(id).join(node::KEY_FILE)).unwrap();
    let keys = Vec::from_iter(seats_of(governance).map(read_key));
    admin(&rig, "replace gov/3");
    admin(&rig, "add-shard");
    let mut state = None;
    eventually("a validator of the added shard gives a state at which a gap can end", || {
        state = rig.block_on(audit::pull(&rig.client, &genesis, added, DEADLINE)).ok();
        state.as_ref().is_some_and(|it| {
            let ledger = it.ledger().unwrap();
            let is_settled = |bucket| ledger.generation(bucket) <= Some(it.route(bucket).generation);
            it.final_header().is_some() && Bucket::all().all(is_settled)
        })
    });
    let state = state.unwrap();
    let (snapshot, held) = (state.snapshot().unwrap(), Vec::from_iter(state.lineage().unfold(Epoch(0), Epoch(0))));
    let (mut forged, mut head) = (held.clone(), snapshot.part(0).unwrap());
    let Introduction::Succession(succession) = &mut forged[0] else { panic!("governance's succession comes first") };
    let FinalHeader { header, certificate } = &mut succession.end;
    header.body = Hash::ZERO;
    certificate.statement = Statement { kind: Kind::Vote, block: header.id(), ..certificate.statement };
    let digest = certificate.statement.digest(&genesis.scope(governance));
    certificate.signatures = Seat::all().zip(keys).map(|(seat, key)| (seat, key.sign(&digest))).collect();
    // The version and the number of parts come before them.
    head.splice(6..6 + codec::encoded_len(&held), codec::encode(&forged));

    let seat_of = |id| state.committee().seat_of(&rig.network.member(id).key);
    let founders = Vec::from_iter((0..8).map(ValidatorId::Standby).filter(|&id| seat_of(id).is_some()));
    rig.kill(founders.clone());
    let (access_keys, is_over) = (rig.network.genesis().directory.access_keys.clone(), AtomicBool::new(false));
    let serve = async |key: SecretKey, listener: TcpListener, is_liar: bool| {
        let mut links = Links::validator(&key, genesis.network, listener).unwrap();
        links.set_roster([], &access_keys);
        while !is_over.load(Ordering::Relaxed) {
            let _ = tokio::time::timeout(Duration::from_millis(100), links.ready()).await;
            let mut questions = Vec::new();
            links.receive(|event| {
                if let Event::Frame(from, bytes) = event {
                    questions.push((from, codec::decode(bytes)?));
                }
                Ok(())
            });
            for (archive, question) in questions {
                let reply = match question {
                    Request::Snapshot { ticket, part: PartId { index, .. } } if is_liar => {
                        let bytes = if index == 0 { head.clone() } else { snapshot.part(index).unwrap() };
                        let id = PartId { height: snapshot.height(), index };
                        Reply::Snapshot { ticket, part: SnapshotPart { id, bytes } }
                    }
                    Request::Snapshot { ticket, .. }
                    | Request::SavedSnapshot { ticket, .. }
                    | Request::Blocks { ticket, .. } => Reply::Refused { ticket, why: Refusal::Gone },
                    _ => continue,
                };
                links.send(archive, &codec::encode(&reply));
            }
        }
    };
    let location = Location::Local(rig.shell.path("network/archive.sqlite"));
    let reader = Archive::new(location.clone(), genesis.clone());
    thread::scope(|scope| {
        for &id in &founders {
            let (key, listener) = (read_key(id), TcpListener::bind(&rig.network.member(id).endpoint).unwrap());
            listener.set_nonblocking(true).unwrap();
            let (rig, serve, is_liar) = (&rig, &serve, id == founders[0]);
            scope.spawn(move || rig.block_on(serve(key, listener, is_liar)));
        }
        let followed = scope.spawn(|| {
            let archive = Service::start(&rig, "archive --accept-gaps --without 0");
            eventually("the archive has gone on from that state", || {
                reader
                    .progress()
                    .is_ok_and(|all| all.iter().any(|it| (it.shard, it.height) == (added, snapshot.height())))
            });
            archive.stop();
        });
        let followed = followed.join();
        is_over.store(true, Ordering::Relaxed);
        followed.unwrap();
    });

    let database = archive::Database::for_writing(location, genesis.network).unwrap();
    let resumed = archive::Indexer::resume(database.into(), genesis.clone(), added).unwrap().unwrap();
    let kept = resumed.chain().lineage().unfold(Epoch(0), Epoch(0)).next().unwrap();
    assert_eq!(kept.origin(), held[0].origin(), "governance's succession");
}

/// Three keys leave, and the archive knows it. They and two liars sign another first block, and a liar answers first.
#[test]
fn an_archive_that_is_behind_takes_no_false_block_by_keys_that_it_knows_to_have_left() {
    let rig = admin::start(1, 3);
    let read_key = |at| node::key_file::read(&rig.network.folder(seat(at)).join(node::KEY_FILE)).unwrap();
    let (genesis, keys) = (rig.network.genesis().clone(), [0, 1, 2, 3, 4].map(read_key));
    let payments = rig.pay(&rig.fares(40));
    let Ok(Reply::Blocks { run, .. }) = rig.ask(seat(1), Question::Blocks(Height(1))) else { panic!("no blocks") };
    let mut block = Block::clone(&run.blocks[0]);
    block.body.proposer = block.body.proposer.after(1);
    block.header.body = block.body.hash();
    let statement = Statement { kind: Kind::Commit, epoch: Epoch(0), view: View(0), block: block.header.id() };
    let digest = statement.digest(&genesis.scope(SHARD));
    let signatures = Seat::all().zip(&keys).map(|(seat, key)| (seat, key.sign(&digest))).collect();
    let run = FinalRun { blocks: vec![block.into()], certificate: Certificate { statement, signatures } };

    for at in 2..5 {
        admin(&rig, &format!("replace 0/{at}"));
    }
    eventually("the client knows", || {
        rig.block_on(rig.client.governance(DEADLINE)).unwrap();
        let directory = rig.block_on(rig.client.directory()).unwrap();
        keys[2..].iter().all(|key| directory.seat_of(&key.public()).is_none())
    });
    rig.block_on(rig.network.connector().unwrap().save(&rig.client)).unwrap();
    let others = [&[0, 5, 6].map(seat)[..], &[0, 1, 2].map(ValidatorId::Standby)].concat();
    rig.kill(others.iter().copied().chain([seat(1)]));

    let listener = TcpListener::bind(&rig.network.member(seat(1)).endpoint).unwrap();
    listener.set_nonblocking(true).unwrap();
    let _archive = Service::start(&rig, "archive");
    let lie = async {
        let mut links = Links::validator(&keys[1], genesis.network, listener).unwrap();
        links.set_roster([], &rig.network.genesis().directory.access_keys);
        // The second question shows that the first answer has arrived.
        let mut asked = 0;
        while asked < 2 {
            links.ready().await;
            let mut questions = Vec::new();
            links.receive(|event| {
                if let Event::Frame(archive, bytes) = event
                    && let Request::Blocks { ticket, .. } = codec::decode(bytes)?
                {
                    questions.push((archive, ticket));
                }
                Ok(())
            });
            for (archive, ticket) in questions {
                asked += 1;
                links.send(archive, &codec::encode(&Reply::Blocks { ticket, run: run.clone() }));
            }
        }
    };
    rig.block_on(async { tokio::time::timeout(DEADLINE, lie).await }).unwrap();
    rig.restart(others);
    assert_archived(&rig, "network/archive.sqlite", &payments);
}

/// Five of the shard's first keys, three of which have left, and the first block of their false branch.
struct Thief {
    keys: [SecretKey; 5],
    first: Block,
    /// The heights that the archive has asked a liar for.
    asked: Mutex<Vec<Height>>,
    /// Before each answer.
    delay: Duration,
}

impl Thief {
    /// Seats 0 and 1 are the liars.
    fn copy_keys(rig: &Rig) -> Self {
        let read_key = |at| node::key_file::read(&rig.network.folder(seat(at)).join(node::KEY_FILE)).unwrap();
        let keys = [0, 1, 2, 3, 4].map(read_key);
        let Ok(Reply::Blocks { run, .. }) = rig.ask(seat(1), Question::Blocks(Height(1))) else { panic!("no blocks") };
        let mut first = Block::clone(&run.blocks[0]);
        first.body.proposer = first.body.proposer.after(1);
        first.header.body = first.body.hash();
        Self { keys, first, asked: Mutex::default(), delay: Duration::ZERO }
    }

    /// The archive will know that those keys have left.
    fn rob(rig: &Rig) -> Self {
        let thief = Self::copy_keys(rig);
        (2..5).for_each(|at| _ = admin(rig, &format!("replace 0/{at}")));
        eventually("the client knows", || {
            rig.block_on(rig.client.governance(DEADLINE)).unwrap();
            let directory = rig.block_on(rig.client.directory()).unwrap();
            thief.keys[2..].iter().all(|key| directory.seat_of(&key.public()).is_none())
        });
        rig.wait_until_all_are_current(SHARD);
        rig.block_on(rig.network.connector().unwrap().save(&rig.client)).unwrap();
        thief
    }

    fn run_at(&self, rig: &Rig, height: Height, epoch: Epoch) -> FinalRun {
        let mut block = self.first.clone();
        while block.header.height < height {
            (block.header.parent, block.header.height) = (block.header.hash(), block.header.height.next());
        }
        let statement = Statement { kind: Kind::Commit, epoch, view: View(0), block: block.header.id() };
        let digest = statement.digest(&rig.network.genesis().scope(SHARD));
        let signatures = Seat::all().zip(&self.keys).map(|(seat, key)| (seat, key.sign(&digest))).collect();
        FinalRun { blocks: vec![block.into()], certificate: Certificate { statement, signatures } }
    }

    /// In place of their validators, the liars give the false branch while `story` lasts. Above `top` they repeat that block.
    /// Their certificates name `epoch`.
    fn lie_during(&self, rig: &Rig, branch: (Height, Epoch), story: impl FnOnce() + Send) {
        rig.kill([0, 1].map(seat));
        self.answer_during(rig, branch, story);
    }

    fn answer_during(&self, rig: &Rig, (top, epoch): (Height, Epoch), story: impl FnOnce() + Send) {
        let lie = async |at: usize| {
            let listener = TcpListener::bind(&rig.network.member(seat(at)).endpoint).unwrap();
            listener.set_nonblocking(true).unwrap();
            let mut links = Links::validator(&self.keys[at], rig.network.genesis().network, listener).unwrap();
            links.set_roster([], &rig.network.genesis().directory.access_keys);
            loop {
                links.ready().await;
                let mut questions = Vec::new();
                links.receive(|event| {
                    if let Event::Frame(archive, bytes) = event
                        && let Request::Blocks { ticket, from } = codec::decode(bytes)?
                    {
                        questions.push((archive, ticket, from));
                    }
                    Ok(())
                });
                for (archive, ticket, from) in questions {
                    self.asked.lock().unwrap().push(from);
                    tokio::time::sleep(self.delay).await;
                    let reply = Reply::Blocks { ticket, run: self.run_at(rig, from.min(top), epoch) };
                    links.send(archive, &codec::encode(&reply));
                }
            }
        };
        thread::scope(|scope| {
            let story = scope.spawn(story);
            let ended = async {
                while !story.is_finished() {
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
            };
            rig.block_on(async { tokio::select!(() = lie(0) => (), () = lie(1) => (), () = ended => ()) });
        });
    }
}

fn await_archived(rig: &Rig, height: Height) {
    let reader = Archive::new(Location::Local(rig.shell.path("network/archive.sqlite")), rig.network.genesis().clone());
    eventually("the archive has come that far", || {
        reader.progress().is_ok_and(|shards| shards.first().is_some_and(|shard| shard.height >= height))
    });
}

const NEWCOMERS: [ValidatorId; 3] = [ValidatorId::Standby(0), ValidatorId::Standby(1), ValidatorId::Standby(2)];

/// Two seats give the true blocks, and two give false ones. Only the true ones lead on to the keys that sit.
#[test]
fn an_archive_takes_blocks_by_old_keys_from_their_last_two_holders_beside_two_liars() {
    let rig = admin::start(1, 3);
    let (payments, thief) = (rig.pay(&rig.fares(40)), Thief::rob(&rig));
    let paid_at = payments.iter().map(|it| it.receipt().unwrap().anchor.header().height).max().unwrap();
    rig.kill(NEWCOMERS);
    thief.lie_during(&rig, (Height(u64::MAX), Epoch(0)), || {
        let _archive = Service::start(&rig, "archive --accept-gaps --without 0");
        await_archived(&rig, paid_at);
        rig.restart(NEWCOMERS);
        assert_archived(&rig, "network/archive.sqlite", &payments);
    });
}

/// A liar who got the archive to look into an old block could then give it the whole past, one block in three seconds.
#[test]
fn an_archive_that_has_caught_up_is_not_led_back_by_a_run_that_does_not_follow_its_tip() {
    let rig = admin::start(1, 3);
    let thief = Thief::rob(&rig);
    let _archive = Service::start(&rig, "archive");
    let height = rig.status(seat(5)).final_height;
    await_archived(&rig, height);
    let epoch = rig.block_on(rig.client.directory()).unwrap().committee(SHARD).unwrap().epoch;
    thief.lie_during(&rig, (Height(1), epoch), || {
        // Then it has nobody else to ask.
        rig.kill(NEWCOMERS.into_iter().chain([5, 6].map(seat)));
        eventually("the liars are asked again and again", || thief.asked.lock().unwrap().len() > 2);
    });
    let asked = thief.asked.into_inner().unwrap();
    assert!(asked.iter().all(|&from| from > height), "above {height}, it asked for {asked:?}");
}

/// Each block of the false branch comes just in time, and the branch could go on up to the height at which those keys left.
#[test]
fn a_slow_liar_cannot_lead_an_archive_all_along_a_false_branch() {
    let (rig, length) = (admin::start(1, 3), 20);
    let payments = Vec::from_iter(rig.fares(2 * length).chunks(2).flat_map(|fares| rig.pay(fares)));
    eventually("there are many blocks", || rig.status(seat(5)).final_height > Height(length));
    let thief = Thief { delay: Duration::from_secs(2), ..Thief::rob(&rig) };
    thief.lie_during(&rig, (Height(u64::MAX), Epoch(0)), || {
        // So a liar is the first to answer.
        let honest = || NEWCOMERS.into_iter().chain([5, 6].map(seat));
        rig.kill(honest());
        let _archive = Service::start(&rig, "archive");
        eventually("it follows the branch", || thief.asked.lock().unwrap().contains(&Height(2)));
        rig.restart(honest());
        assert_archived(&rig, "network/archive.sqlite", &payments);
    });
    let asked = thief.asked.into_inner().unwrap();
    assert!(!(1..=length).all(|height| asked.contains(&Height(height))), "it asked for {asked:?}");
}

/// The archive has only the genesis, by which the thief's keys still sit. Nobody but the liars answers it at first.
#[test]
fn a_new_archive_takes_nothing_before_it_has_heard_governance() {
    let rig = admin::start(1, 3);
    let (payments, thief) = (rig.pay(&rig.fares(40)), Thief::rob(&rig));
    thief.lie_during(&rig, (Height(1), Epoch(0)), || {
        let honest = || seats_of(ShardId::GOVERNANCE).chain(NEWCOMERS).chain([5, 6].map(seat));
        rig.kill(honest());
        std::fs::remove_file(rig.network.checkpoint_file()).unwrap();
        let _archive = Service::start(&rig, "archive");
        // Time enough to be misled.
        thread::sleep(Duration::from_secs(5));
        rig.restart(honest());
        assert_archived(&rig, "network/archive.sqlite", &payments);
    });
}

/// G2: without that, a gap at the shard's retirement would take in its whole past.
#[test]
fn an_archive_notes_how_far_it_had_come_while_the_shard_still_served() {
    let rig = admin::start(1, 0);
    let _archive = Service::start(&rig, "archive");
    await_archived(&rig, Height(1));
    let index = archive::fixtures::Peek(crate::indexes::reader(&rig, "network/archive"));
    eventually("a mark is confirmed", || index.confirmed_mark(SHARD) > Some(Height(0)));
}

/// No archive was listed, so the shard has retired without one. Only the thief still answers at its addresses.
#[test]
fn an_archive_takes_no_false_block_by_the_last_keys_of_a_shard_that_it_knows_to_have_retired() {
    let rig = admin::start(2, 0);
    pay_in_the_shard(&rig);
    let thief = Thief::copy_keys(&rig);
    admin(&rig, "drain 0");
    retire_and_see_off(&rig);
    eventually("its ports are free", || {
        [0, 1].iter().all(|&at| TcpListener::bind(&rig.network.member(seat(at)).endpoint).is_ok())
    });
    eventually("the client knows", || {
        rig.block_on(rig.client.governance(DEADLINE)).unwrap();
        rig.block_on(rig.client.directory()).unwrap().is_retired(SHARD)
    });
    rig.block_on(rig.network.connector().unwrap().save(&rig.client)).unwrap();
    let reader = Archive::new(Location::Local(rig.shell.path("network/archive.sqlite")), rig.network.genesis().clone());
    let has_taken =
        || reader.progress().is_ok_and(|all| all.iter().any(|it| it.shard == SHARD && it.height > Height(0)));
    let mut is_misled = false;
    thief.answer_during(&rig, (Height(1), Epoch(0)), || {
        let _archive = Service::start(&rig, "archive");
        eventually("it has taken the block, or keeps asking", || {
            is_misled = has_taken();
            // It asks for the first block again only if it has refused it.
            is_misled || thief.asked.lock().unwrap().iter().filter(|&&from| from == Height(1)).count() > 2
        });
    });
    assert!(!is_misled && !has_taken(), "it holds a false block");
}
