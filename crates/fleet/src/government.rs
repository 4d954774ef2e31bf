//! G1, G4: who may command a new network, and how it acts unprompted.

use crate::network::OPERATORS_FOLDER;
use anyhow::{Context, Result, ensure};
use protocol::{Operators, Policy, PublicKey};
use std::fs;
use std::path::Path;

#[derive(Clone, Debug)]
pub struct Government {
    pub operators: OperatorKeys,
    /// How many of them must sign a command.
    pub threshold: u32,
    pub policy: Policy,
    /// N3: the keys of the archives for which validators keep blocks.
    pub archives: Vec<PublicKey>,
    /// N1: access keys, besides the two that are made with the network.
    pub access_keys: Vec<PublicKey>,
    /// V4: the roles of those, and of `access.key`. The archives' and the operators' keys have all.
    pub client_roles: protocol::Roles,
}

#[derive(Clone, Debug)]
pub enum OperatorKeys {
    /// So many new ones, all kept in the network's folder. Whoever has that folder can then command the network.
    Made(usize),
    /// Each operator made its own, and kept the secret half.
    Given(Vec<PublicKey>),
}

impl Default for Government {
    fn default() -> Self {
        Self {
            operators: OperatorKeys::Made(3),
            threshold: 2,
            policy: Policy::default(),
            archives: Vec::new(),
            access_keys: Vec::new(),
            client_roles: protocol::Roles::READ,
        }
    }
}

impl Government {
    pub(crate) fn check(&self) -> Result<()> {
        let count = match &self.operators {
            OperatorKeys::Made(count) => *count,
            OperatorKeys::Given(keys) => keys.len(),
        };
        ensure!((1..=Operators::MOST).contains(&count), "a network has from 1 to {} operators", Operators::MOST);
        ensure!(
            (1..=count).contains(&(self.threshold as usize)),
            "with {count} operators, the threshold is from 1 to {count}, not {}",
            self.threshold
        );
        Ok(())
    }

    pub(crate) fn appoint(&self, dir: &Path) -> Result<Operators> {
        let keys = match &self.operators {
            OperatorKeys::Given(keys) => keys.clone(),
            OperatorKeys::Made(count) => {
                let folder = dir.join(OPERATORS_FOLDER);
                fs::create_dir(&folder).with_context(|| format!("cannot make {}", folder.display()))?;
                let make = |number| {
                    let key = node::key_file::generate();
                    node::key_file::write(&folder.join(format!("operator-{number}.key")), &key).map(|()| key.public())
                };
                (0..*count).map(make).collect::<Result<_, _>>()?
            }
        };
        let operators = Operators { keys, threshold: self.threshold };
        ensure!(operators.can_command(), "an operator's key is given twice, or is no Ed25519 key");
        Ok(operators)
    }
}

/// Changes one setting, given as `NAME=VALUE` with a name of [`Policy`]'s.
pub fn set_policy(policy: &mut Policy, setting: &str) -> Result<()> {
    let (name, value) = setting.split_once('=').with_context(|| format!("`{setting}` is not NAME=VALUE"))?;
    let mut tree = serde_json::to_value(&*policy)?;
    let names: Vec<_> = tree.as_object().into_iter().flat_map(|settings| settings.keys().cloned()).collect();
    let slot =
        tree.get_mut(name).with_context(|| format!("the policy has no `{name}`. It has {}", names.join(", ")))?;
    *slot = serde_json::from_str(value).unwrap_or_default();
    *policy = serde_json::from_value(tree).ok().with_context(|| format!("`{value}` does not suit `{name}`"))?;
    Ok(())
}
