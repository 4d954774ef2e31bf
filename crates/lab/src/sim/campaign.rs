//! Many seeds, in parallel, and what they came to together.

use super::mix::Mix;
use super::{Detail, Mark, Run, Violation};
use clap::ValueEnum;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

/// A thread whose seed has panicked is never freed, so a campaign does not go on for ever.
const MAX_FAILURES: usize = 100;

#[derive(clap::Args)]
pub struct Options {
    /// A range such as 0..1000, which leaves out its end, or one seed
    #[arg(long, value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// How many seeds to play at once [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    /// Print what happens, one seed after another
    #[arg(long, num_args = 0..=1, default_missing_value = "story")]
    trace: Option<Detail>,
    /// What becomes of disks and of their bookmarks
    #[arg(long, default_value = "usual")]
    disks: Disks,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Disks {
    /// A power cut erases the bookmark. Liars and harmed disks are at most two a shard
    Usual,
    /// Nothing erases a bookmark, and none exposes a disk
    NoReboots,
    /// Liars and old disks are up to four a shard, and no roll call exposes a disk
    ManyOld,
}

impl Disks {
    /// A seed's rush harms no disk, so it is played only once.
    fn run(self, seed: u64, detail: Detail) -> Run {
        match self {
            Self::Usual => super::run(seed, detail),
            _ => super::play(self.vary(Mix::draw(seed)), detail),
        }
    }

    pub(super) fn vary(self, mix: Mix) -> Mix {
        match self {
            Self::Usual => mix,
            Self::NoReboots => mix.without_reboots(),
            Self::ManyOld => mix.with_many_old_disks(),
        }
    }
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let seeds = match text.split_once("..") {
        Some((first, end)) => first.parse().ok().zip(end.parse().ok()),
        None => text.parse().ok().map(|seed: u64| (seed, seed.saturating_add(1))),
    };
    let seeds = seeds.map(|(first, end)| first..end).filter(|seeds| !seeds.is_empty());
    seeds.ok_or_else(|| "give one seed, or a range such as 0..1000 whose end is above its start".into())
}

/// `ridgeline-lab sim`.
pub fn command(Options { seeds, threads, trace, disks }: Options) -> ExitCode {
    let cores = || std::thread::available_parallelism().map_or(1, usize::from);
    let threads = if trace.is_some() { 1 } else { threads.unwrap_or_else(cores) };
    let (began, total) = (Instant::now(), seeds.end - seeds.start);
    let mut told_at = began;
    let campaign = Campaign::play(seeds, disks, threads, trace.unwrap_or_default(), |campaign, seed| {
        if let Some(violation) = campaign.failures.get(&seed) {
            println!("seed {seed} FAILED: {violation}");
        }
        if told_at.elapsed() > Duration::from_secs(10) {
            told_at = Instant::now();
            eprintln!("{} of {total} seeds played, {} failed", campaign.seeds, campaign.failures.len());
        }
    });
    println!("\n{campaign}\nIt took {:.1?} on {threads} threads.", began.elapsed());
    ExitCode::from(u8::from(!campaign.failures.is_empty()))
}

#[derive(Default)]
pub struct Campaign {
    pub seeds: u64,
    pub failures: BTreeMap<u64, Violation>,
    /// How many seeds reached each mark, and the lowest that did.
    pub marks: BTreeMap<Mark, (u64, u64)>,
    total: Run,
    /// With its seed.
    recoveries: Vec<(Duration, u64)>,
}

type Results = Sender<(u64, Run)>;

thread_local! {
    /// The seed that this thread is playing, and where its result is awaited.
    static PLAYING: RefCell<Option<(u64, Results)>> = const { RefCell::new(None) };
}

/// For a seed's thread, the panic hook reports the panic as that seed's failure. In a release build it never returns, since
/// the process would abort. In a test it must, since the harness waits for the hook's lock before it exits.
fn catch_panics() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            usual(panic);
            if let Some((seed, results)) = PLAYING.take() {
                let violation = Violation { invariant: "panic", detail: panic.to_string().replace('\n', " ") };
                results.send((seed, Run { violation: Some(violation), ..Run::default() })).ok();
                #[cfg(panic = "abort")]
                loop {
                    std::thread::park();
                }
            }
        }));
    });
}

impl Campaign {
    /// `progress` is called after each seed.
    pub fn play(
        seeds: Range<u64>,
        disks: Disks,
        threads: usize,
        detail: Detail,
        mut progress: impl FnMut(&Self, u64),
    ) -> Self {
        catch_panics();
        let (next, (results, received)) = (Arc::new(AtomicU64::new(seeds.start)), channel());
        let spawn = || {
            let (next, results, end) = (next.clone(), results.clone(), seeds.end);
            std::thread::spawn(move || {
                while let Ok(seed) =
                    next.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |it| (it < end).then(|| it + 1))
                {
                    PLAYING.set(Some((seed, results.clone())));
                    results.send((seed, disks.run(seed, detail))).ok();
                }
            });
        };
        (0..threads.max(1)).for_each(|_| spawn());
        let mut campaign = Self::default();
        while campaign.seeds < seeds.end - seeds.start && campaign.failures.len() < MAX_FAILURES {
            let (seed, run): (u64, Run) = received.recv().expect("a sender is kept here");
            if run.violation.as_ref().is_some_and(|violation| violation.invariant == "panic") {
                spawn();
            }
            campaign.add(seed, run);
            progress(&campaign, seed);
        }
        next.store(seeds.end, Ordering::Relaxed);
        campaign
    }

    fn add(&mut self, seed: u64, run: Run) {
        self.seeds += 1;
        self.failures.extend(run.violation.map(|violation| (seed, violation)));
        for mark in run.marks {
            let (count, lowest) = self.marks.entry(mark).or_insert((0, seed));
            (*count, *lowest) = (*count + 1, seed.min(*lowest));
        }
        let total = &mut self.total;
        total.steps += run.steps;
        total.simulated += run.simulated;
        total.faults += run.faults;
        total.blocks += run.blocks;
        total.transfers += run.transfers;
        total.fingerprint ^= run.fingerprint;
        self.recoveries.push((run.recovery, seed));
    }
}

impl fmt::Display for Campaign {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{:>8} {:>8}  reached", "seeds", "first")?;
        for mark in Mark::value_variants() {
            let (count, first) =
                self.marks.get(mark).map_or((0, "-".into()), |(count, first)| (*count, first.to_string()));
            let meaning = mark.to_possible_value().and_then(|it| it.get_help().cloned()).unwrap_or_default();
            writeln!(f, "{count:>8} {first:>8}  {meaning}")?;
        }
        let Run { steps, simulated, faults, blocks, transfers, fingerprint, .. } = self.total;
        writeln!(f, "\n{faults} faults, {blocks} final blocks and {transfers} final transfers,")?;
        writeln!(f, "in {steps} steps and {} simulated seconds; fingerprint {fingerprint:016x}.", simulated.as_secs())?;
        let mut recoveries = self.recoveries.clone();
        recoveries.sort_unstable();
        if let Some((longest, seed)) = recoveries.last() {
            let [median, p99] = [50, 99].map(|percent| recoveries[recoveries.len() * percent / 100].0);
            writeln!(
                f,
                "Recovery took {median:?} at the median, {p99:?} at p99, and at most {longest:?} (seed {seed})."
            )?;
        }
        match self.failures.first_key_value() {
            None => write!(f, "All {} seeds passed.", self.seeds),
            Some((seed, violation)) => write!(
                f,
                "{} of {} seeds FAILED. The first is {seed}: {violation}\nReplay it: ridgeline-lab sim --seeds {seed} --trace",
                self.failures.len(),
                self.seeds
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_that_panics_is_reported_and_its_thread_ends() {
        catch_panics();
        let (results, received) = channel();
        let playing = std::thread::spawn(|| {
            PLAYING.set(Some((7, results)));
            panic!("planted");
        });
        let (seed, run) = received.recv().unwrap();
        assert_eq!((seed, run.violation.unwrap().invariant, playing.join().is_err()), (7, "panic", true));
    }
}
