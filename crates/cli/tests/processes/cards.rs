//! P8 to P15 on real processes, through the client library.

use crate::rig::{DEADLINE, Rig, SHARD, now, seats_of};
use client::{ReadToken, Submission};
use fleet::Derived::{Merchant, Wallet};
use protocol::{
    AccountAction, AccountOperation, Authorize, DEFAULT_LIFETIME, Debit, Denial, SecretKey, ShardId, fixtures,
};

#[test]
fn a_ride_is_charged_at_its_exit_though_the_shard_crashes_and_the_card_is_lost_on_the_way() {
    let rig = Rig::start(2);
    let rider = (0..).map(Wallet).find(|&it| rig.shard_of(it) == SHARD).unwrap();
    let operators =
        [0, 1].map(|shard| (0..).map(Merchant).find(|&it| rig.shard_of(it) == ShardId(shard)).unwrap().address());
    let ([card_key, office], mut token) = ([0, 1].map(|it| SecretKey::derived("device", it)), ReadToken::default());
    let submit = |token: &mut ReadToken, signer: &SecretKey, action: AccountAction| {
        let (network, expiry) = (rig.network.genesis().network, now() + DEFAULT_LIFETIME * 3);
        let operation =
            AccountOperation { network, expiry, ..fixtures::operation(rider.address(), signer.public(), action, 0) };
        rig.block_on(rig.client.submit_after(operation.sign(signer), token, DEADLINE))
    };
    let done =
        |submission| if let Submission::Done(it) = submission { it.operation.id() } else { panic!("{submission:?}") };
    let earnings = |token: &mut ReadToken| {
        operators.map(|it| rig.block_on(rig.client.balance(it, token, DEADLINE)).unwrap().balance().0)
    };
    let before = earnings(&mut token);

    let card = done(submit(&mut token, &rider.key(), fixtures::card(card_key.public(), 5000).into()));
    let (payees, until) = (operators.to_vec(), now() + DEFAULT_LIFETIME * 100);
    let tap_in = Authorize { card: Some(card), payees, until, reserve: true, ..fixtures::card(office.public(), 900) };
    let hold = done(submit(&mut token, &card_key, tap_in.into()));
    rig.kill(seats_of(SHARD));
    rig.restart(seats_of(SHARD));
    rig.wait_ready();
    let claim = rig.block_on(rig.client.attested_balance(rider.address(), &mut token, DEADLINE)).unwrap().balance.claim;
    assert_eq!((claim.balance.0, claim.available().0), (10_000, 9090));
    assert!(claim.authorizations.iter().map(|it| it.id).eq([card, hold]));
    assert_eq!(rig.block_on(rig.client.pay(rig.fare(rider, Merchant(0), 9091), DEADLINE)).word(), "declined");
    rig.shell.json("audit", 0);

    done(submit(&mut token, &rider.key(), AccountAction::Close(card)));
    let theft = submit(&mut token, &card_key, fixtures::debit(Some(card), &[(operators[0], 1)]).into());
    assert!(matches!(theft, Submission::Denied(Denial::NotAuthorized, _)), "{theft:?}");
    let tap_out = Debit { close: true, ..fixtures::debit(Some(hold), &[(operators[0], 200), (operators[1], 50)]) };
    assert_eq!(submit(&mut token, &office, tap_out.into()).word(), "paid");
    assert_eq!(earnings(&mut token), [before[0] + 200, before[1] + 50]);
    let read = rig.block_on(rig.client.balance(rider.address(), &mut token, DEADLINE)).unwrap();
    assert_eq!((read.available().0, read.authorizations()), (9750, &[][..]));
    rig.shell.json("audit", 0);
}
