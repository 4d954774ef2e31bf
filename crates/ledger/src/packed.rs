//! P15: one account's records in few bytes, as they are in memory and in a snapshot. No hash covers this form.
//!
//! It is their number, and then for each: a byte of flags, `id`, `key`, `payees` and `card` if the flags say so, and
//! `limit`, `period_s`, `until`, `total`, `period` and `used`. Numbers are LEB128, in as few bytes as will do.

use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Amount, Authorization, Hash, PublicKey, Time, TransferId};
use smallvec::SmallVec;
use std::io;

const RESERVES: u8 = 1;
const HAS_PAYEES: u8 = 2;
const HAS_CARD: u8 = 4;

/// A single card needs no allocation, which would be cold by the time that it is freed.
#[derive(Clone)]
pub(crate) struct Records(SmallVec<[u8; 96]>);

/// The same, borrowed. It is well-formed, and its Borsh encoding is that of the list of authorizations.
#[derive(Clone, Copy)]
pub(crate) struct Packed<'a>(pub &'a [u8]);

impl Records {
    pub fn of(records: &[Authorization]) -> Self {
        let mut packed = Self(SmallVec::new());
        packed.put(records.len() as u64);
        for &Authorization { id, key, payees, limit, period_s, until, reserve, card, total, period, used } in records {
            let flag = |is_set, flag| if is_set { flag } else { 0 };
            packed
                .0
                .push(flag(reserve, RESERVES) | flag(payees.is_some(), HAS_PAYEES) | flag(card.is_some(), HAS_CARD));
            for bytes in [Some(id.0), Some(key.0), payees.map(|it| it.0), card.map(|it| it.0)].iter().flatten() {
                packed.0.extend_from_slice(bytes);
            }
            [limit.0, period_s.into(), until.0, total.0, period, used.0].into_iter().for_each(|it| packed.put(it));
        }
        packed
    }

    fn put(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.0.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.0.push(number as u8);
    }

    pub fn packed(&self) -> Packed<'_> {
        Packed(&self.0)
    }
}

impl BorshSerialize for Records {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0[..].serialize(writer)
    }
}

impl BorshDeserialize for Records {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bytes = Vec::<u8>::deserialize_reader(reader)?;
        let mut rest = &bytes[..];
        let packed = Packed::take(&mut rest).filter(|_| rest.is_empty());
        packed.map(Packed::to_owned).ok_or(io::ErrorKind::InvalidData.into())
    }
}

impl<'a> Packed<'a> {
    pub const NONE: Self = Self(&[0]);

    /// The first account's of these bytes, which may be a stranger's.
    pub fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let all = *bytes;
        (0..take_number(bytes)?).try_for_each(|_| take_record(bytes).map(drop))?;
        Some(Self(&all[..all.len() - bytes.len()]))
    }

    pub fn len(mut self) -> usize {
        take_number(&mut self.0).expect("it is well-formed") as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == [0]
    }

    pub fn iter(mut self) -> impl Iterator<Item = Authorization> {
        take_number(&mut self.0);
        std::iter::from_fn(move || take_record(&mut self.0))
    }

    pub fn to_vec(self) -> Vec<Authorization> {
        self.iter().collect()
    }

    pub fn to_owned(self) -> Records {
        Records(SmallVec::from_slice(self.0))
    }
}

impl BorshSerialize for Packed<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.len() as u32).serialize(writer)?;
        self.iter().try_for_each(|record| record.serialize(writer))
    }
}

fn take_record(bytes: &mut &[u8]) -> Option<Authorization> {
    let flags = *bytes.split_off_first().filter(|&&it| it <= RESERVES | HAS_PAYEES | HAS_CARD)?;
    let mut array = || bytes.split_off(..32)?.first_chunk().copied();
    let (id, key) = (TransferId(array()?), PublicKey(array()?));
    let payees = if flags & HAS_PAYEES == 0 { None } else { Some(Hash(array()?)) };
    let card = if flags & HAS_CARD == 0 { None } else { Some(TransferId(array()?)) };
    let mut number = || take_number(bytes);
    let (limit, period_s, until) = (Amount(number()?), number()?.try_into().ok()?, Time(number()?));
    let (total, period, used) = (Amount(number()?), number()?, Amount(number()?));
    let reserve = flags & RESERVES != 0;
    Some(Authorization { id, key, payees, limit, period_s, until, reserve, card, total, period, used })
}

/// Only the shortest spelling passes, so that all validators hold the same bytes.
#[inline(always)]
fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = u64::from(*bytes.split_off_first()?);
        number |= (byte & 0x7f) << shift;
        if byte < 0x80 {
            return (number >> shift == byte && (byte > 0 || shift == 0)).then_some(number);
        }
    }
    None
}
