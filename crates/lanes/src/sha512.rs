//! SHA-512 of `N` messages of 96 bytes, which is what Ed25519 hashes to sign a digest. It is plain arithmetic on arrays, which
//! the compiler turns into vectors inside [`Field::run`](crate::field::Field::run).

use crate::field::Bytes;

/// FIPS 180-4, 5.3.5.
#[rustfmt::skip]
const INITIAL_STATE: [u64; 8] = [
    0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
    0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
];

/// FIPS 180-4, 4.2.3.
#[rustfmt::skip]
const ROUND_CONSTANTS: [u64; 80] = [
    0x428a2f98d728ae22, 0x7137449123ef65cd, 0xb5c0fbcfec4d3b2f, 0xe9b5dba58189dbbc,
    0x3956c25bf348b538, 0x59f111f1b605d019, 0x923f82a4af194f9b, 0xab1c5ed5da6d8118,
    0xd807aa98a3030242, 0x12835b0145706fbe, 0x243185be4ee4b28c, 0x550c7dc3d5ffb4e2,
    0x72be5d74f27b896f, 0x80deb1fe3b1696b1, 0x9bdc06a725c71235, 0xc19bf174cf692694,
    0xe49b69c19ef14ad2, 0xefbe4786384f25e3, 0x0fc19dc68b8cd5b5, 0x240ca1cc77ac9c65,
    0x2de92c6f592b0275, 0x4a7484aa6ea6e483, 0x5cb0a9dcbd41fbd4, 0x76f988da831153b5,
    0x983e5152ee66dfab, 0xa831c66d2db43210, 0xb00327c898fb213f, 0xbf597fc7beef0ee4,
    0xc6e00bf33da88fc2, 0xd5a79147930aa725, 0x06ca6351e003826f, 0x142929670a0e6e70,
    0x27b70a8546d22ffc, 0x2e1b21385c26c926, 0x4d2c6dfc5ac42aed, 0x53380d139d95b3df,
    0x650a73548baf63de, 0x766a0abb3c77b2a8, 0x81c2c92e47edaee6, 0x92722c851482353b,
    0xa2bfe8a14cf10364, 0xa81a664bbc423001, 0xc24b8b70d0f89791, 0xc76c51a30654be30,
    0xd192e819d6ef5218, 0xd69906245565a910, 0xf40e35855771202a, 0x106aa07032bbd1b8,
    0x19a4c116b8d2d0c8, 0x1e376c085141ab53, 0x2748774cdf8eeb99, 0x34b0bcb5e19b48a8,
    0x391c0cb3c5c95a63, 0x4ed8aa4ae3418acb, 0x5b9cca4f7763e373, 0x682e6ff3d6b2b8a3,
    0x748f82ee5defb2fc, 0x78a5636f43172f60, 0x84c87814a1f0ab72, 0x8cc702081a6439ec,
    0x90befffa23631e28, 0xa4506cebde82bde9, 0xbef9a3f7b2c67915, 0xc67178f2e372532b,
    0xca273eceea26619c, 0xd186b8c721c0c207, 0xeada7dd6cde0eb1e, 0xf57d4f7fee6ed178,
    0x06f067aa72176fba, 0x0a637dc5a2c898a6, 0x113f9804bef90dae, 0x1b710b35131c471b,
    0x28db77f523047d84, 0x32caab7b40c72493, 0x3c9ebe0a15c9bebc, 0x431d67c49c100d4c,
    0x4cc5d4becb3e42b6, 0x597f299cfc657e2a, 0x5fcb6fab3ad6faec, 0x6c44198c4a475817,
];

/// AVX2, which has so many, cannot rotate. If the compiler saw a rotation there, it would work on one word at a time.
const LANES_WITHOUT_ROTATION: usize = 4;

/// The exclusive or of three shifts to the right, by rising amounts.
#[inline(always)]
fn shifts(x: u64, [a, b, c]: [u32; 3]) -> u64 {
    ((((x >> (c - b)) ^ x) >> (b - a)) ^ x) >> a
}

/// The same of three rotations.
#[inline(always)]
fn rotations<const N: usize>(x: u64, [a, b, c]: [u32; 3]) -> u64 {
    if N == LANES_WITHOUT_ROTATION {
        shifts(x, [a, b, c]) ^ (((((x << (b - a)) ^ x) << (c - b)) ^ x) << (64 - c))
    } else {
        x.rotate_right(a) ^ x.rotate_right(b) ^ x.rotate_right(c)
    }
}

/// FIPS 180-4, 4.1.3: σ0 of `x`, and σ1 of `y`.
#[inline(always)]
fn sigmas<const N: usize>(x: u64, y: u64) -> [u64; 2] {
    if N == LANES_WITHOUT_ROTATION {
        [shifts(x, [1, 7, 8]) ^ (((x << 7) ^ x) << 56), shifts(y, [6, 19, 61]) ^ (((y << 42) ^ y) << 3)]
    } else {
        [x.rotate_right(1) ^ x.rotate_right(8) ^ (x >> 7), y.rotate_right(19) ^ y.rotate_right(61) ^ (y >> 6)]
    }
}

/// FIPS 180-4, 6.4.2, for one block.
#[inline(always)]
#[allow(clippy::needless_range_loop)]
pub fn digests<const N: usize>(messages: [[&Bytes; 3]; N]) -> [[u8; 64]; N] {
    let mut w = [[0_u64; N]; 80];
    for (lane, message) in messages.iter().enumerate() {
        for t in 0..12 {
            w[t][lane] = u64::from_be_bytes(message[t / 4].as_chunks().0[t % 4]);
        }
    }
    (w[12], w[15]) = ([1 << 63; N], [96 * 8; N]);
    for t in 16..80 {
        for lane in 0..N {
            let (x, y) = (w[t - 15][lane], w[t - 2][lane]);
            let [sigma_0, sigma_1] = sigmas::<N>(x, y);
            w[t][lane] = w[t - 16][lane].wrapping_add(w[t - 7][lane]).wrapping_add(sigma_0).wrapping_add(sigma_1);
        }
    }
    let mut state = INITIAL_STATE.map(|word| [word; N]);
    for (words, constant) in w.iter().zip(ROUND_CONSTANTS) {
        for lane in 0..N {
            let [a, b, c, d, e, f, g, h] = each!(i in [0 1 2 3 4 5 6 7] state[i][lane]);
            let (sum_0, sum_1) = (rotations::<N>(a, [28, 34, 39]), rotations::<N>(e, [14, 18, 41]));
            let (choice, majority) = (g ^ (e & (f ^ g)), (a & b) | (c & (a | b)));
            let t1 = words[lane].wrapping_add(constant).wrapping_add(h).wrapping_add(choice).wrapping_add(sum_1);
            let next = [t1.wrapping_add(sum_0).wrapping_add(majority), a, b, c, d.wrapping_add(t1), e, f, g];
            each!(i in [0 1 2 3 4 5 6 7] state[i][lane] = next[i]);
        }
        // Left to itself, the compiler would split the state into single words.
        std::hint::black_box(&mut state);
    }
    let mut digests = [[0; 64]; N];
    for (lane, digest) in digests.iter_mut().enumerate() {
        for (i, bytes) in digest.as_chunks_mut().0.iter_mut().enumerate() {
            *bytes = state[i][lane].wrapping_add(INITIAL_STATE[i]).to_be_bytes();
        }
    }
    digests
}
