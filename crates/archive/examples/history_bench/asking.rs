//! Questions that are put while the index is written.

use crate::Result;
use client::ReadToken;
use protocol::{Address, fixtures};
use ridgeline_archive::{Archive, Cursor, calendar};
use serde_json::json;
use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_millis(20);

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
pub fn riders(archive: &Archive, mut riders: Vec<Address>, goes_on: impl Fn() -> bool) -> Result {
    fastrand::shuffle(&mut riders);
    let (began, mut waits, mut movements) = (goes_on().then(Instant::now).unwrap_or_else(Instant::now), Vec::new(), 0);
    for (number, rider) in (0..).zip(riders).take_while(|_| goes_on()) {
        let due = began + INTERVAL * number;
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        let page = archive.history(rider, Cursor::END, 20, &ReadToken::default())?;
        archive.token_of_movements(rider, &page.items)?;
        waits.push(due.elapsed());
        movements += page.items.len();
    }
    let question =
        format!("a rider's last 20 movements, of which there were {} on average", movements / waits.len().max(1));
    report(&question, waits);
    Ok(())
}

/// Of the largest merchant's day so far.
pub fn statement(archive: &Archive) -> Result {
    let (day, began) = (calendar::day(&calendar::show(archive.genesis().time)[..10], "UTC")?, Instant::now());
    let mut statement =
        archive.clone().accepting_lag(true).statement(fixtures::address(0), day, &ReadToken::default())?;
    let mut lines = 0;
    while let Some(piece) = statement.next_piece()? {
        lines += piece.lines().count();
    }
    let seconds = began.elapsed().as_secs_f64() * 1e6 / lines as f64;
    println!(
        "{}",
        json!({ "question": "a statement", "lines": lines, "seconds_a_million": (seconds * 100.0).round() / 100.0 })
    );
    Ok(())
}
