use super::*;
use crate::{Account, Version};

#[test]
fn buckets_that_leave_leave_no_trace_and_are_served_only_from_their_title_on() {
    let (mut old, mut new) = (Version::from(open(&funded(300))), Version::default());
    let root = old.seal();
    for bucket in PLACEMENT.buckets_of(SHARD) {
        let (owners, accounts, _) = old.give_up(bucket);
        accounts.iter().for_each(|&(address, balance)| new.stow(&Account::new(address), balance));
        _ = (old.seal(), new.seal());
        let (account, balance) = (Account::new(accounts[0].0), accounts[0].1);
        assert_eq!((old.balance(&account), new.balance(&account), new.prove(&account)), (None, None, None));
        assert_eq!(old.ledger().total() + new.ledger().total(), open(&funded(300)).total());

        new.take_title(bucket, &owners);
        assert_eq!(new.balance(&account), Some(balance));
    }
    assert_eq!((old.seal(), new.seal()), (Hash::ZERO, root));
}
