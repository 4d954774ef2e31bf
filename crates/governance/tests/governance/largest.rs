//! M7: the whole state travels in one frame, to a client and in a snapshot.

use crate::bench::{Bench, standby};
use protocol::*;
use ridgeline_governance::Governance;

/// 48 shards, all the standbys and access keys that can be listed, the longest names, and the longest decisions.
#[test]
fn the_fullest_state_fits_a_frame_and_is_decoded_only_under_its_root() {
    let key = |number| SecretKey::derived("access", number).public();
    let mut bench = Bench::new(48, |genesis| {
        let directory = &mut genesis.directory;
        directory.standbys = (0..1024).map(|number| standby(number, &"x".repeat(250))).collect();
        directory.access_keys = (0..1024 - 256).map(key).collect();
        genesis.constitution.sites = directory.validators().map(|it| (it.key, "x".repeat(255))).collect();
    });
    (1024 - 256..1024).for_each(|number| bench.command(Action::GrantAccess { key: key(number) }));

    let (mut bytes, root) = (codec::encode(&bench.state), bench.state.root());
    println!("{} bytes", bytes.len());
    assert!((7 << 20..wire::MAX_RUN_BYTES).contains(&bytes.len()), "{} bytes", bytes.len());
    assert_eq!(Governance::decode_under(&root, &bytes).map(|state| state.root()), Some(root));
    bytes[0] ^= 1;
    assert!(codec::decode::<Governance>(&bytes).is_ok() && Governance::decode_under(&root, &bytes).is_none());
}
