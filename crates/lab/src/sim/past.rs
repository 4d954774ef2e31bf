//! I8: what a seed's network may have from one before it. The simulator plays no export, so this is made up.

use super::offices::key_of;
use crate::check::keys::{day_of, terms_of};
use ledger::opening::Carried;
use protocol::fixtures::debit;
use protocol::{Address, Amount, Backing, Day, Fare, NetworkId, Row, RowSubject, Time, Transfer, TransferId};
use std::time::Duration;

/// The first so many of the riders' keys have been used there.
pub const CARRIED_KEYS: u32 = 4;
const DAY: Duration = Duration::from_secs(86_400);

/// One of eight that nobody checks. Their last days are from the day before the genesis to a month after it.
pub fn past_fare(accounts: [Address; 4], genesis: Time, number: u32) -> Fare {
    let [payer, payee] = [number + 1, number].map(|it| accounts[it as usize % 4]);
    let expiry = genesis - DAY * [90, 90, 89, 60, 91, 90, 89, 60][number as usize];
    let (network, nonce) = (NetworkId([0x0d; 16]), [number as u8; 16]);
    Fare::Transfer(Transfer { network, payer, payee, amount: Amount(60), nonce, reference: Default::default(), expiry })
}

/// Some rows lapse at the first midnight, and two of the accounts may have lost debits.
pub fn carried(accounts: [Address; 4], genesis: Time) -> Carried {
    let (today, mut rows) = (day_of(genesis).0, Vec::new());
    let mut add = |account: Address, subject, last_day| {
        let (first, signer) =
            (TransferId([rows.len() as u8; 32]), *account.0.0.first_chunk().expect("a key is longer"));
        rows.push(Row { account, subject, first, signer, sponsor: [0; 8], last_day, backing: Backing::Carried });
    };
    for (account, number) in accounts.into_iter().flat_map(|it| (0..CARRIED_KEYS).map(move |number| (it, number))) {
        let terms = terms_of(&debit(None, &[(accounts[1], 1 + u64::from(number))]));
        add(account, RowSubject::Payment { key: key_of(number), terms }, Day(today + [0, 300][number as usize % 2]));
    }
    for (number, fare) in (0..4).map(|number| (number, past_fare(accounts, genesis, number))) {
        add(accounts[number as usize], RowSubject::refund(fare.id(), key_of(1), Amount(30)), fare.last_day());
    }
    let gaps = vec![accounts[0].bucket(), accounts[2].bucket()];
    Carried { rows, gaps, opened: genesis, swept: Day(today - 1), ..Carried::default() }
}
