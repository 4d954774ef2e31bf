# One unreadable sector kept a validator from starting (disks-7)

**How it showed.** "cannot read log-000000000000: Input/output error", of a segment that a snapshot covered.

**Cause.** Any failed read ended the start.

**Fix.** After a failed read the pages are read one by one, and a bad one counts as harmed (see disks-1). The validator still
refuses to start if the page may belong to the newest batch: if it lies after the last whole batch, where a batch has begun or
would begin. Such a batch must not pass for a torn one, and the disk may give it next time. An empty `data/` is then the way out.

**Tests.** `a_bad_sector_in_an_old_batch_…`, `nor_does_one_where_no_batch_can_have_been_written_yet` and their control, in
`node/tests/sockets/disks.rs`.

**Cost.** None.

**Left open at first.** The first page of the spare segment is such a place, though nothing may have been written there. A batch of one page
can be the only thing in a segment, and then no other page shows it. So the log looks the same as one whose last vote is unreadable, and
the validator must not vote. It could rejoin unasked, but a passing error that three disks share would then stop their shard for good.
`a_bad_sector_where_the_next_batch_would_begin_…` was expected to fail.

The [end mark](disks-10-the-end-of-the-log.md) could tell the two apart, if both of its pages can be read. That had not been built. The log would
also have to step over the bad page, since its next batch goes there, and to pass over a batch that the page gives up later.

**The second fix.** The validator starts if every page of the end mark can be read, and the mark vouches for exactly the batches that were found or copied.
The bad page then holds nothing that was reported as durable. The log does not step over it: a write usually mends a sector, and if it does not, the batch comes back
from its copy. A batch that the page gives up later repeats a number, so the validator rejoins, which is safe. The control test now refuses those three pages
without the mark, with each part of the mark unreadable, and for a batch that is too large to have a copy.
