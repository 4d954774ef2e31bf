//! Two shards under any mix of resends, old slices, forks, rejoins, restarts and jumps in time, against a plain model.

use crate::network::*;
use proptest::prelude::*;
use proptest::sample::Index;
use protocol::*;
use ridgeline_chain::{Chain, Rejected};
use std::collections::BTreeMap;

const WALLETS: usize = FUNDED + 2;

#[derive(Clone, Debug)]
enum Offer {
    Pay {
        payer: usize,
        payee: Wallet,
        amount: u64,
        lifetime_s: u64,
    },
    Resend(Index),
    /// Any that the other shard has ever made.
    Slice(Index),
    LatestSlice,
    Rejoin(usize),
}

#[derive(Clone, Debug)]
struct Step {
    shard: usize,
    offers: Vec<Offer>,
    wait_s: u64,
    abandoned: bool,
    restarts: bool,
    /// Where the slice made after the block starts.
    slice_from: Index,
}

fn step() -> impl Strategy<Value = Step> {
    let wallet = (prop_oneof![Just(A), Just(B)], 0..WALLETS);
    let pay = (0..WALLETS, wallet, prop_oneof![1..400u64, Just(OPENING)], 0..=120u64);
    let offer = prop_oneof![
        6 => pay.prop_map(|(payer, payee, amount, lifetime_s)| Offer::Pay { payer, payee, amount, lifetime_s }),
        3 => any::<Index>().prop_map(Offer::Resend),
        3 => any::<Index>().prop_map(Offer::Slice),
        2 => Just(Offer::LatestSlice),
        1 => (0..SEATS).prop_map(Offer::Rejoin),
    ];
    let (offers, wait_s) = (prop::collection::vec(offer, 0..6), prop_oneof![4 => 0..3u64, 1 => 0..70u64]);
    (0..2usize, offers, wait_s, prop::bool::weighted(0.2), prop::bool::weighted(0.1), any::<Index>()).prop_map(
        |(shard, offers, wait_s, abandoned, restarts, slice_from)| Step {
            shard,
            offers,
            wait_s,
            abandoned,
            restarts,
            slice_from,
        },
    )
}

/// It forgets nothing, and has no proofs.
#[derive(Clone, Default)]
struct Model {
    balances: BTreeMap<Address, u64>,
    settled: BTreeMap<TransferId, (&'static str, u64)>,
    /// By sender.
    streams: [Vec<(Address, u64)>; 2],
    cursors: [usize; 2],
}

impl Model {
    /// Returns whether it executes.
    fn pay(&mut self, shard: usize, transfer: &Transfer, time: Time) -> bool {
        if self.settled.contains_key(&transfer.id()) || time > transfer.expiry + GRACE {
            return false;
        }
        let (balance, amount) = (self.balances.entry(transfer.payer).or_default(), transfer.amount.0);
        let word = if time > transfer.expiry {
            "expired"
        } else if *balance < amount {
            "declined"
        } else {
            *balance -= amount;
            match usize::from(genesis().directory.shard_of(&transfer.payee).0) == shard {
                true => *self.balances.entry(transfer.payee).or_default() += amount,
                false => self.streams[shard].push((transfer.payee, amount)),
            }
            "paid"
        };
        self.settled.insert(transfer.id(), (word, self.balances[&transfer.payer]));
        true
    }

    fn deliver(&mut self, sender: usize, up_to: u64) {
        while self.cursors[sender] < up_to as usize {
            let (payee, amount) = self.streams[sender][self.cursors[sender]];
            *self.balances.entry(payee).or_default() += amount;
            self.cursors[sender] += 1;
        }
    }
}

struct World {
    chains: [Chain; 2],
    governance: Chain,
    model: Model,
    transfers: [Vec<Transfer>; 2],
    slices: [Vec<Slice>; 2],
    time: Time,
}

impl World {
    fn new() -> Self {
        let funded = [A, B].into_iter().flat_map(|shard| (0..FUNDED).map(move |n| (address((shard, n)), OPENING)));
        let model = Model { balances: funded.collect(), ..Model::default() };
        Self {
            chains: [A, B].map(open),
            governance: open(ShardId::GOVERNANCE),
            model,
            transfers: Default::default(),
            slices: Default::default(),
            time: seconds(0),
        }
    }

    fn entry(&mut self, us: usize, offer: &Offer) -> Option<Entry> {
        let (transfers, slices) = (&mut self.transfers[us], &self.slices[1 - us]);
        match *offer {
            Offer::Pay { payer, payee, amount, lifetime_s } => {
                let expiry = self.time + std::time::Duration::from_secs(lifetime_s);
                let payer = (self.chains[us].shard(), payer);
                transfers.push(Transfer { expiry, ..transfer(payer, payee, amount, transfers.len() as u64) });
                transfers.last().map(signed)
            }
            Offer::Resend(index) => (!transfers.is_empty()).then(|| signed(index.get(transfers))),
            Offer::Slice(index) => (!slices.is_empty()).then(|| entry(index.get(slices))),
            Offer::LatestSlice => slices.last().map(entry),
            Offer::Rejoin(seat) => Some(rejoin(&self.chains[us], seat)),
        }
    }

    fn step(&mut self, step: &Step) {
        self.time += std::time::Duration::from_secs(step.wait_s);
        let (us, time, mut model) = (step.shard, self.time, self.model.clone());
        let entries: Vec<_> = step.offers.iter().filter_map(|offer| self.entry(us, offer)).collect();
        let chain = &mut self.chains[us];
        let stood_still = time.since(chain.tip().time()) > std::time::Duration::from_secs(15);
        let mut draft = chain.draft(chain.tip(), time, Seat::new(us));
        for entry in entries {
            match (draft.add(entry.clone(), &Zip215), entry) {
                (added, Entry::Transfer(signed)) => assert_eq!(added.is_ok(), model.pay(us, &signed.transfer, time)),
                (added, Entry::Slice(_)) if stood_still => {
                    assert!(matches!(added, Err(Rejected::AwaitsGovernance | Rejected::Stale)));
                }
                (added, Entry::Slice(slice)) if slice.span().start > model.cursors[1 - us] as u64 => {
                    assert!(matches!(added, Err(Rejected::Gap | Rejected::Stale)));
                }
                (Ok(()), Entry::Slice(slice)) => model.deliver(1 - us, slice.span().end),
                (added, _) => assert!(matches!(added, Ok(()) | Err(Rejected::Stale | Rejected::TooSoon))),
            }
        }
        let executed = chain.execute(chain.tip(), block(&draft.finish()), &Zip215).unwrap();
        if step.abandoned {
            chain.insert(executed);
            return;
        }
        for settled in chain.adopt(executed) {
            let transfer = self.transfers[us].iter().find(|transfer| transfer.id() == settled.id).unwrap();
            assert_eq!((settled.outcome.word(), opened(&settled, transfer)), model.settled[&settled.id]);
        }
        if step.restarts {
            *chain = restore(chain.shard(), &parts(chain)).unwrap();
        }
        if stood_still {
            resume(chain, &mut self.governance);
        }
        let (peer, from) = ([B, A][us], step.slice_from.index(model.streams[us].len() + 1));
        self.slices[us].extend(chain.slice(peer, from as u64, chain.acknowledged(peer).epoch).map(fixtures::attested));
        self.model = model;
    }

    /// X6 too, from the chains' own accounts and streams.
    fn assert_balances(&self) {
        let mut money = 0;
        for (chain, peer) in [(&self.chains[0], &self.chains[1]), (&self.chains[1], &self.chains[0])] {
            for wallet in (0..WALLETS).map(|number| (chain.shard(), number)) {
                assert_eq!(chain.holds(wallet), self.model.balances.get(&address(wallet)).copied().unwrap_or(0));
            }
            let in_flight = chain.stream_value(peer.shard(), peer.tip().counts(chain.shard()).received).unwrap();
            let link = |of: &Chain, with: &Chain| of.links().nth(with.shard().slot()).unwrap().clone();
            assert_eq!(in_flight, link(chain, peer).sent_value - link(peer, chain).received_value);
            money += chain.ledger().unwrap().total() + in_flight;
        }
        assert_eq!(money, u128::from(genesis().supply().0));
    }

    fn assert_receipts(&self) {
        for (chain, transfers) in self.chains.iter().zip(&self.transfers) {
            for transfer in transfers.iter().filter(|transfer| chain.tip().time() <= transfer.expiry + GRACE) {
                let found = chain.receipt(transfer).map(|settled| (settled.outcome.word(), opened(&settled, transfer)));
                assert_eq!(found, self.model.settled.get(&transfer.id()).copied());
            }
        }
    }

    fn land_every_credit(&mut self) {
        for us in [0, 1] {
            self.chains[us].commit([]);
            let (slice, receiver) = (self.chains[us].slice_for(&self.chains[1 - us]), &mut self.chains[1 - us]);
            receiver.commit((!slice.entries.is_empty()).then(|| entry(&slice)));
            self.model.deliver(us, self.model.streams[us].len() as u64);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn each_transfer_settles_once_and_each_credit_lands_once(steps in prop::collection::vec(step(), 0..60)) {
        let mut world = World::new();
        for step in &steps {
            world.step(step);
            world.assert_balances();
        }
        world.assert_receipts();
        world.land_every_credit();
        world.assert_balances();
    }
}
