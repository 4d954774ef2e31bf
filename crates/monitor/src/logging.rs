//! The log. A thread of its own writes it, so that a reader that stalls costs lines and stops nothing.

use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Condvar, Mutex, MutexGuard, Once, PoisonError};
use std::time::Duration;
use std::{env, mem, panic, thread};
use tracing::level_filters::LevelFilter;

const MAX_QUEUED_BYTES: usize = 1 << 20;
const FLUSH_PATIENCE: Duration = Duration::from_secs(2);

static QUEUE: Mutex<Queue> = Mutex::new(Queue { lines: Vec::new(), unwritten_bytes: 0 });
static CHANGED: Condvar = Condvar::new();
pub(crate) static DROPPED_LINES: AtomicU64 = AtomicU64::new(0);

struct Queue {
    lines: Vec<Vec<u8>>,
    /// Also of the lines that the writer has taken.
    unwritten_bytes: usize,
}

fn queue() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The subscriber writes each line in one piece.
struct Enqueue;

impl Write for Enqueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = queue();
        if queue.unwritten_bytes < MAX_QUEUED_BYTES {
            queue.unwritten_bytes += line.len();
            queue.lines.push(line.into());
            CHANGED.notify_all();
        } else {
            DROPPED_LINES.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_lines() {
    let mut reported = 0;
    loop {
        let waited = CHANGED.wait_while(queue(), |queue| queue.lines.is_empty());
        let lines = mem::take(&mut waited.unwrap_or_else(PoisonError::into_inner).lines);
        // One at a time, since processes may share a pipe. A log that cannot be written must not stop the process.
        lines.iter().for_each(|line| drop(io::stderr().write_all(line)));
        queue().unwritten_bytes -= lines.iter().map(Vec::len).sum::<usize>();
        CHANGED.notify_all();
        let dropped = DROPPED_LINES.load(Relaxed);
        if mem::replace(&mut reported, dropped) != dropped {
            tracing::warn!("the log was not read in time, and has lost lines ({dropped} so far)");
        }
    }
}

/// Waits a moment for what was logged to be written. Call it before the process ends.
pub fn flush_log() {
    drop(CHANGED.wait_timeout_while(queue(), FLUSH_PATIENCE, |queue| queue.unwritten_bytes > 0));
}

/// Sends this process's log to standard error, at the level in `RIDGELINE_LOG`: `debug`, `info` (the default) or `warn`.
/// With `RIDGELINE_LOG_FORMAT=json`, each line is one object.
pub fn log_to_stderr() {
    static WRITER: Once = Once::new();
    WRITER.call_once(|| {
        thread::Builder::new().name("log".into()).spawn(write_lines).expect("the system starts a thread");
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            flush_log();
            report(panic);
        }));
    });
    let setting = |name| env::var(name).ok().map(|it| it.trim().to_ascii_lowercase()).filter(|it| !it.is_empty());
    let (level, format) = (setting("RIDGELINE_LOG"), setting("RIDGELINE_LOG_FORMAT"));
    let parsed = level.as_deref().map_or(Ok(LevelFilter::INFO), str::parse);
    let subscriber = tracing_subscriber::fmt()
        .with_writer(|| Enqueue)
        .with_target(false)
        .with_max_level(parsed.clone().unwrap_or(LevelFilter::INFO));
    // A log that is already set up may stay.
    let _ = match format.as_deref() {
        Some("json") => subscriber.json().flatten_event(true).try_init(),
        _ => subscriber.try_init(),
    };
    if let (Some(level), Err(_)) = (level, parsed) {
        tracing::warn!("RIDGELINE_LOG is {level:?}, and is ignored: give debug, info or warn");
    }
    if let Some(format) = format.filter(|it| it != "json" && it != "text") {
        tracing::warn!("RIDGELINE_LOG_FORMAT is {format:?}, and is ignored: give json or text");
    }
}
