//! R8: the operators' leave for one wait. The validator checks it by itself, since governance may be waiting too.

use super::Validator;
use crate::ClientId;
use crate::clients::Work;
use protocol::wire::{Refusal, Reply};
use protocol::{Action, Invalid, Now, Operators, SignedCommand};

impl Validator {
    pub(super) fn on_short_muster(
        &mut self,
        client: ClientId,
        ticket: u64,
        signed: &SignedCommand,
        now: Now,
    ) -> Result<(), Refusal> {
        self.clients.afford(client, Work::Listing, now.moment)?;
        if now.time > signed.command.expiry {
            return Err(Refusal::Gone);
        }
        self.check_leave(signed).map_err(Refusal::Invalid)?;
        self.replica.allow_short_muster();
        self.out.reply(client, Reply::Status { ticket, status: self.status() });
        Ok(())
    }

    fn check_leave(&self, signed: &SignedCommand) -> Result<(), Invalid> {
        let us = self.replica.seat().map(|seat| (self.chain().shard(), seat, self.process.id));
        let names_us = matches!(&signed.command.action, Action::ShortMuster { waiting } if us.is_some_and(|us| waiting.contains(&us)));
        // Whoever signs cannot ask governance who the operators are, so a stranger's signature is merely not counted.
        let (operators, mut checks) = (self.operators(), signed.checks()?);
        checks.retain(|check| operators.keys.contains(&check.key));
        if signed.command.network != self.chain().genesis().network {
            Err(Invalid::WrongNetwork)
        } else if !names_us {
            Err(Invalid::WrongSubject)
        } else if checks.len() < operators.threshold.max(1) as usize {
            Err(Invalid::NoQuorum)
        } else {
            self.verifier.require(&checks)
        }
    }

    fn operators(&self) -> &Operators {
        let chain = self.chain();
        let told = self.clients.access.newer_than(chain).map(|rights| &rights.operators);
        let latest = told.or(chain.governance().map(|state| state.operators())).or(chain.tip().later_operators());
        latest.unwrap_or(&chain.genesis().constitution.operators)
    }
}
