//! Real runs: the lab's binary, validator processes, sockets and disks. Nothing here asserts how long anything took.

mod apart;
mod cards;
mod commands;
mod faults;
mod floods;
mod full_size;
mod grey;
mod keys;
mod lifecycle;
mod machines;
mod moves;
mod policy;
mod rig;
mod siege;
mod traces;
