//! S5: where a new view starts. Pure, so that everyone who has the same five reports reaches the same block.

use protocol::{BlockId, Certificate, Hash, Height, QUORUM, Report, Verified, View, WEAK_QUORUM};

/// The reports must be for one view, and from distinct validators.
pub fn choose_start(reports: &[Verified<Report>; QUORUM]) -> BlockId {
    let claims = reports.iter().map(|report| &report.claim);
    let highest = claims.clone().max_by_key(|claim| (claim.lock_view, claim.lock.height));
    let mut start = highest.expect("there are five reports").lock;
    let mut backers: Vec<&[Hash]> = claims.filter_map(|claim| tail_after(claim.lock, &claim.tail, start)).collect();
    while let Some(next) = backed_child(&backers) {
        backers = backers.into_iter().filter_map(|tail| tail.strip_prefix(&[next])).collect();
        start = BlockId { height: start.height.next(), hash: next };
    }
    start
}

/// R6: what one validator has of an epoch. Its lock is None while that is the origin.
#[derive(Clone, Copy)]
pub struct Held<'a> {
    pub lock: Option<&'a Certificate>,
    pub tail: &'a [Hash],
}

/// R6: the lock and the tail that a muster leaves.
pub struct Adoption {
    pub lock: Option<Certificate>,
    pub tail: Vec<Hash>,
    /// The last block that is the lock's, or that three list. The rest of the tail is our own.
    pub backed: BlockId,
}

/// R6: as S5, over all seven. Only tails of the highest lock's own view count: old disks could otherwise back a rival
/// from an earlier one.
pub fn choose_adoption(ours: Held, others: &[Held], origin: BlockId, fence: View) -> Adoption {
    let lock_of = |held: &Held| held.lock.map_or((View(0), origin), |lock| (lock.statement.view, lock.block()));
    let all = others.iter().chain([&ours]);
    let highest = all.clone().max_by_key(|held| (lock_of(held).0, lock_of(held).1.height)).expect("there is ours");
    let (view, lock) = lock_of(highest);
    // We have not voted above the fence, so no fast certificate there can need our word.
    let counts = |held: &&Held| lock_of(held).0 == view && view <= fence;
    let mut backers: Vec<_> = all.filter(counts).filter_map(|it| tail_after(lock_of(it).1, it.tail, lock)).collect();
    let mut tail = Vec::new();
    while let Some(next) = backed_child(&backers) {
        backers = backers.into_iter().filter_map(|tail| tail.strip_prefix(&[next])).collect();
        tail.push(next);
    }
    let backed =
        BlockId { height: Height(lock.height.0 + tail.len() as u64), hash: *tail.last().unwrap_or(&lock.hash) };
    // However many have forgotten, we give up no vote of our own that could be part of a fast certificate.
    let own = Some(&ours).filter(counts).and_then(|it| tail_after(lock_of(it).1, it.tail, backed));
    tail.extend(own.unwrap_or_default());
    Adoption { lock: highest.lock.cloned(), tail, backed }
}

/// What a lock and its tail list after `block`, if either lists that block.
fn tail_after(lock: BlockId, tail: &[Hash], block: BlockId) -> Option<&[Hash]> {
    let steps = usize::try_from(block.height.0.checked_sub(lock.height.0)?).ok()?;
    let (before, after) = tail.split_at_checked(steps)?;
    (*before.last().unwrap_or(&lock.hash) == block.hash).then_some(after)
}

/// Three of five is a majority, so there is at most one. Among seven there may be two, but then neither had all votes.
fn backed_child(backers: &[&[Hash]]) -> Option<Hash> {
    let children = backers.iter().filter_map(|tail| tail.first());
    children.clone().find(|&child| children.clone().filter(|&other| other == child).count() >= WEAK_QUORUM).copied()
}
