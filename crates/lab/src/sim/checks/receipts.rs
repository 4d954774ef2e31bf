//! Every receipt that a client accepts agrees with the final log, which it then binds for ever. So a transfer has one
//! outcome, however often and wherever it is resent, and whoever has come to own its payer.

use super::{Checker, Seen, Truth, Verdict, ensure};
use crate::check::authorizations::malformed;
use crate::sim::riders::{Errand, Wish};
use client::{Done, Payment, Submission};
use protocol::{SignedOperation, Verifier, Zip215, fixtures};

pub struct Receipts;

impl Checker for Receipts {
    fn observe(&mut self, seen: Seen, truth: &mut Truth) -> Verdict {
        if let Seen::Answered(_, errand @ Errand { wish: Wish::Submit(signed), .. }, Done::Submit(answer)) = seen {
            return check_submission(errand, signed, answer, truth);
        }
        let Seen::Answered(_, errand @ Errand { wish: Wish::Pay(signed), .. }, Done::Pay(payment)) = seen else {
            return Ok(());
        };
        if let Payment::Invalid(why) = payment {
            let is_invalid = signed.clone().verify(fixtures::NETWORK, &Zip215).is_err();
            return ensure(is_invalid, || format!("{errand} is valid, and was called invalid: {why}"));
        }
        let Some(receipt) = payment.receipt() else { return Ok(()) };
        truth.finalize(&receipt.anchor.certified)?;
        let (shown, fate) = (&receipt.settlement, truth.books.fate(&signed.transfer.id()));
        let holds = fate.is_some_and(|fate| fate.is(shown) && fate.outcome == payment.word());
        ensure(holds && receipt.transfer == signed.transfer, || format!("{errand} got {shown:?}; the log has {fate:?}"))
    }
}

fn check_submission(errand: &Errand, signed: &SignedOperation, answer: &Submission, truth: &mut Truth) -> Verdict {
    if let Submission::Invalid(why) = answer {
        let is_valid = malformed(&signed.operation, fixtures::NETWORK).is_none() && Zip215.all_valid(&[signed.check()]);
        return ensure(!is_valid, || format!("{errand} is valid, and was called invalid: {why}"));
    }
    let Some(receipt) = answer.receipt() else { return Ok(()) };
    truth.finalize(&receipt.anchor.certified)?;
    let (shown, due) = (&receipt.settlements, Vec::from_iter(truth.books.legs(signed.operation.id())));
    let holds = shown.len() == due.len() && shown.iter().zip(&due).all(|((shown, _), (_, fate))| fate.is(shown));
    ensure(holds && receipt.operation == signed.operation, || format!("{errand} got {shown:?}; the log has {due:?}"))
}
