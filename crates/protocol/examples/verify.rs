//! Times a signature verifier: `cargo run --release -p ridgeline-protocol --example verify [ifma|avx2|portable]`.

use ridgeline_protocol::{Check, Domain, Hash, Hint, SecretKey, Verifier, Zip215};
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
    let (no_hints, mut hints) = (vec![Hint::default(); 4096], vec![Hint::default(); 4096]);
    assert!(Zip215.all_valid_with(&riders, &mut hints));
    let mut other_work = vec![0_u8; 8 << 20];
    println!("{}: microseconds a signature, at best with warm caches / with cold ones", Zip215::name());
    println!("batch      new keys    with hints      343 keys");
    for size in [1, 2, 3, 5, 7, 16, 32, 48, 128] {
        print!("{size:5}");
        for (checks, hints) in [(&riders, &no_hints), (&riders, &hints), (&validators, &no_hints)] {
            let mut batches = checks.chunks_exact(size).zip(hints.chunks(size)).cycle();
            let [warm, cold] = [(20_000 / size, 0), (100, other_work.len())].map(|(count, evicted)| {
                let time = |(batch, hints): (&[Check], &[Hint])| {
                    std::hint::black_box(&mut other_work)[..evicted].iter_mut().step_by(64).for_each(|it| *it ^= 1);
                    let began = Instant::now();
                    assert!(Zip215.all_valid_with(batch, &mut hints.to_vec()));
                    began.elapsed().as_secs_f64() * 1e6 / size as f64
                };
                batches.by_ref().take(count).map(time).fold(f64::MAX, f64::min)
            });
            print!("  {warm:5.2} /{cold:5.1}");
        }
        println!();
    }
}
