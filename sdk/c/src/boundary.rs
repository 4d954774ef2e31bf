//! What crosses between C and Rust, and what must not.

use crate::status::{Answer, Status};
use anyhow::{Context, Result, anyhow};
use std::ffi::{CStr, CString, c_char};
use std::fmt::Display;
use std::panic::{self, AssertUnwindSafe};
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Once;
use std::{mem, ptr};

/// Runs a call from C. An error is the caller's.
pub fn guarded(call: impl FnOnce() -> Result<Answer>) -> Answer {
    // Every callback runs inside a runtime, and this copy of tokio is the library's own.
    if tokio::runtime::Handle::try_current().is_ok() {
        return Answer::new(Status::RL_BAD_CALL, "a callback must not call the library");
    }
    contained(|| call().unwrap_or_else(|why| Answer::new(Status::RL_BAD_CALL, format!("{why:#}"))))
}

/// Turns a panic into an answer.
pub fn contained(work: impl FnOnce() -> Answer) -> Answer {
    panic::catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| {
        let why = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Answer::new(Status::RL_STOPPED, format!("the library has a fault: {}", why.unwrap_or("see its log")))
    })
}

/// A write to a closed pipe or an overlong file raises a signal, which would end a C program. So only the log's thread writes
/// to standard error, and that thread inherits a mask of all signals.
pub fn start_log() {
    static STARTED: Once = Once::new();
    STARTED.call_once_force(|_| {
        panic::set_hook(Box::new(|panic| tracing::error!("{panic}")));
        let _masked = MaskedSignals::new();
        monitor::log_to_stderr();
    });
}

/// Has this thread's mask from before, which it restores.
struct MaskedSignals(libc::sigset_t);

impl MaskedSignals {
    fn new() -> Self {
        // SAFETY: a set of signals is plain bits.
        unsafe {
            let (mut all, mut before) = (mem::zeroed(), mem::zeroed());
            libc::sigfillset(&mut all);
            libc::pthread_sigmask(libc::SIG_BLOCK, &all, &mut before);
            Self(before)
        }
    }
}

impl Drop for MaskedSignals {
    fn drop(&mut self) {
        // SAFETY: it only reads the set.
        unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &self.0, ptr::null_mut()) };
    }
}

/// Empty if it is null. Otherwise it must end in NUL.
pub unsafe fn text_at<'a>(name: &str, text: *const c_char) -> Result<&'a str> {
    // SAFETY: as above.
    let text = if text.is_null() { c"" } else { unsafe { CStr::from_ptr(text) } };
    text.to_str().map_err(|_| anyhow!("`{name}` is not UTF-8"))
}

/// As [`text_at`], without the spaces or line end around it. None if nothing is left.
pub unsafe fn optional<T: FromStr<Err: Display>>(name: &str, text: *const c_char) -> Result<Option<T>> {
    // SAFETY: as there.
    let text = Some(unsafe { text_at(name, text)? }.trim()).filter(|it| !it.is_empty());
    text.map(str::parse).transpose().map_err(|why| anyhow!("`{name}` is malformed: {why}"))
}

/// As [`optional`].
pub unsafe fn required<T: FromStr<Err: Display>>(name: &str, text: *const c_char) -> Result<T> {
    // SAFETY: as there.
    unsafe { optional(name, text)?.with_context(|| format!("`{name}` is NULL or empty")) }
}

/// As [`text_at`].
pub unsafe fn path_at(name: &str, text: *const c_char) -> Result<PathBuf> {
    // SAFETY: as there.
    let path = Some(unsafe { text_at(name, text)? }).filter(|it| !it.is_empty());
    path.map(PathBuf::from).with_context(|| format!("`{name}` is NULL or empty"))
}

/// It is null, or has 32 bytes.
pub unsafe fn key_at(bytes: *const u8) -> Option<[u8; 32]> {
    // SAFETY: as above.
    unsafe { bytes.cast::<[u8; 32]>().as_ref().copied() }
}

pub fn c_text(text: impl Display) -> CString {
    CString::new(text.to_string()).expect("ids and outcomes have no NUL")
}
