# A liar could make a muster blame honest seats (muster-x4)

**How it showed.** An independent review found it by reading. A peer claims in every answer to be a new process. The mustering validator's
`waits_for` then named honest seats too, and so did `ridgeline status` and the metric `ridgeline_muster_waits_for`. A liar had a shorter way
too: it could put any seat in its own `waits_for`, and `status` and the alert repeated that as a fact.

**Cause.** A new process begins the muster again, which voids every answer so far (R6). `waits_for` listed whoever had no answer that counts,
and did not remember who had caused that. And `status` joined the lists of all seven.

**Fix.** For 2 s after a peer has changed its process, a validator names that peer, and of the others only those that are silent. What a muster
really waits for is unchanged. `status` names a seat only if three validators wait for it. Otherwise it says on whose word a muster waits at all.
The alert says how many validators name the seat.

**Tests.** `a_validator_names_only_the_liars_when_one_keeps_claiming_a_new_process` and `a_liars_new_processes_do_not_hide_a_seat_that_has_died`, in
the sieges `musters`; and `no_seat_is_said_to_be_waited_for_on_the_word_of_two`, in `crates/cli/src/status/health.rs`.

**Cost.** While only one or two validators muster, `status` does not say whom they wait for. It still lists the seats that are not ready, and `--json`
has each validator's own word. An honest peer that restarts is named for 2 s. A peer's first answer in an epoch has the others named for one round trip.
