# Runs that repeated each other filled a newcomer's disk (archive-x26)

**How it showed.** In a test that was written with the fix for [archive-x21](archive-x21-a-liar-who-alone-has-a-base.md). Two liars answered each question of a backfill with one block that the standby lacked,
and many that it had. It stored every run. Its disk had room for three times the shard's whole log, and it refused transfers.

**The cause.** A run was stored whole, since only its last block has a certificate. It may reach up to 1,023 blocks above the hole.

**The fix** (N3, `validator/pieces.rs`). A validator stores only a *piece* of a run: the blocks that it lacks, and the run's certificate. The rest is in its log already, or goes there in the same write.
To serve a piece, it reads on to the certificate's block (`Splice`, in `validator/server/history.rs`). So what it serves is part of a run that it has checked, and is never too long. The log now reads
backfilled records in order of height, so many small pieces take one read. A peer that backfills gets the lowest piece whose run reaches the block that it asks for.

That alone was not enough. Each new block of 450 bytes still cost a certificate and a write, 1,100 bytes more, and the test's disk filled as before. So pieces wait for up to a second, or 256 KB, to share a write.
One that lies within the run of the next shares its certificate too. While unarchived blocks wait, the validator reports neither that it is ready nor that it holds them ([history-x7](../history/history-x7-ready-before-the-sync.md)).

An independent review found that the log then read a shared write once for each piece in it: 133 MB for one request, from a write of 480 KB. A liar who gives one block at a time can bring that about.
The first mend joined only neighbouring pieces. A second review let the pieces of two writes alternate, as they do when one run fills many small holes, and one request still read 66 MB.
Now a request reads each write once. The tests are `small_records_that_…` and `a_read_gives_what_a_search_of_all_records_would`, in `store/tests/log.rs`.
That mend held all the other pieces of those writes meanwhile. A third review put a small low piece and a large high one in each of 500 writes, and a request for 256 KB held 128 MB.
Now it holds only the lowest pieces that fit the request (`store/tests/read_memory.rs`). It still reads the whole of every write from which it takes a piece.

**What failed first.** Runs that mostly repeated were charged to a share of the disk for each peer, and dropped if they did not fit. An independent review showed that one liar could then use up an honest peer's share,
by giving all but the first block of each of that peer's runs. So such runs were kept, and their peer was only made to wait. That left each liar a fifth of the room, and more over time. Those shares are gone.

**Tests.** `two_liars_cannot_fill_a_disk_that_has_room_for_an_honest_backfill`, in `governed/history.rs`, was the expected failure. The liars' runs now take 461 KB there, and honest ones 453 KB.
`a_standby_is_not_ready_while_backfilled_blocks_wait_for_their_write` kills a standby as soon as it says that it is ready.
In `stories/backfilling.rs`, on the real log, `blocks_that_come_in_overlapping_runs_…` restarts a validator while liars feed it, and then asks for a run from every height.
In `the_last_holder_passes_on_…` another validator backfills from that one alone.

**What it cost.** A backfilled record may end below its certificate, and the record of what a base has cost has lost a field. A run may take several reads to serve.
A crash loses up to a second of fetched blocks, which are fetched again. If a record is damaged, the pieces whose runs pass through it can be served only up to a nearer certificate, until its blocks
have been fetched again. An ordinary log has the same weakness. Liars can still have one certificate stored for each block, about 500 bytes, as a validator that was there may have, and cause one write a second.
