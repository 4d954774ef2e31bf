//! A question sees one moment of the index, whatever is written or put back while its answer is put together.

use super::keys::{Table, key};
use super::{Pairs, View};
use crate::progress::{Coverage, Gap};
use crate::{Archive, Database, Error, Location};
use protocol::{Amount, Hash, Height, Opening, ShardId, Time, fixtures};
use std::process::Command;
use std::sync::Arc;
use tempfile::TempDir;

const SHARD: ShardId = ShardId(0);

fn open(folder: &TempDir) -> (Archive, Database) {
    let location = Location::Local(folder.path().join("archive.index"));
    let genesis = fixtures::genesis(vec![Opening { accounts: 0, total: Amount::ZERO, root: Hash::ZERO }]);
    let database = Database::for_writing(location.clone(), genesis.network).unwrap();
    (Archive::new(location, Arc::new(genesis)), database)
}

fn add_row(database: &Database) {
    let mut batch = Pairs::default();
    batch.put(&key![Table::Timeline, SHARD, 1u64], &Height(1));
    database.write(&batch).and_then(|()| database.flush()).unwrap();
}

/// Whether it has the row, and since when it is whole.
fn look(view: &View, coverage: &Coverage) -> Result<(bool, Option<Time>), Error> {
    Ok((view.get::<Height>(key![Table::Timeline, SHARD, 1u64])?.is_some(), coverage.whole_since(|_| true)))
}

/// A row that was missing beside no gap would pass for one that never was, or for damage.
#[test]
fn a_gap_that_is_recorded_meanwhile_takes_no_row_from_an_answer_and_shows_in_the_next() {
    let folder = TempDir::new().unwrap();
    let (archive, database) = open(&folder);
    add_row(&database);
    let overtaken = archive.ask(|view, coverage| {
        database.change(SHARD, |transaction| {
            let (closed_before, used_after) = Default::default();
            let gap = Gap { shard: SHARD, after: Height(0), from: Time(1), until: Time(2), closed_before, used_after };
            transaction.state.gaps.push(gap);
            transaction.batch.push(&key![Table::Timeline, SHARD, 1u64], None);
            Ok(())
        })?;
        database.flush().and_then(|()| look(view, coverage))
    });
    assert_eq!(overtaken, Ok((true, None)));
    assert_eq!(archive.ask(look), Ok((false, Some(Time(3)))));
}

#[test]
fn an_older_copy_that_is_put_back_meanwhile_takes_no_row_from_an_answer() {
    for is_running in [true, false] {
        let folder = TempDir::new().unwrap();
        let (archive, database) = open(&folder);
        let shell =
            |line| assert!(Command::new("sh").args(["-ec", line]).current_dir(&folder).status().unwrap().success());
        shell("cp -a archive.index/tree older");
        add_row(&database);
        let _database = is_running.then_some(database);
        let overtaken = archive.ask(|view, coverage| {
            shell("rm -r archive.index/tree; cp -a older archive.index/tree");
            look(view, coverage)
        });
        assert!(matches!(overtaken, Ok((true, None)) | Err(Error::Corrupt(_))), "{overtaken:?}");
    }
}
