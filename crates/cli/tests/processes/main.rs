//! Tests against real `ridgeline` processes, with their sockets, TLS and disk syncs.
//!
//! Nothing here is timed: every wait is for a condition, with a deadline that a loaded machine can meet.

mod accountant;
mod admin;
mod archive_damage;
mod archive_routes;
mod archives;
mod backups;
mod bad_input;
mod books;
mod commands;
mod contacts;
mod crashes;
mod databases;
mod deploying;
mod disks;
mod example_gate;
mod full_disks;
mod gateway;
mod gateway_threads;
mod history;
mod hostile_peers;
mod monitoring;
mod near_misses;
mod old_keys_at_the_gate;
mod paying_once;
mod privacy;
mod questions;
mod read_tokens;
mod reboots;
mod retirements;
mod rig;
mod roles;
mod rollbacks;
mod rolling;
mod saved_files;
mod service;
mod shards;
mod shell;
mod stored;
mod tokens;
mod top_ups;
mod two_archives;
mod up;
mod versions;
mod waits;
