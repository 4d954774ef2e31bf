//! SHA-256 of sixteen messages at once, with AVX-512. `journal/decisions/hashing-in-lanes.md` has the costs.

pub const LANES: usize = 16;
pub const BLOCK: usize = 64;
/// FIPS 180-4, 5.3.3.
pub const INITIAL_STATE: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];

pub type Digest = [u8; 32];

#[derive(Clone, Copy)]
pub struct Sha256 {
    /// Of messages that are padded already. It takes as long as the longest, and an empty one is an idle lane.
    pub digests: fn(&[&[[u8; BLOCK]]; LANES]) -> [Digest; LANES],
    /// Of one byte and then two digests, as in a Merkle tree.
    pub nodes: fn(u8, &[[Digest; 2]; LANES]) -> [Digest; LANES],
}

/// None if this processor lacks the instructions.
#[allow(unsafe_code)]
pub fn detect() -> Option<Sha256> {
    #[cfg(target_arch = "x86_64")]
    // The first processors with AVX-512 slow down for it. Those with IFMA no longer do.
    if is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512ifma")
    {
        // SAFETY: the processor has all that it needs.
        return Some(Sha256 {
            digests: |messages| unsafe { avx512::digests(messages) },
            nodes: |first, halves| unsafe { avx512::nodes(first, halves) },
        });
    }
    None
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod avx512 {
    use super::{BLOCK, Digest, INITIAL_STATE, LANES};
    use std::arch::x86_64::*;
    use std::hint::black_box;

    /// FIPS 180-4, 4.2.2.
    const ROUND_CONSTANTS: [u32; 64] = [
        0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5, 0xd807aa98,
        0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174, 0xe49b69c1, 0xefbe4786,
        0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da, 0x983e5152, 0xa831c66d, 0xb00327c8,
        0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967, 0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13,
        0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85, 0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819,
        0xd6990624, 0xf40e3585, 0x106aa070, 0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a,
        0x5b9cca4f, 0x682e6ff3, 0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7,
        0xc67178f2,
    ];

    // Truth tables of three inputs.
    const XOR: i32 = 0x96;
    const CHOICE: i32 = 0xca;
    const MAJORITY: i32 = 0xe8;

    #[target_feature(enable = "avx512f,avx512bw")]
    pub fn digests(messages: &[&[[u8; BLOCK]]; LANES]) -> [Digest; LANES] {
        let mut state = initial_state();
        for at in 0..messages.iter().map(|message| message.len()).max().unwrap_or(0) {
            let mut busy = 0;
            let words = words_of(|lane| {
                let block = messages[lane].get(at);
                busy |= u16::from(block.is_some()) << lane;
                block.unwrap_or(&[0; BLOCK])
            });
            compress(&mut state, &words, busy);
        }
        digests_of(state)
    }

    /// The first byte moves all others along, and pushes the last into a second block.
    #[target_feature(enable = "avx512f,avx512bw")]
    pub fn nodes(first: u8, halves: &[[Digest; 2]; LANES]) -> [Digest; LANES] {
        let mut words = words_of(|lane| halves[lane].as_flattened().first_chunk().expect("two digests fill a block"));
        let (mut state, mut carried) = (initial_state(), _mm512_set1_epi32(first.into()));
        for word in &mut words {
            (*word, carried) =
                (_mm512_or_si512(_mm512_slli_epi32::<24>(carried), _mm512_srli_epi32::<8>(*word)), *word);
        }
        compress(&mut state, &words, !0);
        words = [_mm512_setzero_si512(); 16];
        words[0] = _mm512_or_si512(_mm512_slli_epi32::<24>(carried), _mm512_set1_epi32(0x80 << 16));
        words[15] = _mm512_set1_epi32(8 * (1 + BLOCK as i32));
        compress(&mut state, &words, !0);
        digests_of(state)
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn initial_state() -> [__m512i; 8] {
        let mut state = [_mm512_setzero_si512(); 8];
        for (word, initial) in state.iter_mut().zip(INITIAL_STATE) {
            *word = _mm512_set1_epi32(initial as i32);
        }
        state
    }

    /// Hidden from the compiler, which would merge it with the shuffles of words into something slower.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn big_endian() -> __m512i {
        black_box(_mm512_set4_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512bw")]
    fn words_of<'a>(mut block_in: impl FnMut(usize) -> &'a [u8; BLOCK]) -> [__m512i; 16] {
        let (mut rows, big_endian) = ([_mm512_setzero_si512(); LANES], big_endian());
        for (lane, row) in rows.iter_mut().enumerate() {
            // SAFETY: a block is as long as a vector.
            *row = _mm512_shuffle_epi8(unsafe { _mm512_loadu_si512(block_in(lane).as_ptr().cast()) }, big_endian);
        }
        transpose(rows)
    }

    /// Eight rows are interleaved in three steps, which leaves two digests in each.
    #[inline]
    #[target_feature(enable = "avx512f,avx512bw")]
    fn digests_of(state: [__m512i; 8]) -> [Digest; LANES] {
        let (mut digests, big_endian) = ([[0; 32]; LANES], big_endian());
        for (two, pair) in digests.as_chunks_mut::<2>().0.iter_mut().zip(interleave(interleave(interleave(state)))) {
            // SAFETY: two digests are as long as a vector.
            unsafe { _mm512_storeu_si512(two.as_mut_ptr().cast(), _mm512_shuffle_epi8(pair, big_endian)) };
        }
        digests
    }

    /// FIPS 180-4, 6.2.2, in the lanes that are `busy`. `w` holds the last sixteen words of the schedule.
    #[inline(never)]
    #[target_feature(enable = "avx512f")]
    fn compress(sums: &mut [__m512i; 8], block: &[__m512i; 16], busy: u16) {
        use {
            _mm512_add_epi32 as add, _mm512_ror_epi32 as rotate, _mm512_srli_epi32 as shift,
            _mm512_ternarylogic_epi32 as logic,
        };
        let (mut state, mut w, constants) = (*sums, *block, ROUND_CONSTANTS.as_chunks::<16>().0);
        // Written out, so that all stays in registers.
        macro_rules! sixteen_rounds {
            ($constants:expr, $extends:literal) => { sixteen_rounds!($constants, $extends, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15) };
            ($constants:expr, $extends:literal, $($t:literal)*) => {$(
                if $extends {
                    let (x, y) = (w[($t + 1) % 16], w[($t + 14) % 16]);
                    let sigma_0 = logic::<XOR>(rotate::<7>(x), rotate::<18>(x), shift::<3>(x));
                    let sigma_1 = logic::<XOR>(rotate::<17>(y), rotate::<19>(y), shift::<10>(y));
                    w[$t] = add(add(w[$t], w[($t + 9) % 16]), add(sigma_0, sigma_1));
                }
                let [a, b, c, d, e, f, g, h] = state;
                let sum_0 = logic::<XOR>(rotate::<2>(a), rotate::<13>(a), rotate::<22>(a));
                let sum_1 = logic::<XOR>(rotate::<6>(e), rotate::<11>(e), rotate::<25>(e));
                let input = add(w[$t], _mm512_set1_epi32($constants[$t] as i32));
                let t1 = add(add(add(h, input), logic::<CHOICE>(e, f, g)), sum_1);
                state = [add(t1, add(sum_0, logic::<MAJORITY>(a, b, c))), a, b, c, add(d, t1), e, f, g];
            )*};
        }
        sixteen_rounds!(constants[0], false);
        for constants in &constants[1..] {
            sixteen_rounds!(constants, true);
        }
        for word in 0..8 {
            sums[word] = _mm512_mask_add_epi32(sums[word], busy, sums[word], state[word]);
        }
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn transpose(rows: [__m512i; 16]) -> [__m512i; 16] {
        interleave(interleave(interleave(interleave(rows))))
    }

    /// A perfect shuffle of all the words.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn interleave<const N: usize>(rows: [__m512i; N]) -> [__m512i; N] {
        let low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
        let (high, mut shuffled) = (_mm512_add_epi32(low, _mm512_set1_epi32(8)), rows);
        for row in 0..N / 2 {
            shuffled[2 * row] = _mm512_permutex2var_epi32(rows[row], low, rows[row + N / 2]);
            shuffled[2 * row + 1] = _mm512_permutex2var_epi32(rows[row], high, rows[row + N / 2]);
        }
        shuffled
    }
}
