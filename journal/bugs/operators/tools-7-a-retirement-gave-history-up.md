# With no archive listed, a drain and a retirement gave a shard's history up (tools-7)

**How it showed.** An independent tester of the operator's tools drained a shard of a real network that listed no archive, switched it off, retired it and deleted its folders, all by the runbook and without a warning. Archives that came later never got its blocks.

**Cause.** Governance took an empty list of archives for history given up. Validators knew better, since they count the missing ones.

**Fix.** Under rules 6 governance goes only by what three of the shard's validators report as archived. `keep-history` voids those reports if it leaves too few archives, and `lose-history` no longer does. Under all rules, while archives are missing, `admin drain` and `retire` warn, and `retire` refuses a shard that is down.

**Not chosen.** Telling governance whether its network is a demo: its state would need a new field, which an upgrade cannot fill without the genesis.

**Cost.** A demo network's drain waits for one more report. Under rules 4 and 5 a drain is still called done, with the warning.

**Test.** `an_empty_list_of_archives_gives_no_history_up_…` and `keeping_history_voids_…` in governance's tests; `two_archives::a_shard_keeps_its_history_…`.
