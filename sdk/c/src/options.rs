//! A gate's settings, as C gives them.

use crate::boundary::{c_text, key_at, optional, path_at, required, text_at};
use anyhow::{Context, Result, bail, ensure};
use client::gate::{Charge, GateOptions, HoldTerms, RefundService, Till};
use protocol::{Address, Genesis, SecretKey, Transaction};
use std::ffi::{c_char, c_void};
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

/// Hears that a fare which had no ride has cost its rider nothing. `outcome` is "refunded", "released", "never executed",
/// "expired", "declined" or "denied". It is for your log: a crash can lose a call or repeat it. Refunds wait while it runs.
pub type Settled = Option<unsafe extern "C" fn(context: *mut c_void, fare_id: *const c_char, outcome: *const c_char)>;

/// A gate's settings. It needs the first five, and either the refund service or a till.
#[repr(C)]
pub struct Options {
    /// The path of the network's genesis.json, which is all that the gate trusts.
    pub genesis: *const c_char,
    /// The path of the gate's own folder, which is made if need be. It must outlast a restart.
    pub folder: *const c_char,
    /// URLs with commas between: the gate's own gateway, and then a spare.
    pub gateways: *const c_char,
    /// A token or credential with the scope `pay`.
    pub bearer: *const c_char,
    /// The address that is paid: "toll1...".
    pub merchant: *const c_char,
    /// Optional. Up to 64 bytes that go with each fare, such as the gate's name.
    pub reference: *const c_char,
    /// The URL of the merchant's `ridgeline refund-service`.
    pub refunds: *const c_char,
    /// Its token, with the scope `refund:MERCHANT`. It must differ from `bearer`.
    pub refunds_bearer: *const c_char,
    /// In place of those two: the 32 bytes of an Ed25519 secret key, with which the gate signs refunds itself.
    /// Whoever steals it can spend `till_card`.
    pub till_seed: *const u8,
    /// The id of the merchant's card for that key, in hexadecimal. Optional if the key is the merchant's own.
    pub till_card: *const c_char,
    /// Optional. The address of the back office's key. With it, a tap holds the price for that key to capture.
    pub hold_key: *const c_char,
    /// Optional. Up to 7 addresses with commas between, which may share a held fare with the merchant.
    pub hold_payees: *const c_char,
    /// How long a hold lasts, up to 48 hours.
    pub hold_seconds: u32,
    /// Optional.
    pub settled: Settled,
    /// Passed to `settled`. Keep it valid until the gate is closed.
    pub context: *mut c_void,
}

pub(crate) struct Settings {
    pub genesis: Genesis,
    pub folder: PathBuf,
    pub gateways: Vec<String>,
    pub bearer: String,
    pub options: GateOptions,
    pub listener: Listener,
}

pub(crate) struct Listener(Settled, *mut c_void);

// SAFETY: the header says that `settled` runs on another thread.
unsafe impl Send for Listener {}

impl Listener {
    pub fn tell(&self, fare: &Transaction, charge: Charge) {
        if let Some(settled) = self.0 {
            // SAFETY: the gate is open, so the context is valid.
            unsafe { settled(self.1, c_text(fare.id()).as_ptr(), c_text(charge).as_ptr()) }
        }
    }
}

/// Its parts have commas between them.
struct List<T>(Vec<T>);

impl<T: FromStr> FromStr for List<T> {
    type Err = T::Err;

    fn from_str(text: &str) -> Result<Self, T::Err> {
        text.split(',')
            .map(str::trim)
            .filter(|part| !part.is_empty())
            .map(str::parse)
            .collect::<Result<_, _>>()
            .map(Self)
    }
}

/// One that HTTP cannot carry would fail only at each tap.
#[derive(PartialEq)]
struct Token(String);

impl FromStr for Token {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.bytes()
            .all(|byte| byte.is_ascii_graphic())
            .then(|| Self(text.into()))
            .ok_or("a token is one word of ASCII")
    }
}

impl Options {
    /// Each pointer is null, or as the header says.
    pub(crate) unsafe fn read(&self) -> Result<Settings> {
        // SAFETY: as above.
        unsafe {
            let path = path_at("genesis", self.genesis)?;
            let text = input::read_text(&path).with_context(|| format!("`genesis` cannot be read at {path:?}"))?;
            let genesis: Genesis = serde_json::from_str(&text).with_context(|| format!("{path:?} is not a genesis"))?;
            let bearer = required("bearer", self.bearer)?;
            let options = GateOptions {
                reference: text_at("reference", self.reference)?.parse().map_err(anyhow::Error::msg)?,
                hold: self.hold()?,
                refunds: self.refund_service(&bearer)?,
                till: self.till()?,
                ..GateOptions::new(genesis.network, required("merchant", self.merchant)?)
            };
            let (folder, List(gateways)) = (path_at("folder", self.folder)?, required("gateways", self.gateways)?);
            let listener = Listener(self.settled, self.context);
            Ok(Settings { genesis, folder, gateways, bearer: bearer.0, options, listener })
        }
    }

    unsafe fn refund_service(&self, gateways_bearer: &Token) -> Result<Option<RefundService>> {
        // SAFETY: as in `read`.
        unsafe {
            let Some(url) = optional::<String>("refunds", self.refunds)? else { return Ok(None) };
            let bearer: Token = required("refunds_bearer", self.refunds_bearer)?;
            ensure!(bearer != *gateways_bearer, "`refunds_bearer` must be a token for the refund service alone");
            Ok(Some(RefundService::new(&url, &bearer.0)?))
        }
    }

    unsafe fn till(&self) -> Result<Option<Till>> {
        // SAFETY: as in `read`.
        let (seed, under) = unsafe { (key_at(self.till_seed), optional("till_card", self.till_card)?) };
        ensure!(seed.is_some() || under.is_none(), "`till_card` needs `till_seed`");
        Ok(seed.map(|seed| Till { key: SecretKey::from_seed(seed), under }))
    }

    unsafe fn hold(&self) -> Result<Option<HoldTerms>> {
        // SAFETY: as in `read`.
        let (key, payees) =
            unsafe { (optional("hold_key", self.hold_key)?, optional("hold_payees", self.hold_payees)?) };
        match (key, payees.map_or_else(Vec::new, |List(it)| it), self.hold_seconds) {
            (None, payees, 0) if payees.is_empty() => Ok(None),
            (Some(Address(key)), other_payees, seconds @ 1..) => {
                Ok(Some(HoldTerms { key, other_payees, lasts: Duration::from_secs(seconds.into()) }))
            }
            _ => bail!("a hold needs both `hold_key` and `hold_seconds`"),
        }
    }
}
