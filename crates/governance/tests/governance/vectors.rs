//! N4: decisions are in governance's state, so their bytes are stored and hashed. These are what format 5 added.

use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Roles, Rules, ShardId, fixtures};
use ridgeline_governance::{Act, Cause, Refused, WrongRules};
use std::fmt::Debug;

#[track_caller]
fn pin<T: BorshSerialize + BorshDeserialize + PartialEq + Debug>(value: T, parts: &[&[u8]]) {
    let bytes = parts.concat();
    assert_eq!(borsh::to_vec(&value).unwrap(), bytes);
    assert_eq!(borsh::from_slice::<T>(&bytes).unwrap(), value);
}

#[test]
fn acts_causes_and_refusals_are_as_pinned() {
    let [key, witness] = [1, 2].map(|it| fixtures::wallet(it).public());
    pin(Act::Upgrade(Rules::V5), &[&[18, 5, 0]]);
    pin(Act::SetRoles(key, Roles::READ), &[&[19], &key.0, &[1, 0]]);
    pin(Act::SetSuspended(true), &[&[20, 1]]);
    pin(Act::CallOffSeating(ShardId(3)), &[&[21, 3, 0]]);

    pin(Cause::Back { validator: key, witnesses: vec![witness] }, &[&[15], &key.0, &[1, 0, 0, 0], &witness.0]);

    pin(Refused::Rules(WrongRules::NotYet { needed: Rules::V5, present: Rules::V4 }), &[&[25, 0, 5, 0, 4, 0]]);
    pin(Refused::Rules(WrongRules::Unknown(Rules(6))), &[&[25, 1, 6, 0]]);
    pin(Refused::Rules(WrongRules::Reached(Rules::V5)), &[&[25, 2, 5, 0]]);
    pin(Refused::NoSuchAccessKey(key), &[&[26], &key.0]);
    pin(Refused::TooManyAtOnce, &[&[27]]);
}
