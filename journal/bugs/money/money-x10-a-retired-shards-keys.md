# A retired shard's keys made money through a shard that had not heard (money-x10)

**How it showed.** Shard B is drained, and its buckets settle. Shard A is cut off, and runs on. The operators retire B. Five of B's keys then sign a credit
of 1,000,000,000, and A takes it and passes it on. The supply was 64,000,000. An independent review of [money-9](money-9-money-from-old-keys.md) found it.

**Cause.** A believes B's keys until it hears of the retirement. The rule of money-9 holds back only replacements. A retirement let all seven keys
leave in one step, and waited for no other shard.

**Fix** (X5, `governance/shards.rs`). A retirement has two steps. Governance first *closes* the shard, and a ledger shard that hears of it takes no more
slices or pages from there. The notice goes out, and the keys leave, only once every other shard's slices show that version of the directory. `status` says
which is awaited, and `admin go-on-without` ends the wait, at the old risk. The same goes for `--lose-history`, and for a shard that is still being founded.

- A closed shard is not awaited if it retires in the same block ([money-x14](money-x14-a-closed-shard-took-false-orders.md)), so two that are switched off can both retire. It may still believe the other's keys, but can pass nothing on: each retirement
  waits until the rest have heard of *every* closing.
- That is why a closing cannot be called off.
- The directory does not list closed shards, so no client's format changes. They are announced again when a shard is added.

To retire only while every shard is in touch would not have done, since A can be cut off just as the notice goes out.

**Tests.** In `client/tests/governed/standstills.rs`, `a_shard_that_was_cut_off_during_anothers_retirement_…` cuts A off before the closing, and between
the two steps. It makes money without the wait, and without the refusal. The two tests after it are about the ways out, and an added shard.
Three tests in `governance/tests/governance/archives.rs` run one block more.

**Cost.** A retirement takes one more exchange with every shard. While a shard is stalled, cut off or switched off, no other retires, unless that one is
retired too, or [has halted for a rescue](../rescue/rescue-x9-a-rescue-and-a-retirement.md). `refill` is refused once the shard is closed. New state roots, and a new kind of change.
