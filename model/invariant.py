"""The theorems, and the inductive invariant from which they follow.

Each is a formula about a state `s`, and is claimed for all values of VARIABLES.
Only THEOREMS has to be believed. A mistake in the rest would make the proof fail.
"""

from types import SimpleNamespace

from protocol import has_opened_or_voted
from state import SIGNATURES, Voting
from world import FIRST_VIEW, Block, Epoch, Validator, View
from world import above, earlier_epoch, earlier_view, ends, extends, follows, higher, on_one_chain, subterms
from z3 import And, Const, Consts, Exists, ForAll, Implies, Not, Or

n = Const("n", Validator)
e, f = Consts("e f", Epoch)
v, w, lock_view = Consts("v w u", View)
a, b, lock, head = Consts("a b l h", Block)
VARIABLES = [n, e, f, v, w, lock_view, a, b, lock, head]
FIXED = {"first_epoch", "first_view", "genesis"}


def no_fork(s):
    """Any two final blocks are on one chain."""
    return Implies(And(s.is_final(e, v, a), s.is_final(f, w, b)), on_one_chain(a, b))


def no_equivocation(s):
    """The votes of an honest validator in one view are on one chain, so that no proof can get it evicted."""
    return Implies(And(s.sent.vote(n, e, v, a), s.sent.vote(n, e, v, b)), on_one_chain(a, b))


def no_rival_proposals(s):
    """Nor does it propose two blocks for one height of a view."""
    return proposes_once(s.sent)


def proposes_once(signed):
    return Implies(And(signed.propose(n, e, v, a), signed.propose(n, e, v, b)), Or(a == b, higher(a, b), higher(b, a)))


THEOREMS = [no_fork, no_equivocation, no_rival_proposals]

CLAUSES, LEMMAS = {}, {}


def lemma(formula):
    LEMMAS[formula.__name__] = formula


def clause(formula):
    CLAUSES[formula.__name__] = formula


def in_memory_and_on_disk(formula):
    """S7: it holds of the memory and all that is signed, and of the disk and all that has left."""
    CLAUSES[f"{formula.__name__} (memory)"] = lambda s: formula(s, s.memory, s.signed)
    CLAUSES[f"{formula.__name__} (disk)"] = lambda s: formula(s, s.disk, s.sent)


def of_voting_state(formula):
    """The same, for a validator that has not lost its disk in its present epoch."""

    def guarded(s, place, signed):
        is_intact = And(place.in_epoch(n, e), Not(s.begun_before_loss(n, e)))
        return Implies(is_intact, formula(s, Voting(place, n, e), signed))

    guarded.__name__ = formula.__name__
    in_memory_and_on_disk(guarded)


def each_kind(signed, epoch):
    covered = {"report": [lock_view, lock, head], "left": []}
    return [getattr(signed, kind)(n, epoch, v, *covered.get(kind, [b])) for kind in SIGNATURES]


# A validator's state accounts for all that it has signed.


@of_voting_state
def lock_is_proven(s, us, signed):
    is_origin = And(us.lock_view == FIRST_VIEW, us.lock == us.origin)
    is_proven = Or(is_origin, s.has_lock(e, us.lock_view, us.lock))
    return And(is_proven, us.origin == s.origin(e), Not(earlier_view(us.view, us.lock_view)))


@of_voting_state
def tail_was_voted_for(s, us, signed):
    in_tail = And(above(b, us.lock), extends(us.head, b))
    return And(extends(us.head, us.lock), Implies(in_tail, signed.vote(n, e, us.lock_view, b)))


@of_voting_state
def head_covers_votes(s, us, signed):
    """A vote of the lock's view is forgotten only for a lock that conflicts with it, which ends voting in that view."""
    is_outvoted = And(Not(on_one_chain(b, us.lock)), Or(us.stopped, Not(us.is_open)))
    is_covered = And(v == us.lock_view, Or(extends(us.head, b), is_outvoted))
    return Implies(signed.vote(n, e, v, b), Or(earlier_view(v, us.lock_view), is_covered))


@of_voting_state
def lock_covers_commits(s, us, signed):
    is_covered = And(v == us.lock_view, extends(us.lock, b))
    return Implies(signed.commit(n, e, v, b), Or(earlier_view(v, us.lock_view), is_covered))


@of_voting_state
def open_is_remembered(s, us, signed):
    is_remembered = And(v == us.view, us.has_opened, us.opened == b)
    return Implies(signed.open(n, e, v, b), Or(earlier_view(v, us.view), is_remembered))


@of_voting_state
def left_views_stay_left(s, us, signed):
    return Implies(signed.left(n, e, v), earlier_view(v, us.view))


@in_memory_and_on_disk
def reports_leave_views(s, place, signed):
    return Implies(And(signed.report(n, e, w, lock_view, lock, head), earlier_view(v, w)), signed.left(n, e, v))


@in_memory_and_on_disk
def in_one_epoch(s, place, signed):
    return Implies(place.in_epoch(n, e), And(s.begun(e), Implies(place.in_epoch(n, f), e == f)))


@in_memory_and_on_disk
def nothing_signed_ahead(s, place, signed):
    is_ahead = And(place.in_epoch(n, e), earlier_epoch(e, f), Not(s.begun_before_loss(n, f)))
    return Implies(is_ahead, Not(Or(each_kind(signed, f))))


@in_memory_and_on_disk
def silent_after_loss(s, place, signed):
    return Implies(And(place.in_epoch(n, e), s.begun_before_loss(n, e)), place.recovering(n))


@in_memory_and_on_disk
def proposals_are_marked(s, place, signed):
    return Implies(signed.propose(n, e, v, b), has_opened_or_voted(signed, n, e, v))


@clause
def proposals_are_remembered(s):
    is_known = Or(s.proposed(n, e, v, b), s.stepped_down(n, e, v), s.begun_before_loss(n, e))
    return Implies(s.signed.propose(n, e, v, b), is_known)


@clause
def one_proposal(s):
    return proposes_once(s.signed)


@clause
def sent_was_signed(s):
    return And([Implies(sent, signed) for sent, signed in zip(each_kind(s.sent, e), each_kind(s.signed, e))])


# Within a view, all certificates are on one chain.


@clause
def votes_on_one_chain(s):
    return Implies(And(s.signed.vote(n, e, v, a), s.signed.vote(n, e, v, b)), on_one_chain(a, b))


@clause
def one_open(s):
    return Implies(And(s.signed.open(n, e, v, a), s.signed.open(n, e, v, b)), And(a == b, v != FIRST_VIEW))


@clause
def votes_wait_for_opening(s):
    voter, voted, start = Const("voter", Validator), Const("voted", Block), Const("opening", Block)
    has_votes = Exists([voter, voted], s.signed.vote(voter, e, v, voted))
    return Implies(And(has_votes, v != FIRST_VIEW), Exists(start, s.has_opening(e, v, start)))


@clause
def votes_extend_opening(s):
    return Implies(And(s.signed.vote(n, e, v, b), s.has_opening(e, v, a)), extends(b, a))


@clause
def commits_have_locks(s):
    return Implies(s.signed.commit(n, e, v, b), s.has_lock(e, v, b))


# A later view builds on all that is final in an earlier one, or may still become so.


@clause
def reports_cover_votes(s):
    is_covered = And(v == lock_view, Or(extends(head, b), Not(on_one_chain(b, lock))))
    reported_since = And(s.signed.report(n, e, w, lock_view, lock, head), earlier_view(v, w))
    return Implies(And(s.signed.vote(n, e, v, b), reported_since), Or(earlier_view(v, lock_view), is_covered))


@clause
def reports_cover_commits(s):
    is_covered = And(v == lock_view, extends(lock, b))
    reported_since = And(s.signed.report(n, e, w, lock_view, lock, head), earlier_view(v, w))
    return Implies(And(s.signed.commit(n, e, v, b), reported_since), Or(earlier_view(v, lock_view), is_covered))


def may_become_final(s, *statement):
    """It would be final, if all who have not left its view signed for it."""

    def or_still_could(signed):
        return lambda n, e, v, b: Or(signed(n, e, v, b), Not(s.sent.left(n, e, v)))

    possible = SimpleNamespace(vote=or_still_could(s.signed.vote), commit=or_still_could(s.signed.commit))
    return s.is_final(*statement, signatures=possible)


@clause
def later_views_extend_final(s):
    """The heart of the proof."""
    is_supported = Or(s.signed.vote(n, e, w, b), s.signed.open(n, e, w, b))
    return Implies(And(is_supported, earlier_view(v, w), may_become_final(s, e, v, a)), extends(b, a))


# An epoch's blocks lie between its origin and its end, and the next epoch begins there.


def within_epoch(s, block):
    passes_an_end = And(extends(a, s.origin(e)), ends(a, e), above(block, a))
    return And(extends(block, s.origin(e)), Not(passes_an_end))


@clause
def blocks_stay_in_epoch(s):
    return Implies(Or(s.signed.vote(n, e, v, b), s.signed.open(n, e, v, b)), within_epoch(s, b))


@clause
def tails_stay_in_epoch(s):
    return Implies(s.signed.report(n, e, v, lock_view, lock, head), within_epoch(s, head))


@clause
def signed_in_begun_epochs(s):
    return Implies(Or(each_kind(s.signed, e)), s.begun(e))


@clause
def earlier_epochs_have_ended(s):
    has_ended = And(s.begun(e), s.is_final(e, s.end_view(e), s.end(e)), ends(s.end(e), e))
    leads_on = And(extends(s.origin(f), s.end(e)), Implies(follows(f, e), s.origin(f) == s.end(e)))
    return Implies(And(s.begun(f), earlier_epoch(e, f)), And(has_ended, leads_on))


@clause
def old_ends_predate_loss(s):
    """R3: so a block that became final after a loss ends no earlier epoch than the last one begun before it."""
    had_ended = And(s.begun_before_loss(n, e), s.final_before_loss(n, e, s.end_view(e), s.end(e)))
    return Implies(s.begun_before_loss(n, f), And(s.begun(f), Implies(earlier_epoch(e, f), had_ended)))


# Lemmas follow from the clauses in any one state. They cut the solver's work into small steps.


@lemma
def certificates_have_locks(s):
    return Implies(s.has_certificate(e, v, b), s.has_lock(e, v, b))


@lemma
def locks_on_one_chain(s):
    return Implies(And(s.has_lock(e, v, a), s.has_lock(e, v, b)), on_one_chain(a, b))


@lemma
def locks_extend_final(s):
    return Implies(And(s.has_lock(e, w, b), earlier_view(v, w), may_become_final(s, e, v, a)), extends(b, a))


@lemma
def locks_stay_in_epoch(s):
    return Implies(s.has_lock(e, v, b), And(s.begun(e), within_epoch(s, b)))


@lemma
def no_fork_in_epoch(s):
    return Implies(And(s.is_final(e, v, a), s.is_final(e, w, b)), on_one_chain(a, b))


@lemma
def end_extends_final(s):
    has_ended = And(s.is_final(e, w, b), ends(b, e))
    return Implies(And(s.is_final(e, v, a), has_ended), extends(b, a))


def closed(formula):
    """Quantifies over those of VARIABLES that the formula uses."""
    used = {term.get_id() for term in subterms(formula)}
    return ForAll([variable for variable in VARIABLES if variable.get_id() in used], formula)
