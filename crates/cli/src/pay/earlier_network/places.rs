//! D5: where each payment of a --state folder was debited, and where its credits were sent. After a recovery, that tells its
//! credit from an equal one of another payer's.

use crate::gate::Gate;
use crate::receipt::Described;
use protocol::{CreditRoute, Outcome, Position, TransferId, Verified, codec};
use std::fs;
use std::path::PathBuf;

pub(super) const FOLDER: &str = "places";

/// With a route for each paying leg.
pub type Places = (Position, Vec<CreditRoute>);

pub fn routes(outcomes: impl IntoIterator<Item = Outcome>) -> Vec<CreditRoute> {
    outcomes.into_iter().filter_map(|it| if let Outcome::Paid(route) = it { Some(route) } else { None }).collect()
}

/// It is not synced, and a failure is ignored: without the file, `reconcile` only has more to ask.
pub fn note<R: Described>(gate: &Gate, receipt: &Verified<R>) {
    let (settlement, routes) = (R::settled(receipt), routes(receipt.payments().into_iter().map(|it| it.2)));
    let (file, id) = (file(gate, settlement.id), settlement.id);
    if !routes.is_empty() {
        let bytes = codec::encode(&(id, settlement.position, routes));
        drop(fs::create_dir_all(file.with_file_name("")).and_then(|()| fs::write(file, bytes)));
    }
}

pub fn of(gate: &Gate, id: TransferId) -> Option<Places> {
    let (named, position, routes): (TransferId, _, _) = codec::decode(&fs::read(file(gate, id)).ok()?).ok()?;
    (named == id).then_some((position, routes))
}

fn file(gate: &Gate, id: TransferId) -> PathBuf {
    gate.paid_folder().with_file_name(FOLDER).join(id.to_string())
}
