//! Times a signature verifier: `cargo run --release -p ridgeline-protocol --example verify [ifma|avx2|portable]`.

use ridgeline_protocol::{Check, Domain, Hash, SecretKey, Verifier, Zip215};
use std::time::Instant;

fn main() {
    if let Some(name) = std::env::args().nth(1) {
        Zip215::choose(&name).expect("this processor has only these");
    }
    let checks = |keys: u64| {
        let check = |number: u64| {
            let (key, digest) =
                (SecretKey::derived("timing", keys + number % keys), Hash::of(Domain::Derived, &number));
            Check { key: key.public(), digest, signature: key.sign(&digest) }
        };
        Vec::from_iter((0..4096).map(check))
    };
    let (riders, validators) = (checks(4096), checks(343));
    println!("{}: microseconds a signature, at best\nbatch  new keys  343 keys", Zip215::name());
    for size in [1, 2, 3, 4, 5, 7, 8, 12, 16, 24, 32, 48, 128] {
        let time = |checks: &[Check]| {
            let run = |checks: &[Check]| {
                let began = Instant::now();
                assert!(checks.chunks(size).all(|batch| Zip215.all_valid(batch)));
                began.elapsed().as_secs_f64() * 1e6 / checks.len() as f64
            };
            checks.chunks_exact(size * 128_usize.div_ceil(size)).cycle().take(300).map(run).fold(f64::MAX, f64::min)
        };
        println!("{size:5} {:9.1} {:9.1}", time(&riders), time(&validators));
    }
}
