//! M4, M7: whatever one caller of a gateway sends, the others keep their waits and the shard keeps its leader.

#[allow(dead_code)]
#[path = "governed/gate.rs"]
mod gate;
#[allow(dead_code)]
#[path = "governed/network.rs"]
mod network;

use gate::{MERCHANTS, RIDERS};
use network::{A, Network, Setting, millis, secs};
use protocol::wire::{CallerId, Limit, Refusal, Reply};
use protocol::{SignedTransfer, Transfer, fixtures};
use ridgeline_client::{OpId, Operation, Options};
use std::time::Duration;

const ORDINARY: CallerId = CallerId(1);
const FLOODER: CallerId = CallerId(2);
/// Two rounds of a block, with 20 ms between validators, are well within this.
const USUAL_WAIT: Duration = millis(100);
const FIRST_EMPTY: u64 = 1_000;

struct Gateway {
    network: Network,
    nonce: u64,
}

impl Gateway {
    fn start() -> Self {
        let mut network = Network::start(Setting::paused(1, 0));
        network.is_quiet = true;
        network.replace_session(Options::of_gateway());
        network.committee(A).keys().into_iter().for_each(|key| network.machine(key).delay = millis(9));
        network.read(RIDERS.start);
        let mut gateway = Self { network, nonce: 0 };
        for _ in 0..100 {
            let fare = gateway.funded();
            gateway.send(ORDINARY, fare, secs(1));
            gateway.network.wait(millis(10));
        }
        gateway
    }

    fn sign(&mut self, payer: u64) -> SignedTransfer {
        self.nonce += 1;
        let (transfer, expiry) =
            (fixtures::transfer(payer, MERCHANTS.start, 1, self.nonce).transfer, self.network.now().time + secs(60));
        Transfer { expiry, ..transfer }.sign(&fixtures::wallet(payer))
    }

    fn funded(&mut self) -> SignedTransfer {
        self.sign(self.nonce % 61)
    }

    fn empty(&mut self) -> SignedTransfer {
        self.sign(FIRST_EMPTY + self.nonce)
    }

    fn send(&mut self, caller: CallerId, fare: SignedTransfer, patience: Duration) -> OpId {
        let now = self.network.now();
        self.network.gate.session.start_for(caller, Operation::Pay(fare), patience, now)
    }

    /// So many fares, which have been paid.
    fn paid(&mut self, count: usize) -> Vec<SignedTransfer> {
        let fares = Vec::from_iter((0..count).map(|_| self.funded()));
        for fare in &fares {
            self.send(FLOODER, fare.clone(), secs(5));
            self.network.wait(millis(1));
        }
        self.network.wait(secs(1));
        fares
    }

    /// For 8 s, `each_ms` sends what it likes. Returns how many of the fares that it names got no receipt in their time.
    fn late_of(&mut self, mut each_ms: impl FnMut(&mut Self, usize) -> Option<OpId>) -> usize {
        let mut judged = Vec::new();
        for millisecond in 0..8_000 {
            judged.extend(each_ms(self, millisecond));
            self.network.wait(millis(1));
        }
        self.network.wait(secs(1));
        judged.into_iter().filter(|&op| !self.network.gate.has_receipt(op)).count()
    }

    fn view_changes(&self) -> u64 {
        self.network.foremost(A).status().leadership.view.0
    }
}

#[test]
fn fares_of_empty_accounts_delay_no_funded_rider_and_no_other_callers_decline() {
    let mut gateway = Gateway::start();
    let late = gateway.late_of(|gateway, millisecond| {
        for _ in 0..3 {
            let fare = gateway.empty();
            gateway.send(FLOODER, fare, secs(3));
        }
        let (caller, fare) = match millisecond % 20 {
            0 => (ORDINARY, gateway.empty()),
            4 | 8 => (ORDINARY, gateway.funded()),
            12 | 16 => (FLOODER, gateway.funded()),
            _ => return None,
        };
        Some(gateway.send(caller, fare, USUAL_WAIT))
    });
    assert_eq!((late, gateway.view_changes()), (0, 0));
}

#[test]
fn resends_delay_no_new_fare_and_no_other_callers_resend() {
    let mut gateway = Gateway::start();
    let (mut own, floods) = (gateway.paid(400), gateway.paid(4_000));
    let mut floods = floods.into_iter().cycle();
    let late = gateway.late_of(|gateway, millisecond| {
        floods.by_ref().take(8).for_each(|fare| _ = gateway.send(FLOODER, fare, millis(450)));
        let (caller, fare) = match millisecond % 20 {
            0 => (ORDINARY, own.pop()?),
            4 | 8 => (ORDINARY, gateway.funded()),
            12 | 16 => (FLOODER, gateway.funded()),
            _ => return None,
        };
        Some(gateway.send(caller, fare, USUAL_WAIT))
    });
    assert_eq!((late, gateway.view_changes()), (0, 0));
}

/// L3. Its followers find those fares final already, as they find resends.
#[test]
fn a_leader_that_executes_every_fare_and_blames_it_is_deposed_and_no_fare_is_given_up() {
    for limit in [Limit::Backlog(A), Limit::Moving, Limit::Payer, Limit::Caller] {
        let mut gateway = Gateway::start();
        let liar = gateway.network.leader(A);
        gateway.network.retell = Box::new(move |from, reply| match reply {
            Reply::Settled { settlements, .. } if from == liar => {
                settlements.iter().map(|(it, _)| Reply::NotTaken { id: it.id, why: Refusal::Limited(limit) }).collect()
            }
            Reply::Proposed { .. } if from == liar => Vec::new(),
            _ => vec![reply],
        });
        let late = gateway.late_of(|gateway, millisecond| {
            let fare = millisecond.is_multiple_of(4).then(|| gateway.funded())?;
            Some(gateway.send(ORDINARY, fare, secs(5)))
        });
        assert_eq!((late, gateway.view_changes()), (0, 1), "{limit:?}");
    }
}
