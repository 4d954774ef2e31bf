# Two liars hid a standstill of 29 s (stops-x3)

**How it showed.** Shard A is switched off, B is rescued, and the operators go on without A. One liar of A had dated its last block 4.9 s ahead, and the other dates the next 4.9 s back.
So 29 s looked like less than 20, and A took a credit under B's lost keys. The shards held 1,064,000,000 of a supply of 64,000,000.
A standstill of over 20 s was promised to be safe. The runbook asks for a minute, which was enough.

**Cause.** The rule of [money-9](../money/money-9-money-from-old-keys.md) goes by block time, and voters accept any date within 5 s of their clocks (L6).

**What we did not do.** A limit of 10 s would cover it. But then any leader could invent a standstill, and so stop credits while governance is down.

**Fix** (X5, L6, `protocol/block_time.rs`). The limit is 15 s, and a voter refuses a block that is on the other side of it than its own clock. So only the parent's date can be off.
Every standstill of over 20 s is noticed, and, as before, none of up to 10 s.

**Tests.** `nor_if_its_two_liars_make_a_standstill_…`, in `client/tests/governed/standstills.rs`, makes money without the fix. `no_leader_can_hide_a_standstill_…`, in `protocol/tests/protocol/times.rs`, tries every date.
The test before that one asked that a voter accept every leader within 5 s of it. It now asks for a refusal where the two are on different sides of the limit, and for acceptance everywhere else.

**Cost.** No format changes, but all validators must share the rule. After a standstill of 15 to 20 s, credits now wait for one exchange with governance.
A shard that resumes after about 15 s can lose time and views if its clocks differ. With clocks 4.8 s apart, an independent review saw up to 1.7 s and 5 views, against 0.2 s and 3 without the rule.
Votes without a quorum can still hide a standstill: see [stops-x4](stops-x4-votes-without-a-quorum.md).
