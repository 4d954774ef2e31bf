"""What is fixed before a run begins: the blocks that could ever be made, the views, the epochs and their committees.

Every sort may be infinite. The proof knows nothing of them but AXIOMS.
"""

from z3 import And, BoolSort, Const, Consts, DeclareSort, Distinct, ForAll, Function, Implies, Not, Or
from z3 import Z3_OP_UNINTERPRETED, is_const

SEATS, FAULTS = 7, 2

Bool = BoolSort()
Epoch, View, Block = DeclareSort("Epoch"), DeclareSort("View"), DeclareSort("Block")
Validator = DeclareSort("Validator")  # An honest one. A Byzantine one needs no state, since it signs everything.

FIRST_EPOCH, FIRST_VIEW, GENESIS = Const("first_epoch", Epoch), Const("first_view", View), Const("genesis", Block)

earlier_epoch = Function("earlier_epoch", Epoch, Epoch, Bool)
earlier_view = Function("earlier_view", View, View, Bool)
follows = Function("follows", Epoch, Epoch, Bool)  # The first comes right after the second.
extends = Function("extends", Block, Block, Bool)  # The first is the second, or descends from it.
higher = Function("higher", Block, Block, Bool)  # The first has the greater height.
ends = Function("ends", Block, Epoch, Bool)  # The header is of that epoch, and names a successor committee.

# Each epoch's five honest members. No safety rule looks at a seat's number, so we number these first.
HONEST = [Function(f"member{seat}", Epoch, Validator) for seat in range(SEATS - FAULTS)]


def above(block, ancestor):
    return And(extends(block, ancestor), block != ancestor)


def on_one_chain(a, b):
    return Or(extends(a, b), extends(b, a))


def is_child(block, parent):
    x = Const("ancestor", Block)
    return And(above(block, parent), ForAll(x, Implies(above(block, x), extends(parent, x))))


def at_least(count, conditions):
    if count <= 0 or count > len(conditions):
        return count <= 0
    first, *rest = conditions
    return Or(And(first, at_least(count - 1, rest)), at_least(count, rest))


def subterms(formula):
    seen, stack = set(), [formula]
    while stack:
        term = stack.pop()
        if term.get_id() not in seen:
            seen.add(term.get_id())
            stack += term.children()
            yield term


def constants(formula):
    """The names that stand free in a formula, each with that of its sort."""
    leaves = [term for term in subterms(formula) if is_const(term)]
    return {str(term): str(term.sort()) for term in leaves if term.decl().kind() == Z3_OP_UNINTERPRETED}


def _total_order(earlier, first):
    x, y, z = Consts("x y z", first.sort())
    return [
        ForAll([x], And(Not(earlier(x, x)), Not(earlier(x, first)))),
        ForAll([x, y], Or(earlier(x, y), x == y, earlier(y, x))),
        ForAll([x, y, z], Implies(And(earlier(x, y), earlier(y, z)), earlier(x, z))),
    ]


def _axioms():
    a, b, c = Consts("a b c", Block)
    e, p, q = Consts("e p q", Epoch)
    return [
        *_total_order(earlier_view, FIRST_VIEW),
        *_total_order(earlier_epoch, FIRST_EPOCH),
        ForAll([e, p], Implies(follows(e, p), earlier_epoch(p, e))),
        ForAll([e, p, q], Implies(follows(e, p), Not(And(earlier_epoch(p, q), earlier_epoch(q, e))))),
        ForAll([e], Distinct([member(e) for member in HONEST])),
        # Blocks form a tree, because a hash names one block and a block has one parent.
        ForAll([a], extends(a, a)),
        ForAll([a, b, c], Implies(And(extends(a, b), extends(b, c)), extends(a, c))),
        ForAll([a, b, c], Implies(And(extends(a, b), extends(a, c)), on_one_chain(b, c))),
        ForAll([a, b], Implies(extends(a, b), And(Or(a == b, higher(a, b)), Not(higher(b, a))))),
    ]


AXIOMS = _axioms()
