//! G1 to G4, X6: every shard's chain without its validators, and an input that gives the commands, writes the health
//! reports and decides who gets on. Signatures are taken for good. No block may panic, since all seven would; no fare
//! may run twice; and once all is calm, each bucket has one holder and the money is all there.

use crate::dice::Dice;
use crate::shard::{OPENED, WALLETS};
use chain::{Chain, Rejected};
use protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

const MAX_MOVES: usize = 60;
const MAX_CALM_ROUNDS: usize = 400;
const UNSIGNED: Signature = Signature([0; 64]);

static FOUNDED: LazyLock<BTreeMap<ShardId, Chain>> = LazyLock::new(|| {
    let genesis = crate::shard::genesis();
    let openings =
        OPENED.iter().map(|(chain, file)| (chain.shard(), &file[..])).chain([(ShardId::GOVERNANCE, &[][..])]);
    openings.map(|(shard, file)| (shard, Chain::from_genesis(genesis.clone(), shard, file).unwrap())).collect()
});

static FARES: LazyLock<Vec<SignedTransfer>> = LazyLock::new(|| {
    (0..64).map(|n| fixtures::transfer(n % WALLETS, (n * 7 + 1) % (2 * WALLETS), 20 * n + 1, n)).collect()
});

/// G3: as a validator reports it.
fn unlisted_committee(chain: &Chain, directory: &Directory) -> Option<Box<Seated>> {
    let (committee, proof, listed) = (chain.committee(), chain.final_header()?, directory.committee(chain.shard())?);
    let is_news = listed.epoch < committee.epoch && listed.members != committee.members;
    let (members, seated_by) = (committee.keys(), committee.seated_by);
    (is_news && proof.header.epoch == committee.epoch)
        .then(|| Box::new(Seated { committee: committee.hash(), members, seated_by, proof: proof.clone() }))
}

struct Land<'a> {
    dice: Dice<'a>,
    chains: BTreeMap<ShardId, Chain>,
    time: Time,
    executed: BTreeSet<TransferId>,
    /// A ledger shard that makes no block, and whose validators say so.
    stalled: Option<ShardId>,
}

pub fn play(input: &[u8]) {
    let mut land = Land {
        dice: Dice(input),
        chains: FOUNDED.clone(),
        time: fixtures::START,
        executed: BTreeSet::new(),
        stalled: None,
    };
    for _ in 0..MAX_MOVES {
        if !land.dice.is_spent() {
            land.make_move();
        }
    }
    land.calm_down();
    land.audit();
}

impl Land<'_> {
    fn governance(&self) -> &Chain {
        &self.chains[&ShardId::GOVERNANCE]
    }

    fn directory(&self) -> Arc<Directory> {
        self.governance().directory().clone()
    }

    fn any_shard(&mut self) -> ShardId {
        ShardId::from_slot(self.dice.below(self.chains.len() + 1))
    }

    fn any_key(&mut self) -> PublicKey {
        let keys: Vec<_> = self.directory().validators().map(|member| member.key).collect();
        keys[self.dice.below(keys.len())]
    }

    fn make_move(&mut self) {
        self.time += Duration::from_millis([100, 200, 1000, 4000, 100, 200, 1000, 25_000][self.dice.below(8)]);
        let shard = self.any_shard();
        match self.dice.below(11) {
            0 | 1 => {
                let action = self.action();
                self.command(action);
            }
            2 => {
                let reports = self.reports(Some(shard));
                self.commit(ShardId::GOVERNANCE, reports);
            }
            3 | 4 => self.round(),
            5 => {
                self.stalled = Some(shard).filter(|&it| it != ShardId::GOVERNANCE);
                (0..self.dice.below(4)).for_each(|_| self.wait_a_round());
            }
            6 => self.attest_thinly(shard),
            _ => {
                let heard = self.dice.byte();
                let mut entries = self.slices(shard, |sender| heard >> (sender.slot() % 8) & 1 == 0);
                entries.extend(FARES.iter().skip(self.dice.below(FARES.len())).take(8).cloned().map(Entry::Transfer));
                if let Some(chain) = self.chains.get(&shard).filter(|_| self.dice.one_in(4)) {
                    let (epoch, seat) = (chain.committee().epoch, Seat::new(self.dice.below(SEATS)));
                    entries.push(Entry::Rejoin(Rejoin { epoch, seat, nonce: [0; 16], signature: UNSIGNED }));
                }
                self.commit(shard, entries);
            }
        }
    }

    /// X5: what the shard hears is attested by few, or by a key that is set aside and perhaps its standby.
    fn attest_thinly(&mut self, shard: ShardId) {
        let mut entries = self.slices(shard, |_| true);
        for entry in &mut entries {
            let Entry::Slice(slice) = entry else { continue };
            let swap = self.chains[&slice.sender()].set_aside().filter(|_| self.dice.one_in(2));
            slice.source.standby = swap.map(|it| (it.standby, UNSIGNED));
            let is_preview = slice.previewed().is_some() && self.dice.one_in(2);
            while slice.source.signatures.len() > if is_preview { PREVIEW_QUORUM } else { QUORUM } {
                slice.source.signatures.remove(self.dice.below(slice.source.signatures.len()));
            }
            if is_preview {
                *entry = Entry::Preview(slice.clone());
            }
        }
        self.commit(shard, entries);
    }

    fn action(&mut self) -> Action {
        let (shard, to, key) = (self.any_shard(), self.any_shard(), self.any_key());
        let first = fixtures::address(self.dice.below(WALLETS as usize) as u64).bucket();
        match self.dice.below(19) {
            0 => {
                Action::Move { from: shard, to: self.dice.one_in(2).then_some(to), buckets: self.dice.near(300) as u32 }
            }
            1..4 => Action::MoveRun { run: Run { first, len: self.dice.near(2) as u16 }, to },
            4 => Action::Rebalance,
            5 => Action::CancelMoves,
            6 => Action::AddShard { standbys: Vec::new() },
            7 => Action::Drain { shard },
            8 => Action::Refill { shard },
            9 => Action::Retire { shard },
            10 => Action::RemoveStandby { key },
            11 => Action::SetEndpoint { validator: key, endpoint: "elsewhere.invalid:1".into() },
            12 => Action::GoOnWithout { shard: self.stalled.unwrap_or(shard) },
            13 => Action::Abandon { shard },
            14 | 15 => {
                let (shard, count) = (self.stalled.unwrap_or(shard), WEAK_QUORUM + self.dice.below(2));
                let survivors = self.directory().committee(shard).map(|it| it.keys()[..count].to_vec());
                Action::Rescue { shard, survivors: survivors.unwrap_or_default() }
            }
            _ => Action::Replace { validator: key, standby: self.dice.one_in(2).then(|| self.any_key()) },
        }
    }

    fn command(&mut self, action: Action) {
        let mut signed = SignedCommand::unsigned(self.governance().governance().unwrap().draft(action, Time::NEVER));
        (0..2).for_each(|number| signed.sign(&fixtures::operator_key(number)));
        let mut entries = self.reports(None);
        entries.push(Entry::Command(Box::new(signed)));
        self.commit(ShardId::GOVERNANCE, entries);
    }

    /// All is well, but that the validators of `ailing` say what the input has them say.
    fn reports(&mut self, ailing: Option<ShardId>) -> Vec<Entry> {
        let directory = self.directory();
        let mut figure = |shard| if Some(shard) == ailing { [0, 60_000, u32::MAX][self.dice.below(3)] } else { 0 };
        let ailments: BTreeMap<_, _> =
            directory.shards().map(|shard| (shard, [(); 5].map(|()| figure(shard)))).collect();
        let report = |Member { key, .. }: &Member| {
            let chain = directory.seat_of(key).and_then(|(shard, _)| self.chains.get(&shard));
            let condition = match (directory.seat_of(key), directory.assignment(key)) {
                (Some((shard, _)), _) => {
                    let [stalled_ms, delay_ms, absent_ms, transfers_per_s, hot] = *ailments.get(&shard)?;
                    let stalled_ms = if self.is_down(shard) { 60_000 } else { stalled_ms };
                    let absentee = directory.committee(shard)?.key(Seat::new(6));
                    Condition::Seated(Observations {
                        shard,
                        stalled_ms: (stalled_ms > 0).then_some(stalled_ms),
                        delay_ms,
                        absent_ms: Vec::from_iter((absent_ms > 0).then_some((absentee, absent_ms))),
                        caught: Vec::new(),
                        forgers: Vec::from_iter((hot == u32::MAX).then_some(absentee)),
                        accounts: hot.into(),
                        transfers_per_s,
                        hot: vec![(Bucket::new(1), hot), (Bucket::new(Bucket::COUNT - 1), hot)],
                        silent_ms: Vec::new(),
                        ahead_s: Vec::from_iter(
                            (shard == ShardId::GOVERNANCE && hot > 0).then_some((ShardId(0), [hot as u8; SEATS])),
                        ),
                        archived: Default::default(),
                        holds_unarchived: true,
                        set_aside: chain.and_then(Chain::set_aside).map(Box::new),
                        seated: chain.and_then(|chain| unlisted_committee(chain, &directory)),
                    })
                }
                (None, Some(_)) => Condition::Following { caught_up: true },
                (None, None) => Condition::Spare,
            };
            let health = Health {
                validator: *key,
                process: fixtures::PROCESS,
                time: self.time,
                directory_version: directory.version,
                condition,
                testimony: chain.and_then(|chain| self.testimony(chain)),
                rejoin: None,
            };
            Some(Entry::Health(Box::new(SignedHealth { health, signature: UNSIGNED })))
        };
        directory.validators().filter_map(report).collect()
    }

    /// G5: the number of a halt that has no charter yet.
    fn halt(&self, shard: ShardId) -> Option<u64> {
        let rescues = self.governance().governance().unwrap().rescues();
        rescues.iter().find(|it| it.shard == shard && !it.chartered).map(|it| it.halt)
    }

    fn is_down(&self, shard: ShardId) -> bool {
        self.stalled == Some(shard) || self.halt(shard).is_some()
    }

    fn testimony(&self, chain: &Chain) -> Option<Testimony> {
        let (halt, lock) = (self.halt(chain.shard())?, chain.tip().id());
        let committee = chain.charters_in_force().last().map_or(chain.committee(), |it| &it.committee);
        let (epoch, members) = (committee.epoch, committee.keys());
        Some(Testimony { halt, epoch, members, lock_view: View(0), lock, tail: Vec::new(), ending: None, proof: None })
    }

    fn slices(&self, to: ShardId, is_heard: impl Fn(ShardId) -> bool) -> Vec<Entry> {
        let Some(receiver) = self.chains.get(&to).map(Chain::tip) else { return Vec::new() };
        let slice = |(&sender, chain): (&ShardId, &Chain)| {
            let known = receiver.peer_committee(sender).filter(|_| is_heard(sender))?.epoch;
            let mut slice = chain.slice(to, receiver.counts(sender).received, known)?;
            slice.source.signatures = Seat::all().map(|seat| (seat, UNSIGNED)).collect();
            Some(Entry::Slice(Box::new(slice)))
        };
        self.chains.iter().filter_map(slice).collect()
    }

    /// A block of those entries that it can hold. A follower must come to the same header.
    fn commit(&mut self, shard: ShardId, entries: Vec<Entry>) {
        let runs = !self.directory().is_retired(shard) && !self.is_down(shard);
        let Some(chain) = self.chains.get_mut(&shard).filter(|_| runs) else { return };
        let mut draft = chain.draft(chain.tip(), self.time, Seat::new(0));
        for entry in entries {
            let added = draft.add(entry, &AlreadyChecked);
            assert!(!matches!(added, Err(Rejected::Invalid(Invalid::BadProof))), "a true slice is refused");
        }
        let block = draft.finish().block().unwrap().clone();
        let executed = chain.execute(chain.tip(), block.clone(), &AlreadyChecked).unwrap();
        let own =
            executed.settlements().filter(|it| (it.position.shard, it.position.height) == (shard, block.header.height));
        own.for_each(|settlement| assert!(self.executed.insert(settlement.id), "a fare ran twice"));
        chain.insert(executed);
        let statement =
            Statement { kind: Kind::Vote, epoch: block.header.epoch, view: View(0), block: block.header.id() };
        let certificate = Certificate { statement, signatures: Seat::all().map(|seat| (seat, UNSIGNED)).collect() };
        let signers = chain.charters_in_force().last().map_or(chain.committee(), |it| &it.committee);
        chain.finalize(&certificate.verify(signers, &AlreadyChecked).unwrap());
        self.found_shards();
        self.rescue_shards();
    }

    fn rescue_shards(&mut self) {
        for charter in &self.directory().notices.charters {
            let shard = charter.committee.shard();
            if self.chains.get(&shard).is_some_and(|chain| chain.lacks(charter)) {
                let warrant = self.warrant(|it| it == charter);
                self.chains.get_mut(&shard).unwrap().expect(warrant);
            }
        }
    }

    fn warrant(&self, is_wanted: impl Fn(&Charter) -> bool) -> Verified<Warrant> {
        let warrant = self.governance().bulletin().unwrap().warrant(is_wanted).unwrap();
        Committees::new(self.governance().genesis()).verify_warrant(warrant, &AlreadyChecked).unwrap()
    }

    fn found_shards(&mut self) {
        let is_new = |charter: &Charter| !self.chains.contains_key(&charter.committee.shard());
        if self.directory().notices.charters.iter().any(is_new) {
            let chain = Chain::founded(self.governance().genesis().clone(), self.warrant(is_new));
            self.chains.insert(chain.shard(), chain);
        }
    }

    /// Every shard hears every other.
    fn round(&mut self) {
        for shard in self.chains.keys().copied().collect::<Vec<_>>() {
            let mut entries = self.slices(shard, |_| true);
            entries.extend(if shard == ShardId::GOVERNANCE { self.reports(None) } else { Vec::new() });
            self.commit(shard, entries);
        }
    }

    fn serving(&self) -> impl Iterator<Item = &Chain> {
        self.chains.values().filter(|chain| !self.governance().directory().is_retired(chain.shard()))
    }

    fn wait_a_round(&mut self) {
        self.time += Duration::from_millis(200);
        self.round();
    }

    fn calm_down(&mut self) {
        self.stalled = None;
        for _ in 0..MAX_CALM_ROUNDS {
            self.wait_a_round();
            let state = self.governance().governance().unwrap();
            if state.moves().is_empty()
                && state.seatings().is_empty()
                && state.rescues().is_empty()
                && self.serving().all(|it| it.backlog() == 0)
            {
                return;
            }
        }
        let state = self.governance().governance().unwrap();
        let decisions: Vec<_> = state.decisions().map(ToString::to_string).collect();
        panic!("it never settles: {:?}, {:?}, after {decisions:#?}", state.moves().len(), state.seatings());
    }

    fn audit(&self) {
        let money: u128 = self.serving().filter_map(Chain::ledger).map(|ledger| ledger.total()).sum();
        assert_eq!(money, self.governance().genesis().supply().0.into());
        for account in (0..2 * WALLETS).map(fixtures::address) {
            let holders = self.serving().filter(|chain| chain.balance(&account).is_some()).map(Chain::shard);
            assert_eq!(holders.collect::<Vec<_>>(), [self.directory().shard_of(&account)]);
        }
    }
}
