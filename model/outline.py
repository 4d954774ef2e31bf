"""The outline of the proof: which clauses and lemmas of invariant.py each step rests on.

With the whole invariant to choose from, the solver gets lost even in easy steps. With these lists its work is small and
steady. They cannot make a false step pass: a list that is too short makes its step fail.
"""

# A lemma or theorem, from clauses and from the lemmas before it.
CONSEQUENCES = {
    "certificates_have_locks": "sent_was_signed commits_have_locks",
    "locks_on_one_chain": "sent_was_signed votes_on_one_chain one_open votes_extend_opening",
    "locks_extend_final": "sent_was_signed later_views_extend_final",
    "locks_stay_in_epoch": "sent_was_signed blocks_stay_in_epoch signed_in_begun_epochs",
    "no_fork_in_epoch": "sent_was_signed certificates_have_locks locks_on_one_chain locks_extend_final",
    "end_extends_final": "no_fork_in_epoch certificates_have_locks locks_stay_in_epoch",
    "no_fork": """no_fork_in_epoch end_extends_final certificates_have_locks locks_stay_in_epoch
        earlier_epochs_have_ended""",
    "no_equivocation": "sent_was_signed votes_on_one_chain",
    "no_rival_proposals": "sent_was_signed one_proposal",
}

# A clause after some actions, from these before them. Every step may also use the clause itself, and ALWAYS.
ALWAYS = "in_one_epoch silent_after_loss sent_was_signed"
PRESERVATION = {
    "lock_is_proven": {
        "take_lock": "certificates_have_locks",
        "begin_epoch": "end_extends_final earlier_epochs_have_ended",
    },
    "head_covers_votes": {
        "vote repeat_vote enter": "lock_is_proven tail_was_voted_for",
        "take_lock": "lock_is_proven tail_was_voted_for certificates_have_locks locks_on_one_chain locks_stay_in_epoch",
        "begin_epoch": "nothing_signed_ahead",
    },
    "lock_covers_commits": {
        "take_lock": "lock_is_proven certificates_have_locks locks_on_one_chain locks_stay_in_epoch",
        "begin_epoch": "nothing_signed_ahead",
    },
    "open_is_remembered": {"begin_epoch": "nothing_signed_ahead"},
    "left_views_stay_left": {"begin_epoch": "nothing_signed_ahead"},
    "nothing_signed_ahead": {"lose_disk": "signed_in_begun_epochs"},
    "silent_after_loss": {
        "begin_epoch": "old_ends_predate_loss",
        "rejoined": "old_ends_predate_loss earlier_epochs_have_ended end_extends_final",
    },
    "proposals_are_remembered": {
        "crash": "proposals_are_marked",
        "lose_disk": "signed_in_begun_epochs",
    },
    "one_proposal": {"propose": "proposals_are_remembered"},
    "votes_on_one_chain": {"vote": "head_covers_votes", "repeat_vote": "tail_was_voted_for"},
    "one_open": {"open_view": "open_is_remembered lock_is_proven"},
    "votes_wait_for_opening": {"vote repeat_vote": "lock_is_proven"},
    "votes_extend_opening": {
        "vote": "lock_is_proven tail_was_voted_for one_open",
        "repeat_vote": "tail_was_voted_for",
        "sync": "one_open votes_wait_for_opening",
    },
    "commits_have_locks": {"commit": "lock_is_proven"},
    "reports_cover_votes": {
        "vote repeat_vote": "reports_leave_views left_views_stay_left",
        "report": "head_covers_votes",
    },
    "reports_cover_commits": {"commit": "reports_leave_views left_views_stay_left", "report": "lock_covers_commits"},
    "later_views_extend_final": {
        "vote": "left_views_stay_left lock_is_proven tail_was_voted_for locks_extend_final",
        "repeat_vote": "tail_was_voted_for",
        "commit": "left_views_stay_left",
        "open_view": """reports_leave_views reports_cover_votes reports_cover_commits lock_is_proven
            commits_have_locks votes_on_one_chain votes_extend_opening certificates_have_locks locks_on_one_chain
            locks_extend_final locks_stay_in_epoch blocks_stay_in_epoch""",
    },
    "blocks_stay_in_epoch": {
        "vote": "lock_is_proven tail_was_voted_for locks_stay_in_epoch",
        "repeat_vote": "tail_was_voted_for",
        "open_view": "lock_is_proven certificates_have_locks locks_stay_in_epoch tails_stay_in_epoch",
        "begin_epoch": "signed_in_begun_epochs",
    },
    "tails_stay_in_epoch": {
        "report": "lock_is_proven tail_was_voted_for locks_stay_in_epoch blocks_stay_in_epoch",
        "begin_epoch": "signed_in_begun_epochs",
    },
    "earlier_epochs_have_ended": {"begin_epoch": "certificates_have_locks locks_stay_in_epoch"},
    "old_ends_predate_loss": {"begin_epoch lose_disk": "earlier_epochs_have_ended"},
}


def needs(action, clause):
    lists = [names for actions, names in PRESERVATION.get(clause, {}).items() if action in actions.split()]
    return " ".join([clause, ALWAYS, *lists]).split()
