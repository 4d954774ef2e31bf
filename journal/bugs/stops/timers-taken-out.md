# The growing timers were taken out again, on a wrong guess (links-2 to links-5, core-1)

**How it showed.** With `7eff1483`, 2,503 of 2,504 Rust tests passed. `sim::tests::crashes::while_an_added_shard_is_rescued_from_its_genesis` failed on every run:
its rehearsal, with no crash, ended at 10.36 s, and its storm has 10. No promise was violated.

**The wrong guess.** The trace showed questions whose intervals grew, so the timers were reverted, with their tests. It then failed just the same.

**The cause** was `199c66a9`: 9.56 s before it, and 10.36 s with it. Validators of a shard without any final block asked all of governance for rights, again and again.
That shard was marked as stalled 0.6 s later, probably only because those messages shift the simulator's draws.

**The fix.** A validator of an added shard asks for rights only once it has a final block. Until then it has nothing to show. Holding the genesis's shards back too broke a test of short musters. The test is unchanged, and passes; its margin was small before, too.

**What is left.** The timers are still out, since the suites have not been run with them and this fix together. Nobody independent has tried them, and their tests were not seen to fail without them.
To go on, revert `9c9380be`.

**Put back.** Once the overrun was traced to the requests for rights, the change was restored as it had been. Its tests have since been seen to fail without it, as each bug's page says.
