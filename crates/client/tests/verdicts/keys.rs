//! Signatures, addresses and transfers.

use crate::forge::{hex, with};
use bech32::{Bech32, Bech32m, ByteIterExt, Fe32, Fe32IterExt, Hrp};
use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT as BASE, EIGHT_TORSION};
use curve25519_dalek::scalar::Scalar;
use protocol::fixtures::{self, address, wallet};
use protocol::*;
use serde_json::{Value, json};
use sha2::{Digest, Sha512};

const MESSAGE: Hash = Hash([7; 32]);
const IDENTITY: [u8; 32] = point(1, 0, 0);
/// No `x` goes with this `y`.
const NO_POINT: [u8; 32] = point(2, 0, 0);
/// `y = p + 3`: a point of large order, encoded as it should not be.
const UNREDUCED: [u8; 32] = point(0xf0, 0xff, 0x7f);
/// The six other encodings of points of small order.
const NON_CANONICAL: [(&str, [u8; 32]); 6] = [
    ("y = 1, and a negative zero", point(1, 0, 0x80)),
    ("y = p - 1, and a negative zero", point(0xec, 0xff, 0xff)),
    ("y = p", point(0xed, 0xff, 0x7f)),
    ("y = p, and an odd x", point(0xed, 0xff, 0xff)),
    ("y = p + 1", point(0xee, 0xff, 0x7f)),
    ("y = p + 1, and a negative zero", point(0xee, 0xff, 0xff)),
];

const fn point(first: u8, between: u8, last: u8) -> [u8; 32] {
    let mut bytes = [between; 32];
    (bytes[0], bytes[31]) = (first, last);
    bytes
}

pub fn signatures() -> Vec<Value> {
    let (secret, nonce) = (Scalar::from(0x5ec2e7_u64), Scalar::from(0xd1ce_u64));
    let s = |r: [u8; 32], key: [u8; 32], nonce: Scalar| {
        let k = Scalar::from_bytes_mod_order_wide(&Sha512::digest([r, key, MESSAGE.0].concat()).into());
        (nonce + k * secret).to_bytes()
    };
    let case = |name: &str, good: bool, key: [u8; 32], r: [u8; 32], s: [u8; 32]| {
        let verdict = if good { "ok" } else { "BadSignature" };
        json!({ "name": name, "verdict": verdict, "key": hex(&key), "message": MESSAGE, "signature": hex(&(r, s)) })
    };
    let (key, r) = ((BASE * secret).compress().0, (BASE * nonce).compress().0);
    let honest = s(r, key, nonce);
    let mut cases = vec![
        case("an ordinary one", true, key, r, honest),
        case("a bit of S flipped", false, key, r, with(&honest, |s| s[0] ^= 1)),
        case("R negated", false, key, with(&r, |r| r[31] ^= 0x80), honest),
        case("S + L", false, key, r, plus_order(honest)),
        case("S = L, where 0 would do", false, IDENTITY, IDENTITY, plus_order([0; 32])),
        case("S with its top bit set", false, key, r, with(&honest, |s| s[31] |= 0x80)),
        case("A is no point", false, NO_POINT, IDENTITY, [0; 32]),
        case("R is no point", false, IDENTITY, NO_POINT, [0; 32]),
        case("A is unreduced and of large order", false, UNREDUCED, IDENTITY, [0; 32]),
    ];
    for (index, torsion) in EIGHT_TORSION.iter().enumerate().skip(1) {
        let [mixed_key, mixed_r] = [secret, nonce].map(|scalar| (BASE * scalar + torsion).compress().0);
        cases.push(case(&format!("torsion {index} in A"), true, mixed_key, r, s(r, mixed_key, nonce)));
        cases.push(case(&format!("torsion {index} in R"), true, key, mixed_r, s(mixed_r, key, nonce)));
    }
    for (name, odd) in NON_CANONICAL {
        cases.push(case(&format!("A has {name}"), true, odd, r, nonce.to_bytes()));
        // Unlike ZIP-215's own 196 cases, these depend on `k`: they tell whether R is hashed as it was received.
        let reencoded = curve25519_dalek::edwards::CompressedEdwardsY(odd).decompress().unwrap().compress().0;
        cases.push(case(&format!("R has {name}"), true, key, odd, s(odd, key, Scalar::ZERO)));
        let rehashed = s(reencoded, key, Scalar::ZERO);
        cases.push(case(&format!("R has {name}, but was hashed in canonical form"), false, key, odd, rehashed));
    }
    cases
}

fn plus_order(s: [u8; 32]) -> [u8; 32] {
    let (order_less_one, mut carry) = ((-Scalar::ONE).to_bytes(), 1);
    std::array::from_fn(|index| {
        let sum = u16::from(s[index]) + u16::from(order_less_one[index]) + carry;
        carry = sum >> 8;
        sum as u8
    })
}

pub fn addresses() -> Vec<Value> {
    let (key, text, toll) = (address(0).0, address(0).to_string(), Hrp::parse_unchecked("toll"));
    let encode = |prefix, bytes: &[u8]| bech32::encode::<Bech32m>(prefix, bytes).unwrap();
    let mut groups: Vec<_> = key.0.into_iter().bytes_to_fes().collect();
    groups[51] += Fe32::P;
    let good = [("lower case", text.clone()), ("upper case", text.to_uppercase())];
    let bad = [
        ("mixed case", text.replacen('t', "T", 1)),
        ("a typo", text.replacen("1n", "1m", 1)),
        ("the older bech32's checksum", bech32::encode::<Bech32>(toll, &key.0).unwrap()),
        ("another prefix", encode(Hrp::parse_unchecked("tall"), &key.0)),
        ("31 bytes", encode(toll, &key.0[1..])),
        ("33 bytes", encode(toll, &[&key.0[..], &[0]].concat())),
        ("padding that is not zero", groups.into_iter().with_checksum::<Bech32m>(&toll).chars().collect()),
        ("a space after it", format!("{text} ")),
        ("a key of small order", encode(toll, &EIGHT_TORSION[1].compress().0)),
        ("an unreduced key", encode(toll, &UNREDUCED)),
        ("a key that is no point", encode(toll, &NO_POINT)),
    ];
    let good = good.map(|(name, text)| json!({ "name": name, "verdict": "ok", "text": text, "key": key }));
    good.into_iter()
        .chain(bad.map(|(name, text)| json!({ "name": name, "verdict": "Malformed", "text": text })))
        .collect()
}

pub fn transfers() -> Vec<Value> {
    let good = fixtures::transfer(0, 1, 250, 1);
    let signed = |change: &dyn Fn(&mut Transfer)| hex(&with(&good.transfer, change).sign(&wallet(0)));
    let to = |key| signed(&|it| it.payee = Address(PublicKey(key)));
    let noted = |reference: &[u8]| {
        let Transfer { network, payer, payee, amount, nonce, expiry, .. } = good.transfer;
        let fields = (network, payer, payee, amount, nonce, reference, expiry);
        hex(&(fields, wallet(0).sign(&Hash::of(Domain::Transfer, &fields))))
    };
    let by_anyone = SignedTransfer {
        transfer: with(&good.transfer, |it| it.payer = Address(PublicKey(IDENTITY))),
        signature: Signature([IDENTITY, [0; 32]].concat().try_into().unwrap()),
    };
    let cases = [
        ("a fare", "ok", hex(&good)),
        ("the largest amount", "ok", signed(&|it| it.amount = Amount(u64::MAX))),
        ("a reference of 64 bytes", "ok", noted("é".repeat(32).as_bytes())),
        ("a reference that begins with a byte order mark", "ok", noted("\u{feff}gate 🚇".as_bytes())),
        ("a payee that is no point, and not weak", "WeakKey", to(NO_POINT)),
        ("another network's", "WrongNetwork", signed(&|it| it.network.0[0] ^= 1)),
        ("nothing to pay", "ZeroAmount", signed(&|it| it.amount = Amount::ZERO)),
        ("a payee of small order", "WeakKey", to(EIGHT_TORSION[3].compress().0)),
        ("an unreduced payee", "WeakKey", to(UNREDUCED)),
        ("a payer for whom anyone can sign", "WeakKey", hex(&by_anyone)),
        ("the amount raised after signing", "BadSignature", hex(&with(&good, |it| it.transfer.amount.0 += 1))),
        ("signed by the payee", "BadSignature", hex(&good.transfer.clone().sign(&wallet(1)))),
        ("a reference of 65 bytes", "Malformed", noted(&[b'a'; 65])),
        ("a reference that is not UTF-8", "Malformed", noted(&[0xc0, 0x80])),
        ("a reference with a line break", "Malformed", noted(b"a\nb")),
        ("a reference with U+0085", "Malformed", noted("\u{85}".as_bytes())),
        ("a reference that turns the text around", "Malformed", noted("\u{202e}".as_bytes())),
        ("a byte too many", "Malformed", hex(&(&good, 0_u8))),
        ("a byte too few", "Malformed", with(&hex(&good), |bytes| bytes.truncate(bytes.len() - 2))),
    ];
    cases.map(|(name, verdict, bytes)| json!({ "name": name, "verdict": verdict, "bytes": bytes })).into()
}
