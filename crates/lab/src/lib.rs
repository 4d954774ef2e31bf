//! The laboratory: it drives real networks, breaks them, and checks every promise against what clients saw.
//!
//! `docs/lab.md` describes its commands and files. Nothing here is linked into `ridgeline`.

mod answers;
pub mod check;
pub mod lie;
pub mod record;
pub mod report;
pub mod run;
pub mod sim;
pub mod workload;
pub mod wrapped;
