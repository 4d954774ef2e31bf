use super::*;
use crate::opening::{MAGIC, OpeningError, read, read_from, write};
use std::io::{self, Read};

const FIRST_ACCOUNT: usize = MAGIC.len() + 2;

#[test]
fn the_format_is_pinned() {
    let (file, summary) = write(&PLACEMENT, SHARD, &[(HELD[0], Amount(0x0102))]).unwrap();
    assert_eq!(file, [&b"ridgeline-opens\n\x04\0"[..], &HELD[0].0.0, &[2, 1, 0, 0, 0, 0, 0, 0]].concat());
    assert_eq!((summary.accounts, summary.total), (1, Amount(0x0102)));
}

#[test]
fn bad_balances_are_not_written() {
    let refusal = |balances: &[_]| write(&PLACEMENT, SHARD, balances).unwrap_err();
    let (a, b, one) = (HELD[0], HELD[1], Amount(1));
    assert_eq!(refusal(&[(a, one), (b, one), (a, one)]), OpeningError::Repeated(a));
    assert_eq!(refusal(&[(a, Amount::ZERO)]), OpeningError::Empty(a));
    assert_eq!(refusal(&[(a, one), (foreign(), one)]), OpeningError::Foreign(foreign()));
    assert_eq!(refusal(&[(a, one), (b, Amount(u64::MAX))]), OpeningError::Supply);

    let weak = Address(PublicKey([0; 32]));
    assert_eq!(write(&Placement::even(1), SHARD, &[(weak, one)]), Err(OpeningError::WeakKey(weak)));
}

#[test]
fn a_file_with_any_byte_changed_or_missing_is_refused() {
    let (file, summary) = write(&PLACEMENT, SHARD, &funded(5)).unwrap();
    let refusal = |file: &[u8]| read(&PLACEMENT, SHARD, file, &summary, || ()).err();
    assert_eq!(refusal(&file), None);
    for at in 0..file.len() {
        let mut changed = file.clone();
        changed[at] ^= 0x10;
        assert!(refusal(&changed).is_some() && refusal(&file[..at]).is_some(), "byte {at}");
    }
    assert_eq!(refusal(&[&MAGIC[..], &[1, 0]].concat()), Some(OpeningError::Version(1)));
    assert_eq!(refusal(&[&MAGIC[..], &[2, 0]].concat()), Some(OpeningError::Version(2)));
    assert_eq!(refusal(&[&MAGIC[..], &[3, 0]].concat()), Some(OpeningError::Version(3)));
    assert_eq!(refusal(&[&MAGIC[..], &[6, 0]].concat()), Some(OpeningError::Version(6)));
    assert_eq!(refusal(&file[..FIRST_ACCOUNT + 40]), Some(OpeningError::Mismatch));

    let mut shuffled = file.clone();
    shuffled[FIRST_ACCOUNT..].rotate_left(40);
    assert!(matches!(refusal(&shuffled), Some(OpeningError::Repeated(_))));
}

#[test]
fn a_long_file_is_read_in_pieces_and_a_failure_on_the_way_is_told() {
    struct Failing;
    impl Read for Failing {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            Err(io::Error::other("bad sector"))
        }
    }
    let placement = Placement::even(1);
    let balances: Vec<_> = addresses().zip((1..=3000).map(Amount)).collect();
    let (file, summary) = write(&placement, SHARD, &balances).unwrap();
    let open =
        |file: &mut dyn Read| read_from(&placement, SHARD, file, &summary, || ()).map(|it| it.map(|it| it.accounts()));

    let (first, rest) = file.split_at(50_001);
    assert_eq!(open(&mut first.chain(rest)).unwrap(), Ok(3000));
    assert_eq!(open(&mut first.chain(io::empty())).unwrap(), Err(OpeningError::Format));
    assert_eq!(open(&mut first.chain(Failing)).unwrap_err().to_string(), "bad sector");
    assert!(open(&mut file.chain(Failing)).is_err());
}
