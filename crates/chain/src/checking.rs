//! A block as everyone but its leader takes it: whole, and only if executing it gives the header that it claims.

use crate::execution::Execution;
use crate::places::Places;
use crate::{BadBlock, Chain, Effect, Executed};
use protocol::codec::encoded_len;
use protocol::{Block, Entry, Header, Verifier};
use std::sync::Arc;

impl Chain {
    /// S1: executes a block, and checks all of its header. The parent is the tip or any block that descends from it,
    /// inserted or not; but one that ends an epoch gets children only once it is the tip (S8).
    pub fn execute(&self, parent: &Executed, block: Arc<Block>, verifier: &dyn Verifier) -> Result<Executed, BadBlock> {
        self.execute_noting(None, parent, block, verifier).map(|(executed, _)| executed)
    }

    /// As [`Chain::execute`], for an archive.
    pub fn execute_with_effects(
        &self,
        parent: &Executed,
        block: Arc<Block>,
        verifier: &dyn Verifier,
    ) -> Result<(Executed, Vec<Effect>), BadBlock> {
        self.execute_noting(Some(Vec::new()), parent, block, verifier)
    }

    fn execute_noting(
        &self,
        effects: Option<Vec<Effect>>,
        parent: &Executed,
        block: Arc<Block>,
        verifier: &dyn Verifier,
    ) -> Result<(Executed, Vec<Effect>), BadBlock> {
        let Block { header: claimed, body } = &*block;
        let mut execution = Execution::begin(self, parent, claimed.time)?;
        execution.effects = effects;
        agree("parent", claimed.parent, parent.id.hash)?;
        agree("height", claimed.height, execution.height())?;
        if !execution.fits(body.weight(), encoded_len(body)) {
            return Err(BadBlock::TooLarge);
        }
        agree("body", claimed.body, body.hash())?;

        let (vetted, checks) = execution.vet(body)?;
        if !verifier.all_valid(&checks) {
            return Err(BadBlock::BadSignature);
        }
        execution.take_all(&body.entries, Places::of(&body.entries), vetted)?;
        // Only a sending shard with more liars than it tolerates can bring this about.
        if execution.has_overflowed() {
            return Err(BadBlock::Overflow);
        }

        let (header, executed, effects) = execution.finish(body.proposer, claimed.body);
        compare(claimed, header)?;
        Ok((executed.with_block(block), effects))
    }

    /// L3: whether a signature in the block is false, so that no honest leader can have proposed it. The keys that sign
    /// a slice depend on the state before the block. If that is not held, only the payers' signatures are judged.
    pub fn holds_forgery(&self, Block { header, body }: &Block, verifier: &dyn Verifier) -> bool {
        let all = || Some(Execution::begin(self, self.get(&header.parent)?, header.time).ok()?.vet(body).ok()?.1);
        let payers = body.entries.iter().filter_map(Entry::transaction).map(|it| it.check());
        body.hash() == header.body && !verifier.all_valid(&all().unwrap_or_else(|| payers.collect()))
    }
}

fn compare(claimed: &Header, found: Header) -> Result<(), BadBlock> {
    // Field by field only to say what is wrong. The last line is the check.
    let Header { shard, epoch, signers, records, state, links, history, directory_version, successor, .. } = found;
    agree("shard", claimed.shard, shard)?;
    agree("epoch", claimed.epoch, epoch)?;
    agree("signers", claimed.signers, signers)?;
    agree("records", claimed.records, records)?;
    agree("state", claimed.state, state)?;
    agree("links", claimed.links, links)?;
    agree("history", claimed.history, history)?;
    agree("directory_version", claimed.directory_version, directory_version)?;
    agree("dependencies", &claimed.dependencies, &found.dependencies)?;
    agree("successor", claimed.successor, successor)?;
    agree("hash", claimed, &found)
}

fn agree<T: PartialEq>(field: &'static str, claimed: T, found: T) -> Result<(), BadBlock> {
    if claimed == found { Ok(()) } else { Err(BadBlock::Header(field)) }
}
