"""Each rule, made a little weaker. That must break a step of the proof, and let an attack break a theorem.

A weakening replaces text of protocol.py, so that the rules there need no switches. weaken.py does the like in the Rust.
"""

from typing import Callable, NamedTuple

import runs


class Weakening(NamedTuple):
    edits: dict[str, str]  # Text that is in protocol.py exactly once, and its replacement.
    fails: str  # One step of the proof that gets a counterexample.
    attack: Callable
    breaks: str = "no_fork"


def leaves_before_sync(kind):
    guard = "self.require(Not(us.recovering))"
    return {guard: f"{guard}; kind == '{kind}' and self.sent.{kind}.add(us.id, us.epoch, us.view, *covered)"}


STARTS_ON_FINAL = "open_view keeps later_views_extend_final"

WEAKENINGS = {
    "S1: a vote need not extend the tail": Weakening(
        {"is_child(block, us.head)": "above(block, us.lock)"}, "vote keeps votes_on_one_chain", runs.vote_for_rivals
    ),
    "S1: no opening round": Weakening(
        {
            "us.is_open, Not(us.stopped)": "Or(us.is_open, us.has_opened), Not(us.stopped)",
            "us.opened = BoolVal(True), start": "us.opened, us.head = BoolVal(True), start, start",
        },
        "vote keeps votes_wait_for_opening",
        runs.zyzzyva,
    ),
    "S2: a lock of 4": Weakening(
        {"LOCK_QUORUM = 5": "LOCK_QUORUM = 4"}, "locks_on_one_chain follows", runs.two_small_locks
    ),
    "S2: a lower lock is taken": Weakening(
        {"shard.require(outranks(view, block, us.lock_view, us.lock))": ""},
        "take_lock keeps lock_covers_commits (memory)",
        runs.go_back_to_a_lower_lock,
    ),
    "S2: a further lock clears the tail": Weakening(
        {"If(keeps_tail, us.head, block)": "block"},
        "take_lock keeps head_covers_votes (memory)",
        runs.lock_below_a_fast_block,
    ),
    "S2: voting goes on after a conflicting lock": Weakening(
        {"us.stopped = Or(us.stopped, conflicts)": ""},
        "take_lock keeps head_covers_votes (memory)",
        runs.vote_on_after_losing,
        breaks="no_equivocation",
    ),
    "S3: a fast certificate of 6": Weakening(
        {"FAST_QUORUM = 7": "FAST_QUORUM = 6"}, STARTS_ON_FINAL, runs.outnumber_six_votes
    ),
    "S3: a lock of votes is final": Weakening(
        {"FAST_QUORUM = 7": "FAST_QUORUM = 5"}, STARTS_ON_FINAL, runs.drop_five_votes
    ),
    "S3: a commit certificate of 4": Weakening(
        {"COMMIT_QUORUM = 5": "COMMIT_QUORUM = 4"}, STARTS_ON_FINAL, runs.drop_four_commits
    ),
    "S4: commits in a view that was left": Weakening(
        {
            "shard.require(Not(earlier_view(view, us.view)))": "",
            "us.is_open, us.lock != us.origin": "us.lock != us.origin",
            'shard.sign("commit", us, us.lock)': "shard.signed.commit.add(us.id, us.epoch, us.lock_view, us.lock)",
        },
        "commit keeps reports_cover_commits",
        runs.commit_after_reporting,
    ),
    "S4: a report's tail is not signed": Weakening(
        {"it.lock, it.head)": "it.lock, Const('signed_head', Block))"}, STARTS_ON_FINAL, runs.strip_the_tails
    ),
    "S5: a new view from 4 reports": Weakening({"REPORTS = 5": "REPORTS = 4"}, STARTS_ON_FINAL, runs.hear_no_committer),
    "S5: tails are ignored, as in PBFT": Weakening(
        {"BACKING = 3": "BACKING = 8"}, STARTS_ON_FINAL, runs.drop_seven_votes
    ),
    "S5: a tail needs 4 backers": Weakening({"BACKING = 3": "BACKING = 4"}, STARTS_ON_FINAL, runs.drop_seven_votes),
    "S5: a tail needs 2 backers": Weakening({"BACKING = 3": "BACKING = 2"}, STARTS_ON_FINAL, runs.back_a_rival),
    "S5: locks rank by height": Weakening(
        {"outranks(it.lock_view, it.lock, view, lock)": "higher(it.lock, lock)"},
        STARTS_ON_FINAL,
        runs.show_an_old_high_lock,
    ),
    "S6: a view is opened twice": Weakening(
        {"shard.require(Implies(us.has_opened, us.opened == start))": ""}, "open_view keeps one_open", runs.open_twice
    ),
    "S6: 7 opens are a fast certificate": Weakening(
        {"return Or(fast,": "return Or(fast, self.signed_by(FAST_QUORUM, self.sent.open, *statement),"},
        "sync keeps later_views_extend_final",
        runs.drop_seven_opens,
    ),
    "S7: a vote leaves before the sync": Weakening(
        leaves_before_sync("vote"), "vote keeps head_covers_votes (disk)", runs.forget_a_vote
    ),
    "S7: an open leaves before the sync": Weakening(
        leaves_before_sync("open"), "open_view keeps open_is_remembered (disk)", runs.forget_an_open
    ),
    "S7: a commit leaves before the sync": Weakening(
        leaves_before_sync("commit"), "commit keeps lock_covers_commits (disk)", runs.forget_a_commit
    ),
    "S7: a report leaves before the sync": Weakening(
        leaves_before_sync("report"), "report keeps reports_leave_views (disk)", runs.forget_a_report
    ),
    "S8: an epoch's end has children in that epoch": Weakening(
        {"shard.require(Not(ends(us.head, us.epoch)))": ""}, "vote keeps blocks_stay_in_epoch", runs.build_past_the_end
    ),
    "S8: an epoch begins on a lock": Weakening(
        {"shard.require(shard.is_final(last, view, block))": "shard.require(shard.has_lock(last, view, block))"},
        "begin_epoch keeps earlier_epochs_have_ended",
        runs.begin_on_an_abandoned_end,
    ),
    "S8: certificates of other epochs count": Weakening(
        {", epoch == us.epoch": ""}, "take_lock keeps lock_is_proven (memory)", runs.show_a_lock_of_the_last_epoch
    ),
    "S8: the origin keeps its old view": Weakening(
        {"it.lock_view == FIRST_VIEW, ": ""}, STARTS_ON_FINAL, runs.rank_the_origin_by_its_old_view
    ),
    "R2: a leader that has only opened leads on": Weakening(
        {
            "has_opened_or_voted(shard.sent, us.id, *view)": (
                "Exists(Const('voted', Block), shard.sent.vote(us.id, *view, Const('voted', Block)))"
            )
        },
        "crash keeps proposals_are_remembered",
        runs.forget_an_early_proposal,
        breaks="no_rival_proposals",
    ),
    "R3: an earlier rejoin passes for this one": Weakening(
        {"Not(shard.final_before_loss(us.id, last, any_view, block))": "BoolVal(True)"},
        "rejoined keeps silent_after_loss (memory)",
        runs.replay_an_old_rejoin,
    ),
    "R3: it signs in the epoch that its rejoin ended": Weakening(
        {"shard.require(earlier_epoch(last, us.epoch))": ""},
        "rejoined keeps silent_after_loss (memory)",
        runs.rejoin_the_same_epoch,
    ),
    "R4: a lost disk goes unnoticed": Weakening(
        {"us.recovering = BoolVal(True)": ""},
        "lose_disk keeps silent_after_loss (memory)",
        runs.sign_from_an_empty_disk,
    ),
}
