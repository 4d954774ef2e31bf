//! What an accountant asks: business days, totals, and outgoing references.

use crate::large_accounts::trade;
use crate::world::*;
use client::ReadToken;
use protocol::{Outcome, fixtures};
use ridgeline_archive::{Cursor, Direction, Error, Grouping, calendar};
use std::time::Duration;

const HOUR: Duration = Duration::from_secs(3600);

#[test]
fn business_days_join_up_across_changes_of_the_clocks() {
    for (first, last, hours) in [("2027-03-27", "2027-03-29", [24, 23, 24]), ("2027-10-30", "2027-11-01", [24, 25, 24])]
    {
        let days = calendar::days(first, Some(last), "Europe/Oslo", "02:30").unwrap();
        assert!(days.windows(2).all(|pair| pair[0].span.end == pair[1].span.start));
        assert_eq!(
            Vec::from_iter(days.iter().map(|day| day.span.end.since(day.span.start))),
            hours.map(|it| HOUR * it)
        );
    }
    for (last, starts, phrase) in [
        ("2026-12-31", "00:00", "before the first"),
        ("9999-12-31", "00:00", "at most 3660"),
        ("2027-02-30", "00:00", "YYYY-MM-DD"),
        ("2027-01-02", "24:00", "HH:MM"),
    ] {
        assert!(calendar::days("2027-01-01", Some(last), "UTC", starts).unwrap_err().contains(phrase), "{phrase}");
    }
}

#[test]
fn totals_go_by_the_business_day_and_by_the_start_of_the_reference() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let [rider, shop, _] = SHARDS.map(|shard| world.wallet_in(shard));
    world.pass(5 * HOUR);
    for (amount, reference) in [(1, "bus/4/a"), (2, "bus/4/b"), (4, "bus/31/a"), (8, "=ferry/a"), (16, "")] {
        world.pay(rider, shop, amount, reference);
    }
    world.deliver();
    world.pass(20 * HOUR);
    world.pay(shop, rider, 32, "bus/4/refund");
    world.pass(2 * DAY);
    books.catch_up(&world, SHARDS);

    let by_midnight = ["2020-03-01,closing,,0,0,5,31,1000,1031", "2020-03-02,closing,,1,32,0,0,1031,999"];
    assert_eq!(books.totals(shop, "00:00", None).unwrap(), by_midnight);
    let of_first_day = |prefix: &str, delimiter: &str| {
        let lines = books.totals(shop, "04:00", Grouping::of(Some(prefix.into()), Some(delimiter.into())));
        Vec::from_iter(lines.unwrap().iter().filter_map(|it| it.strip_prefix("2020-03-01,"))).join(" ")
    };
    let whole = "closing,,1,32,5,31,1000,999";
    assert_eq!(of_first_day("bus", ""), format!(r#"prefix,"bus",1,32,3,7,, {whole}"#));
    assert_eq!(of_first_day("bus/", "/"), format!(r#"prefix,"bus/31/",0,0,1,4,, prefix,"bus/4/",1,32,2,3,, {whole}"#));
    let all = format!(r#"prefix,"",0,0,1,16,, prefix,"'=ferry/",0,0,1,8,, prefix,"bus/",1,32,3,7,, {whole}"#);
    assert_eq!(of_first_day("", "/"), all);
    assert_eq!(of_first_day("tram", "/"), whole);
}

#[test]
fn a_busy_accounts_totals_come_from_its_runs_and_are_the_same_without_them() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let shop = trade(&mut world, &mut books);
    // The writer forgets its open runs.
    books.scribe(SHARDS[1]).checkpoint().unwrap();
    books.crash(&world, SHARDS[1]);
    trade(&mut world, &mut books);
    let expected = [(1, 1000, 995), (2, 995, 990)]
        .map(|(day, from, to)| format!("2020-03-0{day},closing,,11001,11005,11000,11000,{from},{to}"));
    assert_eq!(books.totals(shop, "00:00", None).unwrap(), expected);
    let by_lines = books.totals(shop, "00:00", Grouping::of(Some("st".into()), None)).unwrap();
    assert_eq!(by_lines[..2], [r#"2020-03-01,prefix,"st",1,5,0,0,,"#, &expected[0]]);

    let [generation, height, step] = books.harm().inflate_last_run(SHARDS[1]);
    assert_eq!(books.totals(shop, "00:00", None).unwrap(), expected, "a damaged run is passed over");
    books.harm().movements(|it| it.shard != SHARDS[1] || it.position != [generation, height, step - 1]);
    assert_eq!(books.totals(shop, "00:00", None).unwrap(), expected, "the movements of a run are not read");
    books.harm().lose(Kept::Sums);
    assert!(matches!(books.totals(shop, "00:00", None), Err(Error::Damaged(_))));
}

#[test]
fn an_outgoing_reference_finds_every_outcome_for_its_payer_alone() {
    let mut world = World::new();
    let mut books = Books::new(&world);
    let sought =
        [world.pay(5, 0, 1, "refund-7"), world.pay(5, 1, u64::MAX, "refund-7"), world.pay(5, 2, 3, "refund-7")];
    for (payer, payee, reference) in [(0, 5, "refund-7"), (6, 0, "refund-7"), (5, 0, "refund-70")] {
        world.pay(payer, payee, 1, reference);
    }
    books.catch_up(&world, SHARDS);

    let (payer, reference) = ((fixtures::address(5), Direction::Debit), "refund-7".parse().unwrap());
    let page = |cursor| books.archive.search(payer, &reference, cursor, 2, &ReadToken::default()).unwrap();
    let first = page(Cursor::END);
    let second = page(first.next.unwrap());
    assert_eq!((second.next, first.items[1].settlement.outcome), (None, Outcome::Declined));
    let found = first.items.iter().chain(&second.items).map(|archived| &archived.transfer);
    assert!(found.eq(sought.iter().rev().map(|receipt| &receipt.transfer)));
}
