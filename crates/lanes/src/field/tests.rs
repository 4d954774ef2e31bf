//! Holds a field to `num-bigint`, on values whose limbs are at the edges of their ranges.

use super::limbs::{canonical, start, width};
use super::{Bytes, Field};
use fastrand::Rng;
use num_bigint::{BigInt, Sign};
use std::array::from_fn;

fn p() -> BigInt {
    (BigInt::from(1) << 255) - 19
}

fn reduced(value: BigInt) -> Bytes {
    let bytes = ((value % p() + p()) % p()).to_bytes_le().1;
    from_fn(|at| bytes.get(at).copied().unwrap_or(0))
}

/// A few runs of ones and zeros that end near the limbs' edges, or noise; and then a small number off.
fn edgy(rng: &mut Rng) -> Bytes {
    let mut bytes = [[0, 0xff][rng.usize(..2)]; 32];
    for _ in 0..rng.usize(..8) {
        let edge = if rng.bool() { start::<5>(rng.usize(..=5)) } else { start::<6>(rng.usize(..=6)) };
        (0..(edge + rng.usize(..3)).saturating_sub(1).min(256)).for_each(|bit| bytes[bit / 8] ^= 1 << (bit % 8));
    }
    bytes[0] ^= rng.u8(..32);
    if rng.u8(..4) == 0 {
        rng.fill(&mut bytes);
    }
    bytes
}

pub fn check<F: Field<N>, const N: usize>() {
    let rng = &mut Rng::with_seed(215);
    let number = |bytes: &Bytes| BigInt::from_bytes_le(Sign::Plus, bytes) % (BigInt::from(1) << 255);
    for _ in 0..5000 {
        let (given, mask): ([[Bytes; N]; 4], [bool; N]) =
            (from_fn(|_| from_fn(|_| edgy(rng))), from_fn(|_| rng.bool()));
        let factors = given.each_ref().map(|it| F::load(it.each_ref()));
        let entries = F::scatter(&factors);
        let [a, b, c, d] = F::gather(from_fn(|lane| &entries[N - 1 - lane]));
        let one = F::load([&reduced(1.into()); N]);
        let [pa, pb, cd] = [F::mul(&a, &one), F::mul(&b, &one), F::mul(&c, &d)];
        let (most, least) = (F::sum([&pa, &pb, &cd], []), F::sum([], [&pa, &pb, &cd]));
        let mixed = F::sum([&F::square(&most)], [&F::mul(&least, &F::select(mask, &most, &a)), &F::square(&b)]);
        let found = [a, most, least, mixed].map(|it| F::store(&it));
        for lane in 0..N {
            let [a, b, c, d]: [BigInt; 4] = given.each_ref().map(|it| number(&it[N - 1 - lane]));
            let most = &a + &b + c * d;
            let mixed = &most * &most + &most * if mask[lane] { &most } else { &a } - &b * &b;
            assert_eq!(found.map(|it| it[lane]), [a, most.clone(), -most, mixed].map(reduced));
        }
    }
}

#[test]
fn limbs_of_either_sign_and_up_to_twice_their_range_become_canonical() {
    fn check<const L: usize>(rng: &mut Rng) {
        let limbs: [i64; L] = from_fn(|i| {
            let range = 1 << width::<L>(i);
            (rng.i64(-2..=2) * range + rng.i64(-1..=1) * if i == 0 { rng.i64(0..80) } else { 1 })
                .clamp(-2 * range, 2 * range)
        });
        assert_eq!(
            canonical(limbs),
            reduced((0..L).map(|i| BigInt::from(limbs[i]) << start::<L>(i)).sum()),
            "{limbs:?}"
        );
    }
    let rng = &mut Rng::with_seed(19);
    for _ in 0..100_000 {
        check::<5>(rng);
        check::<6>(rng);
    }
}
