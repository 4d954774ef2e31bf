"""Each part of R4 to R6 and R8, made a little weaker, as in ../weakenings.py. The edits are of protocol.py in this folder."""

from muster import runs
from muster.state import is_seat
from weakenings import Weakening
from world import Block, Validator, View
from z3 import Const, Consts, ForAll, Or

# Where to look for the counterexamples. Among all worlds the solver takes minutes to find them.
_seat = Const("n", Validator)
(_view, *_views), (_block, *_blocks) = Consts("v v0 v1 v2", View), Consts("b b0 b1 b2", Block)
SMALL_WORLD = [
    ForAll(_seat, is_seat(_seat)),
    ForAll(_view, Or([_view == it for it in _views])),
    ForAll(_block, Or([_block == it for it in _blocks])),
]

COVERS = "adopt keeps signers_cover_it"
NO_RIVAL = "adopt keeps no_rival_is_listed"
FENCE = "fence_is_above_the_call"

WEAKENINGS = {
    "R4: five liars and old disks": Weakening(
        {"MOST_FAULTS = 4": "MOST_FAULTS = 5"}, "put_back keeps few_faults", runs.forget_thrice
    ),
    "R6: a validator in doubt signs": Weakening(
        {"self.require(Not(us.in_doubt))": ""}, "report keeps their_reports_cover_it", runs.sign_in_doubt
    ),
    "R6: an old disk is trusted": Weakening(
        {"shard.require(Not(us.is_old))": ""}, "trust keeps flags_agree", runs.trust_an_old_disk
    ),
    "R6.1: five answers are enough": Weakening(
        {"And(is_heard)": "at_least(SEATS - 1, is_heard)"}, f"set_fence keeps {FENCE}", runs.miss_the_one_who_remembers
    ),
    "R6.1: a disk in doubt answers that it is lost": Weakening(
        {"Implies(is_lost, us.is_old)": "Implies(is_lost, us.in_doubt)"},
        "answer keeps three_remember",
        runs.pass_for_lost,
    ),
    "R6.1: the nonce is not new": Weakening(
        {"shard.answered.update([us.id], NO)": ""}, f"call keeps {FENCE}", runs.replay_the_last_muster
    ),
    "R6.1: an answer by any process counts (muster-1)": Weakening(
        {"shard.knows_process(asker, us.id), ": ""}, "answer keeps their_answers_cover_it", runs.muster_slowly
    ),
    "R6.1: the fence is below a peer's view": Weakening(
        {"lambda view: not_later(view, us.view)": "lambda view: YES"},
        f"set_fence keeps {FENCE}",
        runs.fence_below_a_vote,
    ),
    "R6.2: a view is left on four suspects": Weakening(
        {"QUORUM, shard.suspected": "4, shard.suspected"}, "enter keeps five_were_there", runs.report_far_ahead
    ),
    "R6.2: peers may stay at the fence": Weakening(
        {"lambda view: earlier_view(us.fence, view)": "lambda view: not_later(us.fence, view)"},
        COVERS,
        runs.commit_after_answering,
    ),
    "R6.2: it is cleared at the fence": Weakening(
        {
            "us.has_fence, earlier_view(us.fence, us.view)": "us.has_fence",
            "Implies(it.is_used, suits(it.view))": "Implies(And(it.is_used, it.seat != us.id), suits(it.view))",
        },
        "adopt keeps votes_are_remembered",
        runs.vote_again_at_the_fence,
        breaks="no_equivocation",
    ),
    "R6.3: the lock need not be the highest": Weakening(
        {"for it in answers]": "for it in []]"}, COVERS, runs.keep_a_low_lock
    ),
    "R6.3: a tail needs 4 backers": Weakening({"backing=BACKING": "backing=4"}, COVERS, runs.drop_three_tails),
    "R6.3: a tail needs 2 backers": Weakening({"backing=BACKING": "backing=2"}, NO_RIVAL, runs.adopt_from_liars),
    "R6.3: tails of earlier views count": Weakening(
        {"And(it.lock_view == lock_view, ": "And("}, NO_RIVAL, runs.adopt_from_an_earlier_view
    ),
    "R6.4: only the lock can be an epoch's end": Weakening(
        {"us.backed = NO, backed": "us.backed = NO, lock"},
        "adopt keeps musters_reach_it",
        runs.end_in_the_tail,
        breaks="no_end_is_missed",
    ),
    "R8: five liars, old disks and peers left out": Weakening(
        {"MOST_FAULTS + 1, is_no_witness": "MOST_FAULTS + 2, is_no_witness"},
        "call keeps three_remember",
        runs.leave_out_the_one_who_remembers,
    ),
}
