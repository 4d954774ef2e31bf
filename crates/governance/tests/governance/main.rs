//! The state machine alone, fed with reports and confirmations by hand. Whole networks are in the client's tests.

mod archives;
mod bench;
mod calling_off;
mod challenges;
mod largest;
mod old_stalls;
mod placing;
mod policy;
mod rescue;
mod settling;
mod vectors;
