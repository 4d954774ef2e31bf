# An archive signed for commits that its synchronous standby lacked (leads-a1)

**Found by** reading. **Fixed.**

**Cause.** A commit that waits for a standby is cancelled after 30 s, and PostgreSQL then shows it though the standby lacks it. Its rows are of final blocks, so no answer is wrong.
But the archive only read its checkpoint back before it signed. A failover would then have lost blocks that validators had dropped.

**Fix.** Each signature follows a commit of its own, which succeeds only once the standby has all before it. A wait that an administrator cancels still passes for success.

**Cost.** One small commit for each signature.

**Test.** `an_archive_signs_for_nothing_that_its_synchronous_standby_lacks`, in `processes/archives.rs`. A trigger stands in for the standby.
