//! What a shard proves to others, always under the certificate of its tip.

use crate::Chain;
use crate::memory::BlockResults;
use ledger::Account;
use protocol::merkle::Proof;
use protocol::wire::{MAX_RUN_BYTES, Refusal};
use protocol::{
    Address, Anchor, AttestedHeader, Bulletin, Epoch, FinalHeader, Height, Introduction, MAX_SUCCESSIONS, Reading,
    Settlement, ShardId, Slice, Succession, SuccessionPage, View, codec,
};

impl Chain {
    /// L5, M3: shows that a block is final. Panics unless it is remembered.
    pub fn anchor(&self, height: Height) -> Anchor {
        let (header, tip) = (&self.remembered(height).header, self.tip.id.height);
        let ancestor =
            (height < tip).then(|| (header.clone(), self.memory.history().prove(height.0..height.0 + 1, tip.0)));
        Anchor { certified: self.final_header.clone().expect("a remembered block is final"), ancestor }
    }

    /// Some of a block's records, each with its place under that block's header. Panics unless they are remembered.
    pub fn prove(&self, height: Height, records: &[u32]) -> Vec<(Settlement, Proof)> {
        self.remembered(height).prove(records)
    }

    /// P10: these records of a remembered block, each followed by those of its debit's further legs.
    pub fn with_legs(&self, height: Height, records: &[u32]) -> Vec<u32> {
        self.remembered(height).with_legs(records)
    }

    /// How many records a remembered block has.
    pub fn record_count(&self, height: Height) -> usize {
        self.remembered(height).settlements().count()
    }

    fn remembered(&self, height: Height) -> &BlockResults {
        self.memory.minutes(height).unwrap_or_else(|| panic!("{self:?} does not remember block {height}"))
    }

    /// Q1: the stream counts at the tip, and an account if one is asked for.
    pub fn read(&self, account: Option<&Address>) -> Result<Reading, Refusal> {
        let at = self.final_header.clone().ok_or(Refusal::NotReady)?;
        let prove = |address: &Address| {
            let proof = self.tip.state.machine.ledger().and_then(|ledger| ledger.prove(&Account::new(*address)));
            proof.ok_or_else(|| Refusal::Moved(self.tip.state.duties.route(self.directory(), address.bucket()).shard))
        };
        Ok(Reading { at, roots: self.roots(), counts: self.counts(), account: account.map(prove).transpose()? })
    }

    /// G1: the directory at the tip. None at the genesis.
    pub fn bulletin(&self) -> Option<Bulletin> {
        self.bulletin_with(self.lineage.since(Epoch(0)).to_vec())
    }

    /// The same, for someone who lacks only these.
    pub fn bulletin_with(&self, introductions: Vec<Introduction>) -> Option<Bulletin> {
        Some(Bulletin {
            at: self.final_header.clone()?,
            introductions,
            roots: self.roots(),
            other_books: self.tip.state.other_books(),
            directory: (**self.directory()).clone(),
        })
    }

    /// M5: for a client, the next introductions after an epoch. If they would fit no frame, the warrants are bare: a
    /// client has governance's successions anyway (G1).
    pub fn introductions(&self, known: Epoch, most: usize) -> Vec<Introduction> {
        let next = self.lineage.since(known);
        let next = &next[..next.len().min(most)];
        let fits = codec::encoded_len(next) <= MAX_RUN_BYTES;
        let shown = |introduction: &Introduction| match introduction {
            Introduction::Warrant(warrant) if !fits => Introduction::Warrant(Box::new(warrant.bare())),
            whole => whole.clone(),
        };
        next.iter().map(shown).collect()
    }

    /// X2: as much of the stream to a peer as one slice holds, from a position that is clamped to what is kept, with
    /// our successions after `known` (X5). It may be empty. None at the genesis, for a shard that is no peer, and for
    /// one that needs a [page](Self::succession_page) first. It still lacks the signatures that attest its header.
    pub fn slice(&self, to: ShardId, from: u64, known: Epoch) -> Option<Slice> {
        let streams = Some(&self.tip.state.streams).filter(|_| !self.needs_pages(known))?;
        let peer = streams.peer(to).filter(|_| to != self.shard())?;
        let FinalHeader { header, certificate } = self.final_header.as_ref()?;
        let view = if header.successor.is_some() { View(0) } else { certificate.statement.view };
        let backlog = &self.backlogs[to.slot()];
        let kept = backlog.kept();
        let run = backlog.run_from(from.clamp(kept.start, kept.end));
        Some(Slice {
            successions: self.successions_after(known).cloned().collect(),
            source: AttestedHeader { header: header.clone(), view, signatures: Vec::new(), standby: None },
            link: peer.link.clone(),
            link_proof: streams.prove_link(to),
            entries: backlog.entries().run(run.clone()).cloned().collect(),
            entries_proof: backlog.prove(run),
        })
    }

    /// X5: whether a peer that knows our committee of `known` lacks more successions than a slice holds.
    pub fn needs_pages(&self, known: Epoch) -> bool {
        self.successions_after(known).nth(MAX_SUCCESSIONS).is_some()
    }

    /// X5: the next successions for such a peer.
    pub fn succession_page(&self, known: Epoch) -> SuccessionPage {
        let successions = self.successions_after(known).take(MAX_SUCCESSIONS).cloned().collect();
        SuccessionPage { sender: self.shard(), successions }
    }

    fn successions_after(&self, known: Epoch) -> impl Iterator<Item = &Succession> {
        self.lineage.since(known).iter().filter_map(Introduction::succession)
    }
}
