//! The index's keys and values in three engines, with the kernel's cache of their files dropped every second.
use lsm_tree::{AbstractTree, Guard, config::*};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant};
#[global_allocator] static A: mimalloc::MiMalloc = mimalloc::MiMalloc;
type Batch = Vec<(Vec<u8>, Vec<u8>)>;
const CACHE: u64 = 256 << 20;
const MEMTABLE: u64 = 128 << 20;
trait Engine: Send + Sync {
    fn write(&self, b: Batch);
    fn get(&self, k: &[u8]) -> bool;
    fn last(&self, prefix: &[u8], n: usize) -> usize;
    fn chores(&self, _flusher: bool) { std::thread::sleep(Duration::from_millis(100)) }
}
struct Tree(lsm_tree::AnyTree, lsm_tree::SequenceNumberCounter, RwLock<()>);
impl Engine for Tree {
    fn write(&self, b: Batch) {
        while self.0.sealed_memtable_count() > 1 || self.0.l0_run_count() > 24 || self.0.active_memtable().size() > 2 * MEMTABLE { std::thread::sleep(Duration::from_millis(5)) }
        let (_g, n) = (self.2.read(), self.1.next());
        for (k, v) in b { self.0.insert(k, v, n); }
    }
    fn get(&self, k: &[u8]) -> bool { self.0.get(k, u64::MAX).unwrap().is_some() }
    fn last(&self, p: &[u8], n: usize) -> usize { self.0.prefix(p, u64::MAX, None).rev().take(n).map(|it| it.value().unwrap()).count() }
    fn chores(&self, flusher: bool) {
        if !flusher { self.0.compact(Arc::new(lsm_tree::compaction::Leveled::default().with_l0_threshold(8)), self.1.get()).unwrap() }
        else if self.0.active_memtable().size() > MEMTABLE { { let _g = self.2.write(); self.0.rotate_memtable(); } self.0.flush(&self.0.get_flush_lock(), self.1.get()).unwrap(); }
        std::thread::sleep(Duration::from_millis(10))
    }
}
struct Fjall(fjall::Database, fjall::Keyspace);
impl Engine for Fjall {
    fn write(&self, b: Batch) { let mut w = self.0.batch(); for (k, v) in b { w.insert(&self.1, k, v) } w.commit().unwrap() }
    fn get(&self, k: &[u8]) -> bool { self.1.get(k).unwrap().is_some() }
    fn last(&self, p: &[u8], n: usize) -> usize { self.1.prefix(p).rev().take(n).map(|it| it.value().unwrap()).count() }
}
#[cfg(feature = "rocks")]
impl Engine for rocksdb::DB {
    fn write(&self, b: Batch) { let mut w = rocksdb::WriteBatch::default(); for (k, v) in b { w.put(k, v) } self.write_without_wal(w).unwrap() }
    fn get(&self, k: &[u8]) -> bool { self.get_pinned(k).unwrap().is_some() }
    fn last(&self, p: &[u8], n: usize) -> usize { let end = [p, &[255; 20]].concat(); self.iterator(rocksdb::IteratorMode::From(&end, rocksdb::Direction::Reverse)).take(n).take_while(|it| it.as_ref().unwrap().0.starts_with(p)).count() }
}
fn open(kind: &str, dir: &str) -> Box<dyn Engine> {
    let lz4 = CompressionPolicy::all(lsm_tree::CompressionType::Lz4);
    match kind {
        "tree" => { let n = lsm_tree::SequenceNumberCounter::default();
            Box::new(Tree(Config::new(dir, n.clone(), Default::default()).use_cache(Arc::new(lsm_tree::Cache::with_capacity_bytes(CACHE))).data_block_size_policy(BlockSizePolicy::all(16 << 10)).data_block_compression_policy(lz4).open().unwrap(), n, RwLock::new(()))) }
        "fjall" => { let db = fjall::Database::builder(dir).worker_threads(3).cache_size(CACHE).manual_journal_persist(true).open().unwrap();
            let k = db.keyspace("k", || fjall::KeyspaceCreateOptions::default().manual_journal_persist(true).max_memtable_size(MEMTABLE).data_block_size_policy(BlockSizePolicy::all(16 << 10)).data_block_compression_policy(lz4).compaction_strategy(Arc::new(fjall::compaction::Leveled::default().with_l0_threshold(8)))).unwrap();
            Box::new(Fjall(db, k)) }
        #[cfg(feature = "rocks")]
        "rocks" => { let (mut o, mut t) = (rocksdb::Options::default(), rocksdb::BlockBasedOptions::default());
            t.set_block_size(16 << 10); t.set_bloom_filter(10.0, false); t.set_block_cache(&rocksdb::Cache::new_lru_cache(CACHE as usize)); t.set_cache_index_and_filter_blocks(true);
            o.create_if_missing(true); o.set_block_based_table_factory(&t); o.set_compression_type(rocksdb::DBCompressionType::Lz4); o.set_write_buffer_size(MEMTABLE as usize); o.set_max_write_buffer_number(3);
            o.set_max_background_jobs(3); o.set_level_zero_file_num_compaction_trigger(8); o.set_max_bytes_for_level_base(512 << 20);
            Box::new(rocksdb::DB::open(&o, dir).unwrap()) }
        _ => panic!("which engine?"),
    }
}
fn bytes(seed: u64, n: usize) -> Vec<u8> { let mut v = vec![0; n]; fastrand::Rng::with_seed(seed).fill(&mut v); v }
fn files(dir: &std::path::Path, each: &mut dyn FnMut(&std::path::Path)) { for e in std::fs::read_dir(dir).into_iter().flatten().flatten() { if e.path().is_dir() { files(&e.path(), each) } else { each(&e.path()) } } }
fn field(file: &str, name: &str) -> u64 { std::fs::read_to_string(file).unwrap().lines().find_map(|l| l.strip_prefix(name)).unwrap().split_whitespace().next().unwrap().parse().unwrap() }
fn main() {
    let a: Vec<String> = std::env::args().collect();
    let (e, fares, rate, dir) = (open(&a[1], &a[2]), a[3].parse::<u64>().unwrap(), a[4].parse::<f64>().unwrap(), std::path::Path::new(&a[2]));
    let (next, done, began, riders) = (AtomicU64::new(0), AtomicBool::new(false), Instant::now(), 1_000_000);
    std::thread::scope(|s| {
        for flusher in [true, false, false] { let (e, done) = (&e, &done); s.spawn(move || while !done.load(Relaxed) { e.chores(flusher) }); }
        s.spawn(|| while !done.load(Relaxed) { files(dir, &mut |p| drop(std::fs::File::open(p).map(|f| rustix::fs::fadvise(&f, 0, None, rustix::fs::Advice::DontNeed)))); std::thread::sleep(Duration::from_secs(1)) });
        let reader = s.spawn(|| { let (mut lists, mut ids) = (vec![], vec![]);
            while !done.load(Relaxed) { std::thread::sleep(Duration::from_millis(20)); let n = next.load(Relaxed); if n < fares / 2 { continue }
                let t = Instant::now(); e.last(&[&b"m"[..], &bytes(fastrand::u64(..riders), 32)].concat(), 20); lists.push(t.elapsed());
                let t = Instant::now(); assert!(e.get(&[&b"i"[..], &bytes(1 << 40 | fastrand::u64(..n - 100_000), 16)].concat())); ids.push(t.elapsed()); }
            [lists, ids].map(|mut v| { v.sort(); (v[v.len() / 2], v[v.len() * 99 / 100]) }) });
        let writers = Vec::from_iter((0..4).map(|_| s.spawn(|| loop {
            let first = next.fetch_add(500, Relaxed); if first >= fares { return }
            std::thread::sleep(Duration::from_secs_f64(first as f64 / rate).saturating_sub(began.elapsed()));
            let (mut b, shard, mut block) = (Batch::new(), [(first / 500 % 48) as u8], vec![]);
            for n in first..first + 500 {
                let (payer, payee) = (bytes(fastrand::u64(..riders), 32), bytes(1 << 50 | { let top = fastrand::u64(1..1000); fastrand::u64(..top) }, 32));
                let (at, copy) = (n.to_be_bytes(), [&payer[..], &payee, &bytes(n, 36), &n.to_le_bytes(), &[0; 60]].concat());
                b.push(([&b"m"[..], &payer, &at].concat(), copy.clone()));
                b.push(([&b"m"[..], &payee, &at].concat(), [&at[..], &at, &[0; 20]].concat()));
                b.push(([&b"s"[..], &payee, &shard, &at].concat(), copy.clone()));
                b.push(([&b"i"[..], &bytes(1 << 40 | n, 16)].concat(), at.into()));
                for side in [2, 3] { b.push(([&b"l"[..], &bytes(side << 40 | n, 12), &at, &at].concat(), vec![])); }
                block.extend(copy);
                if n % 25 == 24 { block.extend(bytes(n, 700)); b.push(([&b"b"[..], &shard, &at].concat(), std::mem::take(&mut block))); }
            }
            b.sort_unstable(); e.write(b);
        })));
        writers.into_iter().for_each(|w| w.join().unwrap());
        let (took, mut size) = (began.elapsed().as_secs_f64(), 0);
        let stat = std::fs::read_to_string("/proc/self/stat").unwrap(); let cpu: u64 = stat.split(' ').skip(13).take(2).map(|it| it.parse::<u64>().unwrap()).sum();
        files(dir, &mut |p| size += p.metadata().map_or(0, |m| m.len()));
        done.store(true, Relaxed);
        println!("{}: {:.0} fares/s, {:.1} us a fare, written {} B, stored {} MB, peak memory {} MB, [last 20, id] (p50, p99) {:.1?}", a[1], fares as f64 / took, cpu as f64 * 1e4 / fares as f64, field("/proc/self/io", "write_bytes:") / fares, size >> 20, field("/proc/self/status", "VmHWM:") >> 10, reader.join().unwrap());
        std::process::exit(0)
    })
}
