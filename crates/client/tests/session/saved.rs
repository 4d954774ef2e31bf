//! M5: receipts as files.

use crate::following::show_successions;
use crate::forge::*;
use crate::stage::Stage;
use protocol::wire::Reply;
use protocol::*;
use ridgeline_client::*;
use serde_json::Value;

/// Of epoch 1, by a client that has since heard of epoch 2.
fn saved() -> (Verified<Receipt>, SavedReceipt) {
    let mut stage = Stage::new();
    let op = stage.pay(&fare(0));
    stage.sent();
    stage.reply(A, 0, Settled::paying(&[fare(0)]).in_epoch(1).fast());
    show_successions(&mut stage, 0, &[succession(&committee_in(1), 2), succession(&committee_in(2), 9)]);
    let receipt = stage.payment(op).receipt().unwrap();
    (receipt.clone(), SavedReceipt::new(receipt, stage.session.committees()))
}

#[test]
fn a_saved_receipt_verifies_from_the_genesis_alone() {
    let (receipt, saved) = saved();
    let loaded: SavedReceipt = serde_json::from_str(&serde_json::to_string_pretty(&saved).unwrap()).unwrap();
    assert_eq!(loaded.verify(&genesis()), Ok(receipt));
}

#[test]
fn no_readable_field_can_be_altered_or_added_unnoticed() {
    let honest = serde_json::to_value(saved().1).unwrap();
    for (field, value) in honest["summary"].as_object().unwrap() {
        let mut altered = honest.clone();
        altered["summary"][field] = match (field.as_str(), value) {
            ("payer" | "payee", _) => account_in(C).to_string().into(),
            (_, Value::String(text)) => "1".repeat(text.len().max(1)).into(),
            (_, number) => (number.as_u64().unwrap() + 1).into(),
        };
        let altered: SavedReceipt = serde_json::from_value(altered).unwrap();
        assert_eq!(altered.verify(&genesis()), Err(BadReceipt::Altered), "{field}");
    }

    let mut extended = honest;
    extended["summary"]["refunded"] = true.into();
    assert!(serde_json::from_value::<SavedReceipt>(extended).is_err());
}

#[test]
fn a_damaged_proof_or_another_genesis_is_refused() {
    let (_, saved) = saved();
    let cut = SavedReceipt { proof: saved.proof[..400].into(), ..saved.clone() };
    assert!(matches!(cut.verify(&genesis()), Err(BadReceipt::Malformed(_))));
    assert_eq!(SavedReceipt { version: 9, ..saved.clone() }.verify(&genesis()), Err(BadReceipt::Version(9)));
    assert_eq!(saved.verify(&Genesis { network: NetworkId([1; 16]), ..genesis() }), Err(Invalid::WrongNetwork.into()));

    let mut other_keys = genesis();
    other_keys.directory.committees[A.slot()].members = fixtures::committee(B).members;
    assert_eq!(saved.verify(&other_keys), Err(Invalid::WrongCommittee.into()));
}

#[test]
fn a_verifier_that_knows_where_the_epoch_ended_accepts_nothing_above_it() {
    let mut committees = Committees::new(&genesis());
    committees.extend(&succession(&committee_in(1), 2), &Zip215).unwrap();
    committees.extend(&succession(&committee_in(2), 4), &Zip215).unwrap();
    let verdict = saved().1.verify_knowing(fixtures::NETWORK, &mut committees);
    assert_eq!(verdict, Err(Invalid::OutsideEpoch(Height(4)).into()));
}

#[test]
fn a_receipt_after_many_changes_of_keys_stays_small_and_needs_a_checkpoint_that_is_not_too_old() {
    let knowing = |changes: u64| {
        let mut committees = Committees::new(&genesis());
        (1..=changes).for_each(|epoch| committees.extend(&succession(&committee_in(epoch), 1), &Zip215).unwrap());
        committees
    };
    let receipt_after = |changes| {
        let Reply::Settled { anchor, mut settlements } = Settled::paying(&[fare(0)]).in_epoch(changes).fast() else {
            unreachable!()
        };
        let (settlement, proof) = settlements.remove(0);
        let receipt = Receipt { transfer: fare(0).transfer, settlement, proof, anchor: *anchor };
        receipt.verify(&knowing(changes), &Zip215).unwrap()
    };
    let (young, old) = (receipt_after(12), receipt_after(100));
    let (fits, cut) = (SavedReceipt::new(&young, &knowing(12)), SavedReceipt::new(&old, &knowing(100)));
    assert_eq!((fits.verify(&genesis()), cut.proof.len()), (Ok(young), fits.proof.len()));
    assert_eq!(SavedReceipt::whole(&old, &knowing(100)).verify(&genesis()), Ok(old.clone()));

    let verdict = |saved: &SavedReceipt, changes| saved.verify_knowing(fixtures::NETWORK, &mut knowing(changes));
    assert_eq!(verdict(&cut, 87), Err(BadReceipt::NeedsCheckpoint(A, Epoch(88))));
    assert_eq!(verdict(&cut, 88), Ok(old));
    // What it says that it needs is only advice.
    assert_eq!(verdict(&SavedReceipt { needs_epoch: None, ..cut }, 87), Err(Invalid::WrongCommittee.into()));
}
