# Old keys of governance could stop an archive of an added shard (archive-x1)

**How it showed.** Keys that had left governance signed a warrant of a true, later charter. An archive that began the added shard from it could not
execute the first block, and stopped. Its client kept the warrant, so it stopped again at every start.

**Cause.** An added shard's first state holds governance's keys as of the charter, and takes them from the warrant's successions. The forged warrant left those out.

**Fix.** Whoever knows that a committee ended before a charter was made refuses its warrant of that charter. The archive's client may be shown the warrant before it knows
that. So the archive begins a shard only from a warrant by governance's present keys, and otherwise makes one from governance's snapshot. Adding the missing successions to
the forged warrant would be wrong: it would then seem to be signed by the later keys.

**Tests.** `old_keys_of_governance_cannot_stop_an_archive_of_an_added_shard` in `crates/archive/tests/archive/hard_cases.rs`, and
`old_keys_of_governance_that_prove_a_true_charter_anew_do_not_stop_an_archive` in `crates/cli/tests/processes/retirements.rs`.
The SDK refuses such a warrant too: `a committee of governance that ended before a charter was made…`, in `superseded.test.ts`.

**Cost.** After governance has changed a key, an archive needs one of its validators in order to begin an added shard.
