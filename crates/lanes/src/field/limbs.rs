//! 255 bits, cut evenly into `L` limbs.

use super::Bytes;

/// The bit at which limb `i` starts.
pub const fn start<const L: usize>(i: usize) -> usize {
    (255 * i).div_ceil(L)
}

pub const fn width<const L: usize>(i: usize) -> usize {
    start::<L>(i + 1) - start::<L>(i)
}

/// Limb `i` of p.
pub const fn modulus<const L: usize>(i: usize) -> i64 {
    (1 << width::<L>(i)) - if i == 0 { 19 } else { 1 }
}

#[inline(always)]
pub fn limb<const L: usize>(bytes: &Bytes, i: usize) -> i64 {
    let byte = (start::<L>(i) / 8).min(24);
    let word = u64::from_le_bytes(*bytes[byte..].first_chunk().expect("eight bytes are left"));
    (word >> (start::<L>(i) - 8 * byte) & ((1 << width::<L>(i)) - 1)) as i64
}

/// The canonical bytes of signed limbs, each at most twice its range in size.
#[inline(always)]
pub fn canonical<const L: usize>(mut limbs: [i64; L]) -> Bytes {
    limbs.iter_mut().enumerate().for_each(|(i, limb)| *limb += 4 * modulus::<L>(i));
    let mut carry = |mut carry: i64| {
        for (i, limb) in limbs.iter_mut().enumerate() {
            (carry, *limb) = ((*limb + carry) >> width::<L>(i), (*limb + carry) & ((1 << width::<L>(i)) - 1));
        }
        carry
    };
    // With the top brought round, the value is below 2p. With 19 more, it overflows just if p must come off.
    let top = carry(0);
    let over = carry(19 * top + 19);
    carry(19 * over - 19);
    let mut words = [0_u64; 5];
    for (i, limb) in limbs.into_iter().enumerate() {
        let (word, wide) = (start::<L>(i) / 64, (limb as u128) << (start::<L>(i) % 64));
        words[word] |= wide as u64;
        words[word + 1] |= (wide >> 64) as u64;
    }
    *words.map(u64::to_le_bytes).as_flattened().first_chunk().expect("five words have 40 bytes")
}
