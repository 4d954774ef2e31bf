//! Many logs on one disk, each appending at a steady pace: the figures of `journal/decisions/log.md`.
//!
//!     cargo run --release -p ridgeline-store --example write_path -- FOLDER WAY LOGS BATCH_BYTES PERIOD_MS SECONDS
//!
//! WAY is `grow` (no chores), `zero` (chores, and nothing to recycle) or `recycle` (a prune every second). Segments
//! are small, so that a short run recycles them.

use protocol::Height;
use ridgeline_store::{Config, Folder, Log};
use std::path::Path;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

struct Load {
    way: String,
    batch: Vec<u8>,
    period: Duration,
    span: Duration,
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [folder, way, numbers @ ..] = &arguments[..] else { panic!("see the top of write_path.rs") };
    let numbers: Vec<u64> = numbers.iter().map(|text| text.parse().expect("a number")).collect();
    let [logs, batch_bytes, period_ms, seconds] = numbers[..] else { panic!("see the top of write_path.rs") };
    let load = &Load {
        way: way.clone(),
        batch: vec![7; batch_bytes as usize],
        period: Duration::from_millis(period_ms),
        span: Duration::from_secs(seconds),
    };

    let folder = &tempfile::tempdir_in(folder).expect("a folder to write in");
    let (before, after, mut waits) = thread::scope(|scope| {
        let start = |log: u64| scope.spawn(move || write(&folder.path().join(log.to_string()), load));
        let writers: Vec<_> = (0..logs).map(start).collect();
        let [before, after] = [(); 2].map(|()| {
            thread::sleep(load.span / 2);
            spent()
        });
        (before, after, Vec::from_iter(writers.into_iter().flat_map(|writer| writer.join().unwrap())))
    });
    waits.sort();
    let [p50, p99, p999] = [500, 990, 999].map(|permille| waits[waits.len() * permille / 1000]);
    let rate = 2 * waits.len() as u64 / seconds;
    let appends = waits.len() as u64;
    let (cpu, bytes) = ((after.0 - before.0) / appends as u32, (after.1 - before.1) / appends);
    println!(
        "{way}: {rate} appends/s, p50 {p50:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}, each {cpu:.0?} and {bytes} bytes"
    );
}

/// This process's time on a processor, and the bytes that it has written, where the system says.
fn spent() -> (Duration, u64) {
    let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    let io = std::fs::read_to_string("/proc/self/io").unwrap_or_default();
    let bytes = io.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok());
    (cpu.try_into().expect("it is not negative"), bytes.unwrap_or(0))
}

/// How long each append of the second half took.
fn write(folder: &Path, load: &Load) -> Vec<Duration> {
    let config = Config { retain_bytes: 0, segment_bytes: 512 << 10, ..Config::default() };
    let (mut log, _) = Log::open(Folder::lock(folder).unwrap(), config, |_, _| {}).unwrap();
    let (chores, to_do) = mpsc::channel();
    let (report, done) = mpsc::channel();
    let helper = thread::spawn(move || to_do.iter().map(ridgeline_store::Chore::run).try_for_each(|d| report.send(d)));

    let (start, mut waits) = (Instant::now(), Vec::new());
    let mut due = start + load.period.mul_f64(fastrand::f64());
    while start.elapsed() < load.span {
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let (began, second) = (Instant::now(), start.elapsed().as_secs());
        done.try_iter().for_each(|chore| log.finish_chore(chore).unwrap());
        log.append([(Height(second + 1), &load.batch[..])]).unwrap();
        waits.extend((start.elapsed() > load.span / 2).then(|| began.elapsed()));
        if load.way == "recycle" {
            log.prune(Height(second));
        }
        if load.way != "grow" {
            log.next_chore().into_iter().for_each(|chore| chores.send(chore).unwrap());
        }
        due = (due + load.period).max(began);
    }
    drop(chores);
    helper.join().unwrap().unwrap();
    waits
}
