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
bytes, and encoding or decoding it writes up to 128 bytes once more. A liar's frame can still take about ten times its bytes while it is decoded: a search
among fifteen kinds of element found 9.4 at most. A false part of a snapshot that we asked for may take 13 times, by its layout.

Instructions for one entry in a list of 1,000, in a release build, counted by cachegrind with and without the padding:

| | To encode | To decode |
|---|---|---|
| a transfer | 479, and 479 | 785, and 778 |
| a credit | 102, and 102 | 174, and 168 |
| the smallest change of the directory | 81, and 393 | 839, and 1,072 |
| a parcel of 2,048 accounts | 62,220, and 62,578 | 261,256, and 261,677 |

The first figure is without it. So a fare costs no more, and a padded entry costs up to about 400 instructions more each time.

**Honest frames fit.** Every limit in bytes is taken of the encoding, with its padding. An independent review added tests of the largest:

| What | Size | Limit | Test |
|---|---|---|---|
| a full slice that ends with the largest parcel of a handover | 0.51 MB | a block, 2 MiB | `largest` in `protocol` |
| the same with a whole directory of 480 shards and 1,024 standbys, all with the longest names | 1.86 MB | a block | the same |
| a run for a peer or an archive, of transfers or of padded entries | 15 MiB | a frame, 16 MiB | the same |
| governance's state at 48 shards, with 1,024 standbys and access keys, and its 256 longest decisions | 8.3 MB | a frame | `largest` in `governance` |
| a snapshot's parts, with a backlog of 5,000 padded entries | 0.26 MB | a frame | `a_backlog_of_padded_entries_…` in `chain` |

Governance would list up to 1,024 shards. With the longest names, a directory of over about 600 would not fit a block (only worked out); padding has no part in
that. For a snapshot's first part, see [rescue-x2](../rescue/rescue-x2-snapshots-after-many-keys.md).
