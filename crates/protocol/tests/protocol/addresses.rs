//! M1, M2: addresses, weak keys, and the form of a transfer.

use crate::signatures::{small_order_encodings, unreduced_encodings};
use bech32::{Bech32, Bech32m, Hrp};
use proptest::prelude::*;
use ridgeline_protocol::fixtures::{NETWORK, START, address, transfer};
use ridgeline_protocol::*;
use std::time::Duration;

const ALPHABET: &[u8] = b"qpzry9x8gf2tvdw0s3jn54khce6mua7l";

fn parses(bytes: &[u8]) -> bool {
    str::from_utf8(bytes).unwrap().parse::<Address>().is_ok()
}

#[test]
fn every_single_slip_of_the_hand_is_caught() {
    let text = address(0).to_string().into_bytes();
    assert!(parses(&text) && text.len() == 63);
    let slip = |change: &dyn Fn(&mut Vec<u8>)| {
        let mut typed = text.clone();
        change(&mut typed);
        assert!(typed == text || !parses(&typed), "{}", typed.escape_ascii());
    };
    for place in 0..text.len() {
        slip(&|typed| _ = typed.remove(place));
        slip(&|typed| typed.truncate(place));
        slip(&|typed| typed.swap(place, place.saturating_sub(1)));
        for key in b' '..=b'~' {
            slip(&|typed| typed[place] = key);
            slip(&|typed| typed.insert(place, key));
        }
    }
}

#[test]
fn look_alikes_are_refused() {
    let (key, toll) = (address(0).0.0, Hrp::parse("toll").unwrap());
    for (text, why) in [
        (bech32::encode::<Bech32>(toll, &key), AddressError::Checksum),
        (bech32::encode::<Bech32m>(Hrp::parse("tolls").unwrap(), &key), AddressError::Foreign),
        (bech32::encode::<Bech32m>(toll, &key[..31]), AddressError::Foreign),
        (bech32::encode::<Bech32m>(toll, &[&key[..], &[0]].concat()), AddressError::Foreign),
    ] {
        assert_eq!(text.unwrap().parse::<Address>(), Err(why));
    }
}

#[test]
fn weak_keys_can_neither_pay_nor_be_paid() {
    for weak in small_order_encodings().into_iter().chain(unreduced_encodings()).map(|key| Address(PublicKey(key))) {
        assert_eq!(weak.to_string().parse::<Address>(), Err(AddressError::Unusable));
        let fare = transfer(0, 1, 250, 0).transfer;
        assert_eq!(Transfer { payer: weak, ..fare.clone() }.check_form(NETWORK), Err(Invalid::WeakKey));
        assert_eq!(Transfer { payee: weak, ..fare }.check_form(NETWORK), Err(Invalid::WeakKey));
    }
}

#[test]
fn an_address_that_is_not_on_the_curve_is_refused() {
    let mut two = [0; 32];
    two[0] = 2;
    assert_eq!(Address(PublicKey(two)).to_string().parse::<Address>(), Err(AddressError::Unusable));

    let burning = Transfer { payee: Address(PublicKey(two)), ..transfer(0, 1, 250, 0).transfer };
    assert_eq!(burning.sign(&fixtures::wallet(0)).verify(NETWORK, &Zip215).err(), Some(Invalid::WeakKey));
}

#[test]
fn a_signature_covers_every_field_of_a_transfer() {
    let changes: [fn(&mut Transfer); 7] = [
        |transfer| transfer.network = NetworkId([1; 16]),
        |transfer| transfer.payer = address(2),
        |transfer| transfer.payee = address(2),
        |transfer| transfer.amount = Amount(251),
        |transfer| transfer.nonce[15] = 1,
        |transfer| transfer.reference = "gate 7".parse().unwrap(),
        |transfer| transfer.expiry.0 += 1,
    ];
    assert!(transfer(0, 1, 250, 0).verify(NETWORK, &Zip215).is_ok());
    for change in changes {
        let mut signed = transfer(0, 1, 250, 0);
        change(&mut signed.transfer);
        let network = signed.transfer.network;
        assert_eq!(signed.verify(network, &Zip215), Err(Invalid::BadSignature));
    }
}

#[test]
fn timing_changes_at_exactly_the_documented_instants() {
    let fare = Transfer { expiry: START, ..transfer(0, 1, 250, 0).transfer };
    for (last, before, after) in [
        (START - MAX_LIFETIME - Duration::from_micros(1), Timing::Early, Timing::Live),
        (START, Timing::Live, Timing::InGrace),
        (START + GRACE, Timing::InGrace, Timing::PastGrace),
    ] {
        assert_eq!((fare.timing(last), fare.timing(Time(last.0 + 1))), (before, after));
    }
    assert_eq!(Transfer { expiry: Time::NEVER, ..fare }.timing(START), Timing::Early);
}

proptest! {
    #[test]
    fn every_real_key_has_an_address_in_either_case(seed: [u8; 32]) {
        let address = Address(SecretKey::from_seed(seed).public());
        prop_assert_eq!(address.to_string().parse(), Ok(address));
        prop_assert_eq!(address.to_string().to_uppercase().parse(), Ok(address));
    }

    #[test]
    fn up_to_four_wrong_characters_are_caught(number: u64, typos in prop::collection::vec((5..63_usize, 0..32_usize), 1..=4)) {
        let text = address(number).to_string().into_bytes();
        let mut typed = text.clone();
        typos.into_iter().for_each(|(place, letter)| typed[place] = ALPHABET[letter]);
        prop_assert!(typed == text || !parses(&typed));
    }

    #[test]
    fn no_text_panics_a_parser(text in "(toll1)?\\PC{0,70}") {
        prop_assert!(text.parse::<Address>().is_err() && text.parse::<Signature>().is_err());
        // These two are separators to Unicode, not controls, and so are drawn.
        let breaks_a_line = text.contains(['\u{2028}', '\u{2029}']);
        prop_assert_eq!(text.parse::<Reference>().is_ok(), text.len() <= Reference::MAX_BYTES && !breaks_a_line);
    }
}
