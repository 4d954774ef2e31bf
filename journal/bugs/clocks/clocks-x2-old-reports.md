# Reports of an outage can be heard later, if governance's clocks are behind (clocks-x2)

Fixed where governance's time jumps, and [where its clocks stood still](#clocks-that-stood-still), by [a challenge for each decision](#a-challenge-for-each-decision).
[Answers that a liar has kept](#answers-that-were-kept) count for nothing. Two cases [have no fix](#no-fix-is-possible).

**How it showed.** Governance has an outage, and then three honest validators' clocks, and two more, go back to a time within it that is not closed yet. A liar sends the reports of that time,
which it has kept. The policy replaces a validator, or drains a shard, that was in trouble then. No money is touched.

**Cause.** A report showed its age only by its date. Governance sees blocks of 9:00, then clocks that show 8:30, and true signatures on reports of 8:30. It sees just that when its clocks were half an hour ahead and
are put right, and the validator is dead now.

**A first attempt** refused every report from over a minute before the highest block time. One block from five minutes ahead then left governance deaf for 229 s, and one from a year ahead would for a year. It was undone.

**Fix** (G4, `governance/src/health.rs`). A report names the version of the newest directory that its author has verified. At a setback, or a step of over 20 s, governance makes a new version,
`Change::Challenge`, and from then on hears no report that names an older one. No honest validator can name that version before its block is final, whatever the clocks show.

**Tests.** The two `…_evict_nobody_by_old_reports` in `client/tests/misled/carried_blocks.rs`. In `chain/tests/chain/clocks.rs`,
`clocks_that_go_back_do_not_revive_the_reports_of_an_outage` and `clocks_that_are_behind_when_an_outage_ends_do_not_revive_its_reports`.

**Cost.** Eight bytes in each report, and in governance's state. After such a jump, and so after every outage of over 20 s, governance hears a validator only once the new directory has reached it, by its shard's
stream or by a bulletin, and it has reported again.

## Clocks that stood still

**How it showed.** Five of governance are suspended for a minute, and their clocks go on from where they stopped. A validator is down for 45 s of that minute. The two liars then send
the reports of the outage one after the other, and the policy replaces that validator, which is well by now. With three down, it marks their shard stalled and drains it too.

**Cause.** The log is that of a governance which never stopped, so the version stays. No rule that waits for a sign in the log can refuse those reports. Governance has to ask.

**Fix** (G4, `governance/src/challenge.rs`). When a decision is due by all reports, governance makes a new version of the directory, a challenge. It decides once the same rule holds
with only those witnesses whose reports name that version or a later one. What speaks against a decision still counts from any report.

- A challenge expires after 35 s. Otherwise liars would keep the answers too, until clocks that stay behind reach their dates.
- At first there was one challenge at a time, for all shards. Two liars alone cause none.
- Honest witnesses are enough for an answer, so silent liars delay no decision that those would bring about alone.
- A validator that reports trouble asks for bulletins, since leaders can hold the stream back for 20 s. It answers at once, but at most once in a report's interval.
- A stalled shard is drained only if three still say that it is stalled. The mark alone may be from before the outage. So governance's validators now go on reporting the silence of a shard that is marked.

**Tests.** `clocks_that_stood_still_through_an_outage_do_not_revive_its_reports` was an expected failure, and asked that no such report be *heard*. Only a governance that makes versions all the time could meet that,
so it now asks that none be acted on. `governance/tests/governance/challenges.rs` has each rule, late answers, and liars who never answer. `client/tests/misled/challenges.rs` has the story above, a stream that is held back, and liars who give no bulletins.

**Cost.** One more version of the directory for most decisions, which every client fetches. Two small requests a second from each validator that reports trouble, each answered with the whole directory if there is a newer one.
A proven liar keeps its seat for up to 15 s more if it helps to report a death and does not answer. A stall that ends before the answers is not marked. And each decision comes later. These are the
means of eight runs in simulated time, from the fault to the first decision:

| Fault in a shard | Without challenges | With them | With them, but no bulletins or early answers |
|---|---|---|---|
| one validator dies | 11.5 s | 12.0 s | 13.6 s |
| three die | 4.8 s | 5.2 s | 5.8 s |
| six die | 7.9 s | 8.2 s | 10.1 s |
| three become slow | 6.1 s | 6.7 s | 7.1 s |

**Two things that the fix brought to light.**

- Early answers first went out at every change of seats, when peers miss each other for a moment. Governance then refused the next replacement for 2 s, and 47 tests failed. A validator now does not answer early while it has missed a peer for under 2 s.
- A follower went on forwarding [a fare that it had given up](../leaders/leaders-x14-a-fare-that-was-given-up.md).

## A challenge for each decision

**How it showed.** An independent review found three more cases, each with clocks that go on from where they stopped.

- A challenge about one shard was open when the outage began. Every report of the outage named it. So a validator of another shard, which died in the outage and came back, was replaced.
- A standby that was being seated was dismissed as silent, and erased its key. Governance hears no new report while its clocks are behind, so this took no liar.
- Old reports took the mark off a stalled shard, which had run for a while in the outage.

**Cause.** One challenge vouched for every decision, and two rules waited for none.

**Fix** (G4, `governance/src/challenge.rs`). A challenge belongs to one question, such as whether to replace this validator. It ends with that decision, or after 35 s.

- Taking a mark off is such a question. Governance's validators go on probing a marked shard, and a validator that three probe asks for bulletins. A first version went by the mark in the validator's own directory.
  One that had been down did not know of it, and so the mark stayed on for as long as the stream was held back.
- Dismissing a standby is one too. Silence cannot name a version, so three of its shard must: that shows that governance hears. For a seat of governance they may be of any ledger shard.
  The standby's time starts afresh while governance has not heard that shard for 15 s. Otherwise the answers could come just before its own next report.
- A shard that three see finalize is not drained while its mark waits to come off.

**What two liars can do.** They cannot stop a decision that honest witnesses would bring about, since no question waits for another and those witnesses answer. They cause no challenge alone.
Where honest validators report some trouble, they can cause one version in 35 s for each such question, by never answering. Questions that come up in one block share a version.
A proven liar waits for the answers about deaths in its shard only until the oldest such question is 15 s old, so it gains nothing by reporting one death after another.

**Tests.** The three expected failures in `client/tests/misled/challenges.rs` are ordinary tests now. That file also has liars who keep a standby's reports back, and liars who would keep a mark on.
`governance/tests/governance/challenges.rs` has each rule. Two tests in `policy.rs` had a standby dismissed by a governance that heard nobody at all, which is the second case above.
The shard now reports in them, and the standby must go in the same second as before. Two tests on real processes now wait for the mark to come off, which they took for granted.
So does the start of the operators' tests. After a late start, one of them took the old mark for that of the stall which it had caused, and hung.

**Cost.** A version of the directory for each decision, unless several come up together, and up to 49 bytes of governance's state for each open question. Seven probes a second to each validator of a marked shard, as before, until the mark is off.
Leaders that hold the stream back can delay a standby's dismissal by about 20 s, if its shard reports no trouble. While every ledger shard is down, only operators can dismiss a standby for governance.
These are the means of eight runs in simulated time:

| From | To | One challenge for all | One for each |
|---|---|---|---|
| a validator dies | its replacement is ordered | 11.8 s | 11.8 s |
| one of another shard dies just then | its replacement is ordered | 11.2 s | 11.7 s |
| three die | the mark | 4.9 s | 4.9 s |
| six die | the mark | 8.2 s | 8.2 s |
| three die | the drain | 35.0 s | 35.1 s |
| six die | the drain | 38.6 s | 38.7 s |
| three become slow | the drain | 7.2 s | 7.2 s |
| the three start again | the mark is off | 0.2 s | 0.7 s |
| the six start again | the mark is off | 0.3 s | 0.9 s |
| a standby dies as it is chosen | its dismissal | 20.2 s | 20.7 s |

## Answers that were kept

**How it showed.** Governance's clocks are 10 to 45 s behind, so it hears only the reports that a liar has kept for it, and the kept answers come while their challenge is open.

- The liar sends the reports of a shard, and not those of its standby, which is dismissed as silent. At 5 to 10 s behind, a leader does the same by leaving the standby's reports out, since its followers cannot hold it to them (L3).
- A validator is dead when governance asks, and then comes back. The liar sends the true answers up to 35 s later, and it is replaced.

**Cause.** The log does not show that those answers are old. Governance's validators knew, since the same reports had reached them long before their dates. But they dropped those without a word.

**Fix** (G4, `governance/src/challenge.rs` and `validator/src/oversight/lookout.rs`). Each of governance's validators reports whose last report reached it early, and by how many seconds.
An answer does not count while three of them say that its author is over 10 s ahead. For a dismissal the limit is 5 s.

- A well shard reports to the leader alone. So governance's validators probe a shard while a question about it is open, and while its standby is silent. They begin after a second, so most decisions are made first.
- It goes by validator, not by shard. Otherwise two liars and one wrong clock in a shard could stop every decision about it.
- The standby's own dates play no part. One whose clock is wrong is dismissed as before.
- Their word counts for 15 s, since a leader can make reports lapse for 10 s. A timely report from that validator ends it.

A shorter life for challenges would only have narrowed both cases, and would let leaders stop the policy.

**Tests.** The two expected failures in `client/tests/misled/challenges.rs` are ordinary tests now. That file also has a well shard, and a leader at 7 s behind. Both fail without the probes.
`governance/tests/governance/challenges.rs` has the limits, two liars, and a leader that holds their word back.

**Cost.** Four bytes in each report of a seated validator, and nine in those of governance for each shard that has a validator ahead. Those reports then go to all seven.
Seven probes a second to each validator of a shard that is asked, and to those of every shard while a standby for governance is silent.
Wrong clocks can now hold up a decision that is due, until they are put right ([clocks-x8](clocks-x8-answers-that-seem-early.md)).
A report has room for 128 shards that are ahead, and for fewer while others are silent. The rest go without this rule.

## No fix is possible

Governance asks whether a validator is dead, and four answer truly that it is. Take two runs from there. In one, governance reads the answers at once, and must replace the validator.
In the other, its machines are suspended first, the validator comes back, and their clocks go on from where they stopped. Governance then reads the same answers at the same time by its clocks, and newer
reports may be slow to come. It cannot tell the runs apart, so it replaces the validator in both. Asking again only moves the place, since some answer is the last.

The bound is that the same decision was already due in the 35 s before the outage, and that it is made once. A shorter life for challenges would narrow that, and let leaders that hold the answers back stop the policy.
(`a_validator_that_came_back_while_governance_was_suspended_keeps_its_seat`)

The second case needs no suspension at that moment. Governance's clocks are 30 s behind, and the network holds every report back for 30 s. Each then reaches each of governance's validators on its date.
They see what they would if their clocks were right, and the challenge had taken 30 s to reach the shard. So a decision can come as late as a challenge is open.
A standby whose reports do not arrive at all is likewise dismissed, as under any clocks. (`a_validator_that_came_back_while_all_reports_took_30_s_keeps_its_seat`)

## A late decision need not cost the seat

A second reader agrees with that argument for the *decision*, which is what the two expected failures assert. But a decision only chooses a standby. In both tests it is called off, and the validator keeps its seat.

**How it still showed.** The liars send the standby's reports, and keep back the validator's own, or all that show its return. Nothing called the seating off, and the validator was replaced.

**Cause.** After the decision, the seating went on unless it heard something against it.

**Fix** (rules 6, `lacks_grounds` in `governance/src/policy.rs`). The key is set aside only while current reports still miss the validator. The standby's report is younger than the suspension,
and theirs must count at the same time. If they do not by the end of the standby's time to catch up, the seating is called off, so a validator that never reports cannot keep the shard's seats busy.

**What stays.** A standby that had caught up before the validator returned, such as a reserve. The argument holds for that: some report is the last.

**Cost.** A seating waits a few seconds for peers that have just restarted. The first version [called it off](vaults-3-a-dead-validator-was-said-to-be-back.md).

**Test.** `liars_that_hide_a_validators_return_…`, in `client/tests/misled/challenges.rs`. Without the fix, the validator is replaced in both of its cases.

## It takes three faults in governance

Both cases that stay need governance's *block time* to be behind, since that is what a report's age and a challenge's life are held against. A block needs five votes. With at most two faulty
validators, a wrong clock counting as a fault, three of those are honest and have right clocks. Such a voter refuses a block that is dated over 5 s before its own clock (L6). So block time is at most 5 s behind,
and an answer that was kept or delayed for longer than a report's life is too old when it arrives. It takes five votes for a late time, so five clocks that are behind, or three beside two liars. The two expected failures have seven.

What two faults leave is what any network leaves: a report may take as long as its life to arrive, and its validator may return in those seconds. Then the seating is called off, as above.

`two_wrong_clocks_make_no_decision_late`, in `client/tests/misled/challenges.rs`, suspends two of governance with their clocks, the leader or not, holds every answer for that minute, and then gives it to all seven.
No validator is called dead. The same story with seven wrong clocks calls it dead, so the test can fail. Its first version suspended governance before the challenge had left, and that control showed that it proved nothing.

**A second reader** agrees, with two corrections. L6 does not judge a carried-over block by the clock, so five votes are not always given in time. But such a block had three votes when it was new (S5),
and with two faults one of those was an honest voter's with a right clock. So its answers were fresh when it was made, and the bound holds.

And the bound is on a block's *contents*, not on when it becomes final. If governance is cut off or paused between the votes and the certificate, a decision that was right at its block's time takes effect
as late as that outage ends, with no wrong clock at all. That is true of every entry. It moves no money, and the seating is called off as above. This was reasoned, and not run.
