//! A run on a network that is up: from signing the transfers to sealing the record.

use super::book::Book;
use super::cards::{self, Cards};
use super::clock::{Clock, calendar};
use super::gates::{self, Counts, Gates};
use super::gateways::Gateways;
use super::injector::Injector;
use super::observer::Observer;
use super::operator::{Operator, Wish};
use super::progress::Step;
use super::testbed::Testbed;
use super::timeline::Timeline;
use super::{Access, Noise, Options, closing, cores, cues, eventually, joined};
use crate::record::Recorder;
use crate::report::Findings;
use crate::workload::{Action, Workload};
use anyhow::{Result, ensure};
use protocol::{Seat, SecretKey};
use std::sync::atomic::Ordering;
use std::sync::mpsc;
use std::thread::{self, ScopedJoinHandle};
use std::time::Duration;
use tokio::sync::watch;

/// Between the gates' being ready and the first tap: for the machine to calm down after signing.
const CALM: Duration = Duration::from_millis(500);
/// How far the start may be from the one for which the expiries were worked out.
const START_SLACK: Duration = Duration::from_secs(10);
const RECOVERY_PATIENCE: Duration = Duration::from_secs(90);
/// The other machines are taken to have finished their closing resends when the logs have had no payment for this long.
const QUIET: Duration = Duration::from_secs(5);

pub struct Run<'a> {
    pub options: &'a Options,
    pub workload: &'a Workload,
    pub access: &'a Access,
    pub recorder: &'a Recorder,
    pub testbed: Option<&'a Testbed>,
    pub gateways: &'a Gateways,
    /// None for a network that is somebody else's.
    pub operator_keys: Vec<SecretKey>,
}

/// Lets the observer's and the operator's threads end, whichever way the scope is left.
struct Watch<'a>(&'a Observer<'a>, &'a Operator<'a>);

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        self.0.stop();
        self.1.stop();
    }
}

impl Run<'_> {
    pub fn drive(&self, mut findings: Findings) -> Result<Findings> {
        let Self { options, workload, access, recorder, testbed, .. } = *self;
        let share = options.share();
        let shards_to_come = workload.faults.iter().filter(|fault| fault.action == Action::AddShard).count();
        let archive_key = testbed.and_then(|testbed| testbed.archive_key.as_ref());
        let observer = Observer::new(access, recorder, archive_key, shards_to_come);
        let operator = Operator::new(access, self.operator_keys.clone());
        let requests = thread::scope(|scope| {
            let watch = Watch(&observer, &operator);
            let operating = named(scope, "operator", || operator.serve())?;
            let watching = named(scope, "observer", || observer.watch(share))?;
            let rows = gates::rows_of(workload, share);
            // In its own shards, a part audits everybody's accounts.
            let book = Book::derive(workload.population, workload.rows.iter(), options.load.seed);
            let cards = self.sign(&book, &rows)?;

            let injector =
                testbed.map(|testbed| Injector::new(testbed, &observer, &operator, recorder, options.load.seed));
            let (clock, sent) = self.offer_load(&rows, &cards, injector.as_ref(), &mut findings)?;
            findings.ended = calendar();
            if let Some(injector) = &injector {
                if let Err(why) = injector.repair() {
                    findings.void.push(format!("the faults could not be undone: {why:#}"));
                }
                quieten(&operator, &observer, &mut findings);
                self.await_recovery(injector, &observer, &mut findings);
            }

            let unknown = closing::unknown_pays(findings.gates.iter().flat_map(|gate| &gate.answers));
            findings.resent_at_close = closing::resend(&unknown, workload, &cards, access, recorder)?;
            self.await_other_parts(&clock, &observer);
            if testbed.is_none() {
                quieten(&operator, &observer, &mut findings);
            }
            if let Some(archives) = testbed.and_then(|testbed| testbed.archives.get()) {
                let _step = Step::new("waiting for the archives");
                findings.archives = archives.finish(&findings.last_receipts());
                findings.void.extend(archives.exits());
            }
            let heights = closing::audit(share, &book, access, &observer, recorder);
            match heights.and_then(|heights| closing::await_testimony(&observer, &heights)) {
                Ok(laggards) if laggards.is_empty() => {}
                Ok(laggards) => findings.warn_of(&laggards, "did not tell their hashes up to the closing audit"),
                Err(why) => findings.void.push(format!("{why:#}")),
            }
            findings.void.extend(injector.iter().flat_map(Injector::bury));
            drop(watch);
            joined(watching)?;
            joined(operating)?;
            findings.void.extend(operator.take_failures());
            anyhow::Ok(sent + unknown.len())
        })?;
        recorder.finish(requests as u64)?;
        findings.governance = observer.governance_findings();
        findings.shards =
            observer.shards_ever().map(|shard| std::mem::take(&mut observer.scene(shard).findings)).collect();
        Ok(findings)
    }

    fn sign<'b>(&'b self, book: &'b Book, rows: &'b [u32]) -> Result<Cards<'b>> {
        let mut start = self.options.agreed_start();
        loop {
            let began = calendar();
            let cards = Cards::sign(book, self.workload, rows, self.access.genesis.network, start, cards::KEPT);
            let now = calendar();
            if let Some(agreed) = self.options.agreed_start() {
                ensure!(
                    now < agreed,
                    "this machine was ready {:.0?} after --start-at: choose a later one",
                    now.since(agreed)
                );
            }
            if now < cards.planned_start + START_SLACK / 2 {
                return Ok(cards);
            }
            // The machine got busier than it was for the estimate, and the transfers would expire too soon.
            start = Some(now + now.since(began));
        }
    }

    /// Returns when every request has ended and every fault has been applied, with how many requests there were.
    fn offer_load(
        &self,
        rows: &[u32],
        cards: &Cards,
        injector: Option<&Injector>,
        findings: &mut Findings,
    ) -> Result<(Clock, usize)> {
        let Self { options, workload, access, recorder, testbed, gateways, .. } = *self;
        let (verify_each, tick_us) = (options.load.verify_each, options.tick_us);
        let threads = options.threads.map_or_else(|| gates::threads_for(workload, rows, options), usize::from);
        let hands = gates::deal(workload, rows, cards.book, access, threads);
        let threads = hands.len();
        let (patience, counts) = (options.load.patience(), Counts::default());
        let front = gateways.front().map(|(front, gates)| (front, gates.div_ceil(threads)));
        let expects_faults = !workload.faults.is_empty() || !options.via.is_empty();
        let walk_away = Duration::from_millis(options.walk_away_ms);
        let gates = Gates {
            workload,
            cards,
            access,
            recorder,
            front,
            expects_faults,
            verify_each,
            patience,
            walk_away,
            tick_us,
            counts,
        };

        let clock = thread::scope(|scope| {
            let (starter, start) = watch::channel(None);
            let (warming, warm) = mpsc::channel();
            let play = |(taps, site)| {
                let (gates, warming, start) = (&gates, warming.clone(), start.clone());
                named(scope, "gates", move || gates.play(site, taps, warming, start))
            };
            let playing = hands.iter().map(Vec::as_slice).zip((0..access.keys.len()).cycle());
            let playing = playing.map(play).collect::<Result<Vec<_>>>()?;
            drop(warming);
            {
                let _step = Step::new("connecting the gates");
                warm.recv().expect_err("nothing is ever sent");
            }

            let _noise = (options.noise > 0).then(|| Noise::start(usize::from(options.noise) * cores())).transpose()?;
            let earliest = (calendar() + CALM).max(cards.planned_start - START_SLACK);
            let clock = Clock::starting_at(self.options.agreed_start().unwrap_or(earliest));
            findings.began = clock.start_time;
            starter.send_replace(Some(clock));
            let counts = &gates.counts;
            for _ in 0..threads {
                named(scope, "cards", move || cards.keep_ahead(clock, &counts.stopped))?;
            }
            let timeline = Timeline { workload, clock, counts, gateways, local: testbed.zip(injector), findings };
            timeline.follow(|| playing.iter().all(ScopedJoinHandle::is_finished));
            findings.gates = playing.into_iter().map(joined).collect::<Result<_>>()?;
            anyhow::Ok(clock)
        })?;
        if let Some(testbed) = testbed {
            let meter = testbed.measure(&testbed.supervisor.running());
            findings.peak_rss_bytes = Some(meter.peaks_of_rss_bytes().sum());
            findings.largest_rss_bytes = meter.peaks_of_rss_bytes().max();
            let pids = testbed.supervisor.running().into_iter().filter_map(|id| testbed.supervisor.pid(id));
            findings.closing_pss_bytes = Some(pids.filter_map(super::meter::pss_of).sum());
            let (network, load) = (testbed.supervisor.network(), findings.began..=calendar());
            let syncs = |id| crate::wrapped::sync_waits(&network.folder(id), load.clone());
            findings.syncs_us = network.validators().into_iter().flat_map(syncs).collect();
        }
        let Counts { started, stopped, .. } = &gates.counts;
        Ok((clock, if stopped.load(Ordering::Relaxed) { started.load(Ordering::Relaxed) as usize } else { rows.len() }))
    }

    /// Lets everyone catch up, so that everyone's hashes get checked.
    fn await_recovery(&self, injector: &Injector, observer: &Observer, findings: &mut Findings) {
        let _step = (!self.workload.faults.is_empty()).then(|| Step::new("waiting for the validators to recover"));
        let absent = || -> Vec<String> {
            let seats = observer.shards().flat_map(|shard| Seat::all().map(move |seat| (shard, seat)));
            let absent = seats.filter(|&(shard, seat)| observer.scene(shard).is_awaited(seat));
            absent.map(|(shard, seat)| fleet::ValidatorId::Seated(shard, seat).to_string()).collect()
        };
        let mut crashes = Vec::new();
        let is_over = || {
            crashes.extend(injector.bury());
            absent().is_empty() || !crashes.is_empty()
        };
        if !eventually(RECOVERY_PATIENCE, is_over) {
            findings.warn_of(&absent(), &format!("were not active {RECOVERY_PATIENCE:?} after every fault had ended"));
        }
        findings.void.extend(crashes);
    }

    /// The parts do not talk to each other. By their patience, their requests have ended; the rest shows in the logs.
    fn await_other_parts(&self, clock: &Clock, observer: &Observer) {
        if self.options.share().count > 1 {
            let _step = Step::new("waiting for the other parts");
            clock.sleep_until(self.workload.span_us + (self.options.load.patience() + QUIET).as_micros() as u64);
            let is_quiet = |shard| calendar().since(observer.scene(shard).last_payment) > QUIET;
            eventually(10 * RECOVERY_PATIENCE, || observer.shards().all(is_quiet));
        }
    }
}

/// The audit needs every bucket at rest. So the policy is paused, and what it or the rows began is seen through.
fn quieten(operator: &Operator, observer: &Observer, findings: &mut Findings) {
    let _step = Step::new("waiting for governance to finish");
    if operator.has_keys() {
        operator.wish("pausing the policy for the closing audit".into(), Wish::Command(protocol::Action::Pause));
    }
    let is_quiet = || {
        let state = observer.governance();
        operator.is_reflected_in(&state) && cues::is_idle(&state)
    };
    if !eventually(2 * RECOVERY_PATIENCE, is_quiet) {
        findings.void.push("governance did not see its orders through, with every fault ended".into());
    }
}

/// A named thread shows up as such in a profile.
fn named<'scope, T: Send + 'scope>(
    scope: &'scope thread::Scope<'scope, '_>,
    name: &str,
    work: impl FnOnce() -> T + Send + 'scope,
) -> Result<ScopedJoinHandle<'scope, T>> {
    Ok(thread::Builder::new().name(name.into()).spawn_scoped(scope, work)?)
}
