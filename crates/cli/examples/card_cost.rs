//! What a fare costs the validators, paid by a transfer and by a card. The networks run side by side, so that a noisy
//! host slows all alike. Compare only the figures of one row.
//!
//!     card_cost FOLDER PROGRAM:transfers PROGRAM:cards
//!
//! Each network has two shards at rush hour's load. With `cards`, every wallet has a card and a mandate.

use anyhow::{Context, Result, ensure};
use client::{Client, Done, Operation, Options};
use fleet::{Accounts, Derived, Endpoints, Government, Network, Plan, Supervisor, Tuning};
use protocol::{
    AccountAction, AccountOperation, Address, Amount, Authorize, DEFAULT_LIFETIME, Debit, Leg, NetworkId, OperationId,
    Policy, SecretKey, SignedOperation, Time, Transfer,
};
use std::path::Path;
use std::time::{Duration, SystemTime};

const SHARDS: usize = 2;
/// So that pages are as full as in a large network: 11 accounts each.
const WALLETS: u64 = 180_000;
const MERCHANTS: u64 = 400;
const FARES_PER_SECOND: u32 = 2500;
const ROUNDS: u64 = 8;
const FARES_PER_ROUND: u64 = 25_000;
const PATIENCE: Duration = Duration::from_secs(30);

struct Side {
    validators: Supervisor,
    client: Client,
    network: NetworkId,
    /// By wallet. Empty if fares are transfers.
    cards: Vec<(SecretKey, OperationId)>,
}

fn expiry() -> Time {
    Time::from(SystemTime::now()) + DEFAULT_LIFETIME
}

impl Side {
    fn start(folder: &Path, program: String) -> Result<Self> {
        let accounts = Accounts::Derived { wallets: WALLETS, merchants: MERCHANTS };
        let government = Government { policy: Policy { paused: true, ..Policy::default() }, ..Government::default() };
        let (endpoints, mut config) = (Endpoints::private_loopback(), Tuning::default());
        // As at rush hour. Otherwise a shard with time to spare spends it on more blocks.
        config.validator.shortest_block_interval_ms = 30;
        let plan = Plan { shards: SHARDS, standbys: 0, accounts, endpoints, config, government };
        let network = Network::create(folder, &plan, &|_| ())?;
        let validators = Supervisor::new(network.clone(), move |_, it| fleet::node_command(Path::new(&program), it))?;
        validators.start_all(&|_| ())?;
        std::thread::scope(|scope| scope.spawn(|| validators.wait_ready(PATIENCE, &|_| ())).join().expect("no panic"))?;
        let options = Options { check_signatures: false, busy_patience: PATIENCE, ..Options::default() };
        let client = Client::new(network.genesis(), network.access_key()?, options);
        Ok(Self { validators, client, network: network.genesis().network, cards: Vec::new() })
    }

    fn sign(&self, owner: &SecretKey, signer: &SecretKey, action: AccountAction, nonce: u64) -> SignedOperation {
        let (network, account, nonce) = (self.network, Address(owner.public()), u128::from(nonce).to_le_bytes());
        AccountOperation { network, account, signer: signer.public(), nonce, expiry: expiry(), action }.sign(signer)
    }

    async fn issue_cards(&mut self, wallets: &[SecretKey], merchant: Address) -> Result<()> {
        let (lane, mut results) = self.client.lane();
        for some in wallets.chunks(600) {
            for owner in some {
                let card = SecretKey::derived("card", self.cards.len() as u64);
                let [issue, mandate] = [(card.public(), vec![]), (merchant.0, vec![merchant])].map(|(key, payees)| {
                    let (limit, until, reference) = (Amount(5000), Time::NEVER, Default::default());
                    let terms = Authorize {
                        card: None,
                        key,
                        payees,
                        limit,
                        period_s: 86_400,
                        until,
                        reserve: false,
                        reference,
                    };
                    self.sign(owner, owner, terms.into(), 0)
                });
                self.cards.push((card, issue.operation.id()));
                [issue, mandate].into_iter().for_each(|it| lane.start(0, Operation::Submit(it.into()), PATIENCE));
            }
            for _ in 0..2 * some.len() {
                succeeded(results.recv().await)?;
            }
        }
        Ok(())
    }

    fn fare(&self, wallet: usize, owner: &SecretKey, payee: Address, number: u64) -> Operation {
        let (amount, reference) = (Amount(25), Default::default());
        if let Some((card, id)) = self.cards.get(wallet) {
            let legs = vec![Leg { payee, amount, reference }];
            let debit = Debit { authorization: Some(*id), expected: None, close: false, legs };
            return Operation::Submit(self.sign(owner, card, debit.into(), number).into());
        }
        let (network, payer, nonce) = (self.network, Address(owner.public()), u128::from(number).to_le_bytes());
        Operation::Pay(Transfer { network, payer, payee, amount, nonce, reference, expiry: expiry() }.sign(owner))
    }

    /// Of all threads of all its validators. Linux only.
    fn cpu_ns(&self) -> Result<u64> {
        let mut sum = 0;
        for pid in self.validators.running().into_iter().filter_map(|id| self.validators.pid(id)) {
            for task in std::fs::read_dir(format!("/proc/{pid}/task"))? {
                let figures = std::fs::read_to_string(task?.path().join("schedstat"))?;
                sum += figures.split(' ').next().context("no figures")?.parse::<u64>()?;
            }
        }
        Ok(sum)
    }
}

fn succeeded(done: Option<(u64, Done)>) -> Result<()> {
    let outcome = match done.as_ref().map(|(_, done)| done) {
        Some(Done::Pay(payment)) => payment.receipt().map(|it| it.settlement.outcome),
        Some(Done::Submit(submission)) => submission.receipt().map(|it| it.settlement().outcome),
        _ => None,
    };
    ensure!(outcome.is_some_and(|it| it.is_success()), "{done:?}");
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let folder = std::env::args().nth(1).context("see the top of card_cost.rs")?;
    let wallets = Vec::from_iter((0..WALLETS).map(|it| Derived::Wallet(it).key()));
    let merchants = Vec::from_iter((0..MERCHANTS).map(|it| Derived::Merchant(it).address()));
    let mut sides = Vec::new();
    for argument in std::env::args().skip(2) {
        let (program, kind) = argument.rsplit_once(':').context("give PROGRAM:transfers or PROGRAM:cards")?;
        let mut side = Side::start(&Path::new(&folder).join(sides.len().to_string()), program.into())?;
        if kind == "cards" {
            side.issue_cards(&wallets, merchants[0]).await?;
        }
        sides.push(side);
    }
    println!("validators' µs a fare, for each network");
    for round in 0..ROUNDS {
        let before = sides.iter().map(Side::cpu_ns).collect::<Result<Vec<_>>>()?;
        let mut lanes = Vec::from_iter(sides.iter().map(|side| side.client.lane()));
        let mut taps = tokio::time::interval(Duration::from_secs(1) / FARES_PER_SECOND);
        for number in round * FARES_PER_ROUND..(round + 1) * FARES_PER_ROUND {
            taps.tick().await;
            let (wallet, payee) = (fastrand::usize(..wallets.len()), merchants[fastrand::usize(..merchants.len())]);
            for (side, (lane, _)) in sides.iter().zip(&lanes) {
                lane.start(0, side.fare(wallet, &wallets[wallet], payee, number), PATIENCE);
            }
        }
        for ((side, (_, results)), before) in sides.iter().zip(&mut lanes).zip(before) {
            for _ in 0..FARES_PER_ROUND {
                succeeded(results.recv().await)?;
            }
            print!("{:8.1}", (side.cpu_ns()? - before) as f64 / 1000.0 / FARES_PER_ROUND as f64);
        }
        println!();
    }
    Ok(())
}
