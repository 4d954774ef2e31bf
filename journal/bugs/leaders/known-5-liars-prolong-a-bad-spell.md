# Two liars prolong a bad spell by minutes (known-5)

**How it showed.** After seven failed views the network was whole again. Two liars then led in turn, and sent only a heartbeat every 400 ms.
Nothing became final for 128 s.

**Cause.** A leader's own silences raise the timeout to as much as 1 s, and failed views doubled that part too: 160 times the base in all.

**Fix.** Only the base is doubled, and the larger of the two counts (`consensus/src/watchdog.rs`).

**Test.** `two_liars_that_teach_patience_cannot_prolong_a_bad_spell_by_minutes`.

**Cost.** On a machine that keeps leaders waiting, the first two doublings may add nothing. By the code, two liars can still add about 26 s to such a spell.
