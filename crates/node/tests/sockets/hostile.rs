//! N1: bad bytes and strangers cost their own link, and nothing else.

use crate::shard::{PATIENCE, Shard};
use net::{Event, LinkError, Links, Remote};
use protocol::fixtures::{NETWORK, access_key, validator_key, wallet};
use protocol::wire::MAX_REQUEST_BYTES;
use protocol::{Member, Seat, ShardId};

/// Sends `frame`, and says whether the link was ever up and why it ended.
async fn provoke(mut links: Links, victim: &Member, frame: &[u8]) -> (bool, LinkError) {
    links.set_roster([victim], &[]);
    links.send(Remote::Validator(victim.key), frame);
    let (mut was_up, mut ending) = (false, None);
    loop {
        tokio::time::timeout(PATIENCE, links.ready()).await.expect("the link stays open");
        links.receive(|event| {
            match event {
                Event::Up(..) => was_up = true,
                Event::Down(_, why) => ending = Some(why),
                Event::Frame(..) => {}
            }
            Ok(())
        });
        if let Some(why) = ending {
            return (was_up, why);
        }
    }
}

#[tokio::test]
async fn a_node_hangs_up_on_nonsense_and_strangers_and_goes_on() {
    let mut shard = Shard::running();
    shard.pay(1).await;
    let governor = validator_key(ShardId::GOVERNANCE, Seat::new(0));

    for victim in (0..3).map(|seat| shard.member(seat)) {
        for frame in [&[][..], &[0xff; 100], &[0; MAX_REQUEST_BYTES + 1]] {
            assert!(provoke(Links::client(&access_key(), NETWORK), victim, frame).await.0);
            let peer = Links::validator(&governor, NETWORK, net::listen("127.0.0.1:0").unwrap()).unwrap();
            assert!(provoke(peer, victim, frame).await.0);
        }
        let stranger = provoke(Links::client(&wallet(9), NETWORK), victim, b"hello").await;
        assert!(matches!(stranger, (false, LinkError::NotListed(_))), "{stranger:?}");
    }

    shard.assert_nothing_is_lost().await;
}
