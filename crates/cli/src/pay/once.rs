//! I1, I6: how a command's payment gets its idempotency key, and what is done when the ledger lacks its past.

use super::sending::Sender;
use super::{earlier_network, unsettled};
use crate::connection::explain;
use crate::terminal::Code;
use anyhow::Result;
use archive::{ArchivedTransfer, calendar};
use clap::builder::NonEmptyStringValueParser;
use client::{ErrorCode, ReadToken, fresh, random_nonce};
use office::past;
use protocol::{
    AccountAction, AccountOperation, Address, Authorize, Debit, Idempotency, IdempotencyKey, Leg, NetworkId, Past, Pay,
    Rules, Second, SecretKey, Transaction, Transfer, Zip215,
};
use std::path::Path;
use std::time::Duration;

/// A hold or a capture must not wait long for governance, nor a hold for an archive.
const RULES_PATIENCE: Duration = Duration::from_secs(2);

pub const ADVICE: &str = "To make a second payment, give it a --reference of its own, or add --allow-duplicate";

#[derive(clap::Args)]
pub struct Keying {
    /// Your name for this payment. The account has one success for each, whoever signs, from whichever machine
    #[arg(long, value_name = "TEXT", value_parser = NonEmptyStringValueParser::new(), conflicts_with = "allow_duplicate")]
    idempotency_key: Option<String>,
    /// For how many days the ledger keeps that key [default: 400]
    #[arg(long, value_name = "DAYS", requires = "idempotency_key", value_parser = key_days())]
    key_days: Option<u16>,
}

pub fn key_days() -> clap::builder::RangedI64ValueParser<u16> {
    clap::value_parser!(u16).range(1..=i64::from(Idempotency::MAX_DAYS))
}

impl Keying {
    pub fn chosen(&self) -> Option<Idempotency> {
        let key = Idempotency::new(IdempotencyKey::of_text(self.idempotency_key.as_ref()?));
        Some(Idempotency { days: self.key_days.unwrap_or(key.days), ..key })
    }
}

/// For a key that no earlier rules can have left a trace of.
pub fn derived(key: IdempotencyKey) -> Idempotency {
    Idempotency { past: Past::Checked, ..Idempotency::new(key) }
}

/// What a command has been asked to pay. It is signed only as it is sent, since the checks before that may wait.
pub struct Order<'a> {
    pub network: NetworkId,
    pub account: Address,
    pub key: &'a SecretKey,
    pub debit: Debit,
    pub lifetime: Duration,
    /// Whether its caller expects a transfer's receipt. It then has one leg, and the owner signs.
    pub is_transfer: bool,
    pub chosen: Option<Idempotency>,
}

impl<'a> Order<'a> {
    /// One payment by the account's owner, with no key of its caller's.
    pub fn of_owner(network: NetworkId, (account, key): (Address, &'a SecretKey), leg: Leg) -> Self {
        // C3: a transfer does not name its signer.
        let (is_transfer, lifetime) = (account.0 == key.public(), protocol::DEFAULT_LIFETIME);
        let debit = Debit { authorization: None, expected: None, close: false, legs: vec![leg] };
        Self { network, account, key, debit, lifetime, is_transfer, chosen: None }
    }

    fn operation(&self, action: impl Into<AccountAction>, nonce: [u8; 16]) -> Transaction {
        let (network, account, signer, action) = (self.network, self.account, self.key.public(), action.into());
        let expiry = calendar::now() + self.lifetime;
        AccountOperation { network, account, signer, nonce, expiry, action }.sign(self.key).into()
    }

    fn plain(&self, nonce: [u8; 16]) -> Transaction {
        if !self.is_transfer {
            return self.operation(self.debit.clone(), nonce);
        }
        let (Leg { payee, amount, reference }, expiry) = (self.debit.legs[0].clone(), calendar::now() + self.lifetime);
        let transfer = Transfer { network: self.network, payer: self.account, payee, amount, nonce, reference, expiry };
        transfer.sign(self.key).into()
    }

    fn keyed(&self, idempotency: Idempotency) -> Transaction {
        self.operation(Pay { idempotency, all: false, debit: self.debit.clone() }, random_nonce())
    }
}

impl Sender<'_> {
    pub fn pay(&self, order: &Order, copy: Option<&Path>, may_duplicate: bool) -> Result<Code> {
        if let Some(chosen) = order.chosen {
            return self.send_new(order.keyed(chosen), copy, may_duplicate);
        }
        let (plain, gate) = (order.plain(random_nonce()), self.gate);
        if may_duplicate || !order.debit.has_reference() || plain.verify(order.network, &Zip215).is_err() {
            return self.send_new(plain, copy, may_duplicate);
        }
        // A capture, or a debit with `expected`, is denied by its authorization once it has been paid.
        let past = if order.debit.close || order.debit.expected.is_some() { Past::Checked } else { Past::Ask };
        earlier_network::forget_if_lost(&plain, gate, self.terminal)?;
        if unsettled::earlier(gate, &plain, self.terminal)?.is_none() && unsettled::success_of(gate, &plain)?.is_none()
        {
            // The ledger has no key of a payment that was sent with none. An archive that is at hand may show it.
            match self.search(order, &ReadToken::default(), gate.patience / 2) {
                Some(Ok(Some(row))) => return self.archived_repeat(&plain, &row),
                // Its hold keeps the money until an archive answers.
                Some(Err(office::Error::Archive(why))) if order.debit.close && self.has_older_rides() => {
                    let Some(read) = crate::balance::read_anew(gate, order.account, self.terminal)? else {
                        return Ok(Code::Unknown);
                    };
                    // A closed one pays nothing, and the ledger says whether it has.
                    if read.authorizations().iter().any(|it| Some(it.id) == order.debit.authorization) {
                        return Ok(self.not_captured(&why));
                    }
                }
                Some(Err(why)) => self.terminal.warn(format!("cannot search the archive for this order: {why}")),
                _ => {}
            }
            // Rules from before 7 would pay it whatever its nonce asks, and rules 7 know nothing of an earlier network.
            let needed = if gate.genesis().continues.is_empty() { Rules::V7 } else { Rules::KEYS };
            if past == Past::Ask && !self.require_rules(needed, "an order with a --reference was not sent")? {
                return Ok(Code::Failed);
            }
        }
        if let Some(code) = self.send_once(order, past, copy)? {
            return Ok(code);
        }
        // No archive of this network has what an earlier one paid.
        let searched = gate.genesis().continues.is_empty().then(|| gate.token()).transpose()?;
        let why = match searched.and_then(|token| self.search(order, &token, gate.patience)) {
            Some(Ok(Some(row))) => return self.archived_repeat(&plain, &row),
            Some(Ok(None)) => match self.send_once(order, Past::Checked, copy)? {
                Some(code) => return Ok(code),
                None => String::new(),
            },
            Some(Err(why)) => format!(" Nor can the archive: {why}."),
            None => String::new(),
        };
        Ok(self.in_doubt(&why))
    }

    /// Programs of format 8 gave a hold no key, and named a capture by its hold. The ledger knows neither by its reference.
    fn has_older_rides(&self) -> bool {
        self.gate.genesis().rules() < Rules::V9
    }

    /// For a hold that is known by its reference. Refuses it if an archive that is at hand shows it, and the folder does not.
    pub fn refuse_older_hold(&self, hold: &Transaction, terms: &Authorize) -> Result<Option<Code>> {
        let (gate, none) = (self.gate, ReadToken::default());
        let Some(archive) = self.archive.as_ref().filter(|_| self.has_older_rides()) else { return Ok(None) };
        if unsettled::earlier(gate, hold, self.terminal)?.is_some() || unsettled::success_of(gate, hold)?.is_some() {
            return Ok(None);
        }
        let patience = (gate.patience / 2).min(RULES_PATIENCE);
        match past::patiently(patience, || past::hold_like(archive, hold.account(), terms, &none)) {
            Ok(Some(first)) => {
                gate.remember(&archive.token_of_operations([&first])?, &gate.genesis().directory)?;
                return Ok(Some(self.paid_before("archive", hold.account(), Some(first.id))));
            }
            Err(why) => self.terminal.warn(format!("cannot search the archive for this hold: {why}")),
            Ok(None) => {}
        }
        Ok(None)
    }

    /// None if the ledger lacks the order's past.
    fn send_once(&self, order: &Order, past: Past, copy: Option<&Path>) -> Result<Option<Code>> {
        let attempt = |signed, may_duplicate| {
            let ended = self.attempt(signed, copy, may_duplicate)?;
            // The copy is of the last that is sent.
            copy.filter(|_| ended.is_none()).map(std::fs::remove_file).transpose()?;
            Ok(ended)
        };
        // A key that the ledger derived from a capture would be of its hold alone.
        let plain = order.debit.as_order();
        if plain != order.debit && self.may_use_keys()? {
            return attempt(order.keyed(derived(IdempotencyKey::of_order(&plain))), false);
        }
        // The ledger derives the key from such a nonce, and the receipt is that of a plain payment.
        let nonce = match past {
            Past::Ask => protocol::once_since(Second::OF_KEYS, random_nonce()),
            _ => protocol::once_only(random_nonce()),
        };
        if let Some(code) = attempt(order.plain(nonce), false)? {
            return Ok(Some(code));
        }
        // That receipt does not say why it was refused, or which payment came first. That of a keyed debit does.
        if !self.require_rules(Rules::KEYS, "this order was paid before, or may have been, and is not paid again")? {
            return Ok(Some(Code::Failed));
        }
        attempt(order.keyed(Idempotency { past, ..Idempotency::new(IdempotencyKey::of_order(&order.debit)) }), true)
    }

    /// None if there is no archive.
    fn search(
        &self,
        order: &Order,
        token: &ReadToken,
        patience: Duration,
    ) -> Option<Result<Option<ArchivedTransfer>, office::Error>> {
        let search =
            |archive| past::patiently(patience, || past::earlier_payment(archive, order.account, &order.debit, token));
        self.archive.as_ref().map(search)
    }

    fn archived_repeat(&self, order: &Transaction, row: &ArchivedTransfer) -> Result<Code> {
        // Q2: it is called paid only once it is in the token.
        let seen = past::prove(self.archive.as_ref().expect("the row is an archive's"), row)?;
        self.gate.remember(&seen, &self.gate.genesis().directory)?;
        Ok(self.paid_before("archive", order.account(), Some(row.id())))
    }

    /// If some shard may lack these rules, it says so, after the `consequence`.
    fn require_rules(&self, rules: Rules, consequence: &str) -> Result<bool> {
        let Some((code, why)) = self.lack_of(rules, self.gate.patience)? else { return Ok(true) };
        self.terminal.error(code, &format!("{consequence}: {why}"));
        Ok(false)
    }

    /// True unless the network is known to lack them. If it does, what has a key is not executed.
    pub fn may_use_keys(&self) -> Result<bool> {
        let lack = self.lack_of(Rules::KEYS, self.gate.patience.min(RULES_PATIENCE))?;
        Ok(lack.is_none_or(|(code, _)| code != ErrorCode::NeedsUpgrade))
    }

    /// Why some shard may lack these rules.
    fn lack_of(&self, rules: Rules, patience: Duration) -> Result<Option<(ErrorCode, String)>> {
        if self.gate.genesis().rules() >= rules {
            return Ok(None);
        }
        let is_upgraded = |it: &governance::Governance| it.rules() >= rules && it.upgrade_under_way().is_none();
        self.gate.connected(async |client| {
            let state = match client.governance(patience).await {
                Ok(known) if is_upgraded(&known.state) => return None,
                Ok(_) => fresh::governance(&client, patience).await,
                Err(why) => Err(why),
            };
            match state {
                Ok(state) if is_upgraded(&state) => None,
                Ok(_) => Some((ErrorCode::NeedsUpgrade, "the network needs `ridgeline admin upgrade`".into())),
                Err(why) => Some((client.code_of(why).await, explain(why, &client).await)),
            }
        })
    }
}
