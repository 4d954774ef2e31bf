//! A trial.
#![allow(unsafe_code, clippy::all)]
use flow::trial::{knob, on, or};
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub struct Sched { set: (u32, i32, u64), table: &'static [[AtomicU64; 8]; 64], held: Option<usize>, all: CpuSet }
#[derive(PartialEq)]
pub enum Doing { Light, Heavy, Sync }

impl Sched {
    pub fn new() -> Self {
        let file = std::fs::File::options().read(true).write(true).create(true).open("/dev/shm/rl-trial-cores").unwrap();
        file.set_len(4096).unwrap();
        let table = unsafe { &*libc::mmap(std::ptr::null_mut(), 4096, 3, libc::MAP_SHARED, file.as_raw_fd(), 0).cast() };
        Self { set: (0, 0, 0), table, held: None, all: sched_getaffinity(None).unwrap() }
    }

    pub fn enter(&mut self, doing: Doing) {
        if let Some(core) = self.held.take() { self.table[core][0].store(0, Relaxed); }
        if doing == Doing::Heavy && on('m') {
            let time = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
            let now = time.tv_sec as u64 * 1000 + time.tv_nsec as u64 / 1_000_000;
            let here = sched_getcpu();
            let claim = |&core: &usize| { let until = self.table[core][0].load(Relaxed); self.all.is_set(core) && until < now && self.table[core][0].compare_exchange(until, now + 20, Relaxed, Relaxed).is_ok() };
            let from = time.tv_nsec as usize / 64;
            self.held = [here].into_iter().chain((0..32).map(|it| (from + it * (from / 32 | 1)) % 32)).find(claim);
            match self.held {
                Some(core) if core != here => {
                    let began = std::time::Instant::now();
                    let mut one = CpuSet::new();
                    one.set(core);
                    _ = sched_setaffinity(None, &one);
                    _ = sched_setaffinity(None, &self.all);
                    flow::trial::time("mv", began.elapsed());
                }
                None => flow::trial::note("full", 0),
                _ => {}
            }
        }
        let urgent = match doing { Doing::Light => knob('s') == 2, Doing::Sync => on('s'), Doing::Heavy => false };
        let want = match () {
            _ if !urgent => (if on('I') && on('s') { 5 } else { 0 }, 0, knob('L') as u64 * 1_000_000),
            _ if on('r') => (1, 0, 0),
            _ => (0, -(knob('n') as i32), or('u', 100) as u64 * 1000),
        };
        if std::mem::replace(&mut self.set, want) != want {
            let attr = libc::sched_attr { size: 48, sched_policy: want.0, sched_flags: 1, sched_nice: want.1, sched_priority: (want.0 == 1) as u32, sched_runtime: want.2, sched_deadline: 0, sched_period: 0 };
            if unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &attr, 0) } != 0 { flow::trial::note("?attr", 0) }
        }
    }
}
