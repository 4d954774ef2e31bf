# What expired in an outage can still run, once, if clocks go back (clocks-x1)

Open, but for the suspended machine, which is fixed. Promise 5 says that a transfer can never execute a minute after its expiry. That was once reworded to fit this case, and is now promised again.

**What it takes.** A shard has an outage. Then three honest validators' clocks, and two more, go back to a time within it that is not closed yet (M3). A fare or a command
that expired unused at that time is then taken. Nothing runs twice, and the archive has not denied the fare. Before [money-10](../money/money-10-two-liars-and-one-wrong-clock.md), one wrong clock was enough.

**Why no rule removes it.** Take a shard that is down from 8:00 to 9:00, and comes back with clocks that show 8:30. Take another that is down from 8:00 to 8:30, with right clocks.
Each is offered a fare that expires at 8:31. Every validator sees the same in both, since a stopwatch does not run through a restart. The second must pay, so the first does.
Asking others does not help: let the outage and the clocks be those of the whole network. Only a shard that never serves again after an outage, until a person has checked its clocks, would escape.

**The narrower case.** If the shard first makes blocks at 9:00, it could refuse every expiry below the highest block time ever. But that log is also the log of clocks that were ahead
and are put right. One block that is dated a year ahead would stop all fares for a year. Operators could go on only with commands that expire in over a year, and so in effect never.
It was tried in governance. The old command was then refused, and so was a fresh one after ten seconds of clocks that were ahead (`clocks_that_were_ahead_make_no_fresh_command_expire`). So it was undone.

**"Unless it is in a block already."** A block that was made in time may get its certificate, or be carried into a new view, only after a long stall. It may be final already, so it cannot be dropped (S5).
That is a delay: until then the shard makes no later block final, so nothing can show the fare as unpaid after its grace.

**Tests,** expected to fail, in `chain/tests/chain/clocks.rs`: `a_minute_after_its_expiry_a_transfer_can_never_execute` and `clocks_that_go_back_do_not_revive_a_command_that_expired_in_an_outage`.

## Fixed: one machine that stood still

**How it showed.** An independent review had a fare paid 181 s after its expiry with only one wrong clock. A validator's machine is suspended for four minutes, with its
calendar and its stopwatch, while two liars stall the shard. It wakes cut off from two honest peers, and votes for a block of the past, which the next view carries over.

**Cause.** Those peers' last words still seemed fresh, and the liars bore them out. Letting words lapse would not be enough: by its stopwatch they are a second old. Nor would a stopwatch that counts
suspensions, such as `CLOCK_BOOTTIME`. A kernel that knows of a suspension moves the calendar on too, and one that does not moves neither.

**Fix** (L6, `consensus/src/replica/clocks.rs`). A peer counts only if it has also answered a call, which shows that its word was given after the question. Asking before every vote would
cost a round trip for each block. So a validator asks anew only where a clock that is behind can do harm:
- *Before a setback.* Only a setback can run a fare once a block has been dated past its grace.
- *In a new view.* A block of three votes becomes final only by being carried into one. So the liars cannot go on to a second.
- *While its last final block is over 15 s old.* So they cannot keep it in the old view, and use its vote later.

What is left to it are the votes that it could have given had it been suspended 15 s later, for blocks that no later one has overtaken. That is the delay of "in a block already".

**Tests,** in `client/tests/misled/carried_blocks.rs`: `two_liars_and_one_machine_that_stood_still_pay_no_fare_after_its_grace`, and one for each of the three rules: the two
`a_machine_that_stood_still_…` and `in_a_new_view_a_validator_votes_only_once_four_peers_have_answered_it`. The simulator has no such fault: its paused machines keep time.

**Cost.** Two messages, `ClockCall` and `ClockAnswer`, which a shard that runs steadily does not send. A view change needs their round trip, beside that of the reports, and a setback needs one more.
Over equal links, in simulated time, a dead leader was replaced just as fast with the rule as without it.
After a view change or a stall, a validator votes only once four peers have answered it. So with two validators down, one broken link among the other five now stops the shard
from its next view change until the link is mended. Before, that took a restart.
