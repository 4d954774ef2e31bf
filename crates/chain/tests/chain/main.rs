//! Real chains with real signatures, driven as a validator would drive them.

mod absences;
mod authorizations;
mod authorized_moves;
mod backlog;
mod blocks;
mod branches;
mod clocks;
mod departures;
mod epochs;
mod fingerprints;
mod forgeries;
mod handovers;
mod heap;
mod marks;
mod memory;
mod model;
mod network;
mod sealing;
mod skimming;
mod snapshots;
mod streams;
mod thieves;
mod upgrades;
