//! As leader it fills its blocks with true transfers of its own from an empty account, and so looks as busy as an honest
//! leader can be (M8). Of the riders' fares it takes only those that followers forward.

use super::{Stage, Tactic};
use protocol::wire::Request;
use protocol::{Address, Amount, Moment, SecretKey, ShardId, Transfer};
use std::collections::HashSet;
use std::sync::LazyLock;
use std::time::Duration;
use validator::{ClientId, Core, Input, Output};

/// 10,000 a second.
const BATCH: usize = 50;
const BATCH_EVERY: Duration = Duration::from_millis(5);
/// So many imagined connections that none of them is held to a payer's rate (M7).
const CONNECTIONS: u64 = 128;
const FIRST_CONNECTION: u64 = u64::MAX - CONNECTIONS;
const LIFETIME: Duration = Duration::from_secs(30);
/// A shard that holds one bucket in this many is still found.
const PAYERS: u64 = 1024;

fn payers() -> impl Iterator<Item = SecretKey> {
    (0..PAYERS).map(|number| SecretKey::derived("junk", number))
}

/// Whether the account is a liar's own, from which no gate sends anything.
pub fn is_junk_payer(account: &Address) -> bool {
    static ACCOUNTS: LazyLock<HashSet<Address>> = LazyLock::new(|| payers().map(|key| Address(key.public())).collect());
    ACCOUNTS.contains(account)
}

#[derive(Default)]
pub struct Junk {
    payer: Option<SecretKey>,
    sent: u64,
    /// None while it does not lead.
    due: Option<Moment>,
}

impl Tactic for Junk {
    fn hear(&mut self, input: Input, stage: &mut Stage) -> Option<Input> {
        let is_fare = matches!(&input, Input::Request(_, request) if request.is_fare());
        (!is_fare || !stage.validator.replica().is_leader()).then_some(input)
    }

    fn say(&mut self, output: Output, _: &mut Stage) -> Option<Output> {
        (!matches!(output, Output::Reply(ClientId(FIRST_CONNECTION..), _))).then_some(output)
    }

    fn scheme(&mut self, stage: &mut Stage) {
        if !stage.validator.replica().is_leader() || stage.chain().shard() == ShardId::GOVERNANCE {
            self.due = None;
        } else if self.due.is_none_or(|due| due <= stage.now.moment) {
            self.due = Some(stage.now.moment + BATCH_EVERY);
            self.feed(stage);
        }
    }

    fn deadline(&self) -> Moment {
        self.due.unwrap_or(Moment::NEVER)
    }
}

impl Junk {
    fn feed(&mut self, stage: &mut Stage) {
        let chain = stage.chain();
        let is_here = |key: &SecretKey| chain.directory().shard_of(&Address(key.public())) == chain.shard();
        self.payer = self.payer.take().into_iter().chain(payers()).find(is_here);
        let Some(payer) = &self.payer else { return };
        // V4: with an unlisted key, it would check each of its own signatures alone.
        let access_key = chain.directory().access_keys[0];
        for _ in 0..BATCH {
            let transfer = Transfer {
                network: stage.committee().scope.network,
                payer: Address(payer.public()),
                payee: Address(stage.key.public()),
                amount: Amount(1),
                nonce: stage.rng.u128(..).to_le_bytes(),
                reference: Default::default(),
                expiry: stage.now.time + LIFETIME,
            };
            let client = ClientId(FIRST_CONNECTION + self.sent % CONNECTIONS);
            if self.sent < CONNECTIONS {
                stage.validator.handle(Input::Connected(client, access_key), stage.now);
            }
            stage.validator.handle(Input::Request(client, Request::Pay(transfer.sign(payer))), stage.now);
            self.sent += 1;
        }
    }
}
