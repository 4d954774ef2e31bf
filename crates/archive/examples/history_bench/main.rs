//! The parts of `benchmarks/history.py` that need the library. Each prints objects of JSON, one a line.
//!
//! Blocks come from files, so that no validator shares the cores. They are verified, recorded, executed and indexed as an
//! archive's are, and the analysts' views are written. Meanwhile a reader asks through the index's socket, as a gateway does.

mod asking;
mod traffic;

use chain::Chain;
use protocol::wire::FinalRun;
use protocol::{Entry, Genesis, ShardId, codec};
use ridgeline_archive::record::{self, Writer};
use ridgeline_archive::{Archive, Database, Housekeeper, Indexer, Keeping, Location, calendar};
use serde_json::json;
use std::error::Error;
use std::fs::{self, File};
use std::io::{BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

type Result<T = ()> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const USAGE: &str =
    "DIR generate FARES WALLETS SHARDS ENDPOINT | DIR index FARES_A_SECOND STATEMENT_AFTER_FARES | DIR export";
/// Of those that an archive gets when it is up to date. They make about as much as a validator sends at once.
const MAX_RUNS_AT_ONCE: usize = 12;
/// As an archive's, for a state of this size.
const CHECKPOINT_BYTES: usize = 64 << 20;
const SYNC_INTERVAL: Duration = Duration::from_millis(50);
const MARK_INTERVAL: Duration = Duration::from_secs(5);
const VIEWS_INTERVAL: Duration = Duration::from_secs(60);
/// A run at a given rate ends when it is so far behind.
const MAX_LAG: Duration = Duration::from_secs(120);
const SEGMENT_BYTES: u64 = 64 << 20;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        [dir, "generate", fares, wallets, shards, endpoint] => {
            traffic::generate(dir.as_ref(), fares.parse()?, wallets.parse()?, shards.parse()?, endpoint)
        }
        [dir, "index", rate, fares] => Bench::open(dir)?.index(rate.parse()?, fares.parse()?),
        [dir, "export"] => Bench::open(dir)?.export(),
        _ => Err(USAGE.into()),
    }
}

fn opening_file(dir: &Path, shard: ShardId) -> PathBuf {
    dir.join(format!("openings/shard-{shard}.bin"))
}

fn riders_file(dir: &Path) -> PathBuf {
    dir.join("riders.bin")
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
    /// Of each run, from when its first block was final until it can be found.
    lags: Mutex<Vec<Duration>>,
}

impl Bench {
    fn open(dir: &str) -> Result<Self> {
        let (dir, location): (PathBuf, Location) = (dir.into(), format!("{dir}/archive.index").parse()?);
        let genesis = Arc::new(serde_json::from_slice::<Genesis>(&fs::read(dir.join("genesis.json"))?)?);
        let database = Arc::new(Database::for_writing(location.clone(), genesis.network)?);
        Ok(Self { dir, genesis, location, database, written: 0.into(), lags: Mutex::default() })
    }

    fn shards(&self) -> impl Iterator<Item = ShardId> {
        (1..=self.genesis.openings.len()).map(ShardId::from_slot)
    }

    fn index(&self, rate: f64, statement_after: u64) -> Result {
        let writer =
            &Writer::open(&self.location.record()?, None, self.genesis.network)?.ok_or("the record is in use")?;
        let open =
            |shard| Ok(Chain::from_genesis(self.genesis.clone(), shard, &fs::read(opening_file(&self.dir, shard))?)?);
        let chains = self.shards().map(open).collect::<Result<Vec<_>>>()?;
        chains.iter().try_for_each(|chain| writer.begin(chain))?;
        let interval = Duration::from_secs_f64((traffic::FARES_PER_RUN * chains.len()) as f64 / rate);
        let (archive, riders) =
            (Archive::new(self.location.clone(), self.genesis.clone()), fs::read(riders_file(&self.dir))?);
        let (began, is_done) = (Instant::now(), AtomicBool::new(false));
        thread::scope(|scope| {
            let followers = Vec::from_iter(
                chains.into_iter().map(|it| scope.spawn(move || self.follow(it, writer, began, interval))),
            );
            let is_on = |fares| {
                while self.written.load(Relaxed) < fares && !is_done.load(Relaxed) {
                    thread::sleep(SYNC_INTERVAL);
                }
                !is_done.load(Relaxed)
            };
            let (archive, riders) = (&archive, &riders);
            let askers = [
                scope.spawn(move || asking::riders(archive, codec::decode(riders)?, || is_on(statement_after / 2))),
                scope.spawn(move || asking::statements(archive, || is_on(statement_after))),
                scope.spawn(|| self.keep_views(&is_done)),
            ];
            while !followers.iter().all(|it| it.is_finished()) {
                thread::sleep(SYNC_INTERVAL);
                if writer.sync()? >= SEGMENT_BYTES {
                    writer.seal()?;
                }
                println!(
                    "{}",
                    json!({ "seconds": began.elapsed().as_secs_f64(), "fares": self.written.load(Relaxed) })
                );
            }
            is_done.store(true, Relaxed);
            asking::report("a fare can be found", std::mem::take(&mut self.lags.lock().expect("nothing panics")));
            followers.into_iter().chain(askers).try_for_each(|it| it.join().expect("it does not panic"))
        })?;
        let counts = fs::read_to_string("/proc/self/status")? + &fs::read_to_string("/proc/self/io")?;
        let count = |name| counts.split(name).nth(1)?.split_whitespace().next()?.parse::<u64>().ok();
        // The journal is mostly deleted before it reaches the disk.
        let written = count("\nwrite_bytes:").zip(count("cancelled_write_bytes:")).map(|(all, spared)| all - spared);
        println!("{}", json!({ "peak_memory_mb": count("VmHWM:").map(|kb| kb >> 10), "written": written }));
        Ok(())
    }

    fn keep_views(&self, is_done: &AtomicBool) -> Result {
        let housekeeper = Housekeeper::new(self.database.clone(), self.genesis.clone(), Keeping::default(), None)?;
        ridgeline_archive::give_way();
        let (mut due, mut times) = (Instant::now(), Vec::new());
        while !is_done.load(Relaxed) {
            if Instant::now() >= due && housekeeper.write_views(VIEWS_INTERVAL, &|_| true)? {
                times.push(due.elapsed());
                due = Instant::now() + VIEWS_INTERVAL;
            }
            thread::sleep(SYNC_INTERVAL);
        }
        asking::report("the views are written", times);
        Ok(())
    }

    /// A run becomes final after each `interval`.
    fn follow(&self, chain: Chain, writer: &Writer, began: Instant, interval: Duration) -> Result {
        ridgeline_archive::give_way();
        let shard = chain.shard();
        let mut since_checkpoint = CHECKPOINT_BYTES / 128 * usize::from(shard.0 % 64);
        let (committee, mut file) =
            (chain.committee().clone(), BufReader::new(File::open(blocks_file(&self.dir, shard))?));
        let (mut indexer, mut length) = (Indexer::new(self.database.clone(), chain), [0; 4]);
        let (mut due, mut marked_at) = (began + interval.mul_f64(1.0 + fastrand::f64()), began);
        loop {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            let (oldest, mut runs) = (due - interval, Vec::<FinalRun>::new());
            if !interval.is_zero() && oldest.elapsed() > MAX_LAG {
                return Ok(());
            }
            while runs.len() < MAX_RUNS_AT_ONCE && due <= Instant::now() && file.read_exact(&mut length).is_ok() {
                let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
                file.read_exact(&mut bytes)?;
                runs.push(codec::decode(&bytes)?);
                (due, since_checkpoint) = (due + interval, since_checkpoint + bytes.len());
            }
            let Some(certificate) = runs.last().map(|last| last.certificate.clone()) else { return Ok(()) };
            let blocks = Vec::from_iter(runs.into_iter().flat_map(|run| run.blocks));
            let fares =
                blocks.iter().flat_map(|it| &it.body.entries).filter(|it| matches!(it, Entry::Transfer(_))).count();
            let run = FinalRun { certificate, blocks };
            writer.append(shard, &record::Entry::Blocks { warrants: Vec::new(), run: run.clone() });
            indexer.take(run, &committee).and_then(|()| indexer.write())?;
            self.written.fetch_add(fares as u64, Relaxed);
            self.lags.lock().expect("nothing panics").push(oldest.elapsed());
            if marked_at.elapsed() >= MARK_INTERVAL {
                Indexer::mark(&self.database, shard, calendar::now(), (indexer.height(), calendar::now()))?;
                marked_at = Instant::now();
            }
            if since_checkpoint >= CHECKPOINT_BYTES {
                indexer.checkpoint().map(|()| since_checkpoint = 0)?;
            }
        }
    }

    /// Of all that is written.
    fn export(&self) -> Result {
        let keeping =
            Keeping { partition_size: 1, files: Some(self.dir.join("files")), keep: Duration::ZERO, retention: None };
        let housekeeper = Housekeeper::new(self.database.clone(), self.genesis.clone(), keeping, None)?;
        housekeeper.roll()?;
        for shard in self.shards().chain(self.shards()) {
            Indexer::mark(&self.database, shard, calendar::now(), (protocol::Height(u64::MAX), calendar::now()))?;
        }
        while housekeeper.export(&|span| span.is_zero())? {}
        Ok(())
    }
}
