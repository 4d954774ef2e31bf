//! CPU time, memory and writes of the validators' processes, from `/proc`. Where there is none, they read as zero.

use crate::report::Footprint;
use fleet::{Supervisor, ValidatorId};
use rustix::time::{ClockId, clock_gettime};
use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

#[derive(Default)]
pub struct Meter {
    /// The last reading of every process, living or dead.
    cpu: BTreeMap<(ValidatorId, u32), Duration>,
    written_bytes: BTreeMap<(ValidatorId, u32), u64>,
    /// The most that any of a validator's processes has held.
    peak_rss_bytes: BTreeMap<ValidatorId, u64>,
}

impl Meter {
    /// A killed process still shows its CPU time until it is reaped.
    pub fn sample(&mut self, id: ValidatorId, pid: u32) {
        if let Some(cpu) = cpu_of(pid) {
            self.cpu.insert((id, pid), cpu);
        }
        if let Some(bytes) = number_in(pid, "io", "write_bytes:") {
            self.written_bytes.insert((id, pid), bytes);
        }
        if let Some(bytes) = peak_rss_of(pid) {
            let peak = self.peak_rss_bytes.entry(id).or_default();
            *peak = bytes.max(*peak);
        }
    }

    /// User and system.
    pub fn cpu(&self) -> Duration {
        self.cpu.values().sum()
    }

    /// What they have sent to their disks, in whole pages.
    pub fn written_bytes(&self) -> u64 {
        self.written_bytes.values().sum()
    }

    /// One for each validator.
    pub fn peaks_of_rss_bytes(&self) -> impl Iterator<Item = u64> {
        self.peak_rss_bytes.values().copied()
    }
}

pub fn footprint(supervisor: &Supervisor, at_ms: u64) -> Footprint {
    let rss_of = |pid| number_in(pid, "status", "VmRSS:").map_or(0, |kib| kib * 1024);
    let mut all = Footprint { at_ms, lab_rss_bytes: rss_of(std::process::id()), ..Footprint::default() };
    for id in supervisor.running() {
        let (rss, disk) = (supervisor.pid(id).map_or(0, rss_of), fleet::bytes_under(&supervisor.network().data(id)));
        (all.rss_bytes, all.largest_rss_bytes) = (all.rss_bytes + rss, all.largest_rss_bytes.max(rss));
        (all.disk_bytes, all.largest_disk_bytes) = (all.disk_bytes + disk, all.largest_disk_bytes.max(disk));
    }
    all
}

pub fn cpu_of(pid: u32) -> Option<Duration> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The program's name, in brackets, may hold anything. User and system time are the 12th and 13th fields after it.
    let mut fields = stat.rsplit_once(')')?.1.split_whitespace().skip(11).map(str::parse::<u64>);
    let ticks = fields.next()?.ok()? + fields.next()?.ok()?;
    Some(Duration::from_micros(ticks * 1_000_000 / rustix::param::clock_ticks_per_second()))
}

pub fn peak_rss_of(pid: u32) -> Option<u64> {
    number_in(pid, "status", "VmHWM:").map(|kib| kib * 1024)
}

/// Its proportional set size: what it holds now, with each page that it shares divided among those who share it.
pub fn pss_of(pid: u32) -> Option<u64> {
    number_in(pid, "smaps_rollup", "Pss:").map(|kib| kib * 1024)
}

fn number_in(pid: u32, file: &str, label: &str) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{pid}/{file}")).ok()?;
    text.lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()?.parse().ok()
}

/// How long the whole machine's cores have been busy, with anybody's work; and for how much of that its host withheld them.
pub fn machine_cpu() -> [Duration; 2] {
    let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
    let mut fields = stat.split_whitespace().skip(1).map(|field| field.parse::<u64>().unwrap_or(0));
    let [user, nice, system, _idle, _iowait, irq, softirq, steal] = [(); 8].map(|()| fields.next().unwrap_or(0));
    let time = |ticks: u64| Duration::from_micros(ticks * 1_000_000 / rustix::param::clock_ticks_per_second());
    [user + nice + system + irq + softirq + steal, steal].map(time)
}

pub fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

pub fn own_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
