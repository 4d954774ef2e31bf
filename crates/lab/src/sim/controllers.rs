//! The load of changes of control (C1 to C5). Their keys are those of the cards and holds too, so that the roles meet.

use super::cardholders::KEYS;
use super::mix::pick;
use super::world::World;
use crate::check::control::Rights;
use protocol::ControlChange::{SetController, SetFrozen, SetKey, SetMandateKey};
use protocol::{PublicKey, SecretKey};

/// The others go on paying, so that every run has fares.
const CONTROLLED: usize = 3;

impl World {
    pub fn change_control(&mut self) {
        let riders = &self.riders.travelling;
        let rider = pick(&mut self.rng, &riders[..riders.len().min(CONTROLLED)]);
        let (account, rights) = (self.cast.address(rider), self.rights(rider));
        let keys = [account.0, account.0, KEYS[0].public(), KEYS[1].public(), KEYS[2].public()];
        let (rng, records) = (&mut self.rng, self.checks.truth.books.records(&account, usize::MAX));
        let (key, anyone) = (pick(rng, &keys), pick(rng, &keys));
        let change = match (rng.u8(..12), rng.choice(records)) {
            (0..3, _) => SetKey { key, keeps: rng.u8(..3) > 0 },
            (3, _) => SetController(None),
            (4, Some(record)) => SetMandateKey { mandate: record.id, key },
            (5.., _) if rights.controller.is_some() || rng.u8(..8) == 0 => {
                SetFrozen(rights.is_frozen == (rng.u8(..8) == 0))
            }
            _ => SetController(Some(key)),
        };
        let signer = if rng.u8(..6) == 0 { anyone } else { rights.controller.unwrap_or(rights.key) };
        self.present(rider, &self.secret_of(rider, signer), change);
    }

    pub fn rights(&self, rider: usize) -> Rights {
        let account = self.cast.address(rider);
        Rights::of(account, self.checks.truth.books.records(&account, usize::MAX))
    }

    pub fn secret_of(&self, rider: usize, key: PublicKey) -> SecretKey {
        let mut all = KEYS.iter().chain([&self.cast.accounts[rider].0]);
        all.find(|it| it.public() == key).expect("only these keys are given rights").clone()
    }

    /// The account's present key, and now and then one that has been replaced.
    pub fn owners_key(&mut self, rider: usize) -> SecretKey {
        let rights = self.rights(rider);
        let is_old = rights.has_new_key() && self.rng.u8(..4) == 0;
        self.secret_of(rider, if is_old { self.cast.address(rider).0 } else { rights.key })
    }
}
