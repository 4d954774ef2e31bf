"""The theorems, and the inductive invariant from which they follow. Only THEOREMS has to be believed.

Some clauses speak of one block, B, which may become final in view V by the path that IS_FAST names. The proof knows
nothing else of these three, so it holds for all.
"""

from muster.state import ALL, Seat, count, is_seat, lies, not_later
from world import FIRST_VIEW, SEATS, Block, Bool, Validator, View
from world import above, earlier_view, extends, on_one_chain, subterms
from z3 import And, Const, Consts, Exists, ForAll, If, Implies, Not, Or

V, B, IS_FAST = Const("V", View), Const("B", Block), Const("is_fast", Bool)

n, m = Consts("n m", Validator)
v, w, lock_view = Consts("v w u", View)
a, b, lock, head = Consts("a b l h", Block)
VARIABLES = [n, m, v, w, lock_view, a, b, lock, head]
FIXED = {"first_view", "genesis", "V", "B", "is_fast", *map(str, ALL)}


def has_certificate(s):
    return s.is_final_by(IS_FAST, V, B)


def no_fork(s):
    """A final block is on one chain with every block that is final in the same view or a later one."""
    return Implies(And(has_certificate(s), s.is_final(w, b), not_later(V, w)), on_one_chain(B, b))


def no_equivocation(s):
    """The votes of an honest validator in one view are on one chain, whatever became of its disk."""
    return Implies(And(s.voted(n, v, a), s.voted(n, v, b)), on_one_chain(a, b))


def no_end_is_missed(s):
    """R6 step 4: a muster reaches all that was final at its call. So if the epoch had ended, it stops on that end."""
    return Implies(And(has_certificate(s), s.final_at_muster(n, V, B)), extends(s.backed(n), B))


THEOREMS = [no_fork, no_equivocation, no_end_is_missed]

CLAUSES, LEMMAS = {}, {}


def clause(formula):
    CLAUSES[formula.__name__] = formula


def lemma(formula):
    LEMMAS[formula.__name__] = formula


def of_all_that_is_held(formula):
    """It holds of a validator's state, and of every copy, answer and report that was made of it."""

    def everywhere(s):
        held = w, lock_view, lock, head
        made = [s.copied(n, *held), s.answered(m, n, *held), s.reported(n, *held)]
        return And(closed(formula(s, *Seat(s, n).held)), *[closed(Implies(it, formula(s, *held))) for it in made])

    everywhere.__name__ = formula.__name__
    return everywhere


def has_signed(s, view):
    return Or(s.voted(n, view, b), s.signed_open(n, view, b), s.committed(n, view, b))


def five_have_reached(s, view):
    return count(5, lambda seat: Or(lies(seat), not_later(view, s.reached(seat))))


# Nobody gets far ahead of the others.


@clause
def few_faults(s):
    return Not(count(5, lambda seat: Or(lies(seat), s.is_old(seat))))


@clause
def flags_agree(s):
    us = Seat(s, n)
    is_honest = And(is_seat(n), Not(lies(n)))
    implied = [(Or(us.is_old, us.is_calling), us.in_doubt), (us.has_fence, us.is_calling), (us.in_doubt, is_honest)]
    return And([Implies(*pair) for pair in implied])


@clause
@of_all_that_is_held
def views_are_ordered(s, view, lock_view, lock, head):
    return And(not_later(lock_view, view), not_later(view, s.reached(n)), extends(head, lock))


@clause
def only_old_disks_go_back(s):
    """With `views_are_ordered`: a validator that is cleared is in the highest view that it has ever been in."""
    return Or(s.is_old(n), s.view(n) == s.reached(n))


@clause
def signed_where_reached(s):
    return Implies(Or(has_signed(s, v), s.suspected(n, v)), not_later(v, s.reached(n)))


@clause
def five_were_there(s):
    """To sign a ballot takes five who have reached its view. To be in a view takes five who have reached the last."""
    return Implies(Or(has_signed(s, v), earlier_view(v, s.reached(n))), five_have_reached(s, v))


# The fence.


@clause
def three_remember(s):
    """Those who remembered at the call still do, for as long as their answers count."""
    remembers = And(s.is_calling(n), s.remembered_at_call(n, m))
    still = Implies(Or(s.knows_process(n, m), n == m), Not(s.is_old(m)))
    return And(
        Implies(s.is_calling(n), count(3, lambda seat: s.remembered_at_call(n, seat))),
        Implies(remembers, And(Not(lies(m)), still, Not(s.said_lost(n, m)))),
    )


@clause
def fence_is_above_the_call(s):
    then = s.view_at_call(n, m)
    bounds = [not_later(then, s.reached(m)), Implies(s.has_fence(n), not_later(then, s.fence(n)))]
    bounds.append(Implies(s.answered(n, m, w, lock_view, lock, head), not_later(then, w)))
    return Implies(And(s.is_calling(n), is_seat(m), s.remembered_at_call(n, m)), And(bounds))


@clause
def call_is_above_the_past(s):
    """One who remembers had reached every view in which we have signed, or that we have left and may be in again."""
    is_forgotten = And(earlier_view(v, s.reached(n)), s.view(n) != s.reached(n))
    was_reached = count(1, lambda seat: And(s.remembered_at_call(n, seat), not_later(v, s.view_at_call(n, seat))))
    is_past = Or(has_signed(s, v), is_forgotten, s.final_at_call(n, v, b))
    return Implies(And(s.is_calling(n), is_past), was_reached)


# Within a view, all certificates are on one chain.


@clause
@of_all_that_is_held
def lock_is_proven(s, view, lock_view, lock, head):
    return s.is_proven(lock_view, lock)


@clause
def votes_are_remembered(s):
    us = Seat(s, n)
    is_covered = And(us.is_open, Or(us.stopped, extends(us.head, b)))
    return Implies(And(Not(us.is_old), s.voted(n, us.view, b)), is_covered)


@clause
def open_tail_was_voted_for(s):
    us = Seat(s, n)
    return Implies(And(Not(us.is_old), us.is_open, above(b, us.lock), extends(us.head, b)), s.voted(n, us.view, b))


@clause
def open_is_remembered(s):
    us = Seat(s, n)
    return Implies(And(Not(us.is_old), s.signed_open(n, us.view, b)), And(us.has_opened, us.opened == b))


@clause
def votes_on_one_chain(s):
    return no_equivocation(s)


@clause
def one_open(s):
    return Implies(And(s.signed_open(n, v, a), s.signed_open(n, v, b)), And(a == b, v != FIRST_VIEW))


@clause
def votes_wait_for_opening(s):
    voter, voted, start = Const("voter", Validator), Const("voted", Block), Const("opening", Block)
    has_votes = Exists([voter, voted], s.voted(voter, v, voted))
    return Implies(And(has_votes, v != FIRST_VIEW), Exists(start, s.has_opening(v, start)))


@clause
def votes_extend_opening(s):
    return Implies(And(s.voted(n, v, b), s.has_opening(v, a)), extends(b, a))


@clause
def commits_have_locks(s):
    return Implies(s.committed(n, v, b), s.has_lock(v, b))


# A later view builds on B, if B is final in V or may still become so.


def signed_for_it(s, seat):
    return If(IS_FAST, s.voted(seat, V, B), s.committed(seat, V, B))


def may_become_final(s):
    """It would be, if all who have never left V signed for it. Once this is false, it stays so."""

    def could(seat):
        return Or(lies(seat), signed_for_it(s, seat), not_later(s.reached(seat), V))

    other = Const("other", Block)
    is_signed = Or(count(1, lambda seat: And(Not(lies(seat)), s.voted(seat, V, other))), s.has_opening(V, other))
    has_no_rival = ForAll(other, Implies(is_signed, on_one_chain(other, B)))
    return If(IS_FAST, And(count(SEATS, could), has_no_rival), count(5, could))


def while_it_may_become_final(formula):
    def guarded(s):
        return Implies(may_become_final(s), closed(formula(s)))

    guarded.__name__ = formula.__name__
    return guarded


def covers(lock_view, lock, head):
    return Or(earlier_view(V, lock_view), And(lock_view == V, extends(If(IS_FAST, head, lock), B)))


@clause
@while_it_may_become_final
@of_all_that_is_held
def no_rival_is_listed(s, view, lock_view, lock, head):
    return Implies(And(IS_FAST, lock_view == V), on_one_chain(head, B))


@clause
@while_it_may_become_final
def signers_cover_it(s):
    """What a muster is for."""
    us = Seat(s, n)
    return Implies(And(signed_for_it(s, n), Not(us.is_old)), covers(us.lock_view, us.lock, us.head))


@clause
@while_it_may_become_final
def their_reports_cover_it(s):
    is_later = And(s.reported(n, w, lock_view, lock, head), earlier_view(V, w))
    return Implies(And(signed_for_it(s, n), is_later), covers(lock_view, lock, head))


@clause
@while_it_may_become_final
def their_answers_cover_it(s):
    is_later = And(s.answered(m, n, w, lock_view, lock, head), earlier_view(V, w))
    counts = And(s.is_calling(m), s.remembered_at_call(m, n))
    return Implies(And(signed_for_it(s, n), is_later, counts), covers(lock_view, lock, head))


@clause
@while_it_may_become_final
def later_views_extend_it(s):
    is_supported = Or(s.voted(n, w, b), s.signed_open(n, w, b))
    return Implies(And(is_supported, earlier_view(V, w)), extends(b, B))


@clause
@while_it_may_become_final
def musters_reach_it(s):
    return Implies(s.final_at_muster(n, V, B), extends(s.backed(n), B))


# Lemmas follow from the clauses in any one state.


@lemma
def one_opening(s):
    return Implies(And(s.has_opening(v, a), s.has_opening(v, b)), And(a == b, v != FIRST_VIEW))


@lemma
def locks_on_one_chain(s):
    return Implies(And(s.is_proven(v, a), s.is_proven(v, b)), on_one_chain(a, b))


@lemma
@while_it_may_become_final
def locks_extend_it(s):
    return Implies(And(s.is_proven(w, b), earlier_view(V, w)), extends(b, B))


@lemma
@while_it_may_become_final
def no_rival_is_locked(s):
    return Implies(And(IS_FAST, s.is_proven(V, b)), on_one_chain(b, B))


@lemma
def locks_of_its_view_on_one_chain(s):
    return Implies(And(s.is_proven(V, a), s.is_proven(V, b)), on_one_chain(a, b))


@lemma
def fence_is_above_it(s):
    return Implies(And(s.has_fence(n), Or(signed_for_it(s, n), s.final_at_call(n, V, B))), not_later(V, s.fence(n)))


@lemma
def locks_were_reached(s):
    return Implies(Or(s.is_proven(v, b), s.is_final(v, b)), five_have_reached(s, v))


@lemma
def final_may_become_final(s):
    return Implies(has_certificate(s), may_become_final(s))


def closed(formula):
    """Quantifies over those of VARIABLES that the formula uses."""
    used = {term.get_id() for term in subterms(formula)}
    variables = [variable for variable in VARIABLES if variable.get_id() in used]
    return ForAll(variables, formula) if variables else formula
