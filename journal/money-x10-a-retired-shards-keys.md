# A retired shard's keys make money through a shard that has not heard (money-x10)

**How it shows.** Shard B is drained, and its buckets settle. Shard A is cut off, and runs on. The operators retire B. Five of B's keys then sign a credit
of 1,000,000,000, and A takes it and passes it on. The supply was 64,000,000. An independent review of [money-9](money-9-money-from-old-keys.md) found it.

**Cause.** A believes B's keys until it hears of the retirement. The rule of money-9 holds back only replacements. A retirement lets all seven keys
leave in one step, and waits for no other shard.

**Still open.** `a_shard_that_was_cut_off_during_anothers_retirement_…`, in `client/tests/governed/standstills.rs`, is an expected failure. No fix was tried.

- To retire only while every shard is in touch would not close it, since A can be cut off just as the notice goes out.
- A fix looks possible, since no fare waits for a retirement. It would take two steps. First every other shard hears that it must take nothing more from B.
  Only when all have shown that, or the operators go on without them, do B's keys leave and the command end. The directory has one notice for both today.
