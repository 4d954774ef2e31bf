# Three keys certify a dropped block to another shard (money-x9)

**How it shows.** B's leader shows a block to four honest validators, keeps their votes, and has the block dropped in a view change. It is replaced
while shard A is cut off, and another validator turns. That one, the old leader and its accomplice add the last three votes. A takes a credit from
the block, though its debit never happened. No committee ever had more than two liars, but three of the one that A knows have gone bad in all.

**Cause.** A certificate proves finality only while at most two of its committee's keys are in bad hands (clients-12), and A has not heard that one has left.
The rule of [money-9](money-9-money-from-old-keys.md) keeps a thief below five keys, not below three.

**Still open.** `a_shard_that_was_cut_off_during_one_replacement_…`, in `client/tests/governed/standstills.rs`, is an expected failure.

- To hold back the first replacement too would not close it. The news of any replacement takes time, and A can be cut off just then.
- A fix looks possible. A slice would carry five signatures that say "this block is final", which an honest validator gives only once it is. With money-9's
  rule a thief has at most four keys, so one signer is honest. That is a further round of signatures for every header that a slice uses, and a new format of slices.

**Where the fix stands.** That fix is written, on the branch `finality`, and is not merged. It refuses a thief with four keys, and passed 1,000 new simulator seeds.
It has not been run together with the fix of money-x10, and three long tests of the simulator's first seeds did not finish in time.
It also leaves a gap: an honest validator that has missed the replacement believes the dropped block's certificate, and gives the fifth signature.
