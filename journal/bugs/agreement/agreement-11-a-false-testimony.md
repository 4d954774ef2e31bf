# One false testimony put a shard beyond every rescue (agreement-11)

**How it showed.** One of four survivors named a lock that did not exist. Governance chartered it, and a second rescue waited for
an epoch that nobody could reach.

**Cause.** The highest lock was taken on one survivor's word.

**Fix.** A testimony carries its lock's certificate, which is verified with the report. Governance charters the highest lock only
once a second survivor reports the same epoch and committee, and the same lock if it has no certificate. Until then it waits,
names that survivor, and can be ordered again without it. A survivor that hides a lock can still lose fares, and two that lie
together can still do this harm: operators vouch against both.

That wait at first had no end if the only survivor in the last epoch was the standby that it had just seated: the others did not know
to ask it. An independent review found that. While a halt names a standby, the shard's validators now catch up from it too.

**Test.** `survivors_catch_up_from_a_standby_that_alone_has_seen_itself_seated`, and the three tests of lies in `crates/client/tests/deceits/testimony.rs`: a false lock, a false origin, and a false epoch.

**Cost.** A testimony grows by a certificate. A rescue waits until a second survivor has caught up with the last epoch.
