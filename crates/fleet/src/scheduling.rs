//! Where validators queue for processors, one that wakes would mostly cut into another's turn, and both would find their
//! caches cold. So they run under Linux's batch policy, which needs no privilege. See `journal/decisions/packed.md`.

use std::process::Child;

/// With fewer, a validator that wakes mostly finds a processor free.
const CROWDED_PER_CORE: usize = 8;

pub(crate) fn is_crowded(validators: usize) -> bool {
    std::thread::available_parallelism().is_ok_and(|cores| validators >= CROWDED_PER_CORE * cores.get())
}

/// The threads that it starts later inherit this. It is only a help, so a refusal is ignored.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub(crate) fn never_preempt(child: &Child) {
    // SAFETY: the parameters are plain integers, all zero for this policy, and the call only reads them.
    let _ = unsafe { libc::sched_setscheduler(child.id() as _, libc::SCHED_BATCH, &std::mem::zeroed()) };
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn never_preempt(_: &Child) {}

#[cfg(target_os = "linux")]
#[test]
fn the_kernel_takes_the_policy() {
    let mut child = std::process::Command::new("cat").stdin(std::process::Stdio::piped()).spawn().unwrap();
    never_preempt(&child);
    let fields = std::fs::read_to_string(format!("/proc/{}/stat", child.id())).unwrap();
    child.wait().unwrap();
    assert_eq!(fields.split(' ').nth(40).unwrap().parse(), Ok(libc::SCHED_BATCH));
}
