use crate::calendar::show;
use client::ErrorCode;
use protocol::{Height, ShardId, Time, TransferId};
use std::time::{Duration, Instant};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The answer may be in blocks that the archive does not have yet.
    #[error("the archive is behind: it has shard {shard} up to {}. Ask again shortly", show(*time))]
    Behind { shard: ShardId, time: Time },
    /// M3: the transfer has not run, and could only if the shard's clocks were set back. That will change with time.
    #[error(
        "this transfer has not been executed, but shard {0} does not refuse it for good yet. After an outage or a late \
         start, that takes longer by as much time as the shard missed. Ask again later"
    )]
    StillOpen(ShardId),
    /// Without their word, the archive cannot know whether it is behind.
    #[error(
        "the archive does not have this transfer, but may be behind: fewer than five validators of shard {0}, as it knows \
         them, have said how far they are. Ask again shortly, or give the transfer's expiry"
    )]
    Unheard(ShardId),
    /// The answer may be in blocks that the archive will never have.
    #[error("the archive cannot tell: it lacks shard {shard} from {} to {}", show(*from), show(*until))]
    Gap { shard: ShardId, from: Time, until: Time },
    /// D8: this network has not executed it, as certainly as was asked. One that it continues may have.
    #[error(
        "the archive cannot tell: this network has not executed it, but opened only at {}, and one that it continues may \
         have. Ask an archive of that one",
        show(*opened)
    )]
    Predates { opened: Time },
    #[error("the archive cannot tell: it no longer keeps the history from before {}", show(*before))]
    Deleted { before: Time },
    #[error(
        "that cursor is too old: the archive no longer keeps the history from before {}. To go on without that, follow an \
         account from that time, or accept gaps for one page of all events",
        show(*before)
    )]
    OldCursor { before: Time },
    #[error("there is no statement of that day: {0}")]
    NoSuchDay(String),
    #[error("that cursor is another network's. Begin anew from `start`")]
    OtherNetworksCursor,
    #[error("{0} is an operation, and not a plain transfer")]
    IsOperation(TransferId),
    #[error("{0} is a plain transfer, and not an operation")]
    IsTransfer(TransferId),
    #[error("the references fall into more than {0} groups. Ask for fewer days, a longer prefix or another delimiter")]
    TooManyPrefixes(usize),
    #[error("the archive has failed: {0}")]
    Database(String),
    #[error("too many questions wait for the archive. Ask again shortly")]
    Busy,
    #[error("cannot use this archive: {0}")]
    Unfit(String),
    /// What was read does not add up.
    #[error("the archive's index is damaged: {0}. `ridgeline archive --reindex` makes it again")]
    Damaged(String),
    /// Its files are not as they were written.
    #[error("the archive's index is damaged: {0}. `ridgeline archive` makes it again from the record")]
    Corrupt(String),
    #[error("cannot use the archive's file {}: {why}. If it is damaged or lost, {}", path.display(), remedy_for(path))]
    File { path: std::path::PathBuf, why: String },
    /// A disk or a store, which may do better at the next try.
    #[error("the archive's storage has failed: {0}")]
    Storage(String),
    /// It was restored from a backup, or is another archive's.
    #[error("the archive's record no longer has what was read from it")]
    Replaced,
    /// An older copy was put back.
    #[error("the index no longer has all of shard {0} that was written to it")]
    Rewound(ShardId),
    /// One validator's answer. Another's may do.
    #[error("the blocks do not verify: {0}")]
    Forged(protocol::Invalid),
    #[error("block {height} of shard {shard} is final, and this build cannot execute it: {why}. Is it out of date?")]
    Diverged { shard: ShardId, height: Height, why: String },
    #[error(
        "block {height} of shard {shard} is final, and holds a forged signature. More than two of that shard's \
         validators lie: stop trusting it, and keep their logs as evidence"
    )]
    ForgeryIsFinal { shard: ShardId, height: Height },
    #[error("{0}")]
    Setup(String),
}

/// The words are the same over a link, which has no other sign of it.
const REBUILDING: &str = "its index is being made again from its record";

fn remedy_for(file: &std::path::Path) -> &'static str {
    let is_derived = file.extension().is_some_and(|it| it == "parquet");
    if is_derived { "`ridgeline archive --reindex` makes it again" } else { "put it back from a backup" }
}

impl Error {
    pub(crate) fn rebuilding() -> Self {
        Self::Database(REBUILDING.into())
    }

    /// Whether it answers once its index has been made again, which may take hours.
    pub fn is_rebuilding(&self) -> bool {
        matches!(self, Self::Database(why) if why.contains(REBUILDING))
    }

    pub fn code(&self) -> ErrorCode {
        match self {
            Self::Behind { .. } | Self::StillOpen(_) | Self::Unheard(_) => ErrorCode::Behind,
            Self::NoSuchDay(_) | Self::TooManyPrefixes(_) | Self::IsOperation(_) | Self::IsTransfer(_) => {
                ErrorCode::Malformed
            }
            Self::OtherNetworksCursor => ErrorCode::Malformed,
            Self::Predates { .. } => ErrorCode::Gap,
            _ if self.lacks_history() => ErrorCode::Gap,
            Self::Busy => ErrorCode::Busy,
            _ => ErrorCode::ArchiveDown,
        }
    }

    /// Whether the answer may be in blocks of this network that the archive will never have.
    pub fn lacks_history(&self) -> bool {
        matches!(self, Self::Gap { .. } | Self::Deleted { .. } | Self::OldCursor { .. })
    }

    /// Whether the same question may get an answer later.
    pub fn is_too_soon(&self) -> bool {
        matches!(self, Self::Behind { .. } | Self::StillOpen(_) | Self::Unheard(_))
    }
}

/// Before a question that came too soon is put again. An archive that is well writes four times a second, so most waits are short.
pub fn pause_after(waited: Duration) -> Duration {
    (waited / 4).clamp(Duration::from_millis(20), Duration::from_millis(200))
}

impl From<protocol::codec::Malformed> for Error {
    fn from(malformed: protocol::codec::Malformed) -> Self {
        Self::Damaged(malformed.to_string())
    }
}

/// Asks again while the archive is behind, up to the timeout. That also limits the wait for its index.
pub fn patiently<T>(timeout: Duration, mut question: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
    let started = Instant::now();
    loop {
        match crate::within(timeout.saturating_sub(started.elapsed()), &mut question) {
            Err(why) if why.is_too_soon() && started.elapsed() < timeout => {
                std::thread::sleep(pause_after(started.elapsed()))
            }
            answer => return answer,
        }
    }
}
