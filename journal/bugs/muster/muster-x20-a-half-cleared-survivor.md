# A lost disk testified in a rescue to an epoch that it had left (muster-x20)

**How it showed.** In an independent review, with no liar. Four validators gave a seat to a newcomer, and paid a fare with it in the
new epoch. The other three, and governance, heard nothing of that. The four then lost their disks, and the newcomer was down. On their
operators' word they mustered in the old epoch, and showed as taking part. Three of them were then destroyed, and the shard was rescued
with the fourth as a survivor. It started from the old epoch's end, and another block became final in place of the fare's.

**Cause.** A muster that ends on an epoch's last block clears that epoch and no later one (R6). The validator knows that, and counts
its disk as lost again in the next. But it refused to testify only while it was recovering. With the same keys in the next epoch that does no harm, since
four cannot finalize there. A newcomer is a fifth, and no muster of the old epoch asks it.

**Fix.** A disk that was lost gives no testimony until it is cleared for every epoch.

**Test.** `a_lost_disk_that_is_cleared_only_up_to_an_epochs_end_does_not_testify`, in the client's `governed`.

**Cost.** A rescue that names such a survivor waits for it, as for one that is recovering, and must be ordered again without it.
The shard must have been struck between that muster and its next final block. An old disk that nothing has exposed still testifies: for that the operators vouch.
