# Small frames were huge in memory (security-1)

**How it showed.** One 16 MB frame from any validator's key took a validator to 1,753 MB, and a gateway to 1,825 MB. Liars of other shards
stopped a shard that had no fault.

**Cause.** A frame is decoded before anyone asks whether it is wanted, and an entry of two to seven bytes takes hundreds in memory.

**Fix.** The kinds of entry that can be short (parcels, changes, orders, confirmations, commands and pages of successions) are padded with
zeros to 128 bytes. That is part of their one encoding, so it holds in frames, snapshots' parts, logs and archives' runs alike, and every
limit in bytes counts it. Governance's state, whose parts cannot be bounded so, is held to its proven root before it is decoded, by clients
and in snapshots. A decoder that counts a frame's parts was considered and dropped: no rule would have kept honest frames within its count.
Padding refuses nothing, so they fit by construction.

**Test.** `no_entry_takes_over_ten_times_its_bytes_in_memory` in `protocol`, and `frames` in `crates/cli/tests/security`: the peaks are now
126 MB and 116 MB. Under six liars who each send 11 MB a second of such frames, 130 of 130 riders were served, where none was (`floods::frames`). No test
measures the memory of a false state of governance.

**Cost.** A format: those entries, the hashes of streams that hold them, and governance's item in a snapshot. Each grows by at most 127
bytes, and encoding or decoding it writes up to 128 bytes once more. Transfers and credits are untouched, so a fare costs no more CPU; this
was not measured apart. A liar's frame can still take about ten times its bytes while it is decoded.
