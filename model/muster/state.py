"""The seven seats, and what changes during a run. Blocks and views are those of ../world.py."""

from state import Table
from world import AXIOMS as WORLD
from world import FAULTS, FIRST_VIEW, GENESIS, SEATS, Block, Bool, Validator, View, at_least, earlier_view, extends
from z3 import Const, Distinct, ForAll, Function, If, Not, Or

ALL = [Const(f"seat{number}", Validator) for number in range(SEATS)]

# No rule looks at a seat's number, so we number the liars last. There may be fewer than two, and then more old disks.
lies = Function("lies", Validator, Bool)

_block = Const("b", Block)
AXIOMS = [
    *WORLD,
    Distinct(ALL),
    *[Not(lies(seat)) for seat in ALL[:-FAULTS]],
    ForAll(_block, extends(_block, GENESIS)),  # It stands for the epoch's origin, below which nothing is signed (S8).
]

# What a copy of a disk holds, and an answer to a muster: the view, the lock's view, the lock, and the end of the tail.
HELD = {"view": View, "lock_view": View, "lock": Block, "head": Block}
EMPTY = [FIRST_VIEW, FIRST_VIEW, GENESIS, GENESIS]

FIELDS = {
    # `VotingState`. A validator that is recovering, and has had its operator's word, is in doubt.
    **HELD,
    "has_opened": Bool,
    "opened": Block,
    "stopped": Bool,
    "in_doubt": Bool,
    # `Muster`.
    "is_calling": Bool,
    "has_fence": Bool,
    "fence": View,
    # History, which no validator stores.
    "is_old": Bool,  # Its disk was lost or put back, and no muster has cleared it since.
    "reached": View,  # The highest view that it has ever been in.
    "backed": Block,  # `Adoption::backed` of its last muster.
}

# Each begins with the validator that it belongs to.
RELATIONS = {
    "voted": [View, Block],
    "signed_open": [View, Block],
    "committed": [View, Block],
    "reported": [*HELD.values()],
    "suspected": [View],
    "copied": [*HELD.values()],
    # Of a muster, and then a peer. An answer is one that repeats the newest nonce. It may arrive at any time, or never.
    "knows_process": [Validator],
    "answered": [Validator, *HELD.values()],
    "said_lost": [Validator],
    # History: how things stood when the newest nonce was drawn.
    "remembered_at_call": [Validator],
    "final_at_call": [View, Block],
    "final_at_muster": [View, Block],  # The same, for the last muster that ended.
}


def is_seat(validator):
    return Or([validator == seat for seat in ALL])


def count(at_least_of, condition):
    return at_least(at_least_of, [condition(seat) for seat in ALL])


def not_later(view, other):
    return Not(earlier_view(other, view))


def later_of(view, other):
    return If(earlier_view(view, other), other, view)


class State:
    def __init__(self):
        sorts = {name: [sort] for name, sort in FIELDS.items()} | {name: [*it, Bool] for name, it in RELATIONS.items()}
        sorts["view_at_call"] = [Validator, View]
        vars(self).update({name: Table(f"state.{name}", Validator, *it) for name, it in sorts.items()})
        self.tables, self.guards = list(vars(self).values()), []

    def require(self, *conditions):
        self.guards += conditions

    def signed_by(self, quorum, signatures, *statement):
        """A liar signs everything."""
        return count(quorum, lambda seat: Or(lies(seat), signatures(seat, *statement)))


class Seat:
    """One validator's FIELDS, as plain ones."""

    def __init__(self, state, validator):
        self.id = validator
        vars(self).update({field: getattr(state, field)(validator) for field in FIELDS})
        self._found = dict(vars(self))

    @property
    def is_open(self):
        return self.lock_view == self.view

    @property
    def held(self):
        return [getattr(self, field) for field in HELD]

    def store(self, state):
        for field in FIELDS:
            if getattr(self, field) is not self._found[field]:
                getattr(state, field).update([self.id], getattr(self, field))
