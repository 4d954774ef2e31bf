//! What a caller may do: its scopes and, under a device credential, whom it may pay and how much (P20).

use protocol::{AccountAction, Address, Amount, NO_AUTHORIZATION, Transaction};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;
use std::mem::discriminant;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    pub scopes: Vec<Scope>,
    /// None allows any.
    pub payees: Option<BTreeSet<Address>>,
    /// Of one submission, over all its legs; or of one report of an unused fare.
    pub max_amount: Option<Amount>,
}

/// Money that a submission can move. The payee is None where it leaves that open, as a hold without payees does.
type Leg = (Option<Address>, Amount);

impl Grant {
    /// With no bounds.
    pub fn of(scopes: Vec<Scope>) -> Self {
        Self { scopes, ..Self::default() }
    }

    pub(crate) fn has(&self, wanted: Scope) -> bool {
        self.scopes.iter().any(|scope| scope.grants(wanted))
    }

    /// The error says what is beyond it, and ends a sentence such as "it does not allow".
    pub(crate) fn permits_submitting(&self, signed: &Transaction) -> Result<(), String> {
        let action = match signed {
            Transaction::Transfer(it) => return self.permits(&[(Some(it.transfer.payee), it.transfer.amount)]),
            Transaction::Operation(it) => &it.operation.action,
        };
        match (action.debit(), action.terms()) {
            (Some(debit), _) => {
                self.permits(&Vec::from_iter(debit.legs.iter().map(|leg| (Some(leg.payee), leg.amount))))
            }
            (_, Some(hold)) if hold.reserve => {
                hold.payees.iter().try_for_each(|payee| self.permits_payee(Some(payee)))?;
                self.permits(&[(hold.payees.first().copied(), hold.limit)])
            }
            // It can only be denied. A job learns the present by it.
            _ if *action == AccountAction::Close(NO_AUTHORIZATION) => Ok(()),
            _ if self.payees.is_some() => Err("operations other than debits and holds".into()),
            // A limit that is renewed has no sum.
            (_, Some(terms)) => self.permits_sum((terms.period_s == 0).then_some(terms.limit.0.into())),
            // Nor has what a new key may spend.
            _ if action.control_change().is_some_and(|it| it.new_key().is_some()) => self.permits_sum(None),
            _ => Ok(()),
        }
    }

    pub(crate) fn permits(&self, legs: &[Leg]) -> Result<(), String> {
        legs.iter().try_for_each(|(payee, _)| self.permits_payee(payee.as_ref()))?;
        self.permits_sum(Some(legs.iter().map(|(_, amount)| u128::from(amount.0)).sum()))
    }

    /// Whether `other` allows nothing that this does not. The error is like that of `permits`.
    pub fn covers(&self, other: &Self) -> Result<(), String> {
        if let Some(scope) = other.scopes.iter().find(|&&scope| !self.has(scope)) {
            return Err(format!("the scope {scope}"));
        }
        if !other.scopes.iter().any(|it| matches!(it, Scope::Pay | Scope::Refund(_))) {
            return Ok(());
        }
        match &other.payees {
            Some(payees) => payees.iter().try_for_each(|payee| self.permits_payee(Some(payee)))?,
            None => self.permits_payee(None)?,
        }
        self.permits_sum(other.max_amount.map(|most| most.0.into()))
    }

    fn permits_payee(&self, payee: Option<&Address>) -> Result<(), String> {
        match (&self.payees, payee) {
            (Some(_), None) => Err("payments to any payee".into()),
            (Some(bound), Some(payee)) if !bound.contains(payee) => Err(format!("payments to {payee}")),
            _ => Ok(()),
        }
    }

    fn permits_sum(&self, sum: Option<u128>) -> Result<(), String> {
        match self.max_amount {
            Some(Amount(most)) if sum.is_none_or(|sum| sum > most.into()) => Err(format!("amounts over {most}")),
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Scope {
    Pay,
    /// Of one account, or of all.
    Balance(Option<Address>),
    History(Option<Address>),
    /// To report a merchant's fares as unused. It is apart from `Pay`, or riders could have the fares of their rides refunded.
    Refund(Option<Address>),
    Operate,
}

impl Scope {
    fn grants(self, wanted: Self) -> bool {
        let is_of_all = matches!(self, Self::Balance(None) | Self::History(None) | Self::Refund(None));
        self == wanted || is_of_all && discriminant(&self) == discriminant(&wanted)
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let whose = |account: &Option<Address>| account.map_or("all".into(), |account| account.to_string());
        match self {
            Self::Pay => f.write_str("pay"),
            Self::Balance(account) => write!(f, "balance:{}", whose(account)),
            Self::History(account) => write!(f, "history:{}", whose(account)),
            Self::Refund(account) => write!(f, "refund:{}", whose(account)),
            Self::Operate => f.write_str("operate"),
        }
    }
}

impl std::str::FromStr for Scope {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let whose =
            |text: &str| (text != "all").then(|| text.parse::<Address>()).transpose().map_err(|why| why.to_string());
        let text = text.trim().to_ascii_lowercase();
        match text.split_once(':') {
            None if text == "pay" => Ok(Self::Pay),
            None if text == "operate" => Ok(Self::Operate),
            Some(("balance", account)) => whose(account.trim()).map(Self::Balance),
            Some(("history", account)) => whose(account.trim()).map(Self::History),
            Some(("refund", account)) => whose(account.trim()).map(Self::Refund),
            _ => {
                Err("the scopes are pay, balance:ADDRESS, history:ADDRESS, refund:ADDRESS and operate. An address may be `all`".into())
            }
        }
    }
}

impl TryFrom<String> for Scope {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Scope> for String {
    fn from(scope: Scope) -> Self {
        scope.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::SecretKey;

    #[test]
    fn a_grant_that_is_bound_to_payees_may_close_nothing() {
        let key = SecretKey::derived("merchant", 0);
        let (account, network) = (Address(key.public()), protocol::NetworkId([0; 16]));
        let grant = Grant { scopes: vec![Scope::Pay], payees: Some([account].into()), max_amount: None };
        let may_close = |id| {
            let close = client::new_operation(network, account, key.public(), AccountAction::Close(id));
            grant.permits_submitting(&close.sign(&key).into()).is_ok()
        };
        assert_eq!([NO_AUTHORIZATION, protocol::TransferId([1; 32])].map(may_close), [true, false]);
    }

    #[test]
    fn every_leg_must_go_to_a_bound_payee_and_their_sum_is_limited() {
        let [bus, tram, thief] = [0, 1, 2].map(|number| Address(SecretKey::derived("merchant", number).public()));
        let grant = Grant { scopes: vec![Scope::Pay], payees: Some([bus, tram].into()), max_amount: Some(Amount(500)) };
        let split = |payee, amount| grant.permits(&[(Some(bus), Amount(200)), (payee, Amount(amount))]);
        assert_eq!(split(Some(tram), 300), Ok(()));
        assert_eq!(split(Some(thief), 0), Err(format!("payments to {thief}")));
        assert_eq!(grant.permits(&[(None, Amount(1))]), Err("payments to any payee".into()));
        for amount in [301, u64::MAX] {
            assert_eq!(split(Some(tram), amount), Err("amounts over 500".into()));
        }
    }
}
