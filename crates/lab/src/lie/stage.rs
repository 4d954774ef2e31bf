//! What every tactic has to work with.

use super::Memory;
use chain::Chain;
use fastrand::Rng;
use protocol::wire::{ConsensusMessage, Leadership, PeerMessage, Proposal, Reply};
use protocol::{Block, Committee, Kind, Moment, Now, PublicKey, SecretKey, SignedStatement, Statement, Time};
use std::sync::Arc;
use std::time::Duration;
use validator::{ClientId, Core, Input, Output, Validator};

pub struct Stage {
    pub validator: Validator,
    pub key: SecretKey,
    pub accomplices: Vec<PublicKey>,
    pub rng: Rng,
    pub now: Now,
    pub outputs: Vec<Output>,
    pub memory: Memory,
}

impl Stage {
    pub fn new(validator: Validator, key: SecretKey, rng: Rng) -> Self {
        let now = Now { moment: Moment(0), time: Time(0) };
        Self { validator, key, accomplices: Vec::new(), rng, now, outputs: Vec::new(), memory: Memory::default() }
    }

    pub fn chain(&self) -> &Chain {
        self.validator.chain()
    }

    /// A nonce for a needless rejoin. R10: any but its own puts the validator within in doubt, and so silences it for a while.
    pub fn rejoin_nonce(&mut self) -> [u8; 16] {
        let drawn = self.rng.u128(..);
        let own = self.validator.replica().rejoin().filter(|_| !drawn.is_multiple_of(8));
        own.map_or(drawn.to_le_bytes(), |it| it.nonce)
    }

    pub fn committee(&self) -> &Committee {
        self.validator.replica().committee()
    }

    pub fn leadership(&self) -> Leadership {
        self.validator.replica().leadership()
    }

    pub fn leader(&self) -> PublicKey {
        self.committee().key(self.leadership().leader)
    }

    /// Whether it is ourselves or an accomplice.
    pub fn is_ours(&self, key: &PublicKey) -> bool {
        *key == self.key.public() || self.accomplices.contains(key)
    }

    pub fn honest(&self) -> Vec<PublicKey> {
        self.committee().members.iter().map(|member| member.key).filter(|key| !self.is_ours(key)).collect()
    }

    /// So many of the honest members, drawn at random.
    pub fn some_honest(&mut self, count: usize) -> Vec<PublicKey> {
        let mut honest = self.honest();
        self.rng.shuffle(&mut honest);
        honest.truncate(count);
        honest
    }

    pub fn one_in(&mut self, times: u32) -> bool {
        self.rng.u32(..times) == 0
    }

    /// Says whether `due` has come, and if so moves it on by about `period`.
    pub fn every(&mut self, period: Duration, due: &mut Moment) -> bool {
        let is_due = self.now.moment >= *due;
        if is_due {
            *due = self.now.moment + period.mul_f64(0.5 + self.rng.f64());
        }
        is_due
    }

    pub fn sign(&self, statement: Statement) -> SignedStatement {
        statement.sign(&self.committee().scope, &self.key)
    }

    /// Offers `block` on the same occasion as `honest`.
    pub fn propose_instead(&self, honest: &Proposal, block: Arc<Block>) -> Proposal {
        let statement = Statement { kind: Kind::Propose, block: block.header.id(), ..honest.ballot.statement };
        Proposal { ballot: self.sign(statement), block }
    }

    pub fn send(&mut self, to: Vec<PublicKey>, message: PeerMessage) {
        if !to.is_empty() {
            self.outputs.push(Output::Send(to, message));
        }
    }

    pub fn tell(&mut self, to: Vec<PublicKey>, message: ConsensusMessage) {
        self.send(to, PeerMessage::Consensus(message));
    }

    pub fn reply(&mut self, client: ClientId, reply: Reply) {
        self.outputs.push(Output::Reply(client, reply));
    }

    /// Gives the validator inside a message as if a peer had sent it.
    pub fn whisper(&mut self, message: PeerMessage) {
        if let Some(&peer) = self.honest().first() {
            self.validator.handle(Input::Message(peer, message), self.now);
        }
    }
}
