//! How a transfer or an operation ended, where the lab treats both alike.

use crate::record::Answer;
use crate::report::Word;
use client::{Done, Payment, ReadToken, Submission, Unknown};
use protocol::Outcome;

pub fn heard(done: &Done) -> Answer<'_> {
    match done {
        Done::Pay(payment) if let Some(it) = payment.receipt() => Answer::Settled(&it.settlement, &it.anchor),
        Done::Submit(submission) if let Some(receipt) = submission.receipt() => Answer::Operated(receipt),
        Done::Pay(Payment::Invalid(_)) | Done::Submit(Submission::Invalid(_)) => Answer::Invalid,
        _ => Answer::Unknown,
    }
}

pub fn unknown(done: &Done) -> Option<Unknown> {
    if let Done::Pay(Payment::Unknown(why)) | Done::Submit(Submission::Unknown(why)) = done { Some(*why) } else { None }
}

pub fn word(answer: Answer) -> Word {
    match answer.receipt().map(|(settlement, _)| settlement.outcome) {
        Some(Outcome::Paid(_)) => Word::Paid,
        Some(Outcome::Declined) => Word::Declined,
        Some(Outcome::Expired) => Word::Expired,
        Some(Outcome::Done) => Word::Done,
        Some(Outcome::Denied(_)) => Word::Denied,
        None if matches!(answer, Answer::Invalid) => Word::Invalid,
        None => Word::Unknown,
    }
}

/// Shows the token the receipt, if there is one.
pub fn observe(token: &mut ReadToken, done: &Done) {
    match done {
        Done::Pay(payment) if let Some(receipt) = payment.receipt() => token.observe_receipt(receipt),
        Done::Submit(submission) if let Some(receipt) = submission.receipt() => token.observe_operation(receipt),
        _ => {}
    }
}
