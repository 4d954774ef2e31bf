//! Every kind of question, with its answer as text. `stored/make_7.rs` has put the same ones to an earlier release, so they
//! never change.

use client::ReadToken;
use protocol::fixtures::address;
use protocol::{Height, TransferId, codec};
use ridgeline_archive::{
    Absence, Archive, ArchivedTransfer, Cursor, Direction, Error, Grouping, Layout, Page, Stretch, calendar,
};
use sha2::{Digest, Sha256};

/// Long answers are kept as their hashes.
fn hash(bytes: impl AsRef<[u8]>) -> String {
    String::from_iter(Sha256::digest(bytes)[..8].iter().map(|it| format!("{it:02x}")))
}

fn transfer(it: &ArchivedTransfer) -> String {
    hash(codec::encode(&(&it.transfer, it.settlement, it.time, it.id(), it.leg())))
}

/// That release gave the date of a gap's last block as `whole_since`, and called a day `closing` without its balances.
#[derive(Clone, Copy)]
pub struct AsBefore {
    pub whole_since: fn(u64) -> u64,
    pub lines: fn(String) -> String,
}

fn pages<T>(
    as_before: AsBefore,
    first: Cursor,
    page: impl Fn(Cursor) -> Result<Page<T>, Error>,
    show: impl Fn(&T) -> String,
) -> Result<String, Error> {
    let (mut text, mut next, mut count) = (String::new(), Some(first), 0);
    while let Some(cursor) = next {
        let page = page(cursor)?;
        text += &format!(
            "{:?} {:?} {:?}",
            Vec::from_iter(page.items.iter().map(&show)),
            page.freshness.as_of.0,
            page.freshness.whole_since.map(|it| (as_before.whole_since)(it.0))
        );
        text.extend(page.next.map(|it| it.to_string()));
        (count, next) = (count + page.items.len(), page.next.filter(|_| !page.items.is_empty()));
    }
    Ok(format!("{count} items, {}", hash(text)))
}

pub fn ask_everything(archive: &Archive, ids: &[TransferId], as_before: AsBefore) -> Vec<String> {
    let (none, reference, mut all) = (&ReadToken::default(), &"a".parse().unwrap(), Vec::new());
    let mut note = |question: String, answer: Result<String, Error>| {
        all.push(format!("{question}: {}", answer.unwrap_or_else(|why| format!("{:?}", why.code()))));
    };
    let days = calendar::days("2020-03-01", Some("2020-03-04"), "UTC", "00:00").unwrap();
    for (wallet, account) in (0..12).map(|it| (it, address(it))) {
        let movement = |it: &ridgeline_archive::Movement| {
            format!(
                "{} {} {} {} {:?}",
                it.cursor,
                it.direction.word(),
                it.amount.0,
                it.balance.0,
                it.transfer().map(transfer)
            )
        };
        note(
            format!("history {wallet}"),
            pages(as_before, Cursor::END, |it| archive.history(account, it, 90, none), movement),
        );
        note(format!("feed {wallet}"), pages(as_before, Cursor::START, |it| archive.feed(account, it, 90), movement));
        for side in [Direction::Debit, Direction::Credit] {
            let search = |it| archive.search((account, side), reference, it, 2, none);
            note(format!("{} of {wallet}", side.word()), pages(as_before, Cursor::END, search, transfer));
        }
        let made = |it| archive.operations_by_reference(account, reference, it, 2, none);
        note(format!("operations of {wallet}"), pages(as_before, Cursor::END, made, |it| it.id.to_string()));
        for day in &days {
            let statement = archive.statement(account, day.span.clone(), none).and_then(|mut it| {
                let text = std::iter::from_fn(|| it.next_piece().transpose()).collect::<Result<String, _>>()?;
                let text = (as_before.lines)(text);
                Ok(format!("{} {}", text.lines().last().unwrap(), hash(&text)))
            });
            note(format!("statement {wallet} {}", day.date), statement);
            for grouping in [None, Grouping::of(Some("a".into()), None)] {
                let mut totals = archive.totals(account, vec![day.clone()], grouping, none);
                let done = std::iter::repeat_with(|| totals.advance()).find(|it| *it != Ok(false)).unwrap();
                note(
                    format!("totals {wallet} {}", day.date),
                    done.map(|_| hash((as_before.lines)(totals.into_text(Layout::Csv)))),
                );
            }
        }
    }
    for &id in ids {
        let proof = archive.transfer(id, Absence::Expired(protocol::Time(0)), none).and_then(|found| {
            let Some(found) = found else { return Ok("none".into()) };
            let Some(whole) = &found.part_of else {
                let receipt = archive.receipt(&found)?.0;
                return Ok(format!(
                    "{} {:?}",
                    hash(codec::encode(&*receipt)),
                    archive.payer_balance(&receipt)?.map(|it| it.0)
                ));
            };
            let account = whole.operation.account;
            let state =
                archive.authorization(account, id, none)?.map(|it| hash(codec::encode(&(it.record, it.is_open))));
            let uses = pages(
                as_before,
                Cursor::END,
                |it| archive.operations_under(account, id, it, 1, none),
                |it| it.id.to_string(),
            )?;
            Ok(format!("{} {state:?} {uses}", hash(codec::encode(&*archive.operation_receipt(whole)?.0))))
        });
        note(format!("receipt {id}"), proof);
    }
    let overdue = |it| archive.overdue_holds(it, 99, none);
    note(
        "overdue".into(),
        pages(as_before, Cursor::START, overdue, |it| hash(codec::encode(&(it.account, it.record)))),
    );
    let replay = archive.clone().replay().unwrap();
    for (shard, last) in replay.last_blocks() {
        let effects = replay.reach(shard, Height(0)).and_then(|reach| {
            let (until, mut settlements) = (reach.unwrap().height, Vec::new());
            replay.read(Stretch { shard, after: Height(0), until }, &mut |it| settlements.extend(it.settlements))?;
            Ok(format!("{} {} {:?}", until.0, hash(codec::encode(&settlements)), replay.received(shard, until)?))
        });
        note(format!("replay {shard}"), effects);
        note(format!("proof {shard}"), archive.prove_block(shard, Height(2), last).map(|it| hash(codec::encode(&it))));
        note(
            format!("committees {shard}"),
            archive.introductions(shard, Default::default()).map(|it| hash(codec::encode(&it))),
        );
        note(
            format!("checkpoint {shard}"),
            replay.checkpoint(shard).map(|it| format!("{:?}", it.map(|it| it.tip().id().height.0))),
        );
    }
    let mut owners = replay.owners().unwrap();
    owners.sort_by_key(|(bucket, route)| (bucket.index(), route.generation));
    note("moves".into(), Ok(format!("{} {}", hash(codec::encode(&owners)), replay.forwards().unwrap().len())));
    all
}
