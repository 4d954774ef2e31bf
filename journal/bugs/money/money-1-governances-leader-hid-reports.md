# Governance's leader hid the standbys, and kept its followers busy (money-1, money-5)

**How it showed.** A leader answered the standbys' reports and put them in no block. No shard could be rescued, no seat was replaced, and every
standby erased its key (money-1). With two liars in each of eight other shards, a leader could also leave out the operators' commands for ever (money-5).

**Cause.** One report in four was copied to one follower, and it takes three to depose a leader. A standby's silence was counted in block time, of which
a leader can make 10 s pass at once. And a follower dropped any entry that found its 16 places taken.

**Fix.** Every report that does not say that all is well goes to all seven (G4). One in four would not do, since a report counts for only 5 s. A standby may be
silent for 10 s more. Entries that find no place wait in a queue, one for each subject, and take turns (L3).

**Tests.** In `client/tests/misled/oversight.rs`: the two `…_hides_the_…`, `governances_leader_cannot_have_healthy_standbys_dismissed` and `a_command_is_obeyed_though_sixteen_liars_…`.

**Cost.** A dead standby is dismissed after 20 s, not 10. Standbys, and the validators of a shard in trouble, send each report seven times, and governance's followers
verify and forward it. If all 48 shards are in trouble, that is about 170 reports a second for each follower. It was not measured.
