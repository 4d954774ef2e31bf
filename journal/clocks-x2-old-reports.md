# Reports of an outage can be heard later, if governance's clocks are behind (clocks-x2)

Fixed where governance's time jumps, and for the most part [where its clocks stood still](#clocks-that-stood-still). [Three cases are open](#still-open).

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
- There is one challenge at a time, for all shards. Two liars alone cause none. With an honest witness of some trouble, they can cause one version in 35 s by never answering.
- Honest witnesses are enough for an answer, so silent liars delay no decision that those would bring about alone.
- A validator that reports trouble asks for bulletins, since leaders can hold the stream back for 20 s. It answers at once, but at most once in a report's interval.
- A stalled shard is drained only if three still say that it is stalled. The mark alone may be from before the outage. So governance's validators now go on reporting the silence of a shard that is marked.

**Tests.** `clocks_that_stood_still_through_an_outage_do_not_revive_its_reports` was an expected failure, and asked that no such report be *heard*. Only a governance that makes versions all the time could meet that,
so it now asks that none be acted on. `governance/tests/governance/challenges.rs` has each rule, late answers, and liars who never answer. `client/tests/misled/challenges.rs` has the story above, a stream that is held back, and liars who give no bulletins.

**Cost.** One more version of the directory for most decisions, which every client fetches. Up to 17 bytes in governance's state. Two small requests a second from each validator that reports trouble, each answered with the whole directory if there is a newer one.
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
- A follower went on forwarding [a fare that it had given up](leaders-x14-a-fare-that-was-given-up.md).

## Still open

Each needs governance's clocks to go on from where they stopped. An independent review wrote an expected failure for each, in `client/tests/misled/challenges.rs`.

- **A challenge was open when the outage began.** Every report that names it is an answer, up to those dated 45 s after it, whatever the challenge was about. So a validator that dies
  early in the outage, and is back before its end, is still replaced. Two liars and one honest witness of any trouble can keep a challenge open all the time.
  A challenge for each decision would narrow this to troubles that began before the outage. It was not tried: liars could then cause versions without bound, or, with a bound, make true decisions wait.
  No rule removes the rest, since an outage may begin just after the last answer.
  (`a_governance_that_was_suspended_just_after_a_challenge_evicts_nobody_by_old_reports`)
- **A standby that is being seated is dismissed as silent**, and erases its key. Governance hears no new report while its clocks are behind, so this takes no liar. Operators must add another standby.
  (`a_governance_whose_clocks_are_behind_dismisses_no_standby_that_is_well`)
- **Old reports take a stalled mark off**, if the shard ran for a while in the outage. Its clients then wait out their deadlines, and do not fail fast.
  (`old_reports_take_no_mark_off_a_shard_that_is_stalled`)

The last two rules wait for no challenge. To make them wait was not tried.
