//! While the load runs: each fault at its time, and once a second a look at what the processes are using.

use super::clock::Clock;
use super::gates::Counts;
use super::gateways::Gateways;
use super::injector::Injector;
use super::joined;
use super::lanes::Lanes;
use super::meter::{footprint, machine_cpu, own_cpu};
use super::precedence::Precedence;
use super::progress::Step;
use super::testbed::Testbed;
use crate::report::{AppliedFault, Findings, Usage, WINDOW_US};
use crate::workload::{Action, Fault, Shards, Workload};
use protocol::ShardId;
use std::sync::atomic::Ordering;
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

const SAMPLE_EVERY_US: u64 = 1_000_000;
/// Sampling hundreds of processes takes a while, so it gives way to a fault that is due this soon.
const RIGHT_OF_WAY_US: u64 = 100_000;
const IDLE_STEP_US: u64 = 50_000;

pub struct Timeline<'a, 'b> {
    pub workload: &'a Workload,
    pub clock: Clock,
    pub counts: &'a Counts,
    pub gateways: &'a Gateways,
    /// None when the validators are somebody else's.
    pub local: Option<(&'a Testbed, &'a Injector<'b>)>,
    pub findings: &'a mut Findings,
}

/// A row on a thread of its own. An error is a reason why the run is void.
type Applying<'scope> = ScopedJoinHandle<'scope, Result<AppliedFault, String>>;

impl<'a> Timeline<'a, '_> {
    /// Returns when the last fault has been applied and the last request has ended.
    pub fn follow(mut self, is_drained: impl Fn() -> bool) {
        // The rows' threads inherit it.
        let _precedence = Precedence::take();
        thread::scope(|scope| self.follow_in(scope, is_drained));
    }

    fn follow_in<'scope>(&mut self, scope: &'scope Scope<'scope, '_>, is_drained: impl Fn() -> bool)
    where
        'a: 'scope,
    {
        let (clock, span_us) = (self.clock, self.workload.span_us);
        let step = Step::counted("offering load, and draining", span_us);
        let mut faults = self.workload.faults.iter().peekable();
        let (mut lanes, mut applying) = (Lanes::default(), Vec::new());
        let (mut was_drained, mut put_off_ms) = (false, 0);
        // The first sample comes just before the first tap, and before any fault.
        let early = Instant::now() + Duration::from_micros(IDLE_STEP_US);
        thread::sleep(clock.instant(0).saturating_duration_since(early));
        self.sample();
        let mut next_sample_us = SAMPLE_EVERY_US;
        while !was_drained || faults.peek().is_some() {
            let next_fault_us =
                faults.peek().map_or(u64::MAX, |fault| fault.at_ms.saturating_add(put_off_ms).saturating_mul(1000));
            if next_fault_us <= clock.now_us() + RIGHT_OF_WAY_US {
                clock.sleep_until(next_fault_us);
                let fault = faults.next().expect("one is due");
                let row = self.begin(fault, next_fault_us / 1000, &mut lanes, scope);
                if let Action::Await(_) = fault.action {
                    applying.drain(..).for_each(|row| _ = self.finish(row));
                    if !self.finish(row) {
                        // The run is void, and the rows after this one would wait in vain as well.
                        self.counts.stopped.store(true, Ordering::Relaxed);
                        faults.by_ref().for_each(drop);
                    }
                    put_off_ms += clock.now_us().saturating_sub(next_fault_us) / 1000;
                } else {
                    applying.push(row);
                }
                continue;
            }
            let finished = applying.iter().take_while(|row| row.is_finished()).count();
            applying.drain(..finished).for_each(|row| _ = self.finish(row));
            let now_us = clock.now_us();
            if !was_drained && is_drained() {
                was_drained = true;
                self.sample();
                self.findings.samples_under_load = self.findings.usage.len() as u32;
            } else if now_us >= next_sample_us {
                self.sample();
                next_sample_us = (now_us / SAMPLE_EVERY_US + 1) * SAMPLE_EVERY_US;
            }
            let [started, ended] = [&self.counts.started, &self.counts.ended].map(|it| it.load(Ordering::Relaxed));
            step.show(
                now_us.min(span_us),
                format!("{ended} requests ended, {} waiting", started.saturating_sub(ended)),
            );
            clock.sleep_until(next_sample_us.min(now_us + IDLE_STEP_US));
        }
        applying.into_iter().for_each(|row| _ = self.finish(row));
    }

    fn begin<'scope>(
        &mut self,
        fault: &'a Fault,
        at_ms: u64,
        lanes: &mut Lanes,
        scope: &'scope Scope<'scope, '_>,
    ) -> Applying<'scope>
    where
        'a: 'scope,
    {
        let ((_, injector), clock) = (self.local.expect("a run with faults has its own network"), self.clock);
        if fault.action == Action::Stop {
            self.counts.stopped.store(true, Ordering::Relaxed);
            self.findings.setup.seconds = self.findings.setup.seconds.min(clock.now_us() as f64 / 1e6);
        }
        let void = move |why: anyhow::Error| format!("at {at_ms} ms, {fault}: {why:#}");
        if let Shards::Gateways(set) = fault.shards {
            let (turn, gateways) = (lanes.enter_gateways(), self.gateways);
            return scope.spawn(move || {
                turn.wait();
                gateways.apply(fault, set, at_ms, &clock).map_err(void)
            });
        }
        let draw = injector.draw(fault);
        let turn = match fault.action {
            Action::Await(_) => lanes.enter_all(),
            action => lanes.enter(draw.shards().chain(action.is_command().then_some(ShardId::GOVERNANCE))),
        };
        scope.spawn(move || {
            turn.wait();
            injector.apply(fault, &draw, at_ms, &clock).map_err(void)
        })
    }

    /// Returns whether it could be applied.
    fn finish(&mut self, row: Applying) -> bool {
        let applied = joined(row).map_err(|why| self.findings.void.push(why));
        applied.map(|applied| self.findings.faults.push(applied)).is_ok()
    }

    fn sample(&mut self) {
        let (at_us, lab_us) = (self.clock.now_us(), own_cpu().as_micros() as u64);
        let [machine_us, steal_us] = machine_cpu().map(|time| time.as_micros() as u64);
        let mut usage = Usage { at_us, lab_us, machine_us, steal_us, ..Usage::default() };
        usage.gateways_us = self.gateways.cpu().as_micros() as u64;
        if let Some((testbed, injector)) = self.local {
            if at_us / WINDOW_US >= self.findings.footprints.len() as u64 {
                self.findings.footprints.push(footprint(&testbed.supervisor, at_us / 1000));
            }
            let meter = testbed.measure(&testbed.supervisor.running());
            (usage.validators_us, usage.written_bytes) = (meter.cpu().as_micros() as u64, meter.written_bytes());
            drop(meter);
            if let Some(archives) = testbed.archives.get() {
                usage.archives_us = archives.cpu().as_micros() as u64;
                self.findings.void.extend(archives.exits());
            }
            self.findings.void.extend(injector.bury());
        }
        self.findings.usage.push(usage);
    }
}
