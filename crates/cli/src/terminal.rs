//! What a command tells whoever ran it: results on standard output, progress and warnings on standard error, and an
//! exit code. A closed pipe is ignored, so that it can never turn a paid fare into a failure.

use anyhow::Context;
use client::ErrorCode;
use indicatif::{ProgressBar, ProgressStyle};
use protocol::Outcome;
use serde::Serialize;
use std::fmt::Display;
use std::io::{ErrorKind, IsTerminal, Write, stderr, stdout};
use std::process::ExitCode;
use std::sync::{Mutex, OnceLock};

/// M4's outcomes never share a code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Code {
    Done = 0,
    Failed = 1,
    Usage = 2,
    Declined = 3,
    Expired = 4,
    Invalid = 5,
    Unknown = 6,
    Unwell = 7,
    Refused = 8,
    NotFound = 9,
    NotCarriedOver = 10,
    StartAgain = 11,
}

impl From<Outcome> for Code {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Paid(_) | Outcome::Done => Self::Done,
            Outcome::Declined | Outcome::Denied(_) => Self::Declined,
            Outcome::Expired => Self::Expired,
        }
    }
}

impl From<Code> for ExitCode {
    fn from(code: Code) -> Self {
        Self::from(code as u8)
    }
}

pub struct Terminal {
    json: bool,
    step: Mutex<Option<(String, ProgressBar)>>,
    /// Why a result could not be printed.
    loss: OnceLock<String>,
}

impl Terminal {
    pub fn new(json: bool) -> Self {
        Self { json, step: Mutex::default(), loss: OnceLock::new() }
    }

    pub fn is_json(&self) -> bool {
        self.json
    }

    /// The same result, for a program and for a person.
    pub fn result(&self, json: impl Serialize, text: impl Display) {
        if let Err(why) = self.answer(json, text) {
            self.warn(format!("{why:#}"));
            self.loss.get_or_init(|| format!("{why:#}"));
        }
    }

    /// For a command that is run for what it prints. It has not succeeded if some of that was lost.
    pub fn delivered(&self, code: Code) -> anyhow::Result<Code> {
        self.loss.get().filter(|_| code == Code::Done).map_or(Ok(code), |why| Err(anyhow::anyhow!("{why}")))
    }

    /// A result that is what the command was run for, so that it has failed if that is lost, as on a full disk.
    pub fn answer(&self, json: impl Serialize, text: impl Display) -> anyhow::Result<Code> {
        match self.stream(json, text) {
            Err(why) if why.kind() != ErrorKind::BrokenPipe => Err(why).context("cannot print the result"),
            _ => Ok(Code::Done),
        }
    }

    /// One of many results. It fails once nobody reads them.
    pub fn stream(&self, json: impl Serialize, text: impl Display) -> std::io::Result<()> {
        self.end_step();
        let line = if self.json { serde_json::to_string(&json).expect("results are JSON") } else { harmless(text) };
        writeln!(stdout(), "{line}")
    }

    /// A result that a person has had in another way.
    pub fn for_programs(&self, json: impl Serialize) {
        if self.json {
            self.result(json, "");
        }
    }

    pub fn warn(&self, text: impl Display) {
        self.end_step();
        let _ = writeln!(stderr(), "warning: {}", harmless(text));
    }

    pub fn error(&self, code: ErrorCode, text: &str) {
        if self.json {
            return self.for_programs(serde_json::json!({ "error": text, "code": code }));
        }
        self.end_step();
        let _ = writeln!(stderr(), "error: {}", harmless(text));
    }

    /// A bar on a terminal; elsewhere, a line as each step begins.
    pub fn progress(&self, step: impl Display, done: u64, total: u64) {
        if self.json {
            return;
        }
        let name = harmless(step);
        let mut current = self.step.lock().expect("drawing does not panic");
        if current.as_ref().is_none_or(|(shown, _)| *shown != name) {
            current.take().inspect(|(_, bar)| bar.abandon());
            if !stderr().is_terminal() {
                let _ = writeln!(stderr(), "{name}...");
            }
            let style = ProgressStyle::with_template("{msg:20} {bar:32} {human_pos}/{human_len}  {elapsed}");
            let bar = ProgressBar::new(total).with_style(style.expect("a fixed template")).with_message(name.clone());
            *current = Some((name, bar));
        }
        current.as_ref().inspect(|(_, bar)| {
            bar.update(|state| {
                state.set_len(total);
                state.set_pos(done);
            })
        });
    }

    pub fn fleet_progress(&self) -> impl Fn(fleet::Progress) + Sync {
        |fleet::Progress { step, done, total }| match step {
            fleet::Step::LeavingOutEmptyAccounts => {
                self.warn(format!("{step}: {}. The first credit to each creates it", grouped(total)))
            }
            _ => self.progress(step, done, total),
        }
    }

    fn end_step(&self) {
        self.step.lock().expect("drawing does not panic").take().inspect(|(_, bar)| bar.abandon());
    }
}

/// Files and governance's records hold text that strangers chose. None of it may steer the terminal.
fn harmless(text: impl Display) -> String {
    let turns_text = |it| matches!(it, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    let steers = |it: char| (it.is_control() && it != '\n' && it != '\t') || turns_text(it);
    // A statement's lines end as those of any CSV.
    text.to_string().split("\r\n").map(|line| line.replace(steers, "\u{fffd}")).collect::<Vec<_>>().join("\r\n")
}

/// 1234567 as 1,234,567.
pub fn grouped(number: impl Into<u128>) -> String {
    match number.into() {
        small @ 0..1000 => small.to_string(),
        large => format!("{},{:03}", grouped(large / 1000), large % 1000),
    }
}
