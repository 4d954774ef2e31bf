# Bugs found, how, and why the tests before had missed them

## Reading the code as an attacker

Someone who had written none of it read `consensus`, `validator`, `chain`, `net` and `node`, asking what two liars, a
client with an access key or a validator of another shard could do. No way to fork a shard was found. What was found is
below. Unless it says otherwise, each was first shown by the named test failing, and then fixed.

**Why the tests had missed nearly all of them.** The scripted stories asked whether two blocks are final, and the
simulator's liars sign wrong things at an honest pace. These attacks sign nothing wrong. They boast, keep quiet, answer
slowly or ask too often, and no test had a liar of that kind, or counted what one message costs its receiver.

### A shard or a validator stalls for good (`crates/validator/tests/stories/stranding.rs`)

| What | The fix |
|---|---|
| Catch-up spared the leader whenever any follower claimed to be ahead. If only the leader had the certificate that ends an epoch, two liars claimed a huge height and never answered: four honest validators asked only them, and could not change view without the fifth. **The shard stalled for good.** `boasting_liars_cannot_hide_the_only_validator_that_is_ahead` | The leader is spared for two tries only |
| A peer that had said "those blocks are gone" was not asked again, not even for the snapshot. Liars never say it, so they alone were asked, and a validator on an empty disk never came back. `liars_that_never_answer_are_not_the_only_ones_asked_for_a_snapshot` | Snapshots go round all peers, in a turn of their own; "gone" lapses |
| Any answer kept a peer its turn, so one block every 700 ms held a validator behind for ever; and 8 parts of a snapshot could be stretched to 13 s. `a_liar_that_dribbles_blocks_…`, `…_a_snapshot_is_passed_over` | A peer keeps its turn only at 8 MB/s. For snapshots that pace halves with each peer that misses it, so a slow network still gets there |
| Three clients that kept using three old snapshots had the newest of those served to recovering peers, however old. `clients_that_cling_to_old_snapshots_…` | Members, other validators and clients each have their own lane, and an asker holds one snapshot |
| Sixteen connections filled the queue of questions, and a member's question for a block that it needs to open a view was dropped. `clients_cannot_crowd_out_a_peer_that_needs_a_block` | The same lanes |

### A panic

An active validator without state, such as a new one without its opening file, drafted a block to judge a forwarded rejoin
or slice, and that panics. Any peer could send one. `a_validator_without_state_survives_what_it_is_asked_to_pass_on`

### Time and memory (`crates/validator/tests/stories/floods.rs`)

| What, as the test measured it | The fix |
|---|---|
| Any member could repeat the current lock, without signatures, and each copy was answered with a signed `Commit`. 5,000 filled the queue of messages that wait for the disk, and the validator's **own next vote was dropped** | Each peer has a ration of each kind of message |
| 3,000 forged future views in one turn cost 21,000 signature checks; 3,000 roll calls got 3,000 answers | The same |
| A lying leader's proposals were kept before their size was looked at: 32 of up to 16 MB | Dropped on arrival |
| Forged slices were verified one by one for ever, and followers passed them to the leader unverified, using up their own share there. They were bounded in number but not in bytes: 512 of up to 16 MB | A forger is ignored for 10 s; followers pass on only what they verified; the bounds are in bytes |
| Successions that the receiver knows are not checked, so a true slice could be padded with them to fill a 2 MB block | They are cut off on arrival |
| One liar asking for slices used up its whole shard's answers, and moved the sender's cursor past credits that the leader never got | Each seat has its own allowance, and only the target moves the cursor |
| A handover's time was believed before its slice was verified, so any validator of any shard could put another's block time 2 s ahead | It is verified first |
| A follower could spoil every batch of signatures with forwarded forgeries, at no cost | Its forwards are ignored for 10 s |
| Allowances were by connection: 100 connections drew 97 MB of listings in one turn | All clients share a budget in bytes |
| One connection could take all 4,096 places for waiting reads, and every poll walked them all | A share for each connection; what they wait for is kept apart |
| A resend was charged 40 µs, though its proof hashes its whole block | It is charged by the block's records |

Three more were fixed on reading alone, without a test of their own: a run of final blocks takes memory by the square of
its length, and a liar could send 50,000 (now 4,096 at most); proposals far above the tip were never cleared away; and
governance's leader kept health reports of any size until its next block.

### Elsewhere

- **A false read token could cut a gateway's links.** One that names over 1,820 peers of a shard made a request larger than
  validators take. They close the link on that, the client asked again on each new link, and a gateway has one link to a
  validator for everybody's reads. The client now sends no such request (`a_false_token_that_fits_no_request_is_not_sent`).
  Found on a later reading of all the code: the limits of the gateway and of the validator had each been tested alone.
- **Epochs without end.** A seat could rejoin every 2 s for ever, and every epoch adds a succession of about 1.2 KB to
  what slices, snapshots and receipts carry. The interval now doubles with each 32 rejoins, one of which is forgiven every
  hour. A seat that tries its hardest gets 29 in the first minute, 155 in half an hour, 345 on the first day and 42 on the
  second, tending to 24 (`chain/tests/chain/epochs.rs`). *This bounds the rate, not the sum:* successions still travel all
  at once. By that rate, two liars that nobody evicts need some three weeks of a receiver's stall to outgrow a slice, and
  nine months to outgrow a snapshot's first part. It was half an hour and four hours. The sum is [bounded now](../decisions/epochs.md).
- **A leader that ignores clients** but takes all that followers forward is never deposed, and its victims got through at
  the hedge budget: 17 of 1,275 fares in the first second. Followers cannot tell this from clients that write only to
  them, so deposing on it would let any access key depose any leader. The client goes round it instead: a hedge that
  works at once, for a fare that the leader had ignored for 300 ms, pays for two more (`client/tests/session/hedging.rs`).
  A leader that answers `Busy` to everyone still looks like an overloaded one.
- **A reference could hold control characters**, and so steer the payee's terminal or forge a line of its log. It no
  longer decodes.
- **A payee that is off the curve** was refused by every address parser, but not by blocks. That was left for its cost,
  and [mended later](../decisions/payees.md).

## Real processes under load

**A leader whose disk was nearly full refused every fare, and went on leading.** It still took what followers forwarded,
so none of them suspected it. A tmpfs that was filled under load (`lab/tests/runs/machines.rs`) left 96 of 7,536 fares
unknown in the second before the disk was quite full; a disk that stays nearly full would do so for good. The earlier test
had asked only whether the low disk is noticed. Such a leader now steps down, at most once in 30 s.

## The simulator

It has found no fork and no lost or doubled money. Without governance, what it found were ways for liars to delay
something for ever. Each has a story in `crates/lab/src/sim/tests/bugs.rs`. They show only in the lull, in which the network is good and
liars go on lying: had the liars stopped with the other faults, every one of these seeds would have passed.

| What | How it was found | Why it was so | The fix |
|---|---|---|---|
| **A censor kept the lead for ever by ending epochs.** `a_censor_cannot_reset_its_followers_clocks_by_ending_epochs` | One seed of the first 300: after 62 epochs, a credit had not landed | A new epoch counted as a new leader, so followers started their clocks afresh. Two liars may rejoin once a second, and at a round trip of 80 ms patience is longer than that | The clocks run on while the same seat leads |
| **One liar got the lead back every time that it was deposed.** It proposed the end of the epoch and left it unfinished. Its successor had to finish that block, could add nothing after it, and so handed the lead back. `a_deposed_leader_does_not_get_the_lead_back_…` | By thinking about the first; with the trick given to the censor, 10 of 1,000 seeds failed | L1 itself: the proposer of the end leads on, and a header does not hold the view | Whoever had given that leader up suspects it at once, and votes for no further end of its. Rotating the lead at every epoch would be simpler, but would let liars hand it to themselves by rejoining |
| **A censor kept a rejoin out for ever**, by ending each epoch first with its own. `a_censor_cannot_keep_a_rejoin_out_…` | The same; then shown by the story | A rejoin lapses with its epoch, and its clock lapsed with it | A leader that ends an epoch past a rejoin that has waited is judged then |
| **Two liars sent another shard's validators back and forth between them**, so its slices never reached an honest validator, and its backlog was never acknowledged. `two_censors_cannot_send_another_shard_back_and_forth_…` | One seed in 2,000, once the censor gave false hints | An unanswered sender turned to the seat after its target, and the target's hint could set it back by one | The turn goes round the table whatever the hints say |
| **A validator that needed a snapshot asked one dead peer for ever.** `a_snapshot_is_fetched_from_those_whose_blocks_are_gone_…` | One seed in 3,000, with no lie needed, once validators could be set to keep few blocks. Before that only 4 seeds in 300 fetched a snapshot | Those who had said "gone" were not asked again | Found and fixed at the same time by reading: see above |
| A peer that dribbles blocks; a liar that asks for slices without end | By reading; the simulator's `withhold` now does both | | See above |

With governance in play:

| What | How it was found | Why it was so | The fix |
|---|---|---|---|
| **A validator that lost its disk never caught up, once most of its first peers had been replaced.** `a_validator_that_loses_its_disk_catches_up_from_those_…` | Seed 170 of the first 300. Earlier tests had replaced seats, and lost disks, but not both in one shard | It knew the new committee from a bulletin, but judged each seat by the link to whoever had sat there in the genesis. So it asked only the one peer that was left, and needs three to say that the blocks are gone | A newcomer is always worth asking |
| **A leader that held slices back made a move crawl**, at about 8 s a step for as long as it led. `a_leader_of_governance_that_neither_sends_nor_takes_slices_…` | Seed 1141: a twin led governance, and a dozen steps took more than a minute. Credits pay that wait once, so nothing had noticed | Followers waited 4.4 s and more before they sent what the leader had not, and senders 2.4 s before they turned from it. Nobody deposes such a leader | While a move waits, both wait a second, and followers a timeout more for each seat. Such a leader still costs every step seconds |
| **A validator that was behind crashed when a bucket came back to its shard**, with no lie needed; and a lying leader could have fed such a slice to any follower that lagged. `a_follower_that_is_behind_survives_the_return_of_a_bucket_…` | Three seeds in 8,000 (2005, 4026, 8245). Earlier tests moved buckets there and back between two shards, where the returning slice acknowledges entries that the follower has not sent, and is rejected for that | A follower tries a slice on its own tip before it forwards it. A certified slice was trusted to fit, but it fits only the true log. Through a third shard nothing showed that it came too early | `chain/src/precedence.rs`: parcels, orders, routes and confirmations are checked against the branch before they are applied |
| **A rescue waited for ever for one survivor's testimony.** `a_survivor_whose_last_votes_were_overtaken_…` | One seed in 8,000 (3267) | A deposed leader's last block had lost to a final one of the same height, and was dropped. A survivor testified only if it held its last block, or if that was below its tip | It also testifies if what it lists at its tip's height is another block. One whose very lock is above its tip and on a lost branch came later: [known-4](rescue/known-4-a-survivor-on-a-lost-branch.md) |
| **A rescued shard never started, if one survivor was far behind.** The newcomers took their snapshots from it. `a_survivor_that_is_far_behind_gets_a_snapshot_…` | One seed in 15,000 (14244) | It takes three peers' word that blocks are gone before a snapshot is fetched, and only two survivors were ahead | One peer's word is enough while the shard is marked stalled |
| **A validator that lost its disk asked only governance's first members for the directory**, so it was stranded once they and most of its peers were replaced. `a_validator_that_loses_its_disk_finds_governance_…` | By reading, after the first; then shown by the story | Only a validator without state asked others, and this one has its opening balances | Anyone without a final block does |

**One check was wrong.** The check for spinning failed a follower that was polled 20 times in a row with nothing coming
in. Each of those polls took a transfer out of its pool, so it was work, and finite. A poll that brings the pool to a new
low no longer counts; all others count as before.

**Each read that waited in vain woke its validator by itself**, microseconds apart. The check that no validator spins
found it, in one seed of 150. They now expire together.

### New seeds

After seeds 0..100000 had all passed, 40,000 new ones (100000..140000, at `2932a92`) found three more. None gave a wrong
answer. Each has a story, which fails without its fix.

| Seed | What happened | Fix |
|---|---|---|
| 114540 | A leader made final the block that gave its seat away, and the certificate was lost. Two others were recovering. Without a seat it sent no heartbeats, and the four who were left could neither finalize nor change the view: **the shard stood still for good** | it answers a heartbeat from an earlier epoch |
| 105716 | All seven of governance were replaced while a shard stood still. The shard came back, knew only the old seven, and refused the new ones' links **for good** | a validator whose reports go unanswered asks other shards for the directory, ever more seldom |
| 116754 | A leader swallowed slices, and eight moves took over a minute. Each step went to that leader first, and then to a follower that was still watching the last | a seat that kept a move waiting is gone round for 10 s, and a follower lets go of a slice once it is final. A drain past such a leader took 10.4 s, and takes 3.9. Going round alone, our first guess, gained nothing |

Of 50,000 after those fixes (100000..150000, at `0be1af5`), one failed. Seed 143399 sent a command again 272 decisions after it
was carried out. Governance keeps 256, so the client was told that the number was used up, **and to sign it anew**, which would
have carried it out twice. It is now told that the outcome is unknown. The check had demanded the decision itself, which no
bounded state can give; for a decision that old it now demands this answer, and is as it was for all others.

Someone who had not written those fixes then read them, and found three faults. The first two have stories in
`crates/client/tests/governed`, which fail on the code before.

| What happened | Now |
|---|---|
| An honest leader that once kept a move waiting was gone round for 10 s, by credits too. A follower passes on one slice at a time and drops the rest, so on a busy stream credits took 2.6 to 3.4 s, and not 60 ms | it is gone round only while a step of a move waits |
| One of the old governance that had not heard of its replacement still answered reports, as a liar could. So the shard never asked other shards, and stayed cut off | it also asks when slices name a newer directory than its own |
| The pause between those questions doubled without end, so a day cut off could cost another day | at most 128 reports, about four minutes |

Those fixes also shifted a story's timing, and twelve replacements no longer fitted its 16 s. The story stayed as it was: a
standby had been asking one retired validator for the directory for two seconds, and now turns to the next when the link closes.

Of 35,000 more (310000..345000, at `b3e9e1e`), one failed, and the simulator was at fault. In seed 313542 the operators had hired
and dismissed standbys until all of its 120 machines were used up, so they had none for a rescue and never ordered one. They now
keep 12 until the storm is over, so such a storm has up to 12 fewer hires. No check or deadline changed, the seed played its rescue,
and an independent review agreed. Keeping them for repairs during the storm was not enough: each one hired was dismissed at once.

That review also saw one range of seeds give two fingerprints. A thread's seeds share their genesis, whose ledger led on to the last
seed's later versions; a health report's rough count of accounts came from there. Real validators share nothing. Each seed now
begins with that ledger whole: 4 of 14 plays of the range had differed, and then none of 12.

**A rescue could wait for ever in a shard's first seconds.** Seed 14658 found it, of 1500..31500 at `524a0e4`. A final certificate
waits up to 2 s for a sync to share. Power cuts made all four survivors forget every one, so they could prove no state to the
standbys. Writing the first one at once only made the window smaller. It is [closed now](#rescues-and-crashes-between-writes).

## Stories of governance

| What | Found by | More |
|---|---|---|
| A view change right after a rescue committed to its start, and stopped every validator of the shard | `a_rescue_may_start_from_the_end_of_an_epoch`. The other rescues had finalized a block before any view change | [charters](../decisions/charters.md) |
| Relief of an overload went by loads from before its last move, and buckets bounced for ever | `busy_accounts_are_parted`. With one busy account, or an even load, one move had been enough | [health reports](../decisions/health-reports.md) |
| A standby that was catching up was dismissed when governance came back from a stall, since every report had lapsed | reading; now `a_standby_is_not_dismissed_for_the_time_that_governance_was_down` | |

## An independent review

By someone who had written none of it: S9, the ledger's versions, the pacer, the pool and the watchdog; and every fault
test that its own author had changed.

**A survivor whose snapshot was damaged never testified, and with three survivors the rescue stalled for good.** It got the
final blocks back from the others, but testifies only to blocks that it holds, and nothing fetched those of its last
votes: replay had passed over them for want of a parent. Replay now keeps the last of those at hand, and a halted validator
obtains its head. `a_survivor_whose_snapshot_is_damaged_still_testifies_to_its_last_votes`. Found by reading, after the
simulator had found another survivor that kept silent; no story had harmed a survivor's disk.

**In S9 itself no way was found** for two liars to finalize a forgery, fork or stop a validator, and in the other parts no
wrong answer. That is worth only so much: the same reading missed two bugs close by that the simulator found at that time,
a genuine slice on a stale branch and that other survivor.

What S9 lacked was evidence. It was not in the model at first, and three of its guards had no
story or test of their own: that an overflow is a bad block (`chain/tests/chain/forgeries.rs`), that a block which does
more than move money has its ancestors checked (`forgery.rs`), and that survivors leave a forgery out of their testimony
(`governed/rescue.rs`; without that check, the theft in it becomes final).

Two limits stand, both by reading. A lying leader that pauses on purpose can stretch its followers' timeout from 200 ms to
1 s, and be that much slower without being deposed (L3). And one `ridgeline admin` command sees the last one's effect by
waiting for a block younger than itself, not by a token: if the operator's clock is behind governance's, a lagging
validator can still show it the state from before. Within one command it never goes back. (That has since been
[mended](runbooks/operators-x1-small-things.md).)

| The change to a test | Verdict |
|---|---|
| The lab's gates insist on a busy shard: three slow validators | **Too lenient; undone.** That shard is slow, not full, and the pacer was turning its fares away. The pacer has since been mended, and the test passes as it was first written |
| The same: a rescue, a shard without a quorum, and two tests of moves | Right. These stop a shard on purpose, `busy` is then true, and M4 lets the fare end as unknown. Every fare must still be paid. Run once as they were, three passed; in the rescue 53 of 1,945 ended as busy, and were paid when resent |
| The command's tests wait for a stalled shard, and pause the policy | Right: they say where accounts are, and ask that every fare is paid. The policy has its own tests |
| An old disk is restored only after all seven have seen a fast certificate | Right. The old test asked for what R4 says cannot be had; all that it asserts is unchanged |
| A credit on its way through old owners is read 2 s later, with a fresh directory | Reaches another case, and lost one. Both forms now run, and pass |
| The quarter that moves is another shard's | Stricter: the old one held no rider. It passes too |
| The simulator's censors: one distant liar for two near ones, and other timings for the rejoin | Reach other cases, and lost two. Those are back, and pass |
| A flood of locks no longer expects five commits | The old line was wrong, since seven votes need no commits. It now expects the one that answers the flood |
| A peer's question behind a crowd of clients gets 50 ms | Right. The server rests between answers; the bug was that the question was dropped, and nothing repeats it |
| A poll that shrinks the pool is not spinning | Right: only a new low counts, so there are finitely many |
| The simulator no longer waits for a fare that is past its grace | Right (M3). No fare of the lull gets there before the limit |
| The simulator paused the policy, and its books skipped governance | Undone since. Of governance's streams the books check that they carry no money |
| Simulated operators retire a shard that dies while it is founded | Right. Governance refuses that rescue, and says so; no limit changed |
| A story of many moves resends one fare 60 times | Stricter: each of its four marks is now due in every run, and not in any |
| Under load, two validators tell all of a shard's lies | Right: seven liars in turn are beyond every promise, and left the checker no honest witness |
| An overflowing balance no longer panics in the ledger | Right (S9), but nothing tested the refusal that replaced the panic. Now something does |
| The log's writer; a delay that is removed; segments kept for recycling; one expected string | Each follows a deliberate change of the code, and is as strict |
| At full size, each lie has a run of its own | Right: with fewer than three honest witnesses a run is void. The void runs were not kept |
| `equivocate` at full size was run a second time | Both passed, and both are shown. But the first left 3,180 fares unknown, and one better run does not clear the lie, or our own dialling. [That stays open](../measurements/soak.md) |
| The soak's policy | **Milder than the defaults**, from the start. No check is loosened, but the default policy has had no soak |
| The simulator's books follow accounts through their owners, and leave out links to retired shards | Stricter: every old check remains, and money left in a retired shard makes the sum fall short |
| Two seeds in five are governed | Reaches other cases, and found bugs. **But the old mix was not wrong**, and about 600 of the 1,500 runs of `make test` were replaced where they should have been added to. Both forms now run |
| A bystander's slices are held through several moves | Stricter: one more fault |
| The two tests of moves under blows get three more moves, held until a credit has been forwarded; the load lasts until their fares are resent | The old ones rested on luck: [below](#tests-that-rested-on-timing). Every assertion and the twelve moves stay, and three forwarded credits are due instead of one |
| The test that grows and shrinks holds one step of a retirement in the same way | The same luck, with better odds. Rows are only added |
| Relief of an overloaded shard awaits `handed-over`, not `ordered` | `ordered` passes with the step, which can be over between two of the observer's looks. The handover comes later, and stays true |
| An old disk in the lab: all seven sign once after it is saved | If saving took 2 s, the kill followed at once and the disk was not old (R4). One row is added |
| A siege begins when the shard has sent a credit, not when a backlog is seen | A backlog comes and goes, and need not be of fares |

### A second reading

Of later changes, again by someone who had made none of them. It is from the code alone: nothing was run. The last five rows
above were their author's reasons; these are the verdicts.

| The change to a test | Verdict |
|---|---|
| The two tests of moves under blows | Right, and stricter. Both failed only for want of a forwarded credit, which nothing in them caused; the checker had passed. The twelve moves and every assertion stay, and a credit that never comes now fails the run |
| The test that grows and shrinks | Right: it had passed, but by the same luck. One step no longer runs freely; the later ones do |
| `handed-over` for `ordered`; `whole` after a disk is saved; the start of a siege | Right, and as strict. The first two wait for more than before, and the third for something that cannot be missed |
| The two stories of a censored rejoin share a function | The same mixes, times, limit and assertion |
| A lost disk's files are put aside, and the record is written out steadily | Right: the validator finds the same empty folder, and no check changed. The stalls were the lab's own doing. But its neighbours have it easier, so figures from before and after do not compare |
| Wrappers pass on `can_rest` | Right: wrapped validators now rest as real ones do. Liars and delayed ones still do not |
| The simulator tells validators of crowding, by seed | No check or limit changed, and it reaches new code. **But the old runs were not wrong**, and four seeds in five, and six of a story's eight, are now other runs: replaced, not added to. The figure is given once, so `Restraint::adjust` never runs there |
| `benchmarks/rush.py`: flapping by itself, and longer returns | **Milder, in cases that had missed their targets.** Flapping no longer hits a shard that is still catching up, and a p99 over 20 or 25 s forgives more slow fares than one over 10 or 15 s. These are new cases, and do not clear the old misses. `restarts` is only added |
| The stories of stragglers | Each can fail. The first and third carry their own control. The second shows that hurrying works only if the rest would have outlasted its 400 ms, which depends on a height and is not asserted. None covers a straggler's refusals, rests within a snapshot, or a crowding that changes |
| The check of commands, for a decision that is 256 or more old | Right, and as strict. The old one asked for a decision that governance.md says is not kept, though the run that it failed showed a real bug. The new one begins exactly where the decision is dropped, takes only `Forgotten` there, and would fail the old code; elsewhere it is unchanged. **It judges the client library, not the command line:** at `f8c1b45`, `admin submit` meets `Forgotten` in its own check before it sends, and gives the right warning as `refused`, with exit code 8 ("nothing changed"), not 6. (Mended since, with a test.) |
| The four stories of the new seeds | Each can fail: by a height that must grow within 4 s, by the limit on recovery, by 7 s for a drain that took 10.4, and by the check of commands. Three would pass idly if their scene stopped happening: nothing asserts that the certificate was lost, that the drain was accepted, or that the old command got an answer. (They do now.) |
| The story of a validator that is seldom polled | It can fail: the old rule took 600 ms without a poll for a pause, and the leader would have refused the fare. It has no control, so it would also pass if no pause were ever noticed |

Two of those findings have since been met, as the diffs show: the simulator's earlier seeds are restored (crowding comes only
from seed 100,000 on, and changes as a run goes), and `rush.py`'s phases have their old lengths and the old case is back, as
`followers-then-flapping`.

## Tests that rested on timing

On a quiet machine, both tests of moves under blows failed: the checker passed, but no credit had been forwarded. The
system was right. The checker replays every block and compares the closing balances, so a credit that was dropped or not
counted would have shown. Nothing in the tests made a credit arrive between a handover and the next directory. In three
runs of the leaders' schedule on a busy machine, those twelve windows lasted at most 2.5 s in all, and 3, 3 and 1 credits
fell into them.

The first mend held each move until a credit came. It failed: some holds took 30 s, and fares expired. A move goes run by
run, and from the second move on the first run is a remnant of 60 buckets or fewer, not the 550 that we had reckoned with.
That is also why the old tests saw so few. So the twelve moves are as they were, and three more take buckets that have
never moved, in one run. Their holds took up to 1.7 s. The same three make an inherited receipt certain: buckets that go
round may be back at the start when a fare is resent.

Some tests still prove less, without failing, when the timing shifts. Those that kill "in full flow" wait for the first
receipts and do not make sure that others are still open; only the one with 5,000 transfers does. And a siege's load has
a set length, which its last blows can outlast.

## A property that was older than its rule

`no_text_panics_a_parser` failed 33 times in 2,000. It drew text without Unicode's control characters, and expected all that was
short enough to be a reference. But a reference cannot hold U+2028 or U+2029 either (`docs/formats.md`), which Unicode files under
separators. The parser was right. The test draws the same text, and now requires that those two are refused; it passed 2,000,000 cases.

## A censor's `busy` was believed

`two_colluding_liars_in_every_shard_break_no_promise` failed once in 16 runs: one fare of the censor's shard ended as unknown,
"busy". The censor's victims came at 17 a second, and the budget for hedges allows about 12. A fare that was still waiting for
its hedge after a second was held by nobody, and so was given up, on the word of one liar. Now a client with at most 256 fares
open at a shard gives none up as busy before the followers have seen it; a larger crowd is shed as before
(`a_censors_few_victims_outlast_its_busy_while_they_wait_their_turn_for_the_followers`). The test is as it was.
It then passed 57 times in 57.

**The lab's tests need a machine that does not stand still.** Ten more of about 1,000 runs failed, all while several networks
and builds kept the whole machine busy. In each, fares ended as unknown, and were paid when resent. Where we looked, validators
or whole shards had stood still for two seconds or more. At these tests' rates that is more than 256 fares, which are shed by design.

## A liar was caught only at the next heartbeat

`a_leader_that_equivocates_with_5000_transfers_in_flight_…` failed in CI: every fare was paid, rightly, but all in the liar's own
view. It failed 4 times in 40 when repeated. Followers compared their proposals only in heartbeats, which come once a second; so
unless the lie happened to stall the shard, a leader could go on with two branches for that long. Yet a follower that sees a
certificate for another block than it was proposed knows at once. It now sends its heartbeat then
(`a_lock_for_another_block_than_was_proposed_exposes_the_leader_at_once`). The test is as it was. It allows 3,000 fares in the
liar's view, and in 200 runs on a crowded machine the most was 1,839.

## The lab lost a retired shard's last blocks

`a_network_grows_from_four_shards_to_six_and_shrinks_to_three` failed in CI: governance had taken two reports from blocks of shard 2
that were "above all that honest validators hold". The network was right and the record was short. With no archive to wait for,
validators stop as soon as they hear that their shard has retired, which can be before the observer has asked for its last blocks.

175 repeats on a busy machine all passed. With the observer 40 times slower, 2 of 16 failed in that way. Now the observer is the
validators' archive (N3) in a run that retires a shard, so each stops only when its own last block is recorded; 16 of 16 passed.
The test is as it was. An independent review stalled the observer for up to 1.5 s: 2 of 3 runs failed without the change, and none
of 7 with it. The retired validators still left under load, within 0.52 s.

**Repeating tests was the wrong way to look.** This was the latest of several rare failures in CI, each of another test. Another 690
runs, spread over the tests that use sockets, clocks or chance, found nothing. Reading each assertion for what makes it certain, and then slowing one step to
prove the doubt, found all that follows in an hour. An independent review accepted each changed test as no less strict. One case was
dropped: a retirement under load beside an archive that nobody waits for, to which N3 promises nothing. It is back, now that
such an archive [knows whether it is complete](../decisions/retired-shards.md).

## A validator played by hand did not expect a patient client

The one in the client's `tests/shell.rs` panicked at any request but a fare or a status. Yet a client whose fare has waited
two seconds asks for the directory, and turns to the fare's own shard when governance is silent. We found this by reading, and
never saw it in a plain run. With the client's loop slowed by 200 ms a turn, the test of garbage failed twice in two runs. That
validator now refuses the question, as it does the other. The assertions are as they were.

## Races in the tests of real processes

Found by reading. Each was then made to fail in a scratch build, by slowing or hastening one step.

**The gateway closed connections without saying so.** If it refused a request before the body had arrived, it closed the
connection after an answer that did not mention it, and the caller's next request was lost. With nothing slowed,
`whatever_is_wrong_with_a_request_…` failed once in 672 runs. Such answers now say `Connection: close`
(`a_caller_that_is_refused_before_its_body_arrives_…`).

**An audit gave a shard one second to hear of a retirement,** and then ended as unknown. A slice that is lost in a view
change may be sent again only after 2.4 s. With the news held up for that long, it failed twice in two runs. It now waits for as
long as its timeout allows, provided that all seven of that shard answer: one that is down still ends the wait after three laps.

In the rest, a test asserted what nothing made certain:

| What it rested on | How it failed | Now |
|---|---|---|
| An archive without a key fetches a shard's last blocks before its validators retire | with the archive asking every 1.2 s | That archive has a key. Another test keeps the one without, and lets it catch up before the retirement |
| A load of no set length does not empty its 20 to 50 wallets | A busy machine played 673 of the 1,400 rounds that they can pay; with governance slowed, fares were declined | The three such loads go round all the wallets |
| An audit right after a retirement shows it | 4 times in 10 when it followed at once: a follower hears of finality up to 66 ms late | It begins when all of governance has a new block |
| No shard is found slow | with 90 ms added to one shard's syncs, a move was refused | These tests' policy finds none slow |
| The leader is the same when three followers have been frozen | with a view change in between, the 5,000 transfers went to another | The other four confirm the leader after the freeze |
| A validator looks at an invalid transfer at once | after a stall of 450 ms on a crowded machine it says `NotReady` | That answer alone is waited out |
| 12,000 fares lead to four snapshots | usually to 15; to 3 with 1.5 s added to each | Fares go on until the warning comes |

## The review of commit 14deb05

An independent review broke the promises within the limit of two faults, although 40,000 simulator seeds and the
independent check had passed. Each bug was first seen to fail, and is now a test.

### Consensus and catching up

The tests are stories in `crates/validator/tests/stories/`. `model/weaken.py` takes each fix out again, and sees one fail.

| What | The fix, and its story | Why the tests had missed it |
|---|---|---|
| **Two liars and one restart forked a shard.** A snapshot reached the disk without the view that came with it. After a restart the validator was back in an old view, and committed to a lock below its final block. Rule S9 had counted on it to find the forgery there, and it had no block left to check | At every start the final block's certificate brings its view and lock back, and no lock is taken that does not descend from the final block (S2). S9 is [gone](../decisions/every-signature.md). `a_restart_just_after_a_snapshot_does_not_go_back_to_the_view_before_it` | The stage threw snapshots away, so no story ever restarted from one. The simulator did, but nothing held a signature against its signer's own log, and no liar showed a lock so late. The model had no snapshots, and the proof of S9 assumed that whoever commits has the block |
| **One lying leader halted its shard.** Installing a snapshot dropped the blocks above it. Four validators lost the block that they had locked, and every later view had to start on it | The install keeps the blocks that descend from the snapshot. `validators_that_jump_to_a_snapshot_keep_the_blocks_that_they_have_locked` | Whoever needed a snapshot in a test was far behind, and had nothing above it. No invariant said that a locked block is held. Spare copies of proposals also hid the loss, until a liar pushed them out |
| **Final blocks could not be fetched.** A leader that withheld final certificates made a run longer than any read of the log, and every validator said that it was gone | [Bounded runs](../decisions/runs.md). `a_leader_that_withholds_final_certificates_cannot_make_a_run_too_long_to_serve`, `liars_cannot_feed_a_validator_more_…` | The stage answered every read with the whole log and carried messages of any size. The simulator's blocks are small |
| Found while mending that: for two seconds after a long run became final, its first blocks had left memory while its certificate was not on disk yet. They too were "gone" | Blocks leave memory only once the log can serve them. `a_long_run_under_one_certificate_sends_nobody_for_a_snapshot` | The same. The first fix passed the review's reproduction, which asks only whether the shard goes on |
| Runs that nobody had asked for were verified: 24,290 signatures from one flood | One answer is taken for each question. `runs_that_nobody_asked_for_are_not_checked` | The stories of floods went through the messages of agreement, and left those of catching up out |
| A boasted height was fetched for ever | A claim needs three peers, unless the validator is stuck. `two_boasters_cannot_make_a_working_shard_fetch_anything` | Tests of boasts asked whether the shard still goes on, and never what it does in vain |

### Clocks

| What it was | The fix, and its tests | Why the tests had missed it |
|---|---|---|
| **Three clocks that were a year ahead for two seconds froze a shard for a year.** Their block was carried into the next view, and block time never went back | [Block time can come back](../decisions/wrong-clocks.md). `clocks.rs` among the tests of the chain, the simulator and the archive; the run `clocks_that_are_a_year_out_…` | The simulator had met the freeze. It was taken for a limit, and recovery moved the calendar on to meet the block time. Its clocks were never more than five minutes out. The test on real processes put all seven an hour behind, but only 3 s ahead |
| `status` called that shard well, and no alert fired | `status` shows `WRONG TIME` or `REFUSING` and exits with 7, and there is an alert for each. `a_shard_that_cannot_take_transfers_is_not_well_…` | Health meant that validators take part and blocks become final. Nothing asked whether a fare could be paid |
| `status` printed `SLOW` for a shard without a quorum | The worst word comes first. `a_missing_quorum_is_shown_whatever_governance_last_believed` | The one test of `NO QUORUM` asks a well shard right after the kill, so there is no verdict to outrank it |
| Found while mending the freeze: the archive ordered an account's movements by time, and took any block's time as proof that a transfer would never run | They are ordered by their places in the ledger, and such proof needs the steady clock. The archive's `clocks.rs` | Both were right while block time could not go back. Its tests gave all shards one clock |
| Found while mending the freeze: clients took a header from the future as fresh | Q4 holds in both directions. `a_new_client_is_not_fed_a_header_from_the_future` | Tests of a header's age only made it older |

### The archive, and retired shards

The choices are in [retired-shards.md](../decisions/retired-shards.md). Tests without a path are in `crates/archive/tests/archive/`.

- **The archive said that a paid transfer was never executed.** It had seen a shard drained, and then found it retired and
  silent. It took that for complete, although the shard had been refilled in between. It now needs every block up to the height in
  the retirement notice (`retirements.rs`, here and in `crates/cli/tests/processes/`). *Missed because* the guess was made in the
  follower's thread, which the tests in memory never ran, and they had no retirement. The one test with processes was written to
  show that the guess saves a gap, and nobody wrote the one in which it is wrong.
- **The same guess lost credits that the drained shard forwarded later.** The payee's history showed a credit from nowhere, and
  no gap. The fix is the same (`retirements.rs`). *Missed because* that test first waited for every credit to land. The case under
  load had been dropped as a race in the test, when it was the archive that could not tell.
- **A gap in an unrelated shard made a feed skip a debit, and a statement open at a wrong balance.** A gap's list of owners now
  speaks only for the shard that had the gap (`gaps.rs`). *Missed because* the random stories had moves and no gaps, and the one
  test of a gap let every shard catch up before it asked. Random stories with gaps are now compared with a complete archive.
- **One lying validator could exhaust the archive's memory** with a long run of true blocks: 441 MiB for 10,000 empty ones. The
  archive now refuses a run above the protocol's 1,024 blocks (`writing.rs`). Such a run of empty blocks takes 10 MiB, so the lists
  of ancestors, which grow with the square, were left as they are. *Missed because* the archive's liar only altered blocks, and
  the tests' own validator sent runs of any length.
- **The archive took a final block's signatures on trust.** It now checks those of payers and slices, and stops at a forgery
  (`writing.rs`). *It was a choice*, which made the archive no witness against a shard with more than two liars.
- **The SDK took a "paid" receipt, a balance and a directory that were signed with a retired shard's keys**
  (`sdk/typescript/test/retired.test.ts`). So did the Rust client, once it had asked that shard a question
  (`crates/client/tests/session/moves.rs`). A validator took such a directory in a bulletin, which could have told it to erase its
  key (`validator/src/oversight/bulletins.rs`). All now refuse. `ridgeline verify` cannot know offline, and gained `--online`.
  Slices were refused already, and now have a test. *Missed because* the only test of old keys forged a block *above* its
  committee's end, and a retired shard's last committee has no end.

### Reads after moves

[settling.md](../decisions/settling.md) has the design. The tests are in `crates/client/tests/governed/`.

**A read depended for ever on every past owner of its bucket.** The list of owners only grew, and a reader visited each.
So an emptied shard that died made its former accounts unreadable, and a read took 803 ms after 400 moves. The token grew
with every moved bucket that it saw. *Fix:* moves settle after two rounds of flushes, the owner then forgets the earlier
ones, and the token has no entry for a bucket. *Tests:* `an_emptied_shard_that_dies…`, `a_read_after_many_settled_moves…`
and `a_token_does_not_grow…`, in `reads.rs`. *Missed because* the tests asked whether a read was right, and never what it
cost or whom it needed. No bucket moved more than a few dozen times. The simulator brings every shard back before it asks
for answers, and the only old owners that stayed away were retired, which readers skipped.

**A reader could miss the other half of a transfer that it had seen in a balance,** in four ways, all after a move. We knew
of one. Another needed no faulty validator: read a moved payer's balance, and then its payee's, while the credit is still
on its way from the old owner. *Fix:* headers list dependencies (Q5), and a reader visits every earlier owner. *Tests:* the
three `whoever_has_read…` in `reads.rs`, and the simulator's invariant `reads`. *Missed because* we had written the one case
down as a limit, and left every inferred transfer out of the invariant on its account. The lab's checker does look at
balances, but by the counts of the shard that answered, which is the very reasoning that a move breaks.

**Any move anywhere set a retirement back.** *Fix:* only a bucket's own move delays its settling. *Test:*
`a_shard_settles_and_retires_while_other_buckets_never_stop_moving`. *Missed because* every test's moves came to an end.

**Transfers from keys with no money had buckets moved.** *Fix:* only paid transfers are load. *Test:*
`declined_transfers_are_no_load`, in `policy.rs`. *Missed because* the tests of the policy drew their load from riders with money.

### Epochs that pile up

### Commands, payees and contacts

The choices are in [honest-commands.md](../decisions/honest-commands.md) and [payees.md](../decisions/payees.md). Tests without a path are in
`crates/cli/tests/processes/`.

- **`roll` reported restarts that did not happen**, and nothing showed which build a validator ran. It counted commands that
  exited with 0. It now waits for a new process id, and `status`, the metrics and `roll --build` show the build (`rolling.rs`).
  *Missed because* a test asserted it: it ran `--restart true` to see the order, and expected seven restarts.
- **`pay`, run again after `unknown`, signed a twin**, and both were paid. It now refuses while an equal payment is unsettled
  (`commands.rs`). *Missed because* the tests always followed the advice that `pay` printed.
- **`pay --resend` was a dead end once the shard had forgotten the transfer.** It printed the same command again, even beside an
  archive. It now asks the archive (`commands.rs`). *Missed because* every test resent within the grace, and the archive was
  tested only through `lookup`.
- **Following the guide's Backups section got the validator retired.** The guide now pauses governance, and a test runs its lines
  (`backups.rs`). *Missed because* the tests' networks have governance paused from the start, and those of backups had no standby.
- **After a pause, governance replaced a validator that was back**, on reports from before it was. It now waits for those to lapse
  (`governance/tests/governance/policy.rs`). *Missed because* no test ended a pause just after an absence.
- **The SDK paid demo addresses on a real network**, where anyone could take the money. It now throws
  (`sdk/typescript/test/pay.test.ts`). So did `pay`, when given the address and not the name (`deploying.rs`). *Missed because* every
  network in the SDK's tests was a demo.
- **`deploy` accepted the example topology's keys**, and so made a network that nobody could command or reach. It now refuses them
  (`deploying.rs`). *Missed because* the tests wrote topologies of their own, and the checks of the example never started it.
- **A payee off the curve burnt the money.** Such a transfer is now `invalid` everywhere (`chain/tests/chain/blocks.rs`, the
  vectors). *It was known*, and a vector pinned it as valid. We had priced the check without a cache.
- **A client could not start once every validator of the genesis was gone.** It now saves a checkpoint, and takes contacts
  ([checkpoints.md](../decisions/checkpoints.md); `contacts.rs`, `client/tests/governed/checkpoints.rs`). *It was known*, and listed as a limit.
  The tests replaced all of one shard or all of governance, and never both.

### Rejoins without end

**Two liars in governance broke `add-shard` for good in three weeks.** Each of their rejoins added a succession. A new shard
knew only the genesis's governance, so its first slice had to carry them all, and outgrew a block. Saved receipts, snapshots
and bulletins grew alike. Now an epoch that changes no key leaves no succession behind, a new shard starts from the committee
that its warrant proves, and a validator that keeps rejoining is replaced ([epochs.md](../decisions/epochs.md)). The tests are
`a_shard_can_be_added_after_two_seats_of_governance_have_rejoined_for_weeks`, and `rejoins.rs` and `long_life.rs` in
`crates/client/tests/governed/`. *Why it was missed:* we knew of the growth, and had listed it as a limit that takes weeks of a
receiver's stall. We did not see that a new shard is a receiver that has been stalled since the genesis. No test could
show it: a seed lasts seconds, and nothing compared a size early and late.

### Rescues, and crashes between writes

**A rescue could never end if no survivor held a final certificate.** A standby gets its state from a snapshot, and a
snapshot needed a final header to vouch for it. So a shard that was struck in its first moments stayed down for good, with
all its accounts. Now a chain without a final block has a snapshot of height 0, which is checked against the genesis
([rescue-from-genesis.md](../decisions/rescue-from-genesis.md)). The stories are in `sim/tests/rescues.rs`. *Why it was missed:* the
simulator called its disaster off unless a survivor was above height 1, with the comment "a rescue needs a final block".
The harness had been fitted to the limit. One seed in 30,000 got round that by power cuts. The exception is gone.

**A crash at every write found no new bug in the validator or the store** ([crash-points.md](../decisions/crash-points.md)). It does find
the review's first bug by itself, where the fix is taken out: a restart just after a snapshot's install goes back to an old
view. *Why the seeds had missed that:* no checker compared a restarted validator with what it had saved, so going back was
a failure only if a fork followed. The invariant `restarts` now does, in every seed.

**A power cut of governance got a healthy standby dismissed**, with short grace periods. Governance now counts silence afresh
when its leader changes ([crash-points.md](../decisions/crash-points.md#wrong-guesses)).
`a_standby_is_not_dismissed_for_reports_that_were_lost_with_a_leader_of_governance`. *Missed because* the one test of an outage
of governance made it an hour long, and the simulator did not count a dismissal as a failure.

### What the stricter simulator found

Its first 8,500 new seeds found no bug. With their fixes taken out, it finds the restart into an old view
at seed 2085, and the dropped locked blocks at seed 980. [simulator.md](../decisions/simulator.md#why-it-missed-two-critical-bugs) says why
it had missed both.

The next 40,800, at `19fb38a`, found two:

- **A leader that refused clients, and took what followers forwarded, held a gate to 10 fares a second** (seed 505710). Each
  fare needed a copy to the followers. Such copies have a budget, which grew only when the leader had been *silent*. It now
  also grows when a copy gets a fare in that the leader had refused for another reason than `busy`
  (`a_leader_that_refuses_clients_and_takes_what_followers_forward_does_not_cap_a_gate`). *Missed because* the tests of refusing
  leaders used `busy`, or a single fare. It took a twin that leads with one process and answers a gate with the other.
- **A shard whose first block was dated ahead refused live transfers after a second jump** (seeds 501490, 506632 and 539286). The
  second review had just found the same, and its fix is [below](#what-a-second-review-found-in-the-fixes).

In 100,000 more, at `41c03ce`, **clocks that went to and fro left governance deaf to health reports for over a minute** (seed 690365), so
shards stayed marked as stalled. Each short jump forward advanced the steady clock, and no jump back undid that. A step now counts for
at most 2 s while the steady clock is ahead (`clocks_that_go_to_and_fro_do_not_leave_governance_deaf_for_long`). *Missed because* the
tests of jumps made one or two, and reports had only just begun to depend on the steady clock.

The same seeds, 600000..700000 at `41c03ce`, found another:

- **A shard whose clocks were ahead from its first block refused fares after they were right** (seed 626299: 119 s ahead, for two
  minutes). The first block started the steady clock without a probation, so the shard closed expiries that were yet to come. That
  exception is deleted: the clock starts at the genesis (`clocks_that_are_ahead_from_the_first_block_get_the_usual_probation`).
  *Missed because* it was listed as a limit, and the tests of wrong first blocks kept the clocks wrong for 40 s at most.

That mend **weakened two guarantees**, and two tests with them: see [wrong-clocks.md](../decisions/wrong-clocks.md#what-the-first-blocks-probation-gave-up).

The 100,000 after those, at `b48570e`, had three failures:

- **A liar's many small requests woke a validator every 33 µs** (seeds 702790 and 756016). The server paces its answers by their
  size, and woke for each one. It now serves a millisecond's worth at each wake-up
  (`a_queue_of_small_answers_does_not_wake_a_validator_for_each`). *Missed because* no scripted liar kept its queue full of small answers.
- **`own_log` was wrong** (seed 759105). It took a snapshot of height 0 for saved before it was. So it judged a vote that had waited
  for that snapshot by the final log of when the vote left, and not of when it was signed. It now waits for the save, as for any
  other height, and as the validator does (`a_snapshot_of_height_0_excuses_a_rival_only_until_it_is_saved`).

### What a second review found in the fixes

**One liar and one crash could halt a shard for good, after a snapshot.** The leader showed the certificate that ended an epoch to
one follower. A second took a snapshot from it, and the first died. The second was now in the next epoch, and had no blocks to
give. The other four were too few to change their view, and one peer's `Gone` sends nobody for a snapshot. They held the block, and
lacked only its certificate. A validator now sends its newest final certificate with a `Gone`
(`a_certificate_that_only_a_snapshot_holds_still_reaches_the_others`). *Missed because* in every story the validator that gave a
snapshot stayed alive, and could serve its newest blocks.

**A snapshot could leave 19 MB between two certificates of a log.** The log had the blocks below the snapshot, but not the
snapshot's certificate. The run that covered them fitted no frame. That certificate is now logged
(`a_snapshot_leaves_no_stretch_of_the_log_that_is_too_long_to_serve`). *Missed because* the stories of long runs had no snapshot,
and those of snapshots served no log.

**A forger could escape eviction in two ways.** Each member may accuse each leader once an epoch, and a follower's own look at a
block counted as its accusation. So a leader first proposed a block with a wrong root, and could then forge for the rest of the
epoch (`a_leader_cannot_buy_impunity_with_a_bad_block_that_holds_no_forgery`). And the end of an epoch wiped out all evidence, of
equivocation too, before the next health report could take it (`ending_the_epoch_wipes_out_no_evidence`). Only others' accusations
are now counted, and evidence lasts as long as the liar's seat. No forgery got a vote either way. *Missed because* each test's
liar told one kind of lie, and no check demanded that a liar who was caught is also reported.

**A proposal could be 16 MiB long.** Only its body was measured, and the header had just gained a list. Followers kept dozens of
such proposals, and passed one on as proof of a forgery. The list is now bounded too
(`a_block_with_a_swollen_header_is_not_passed_on_as_proof`). *Missed because* the list and the proof were added side by side.

**Nothing showed any more that the roll call needs all four kinds of signature.** The bounded model had, and the inductive proof has
no roll call. A story does now (`each_kind_of_signature_is_enough_to_expose_an_old_disk`), and `model/weaken.py` leaves out each kind.

**The keys of an earlier committee could still forge anything for a client that knew the later one.** Only a retired shard's keys
had been refused. Five old keys of a serving shard, or of governance, signed a paid receipt, a balance, a directory, a succession
or a rescue at a height below their last block, and both clients believed it. Clients now ask again, and an old receipt needs a
proof of its history ([retired-shards.md](../decisions/retired-shards.md)). The tests are `session/superseded.rs`, `superseded.test.ts` and
`retirements.rs` among the processes. *Why it was missed:* it was listed as a limit, and a test pinned such a receipt as paid. We
had asked which headers can be true, and not which ones a client needs.

**A closed statement could gain a movement.** The account's shard had passed midnight, and then handed it to a shard whose clocks
had not. A day now closes ten seconds late (`archive/tests/archive/clocks.rs`). *Why it was missed:* the tests ended a day on all
shards at once.

**A refused transfer cost its sender nothing**, although checking a new payee had become a square root. It is now charged to the
connection (`floods.rs`). *Why it was missed:* it was noted, and the floods counted only signatures.

**After a move had settled, the archive could leave out a transfer that the token had seen.** A merchant is paid, its account
moves, and it reads its balance. Its token then names the payer's shard only through a version of the directory (Q5). Clients
honoured that, but the archive did not, so a search by reference could come back empty. It now waits for the heights that the
directory lists (`a_debit_that_was_seen_in_a_balance_is_awaited_after…`). *Missed because* Q5 was written with validators'
readings in mind, and the archive's tests of moves took their tokens from receipts.

**A token grew with every shard that had ever retired.** It now forgets them (`nothing_grows_with_age`, and
`a_token_that_has_forgotten_a_retired_shard…`). The long life had found it, and its limit had been raised instead.

**A slice still carried all the changes of keys that its receiver lacked.** They now come in pages of 16
(`shards_catch_up_page_by_page…`). It had been listed as a limit, and no test had a shard miss more than a few.

**Wrong clocks could keep a validator from rejoining for as long as they had been ahead.** Its eighth rejoin was dated a year
ahead, so none was forgiven for a year. If it stopped voting (S2), only a new view could help it. Such rejoins now count again
only with the next one (`rejoins_that_clocks_have_dated_a_year_ahead…`). *Missed because* the count and block time's coming
back were added side by side.

**With every clock right, one lying leader could stop its shard from forgetting.** It dated a block 5 s ahead, repeated that time
for as long as voters allowed, and leapt again. Every step was then 0 or 10 s, and the steady clock ignored any step over 5 s. After
ten minutes the shard still remembered all ten. Only the probation bounded that, at up to an hour, and the archive's "never executed"
waits for the slowest shard. The steady clock now follows steps of up to 20 s
(`a_leader_that_moves_block_time_only_in_leaps_does_not_swell_the_memory`). *Missed because* the tests made clocks wrong, and no
liar chose its blocks' times. Nothing checked the size of the memory under a liar.

**An expired command could be obeyed after governance's block time went back.** Governance now closes the expiries that it has
lived through, as a shard does for transfers (`clocks_that_go_back_do_not_revive_an_expired_command`). It had been listed as a limit,
and no test tried it.

**Restarts of governance's leader kept a hung standby for ever.** A new leader restarted the time that a standby has to catch
up, and the time after which a stalled shard is drained. With one restart every 100 s, a standby that reported but never
caught up was still awaited after ten minutes, and no other seat of its shard could be replaced. A new leader now excuses
only silence. `a_new_leader_of_governance_excuses_a_standbys_silence_but_gives_it_no_more_time_to_catch_up`. *Missed because*
the one test of a change of leader had a standby that was silent, and it named the leader by hand, without a real block.

**Clocks that race ahead get no probation**, though the guarantees said that a quarter of an hour is needed. Thirty blocks,
each 20 s after the last, stop fares for 8 to 10 minutes once the clocks are right again. The log alone cannot tell such steps
from time that has passed, so this is now a stated limit. `clocks_that_race_ahead_in_short_steps_get_no_probation`. *Missed
because* the tests' wrong clocks jumped, and then ran at the right speed.

**The archive could call a transfer "never executed" that had run in a gap.** It looked only at gaps whose dates were near the
expiry, but lost blocks may have had any time. A gap now records the expiries that were closed at its start, and those that were
closed or remembered at its end. By M3 every lost transfer's expiry is in the second set and not in the first, whatever the
clocks did. A retired shard leaves no last state, so its gap covers every expiry that was open (`a_transfer_that_ran_in_a_gap_under…`,
`a_transfer_that_ran_under_wrong_clocks…`). *Missed because* the tests of gaps had right clocks, and those of clocks had no gaps.

**A first block from the future kept the steady clock there for 15 minutes.** The archive misdated movements, and a second jump
cost 90 s of fares. The first mend started the clock again at an earlier block. Now no block starts it
([above](#what-the-stricter-simulator-found); `first_blocks_from_the_future_do_not_leave…`). It had been listed as a limit, and a
test pinned it.

**One block dated in the past let liars have an honest validator evicted.** Governance dropped its reports at a setback, and
then heard old ones again, from a time when that validator had been down. A report now expires as a command does
(`clocks_that_go_back_do_not_revive_the_reports…`). *Missed because* no liar in the tests kept old reports.

**The console called a shard well that had the wrong time or refused transfers.** It judged by heights alone. It now shows both
(`a_wrong_time_and_refusals_are_shown…`, `layout.test.ts`). *Missed because* only `status` was tested under wrong clocks.

**Those mends left two limits unstated.** A young shard could not tell clocks that go back from a first block that was ahead, so the
archive believed such clocks. And one first block from the future made governance refuse reports for 50 s. The second went with
the first block's exception (`a_first_block_from_the_future_makes_governance…`). The first remains only as it does after any
stall, and is in the guarantees (`clocks_that_go_back_soon_after_a_late_start…`). *Missed because* the tests' shards began at the genesis, and only ledger shards had a wrong first block.

**A leader that refused clients drew up to 12 copies of each fare in a full shard.** Every receipt paid for two more hedges and two
more resends, although the shard had no room for them. And each new refusal sent the same fare to the followers again: nine times in
its first 700 ms. Now a hedge that brings a receipt is only refunded, and a refused fare is hedged at most once in 500 ms
([hedging.md](../decisions/hedging.md); `copies_that_bring_no_receipt_stay_within_the_budgets…`, `a_refused_fare_is_not_hedged_again…`). *Missed
because* the tests of overload had leaders that said `busy`, and the test of a refusing leader had boundless room and answered at once.

**The fuzzers had fallen behind the formats.** They had no seed for an accusation of forgery, a page of successions, a checkpoint
or a parcel's closed expiries, and their liars never forged a payment. They now have all five. *Missed because* the seeds are what
an honest shard sends in a short life, and it sends none of these.

**Old keys of any shard could make money in a shard that had just been added.** An added shard starts with the committees of the
genesis, and took slices and pages of successions from them before governance had sent it the directory. So five keys that had left
years ago could pay it a credit that nobody had debited, or name successors of their own. It now takes nothing from a ledger shard
until it has the directory (`an_added_shard_takes_nothing_from_other_shards…`). *Missed because* the tests of old keys used only shards
of the genesis, and honest shards send an added one nothing so early.

**Old keys of governance could make a validator erase its key, or install a false state.** Bulletins and snapshots were verified from
the genesis alone. One liar could pass on a directory in which a stalled shard had retired, or a snapshot after a rescue that never
happened. A snapshot by the shard's own old keys was taken too, also by an archive that skips a gap and by an audit. All of them now
judge the keys by the newest directory that they hold, as clients do (`governed/stolen_keys.rs`, `an_archive_skips_to_no_snapshot…`,
`a_snapshot_by_keys_that_are_known…`). A snapshot of height 0 has no signers, so a standby compares it with its own warrant. Before that,
such a snapshot crashed it. *Missed because* the simulator's liars sign only with their own keys, and the first mend looked only at clients.
[The guarantees](../../docs/guarantees.md#retired-keys) list what cannot be refused.

### What the last checks found

- **Past liars were never allowed to lead again** (the independent check, seed 77). Proof against a seat lasted as long as the seat, and
  so did passing it over. Once five seats had lied, two at a time, a censor kept the lead for good. Now a proof costs one turn.
  Test: `validators_that_once_lied_lead_again_when_nobody_else_can`. *Missed because* the simulator's liars keep their seats for a whole
  run, so it never had more than two convictions.
- **`verify --online` took a forged receipt just after a change of keys** (a test that failed once, on another machine). It asked any
  validator which keys sit, and a follower hears of finality late. The last block of the old keys also passed for the present. Now it waits
  for headers that are younger than the command, and a client refuses a directory that is older than its checkpoint's.
  Test: `a_lagging_validator_cannot_show_a_directory_that_is_older_than_the_checkpoint`. *Missed because* the window is about 130 ms, and a
  busy machine starts the command later than that.
- **The archive could deny a transfer that ran later, and add to a day that it had closed,** if clocks went back into an outage. See
  [wrong-clocks.md](../decisions/wrong-clocks.md#never-executed-must-rest-on-the-closed-ranges). *Missed because* our tests let time pass by leaps, and
  then asserted the very answer that was wrong.
- **An audit could end with "this network has no shard 2" just after that shard was added.** It takes its list of shards from a
  snapshot of governance. Its client had read the directory a moment earlier, or from a follower, and refused to ask a shard that it did
  not know. The client now reads governance until it knows the shard. Test: `an_audit_finds_a_new_shard_of_which_its_client_has_not_heard`.
  *Missed because* the shard must be added between the two reads. It was found in a scratch build, where one follower heard of finality 600 ms
  late and was asked first half the time. That build also made the test of `verify --online` fail.
- **Three tests asserted what nothing made certain,** and failed in that scratch build. The test of the guide to restoring read
  governance's state right after `admin resume`, and the SDK's test read the directory right after `admin retire`. Both now begin when all
  of governance has a new block. The test of a resend that the archive settles expected the same kind of certificate as the payer had got.
  With votes up to 60 ms late, one was fast and the other a commit certificate in 12 runs of 25. Both are true, so it compares all the rest.

### What a review of those last fixes found

- **One gateway could make the SDK's `verify` accept a forgery by retired keys.** `verify` fetched the directory, but took one of any age,
  under any shard's header. Now it needs a recent header of governance. Test: "a gateway cannot hide a retirement…" in `retired.test.ts`.
  *Missed because* the tests' gateways lied about receipts, and always gave the newest directory.
- **`verify --online` still took stale answers.** After 3 s it settled for any recent state of governance. It also did not ask the shard if
  the directory listed the receipt's keys, though governance hears of a change last. Now both must date a block after the command began.
  Test: `keys_are_not_known_to_sit_until…`. *Missed because* no test verified a receipt while a shard made no blocks.
- **A closed statement gained movements when its account moved to a shard whose clocks were behind.** This had been listed as a limit.
  The archive now notes the old owner's steady clock with each handover, and keeps later movements out of the days that it had closed.
  Waiting for every shard before closing a day would have let one stalled shard hold up all statements, and missed shards added later.
  Test: `a_closed_day_gains_no_movement_from_a_new_owner_whose_clocks_are_back_in_that_day`. *Missed because* the one test had clocks
  that were only seconds apart.
- **A second forgery in one epoch did not cost its leader the turn, if only one follower saw it.** Each follower's accusation of a seat was
  heard once in an epoch, which had been enough while one proof lasted for good. Now it is heard once for each turn.
  Test: `a_second_forgery_that_one_follower_sees…`. *Missed because* the test of a second forgery showed it to every follower.

"Never executed" held against random moves, drains, retirements, gaps and clocks (`a_fare_that_is_denied_has_not_run_and_never_can`).

### What the last check found

- **The refusal of old keys could halt governance for good.** Two liars let a new committee finalize its first block, kept the
  certificate to themselves, and fell silent. The other members' newest final block was then by the old keys. A fifth member needed
  their snapshot, but a liar had shown it the new directory, so it refused each one. A ledger shard gets out of this by being marked
  stalled, but nobody can mark governance. A validator now also takes a snapshot whose block three members of the listed committee
  offer, since one of them is honest. Three honest members always hold that block or a later one, because they helped to finalize its child.
  Test: `governance_goes_on_though_its_only_snapshots…`. *Missed because* the tests of true snapshots by old keys were all of ledger shards.
- **The SDK's `verify` called a true receipt a forgery if its gateway had not heard of the keys yet.** It did not try the next gateway
  either. It now asks on, and throws `Unknown` if nobody shows that committee. Test: "a receipt by keys that a gateway has not heard of…"
  in `superseded.test.ts`. *Missed because* the tests' gateways either lied or knew everything.
- **Brief jumps of governance's clocks made later commands expire** (seeds 902874, 905850, 906039, 926132, 982873 and 983618). A mend had
  counted steps of up to a minute as time that had passed. Test: `clocks_that_are_ahead_for_less_than_the_probation_make_no_command_expire_afterwards`.
  *Missed because* the mend's own test jumped only once, and by more than a minute.

### A false alarm of the `locks` check

Seed 940515 said that a validator did not hold a block that it had voted for. The validator was right, and the check was wrong.

- **What happened.** The leader of view 3 had a very slow disk. It made blocks 6 to 8 and voted for them, but its proposals waited for
  the sync (R2), so nobody was sent them. View 4 finalized another block 6. The old leader learned of that in view 5, too late to take
  the lock (S2), so it kept its tail. It dropped its own three blocks, which could no longer become final.
- **Why that is harmless.** Every later view starts on the final block 6 or a descendant (S5), so nobody can need those blocks.
- **Why the check failed.** It allows a validator to drop a block that its final log has ruled out. But it knew only the headers of
  blocks that had been sent, so it could not trace block 8 back to the losing block 6.
- **The fix.** The check also notes the headers of the unsent blocks that a validator holds and has voted for. It still excuses a
  missing block only if a chain of headers leads from it to a rival of a final block. No rule and no code of the validator changed.
- **Tests.** `a_leader_may_drop_blocks_that_never_left_it…` fails with the old check. `dropping_an_unsent_block_that_is_not_ruled_out_is_caught`
  shows that being unsent is no excuse by itself. *Missed because* one sync must outlast two view changes, and the unsent tail must
  be longer than what became final meanwhile.

### Three ways in which a rescue did not end

Six seeds of 900000..1000000 failed `recovery` with a backlog in governance's streams. That was only the symptom: in each, a shard
had suffered a disaster and was not rescued in time. No safety check failed.

- **A command with a closed expiry got no answer** (seeds 936490, 972414, 988870 and 990023). Governance's clocks had been ahead, so no
  block could hold a command that expired in the time that they had shown. But only block execution knew that. Validators took the
  command, the leader dropped it, and the client found it authorized and said "unknown". Operators resent it until it really expired,
  and hired no standby meanwhile. The closed expiries are now in governance's own state, and `authorize` is the one rule for blocks,
  validators and clients. The operator is told at once, and up to when expiries are closed. The simulator's operators then sign with a
  later expiry. The narrower probation for commands makes this rarer, but the silence had remained.
  Test: `operators_are_told_at_once_that_a_commands_expiry_is_closed…`. *Missed because* the rule was tested only on
  blocks, and the simulator needs a command to succeed only when there is a disaster too.
- **The policy used up the standbys that a rescue needed** (seed 965660). It kept giving a seat of the stalled shard to a standby. The
  shard had no final block to catch up with, and governance's leader was a pair of twins that missed many reports. So standbys were
  dismissed as fast as operators hired them. The policy now dismisses no standby of a shard that is marked stalled. One seating then
  stays open, and no other begins. Test: `the_policy_dismisses_no_standby…`. *Missed because* operators nearly always hired faster
  than the policy dismissed, and a standby that does catch up is kept for the rescue.
- **The simulator's operators never ordered a rescue again** (seed 925617). The three survivors had voted for a block that gives one of
  their own seats to a standby. Only two of them sat in the next committee, so the rescue rightly waited (G5, step 2). The ledger is
  unchanged here. The simulator's operators now order it again with that standby as a fourth survivor, as G5 tells them to.
  Test: `a_rescue_is_ordered_again…`. *Missed because* a disaster picks no survivor whose seat is changing, and here the
  replacement was decided 34 ms after it struck.

### What a check of those mends found

- **The simulator had begun to excuse any closed expiry.** Its operators sign again when they are told that an expiry is closed. So it
  would no longer have noticed that brief jumps of the clocks make later commands expire. The `commands` check now fails unless the
  times of governance's blocks show one of the cases that the guarantees list. Test: `an_expiry_that_brief_jumps…`.
  *Missed because* that bug had been caught only by its side effect, a command without an answer.
- **Real operators were not told which survivor a stuck rescue needs.** The simulator's operators read the standby's key from the
  testimonies. `ridgeline status` asked only for "other survivors", although none was left, and the runbook was silent. Both now
  say to name the standby, and the simulator's operators learn its key from the same function as `status`.
  Test: `a_stuck_rescue_names_the_standby…`. *Missed because* no test read that message.
- **Two censors stalled a shard for over a minute after a spell of wrong clocks** (seed 1123152). Six leaders had stepped down in three
  seconds. A follower that heard first of three others' suspicions counted each view as timed out, so its timeout doubled to 19 s. Now a view
  counts only if it lasted a whole timeout. Test: `the_timeout_doubles_only_after_views_that_outlasted_it`. *Missed because* it takes five
  quick view changes just before two neighbouring liars lead, and one alone stays within the simulator's 60 s.
