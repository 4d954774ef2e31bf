# A full backlog to one shard turned away fares between healthy ones (f8-limits-1)

**Found by.** An independent test of the limits.

**How it showed.** With 524,288 credits waiting for a stalled shard, about half of the fares between healthy shards were told `busy`.

**Cause.** A fare to the full stream was refused as `Busy`, and so was one whose bucket was held back for a move. The gateway took that for an overload, and shed every payer of the shard.

**Fix.** [A refusal says whose it is](../../decisions/whose-refusal.md), and only the shard's sheds. The same run now refuses 0 of 16,406.

**Test.** `no_other_refusal_sheds_anybody` and `a_full_backlog_ends_a_fare_to_that_shard_as_unknown_on_the_word_of_three`, in `client/tests/session/limits.rs`.

**Cost.** One more request and answer on each link.
