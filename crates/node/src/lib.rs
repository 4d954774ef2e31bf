//! The thin shell that makes a [`validator::Validator`] a process. It decides nothing.
//!
//! A validator's folder holds `node.toml`, `validator.key` and `data/`. [`create`] makes one, and [`run`] runs it on
//! as few threads as it can (N2):
//!
//! | Thread | Module | Work |
//! |---|---|---|
//! | the caller's | `shell`, `sockets`, `writer` | the links, the validator, its timer, and one synced write a turn |
//! | `sync`, once needed | `syncer` | that write, while syncs are slow |
//! | `sockets`, only with four `verify-N` or more | `sockets::thread` | the links, TLS, encoding and decoding |
//! | `chores`, once needed, at a low priority | `chores` | snapshots, the next segment, reads of the log |
//! | `verify-N`, only if the config asks for them | `verifier` | large batches of signatures |
//! | `load-N`, only while a large state is loaded | `loader` | decoding and hashing |
//! | `monitor`, only if the config asks for it | `watch` | metrics, health and readiness |

mod acquaintances;
#[allow(unsafe_code)]
mod allocator;
mod backup;
mod backup_replay;
mod backup_votes;
mod bookmark;
mod breather;
mod changes;
mod chores;
mod clock;
mod config;
pub mod contacts;
mod error;
mod events;
mod floor_links;
mod folder;
#[cfg(target_os = "linux")]
mod huge_pages;
pub mod key_file;
mod loader;
mod process;
mod recovery;
mod rereader;
mod run_queue;
mod shell;
mod sockets;
mod syncer;
mod verifier;
mod vouching;
mod watch;
mod writer;

pub use allocator::Allocator;
pub use backup::{Backup, back_up, restore};
pub use backup_replay::{ReplayStart, replay_backup};
pub use backup_votes::{Voted, Votes};
pub use bookmark::{Age, Bookmark, LogEnd, MEMORY_VARIABLE, bookmark_path};
pub use changes::{ChangeFiles, save_changes};
pub use config::NodeConfig;
pub use error::Error;
pub use folder::{
    CONFIG_FILE, DATA_FOLDER, KEY_FILE, RETIRED_FILE, create, is_running, read_genesis, read_json, require_network,
};
pub use huge_pages::put_code_in_huge_pages;
pub use loader::Loader;
pub use monitor::{flush_log, log_to_stderr};
pub use process::{Options, run, run_with};
pub use recovery::{Recovered, format, recover};
pub use rereader::Unread;
pub use shell::Waker;
pub use store::Config as StoreConfig;
pub use syncer::{SLOW_SYNC, STUCK_SYNC, SyncTimes};
pub use validator::Config as ValidatorConfig;
pub use verifier::choose_verifier;
pub use vouching::{Word, vouch};
