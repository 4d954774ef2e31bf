//! The archive against chains that the tests drive block by block, and against real databases of both kinds.

mod answers;
mod checked_lists;
mod checksums;
mod clocks;
mod damage;
mod denials;
mod edges;
mod encryption;
mod files;
mod folders;
mod gaps;
mod hard_cases;
mod interruptions;
mod large_accounts;
mod migrations;
mod misdated;
mod model;
mod operations;
mod partitions;
mod restoring;
mod retirements;
mod salvage;
mod sessions;
mod totals;
mod world;
mod writing;
