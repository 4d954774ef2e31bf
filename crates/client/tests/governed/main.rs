//! Whole networks in memory: real validators, governance among them, and a real session that pays and reads throughout.

mod attesting;
mod checkpoints;
mod commands;
mod departed;
mod detours;
mod forged_successions;
mod gate;
mod hearsay;
mod history;
mod long_life;
mod many_keys;
mod moves;
mod network;
mod newcomers;
mod old_keys;
mod policy;
mod reads;
mod rejoins;
mod rescue;
mod seats;
mod setting_aside;
mod shards;
mod sleepers;
mod standstills;
mod stolen_keys;
mod top_ups;
