# A mistaken rescue could neither end nor be given again (runbooks-5)

**How it showed.** The lost seats were named as survivors, and one of them came back. The shard ran at 5/7, and every command for
its seats was refused.

**Cause.** A waiting rescue blocks the seats, and a new one needed the stalled mark.

**Fix.** A rescue is also accepted while an earlier one waits for testimony. It is as safe as any: its survivors halt before they
testify.

**Test.** `a_mistaken_rescue_can_be_ordered_again_though_the_shard_runs`.

**Cost.** The second rescue stops a running shard for a moment, and takes a standby for each validator that it does not name.
