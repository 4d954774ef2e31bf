//! M7: in a crowd, a few fares of each shard are sent before their signatures are checked here, since the validators
//! check them anyway. A sealed receipt shows which signature they executed (V1), so the check is then never needed.
//!
//! No caller hears anything of such a fare until its signature is known to be good, by that seal or by a late check.

use client::Payment;
use protocol::{Check, Invalid, PayerBalance, ShardId, Signature, Verifier, Zip215};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// A validator charges forgeries to their connection, which is everybody's, and serves it until it has sent 25 at once.
const MAX_A_SHARD: usize = 16;
/// After one late check, every signature is checked first for this long. Validators forgive that many forgeries in 0.32 s.
const WARY_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Unchecked {
    under_way: BTreeMap<ShardId, usize>,
    wary_until: Option<Instant>,
}

/// One fare's place among the unchecked.
pub(crate) struct Pass(ShardId, Check);

impl Unchecked {
    pub fn admit(&mut self, shard: ShardId, check: impl FnOnce() -> Check, now: Instant) -> Option<Pass> {
        let count = self.under_way.entry(shard).or_default();
        (*count < MAX_A_SHARD && self.wary_until.is_none_or(|until| until <= now)).then(|| {
            *count += 1;
            Pass(shard, check())
        })
    }

    /// What the caller is to be told.
    pub fn end(&mut self, Pass(shard, check): Pass, payment: Payment, now: Instant) -> Payment {
        self.under_way.entry(shard).and_modify(|count| *count -= 1);
        if payment.receipt().is_some_and(|receipt| is_sealed_by(receipt.settlement.balance, &check.signature)) {
            return payment;
        }
        // Not only after a forgery: a late check has no batch, and under rules 4 or in an outage every fare needs one.
        self.wary_until = Some(now + WARY_FOR);
        if Zip215.all_valid(&[check]) { payment } else { Payment::Invalid(Invalid::BadSignature) }
    }
}

fn is_sealed_by(balance: PayerBalance, signature: &Signature) -> bool {
    balance.plain().is_none() && balance.open(signature).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;
    use client::Unknown;
    use protocol::{Amount, Hash, Pad, SecretKey};

    fn forged() -> Check {
        let key = SecretKey::from_seed([1; 32]);
        Check { key: key.public(), digest: Hash([2; 32]), signature: key.sign(&Hash([3; 32])) }
    }

    #[test]
    fn few_forgeries_reach_a_shard_and_then_none_for_a_while() {
        let (mut unchecked, now) = (Unchecked::default(), Instant::now());
        let passes = Vec::from_iter((0..100).filter_map(|_| unchecked.admit(ShardId(0), forged, now)));
        assert_eq!(passes.len(), MAX_A_SHARD);
        for pass in passes {
            let told = unchecked.end(pass, Payment::Unknown(Unknown::TimedOut), now);
            assert!(matches!(told, Payment::Invalid(Invalid::BadSignature)));
        }
        assert!([0, 1].into_iter().all(|shard| unchecked.admit(ShardId(shard), forged, now + WARY_FOR / 2).is_none()));
        assert!(unchecked.admit(ShardId(0), forged, now + WARY_FOR).is_some());
    }

    #[test]
    fn only_its_own_seal_vouches_for_a_signature() {
        let (executed, other) = (Signature([1; 64]), Signature([2; 64]));
        let sealed = PayerBalance::sealed(Amount(5), &Pad::of(&executed));
        assert!(is_sealed_by(sealed, &executed));
        assert!(!is_sealed_by(sealed, &other) && !is_sealed_by(Amount(5).into(), &executed));
    }
}
