//! Whether a network fits this machine, said before anything is started.

use crate::network::GENESIS_FILE;
use anyhow::{Context, Result};
use protocol::SEATS;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::path::Path;
use std::{fmt, fs};

// What one validator may need under load (N2).
const MEMORY_PER_VALIDATOR: u64 = 48_000_000;
const MEMORY_PER_ACCOUNT: u64 = 100;
/// Its block log: a few minutes of rush hour, or the usual distance between snapshots.
const DISK_PER_VALIDATOR: u64 = 64_000_000;
/// In an opening file or a snapshot.
const DISK_PER_ACCOUNT: u64 = 40;
/// A validator refuses transfers when less than about this is left (N3).
const DISK_RESERVE: u64 = 1 << 30;
/// Open files of one process, besides a link to every validator.
const SPARE_FILES: u64 = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size {
    /// Ledger shards. Governance comes on top.
    pub shards: usize,
    pub standbys: usize,
    pub accounts: u64,
}

impl Size {
    pub fn validators(&self) -> usize {
        self.shards.saturating_add(1).saturating_mul(SEATS).saturating_add(self.standbys)
    }

    fn cost(&self, per_validator: u64, per_account: u64) -> u64 {
        let validators = (self.validators() as u64).saturating_mul(per_validator);
        validators.saturating_add(self.accounts.saturating_mul(per_account))
    }

    fn memory(&self) -> u64 {
        self.cost(MEMORY_PER_VALIDATOR, SEATS as u64 * MEMORY_PER_ACCOUNT)
    }

    /// One opening file for each shard, and two snapshots for each validator.
    fn disk(&self) -> u64 {
        self.cost(DISK_PER_VALIDATOR, (1 + 2 * SEATS as u64) * DISK_PER_ACCOUNT).saturating_add(DISK_RESERVE)
    }

    fn open_files(&self) -> u64 {
        self.cost(1, 0).saturating_add(SPARE_FILES)
    }
}

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let plural = if self.shards == 1 { "" } else { "s" };
        write!(f, "{} shard{plural} ({} validators) with {} accounts", self.shards, self.validators(), self.accounts)
    }
}

/// What this machine has to spare.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Machine {
    pub cores: usize,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    /// For each process.
    pub open_files: u64,
}

impl Machine {
    /// `dir` need not exist yet. What cannot be measured is taken to be plenty.
    pub fn measure(dir: &Path) -> Self {
        let dir = std::path::absolute(dir).unwrap_or_else(|_| dir.into());
        let disk = dir.ancestors().find_map(|dir| rustix::fs::statvfs(dir).ok());
        let cgroups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
        let limit = cgroup_memory(Path::new("/sys/fs/cgroup"), &cgroups);
        Self {
            cores: std::thread::available_parallelism().map_or(1, usize::from),
            memory_bytes: available_memory().into_iter().chain(limit).min().unwrap_or(u64::MAX),
            disk_bytes: disk.map_or(u64::MAX, |disk| disk.f_bavail.saturating_mul(disk.f_frsize)),
            open_files: getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX),
        }
    }

    pub fn check(&self, size: Size) -> Result<(), TooSmall> {
        let shortages = self.shortages(size);
        if shortages.is_empty() {
            return Ok(());
        }
        let fits = Some(self.fit(size)).filter(|&smaller| self.shortages(smaller).is_empty());
        Err(TooSmall { wanted: size, shortages, fits })
    }

    /// The largest scale model of `wanted` that fits; failing that, the smallest that there is.
    pub fn fit(&self, wanted: Size) -> Size {
        let mut size = wanted;
        while !self.shortages(size).is_empty() && (size.shards > 1 || size.accounts > 1) {
            if size.shards > 1 {
                size.shards -= size.shards.div_ceil(64);
                size.accounts = (wanted.accounts / wanted.shards as u64 * size.shards as u64).max(1);
            } else {
                size.accounts /= 2;
            }
        }
        size
    }

    fn shortages(&self, size: Size) -> Vec<String> {
        let gb = |bytes| format!("{:.1} GB", bytes as f64 / 1e9);
        let mut shortages = Vec::new();
        if size.memory() > self.memory_bytes {
            shortages.push(format!("memory: it needs {}, and {} is free", gb(size.memory()), gb(self.memory_bytes)));
        }
        if size.disk() > self.disk_bytes {
            shortages.push(format!("disk: it needs {}, and {} is free", gb(size.disk()), gb(self.disk_bytes)));
        }
        if size.open_files() > self.open_files {
            let (needed, limit) = (size.open_files(), self.open_files);
            shortages.push(format!("open files: a process needs {needed}, and `ulimit -Hn` allows {limit}"));
        }
        shortages
    }
}

#[derive(Clone, Debug, thiserror::Error)]
pub struct TooSmall {
    pub wanted: Size,
    pub shortages: Vec<String>,
    pub fits: Option<Size>,
}

impl fmt::Display for TooSmall {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "this machine is too small for {}:", self.wanted)?;
        self.shortages.iter().try_for_each(|shortage| writeln!(f, "  {shortage}"))?;
        match self.fits {
            Some(size) => write!(f, "It has room for {size}."),
            None => write!(f, "It has no room even for one shard."),
        }
    }
}

/// Whether all of a network can run here, with its folder in `dir`. Ports are checked when it starts.
pub fn preflight(size: Size, dir: &Path) -> Result<(), TooSmall> {
    let mut machine = Machine::measure(dir);
    // A network that resumes has some of its disk already.
    if dir.join(GENESIS_FILE).exists() {
        machine.disk_bytes = machine.disk_bytes.saturating_add(bytes_under(dir));
    }
    machine.check(size)
}

/// The length of all the files in a folder, and in those within it.
pub fn bytes_under(dir: &Path) -> u64 {
    let bytes = |entry: fs::DirEntry| match entry.metadata() {
        Ok(about) if about.is_dir() => bytes_under(&entry.path()),
        about => about.map_or(0, |about| about.len()),
    };
    fs::read_dir(dir).into_iter().flatten().flatten().map(bytes).sum()
}

/// The usual soft limit of 1,024 is too few for a process that links to a large network. Children inherit the new one.
pub fn allow_all_open_files() -> Result<()> {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).context("cannot raise the limit on open files")
}

fn number_after(label: &str, path: impl AsRef<Path>) -> Option<u64> {
    let text = fs::read_to_string(path).ok()?;
    text.lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()?.parse().ok()
}

fn available_memory() -> Option<u64> {
    number_after("MemAvailable:", "/proc/meminfo").map(|kib| kib * 1024)
}

/// The tightest limit on our cgroups or their parents, less what each could not give back: the page cache does not count.
/// `ours` is as /proc/self/cgroup has it. A container often sees its own cgroup at the root.
fn cgroup_memory(root: &Path, ours: &str) -> Option<u64> {
    let room = |line: &str| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let (tree, limit, used) = match controllers {
            "" => (root.to_owned(), "memory.max", "anon "),
            _ if controllers.split(',').any(|it| it == "memory") => {
                (root.join("memory"), "memory.limit_in_bytes", "total_rss ")
            }
            _ => return None,
        };
        let room_in = |group: &Path| {
            let read = |label, name| number_after(label, tree.join(group).join(name));
            Some(read("", limit)?.saturating_sub(read(used, "memory.stat").unwrap_or(0)))
        };
        Path::new(path).ancestors().filter_map(room_in).min()
    };
    ours.lines().chain(["0::/", "1:memory:/"]).filter_map(room).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_limits_count_in_both_versions_of_cgroups_and_at_any_level() {
        for (ours, folder, limit, stat) in [
            ("4:memory:/docker/abc", "memory", "memory.limit_in_bytes", "total_cache 500\ntotal_rss 100"),
            ("0::/", "", "memory.max", "anon 100\nfile 500"),
            ("0::/user.slice/a.scope", "user.slice", "memory.max", "anon 100"),
        ] {
            let root = tempfile::tempdir().unwrap();
            let folder = root.path().join(folder);
            fs::create_dir_all(&folder).unwrap();
            fs::write(folder.join("memory.stat"), stat).unwrap();
            for (text, room) in [("max\n", None), ("1000\n", Some(900))] {
                fs::write(folder.join(limit), text).unwrap();
                assert_eq!(cgroup_memory(root.path(), ours), room);
            }
        }
    }
}
