//! I1: what a command says when the ledger has not paid, because the same was paid before or may have been.

use super::once::ADVICE;
use super::sending::{Sender, Shown};
use crate::saving::save_new;
use crate::terminal::Code;
use anyhow::{Context, Result};
use archive::{Absence, patiently};
use client::{ErrorCode, SavedReceipt};
use protocol::{Address, TransferId};
use serde_json::json;
use std::path::Path;

/// I7: what a repeat names if the owner has written its key from the books.
pub const UNKNOWN_ID: TransferId = TransferId([0; 32]);

impl Sender<'_> {
    /// For a key that its caller chose, which can only be meant as the same payment.
    pub(super) fn repeated(&self, first: TransferId) -> Code {
        if first == UNKNOWN_ID {
            let text = "repeated: the account's owner has reconciled this idempotency key as paid. There is no receipt";
            self.terminal.result(json!({ "outcome": "repeated", "id": null, "first": null }), text);
            return Code::Done;
        }
        if let Some(path) = self.file_for_receipt_of(first)
            && let Err(why) = self.save_receipt_of(first, path)
        {
            let lookup = format!("{} --receipt {}", self.lookup_command(first), input::shell_word(path));
            self.terminal.warn(format!("the first payment's receipt is not saved: {why:#}.\nTo get it:\n  {lookup}"));
        }
        let text = match self.shown {
            Shown::Receipt => {
                format!("repeated: {first} has succeeded under this idempotency key, so nothing more was paid")
            }
            _ => first.to_string(),
        };
        self.terminal.result(json!({ "outcome": "repeated", "id": first, "first": first }), text);
        Code::Done
    }

    fn save_receipt_of(&self, first: TransferId, path: &Path) -> Result<()> {
        let (archive, token) = (self.archive.as_ref().context("there is no archive")?, self.gate.token()?);
        let found =
            patiently(self.gate.patience, || archive.operation(first, Absence::AsOf(Default::default()), &token))?;
        let (receipt, committees) = archive.operation_receipt(&found.context("the archive does not have it")?)?;
        save_new(path, &SavedReceipt::whole(&receipt, &committees))
    }

    /// For an order that is known by its reference. It may be meant as a new payment, and exit code 0 would say that one was made.
    pub(super) fn paid_before(&self, witness: &str, account: Address, first: Option<TransferId>) -> Code {
        let first = first.filter(|&it| it != UNKNOWN_ID);
        let (by, search) = match first {
            Some(first) => (format!(", by {first}"), self.lookup_command(first)),
            None => (String::new(), format!("ridgeline history {account} {}", self.options())),
        };
        let text = format!(
            "the {witness} shows that this order was paid before{by}, and it is not paid again.\nTo see that payment:\n  \
             {search}\n{ADVICE}"
        );
        self.duplicate(&text, first)
    }

    pub(super) fn duplicate(&self, text: &str, first: Option<TransferId>) -> Code {
        if self.terminal.is_json() {
            self.terminal.for_programs(json!({ "error": text, "code": ErrorCode::Other, "first": first }));
        } else {
            self.terminal.error(ErrorCode::Other, text);
        }
        Code::Failed
    }

    /// The exit code of `declined` would tell a script that the order is unpaid.
    pub(super) fn in_doubt(&self, more: &str) -> Code {
        let archive =
            if self.gate.genesis().continues.is_empty() { "name a whole archive with --database, or " } else { "" };
        let text = format!(
            "this may have been paid before, and the ledger cannot tell.{more} This run has paid nothing.\nTo go on, \
             {archive}have the account's owner run `ridgeline reconcile`.\nUnder a hold or a mandate, the owner's word \
             proves no payment. If your own books show this unpaid, capture it with no key, or use `ridgeline collect`"
        );
        self.terminal.error(ErrorCode::Gap, &text);
        Code::Failed
    }

    pub(super) fn not_captured(&self, why: &archive::Error) -> Code {
        let text = format!(
            "an older program may have captured this under another hold, and the archive cannot tell: {why}. This run has \
             paid nothing, and the hold keeps the money.\nRun it again when the archive answers, or name another with \
             --database. If your own books show it unpaid, give it an --idempotency-key"
        );
        self.terminal.error(ErrorCode::Gap, &text);
        Code::Failed
    }

    /// For a resend, which has no key to ask with.
    pub(super) fn refused(&self) -> Code {
        let text = "the ledger has refused this, since its order was paid before, or may have been. It moved no money.\nTo \
                    learn which, run the order again";
        self.terminal.error(ErrorCode::Gap, text);
        Code::Failed
    }

    fn lookup_command(&self, id: TransferId) -> String {
        format!("ridgeline lookup {id} {}", self.options())
    }

    fn options(&self) -> String {
        self.gate.as_options() + &self.database.as_option()
    }
}
