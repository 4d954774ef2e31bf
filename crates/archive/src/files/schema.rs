//! The columns of each file. Analysts read them, and files stay for years: only ever append one.

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub enum Kind {
    Debits,
    Credits,
    /// Transfers and operations that moved no money.
    Others,
    Blocks,
    Keys,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Type {
    Unsigned,
    Signed,
    Timestamp,
    Bytes,
    Text,
}

/// Of debits, credits and others, in order.
#[derive(Clone, Copy)]
pub enum Column {
    Account,
    Time,
    Generation,
    Height,
    Step,
    Shard,
    Amount,
    Balance,
    Counterparty,
    Reference,
    PaidAt,
    Outcome,
    Nonce,
    Lifetime,
    Entry,
    CreditShard,
    CreditPosition,
    CreditGeneration,
    Seal,
    Operation,
    /// This and the rest only of credits.
    PayerShard,
    PayerHeight,
    PayerGeneration,
    /// Older files lack these two.
    Sender,
    Position,
}

const LINE: [(&str, Type); 25] = [
    ("account", Type::Bytes),
    ("time", Type::Timestamp),
    ("generation", Type::Signed),
    ("height", Type::Signed),
    ("step", Type::Signed),
    ("shard", Type::Signed),
    ("amount", Type::Unsigned),
    ("balance", Type::Unsigned),
    ("counterparty", Type::Bytes),
    ("reference", Type::Text),
    ("paid_at", Type::Timestamp),
    ("outcome", Type::Text),
    ("nonce", Type::Bytes),
    ("lifetime_us", Type::Signed),
    ("entry", Type::Signed),
    ("credit_shard", Type::Signed),
    ("credit_position", Type::Signed),
    ("credit_generation", Type::Signed),
    ("seal", Type::Bytes),
    ("operation", Type::Bytes),
    ("payer_shard", Type::Signed),
    ("payer_height", Type::Signed),
    ("payer_generation", Type::Signed),
    ("sender", Type::Signed),
    ("position", Type::Signed),
];

impl Kind {
    pub const ALL: [Self; 5] = [Self::Debits, Self::Credits, Self::Others, Self::Blocks, Self::Keys];

    pub fn name(self) -> &'static str {
        ["debits", "credits", "others", "blocks", "keys"][self as usize]
    }

    pub fn columns(self) -> &'static [(&'static str, Type)] {
        match self {
            Self::Credits => &LINE,
            Self::Debits | Self::Others => &LINE[..Column::PayerShard as usize],
            Self::Blocks => &[
                ("shard", Type::Signed),
                ("height", Type::Signed),
                ("anchor", Type::Bytes),
                ("records", Type::Bytes),
                ("transfers", Type::Bytes),
            ],
            Self::Keys => &[("key", Type::Signed), ("row", Type::Signed)],
        }
    }
}
