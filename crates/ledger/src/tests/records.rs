//! P15: records against a plain map, through splits, merges, rival branches and pieces.

use super::*;
use crate::packed::{Packed, Records};
use crate::{Account, BadPiece, Edits, Import, Patch, PieceRecords, Version};
use protocol::{Authorization, DEPOSIT, Owners, Time, TransferId, codec};
use std::collections::BTreeMap;

type Model = BTreeMap<Address, (Amount, Vec<Authorization>)>;

/// As large as any.
fn hold(limit: u64) -> Authorization {
    let (id, key, payees) = (TransferId([limit as u8; 32]), PublicKey([1; 32]), Some(Hash::ZERO));
    let (limit, total, used, card) = (Amount(limit), Amount::ZERO, Amount::ZERO, Some(id));
    Authorization { id, key, payees, limit, period_s: 0, until: Time(9), reserve: true, card, total, period: 0, used }
}

/// By another way than the version took: as buckets arrive.
fn built(model: &Model) -> Ledger {
    let mut ledger = Version::default();
    model.iter().for_each(|(&address, (balance, _))| ledger.stow(&Account::new(address), *balance));
    model.iter().for_each(|(&address, (_, records))| ledger.stow_records(&Account::new(address), records));
    Bucket::all().take(4).for_each(|bucket| ledger.take_title(bucket, &Owners::of(&[SHARD])));
    ledger.seal();
    ledger.ledger()
}

/// Leaves the account with nothing available.
fn set(version: &mut Version, model: &mut Model, address: Address, records: Vec<Authorization>) {
    let (account, balance) = (Account::new(address), Amount(Authorization::locked(&records) as u64));
    let (had, old) = model.remove(&address).unwrap_or_default();
    assert!(version.authorizations(&account) == old && version.debit(&account, Amount(1)).is_err());
    version.credit(&account, balance);
    version.set_authorizations(&account, records.clone());
    version.debit(&account, had).unwrap();
    model.extend((!records.is_empty()).then_some((address, (balance, records))));
}

#[test]
fn every_version_proves_its_own_records_whatever_came_before_or_after() {
    for seed in 0..20 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut versions = vec![(Version::from(open(&[])), Model::new())];
        for _ in 0..25 {
            let parent = if rng.u8(..5) == 0 { rng.usize(..versions.len()) } else { versions.len() - 1 };
            let ((mut version, mut model), most) = (versions[parent].clone(), rng.usize(..3));
            let count = if rng.bool() { 4 } else { rng.usize(..300) };
            let some = Vec::from_iter(HELD.iter().copied().cycle().skip(rng.usize(..30)).take(count));
            if rng.bool() {
                version.warm(&Vec::from_iter(Account::each(&some)));
            }
            for address in some {
                let records = (0..rng.usize(..=most)).map(|_| hold(rng.u64(1..4))).collect();
                set(&mut version, &mut model, address, records);
            }
            let root = version.seal();
            assert_eq!(root, built(&model).seal());
            let mut patch = Patch::default();
            Edits::merge([&version.take_edits()].into_iter()).into_iter().for_each(|it| patch.add(it));
            assert_eq!(patch.apply(built(&versions[parent].1), &|| ()).unwrap().seal(), root);
            versions.push((version, model));
        }
        for (version, model) in &versions {
            let root = built(model).seal();
            for address in &HELD[..40] {
                let proof = version.prove(&Account::new(*address)).unwrap();
                assert_eq!(proof.verify(&root), Ok(()));
                assert_eq!((proof.balance(), proof.records.own), model.get(address).cloned().unwrap_or_default());
            }
            assert_eq!(version.ledger().weight(), model.values().map(|it| 1 + 5 * it.1.len() as u64).sum());
        }
    }
}

#[test]
fn pieces_are_cut_by_bytes_and_pass_only_with_their_very_records() {
    let mut ledger = built(&HELD.iter().zip(0..).map(|(&it, n)| (it, (Amount(999), vec![hold(1); n % 17]))).collect());
    let root = ledger.seal();
    let mut import = Import::begin(ledger.outline(), &root).unwrap();
    for cutting in ledger.cuttings_of(1500) {
        let (piece, records) = (cutting.piece(), cutting.listed_records());
        assert!(codec::encoded_len(&(&piece, &records)) <= cutting.encoded_len() && cutting.encoded_len() < 61_000);
        let mut raised = records.clone();
        raised[0].1[0].limit.0 += 1;
        for false_ones in [raised, records[1..].to_vec(), Vec::new()] {
            assert_eq!(import.add_with(&piece, &PieceRecords::of(&piece, &false_ones)), Err(BadPiece::Accounts));
        }
        assert_eq!(PieceRecords::of(&piece, &records), cutting.records());
        import.add_with(&piece, &cutting.records()).unwrap();
    }
    assert_eq!(import.finish().unwrap().seal(), root);
}

#[test]
fn a_deposit_buys_no_more_bytes_than_it_would_as_accounts() {
    assert!(codec::encoded_len(&hold(1)) <= DEPOSIT.0 as usize * size_of::<(Address, Amount)>());
}

#[test]
fn packed_records_have_one_spelling_and_the_digest_of_the_list() {
    let largest = Authorization { period_s: u32::MAX, until: Time::NEVER, period: 1 << 63, ..hold(127) };
    let card = Authorization { payees: None, card: None, reserve: false, ..hold(128) };
    for list in [vec![], vec![card], vec![largest, card, hold(0)]] {
        let records = Records::of(&list);
        let bytes = records.packed().0;
        assert_eq!((records.packed().to_vec(), codec::encode(&records.packed())), (list.clone(), codec::encode(&list)));
        for bit in 0..8 * bytes.len() {
            let mut changed = bytes.to_vec();
            changed[bit / 8] ^= 1 << (bit % 8);
            let respelt = |it: Packed| Records::of(&it.to_vec()).packed().0 != it.0;
            assert!(!Packed::take(&mut &changed[..]).is_some_and(respelt));
            assert!(Packed::take(&mut &bytes[..bit / 8]).is_none());
        }
    }
}
