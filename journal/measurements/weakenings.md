# Would the tests notice a weaker rule?

**The problem.** The model forks under each of 16 weakenings of the rules. That shows that each rule is needed; it does
not show that the code has it. Random search is known to miss such forks: they need a particular message to be withheld
from particular validators across two or three views.

**What we did.** Each weakening has a story in `crates/validator/tests/stories/`: five real validators, and a script that
is the network and speaks for two liars with their real keys. A story does not assert that a rule is followed. It plays
the attack, lets the liars assemble the best certificate that they can from every signature ever sent, and asks whether
two conflicting blocks are final.

All 25 stories passed the first time that they ran, which proved nothing. So `model/weaken.py` makes each weakening in a
copy of the real sources and runs the stories on it. No switch for this is in the code that ships.

```
fast certificate of 6                         FORK     3 fail  quorums::six_first_round_votes_are_not_final
lock of 4                                     FORK     1 fail  quorums::four_votes_are_no_lock
commit certificate of 4                       FORK     1 fail  quorums::four_commits_are_not_final
new view from 4 reports                       FORK     1 fail  quorums::a_new_view_needs_five_different_validators
tails ignored (plain PBFT or HotStuff)        FORK     8 fail  quorums::a_fast_block_that_only_a_client_saw_survives_two_view_changes
tail needs 4 backers                          FORK     5 fail  quorums::a_fast_block_that_only_a_client_saw_survives_two_view_changes
tail needs 2 backers                          FORK     3 fail  quorums::two_liars_cannot_back_a_rival_of_a_fast_block
5 first-round votes count as final            FORK    17 fail  quorums::four_commits_are_not_final
no opening round                              FORK     1 fail  quorums::nobody_votes_in_a_view_before_its_opening_round
7 opening votes count as fast                 FORK     3 fail  quorums::seven_opens_are_not_final
locks ranked by height, not view              FORK     1 fail  zyzzyva::a_longer_lock_does_not_beat_a_newer_one
commits after reporting                       FORK     2 fail  quorums::nobody_commits_in_a_view_after_reporting_on_it
a third validator loses its disk and reports  caught   2 fail  forgetting::a_validator_on_an_empty_disk_does_not_report
a third validator forgets its Open            caught   1 fail  forgetting::a_restart_does_not_let_a_validator_open_a_view_twice
tails not covered by the report's signature   FORK     1 fail  quorums::a_leader_cannot_cut_the_tail_off_a_report
an epoch's first lock keeps its old view      FORK     1 fail  quorums::an_epochs_first_lock_ranks_as_view_zero
votes check no signature                      caught   3 fail  forgery::a_forgery_gets_no_honest_vote_wherever_it_is_put
a restart forgets the snapshot's view         caught   1 fail  snapshots::a_restart_just_after_a_snapshot_does_not_go_back_to_the_view_before_it
a snapshot drops the blocks above it          caught   1 fail  snapshots::validators_that_jump_to_a_snapshot_keep_the_blocks_that_they_have_locked
any number of bytes gets votes                caught   1 fail  fetching::a_leader_that_withholds_final_certificates_cannot_make_a_run_too_long_to_serve
any number of bytes is fetched by hash        caught   1 fail  fetching::liars_cannot_feed_a_validator_more_under_one_certificate_than_it_can_pass_on
a read of the log stops at 4 MiB              caught   2 fail  fetching::a_leader_that_withholds_final_certificates_cannot_make_a_run_too_long_to_serve
blocks leave memory before they are on disk   caught   1 fail  snapshots::a_long_run_under_one_certificate_sends_nobody_for_a_snapshot
runs are taken unasked                        caught   1 fail  fetching::runs_that_nobody_asked_for_are_not_checked
one peer's height is always believed          caught   2 fail  fetching::a_boast_that_was_believed_in_a_stall_is_dropped_when_the_shard_goes_on
a view is opened without checking             caught   1 fail  forgery::even_three_liars_cannot_have_a_view_opened_on_a_forgery
```

All 26 are caught. Of the first 16, 14 are caught by a real fork. The other two are caught one step earlier:

- *Loses its disk and reports.* The roll call brings the peers' locks along, so the forgetful validator took the lock back
  before it reported, and this story did not fork. It fails because a report was signed at all.
- *Forgets its Open.* The story sees the second `Open` itself.

The last ten take out a check of signatures, or a fix from [the review of 14deb05](../bugs/bugs.md#consensus-and-catching-up). The
harm there is a forgery, a halt or wasted work, so their stories look for that and not for a fork.

**Options not taken.** A `Rules` parameter in the consensus crate would have made this one test, but would leave a way to
weaken a running validator. `cargo-mutants` flips operators blindly, and would not make these 16.

**A wrong guess.** We expected "new view from 4 reports" to be impossible to write, since the type is an array of five.
It is one line: stop checking that the five are from different validators.

## Keys and refunds

`model/weaken_keys.py` lists 16 weakenings of rules 8. For this run all were put into one `dev` build behind an environment variable, in place of a build for each, so the script's own loop has not been run.
The seeds are the ordinary ones from 300,000,000 on, three at a time, and this is the first that failed.

| Weakening | Seed, less 300,000,000 | Invariant | `ridgeline-lab run --keys` | The independent `storm` |
|---|---|---|---|---|
| a key belongs to its signer | 1 | `receipts` | failed | failed: a key is paid twice |
| a stranger learns of keys | 1 | `receipts` | | |
| other terms are a repeat | 0 | `receipts` | | |
| a repeat names itself | 1 | `receipts` | failed | failed: it names another payment |
| refunds may pass the fare by a unit | 1 | `money` | **passed**, and then failed | failed: a fare's refunds pass it |
| an old till's return is not counted | 4 | `receipts` | | |
| an old till may return a refunded fare | 1 | `money` | | |
| rows are swept by block time | 5 | `money` | | |
| a key is dated by block time | 68 | `money` | | |
| a swept fare is refunded again | 300 | `receipts` | | |
| a swept fare is returned again | 787, played alone | `money` | | |
| a departing bucket is swept | 23 | `money` | | |
| orders of rules 7 are forgotten | 11 | `money` | | |
| a gap is ignored | 4 | `receipts` | | |
| a move loses a row | 1 | `money` | failed | |
| a move does not say what is swept | 12 | `money` | | |

An empty cell was not tried. The lab's load missed one, since no refund of its 3,000 rows passed a fare by exactly a unit. It now sends such refunds.
"A swept fare is returned again" is the fault that seed found in the real ledger. The sum of an old till's returns was rewritten after this run, and its weakening with it.
