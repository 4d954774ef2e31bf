//! A day's `faults.csv`. Each shard has bouts of one or two overlapping faults, and time to recover between them, since
//! a validator that is catching up still counts against the limit of two (R4). Shards take no notice of each other.

use crate::workload::Lie;
use clap::ValueEnum;
use fastrand::Rng;
use protocol::{SEATS, ShardId};
use std::io::{self, Write};
use std::ops::Range;

/// A bout is over before governance would give a seat away, at 10 s.
const FAULT_MS: Range<u64> = 1_000..5_000;
const STAGGER_MS: Range<u64> = 0..1_000;
const REST_MS: Range<u64> = 8_000..24_000;
/// For a standby to catch up and take its seat.
const REPLACEMENT_MS: u64 = 15_000;
const SHARDS_PER_REPLACEMENT: usize = 8;
const MOVE_EVERY_MS: u64 = 40_000;
/// From what peers tolerate to a year.
const CLOCK_MS: [i64; 4] = [2_000, 20_000, 3_600_000, 365 * 86_400_000];

/// An `action` and its `arg`.
type Step = (&'static str, String);

struct Mishap {
    begin: Step,
    end: Step,
}

struct Script {
    rng: Rng,
    rows: Vec<(u64, String)>,
    /// Governance replaces a proven liar by itself, and must not take a standby that a `replace` row needs.
    proofs_from_ms: u64,
}

pub fn write(file: &mut impl Write, shards: u16, length_ms: u64, mut rng: Rng) -> io::Result<()> {
    let mut all: Vec<_> = (0..=shards.into()).map(ShardId::from_slot).collect();
    rng.shuffle(&mut all);
    let replacements: Vec<_> = all.chunks(SHARDS_PER_REPLACEMENT).map(|_| rng.u64(..length_ms / 2)).collect();
    let proofs_from_ms = replacements.iter().max().map_or(0, |last| last + REPLACEMENT_MS);
    let mut script = Script { rng, rows: Vec::new(), proofs_from_ms };
    for (number, &shard) in all.iter().enumerate() {
        // The checker takes no hashes from a seat that has ever lied, so the same two tell all lies. One leads early on.
        let traitors = [script.rng.usize(..2), script.rng.usize(2..SEATS)];
        let mut from_ms = script.rng.u64(1_000..REST_MS.end / 2);
        if let Some(&at_ms) = replacements.get(number) {
            script.bouts(shard, traitors, from_ms..at_ms.saturating_sub(REST_MS.start));
            script.replacement(shard, at_ms);
            from_ms = at_ms + REPLACEMENT_MS;
        }
        script.bouts(shard, traitors, from_ms..length_ms);
    }
    for from_ms in (0..length_ms).step_by(MOVE_EVERY_MS as usize).filter(|_| shards > 1) {
        let at_ms = script.rng.u64(from_ms..length_ms.min(from_ms + MOVE_EVERY_MS));
        let (shard, percent) = (ShardId(script.rng.u16(..shards)), script.rng.u8(2..=10));
        script.add(at_ms, shard, "", &("move", percent.to_string()));
    }
    script.rows.sort_by_key(|&(at_ms, _)| at_ms);
    writeln!(file, "at_ms,action,shard,validators,arg")?;
    script.rows.iter().try_for_each(|(at_ms, row)| writeln!(file, "{at_ms},{row}"))
}

impl Script {
    fn add(&mut self, at_ms: u64, shard: ShardId, who: &str, (action, arg): &Step) {
        self.rows.push((at_ms, format!("{action},{shard},{who},{arg}")));
    }

    fn pick<T: Copy>(&mut self, from: &[T]) -> T {
        from[self.rng.usize(..from.len())]
    }

    /// Of a machine that is lost for good, or of one that is well.
    fn replacement(&mut self, shard: ShardId, at_ms: u64) {
        let is_lost = self.rng.bool();
        if is_lost {
            self.add(at_ms, shard, "follower", &("destroy", String::new()));
        }
        self.add(at_ms, shard, if is_lost { "faulted" } else { "follower" }, &("replace", String::new()));
    }

    /// As many as end within `during`.
    fn bouts(&mut self, shard: ShardId, traitors: [usize; 2], during: Range<u64>) {
        let mut at_ms = during.start;
        while at_ms + STAGGER_MS.end + FAULT_MS.end <= during.end {
            at_ms = self.bout(shard, traitors, at_ms) + self.rng.u64(REST_MS);
        }
    }

    /// Returns when it ends. The second fault hits a healthy follower or the other traitor, so never the same validator.
    fn bout(&mut self, shard: ShardId, traitors: [usize; 2], at_ms: u64) -> u64 {
        let is_lie = self.rng.u8(..4) == 0;
        let (first, who) = if is_lie {
            (self.lie(at_ms), traitors[0].to_string())
        } else {
            (self.accident(), self.pick(&["leader", "follower"]).into())
        };
        let (joined_ms, end_ms) = (at_ms + self.rng.u64(STAGGER_MS), at_ms + self.rng.u64(FAULT_MS));
        self.add(at_ms, shard, &who, &first.begin);
        self.add(end_ms, shard, "faulted", &first.end);
        let (second, who) = match self.rng.u8(..4) {
            0 | 1 => return end_ms,
            2 if is_lie => (self.lie(at_ms), traitors[1].to_string()),
            _ => (self.accident(), "follower".into()),
        };
        self.add(joined_ms, shard, &who, &second.begin);
        // A remedy goes to all whom it can restore.
        if second.end.0 == first.end.0 {
            return end_ms;
        }
        let second_end_ms = joined_ms + self.rng.u64(FAULT_MS);
        self.add(second_end_ms, shard, "faulted", &second.end);
        end_ms.max(second_end_ms)
    }

    fn lie(&mut self, at_ms: u64) -> Mishap {
        let is_provable = |lie| matches!(lie, Lie::Equivocate | Lie::ForgeCredit | Lie::ForgePayment | Lie::Random);
        // Riders notice `limited` as they do `busy`.
        let may_be_told = |&lie: &Lie| lie != Lie::Limited && (at_ms >= self.proofs_from_ms || !is_provable(lie));
        let lies: Vec<_> = Lie::value_variants().iter().copied().filter(may_be_told).collect();
        Mishap { begin: ("lie", self.pick(&lies).to_string()), end: ("lie", "honest".into()) }
    }

    fn accident(&mut self) -> Mishap {
        let pair = |begin, end, arg: &str| Mishap { begin: (begin, String::new()), end: (end, arg.into()) };
        let grey = |action, arg: i64| Mishap { begin: (action, arg.to_string()), end: (action, "0".into()) };
        match self.rng.u8(..9) {
            0..=2 => pair("kill", "restart", self.pick(&["", "", "reboot", "reboot", "empty-disk", "corrupt-disk"])),
            3 => pair("pause", "resume", ""),
            4 => pair(self.pick(&["isolate", "split"]), "heal", ""),
            5 => grey("delay", self.pick(&[20, 70, 180, 500])),
            6 => grey("slow-disk", self.pick(&[10, 50, 200])),
            7 => grey("throttle", self.pick(&[1, 5, 20])),
            _ => grey("clock", self.pick(&CLOCK_MS) * self.pick(&[1, -1])),
        }
    }
}
