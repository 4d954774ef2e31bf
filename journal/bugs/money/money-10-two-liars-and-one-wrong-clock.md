# Two liars and one wrong clock held a shard's time (money-10)

**How it showed.** Fares were refused for 346 s after every clock was right, and for 298 s in a shard that had no fault at all. A command
was obeyed 154 s after its expiry, a fare was paid 185 s after its own, and old reports evicted a healthy validator.

**Cause.** Three votes carry a block into the next view (S5), where nobody judges its time (S6). Two liars supplied two of them, again and again.

**Fix.** Validators tell each other the time (L6, `consensus/src/replica/clocks.rs`). One proposes and votes only while four peers' clocks
are within 10 s of its own. It asks for four who agree, and not for three who differ, so that a validator which has just started is covered too.

**Tests.** `client/tests/misled/carried_blocks.rs`. The liars there are told that all clocks agree with theirs, so that the rule does not bind them.

**Cost.** A new message, `Agreement::Clock`, to six peers about once a second. A validator votes only once it has heard four peers' clocks since
its start. A leader whose clock is wrong proposes nothing, and is deposed for that. When all clocks jump, voting rests until they have told each other.

**What it does not cover.** A peer's last word does not lapse, so that a follower which hears only its leader can still vote. A machine whose
calendar and stopwatch both stood still therefore trusted its clock until it heard three honest peers again. [clocks-x1](../clocks/clocks-x1-expired-and-run-once.md#fixed-one-machine-that-stood-still) mended that.
