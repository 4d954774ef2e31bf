"""Which clauses and lemmas each step rests on, as in ../outline.py. A list that is too short makes its step fail."""

CONSEQUENCES = {
    "one_opening": "one_open",
    "locks_on_one_chain": "votes_on_one_chain one_opening votes_extend_opening",
    "locks_extend_it": "later_views_extend_it",
    "no_rival_is_locked": "",
    "locks_of_its_view_on_one_chain": "locks_on_one_chain",
    "fence_is_above_it": "flags_agree fence_is_above_the_call call_is_above_the_past",
    "locks_were_reached": "signed_where_reached",
    "final_may_become_final": "votes_on_one_chain one_opening votes_extend_opening",
    "no_fork": "final_may_become_final commits_have_locks locks_on_one_chain locks_extend_it",
    "no_equivocation": "votes_on_one_chain",
    "no_end_is_missed": "final_may_become_final musters_reach_it",
}

ALWAYS = "flags_agree only_old_disks_go_back"
FENCE = "three_remember fence_is_above_the_call call_is_above_the_past views_are_ordered"
COVER = """fence_is_above_it three_remember views_are_ordered signers_cover_it their_answers_cover_it
    no_rival_is_listed lock_is_proven no_rival_is_locked locks_of_its_view_on_one_chain locks_extend_it"""
PRESERVATION = {
    "only_old_disks_go_back": {"adopt": FENCE},
    "signed_where_reached": {"suspect": "views_are_ordered"},
    "five_were_there": {
        "vote commit": "lock_is_proven locks_were_reached",
        "take_lock enter": "locks_were_reached signed_where_reached",
        "open_view": "views_are_ordered",
    },
    "three_remember": {"call hear_process": "few_faults"},
    "fence_is_above_the_call": {"set_fence": "three_remember", "answer": "three_remember"},
    "call_is_above_the_past": {
        "call hear_process": "few_faults five_were_there locks_were_reached",
        "take_lock enter": "views_are_ordered",
    },
    "votes_are_remembered": {
        "take_lock": "signed_where_reached lock_is_proven locks_on_one_chain views_are_ordered",
        "enter": "signed_where_reached",
        "adopt": FENCE,
    },
    "open_tail_was_voted_for": {"vote enter take_lock": "views_are_ordered"},
    "open_is_remembered": {"take_lock enter": "signed_where_reached", "adopt": FENCE},
    "votes_on_one_chain": {"vote": "votes_are_remembered open_tail_was_voted_for"},
    "one_open": {"open_view": "open_is_remembered views_are_ordered"},
    "votes_wait_for_opening": {"vote": "lock_is_proven"},
    "votes_extend_opening": {
        "vote": "lock_is_proven views_are_ordered one_opening",
        "open_view": "votes_wait_for_opening one_open open_is_remembered views_are_ordered",
    },
    "commits_have_locks": {"commit": "lock_is_proven"},
    "no_rival_is_listed": {"take_lock adopt": "no_rival_is_locked"},
    "signers_cover_it": {
        "vote": "views_are_ordered",
        "take_lock": """views_are_ordered lock_is_proven locks_of_its_view_on_one_chain no_rival_is_locked
            no_rival_is_listed""",
        "adopt": COVER,
    },
    "their_reports_cover_it": {"vote commit": "views_are_ordered", "report": "signers_cover_it"},
    "their_answers_cover_it": {"vote commit": "views_are_ordered", "answer": "signers_cover_it three_remember"},
    "later_views_extend_it": {
        "vote": "lock_is_proven views_are_ordered locks_extend_it",
        "open_view": """views_are_ordered their_reports_cover_it lock_is_proven locks_of_its_view_on_one_chain
            locks_extend_it no_rival_is_locked""",
    },
    "musters_reach_it": {"adopt": COVER},
}


def needs(action, clause):
    lists = [names for actions, names in PRESERVATION.get(clause, {}).items() if action in actions.split()]
    return " ".join([clause, ALWAYS, *lists]).split()
