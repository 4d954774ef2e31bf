//! M9: validators go by a fare's id alone, so whoever asks for its proof, or checks that, must have the fare.

use crate::rig::{DEADLINE, Rig, eventually};
use crate::service::gateway;
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use client::Question;
use fleet::Derived::{Merchant, Wallet};
use protocol::wire::Reply;
use protocol::{
    AbsenceClaim, AccountOperation, Address, Amount, AttestedPayment, Debit, Invalid, Leg, Seat, Transaction, Transfer,
    Zip215,
};

#[test]
fn a_gateway_proves_a_payment_only_under_the_account_that_made_it() {
    let rig = Rig::start(1);
    let (_gateway, api) = gateway(&rig, "--anonymous pay");
    let (payer, stranger) = (Wallet(0).address(), Wallet(1).address());
    let fare = rig.fare(Wallet(0), Merchant(0), 250);
    let legs = vec![Leg { payee: Merchant(0).address(), amount: Amount(5), reference: Default::default() }];
    let debit = Debit { authorization: None, expected: None, close: false, legs };
    let debit = client::new_operation(fare.transfer.network, payer, payer.0, debit.into());
    let debit = AccountOperation { expiry: fare.transfer.expiry, ..debit }.sign(&Wallet(0).key());
    assert_eq!([api.pay(&fare).status, api.operate(&debit).status], [200; 2]);
    let strangers = Transfer { payer: stranger, ..fare.transfer.clone() }.sign(&Wallet(1).key()).into();

    for paid in [Transaction::from(fare), debit.into()] {
        let ask = |account: Address, shown: Option<&Transaction>| {
            let caller = shown.map_or(api.clone(), |it| api.with("Signed-Bytes", BASE64.encode(it.to_bytes())));
            let expiry = archive::calendar::show(paid.expiry());
            caller.get(&format!("/v1/accounts/{account}/payments/{}?expiry={expiry}", paid.id())).status
        };
        eventually("it is proven paid", || ask(payer, Some(&paid)) == 200);
        assert_eq!([None, Some(&paid), Some(&strangers)].map(|shown| ask(stranger, shown)), [400; 3]);
    }
}

#[test]
fn signatures_that_name_another_account_prove_no_payment() {
    let rig = Rig::start(1);
    let (fare, directory) = (rig.fare(Wallet(0), Merchant(0), 250), &rig.network.genesis().directory);
    assert_eq!(rig.pay(std::slice::from_ref(&fare))[0].word(), "paid");
    let paid = Transaction::from(fare);
    let verify_under = |account| {
        let (claim, mut signatures) = (AbsenceClaim { account, ..AbsenceClaim::of(&paid) }, Vec::new());
        for seat in Seat::all() {
            eventually("it signs", || {
                let asked =
                    rig.client.ask(directory.shard_of(&account), seat, Question::AttestAbsence(claim), DEADLINE);
                let Ok(Reply::AbsenceAttested { signature, .. }) = rig.block_on(asked) else { return false };
                signatures.push((seat, signature));
                true
            });
        }
        AttestedPayment { claim, signatures }.verify(&paid, directory, &Zip215).map(drop)
    };
    assert_eq!([0, 1].map(|wallet| verify_under(Wallet(wallet).address())), [Ok(()), Err(Invalid::WrongSubject)]);
}
