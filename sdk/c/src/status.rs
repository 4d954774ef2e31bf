//! How a call ends.

use client::gate::Charge;
use std::borrow::Cow;
use std::ffi::c_char;

/// How a call has ended. `open` has been called only where that is said.
#[allow(non_camel_case_types)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C)]
pub enum Status {
    /// The gate has been opened or closed. A tap never ends so.
    RL_OK = 0,
    /// The fare is paid or held, and `open` has opened the barrier.
    RL_PAID = 1,
    /// The account has too little, or is frozen. No money moved.
    RL_DECLINED = 2,
    /// The card is closed, has lapsed, or is over its limit. No money moved.
    RL_DENIED = 3,
    /// The fare reached the ledger too late. No money moved.
    RL_EXPIRED = 4,
    /// The signature is not that key's, or the price is 0. Nothing was sent.
    RL_INVALID = 5,
    /// No receipt came in time. The rider taps again, and pays once. A fare that gets no ride is refunded.
    /// If every tap ends so, read the log: a gate cannot tell a wrong URL or genesis from a gateway that fails or lies.
    RL_UNKNOWN = 6,
    /// The gate is turned away, as for a wrong token or clock, and the log says why. The rider uses another gate.
    RL_REFUSED = 7,
    /// An argument is NULL or malformed, the gate is not open, or a callback has called the library. Nothing was done.
    RL_BAD_CALL = -1,
    /// `sign` failed, or took over 5 s. Nothing was sent.
    RL_SIGN_FAILED = -2,
    /// The fare is paid, and `open` failed. The card's next tap within 30 s calls `open` again, or the fare is refunded.
    RL_OPEN_FAILED = -3,
    /// The folder cannot be used: it is full, say, or another gate has it. The rider has paid for nothing, and uses another gate.
    RL_DISK_FAILED = -4,
    /// Other taps have kept the gate for 5 s. Nothing was done.
    RL_BUSY = -5,
    /// The gate could not record a ride, or the library has a fault. `open` may have been called.
    /// Every later tap ends so, without a callback: close the gate, mend the cause, and open it again.
    RL_STOPPED = -6,
}

/// What the caller is told.
#[derive(Clone)]
pub(crate) struct Answer {
    pub status: Status,
    pub message: Cow<'static, str>,
}

impl Answer {
    pub(crate) const OK: Self = Self { status: Status::RL_OK, message: Cow::Borrowed("") };

    pub fn new(status: Status, message: impl Into<Cow<'static, str>>) -> Self {
        Self { status, message: message.into() }
    }

    /// `buffer` is null, or has `size` bytes.
    pub unsafe fn write(self, buffer: *mut c_char, size: usize) -> Status {
        if !buffer.is_null() && size > 0 {
            let length = self.message.floor_char_boundary(size - 1);
            // SAFETY: `length` is less than `size`.
            unsafe {
                buffer.copy_from_nonoverlapping(self.message.as_ptr().cast(), length);
                buffer.add(length).write(0);
            }
        }
        self.status
    }
}

impl From<Charge> for Status {
    fn from(charge: Charge) -> Self {
        match charge {
            Charge::Paid => Self::RL_PAID,
            Charge::Declined => Self::RL_DECLINED,
            Charge::Denied => Self::RL_DENIED,
            Charge::Expired | Charge::NeverExecuted => Self::RL_EXPIRED,
            Charge::Invalid => Self::RL_INVALID,
            // Only a report ends in the last two.
            Charge::Unknown | Charge::Refunded | Charge::Released => Self::RL_UNKNOWN,
            Charge::Refused => Self::RL_REFUSED,
        }
    }
}
