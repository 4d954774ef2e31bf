//! The parts of `benchmarks/history.py` that need the library. Each prints objects of JSON, one a line.
//!
//! Blocks come from files, so that no validator shares the cores. They are verified, executed and written as an archive's are.

mod traffic;

use chain::Chain;
use protocol::wire::FinalRun;
use protocol::{Entry, Genesis, ShardId, codec};
use ridgeline_archive::{Database, Housekeeper, Indexer, Keeping, Location, calendar};
use serde_json::json;
use std::error::Error;
use std::fs::{self, File};
use std::io::{BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

type Result<T = ()> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const USAGE: &str = "DIR generate FARES WALLETS SHARDS ENDPOINT | DIR index DATABASE PARTITION_SIZE FARES_A_SECOND | DIR export DATABASE";
/// Of those that an archive gets when it is up to date. They make about as much as a validator sends at once.
const MAX_RUNS_AT_ONCE: usize = 12;

fn main() -> Result {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        [dir, "generate", fares, wallets, shards, endpoint] => {
            traffic::generate(dir.as_ref(), fares.parse()?, wallets.parse()?, shards.parse()?, endpoint)
        }
        [dir, "index", database, size, rate] => Bench::open(dir, database)?.index(size.parse()?, rate.parse()?),
        [dir, "export", database] => Bench::open(dir, database)?.export(),
        _ => Err(USAGE.into()),
    }
}

fn opening_file(dir: &Path, shard: ShardId) -> PathBuf {
    dir.join(format!("openings/shard-{shard}.bin"))
}

/// Runs of blocks, each after its length.
fn blocks_file(dir: &Path, shard: ShardId) -> PathBuf {
    dir.join(format!("blocks/shard-{shard}.bin"))
}

struct Bench {
    dir: PathBuf,
    genesis: Arc<Genesis>,
    location: Location,
    database: Arc<Database>,
    written: AtomicU64,
    /// Since it was last printed.
    worst_lag_ms: AtomicU64,
}

impl Bench {
    fn open(dir: &str, database: &str) -> Result<Self> {
        let (dir, location): (PathBuf, Location) = (dir.into(), database.parse()?);
        let genesis = Arc::new(serde_json::from_slice::<Genesis>(&fs::read(dir.join("genesis.json"))?)?);
        let database = Arc::new(Database::for_writing(location.clone(), genesis.network)?);
        Ok(Self { dir, genesis, location, database, written: 0.into(), worst_lag_ms: 0.into() })
    }

    fn shards(&self) -> impl Iterator<Item = ShardId> {
        (1..=self.genesis.openings.len()).map(ShardId::from_slot)
    }

    fn index(&self, partition_size: u64, rate: f64) -> Result {
        let (housekeeper, began) =
            (Housekeeper::new(self.database.clone(), Keeping { partition_size, ..Keeping::default() }), Instant::now());
        let interval = Duration::from_secs_f64((traffic::FARES_PER_RUN * self.genesis.openings.len()) as f64 / rate);
        thread::scope(|scope| {
            let followers =
                Vec::from_iter(self.shards().map(|shard| scope.spawn(move || self.follow(shard, began, interval))));
            while !followers.iter().all(|it| it.is_finished()) {
                thread::sleep(Duration::from_millis(500));
                housekeeper.roll()?;
                let (fares, lag_ms) = (self.written.load(Relaxed), self.worst_lag_ms.swap(0, Relaxed));
                println!("{}", json!({ "seconds": began.elapsed().as_secs_f64(), "fares": fares, "lag_ms": lag_ms }));
            }
            followers.into_iter().try_for_each(|it| it.join().expect("it does not panic"))
        })
    }

    /// A run becomes final after each `interval`.
    fn follow(&self, shard: ShardId, began: Instant, interval: Duration) -> Result {
        let chain = Chain::from_genesis(self.genesis.clone(), shard, &fs::read(opening_file(&self.dir, shard))?)?;
        let (committee, mut file) =
            (chain.committee().clone(), BufReader::new(File::open(blocks_file(&self.dir, shard))?));
        let (mut indexer, mut length) = (Indexer::new(self.database.clone(), chain), [0; 4]);
        let mut due = began + interval.mul_f64(1.0 + fastrand::f64());
        loop {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            let (oldest, mut runs) = (due - interval, Vec::<FinalRun>::new());
            while runs.len() < MAX_RUNS_AT_ONCE && due <= Instant::now() && file.read_exact(&mut length).is_ok() {
                let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
                file.read_exact(&mut bytes)?;
                runs.push(codec::decode(&bytes)?);
                due += interval;
            }
            let Some(certificate) = runs.last().map(|last| last.certificate.clone()) else { return Ok(()) };
            let blocks = Vec::from_iter(runs.into_iter().flat_map(|run| run.blocks));
            let fares =
                blocks.iter().flat_map(|it| &it.body.entries).filter(|it| matches!(it, Entry::Transfer(_))).count();
            indexer.take(FinalRun { certificate, blocks }, &committee).and_then(|()| indexer.write())?;
            self.written.fetch_add(fares as u64, Relaxed);
            self.worst_lag_ms.fetch_max(oldest.elapsed().as_millis() as u64, Relaxed);
        }
    }

    /// Of all that is written.
    fn export(&self) -> Result {
        let keeping = Keeping { partition_size: 1, files: Some(self.dir.join("files")), keep: Duration::ZERO };
        let housekeeper = Housekeeper::new(self.database.clone(), keeping);
        housekeeper.roll()?;
        for shard in self.shards().chain(self.shards()) {
            Indexer::mark(&self.database, shard, calendar::now(), (protocol::Height(u64::MAX), calendar::now()))?;
        }
        let folder = housekeeper.take_folder(&self.location, &self.genesis, None)?.ok_or("the folder is in use")?;
        while folder.export(&|span| span.is_zero())? || folder.merge(&|_| true)? {}
        Ok(())
    }
}
