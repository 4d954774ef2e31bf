//! A trial: knobs that change during a run, and histograms by the second.
#![allow(clippy::all, missing_docs)]
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::Write;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

static KNOBS: [AtomicU32; 128] = [const { AtomicU32::new(0) }; 128];
static SECOND: AtomicU64 = AtomicU64::new(0);
thread_local!(static NOTES: RefCell<(u64, Vec<(u64, &'static str, u64)>)> = RefCell::default());

pub fn knob(name: char) -> u32 {
    static FROM_ENVIRONMENT: std::sync::Once = std::sync::Once::new();
    FROM_ENVIRONMENT.call_once(|| {
        let text = std::env::var("RL_KNOBS").unwrap_or_default();
        text.split_whitespace().for_each(|it| KNOBS[it.as_bytes()[0] as usize].store(it[1..].parse().unwrap_or(1), Relaxed));
    });
    KNOBS[name as usize].load(Relaxed)
}
pub fn on(name: char) -> bool {
    knob(name) > 0
}
pub fn or(name: char, default: u32) -> u32 {
    if on(name) { knob(name) } else { default }
}
pub fn ms(name: char, default: Duration) -> Duration {
    if on(name) { Duration::from_millis(knob(name).into()) } else { default }
}
pub fn time(kind: &'static str, value: Duration) {
    note(kind, value.as_micros() as u64)
}
pub fn at(kind: &'static str) {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
    note_at(now.as_secs(), kind, now.subsec_micros().into())
}
pub fn note(kind: &'static str, value: u64) {
    note_at(SECOND.load(Relaxed), kind, value)
}
pub fn note_at(second: u64, kind: &'static str, value: u64) {
    if second > 0 {
        NOTES.with_borrow_mut(|it| it.1.push((second, kind, value)));
    }
}
pub fn tick() {
    let second = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs();
    if SECOND.swap(second, Relaxed) != second {
        let text = std::fs::read_to_string("/dev/shm/rl-trial/knobs").unwrap_or_default();
        let mut values = [0; 128];
        text.split_whitespace().for_each(|it| values[it.as_bytes()[0] as usize] = it[1..].parse().unwrap_or(1));
        KNOBS.iter().zip(values).for_each(|(knob, value)| knob.store(value, Relaxed));
    }
    NOTES.with_borrow_mut(|(last, notes)| {
        if std::mem::replace(last, second) != second {
            let mut counts = BTreeMap::<_, u32>::new();
            for (second, kind, value) in notes.drain(..) {
                let shift = (64 - value.leading_zeros()).saturating_sub(if kind == "wait" || kind.starts_with('@') { 7 } else { 4 });
                *counts.entry((second, kind, (value >> shift << shift) + (1 << shift >> 1))).or_default() += 1;
            }
            let text: String = counts.iter().map(|((s, k, v), n)| format!("{s} {k} {v} {n}\n")).collect();
            let path = format!("/dev/shm/rl-trial/ev-{}", std::process::id());
            _ = std::fs::File::options().append(true).create(true).open(path).and_then(|mut it| it.write_all(text.as_bytes()));
        }
    });
}
