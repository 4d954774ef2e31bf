//! U2, U4: the rules in force, the state that they have added, and the switch to newer ones.

use crate::Governance;
use crate::suspension::Suspension;
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Action, Genesis, Order, RoleTable, Rules, ShardId};
use std::collections::BTreeSet;

/// All of governance's state that came after rules 4. A switch begins with the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Added {
    /// The latest. None while the rules are those of the genesis.
    upgrade: Option<Upgrade>,
    /// V4.
    pub roles: RoleTable,
    /// D1.
    pub suspension: Suspension,
    /// R8: whether the operators may be others than those of the genesis.
    pub has_published_operators: bool,
}

impl Added {
    pub fn at_genesis(genesis: &Genesis) -> Self {
        Self { roles: genesis.role_table(), ..Self::default() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Upgrade {
    decision: u64,
    unconfirmed: BTreeSet<ShardId>,
}

/// Why a command can enter no block. Even a refusal would be stored, in bytes that the last release cannot read. And a
/// later build would not refuse it, so the two would disagree on the block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum WrongRules {
    #[error("that needs rules {needed}, and the network has rules {present}; run `ridgeline admin upgrade` first")]
    NotYet { needed: Rules, present: Rules },
    #[error("this build knows no rules {0}, only those up to {newest}; roll a newer one out first", newest = Rules::NEWEST)]
    Unknown(Rules),
    #[error("the network has rules {0} already, and rules are never lowered")]
    Reached(Rules),
}

impl Governance {
    /// Its own. A ledger shard follows once the order, or any other entry of these rules, has reached it.
    pub fn rules(&self) -> Rules {
        self.extension.rules()
    }

    /// The decision to upgrade, and the shards that have yet to confirm their switch, if there are any.
    pub fn upgrade_under_way(&self) -> Option<(u64, Vec<ShardId>)> {
        let Upgrade { decision, unconfirmed } = self.extension.upgrade.as_ref()?;
        self.awaited(unconfirmed).map(|shards| (*decision, shards))
    }

    /// Those that have not retired since, if there are any.
    pub(crate) fn awaited(&self, unconfirmed: &BTreeSet<ShardId>) -> Option<Vec<ShardId>> {
        Some(Vec::from_iter(self.ledger_shards().filter(|shard| unconfirmed.contains(shard))))
            .filter(|it| !it.is_empty())
    }

    pub(crate) fn check_rules(&self, action: &Action) -> Result<(), WrongRules> {
        let (needed, present) = (action.rules(), self.rules());
        match *action {
            Action::Upgrade { rules } if rules > Rules::NEWEST => Err(WrongRules::Unknown(rules)),
            Action::Upgrade { rules } if rules <= present => Err(WrongRules::Reached(present)),
            Action::Upgrade { .. } => Ok(()),
            _ if needed > present => Err(WrongRules::NotYet { needed, present }),
            _ => Ok(()),
        }
    }

    pub(crate) fn upgrade(&mut self, rules: Rules, decision: u64) {
        let unconfirmed: BTreeSet<_> = self.ledger_shards().collect();
        unconfirmed.iter().for_each(|&shard| self.order(shard, Order::Rules(rules)));
        self.extension.raise(rules);
        self.extension.upgrade = Some(Upgrade { decision, unconfirmed });
        self.publish_operators();
    }

    /// An added shard opens with the rules of the genesis, and the extension's default. This is the first that it is sent.
    pub(crate) fn tell_new_shard_of_rules(&mut self, shard: ShardId) {
        if self.extension.upgrade.is_some() {
            self.order(shard, Order::Rules(self.rules()));
        }
    }

    pub(crate) fn on_switched(&mut self, shard: ShardId, rules: Rules) {
        if rules == self.rules()
            && let Some(upgrade) = &mut self.extension.upgrade
        {
            upgrade.unconfirmed.remove(&shard);
        }
    }
}
