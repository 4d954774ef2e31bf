# Eight signatures at a time, in a binary that runs anywhere

**The problem.** Signatures were a third of the first version's CPU even with the fast verifier, and more without.
`ed25519-simd` checks eight at once with AVX-512 IFMA, but refuses to compile unless the whole program is built for such
a processor. A fleet is rarely all of one kind: of the three kinds of machine that we measured on, two had IFMA.

`cargo run --release -p ridgeline-protocol --example verify`, µs a signature, on a busy Xeon:

| Batch | 1 | 2 | 3 | 5 | 7 | 8 | 25 | 32 | 256 |
|---|---|---|---|---|---|---|---|---|---|
| curve25519-dalek (AVX2) | 47.8 | 38.3 | 32.8 | 28.4 | 26.4 | 25.8 | 23.4 | 23.6 | 19.5 |
| ed25519-simd | 48.6 | 42.7 | 28.5 | 17.1 | 12.2 | 10.7 | 12.3 | 10.7 | 10.7 |

**Options.**
- *Build with `target-cpu=native` by default.* The binary then dies with an illegal instruction on an older host. No.
- *Two builds.* The operator must know every host's processor, and the default is the slow one.
- *Our own IFMA batch verifier.* On paper about half of ed25519-simd's time, since a batch shares its doublings. Not
  built: hand-written curve arithmetic is the last thing that a ledger should ask anyone to trust.
- *Compile only that one crate for IFMA, and choose at run time.* Chosen. Cargo has no stable flags for one package, so
  `.cargo/rustc-with-ifma` adds them for `ed25519-simd` and for `crates/ifma`, a door of twenty lines. The wrapper also
  sets the `cfg` that pulls the dependency in, so a build without it (`RUSTC_WRAPPER= cargo build`) is simply portable.

In a disassembly, AVX-512 instructions appear only in those two crates' own instantiations and in aws-lc, which chooses
at run time itself. Both verifiers are tested against `ed25519-zebra` on ZIP-215's edge cases, and fuzzed against each
other, because a mixed shard must agree.

**What failed.** The wrapper was first a `sh` script. Dash drops environment variables with a hyphen in their name, so
`CARGO_BIN_EXE_ridgeline-lab` vanished and the lab's tests stopped compiling. It is `bash` now.

**A wrong guess.** We expected this to settle rush hour. The first quiet 32-core machine that we ran it on had no IFMA,
and there it changed nothing (470 against 459 µs a fare, both overloaded). That led to [shares.md](shares.md).
