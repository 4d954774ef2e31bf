//! A turn's cards and certificates are checked in one batch.

use crate::forge::*;
use crate::stage::Stage;
use protocol::fixtures::validator_key;
use protocol::wire::Reply;
use protocol::*;
use ridgeline_client::*;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// It notes the size of each batch.
#[derive(Default)]
struct Counting(Mutex<Vec<usize>>);

impl Verifier for Counting {
    fn all_valid(&self, checks: &[Check]) -> bool {
        self.0.lock().unwrap().push(checks.len());
        Zip215.all_valid(checks)
    }
}

/// Fare 0 is under way when `card` comes with the reply. Gives how both have ended, and the turn's batches.
fn turn(card: SignedTransfer, foreseen: &Reply, reply: Reply) -> ([Option<&'static str>; 2], Vec<usize>) {
    let (mut stage, verifier) = (Stage::new(), Arc::<Counting>::default());
    stage.session = Session::new(&genesis(), Options { trust_genesis: true, ..Options::default() }, verifier.clone());
    let (first, now) = (stage.pay(&fare(0)), stage.now());
    verifier.0.lock().unwrap().clear();

    let second = stage.session.start(Operation::Pay(card), Duration::from_secs(1), now);
    stage.session.check_ahead([(validator_key(A, Seat::new(0)).public(), foreseen)].into_iter(), now.moment);
    stage.reply(A, 0, reply);

    let ends = [first, second].map(|op| stage.done(op).is_some().then(|| stage.payment(op).word()));
    (ends, std::mem::take(&mut verifier.0.lock().unwrap()))
}

#[test]
fn a_card_and_a_certificate_share_a_batch() {
    let receipt = Settled::paying(&[fare(0)]).fast();
    assert_eq!(turn(fare(1), &receipt, receipt.clone()), ([Some("paid"), None], vec![1 + SEATS]));
}

#[test]
fn a_forgery_in_the_batch_spoils_only_itself() {
    let (receipt, card) =
        (Settled::paying(&[fare(0)]).fast(), SignedTransfer { signature: fare(2).signature, ..fare(1) });
    assert_eq!(turn(card, &receipt, receipt.clone()).0, [Some("paid"), Some("invalid")]);

    let mut forged = receipt.clone();
    let Reply::Settled { anchor, .. } = &mut forged else { unreachable!() };
    anchor.certified.certificate.signatures[3].1 = fare(0).signature;
    for foreseen in [&forged, &receipt] {
        assert_eq!(turn(fare(1), foreseen, forged.clone()).0, [None, None]);
    }
}
