//! Rows that older builds wrote get their second entries.

use crate::checked_lists::AS_4EB78BFE_WROTE_IT;
use crate::files::{answers, assert_rows, export, live};
use crate::large_accounts::trade;
use crate::world::*;
use client::ReadToken;
use protocol::fixtures::address;
use ridgeline_archive::{Cursor, Error, Housekeeper, Keeping};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// Returns how many steps it took.
fn relist(books: &Books, most_steps: u32) -> u32 {
    let steps = AtomicU32::new(0);
    let pause = |_| steps.fetch_add(1, Relaxed) + 1 < most_steps;
    Housekeeper::new(books.database.clone(), Keeping::default()).add_second_entries(&pause).unwrap();
    steps.into_inner()
}

#[test]
fn older_rows_get_just_the_entries_that_this_build_writes_however_often_it_is_stopped() {
    for and_which in ["", " AND height % 2 = 0"] {
        in_both_databases(|mut world, mut books| {
            live(&mut world, &mut books);
            books.roll().unwrap();
            trade(&mut world, &mut books);
            live(&mut world, &mut books);
            books.execute(&format!("CREATE TABLE written AS SELECT * FROM ids; {AS_4EB78BFE_WROTE_IT}{and_which}"));
            assert!((0..).take_while(|_| relist(&books, 1) > 0).count() > 1);
            for (these, those) in [("written", "ids"), ("ids WHERE length(id) > 6", "written")] {
                assert_rows(&books, &format!("(SELECT * FROM {these} EXCEPT SELECT * FROM {those}) others"), 0);
            }
        });
    }
}

#[test]
fn a_lost_write_hides_nothing_among_older_rows_even_after_a_step_back_to_the_older_build() {
    in_both_databases(|mut world, mut books| {
        world.pay(0, 0, 8, "order");
        books.catch_up(&world, SHARDS);
        relist(&books, u32::MAX);
        [9, 7].into_iter().for_each(|amount| drop(world.pay(0, 0, amount, "order")));
        books.catch_up(&world, SHARDS);
        books.execute(&format!("{AS_4EB78BFE_WROTE_IT} AND height > (SELECT min(height) FROM transfers)"));
        relist(&books, u32::MAX);
        books.execute("DELETE FROM transfers WHERE amount = 9; DELETE FROM movements WHERE amount = 9");
        let (order, none) = ("order".parse().unwrap(), ReadToken::default());
        let orders = books.archive.by_reference(address(0), &order, Cursor::END, 9, &none);
        assert!(matches!(orders, Err(Error::Damaged(_))), "{orders:?}");
        let history = books.archive.history(address(0), Cursor::END, 9, &none);
        assert!(matches!(history, Err(Error::Damaged(_))), "{history:?}");
    });
}

#[test]
fn entries_that_were_added_leave_with_their_partition() {
    in_both_databases(|mut world, mut books| {
        let (folder, mut ids) = (tempfile::tempdir().unwrap(), live(&mut world, &mut books));
        books.roll().unwrap();
        ids.extend(live(&mut world, &mut books));
        world.deliver();
        world.pass(3 * DAY);
        books.catch_up(&world, SHARDS);
        let truth = answers(&world, &mut books, &ids).unwrap();
        books.execute(AS_4EB78BFE_WROTE_IT);
        std::thread::scope(|scope| {
            for housekeeper in [(); 2].map(|()| Housekeeper::new(books.database.clone(), Keeping::default())) {
                scope.spawn(move || housekeeper.add_second_entries(&|_| true).unwrap());
            }
        });
        assert_eq!(answers(&world, &mut books, &ids).unwrap(), truth);
        export(&books, folder.path(), 1000).unwrap();
        assert_eq!((relist(&books, 1), answers(&world, &mut books, &ids).unwrap()), (0, truth));
        assert_rows(&books, "ids", 0);
    });
}
