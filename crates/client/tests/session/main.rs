//! A session against validators that are played by hand, honestly and otherwise.

mod ahead;
mod ballots;
mod following;
mod forge;
mod hedging;
mod limits;
mod load;
mod moves;
mod noise;
mod reads;
mod receipts;
mod saved;
mod shedding;
mod stage;
mod superseded;
mod top_ups;
