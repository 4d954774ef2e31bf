//! Times the check of a transfer's form, which includes its payee (M1):
//! `cargo run --release -p ridgeline-protocol --example payees`.

use ridgeline_protocol::{Address, Amount, Domain, Hash, NetworkId, Reference, SecretKey, Time, Transfer};
use std::hint::black_box;
use std::time::Instant;

const FARES: usize = 200_000;
const MERCHANTS: usize = 9_000;

fn main() {
    let keys: Vec<_> = (0..FARES as u64).map(|number| SecretKey::derived("timing", number).public()).collect();
    // As in rush hour: the merchant of rank n gets a share that is proportional to 1/n.
    let by_rank = |fare: usize| {
        let Hash(bytes) = Hash::of(Domain::Derived, &(fare as u64));
        let chance = f64::from(u32::from_le_bytes([bytes[0], bytes[1], bytes[2], bytes[3]])) / 2f64.powi(32);
        (MERCHANTS as f64).powf(chance) as usize
    };
    let workloads: [(_, &dyn Fn(usize) -> usize); 3] = [
        ("9,000 merchants, Zipf", &by_rank),
        ("9,000 merchants in turn", &|fare| fare % MERCHANTS),
        ("a new payee each time", &|fare| fare),
    ];
    println!("payees                    no curve check  uncached  cached   (nanoseconds a transfer, best of 5)");
    for (name, pick) in workloads {
        let (network, payer) = (NetworkId([1; 16]), Address(keys[0]));
        let fare = |number| {
            let (payee, reference) = (Address(keys[pick(number)]), Reference::default());
            Transfer { network, payer, payee, amount: Amount(1), nonce: [0; 16], reference, expiry: Time(0) }
        };
        let fares: Vec<_> = (0..FARES).map(fare).collect();
        let time = |check: &dyn Fn(&Transfer) -> bool| {
            let run = |_| {
                let began = Instant::now();
                assert!(fares.iter().all(|fare| check(black_box(fare))));
                began.elapsed().as_secs_f64() * 1e9 / FARES as f64
            };
            (0..5).map(run).fold(f64::MAX, f64::min)
        };
        let unchecked = time(&|it| !it.payer.0.is_weak() && !it.payee.0.is_weak());
        let uncached = time(&|it| !it.payer.0.is_weak() && it.payee.0.is_usable());
        let cached = time(&|it| it.check_form(network).is_ok());
        println!("{name:25} {unchecked:14.0} {uncached:9.0} {cached:7.0}");
    }
}
