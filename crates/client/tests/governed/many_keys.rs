//! G3: snapshots and bulletins bring successions in pages, so that none of their messages grows with a network's age.

use crate::network::{B, GOV, Network, Setting, standby};
use protocol::wire::{CatchUp, Membership, PeerMessage};
use protocol::{Action, Epoch, Member, PublicKey, SEATS, codec};

/// It stands for a frame, or for what a slow link brings in time.
const LARGEST_MESSAGE: usize = 320 << 10;

/// With the longest address, so that a hundred successions fill a page.
fn add_spare(network: &mut Network, number: u64) -> PublicKey {
    let (key, member) = standby(number);
    network.order(Action::AddStandby {
        member: Member { endpoint: format!("{number:0>250}:7000"), ..member },
        site: None,
    });
    let (public, contacts) = (key.public(), network.committee(GOV).members.to_vec());
    network.install(key, None);
    network.kill([public]);
    network.machine(public).contacts = contacts;
    network.boot([public]);
    network.until("it is spare", |network| network.state().spares().iter().any(|spare| spare.key == public));
    public
}

fn is_small(message: &PeerMessage) -> bool {
    !matches!(message, PeerMessage::Membership(_) | PeerMessage::CatchUp(CatchUp::Part(_)))
        || codec::encoded_len(message) <= LARGEST_MESSAGE
}

#[test]
fn standbys_are_seated_and_shards_added_when_the_successions_fit_no_message() {
    let mut network = Network::start(Setting::paused(1, 0));
    network.is_quiet = true;
    network.meddle(|_, _, message| is_small(message));
    let mut numbers = 0..;
    let mut add = |network: &mut Network| add_spare(network, numbers.next().unwrap());
    for change in 0..120 {
        let (standby, validator) = (Some(add(&mut network)), network.committee(GOV).keys()[change % SEATS]);
        network.carry_out(Action::Replace { validator, standby });
    }
    assert!(codec::encoded_len(network.foremost(GOV).chain().lineage().since(Epoch(0))) > LARGEST_MESSAGE);

    // From here on, two of governance send pages, and then a bulletin that does not follow from them.
    let liars = [network.leader(GOV), network.committee(GOV).keys()[0]];
    network.meddle(move |from, _, message| {
        if liars.contains(&from)
            && let PeerMessage::Membership(Membership::Bulletin(bulletin)) = message
        {
            bulletin.introductions.clear();
        }
        is_small(message)
    });
    (0..SEATS).for_each(|_| _ = add(&mut network));
    network.carry_out(Action::AddShard { standbys: Vec::new() });
    // The new shard's snapshots have all of governance's successions, for its warrant.
    let (newcomer, validator) = (add(&mut network), network.committee(B).keys()[3]);
    network.carry_out(Action::Replace { validator, standby: Some(newcomer) });
    network.until("it signs", |network| network.is_active(newcomer));
    let lineage = |key| network.validator(key).unwrap().chain().lineage().since(Epoch(0))[0].clone();
    assert!(codec::encoded_len(&lineage(newcomer)) > LARGEST_MESSAGE, "its warrant is whole again");
    network.open_gates();
    network.audit();
}
