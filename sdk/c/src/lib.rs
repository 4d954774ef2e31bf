//! [`client::gate::Gate`] behind a C interface. Doc comments of public items become `include/ridgeline_gate.h`, which is the
//! safety contract of every function here.

#![allow(unsafe_code, clippy::missing_safety_doc)]

mod boundary;
mod gate;
mod options;
mod status;
mod tap;

pub use options::{Options, Settled};
pub use status::Status;
pub use tap::{Open, Sign, Tap};

use anyhow::Context;
use boundary::{guarded, start_log};
use gate::OpenGate;
use parking_lot::Mutex;
use status::Answer;
use std::collections::BTreeMap;
use std::ffi::c_char;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Names an open gate. It is never 0 and never used again, so a closed gate's gives RL_BAD_CALL.
pub type Handle = u64;

static GATES: Mutex<BTreeMap<Handle, Arc<OpenGate>>> = Mutex::new(BTreeMap::new());
static NEXT_HANDLE: AtomicU64 = AtomicU64::new(1);

fn find(gate: Handle) -> anyhow::Result<Arc<OpenGate>> {
    GATES.lock().get(&gate).cloned().context("`gate` is not open")
}

/// Opens a gate, which goes on from its folder and starts to refund the fares that had no ride.
/// It waits up to 20 s for a gateway, and succeeds without one. So a wrong URL or token shows in the log and at a tap.
///
/// Returns RL_OK and sets `*gate`. Otherwise `*gate` is 0, and it returns RL_BAD_CALL, RL_DISK_FAILED or RL_STOPPED.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rl_gate_open(
    options: *const Options,
    gate: *mut Handle,
    message: *mut c_char,
    message_size: usize,
) -> Status {
    // SAFETY: each is null or valid.
    let (options, mut handle) = unsafe { (options.as_ref(), gate.as_mut()) };
    handle.iter_mut().for_each(|it| **it = 0);
    let open = || {
        let handle = handle.context("`gate` is NULL")?;
        anyhow::ensure!(cfg!(panic = "unwind"), "a panic would end the process: build the library with `make library`");
        start_log();
        // SAFETY: so is each field.
        let settings = unsafe { options.context("`options` is NULL")?.read()? };
        Ok(OpenGate::open(settings).map_or_else(std::convert::identity, |opened| {
            *handle = NEXT_HANDLE.fetch_add(1, Relaxed);
            GATES.lock().insert(*handle, opened.into());
            Answer::OK
        }))
    };
    // SAFETY: it is null, or has that size.
    unsafe { guarded(open).write(message, message_size) }
}

/// Charges one rider. It calls `sign` at most once, and then `open` if the fare is paid.
/// It waits up to 5 s for its turn, and then normally up to 2 s for the network.
///
/// Returns any status but RL_OK. From RL_PAID to RL_REFUSED, `message` is for the rider. Otherwise it is for your log.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rl_gate_tap(
    gate: Handle,
    tap: *const Tap,
    message: *mut c_char,
    message_size: usize,
) -> Status {
    // SAFETY: it is null or valid, and so is each field. `message` is null, or has that size.
    unsafe {
        let tap = || Ok(find(gate)?.tap(&tap.as_ref().context("`tap` is NULL")?.read()?));
        guarded(tap).write(message, message_size)
    }
}

/// Closes a gate, and frees its folder for another. It waits up to 5 s for taps to end, and then for `settled` to return.
/// Fares that still need a refund stay in the folder, until a gate opens it again. To exit without closing loses nothing.
///
/// Returns RL_OK, after which no callback runs; RL_BUSY, which leaves the gate open; or RL_BAD_CALL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rl_gate_close(gate: Handle, message: *mut c_char, message_size: usize) -> Status {
    let close = || {
        let answer = find(gate)?.close();
        if answer.status == Status::RL_OK {
            GATES.lock().remove(&gate);
            monitor::flush_log();
        }
        Ok(answer)
    };
    // SAFETY: it is null, or has that size.
    unsafe { guarded(close).write(message, message_size) }
}
