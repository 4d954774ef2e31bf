//! A whole network as one folder: making it, knowing whether it fits this machine, and running its processes.
//!
//! Every call blocks, and none minds being made beside a tokio runtime. Nothing here prints: long steps report to a
//! callback.

mod archives;
mod balances;
mod claims;
mod create;
pub mod deploy;
mod derived;
mod endpoints;
mod export;
mod government;
mod group;
mod keys;
mod machine;
mod network;
mod progress;
mod signals;
mod supervisor;
mod survey;
mod tail;

pub use archives::{ArchiveExit, LocalArchive, RunningArchives};
pub use claims::{Carried, Claims, Debt, DebtKind, KeptHistory, StreamPlace};
pub use create::{Accounts, Plan, Tuning};
pub use derived::{Derived, DerivedCard};
pub use endpoints::{Endpoints, private_loopback_host};
pub use export::{Completeness, Cut, DEBTS_FILE, Export, ExportRecords, KeptCut, SHORTFALLS_FILE, ShardEnd};
pub use government::{Government, OperatorKeys, set_policy};
pub use keys::ExportKeys;
pub use machine::{Machine, Size, TooSmall, allow_all_open_files, bytes_under, preflight};
pub use network::{Network, ValidatorId};
pub use progress::{Meter, OnProgress, Progress, Step};
pub use signals::{on_stop_signal, stop_signal};
pub use supervisor::{Exit, Supervisor, node_command};
pub use survey::survey;
pub use tail::{ShardTail, TAIL_FILE, Tail, TailBody, TailEntry};
