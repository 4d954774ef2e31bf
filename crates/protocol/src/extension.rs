//! U2: stored types only grow. All state that came after rules 4 lies at the very end of what holds it.

use crate::Rules;
use crate::codec::refuse;
use borsh::{BorshDeserialize, BorshSerialize};
use std::io::{self, Read};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

/// The rules in force, and the state `T` that they have added. Under rules 4 it takes no bytes, so every encoding and
/// hash of that time stands. It must therefore be the last field of a value that is decoded by itself. Clones share `T`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extension<T> {
    rules: Rules,
    state: Arc<T>,
}

impl<T: Default> Extension<T> {
    pub fn new(rules: Rules) -> Self {
        Self::opening(rules, T::default())
    }
}

impl<T> Extension<T> {
    /// At a genesis. Under rules 4, `state` must be the default.
    pub fn opening(rules: Rules, state: T) -> Self {
        Self { rules, state: Arc::new(state) }
    }

    pub fn rules(&self) -> Rules {
        self.rules
    }

    /// U6: rules are never lowered.
    pub fn raise(&mut self, rules: Rules) {
        assert!(rules <= Rules::NEWEST, "what needs rules {rules} enters no block of this build");
        self.rules = self.rules.max(rules);
    }
}

impl<T> Deref for Extension<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.state
    }
}

impl<T: Clone> DerefMut for Extension<T> {
    fn deref_mut(&mut self) -> &mut T {
        assert!(self.rules > Rules::OLDEST, "no hash and no snapshot of rules 4 would hold this change");
        Arc::make_mut(&mut self.state)
    }
}

impl<T: BorshSerialize> BorshSerialize for Extension<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.rules == Rules::OLDEST { Ok(()) } else { (self.rules, &*self.state).serialize(writer) }
    }
}

impl<T: BorshDeserialize + Default> BorshDeserialize for Extension<T> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut first = [0];
        if reader.read(&mut first)? == 0 {
            return Ok(Self::new(Rules::OLDEST));
        }
        match Rules::deserialize_reader(&mut first.chain(&mut *reader))? {
            rules if rules > Rules::OLDEST && rules <= Rules::NEWEST => {
                Ok(Self { rules, state: Arc::new(T::deserialize_reader(reader)?) })
            }
            rules => refuse(&format!("this build knows no extension of rules {rules}; run a newer one")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    #[test]
    fn it_has_one_encoding_which_is_empty_under_rules_4() {
        let mut value = (9u8, Extension::<u8>::new(Rules::V4));
        assert_eq!((encode(&value), decode(&[9]).ok()), (vec![9], Some(value.clone())));
        value.1.raise(Rules::V5);
        value.1.raise(Rules::V4);
        *value.1 = 7;
        assert_eq!((encode(&value), decode(&[9, 5, 0, 7]).ok()), (vec![9, 5, 0, 7], Some(value.clone())));
        value.1.raise(Rules::V6);
        assert_eq!((encode(&value), decode(&[9, 6, 0, 7]).ok()), (vec![9, 6, 0, 7], Some(value)));
        for bad in [&[9, 4, 0][..], &[9, 4, 0, 7], &[9, 5], &[9, 5, 0], &[9, 99, 0, 7]] {
            assert!(decode::<(u8, Extension<u8>)>(bad).is_err(), "{bad:?}");
        }
    }
}
