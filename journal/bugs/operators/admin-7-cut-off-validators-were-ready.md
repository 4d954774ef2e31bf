# Validators that were cut off counted as ready (admin-7)

**How it showed.** An independent tester of the operator's tools found it. With two cut off from their peers, `status` said `7/7 well`, and the next reboot stopped the shard.

**Cause.** Only their standing was looked at. The console alone compared their last blocks.

**Fix.** `Status::is_left_behind` is the console's rule, and `status` goes by it too: three peers are 3 s ahead. The alert leaves out those whose last block is 10 s old, as `/ready` does.

**Cost.** None.

**Test.** `validators_that_are_cut_off_from_their_peers_are_not_ready` in `cli/src/status/health.rs`, and a case in `alerts.test.yml`. The test beside it had two liars who claim to be a year behind leave the shard `well`. They now make it `two rounds`, as their silence would.

**It fails without the fix.** A review took out the comparison with peers, and the shard was 7/7 and `well`. The alert's case was not tried.
