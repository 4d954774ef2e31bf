# A liar can make a muster blame honest seats (muster-x4)

**How it showed.** An independent review found it by reading. A peer claims in every answer to be a new process. The mustering validator's
`waits_for` then names honest seats too, and so do `ridgeline status` and the metric `ridgeline_muster_waits_for`, which are made from it.

**Cause.** A new process begins the muster again, which voids every answer so far (R6). `waits_for` lists whoever has no answer that counts,
and does not remember who caused that.

**Open.** There was no time to try a fix. Nothing false is signed, and a liar can hold up a muster by silence anyway. The remedy is the same
operator's word. But the list does not show which seat is at fault.

**Test.** `a_validator_names_only_the_liars_when_one_keeps_claiming_a_new_process`, in `crates/validator/tests/sieges/musters.rs`, is an expected failure.
