# A validator that missed its shard's retirement kept its key (promises-12)

**How it showed.** Two validators were down for the three seconds in which the archive released their shard. They ran on, with its keys.

**Cause.** The archive gave its word three times, and validators waited for it without end.

**Fix.** It repeats its word every 30 s. **Still open** for a validator that is down for over an hour; no fix was tried.

**Test.** `validators_that_were_down_when_their_retired_shard_was_archived_still_erase_their_keys`.
`a_validator_that_is_down_for_over_an_hour_after_its_replacement_erases_its_key` is expected to fail.

**Cost.** See [the page of the rule that it shares](promises-13-the-archive-signed-too-soon.md).
