//! Headers and certificates made to order. Each epoch has keys of its own, so that a mix-up of epochs shows.

use borsh::BorshSerialize;
use protocol::fixtures::{self, START};
use protocol::*;

pub const SHARD: ShardId = ShardId(0);
pub const PEER: ShardId = ShardId(1);
pub const GOVERNANCE: ShardId = ShardId::GOVERNANCE;

pub fn hex(value: &impl BorshSerialize) -> String {
    hex::encode(codec::encode(value))
}

/// A copy of `value` with one thing changed.
pub fn with<T: Clone>(value: &T, change: impl FnOnce(&mut T)) -> T {
    let mut changed = value.clone();
    change(&mut changed);
    changed
}

pub fn genesis() -> Genesis {
    let opening = |total| Opening { accounts: 1, total: Amount(total), root: Hash([0xa0; 32]) };
    Genesis { version: Rules::V4.0, ..fixtures::genesis(vec![opening(u64::MAX - 10_000), opening(10_000)]) }
}

pub fn key(shard: ShardId, epoch: Epoch, seat: Seat) -> SecretKey {
    match epoch {
        Epoch(0) => fixtures::validator_key(shard, seat),
        _ => SecretKey::derived(&format!("shard {shard}, epoch {epoch}"), seat.index() as u64),
    }
}

pub fn committee(shard: ShardId, epoch: u64) -> Committee {
    let mut committee = Committee { epoch: Epoch(epoch), ..fixtures::committee(shard) };
    Seat::all().for_each(|seat| committee.members[seat.index()].key = key(shard, Epoch(epoch), seat).public());
    committee
}

pub fn header(shard: ShardId, epoch: u64, height: u64) -> Header {
    let [parent, body, records, state, links, history] = [1, 2, 3, 4, 5, 6].map(|byte| Hash([byte; 32]));
    let signers = committee(shard, epoch).signers();
    let (epoch, height, time, directory_version, successor) = (Epoch(epoch), Height(height), START, 0, None);
    Header {
        shard,
        epoch,
        signers,
        height,
        parent,
        time,
        body,
        records,
        state,
        links,
        history,
        directory_version,
        dependencies: Vec::new(),
        successor,
    }
}

/// Under the keys of `signers`, whoever's header it is.
pub fn certify_by(signers: &Committee, header: &Header, kind: Kind, seats: &[usize]) -> FinalHeader {
    let statement = Statement { kind, epoch: header.epoch, view: View(2), block: header.id() };
    let digest = statement.digest(&signers.scope);
    let sign = |seat| (seat, key(signers.shard(), signers.epoch, seat).sign(&digest));
    let signatures = seats.iter().copied().map(Seat::new).map(sign).collect();
    FinalHeader { header: header.clone(), certificate: Certificate { statement, signatures } }
}

pub const ALL: &[usize] = &[0, 1, 2, 3, 4, 5, 6];

pub fn certify(header: &Header, kind: Kind, seats: &[usize]) -> FinalHeader {
    certify_by(&committee(header.shard, header.epoch.0), header, kind, seats)
}

pub fn finalize(header: &Header) -> FinalHeader {
    certify(header, Kind::Vote, ALL)
}

pub fn roots() -> StateRoots {
    let [machine, counts, directory, bookkeeping] = [7, 8, 9, 10].map(|byte| Hash([byte; 32]));
    StateRoots { machine, counts, directory, bookkeeping }
}
