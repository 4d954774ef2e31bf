# Liars of other shards let a leader leave out commands (money-5)

**How it showed.** With two liars in each of eight shards, governance's leader left out the operators' commands for ever.

**Cause.** A follower dropped any entry that found its 16 places taken, and the liars kept them full.

**Fix.** Entries that find no place wait in a queue, one for each subject, and take turns (L3).

**Test.** `a_command_is_obeyed_though_sixteen_liars_…`, in `client/tests/misled/oversight.rs`.

**Cost.** See [the page of the rule that it shares](money-1-governances-leader-hid-reports.md).
