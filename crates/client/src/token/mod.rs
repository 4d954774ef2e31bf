//! Q2, Q5: all that a client has seen final, in brief, so that no later read can leave any of it out.

mod credits;
mod word;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use borsh::{BorshDeserialize, BorshSerialize};
use credits::{Credit, Credits};
use protocol::{
    Address, Directory, Floor, Header, Height, OperationReceipt, Outcome, Reading, Receipt, Settlement, ShardId,
    StreamCounts, Time, Verified, codec,
};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

/// Of a token that remembers no credit, and of one that does.
const PREFIX: &str = "seen1.";
const PREFIX_WITH_CREDITS: &str = "seen2.";
/// Q8: so many make a text of under 3,600 characters, which leaves room for the other headers in nginx's 4 KB.
const SHORT_BYTES: usize = 2_690;
/// Q6: a credit whose payee is not known costs every fare a read, so it counts only for this long.
const UNNAMED_FOR: Duration = Duration::from_secs(600);

/// It needs no signature: a false token can only hold up its own holder. It names the payees of its latest credits.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadToken {
    heights: Least<ShardId, Height>,
    /// By shard and peer: how much the shard must have sent to the peer.
    sent: Least<(ShardId, ShardId), u64>,
    /// By shard and peer: how much of the peer's stream the shard must have applied.
    received: Least<(ShardId, ShardId), u64>,
    directory_version: u64,
    /// The text has them after the rest, if there are any.
    #[borsh(skip)]
    credits: Credits,
}

impl ReadToken {
    /// From now on, reads show this transfer's debit and its credit, and the payee's fares wait for the credit.
    pub fn observe_receipt(&mut self, receipt: &Verified<Receipt>) {
        self.observe_causes(receipt.anchor.header());
        self.observe_settlement(&receipt.settlement);
        self.observe_payee(receipt.transfer.payee, &receipt.settlement, receipt.anchor.header().time);
    }

    /// P8: the same for an operation, and each of its legs.
    pub fn observe_operation(&mut self, receipt: &Verified<OperationReceipt>) {
        let (header, mut legs) = (receipt.anchor.header(), receipt.operation.paying_legs());
        for (settlement, _) in &receipt.settlements {
            self.observe_causes(header);
            self.observe_settlement(settlement);
            legs.next().inspect(|leg| self.observe_payee(leg.payee, settlement, header.time));
        }
    }

    /// Q6: remembers whom the credit of a settlement is for. The token must have observed the settlement, or a later one
    /// of the same stream.
    pub fn observe_payee(&mut self, payee: Address, settlement: &Settlement, time: Time) {
        if let Outcome::Paid(route) = settlement.outcome
            && let Some(position) = route.position
        {
            let (from, to) = (settlement.position.shard, route.shard);
            self.credits.add(Credit { payee, from, to, position, time, has_landed: false });
        }
    }

    /// Q6: the token with which to read the payer's balance before its fare is sent, or none if the fare need not wait.
    /// It asks for no credit but the payer's own. Heights are final already, so they wait for no other shard.
    pub fn awaited_by(&self, payer: Address) -> Option<Self> {
        let mut received = Least::default();
        for credit in self.credits.on_the_way_to(payer) {
            received.raise((credit.to, credit.from), credit.position.saturating_add(1));
        }
        (!received.0.is_empty()).then(|| Self { received, ..self.without_counts() })
    }

    /// Q6: whether it has lately seen credits whose payees it does not know, because a text had no room for them.
    pub fn has_unnamed_credits(&self, now: Time) -> bool {
        self.credits.unnamed > Time(0) && now.since(self.credits.unnamed) < UNNAMED_FOR
    }

    /// It waits for no other shard.
    pub(crate) fn without_counts(&self) -> Self {
        Self { heights: self.heights.clone(), directory_version: self.directory_version, ..Self::default() }
    }

    /// A copy that demands as much of this account's fares and of any read, and stays small however many were paid.
    pub fn for_account(&self, account: Address) -> Self {
        Self { credits: self.credits.for_payee(account), ..self.clone() }
    }

    /// Its text, with the payees of up to so many `more` credits. It is too long for an HTTP header, and good for a file.
    pub fn long_text(&self, more: usize) -> String {
        self.text_with(&self.credits.with_overflow(more))
    }

    fn text_with(&self, credits: &[Credit]) -> String {
        if credits.is_empty() {
            format!("{PREFIX}{}", BASE64.encode(codec::encode(self)))
        } else {
            format!("{PREFIX_WITH_CREDITS}{}", BASE64.encode(codec::encode(&(self, credits))))
        }
    }

    /// Its entries are not in order yet.
    fn as_listed(text: &str) -> Result<Self, BadToken> {
        let (prefix, encoded) = text.split_at_checked(PREFIX.len()).ok_or(BadToken)?;
        let bytes = BASE64.decode(encoded).map_err(|_| BadToken)?;
        let decoded = match prefix {
            PREFIX => codec::decode(&bytes),
            PREFIX_WITH_CREDITS => codec::decode(&bytes).map(|(bounds, credits)| Self { credits, ..bounds }),
            _ => return Err(BadToken),
        };
        decoded.map_err(|_| BadToken)
    }

    /// Q6: a balance of the account has included all the credits to it that the token has seen.
    pub(crate) fn mark_landed(&mut self, account: Address) {
        self.credits.mark_landed(account);
    }

    /// What [`Self::observe_receipt`] does for reads, but for [the block's causes](Self::observe_dependencies).
    pub fn observe_settlement(&mut self, settlement: &Settlement) {
        let shard = settlement.position.shard;
        self.heights.raise(shard, settlement.position.height);
        if let Outcome::Paid(credit) = settlement.outcome
            && let Some(position) = credit.position
        {
            self.received.raise((credit.shard, shard), position.saturating_add(1));
        }
    }

    /// A balance may reflect any transfer up to its header. So from now on, reads show the credit of every debit that
    /// the shard had made, and the debit of every credit that it had applied.
    pub fn observe_reading(&mut self, reading: &Verified<Reading>) {
        let header = &reading.at.header;
        self.observe_causes(header);
        self.replace_counts(header.shard, header.height, &reading.counts);
        self.observe_credits(header.shard, header.height, &reading.counts);
        self.observe_debits(header.shard, &reading.counts);
    }

    /// Counts only grow, so a height of `shard` stands for those that it had reached by then.
    pub fn replace_counts(&mut self, shard: ShardId, height: Height, counts: &[StreamCounts]) {
        let reached = |peer: ShardId| counts.get(peer.slot()).copied().unwrap_or_default();
        let before = self.sent.0.len() + self.received.0.len();
        self.sent.0.retain(|&((owner, peer), least)| owner != shard || reached(peer).sent < least);
        self.received.0.retain(|&((owner, peer), least)| owner != shard || reached(peer).received < least);
        if self.sent.0.len() + self.received.0.len() < before {
            self.heights.raise(shard, height);
        }
    }

    /// Q8.
    pub fn is_long(&self) -> bool {
        codec::encoded_len(&(self, self.credits.with_overflow(0))) > SHORT_BYTES
    }

    /// Those of which it demands any counts, the most first.
    pub(crate) fn shards_by_counts(&self) -> Vec<ShardId> {
        let mut demanded = BTreeMap::<_, usize>::new();
        self.sent
            .0
            .iter()
            .chain(&self.received.0)
            .for_each(|&((shard, _), _)| *demanded.entry(shard).or_default() += 1);
        let mut shards = Vec::from_iter(demanded.keys().copied());
        shards.sort_by_key(|shard| Reverse(demanded[shard]));
        shards
    }

    /// From now on, reads show the credits that `shard` had applied at this height and with these counts, and their debits.
    pub fn observe_credits(&mut self, shard: ShardId, height: Height, counts: &[StreamCounts]) {
        self.heights.raise(shard, height);
        for (slot, counts) in counts.iter().enumerate() {
            self.sent.raise((ShardId::from_slot(slot), shard), counts.received);
        }
    }

    /// From now on, reads show the credit of every debit that `shard` had made with these counts.
    pub fn observe_debits(&mut self, shard: ShardId, counts: &[StreamCounts]) {
        for (slot, counts) in counts.iter().enumerate() {
            self.received.raise((ShardId::from_slot(slot), shard), counts.sent);
        }
    }

    /// Adds all that `other` has seen.
    pub fn merge(&mut self, other: &Self) {
        self.heights.merge(&other.heights);
        self.sent.merge(&other.sent);
        self.received.merge(&other.received);
        self.credits.merge(&other.credits);
        self.directory_version = self.directory_version.max(other.directory_version);
    }

    /// Q5: drops all that it says of retired shards, so that it grows only with the shards that sit. A shard retires
    /// after two rounds of flushes, so the directory that retired it implies every bound that is dropped.
    /// It must be governance's own: a ledger shard's copy may be false (G1).
    ///
    /// A read does this to the token that it returns. Merging an older token brings the bounds back, which is harmless.
    pub fn forget_retired(&mut self, directory: &Directory) {
        let mut version = self.directory_version;
        let mut sits = |shard| directory.retirement(shard).inspect(|it| version = version.max(it.version)).is_none();
        self.heights.0.retain(|&(shard, _)| sits(shard));
        self.sent.0.retain(|&((shard, peer), _)| sits(shard) && sits(peer));
        self.received.0.retain(|&((shard, peer), _)| sits(shard) && sits(peer));
        self.directory_version = version;
    }

    /// Whether it claims more than the reading's shard had done. That must be from after the token was made.
    pub fn is_refuted_by(&self, reading: &Verified<Reading>) -> bool {
        let (header, counts) = (&reading.at.header, &reading.counts);
        let received = self.received.0.iter().map(|&((to, from), least)| ((from, to), least));
        let credits = self.credits.with_overflow(0).into_iter().filter(|it| it.from != it.to);
        let credits = credits.map(|it| ((it.from, it.to), it.position.saturating_add(1)));
        let streams = Vec::from_iter(self.sent.0.iter().copied().chain(received).chain(credits));
        let sent_to = |to: ShardId| counts.get(to.slot()).map_or(0, |it| it.sent);
        let mut named = self.shards().chain(streams.iter().flat_map(|&((from, to), _)| [from, to]));
        let is_unheard_of =
            self.directory_version > header.directory_version || named.any(|it| it.slot() >= counts.len());
        self.heights.get(header.shard) > header.height
            || streams.iter().any(|&((from, to), least)| from == header.shard && least > sent_to(to))
            || (header.shard == ShardId::GOVERNANCE && is_unheard_of)
    }

    /// How far `shard` must have come to answer this token's holder.
    pub fn floor(&self, shard: ShardId) -> Floor {
        let mut peers: Vec<_> = self.sent.peers_of(shard).chain(self.received.peers_of(shard)).collect();
        peers.sort_unstable();
        peers.dedup();
        let least =
            |peer| StreamCounts { sent: self.sent.get((shard, peer)), received: self.received.get((shard, peer)) };
        Floor { height: self.heights.get(shard), counts: peers.into_iter().map(|peer| (peer, least(peer))).collect() }
    }

    /// Q5: a verified header follows these in other shards. So no earlier owner's word on a bucket is taken any more.
    pub(crate) fn observe_causes(&mut self, header: &Header) {
        self.observe_dependencies(&header.dependencies, header.directory_version);
    }

    /// Q5, for an archive, which keeps no more than this of a header that it has verified.
    pub fn observe_dependencies(&mut self, dependencies: &[(ShardId, Height)], directory_version: u64) {
        dependencies.iter().for_each(|&(shard, height)| self.heights.raise(shard, height));
        self.directory_version = self.directory_version.max(directory_version);
    }

    pub fn directory_version(&self) -> u64 {
        self.directory_version
    }

    /// Those of which it knows a final height.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.heights.0.iter().map(|&(shard, _)| shard)
    }
}

/// Lower bounds, in order of key, with zeros left out. A list rather than a tree: one process may hold the tokens of
/// millions of riders, and most have a single entry.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Least<K, V>(Vec<(K, V)>);

impl<K, V> Default for Least<K, V> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<K: Copy + Ord, V: Copy + Ord + Default> Least<K, V> {
    fn find(&self, key: K) -> Result<usize, usize> {
        self.0.binary_search_by_key(&key, |&(key, _)| key)
    }

    fn get(&self, key: K) -> V {
        self.find(key).map_or(V::default(), |index| self.0[index].1)
    }

    fn raise(&mut self, key: K, value: V) {
        match self.find(key) {
            Ok(index) => self.0[index].1 = self.0[index].1.max(value),
            Err(_) if value == V::default() => {}
            Err(_) if self.0.is_empty() => self.0 = vec![(key, value)],
            Err(index) => self.0.insert(index, (key, value)),
        }
    }

    fn merge(&mut self, other: &Self) {
        if other.0.is_sorted() {
            return other.0.iter().for_each(|&(key, value)| self.raise(key, value));
        }
        // A stranger's may be in any order, and inserting each in its place would take quadratic time.
        let mut sorted = other.clone();
        sorted.0.sort_unstable();
        self.merge(&sorted);
    }
}

impl Least<(ShardId, ShardId), u64> {
    fn peers_of(&self, shard: ShardId) -> impl Iterator<Item = ShardId> {
        let from = self.0.partition_point(|&((owner, _), _)| owner < shard);
        self.0[from..].iter().map_while(move |&((owner, peer), _)| (owner == shard).then_some(peer))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "not a read token, or only part of one: those start with `{PREFIX}` or `{PREFIX_WITH_CREDITS}`. Copy it again from its source"
)]
pub struct BadToken;

impl fmt::Display for ReadToken {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.long_text(0))
    }
}

impl std::str::FromStr for ReadToken {
    type Err = BadToken;

    fn from_str(text: &str) -> Result<Self, BadToken> {
        // Merging puts the entries in order, whatever order they came in.
        let mut token = Self::default();
        token.merge(&Self::as_listed(text)?);
        Ok(token)
    }
}

impl serde::Serialize for ReadToken {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> serde::Deserialize<'de> for ReadToken {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <String as serde::Deserialize>::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}
