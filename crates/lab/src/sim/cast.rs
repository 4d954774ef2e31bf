//! The genesis and its accounts. Building a shard's 16,384 buckets costs more than many a seed, so each thread does it
//! once for each genesis.

use super::government::{Government, Origin};
use chain::Chain;
use fleet::DerivedCard;
use ledger::opening::Carried;
use protocol::{Address, Amount, Authorization, Genesis, Member, Placement, SecretKey, ShardId, Time, fixtures};
use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

const DAY_US: u64 = 86_400_000_000;
const ACCOUNTS_PER_SHARD: usize = 8;

pub struct Cast {
    pub genesis: Arc<Genesis>,
    /// Each rider's key and opening balance. Some have little and some nothing, so that fares are declined.
    pub accounts: Vec<(SecretKey, Amount)>,
    has_cards: bool,
    origin: Origin,
    pub carried: Carried,
    /// By slot.
    chains: Vec<Chain>,
}

pub fn standby(number: usize) -> (SecretKey, Member) {
    let key = SecretKey::derived("standby", number as u64);
    (key.clone(), Member { key: key.public(), endpoint: format!("standby-{number}.invalid:7000") })
}

impl Cast {
    pub fn of(shards: usize, government @ Government { rules, standbys, policy, .. }: &Government) -> Rc<Self> {
        thread_local!(static MADE: RefCell<Vec<Rc<Cast>>> = RefCell::default());
        let fits = |cast: &Rc<Self>| {
            let Genesis { openings, directory, constitution, .. } = &*cast.genesis;
            (openings.len(), directory.standbys.len(), &constitution.policy) == (shards, *standbys, policy)
                && (cast.genesis.rules(), cast.origin) == (*rules, government.origin)
        };
        MADE.with_borrow_mut(|made| {
            if !made.iter().any(fits) {
                made.push(Rc::new(Self::make(shards, government)));
            }
            let cast = made.iter().find(|cast| fits(cast)).expect("it was just made");
            // A ledger leads on to its later versions until it is wanted whole. No seed may see those of the last.
            cast.chains.iter().for_each(|chain| drop(chain.ledger()));
            cast.clone()
        })
    }

    fn make(shards: usize, government: &Government) -> Self {
        let account = |number| (fixtures::wallet(number), Amount([10_000, 1_000_000, 300, 0][number as usize % 4]));
        Self::with_accounts(shards, government, (0..(ACCOUNTS_PER_SHARD * shards) as u64).map(account).collect(), false)
    }

    pub fn with_accounts(
        shards: usize,
        government: &Government,
        accounts: Vec<(SecretKey, Amount)>,
        has_cards: bool,
    ) -> Self {
        let (placement, origin) = (Placement::even(shards), government.origin);
        let midnight = Time((fixtures::START.0 / DAY_US + 1) * DAY_US);
        let time = if origin == Origin::Usual { fixtures::START } else { midnight - super::mix::ms(2000) };
        let carried = match origin {
            Origin::Recovered => super::past::carried([0, 1, 2, 3].map(|it| Address(accounts[it].0.public())), time),
            _ => Carried::default(),
        };
        let open = |shard| {
            let all = accounts.iter().map(|(key, balance)| (Address(key.public()), *balance));
            let held: Vec<_> =
                all.filter(|it| it.1 > Amount::ZERO && placement.route(it.0.bucket()).shard == shard).collect();
            let cards = held.iter().filter(|_| has_cards).map(|it| (it.0, vec![DerivedCard(it.0).record()])).collect();
            ledger::opening::write_carrying(&placement, shard, &held, &cards, &carried)
                .expect("the accounts are distinct and funded")
        };
        let (files, openings): (Vec<_>, Vec<_>) = (0..shards as u16).map(ShardId).map(open).unzip();
        let mut genesis = fixtures::genesis(openings);
        (genesis.version, genesis.time) = (government.rules.0, time);
        genesis.constitution.policy = government.policy.clone();
        genesis.directory.standbys = (0..government.standbys).map(|number| standby(number).1).collect();
        let genesis = Arc::new(genesis);
        let chain =
            |(shard, file): (_, Vec<u8>)| Chain::from_genesis(genesis.clone(), shard, &file).expect("it is our own");
        let chains = genesis.directory.shards().zip([Vec::new()].into_iter().chain(files)).map(chain).collect();
        Self { genesis, accounts, has_cards, origin, carried, chains }
    }

    pub fn at_genesis(&self, shard: ShardId) -> Chain {
        self.chains[shard.slot()].clone()
    }

    /// The one with which it opens.
    pub fn card(&self, account: usize) -> Option<Authorization> {
        self.has_cards.then(|| DerivedCard(self.address(account)).record())
    }

    pub fn address(&self, account: usize) -> Address {
        Address(self.accounts[account].0.public())
    }
}
