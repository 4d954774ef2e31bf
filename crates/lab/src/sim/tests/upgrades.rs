//! U4: upgrades among a seed's own faults and liars.

use crate::sim::Detail;
use crate::sim::mix::Mix;
use crate::sim::world::World;
use protocol::Rules;
use rayon::prelude::*;

#[test]
fn seeds_that_open_with_rules_4_switch_every_validator_in_their_storms() {
    let switches = |mix| {
        let mut all_have = false;
        let run = World::new(mix, Detail::Silent).play_watched(|world| {
            let members = world.shards().flat_map(|shard| world.members(shard));
            all_have = members.filter_map(|it| it.validator()).all(|it| it.chain().tip().rules() == Rules::NEWEST);
        });
        assert_eq!(run.violation, None);
        all_have
    };
    let seeds = Vec::from_iter((0..).filter(|&seed| Mix::draw(seed).government.upgrade.is_some()).take(20));
    // A storm may end before the command has had its turn.
    assert!(seeds.into_par_iter().filter(|&seed| switches(Mix::draw(seed))).count() >= 10);
}
