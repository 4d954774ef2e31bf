//! One rider's tap, with its callbacks into C.

use crate::boundary::{c_text, key_at, optional};
use crate::status::{Answer, Status};
use anyhow::{Context, Result, bail};
use client::gate::{Authority, Gate, Remote};
use protocol::{
    AccountOperation, Address, Amount, PublicKey, Signature, SignedOperation, SignedTransfer, Transfer, TransferId,
    codec,
};
use std::cell::Cell;
use std::ffi::{c_char, c_int, c_void};
use std::io::{self, ErrorKind::InvalidInput};
use std::time::{Duration, Instant};

/// After this the rider may have left, and the fare would be paid only to be refunded.
const SIGN_PATIENCE: Duration = Duration::from_secs(5);

/// Has the card sign the 32 bytes at `id` with Ed25519, writes the 64 bytes to `signature`, and returns 1 within 5 s.
/// Any other result is a failure. `fare` is what `id` is the hash of, for a card that checks what it signs.
/// On a second tap that fare expired in 1970: the card only shows that it has its key, and the first fare is sent again.
pub type Sign = Option<
    unsafe extern "C" fn(
        context: *mut c_void,
        id: *const u8,
        fare: *const u8,
        fare_size: usize,
        signature: *mut u8,
    ) -> c_int,
>;

/// Opens the barrier, and returns 1. Any other result means that the rider had no ride. However long it takes, its result counts.
/// `fare_id` is 64 hexadecimal digits. The back office needs it to capture a hold, so record it before you open.
pub type Open = Option<unsafe extern "C" fn(context: *mut c_void, fare_id: *const c_char) -> c_int>;

/// A rider at the gate.
#[repr(C)]
pub struct Tap {
    /// The 32 bytes of the Ed25519 public key that signs. With the next two NULL, that key's own account pays.
    pub key: *const u8,
    /// The address of the account that pays, if `key` is a card's or has replaced the first. A gate that makes holds needs it.
    pub account: *const c_char,
    /// The id from `ridgeline card issue`, in hexadecimal, or NULL if `key` is the account's own.
    pub card: *const c_char,
    /// In the ledger's units.
    pub price: u64,
    pub sign: Sign,
    pub open: Open,
    /// Passed to both.
    pub context: *mut c_void,
}

/// A [`Tap`] that has been checked.
pub(crate) struct Rider<'a> {
    tap: &'a Tap,
    tapped_at: Instant,
    key: PublicKey,
    card: Option<Authority>,
    /// What an error of the gate's would mean, by how far the tap has come.
    on_error: Cell<Status>,
}

impl Tap {
    /// Each pointer is null, or as the header says.
    pub(crate) unsafe fn read(&self) -> Result<Rider<'_>> {
        // SAFETY: as above.
        let (key, account, card) =
            unsafe { (key_at(self.key), optional("account", self.account)?, optional("card", self.card)?) };
        let key = PublicKey(key.context("`key` is NULL")?);
        self.sign.context("`sign` is NULL")?;
        self.open.context("`open` is NULL")?;
        let card = match (account, card) {
            (Some(account), authorization) => Some(Authority { account, authorization, key }),
            (None, None) => None,
            _ => bail!("a card needs both `account` and `card`"),
        };
        Ok(Rider { tap: self, tapped_at: Instant::now(), key, card, on_error: Status::RL_DISK_FAILED.into() })
    }
}

impl Rider<'_> {
    pub async fn ride(&self, gate: &Gate<Remote>) -> Answer {
        let (address, price, open) = (Address(self.key), Amount(self.tap.price), |id| self.open(id));
        let ended = match self.card {
            Some(card) => {
                let sign = |it: AccountOperation| {
                    Ok(SignedOperation { signature: self.sign(it.id(), &codec::encode(&it))?, operation: it })
                };
                gate.tap_card_since(self.tapped_at, card, price, sign, open).await
            }
            None => {
                let sign = |it: Transfer| {
                    Ok(SignedTransfer { signature: self.sign(it.id(), &codec::encode(&it))?, transfer: it })
                };
                gate.tap_transfer_since(self.tapped_at, address, price, sign, open).await
            }
        };
        match (ended, self.on_error.get()) {
            (Ok(charge), _) => Answer::new(charge.into(), gate.advice(address, charge)),
            (Err(why), Status::RL_DISK_FAILED) if why.kind() == InvalidInput && why.raw_os_error().is_none() => {
                Answer::new(Status::RL_BAD_CALL, "this gate makes holds, so a tap needs `account`")
            }
            (Err(why), status @ (Status::RL_DISK_FAILED | Status::RL_STOPPED)) => {
                Answer::new(status, format!("the gate's folder has failed: {why}"))
            }
            (Err(why), status) => Answer::new(status, why.to_string()),
        }
    }

    fn sign(&self, id: TransferId, fare: &[u8]) -> io::Result<Signature> {
        let (mut signature, began, sign) = ([0; 64], Instant::now(), self.tap.sign.expect("it has been checked"));
        // SAFETY: each buffer has the size that the header gives.
        let result =
            unsafe { sign(self.tap.context, id.0.as_ptr(), fare.as_ptr(), fare.len(), signature.as_mut_ptr()) };
        match (result, began.elapsed()) {
            (1, took) if took <= SIGN_PATIENCE => Ok(Signature(signature)),
            (1, took) => {
                self.fail(Status::RL_SIGN_FAILED, format!("`sign` took {took:.1?}, and has {SIGN_PATIENCE:?}"))
            }
            _ => self.fail(Status::RL_SIGN_FAILED, format!("`sign` returned {result}, and not 1")),
        }
    }

    fn open(&self, id: TransferId) -> io::Result<()> {
        // SAFETY: the text outlasts the call.
        let result = unsafe { self.tap.open.expect("it has been checked")(self.tap.context, c_text(id).as_ptr()) };
        if result != 1 {
            return self
                .fail(Status::RL_OPEN_FAILED, format!("`open` returned {result}, and not 1, for the fare {id}"));
        }
        // A fare that cannot be forgotten would open the barrier again.
        self.on_error.set(Status::RL_STOPPED);
        Ok(())
    }

    fn fail<T>(&self, status: Status, why: String) -> io::Result<T> {
        self.on_error.set(status);
        Err(io::Error::other(why))
    }
}
