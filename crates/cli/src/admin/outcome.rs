//! What becomes of a command once it is sent, however this process ends.

use super::{Admin, access, decisions};
use crate::saving::save_new;
use crate::terminal::Code;
use anyhow::Result;
use client::CommandError;
use governance::{Act, Decision};
use protocol::SignedCommand;
use serde_json::json;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Instant;

impl Admin<'_> {
    /// It is on disk for as long as its fate is unknown: given anew after it had been decided, it would be carried out twice.
    pub(super) async fn have_decided(&self, signed: SignedCommand, no_wait: bool) -> Result<Code> {
        let mut stop = pin!(fleet::stop_signal()?);
        let file = self.network.dir().join(format!("command-{:.16}.json", signed.command.id()));
        let was_saved = file.exists();
        let saved = if was_saved { Ok(()) } else { save_new(&file, &signed) };
        let answer = tokio::select! {
            answer = self.client.command(signed.clone(), self.patience()) => Some(answer),
            () = &mut stop => None,
        };
        let why = match answer {
            Some(Err(CommandError::Unknown(why))) => why.to_string(),
            None => "it was interrupted after the command was sent".into(),
            Some(Ok(decision)) => {
                let _ = (!was_saved).then(|| std::fs::remove_file(&file));
                return Ok(self.conclude(&decision, no_wait, stop).await);
            }
            Some(Err(CommandError::Bad(why))) => {
                let _ = (!was_saved).then(|| std::fs::remove_file(&file));
                return Ok(self.turn_down(why));
            }
        };
        let saved = saved.inspect_err(|why| self.terminal.warn(format!("{why:#}")));
        Ok(self.leave_unknown(why, saved.is_ok().then_some(file).as_slice(), &signed))
    }

    pub(super) fn leave_unknown(&self, why: String, files: &[PathBuf], signed: &SignedCommand) -> Code {
        let Some(file) = files.first() else {
            let expiry = decisions::date(signed.command.expiry);
            self.terminal.result(
                json!({ "event": "unknown", "reason": why, "file": null, "expiry": expiry }),
                format!(
                    "unknown: {why}. It may yet be decided, and could not be saved. Give it anew only if `ridgeline admin \
                     decisions` does not list it after {expiry}."
                ),
            );
            return Code::Unknown;
        };
        let again = format!(
            "ridgeline admin submit {} --dir {}",
            Vec::from_iter(files.iter().map(input::shell_word)).join(" "),
            input::shell_word(self.network.dir())
        );
        self.terminal.result(
            json!({ "event": "unknown", "reason": why, "file": file.to_string_lossy() }),
            format!("unknown: {why}. It may yet be decided, so do not give it anew. To find out:\n  {again}"),
        );
        Code::Unknown
    }

    pub(super) async fn conclude(&self, decision: &Decision, no_wait: bool, stop: impl Future<Output = ()>) -> Code {
        let number = decision.number;
        self.note_decision(number);
        if let Err(why) = &decision.outcome {
            return self.refuse(format!("{why} (decision {number})"));
        }
        let json = json!({ "event": "decided", "decision": decisions::Entry::of(decision) });
        self.terminal.result(json, decisions::Entry::of(decision).outline());
        if !no_wait {
            let (began, mut stop) = (Instant::now(), pin!(stop));
            let unfinished = || self.leave_unfinished(&format!("decision {number} was made, so do not give it anew"));
            let followed = tokio::select! { state = self.follow(Some(number)) => state, () = &mut stop => None };
            let Some(state) = followed else {
                return unfinished();
            };
            let is_overtaken =
                decision.outcome.iter().flatten().any(|it| *it == Act::SetSuspended(!state.is_suspended()));
            if state.is_called_off(number) || is_overtaken {
                let words = format!(
                    "Decision {number} was called off before all of it was done, or has been undone. `ridgeline admin decisions` says why, \
                     and `ridgeline status` how things stand."
                );
                self.terminal.result(json!({ "event": "called-off", "decision": number }), words);
                return Code::Failed;
            }
            if access::may_take_rights(decision) {
                let confirmed =
                    tokio::select! { it = self.confirm_rights(&state) => it, () = stop => Err(unfinished()) };
                let sets_operators = decision.outcome.iter().flatten().any(|it| matches!(it, Act::SetOperators(_)));
                if let Err(code) =
                    confirmed.and_then(|()| if sets_operators { self.confirm_operators(&state) } else { Ok(()) })
                {
                    return code;
                }
            }
            let seconds = began.elapsed().as_secs_f64();
            let json = json!({ "event": "done", "decision": number, "seconds": seconds });
            self.terminal.result(json, format!("Nothing of decision {number} is left to do, after {seconds:.1} s."));
        }
        Code::Done
    }
}
