# An idle shard never found a new governance (known-9)

**How it showed.** All of governance was replaced while a shard was down, one of the old seven went on answering, and nobody paid
the shard. Ten minutes later it still knew the old governance.

**Cause.** One seat's answer stopped the search.

**Fix.** A validator asks someone outside governance once in 128 reports in any case, eight of them in turn.

**Test.** `an_idle_shard_that_missed_a_whole_new_governance_finds_it_though_one_of_the_old_still_answers`.

**Cost.** Up to eight more links for each validator. Such a shard takes about four minutes to find out.
