//! M10 among a seed's own faults, liars, moves and upgrades.

use super::play_until_four_get_there;
use crate::sim::Detail;
use crate::sim::mix::{FIRST_WITH_ORDERS, Mix};
use crate::sim::world::World;
use protocol::PayerBalance;

#[test]
fn an_order_that_is_signed_again_is_refused_also_where_its_payer_has_moved() {
    let refuses_after_a_move = |seed| {
        let mut has_refused = false;
        let run = World::new(Mix::draw(seed), Detail::Silent).play_watched(|world| {
            let books = &world.checks.truth.books;
            let mut refused =
                books.fates().filter(|it| (it.outcome, it.balance) == ("declined", PayerBalance::Withheld));
            has_refused = has_refused
                || refused.any(|it| it.payee != it.payer && it.position.shard != books.owners(&it.payer)[0]);
        });
        assert_eq!(run.violation, None, "seed {seed}");
        has_refused
    };
    let seeds = (FIRST_WITH_ORDERS..).filter(|&seed| Mix::chance_of_government(seed).is_some());
    play_until_four_get_there(seeds.take(150), refuses_after_a_move);
}
