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

/// Two turns, so that the second meets what the first has remembered. Gives each fare's ending, and the fares that were sent.
fn play(seed: u64, is_batched: bool) -> (Vec<Option<&'static str>>, Vec<(usize, SignedTransfer)>) {
    let (mut stage, mut dice) = (Stage::new(), fastrand::Rng::with_seed(seed));
    let mut ops = vec![stage.pay(&fare(0)), stage.pay(&fare(1))];
    for _ in 0..2 {
        let now = stage.now();
        for _ in 0..dice.usize(..12) {
            let (own, other) = (fare(dice.u64(..6)), fare(dice.u64(..6)));
            let card = if dice.u8(..12) == 0 { SignedTransfer { signature: other.signature, ..own } } else { own };
            ops.push(stage.session.start(Operation::Pay(card), Duration::from_secs(1), now));
        }
        let reply = |_| {
            let settled = Settled::paying(&[fare(dice.u64(..3))]);
            let mut reply = if dice.bool() { settled.fast() } else { settled.signed(Kind::Commit, 0, 1..6) };
            let Reply::Settled { anchor, .. } = &mut reply else { unreachable!() };
            let signatures = &mut anchor.certified.certificate.signatures;
            match dice.usize(..20) {
                at @ 0..4 => signatures[at].1 = signatures[at + 1].1,
                4 => signatures.truncate(4),
                _ => {}
            }
            (validator_key(A, Seat::new(dice.usize(..3))).public(), reply)
        };
        let replies = [(); 2].map(reply);
        if is_batched {
            stage.session.check_ahead(replies.iter().map(|(key, reply)| (*key, reply)), now.moment);
        }
        replies.into_iter().for_each(|(key, reply)| stage.session.handle_reply(key, reply, now));
        stage.wait_ms(1);
    }
    (ops.into_iter().map(|op| stage.done(op).is_some().then(|| stage.payment(op).word())).collect(), stage.pays())
}

#[test]
fn a_batch_gives_each_card_and_certificate_the_verdict_that_it_would_get_alone() {
    let mut seen = std::collections::BTreeSet::new();
    for seed in 0..300 {
        let alone = play(seed, false);
        assert_eq!(play(seed, true), alone, "{seed}");
        seen.extend(alone.0);
    }
    assert_eq!(seen, [None, Some("invalid"), Some("paid")].into());
}
