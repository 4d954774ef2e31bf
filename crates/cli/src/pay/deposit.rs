//! P14: another account pays the deposit of a card, a mandate or a controller. An account without money does not exist, so a new
//! one needs that first.

use super::{Order, Sender, Shown};
use crate::accounts::Signer;
use crate::archive::DatabaseArg;
use crate::balance;
use crate::gate::Gate;
use crate::terminal::{Code, Terminal};
use anyhow::Result;
use client::ErrorCode;
use protocol::{Address, DEPOSIT, Idempotency, IdempotencyKey, Leg, PublicKey};

pub struct Deposit<'a> {
    /// None if the account is to bear it.
    pub payer: Option<&'a Signer>,
    pub account: Address,
    /// The key of the authorization that locks it. None for the account's control.
    pub authorized: Option<PublicKey>,
    pub gate: &'a Gate,
    pub database: &'a DatabaseArg,
    pub terminal: &'a Terminal,
}

impl Deposit<'_> {
    /// Pays it if the account lacks it, and then sends what locks it.
    pub fn before(&self, send: impl FnOnce() -> Result<Code>) -> Result<Code> {
        let Self { account: payee, gate, terminal, .. } = *self;
        let Some(payer) = self.payer else { return send() };
        let mut sender = Sender::new(gate, None, self.database, terminal)?;
        (sender.awaits_landing, sender.shown) = (true, Shown::Nothing);
        // An earlier run's deposit may have been locked for something else since. Runs at once come to the same round.
        for round in 0.. {
            let Some(read) = balance::read_anew(gate, payee, terminal)? else { return Ok(Code::Unknown) };
            let has_key = |key| read.authorizations().iter().any(|it| it.key == key);
            if self.authorized.map_or(read.control().is_some(), has_key) || read.available() >= DEPOSIT {
                return send();
            }
            let (account, key) = payer.open(None, gate.genesis())?;
            let leg = Leg { payee, amount: DEPOSIT, reference: "deposit".parse().expect("it is short") };
            let chosen = Some(Idempotency { days: 1, ..Idempotency::new(self.key(round)) });
            match sender.pay(
                &Order { chosen, ..Order::of_owner(gate.genesis().network, (account, &key), leg) },
                None,
                true,
            )? {
                Code::Done if sender.has_succeeded.get() => break,
                Code::Done => {}
                code => return Ok(code),
            }
        }
        // Exit code 1 would say that no money has moved.
        send().or_else(|why| {
            terminal.error(
                ErrorCode::Other,
                &format!("the deposit of {DEPOSIT} was paid, and nothing else was done: {why:#}"),
            );
            Ok(Code::Declined)
        })
    }

    fn key(&self, round: u32) -> IdempotencyKey {
        let name = format!("deposit/{}/{}", self.account, self.authorized.unwrap_or(self.account.0));
        IdempotencyKey::of_text(&if round == 0 { name } else { format!("{name}/{round}") })
    }
}
