//! V4: access keys and their roles. Governance holds the original of the table, and sends it whole at every change.

use crate::Governance;
use protocol::wire::Rights;
use protocol::{Change, Order, PublicKey, RoleTable, Roles, Rules, ShardId};

impl Governance {
    /// Every listed key, with its roles.
    pub fn access_keys(&self) -> impl Iterator<Item = (PublicKey, Roles)> {
        self.directory.access_keys.iter().map(|key| (*key, self.extension.roles.of(key)))
    }

    /// A revoked key loses its row, so that it has no role if it is ever granted again.
    pub(crate) fn set_access_keys(&mut self, keys: Vec<PublicKey>) {
        self.change(Change::AccessKeys(keys));
        if self.extension.roles.is_set() {
            self.publish_roles(self.access_keys().collect());
        }
    }

    pub(crate) fn set_roles(&mut self, key: PublicKey, roles: Roles) {
        let mut rows: Vec<_> = self.access_keys().collect();
        match rows.iter_mut().find(|(listed, _)| *listed == key) {
            Some(row) => row.1 = roles,
            None => rows.push((key, roles)),
        }
        self.publish_roles(rows.into_iter().collect());
    }

    /// An added shard opens with those of the genesis.
    pub(crate) fn tell_new_shard_of_roles(&mut self, shard: ShardId) {
        if self.extension.roles.is_set() {
            self.order(shard, Order::Roles(self.extension.roles.clone()));
        }
    }

    /// Governance's own shard obeys the order too.
    fn publish_roles(&mut self, table: RoleTable) {
        if table != self.extension.roles {
            let shards: Vec<_> = self.directory.shards().collect();
            shards.into_iter().for_each(|shard| self.order(shard, Order::Roles(table.clone())));
            self.extension.roles = table;
            self.date_rights();
        }
    }

    /// For a validator that no stream reaches.
    pub fn rights(&self) -> Option<Rights> {
        (self.rules() >= Rules::DATED_RIGHTS).then(|| Rights {
            directory_version: self.directory.version,
            access_keys: self.directory.access_keys.clone(),
            roles: self.extension.roles.clone(),
            operators: self.operators.clone(),
        })
    }

    /// After the orders that change them, so that a shard which has this directory has obeyed those.
    pub(crate) fn date_rights(&mut self) {
        if self.rules() >= Rules::DATED_RIGHTS {
            self.change(Change::Challenge);
        }
    }
}
