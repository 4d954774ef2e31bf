# Holds that were made in a gap stay locked (tools-4)

Found by an independent tester of the operator's tools: after `--accept-gaps`, `holds release` exited with 0 for ever, and 9,000 stayed locked.

**Cause.** The table `holds` was filled only from operations, though the verified state at the gap's end has every open hold.

**Fix.** Those are listed when the gap is recorded, and at each start of a shard with a gap, which mends older databases. Their records go in `opening_authorizations`, with a total
of 0, since the check of an authorization's debits begins from there. Failing the job as `gap` would have failed it for good. **Cost.** Two statements for each open hold, at such a start.

**Test.** `processes/back_office.rs`: `an_archive_with_a_gap_…`.
