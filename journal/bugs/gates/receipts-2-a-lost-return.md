# A lost return could stay in doubt for ever (receipts-2)

**Found by.** An independent tester of [K2](K2-a-rider-who-walks-away.md)'s fix.

**How it showed.** A gate's link failed for two minutes as it gave a fare back, and a bucket moved to the till's shard. The rider stayed charged at both gates.

**Cause.** A return was signed anew only after a proof that it had failed. After a move, no absence is signed of older expiries.

**Fix.** In both gates, a return is once-only (M10) if the probe before it shows rules 6. One that is past its grace is then signed anew, and a repeat counts as paid.

**What stays.** Under rules 5, such a card only has its ride back.

**Test.** In `crates/client/tests/cases.json`, the two rides "a return that nobody can settle…".
