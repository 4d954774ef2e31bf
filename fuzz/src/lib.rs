//! What `make fuzz` runs. No input may make a target panic; each also asserts what must hold of whatever is accepted.
//! The seeds are not files: they are what a real shard sent and wrote in [`samples`], so they follow every format.

mod decoders;
mod dice;
mod disks;
mod government;
mod kinds;
mod liars;
mod proofs;
mod samples;
mod shard;
mod signatures;
mod tables;

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: [Target; 11] = [
    Target { name: "wire", run: decoders::wire, seeds: decoders::wire_seeds },
    Target { name: "text", run: decoders::text, seeds: decoders::text_seeds },
    Target { name: "table", run: tables::table, seeds: tables::table_seeds },
    Target { name: "opening", run: decoders::opening, seeds: decoders::opening_seeds },
    Target { name: "log", run: disks::log, seeds: dice::random_seeds },
    Target { name: "snapshot", run: disks::snapshot, seeds: disks::snapshot_seeds },
    Target { name: "signatures", run: signatures::agree, seeds: dice::random_seeds },
    Target { name: "proofs", run: proofs::proofs, seeds: proofs::proof_seeds },
    Target { name: "session", run: proofs::session, seeds: proofs::session_seeds },
    Target { name: "government", run: government::play, seeds: dice::random_seeds },
    Target { name: "liars", run: liars::play, seeds: dice::random_seeds },
];

#[test]
fn every_target_takes_its_seeds_and_every_input_that_once_broke_it() {
    let found = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("found");
    for Target { name, run, seeds } in TARGETS {
        let files = std::fs::read_dir(found.join(name)).into_iter().flatten();
        let found = files.map(|file| std::fs::read(file.unwrap().path()).unwrap());
        assert!(seeds().into_iter().chain(found).map(|input| run(&input)).count() > 0, "{name} has no seeds");
    }
}
