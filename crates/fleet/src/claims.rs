//! D5, D7: what an export keeps of all that it could not count, so that claims can be settled.

use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{
    Address, Amount, Bucket, Credit, Fingerprints, Hash, Height, HistoryRoot, Introduction, OperationId, Route,
    ShardId, TransferId,
};
use std::collections::BTreeMap;
use std::fmt::{self, Display, Write};

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Claims {
    /// The account that has paid the shortfalls.
    pub bearer: Option<Address>,
    pub debts: Vec<Debt>,
    /// From shard 0 on.
    pub histories: Vec<KeptHistory>,
    pub carried: Carried,
}

impl Claims {
    /// D7: whether this debit is left out though its block is within the cut.
    pub fn has_undone(&self, id: TransferId) -> bool {
        self.debts.iter().any(|it| it.transfer == Some(id))
    }

    /// Whether it was made from a final export of layout 5, and so lists no more than that did.
    pub fn doubts_totals(&self) -> bool {
        self.debts.contains(&Debt::of_any_total())
    }

    /// Those that the bearer pays.
    pub fn shortfalls(&self) -> impl Iterator<Item = &Debt> {
        use DebtKind::{CreditSpent, CreditWithoutDebit, Overdrawn};
        self.debts.iter().filter(|it| matches!(it.kind, CreditWithoutDebit | CreditSpent | Overdrawn))
    }
}

/// D5: a row of `debts.csv`. Whatever no source shows is None.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Debt {
    pub kind: DebtKind,
    pub amount: Amount,
    pub payer: Option<Address>,
    pub payee: Option<Address>,
    /// Where it was debited.
    pub shard: Option<ShardId>,
    /// The shard to which its credit was sent, and its position in that stream. Its receipt names both.
    pub sent_to: Option<(ShardId, u64)>,
    pub transfer: Option<TransferId>,
    pub authorization: Option<OperationId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum DebtKind {
    /// The shard went on beyond the cut. Whoever paid there still has the money.
    BlocksLost,
    /// The payee keeps it, and the payer owes it to the bearer.
    CreditWithoutDebit,
    /// A job may pay it anew, so the payee does not keep it. The payer owes it to the payee.
    CreditUndone,
    /// The same, but the payee had spent it. So the payee keeps it for now, and owes it to the bearer.
    CreditSpent,
    /// It is taken for a counted payment that a lost block sent on. Then nobody owes it.
    CreditSentOn,
    /// It was paid after a gap. The payer owes it to the payee.
    LeftOut,
    /// A later operation shows that so much was debited under the authorization. The payer owes it.
    DebitLost,
    /// A later operation uses it, but the one that made it is lost.
    AuthorizationLost,
    /// The payee has spent or locked more than it is known to have got, and owes that to the bearer.
    Overdrawn,
    /// An older history file shows it without its place, so its debit may be counted or lost. If that is lost, the payer
    /// owes it to the payee.
    CreditUnplaced,
}

impl DebtKind {
    pub fn word(self) -> &'static str {
        match self {
            Self::BlocksLost => "blocks-lost",
            Self::CreditWithoutDebit => "credit-without-debit",
            Self::CreditUndone => "credit-undone",
            Self::CreditSpent => "credit-spent",
            Self::CreditSentOn => "credit-sent-on",
            Self::LeftOut => "left-out",
            Self::DebitLost => "debit-lost",
            Self::AuthorizationLost => "authorization-lost",
            Self::Overdrawn => "overdrawn",
            Self::CreditUnplaced => "credit-unplaced",
        }
    }
}

impl Debt {
    pub(crate) const HEADER: &str =
        "kind,amount,debtor,creditor,payer,payee,from_shard,to_shard,position,transfer,authorization";
    pub(crate) const SHORTFALLS_HEADER: &str = "account,amount,kind,from_shard";

    pub fn new(kind: DebtKind, amount: Amount) -> Self {
        Self { kind, amount, payer: None, payee: None, shard: None, sent_to: None, transfer: None, authorization: None }
    }

    /// Any authorization's total may lack a debit.
    pub fn of_any_total() -> Self {
        Self::new(DebtKind::DebitLost, Amount::ZERO)
    }

    /// Whether it is a credit of which only the payee and the amount are certain, as in an older history file or in layout 5.
    pub fn is_unplaced(&self) -> bool {
        self.kind != DebtKind::Overdrawn && self.payee.is_some() && self.payer.is_none() && self.sent_to.is_none()
    }

    pub(crate) fn write_row(&self, bearer: Option<Address>, text: &mut String) -> fmt::Result {
        let name = |account: Option<Address>, role: &str| account.map_or(role.into(), |it| it.to_string());
        let (payer, payee, bearer) = (name(self.payer, "payer"), name(self.payee, "payee"), name(bearer, "bearer"));
        let (debtor, creditor) = match self.kind {
            DebtKind::CreditWithoutDebit => (payer, bearer),
            DebtKind::CreditSpent | DebtKind::Overdrawn => (payee, bearer),
            DebtKind::BlocksLost
            | DebtKind::CreditUndone
            | DebtKind::CreditUnplaced
            | DebtKind::LeftOut
            | DebtKind::DebitLost => (payer, payee),
            DebtKind::CreditSentOn | DebtKind::AuthorizationLost => Default::default(),
        };
        let amount = cell(Some(self.amount.0).filter(|&units| units > 0));
        let (to_shard, position) = self.sent_to.unzip();
        write!(text, "{},{amount},{debtor},{creditor},{},{},", self.kind.word(), cell(self.payer), cell(self.payee))?;
        write!(text, "{},{},{},", cell(self.shard), cell(to_shard), cell(position))?;
        writeln!(text, "{},{}", cell(self.transfer), cell(self.authorization))
    }

    pub(crate) fn write_shortfall(&self, text: &mut String) -> fmt::Result {
        writeln!(text, "{},{},{},{}", cell(self.payee), self.amount.0, self.kind.word(), cell(self.shard))
    }
}

fn cell(value: Option<impl Display>) -> String {
    value.map(|it| it.to_string()).unwrap_or_default()
}

/// D7: what ties a shard's counted blocks to the cut, where an archive ends before it.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct KeptHistory {
    /// Of the shard's history, at each height at which a source ended.
    pub roots: BTreeMap<Height, Hash>,
    /// The hashes of the blocks that no archive had.
    pub blocks: BTreeMap<Height, Hash>,
    /// Of the committees that signed those.
    pub introductions: Vec<Introduction>,
}

impl KeptHistory {
    /// The shortest history that holds this block.
    pub fn root_with(&self, height: Height) -> Option<HistoryRoot> {
        self.roots.range(height..).next().map(|(&height, &root)| HistoryRoot { height, root })
    }
}

/// A place in the stream from one shard to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct StreamPlace {
    pub sender: ShardId,
    pub receiver: ShardId,
    pub position: u64,
}

/// What the next export needs, in case the sources of this one are gone by then.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Carried {
    /// Those that have landed without their debits.
    pub landed: Vec<(StreamPlace, Credit)>,
    /// Those that are counted, and had not reached the end of their stream.
    pub in_flight: Vec<(StreamPlace, Credit)>,
    /// G2: from where to where a credit without its debit was sent on.
    pub forwards: Vec<(StreamPlace, StreamPlace)>,
    /// For each shard, its cursor in each stream, governance's first.
    pub received: Vec<Vec<u64>>,
    /// The last owner that is known of each bucket.
    pub owners: Vec<Route>,
    /// Of open authorizations for several payees. A record has only their hash.
    pub payee_lists: Vec<Vec<Address>>,
    /// M10: of the last orders that are counted. The command looks an order up here too.
    pub fingerprints: BTreeMap<Bucket, Fingerprints>,
}
