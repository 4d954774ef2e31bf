//! Questions that are put while the index is written.

use crate::Result;
use client::ReadToken;
use protocol::{Address, fixtures};
use ridgeline_archive::{Archive, Cursor, calendar};
use serde_json::json;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_millis(20);
/// As many as a gateway has for lists.
const ASKERS: usize = 3;

static IS_STATING: AtomicBool = AtomicBool::new(false);

pub fn report(question: &str, mut waits: Vec<Duration>) {
    waits.sort();
    let ms = |percent: usize| {
        waits.get(waits.len().saturating_sub(1) * percent / 100).map(|it| it.as_micros() as f64 / 1000.0)
    };
    println!(
        "{}",
        json!({ "question": question, "count": waits.len(), "p50_ms": ms(50), "p99_ms": ms(99), "max_ms": ms(100) })
    );
}

/// Fifty a second, each for another rider. A wait runs from when the question was due, and takes in the page's read token.
pub fn riders(archive: &Archive, mut riders: Vec<Address>, goes_on: impl Fn() -> bool + Sync) -> Result {
    fastrand::shuffle(&mut riders);
    let began = goes_on().then(Instant::now).unwrap_or_else(Instant::now);
    let (answers, riders) = (Mutex::new(Vec::new()), &riders);
    let ask_in_turn = &|first: usize| -> Result {
        for (number, &rider) in (0..).zip(riders).skip(first).step_by(ASKERS).take_while(|_| goes_on()) {
            let due = began + INTERVAL * number;
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            let page = archive.history(rider, Cursor::END, 20, &ReadToken::default())?;
            archive.token_of_movements(rider, &page.items)?;
            answers.lock().expect("nothing panics").push((IS_STATING.load(Relaxed), page.items.len(), due.elapsed()));
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let askers = Vec::from_iter((0..ASKERS).map(|first| scope.spawn(move || ask_in_turn(first))));
        askers.into_iter().try_for_each(|it| it.join().expect("it does not panic"))
    })?;
    let answers = answers.into_inner()?;
    let waits = |pick: fn(bool, usize) -> bool| answers.iter().filter(|it| pick(it.0, it.1)).map(|it| it.2).collect();
    report("a rider's last 20 movements", waits(|is_stating, _| !is_stating));
    report("of those, riders who have 20", waits(|is_stating, count| !is_stating && count == 20));
    report("the same question beside the statement", waits(|is_stating, _| is_stating));
    Ok(())
}

/// Of the largest merchant's day so far.
pub fn statement(archive: &Archive) -> Result {
    let (day, began) = (calendar::day(&calendar::show(archive.genesis().time)[..10], "UTC")?, Instant::now());
    IS_STATING.store(true, Relaxed);
    let mut statement =
        archive.clone().accepting_lag(true).statement(fixtures::address(0), day, &ReadToken::default())?;
    let mut lines = 0;
    while let Some(piece) = statement.next_piece()? {
        lines += piece.lines().count();
    }
    IS_STATING.store(false, Relaxed);
    let seconds = began.elapsed().as_secs_f64() * 1e6 / lines as f64;
    println!(
        "{}",
        json!({ "question": "a statement", "lines": lines, "seconds_a_million": (seconds * 100.0).round() / 100.0 })
    );
    Ok(())
}
