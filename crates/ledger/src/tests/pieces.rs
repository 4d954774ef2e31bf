use super::*;
use crate::{Account, BadPiece, Import, PIECE_ACCOUNTS, Piece};
use protocol::codec::{decode, encode};

fn pieces(ledger: &Ledger, most: usize) -> Vec<Piece> {
    ledger.cuttings_of(most).map(|cutting| cutting.piece()).collect()
}

/// The value with one bit flipped, for each byte in which that still decodes.
fn tampered<T: borsh::BorshSerialize + borsh::BorshDeserialize>(value: &T) -> impl Iterator<Item = T> {
    let bytes = encode(value);
    (0..bytes.len()).filter_map(move |at| {
        let mut changed = bytes.clone();
        changed[at] ^= 1 << (at % 8);
        decode(&changed).ok()
    })
}

#[test]
fn a_ledger_is_put_together_again_from_pieces_of_any_size() {
    for (accounts, most) in [(0, 16), (2, 16), (300, 16), (300, 40), (300, PIECE_ACCOUNTS)] {
        let mut ledger = open(&funded(accounts));
        let mut import = Import::begin(ledger.outline(), &ledger.seal()).unwrap();
        for cutting in ledger.cuttings_of(most) {
            assert!(!import.is_complete());
            assert_eq!(cutting.encoded_len(), encode(&cutting.piece()).len());
            import.add(&cutting.piece()).unwrap();
        }
        let mut copy = import.finish().unwrap();
        assert!(copy.balances().eq(ledger.balances()));

        for ledger in [&mut ledger, &mut copy] {
            for (address, _) in funded(accounts).into_iter().skip(20) {
                ledger.set(&Account::new(address), Amount::ZERO);
            }
        }
        assert_eq!(copy.seal(), ledger.seal());
    }
}

#[test]
fn only_the_true_next_piece_is_taken() {
    let mut ledger = open(&funded(300));
    let pieces = pieces(&ledger, 20);
    assert!(pieces.len() > 3 * 4, "every bucket is cut up");
    let mut import = Import::begin(ledger.outline(), &ledger.seal()).unwrap();
    for piece in &pieces {
        for wrong in tampered(piece).chain(pieces.iter().filter(|other| *other != piece).cloned()) {
            assert_eq!(import.add(&wrong), Err(BadPiece::Accounts));
        }
        import.add(piece).unwrap();
    }
    assert_eq!(import.add(&pieces[0]), Err(BadPiece::Surplus));
    assert_eq!(import.finish().unwrap().seal(), ledger.seal());
}

#[test]
fn one_account_many_times_over_is_refused_rather_than_split_for_ever() {
    let mut ledger = open(&funded(300));
    let crowd = decode(&encode(&(Vec::<[Hash; 2]>::new(), vec![(HELD[0], Amount(1)); 17]))).unwrap();
    assert_eq!(Import::begin(ledger.outline(), &ledger.seal()).unwrap().add(&crowd), Err(BadPiece::Accounts));
}

#[test]
fn a_changed_outline_is_refused_and_an_unfinished_import_gives_nothing() {
    let mut ledger = open(&funded(3));
    let root = ledger.seal();
    for outline in tampered(&ledger.outline()) {
        assert_eq!(Import::begin(outline, &root).err(), Some(BadPiece::Outline));
    }
    assert!(Import::begin(ledger.outline(), &root).unwrap().finish().is_none());
}

#[test]
fn a_piece_that_was_built_ahead_is_held_to_the_same() {
    let mut ledger = open(&funded(300));
    let none = &crate::PieceRecords::default();
    for most in [40, PIECE_ACCOUNTS] {
        let pieces = pieces(&ledger, most);
        let mut import = Import::begin(ledger.outline(), &ledger.seal()).unwrap();
        for piece in &pieces {
            for wrong in tampered(piece).step_by(13).chain(pieces.iter().filter(|other| *other != piece).cloned()) {
                assert_eq!(import.add_built(&wrong, none, wrong.build(none)), Err(BadPiece::Accounts));
            }
            import.add_built(piece, none, piece.build(none)).unwrap();
        }
        assert!(import.finish().unwrap().balances().eq(ledger.balances()));
    }
}
