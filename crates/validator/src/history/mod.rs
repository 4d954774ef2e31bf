//! N3: keeps blocks for the archives. No fare waits for any of it.

pub mod backfill;
pub mod base;
pub mod reports;
pub mod retention;
