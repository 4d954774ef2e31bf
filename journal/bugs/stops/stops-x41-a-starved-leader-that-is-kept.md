# A starved leader that is kept turns fares away (stops-x41)

**How it shows.** The leader and two followers stop for up to 150 ms at a time, and the timeout is 400 ms, so no leader changes. Of 45,004 fares at 7,500 a second, 1,320 were given up. Since [stops-x43](stops-x43-a-short-stall-looked-like-a-surge.md) none is, but those that are turned away wait up to a second. No invariant is broken.
Neither [allowing for the leader's stalls](../../decisions/pacing-by-the-run-queue.md#a-starved-leader) nor [waiting for starved followers](../../decisions/one-controller.md#followers-that-are-starved) cured it.

**Cause.** A leader sees a stall only from when it is due to run, and it makes itself due every quarter of its timeout. At 400 ms it so sees 35 to 58 ms of stalls that take up to 130. Its queue then counts as standing. With the default timeout it is due every 15 ms.

**Fix.** It is due every 15 ms, whatever the timeout. That costs nothing with the default timeout.

Each rule, in six patterns of stalls on the virtual clock. The first pattern is the test's. The switches are in [a patch](../../trials/starved-leader-switches.patch).

| Rule | Fares given up | The worst second's p99, ms |
|---|---|---|
| before | 1,320; 0; 1,966; 0; 71; 0 | never |
| **due every 15 ms** | **0 in all** | **495 to 593** |
| only the gateways' new rule | 0; 0; 117; 0; 0; 0 | 965 in the test's pattern |
| that, and a short queue may hold one stall's fares | 0 in all | 509 to 827 |
| a turn that makes a block is watched too | as before | |

**A wrong guess:** the last row. We thought that the leader was blind just after each block.

**Test.** `a_starved_leader_that_is_kept_turns_no_fare_away`, in `sim/timed/starved.rs`, with its first limits, load and seed. Without the fix its p99 is 965 ms, against 700.

**Another test passed by its seed (U65).** The mend moves the longest read of `the_first_slow_syncs_hold_up_reads_and_later_ones_do_not` from 29.6 ms to 30.2, against a limit of 30. That limit predates [the leader's sleep](../../decisions/cheap-blocks.md#a-leader-that-sleeps),
which may add 12 ms to a round trip of 20.5. Without the mend, seeds 1 to 6 give 29.6, 31.7, 32.5, 28.9, 31.3 and 31.8. A sleep of 8 ms met the limit, but failed two other tests of full machines and links, and was not kept.
That test now has three seeds and two loads. With too few fares for a sleep, and seven times the reads, it allows 22 ms, and such a load took 20.9 in six seeds. With its old load it allows 33.
