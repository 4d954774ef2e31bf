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
            let (page, _) = archive.history_and_token(rider, Cursor::END, 20, &ReadToken::default())?;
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

/// Of the largest merchant's day so far, again and again, with a pause as long as each took.
pub fn statements(archive: &Archive, goes_on: impl Fn() -> bool) -> Result {
    let (day, mut paces) = (calendar::day(&calendar::show(archive.genesis().time)[..10], "UTC")?, Vec::new());
    let archive = archive.clone().accepting_lag(true);
    while goes_on() {
        let (began, mut lines) = (Instant::now(), 0);
        IS_STATING.store(true, Relaxed);
        let mut statement = archive.statement(fixtures::address(0), day.clone(), &ReadToken::default())?;
        while let Some(piece) = statement.next_piece()? {
            lines += piece.bytes().filter(|&it| it == b'\n').count();
        }
        IS_STATING.store(false, Relaxed);
        paces.push((lines, (began.elapsed().as_secs_f64() * 1e8 / lines as f64).round() / 100.0));
        std::thread::sleep(began.elapsed());
    }
    println!("{}", json!({ "question": "statements", "lines_and_seconds_a_million": paces }));
    Ok(())
}
