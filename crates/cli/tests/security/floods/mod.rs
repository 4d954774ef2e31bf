//! Riders and operators are served during a flood. These tests go by the clock, with wide margins, and run one at a time.

mod access_keys;
mod frames;
mod noisy_liars;

use crate::rig::{Rig, SHARD};
use fleet::Derived;
use protocol::{SecretKey, SignedTransfer};
use std::time::{Duration, Instant};

/// Far more than a fare takes, even on a busy machine.
const PATIENCE: Duration = Duration::from_secs(2);

/// An access key of its own, as a gate or a gateway would be given. The folder's key stays the operators'.
fn grant_access(rig: &Rig) -> SecretKey {
    let key = node::key_file::generate();
    rig.shell.events(&format!("admin grant-access {} --roles read,follow --timeout 100", key.public()), 0);
    std::thread::sleep(Duration::from_secs(3));
    key
}

/// Pays one fare of [`SHARD`] after another. Says how many were paid in time, and of how many.
fn time_fares(rig: &Rig, seconds: u64, pay: impl Fn(&SignedTransfer) -> bool) -> (usize, usize) {
    let mut payers = (0..1000).map(Derived::Wallet).filter(|&it| rig.shard_of(it) == SHARD).cycle();
    let (began, mut good, mut all) = (Instant::now(), 0, 0);
    while began.elapsed() < Duration::from_secs(seconds) {
        let (fare, tapped) = (rig.fare(payers.next().unwrap(), Derived::Merchant(0), 1), Instant::now());
        let is_good = pay(&fare) && tapped.elapsed() < PATIENCE;
        // Riders come ten a second, so a long wait counts for all who came meanwhile.
        let riders = (tapped.elapsed().as_millis() as usize / 100).max(1);
        (good, all) = (good + if is_good { riders } else { 0 }, all + riders);
        std::thread::sleep(Duration::from_millis(100).saturating_sub(tapped.elapsed()));
    }
    println!("{good} of {all} riders were served within {PATIENCE:?}");
    (good, all)
}

fn pay_directly(rig: &Rig, fare: &SignedTransfer) -> bool {
    matches!(rig.block_on(rig.client.pay(fare.clone(), PATIENCE)), client::Payment::Paid(_))
}

#[track_caller]
fn assert_served((good, all): (usize, usize), when: &str) {
    assert!(good * 2 >= all, "{when}, only {good} of {all} riders were served within {PATIENCE:?}");
}
