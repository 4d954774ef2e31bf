"""Plays a run of protocol.py step by step, by evaluating the very formulas that the solver is given.

Validators are letters, and one of them is replaced in each epoch. A block is named by its path from the genesis block
"": so "aa" and "ab" are rival children of "a". Each step is followed by a sync, unless it says `sync=False`.
"""

import functools
import itertools
import sys

import z3
from invariant import THEOREMS, closed
from world import AXIOMS, HONEST, SEATS, Block, Epoch, View, constants

sys.setrecursionlimit(10_000)  # A table is looked up through all the steps that have changed it.

COMMITTEES = ["ABCDE", "BCDEF", "CDEFG"]
DOMAINS = {
    "Bool": [False, True],
    "Validator": "ABCDEFG",
    "Epoch": range(len(COMMITTEES)),
    "View": range(3),
    "Block": ["", "a", "b", "ab", "bb", *["a" * height for height in range(2, 10)]],
}

OPERATORS = {
    z3.Z3_OP_TRUE: lambda _: "True",
    z3.Z3_OP_FALSE: lambda _: "False",
    z3.Z3_OP_AND: lambda parts: " and ".join(parts) or "True",
    z3.Z3_OP_OR: lambda parts: " or ".join(parts) or "False",
    z3.Z3_OP_NOT: lambda parts: "not {}".format(*parts),
    z3.Z3_OP_IMPLIES: lambda parts: "not {} or {}".format(*parts),
    z3.Z3_OP_ITE: lambda parts: "{1} if {0} else {2}".format(*parts),
    z3.Z3_OP_EQ: lambda parts: "{} == {}".format(*parts),
    z3.Z3_OP_DISTINCT: lambda parts: f"len({{{', '.join(parts)}}}) == {len(parts)}",
}


def python(term, bound=()):
    """The term as a Python expression, in which `meaning` gives each name its value or function."""
    if z3.is_var(term):
        return bound[-1 - z3.get_var_index(term)]
    if z3.is_quantifier(term):
        names = [f"x{len(bound) + i}" for i in range(term.num_vars())]
        loops = " ".join(f"for {name} in DOMAINS['{term.var_sort(i)}']" for i, name in enumerate(names))
        return f"{'all' if term.is_forall() else 'any'}({python(term.body(), (*bound, *names))} {loops})"
    parts = [python(child, bound) for child in term.children()]
    if term.decl().kind() != z3.Z3_OP_UNINTERPRETED:
        return f"({OPERATORS[term.decl().kind()](parts)})"
    return f"meaning['{term.decl().name()}']" + (f"({', '.join(parts)})" if parts else "")


def compiled(term, variables=0):
    """A function of `meaning`, and then of the term's free variables."""
    names = [f"x{i}" for i in reversed(range(variables))]
    return eval(f"lambda {', '.join(['meaning', *reversed(names)])}: {python(term, names)}")


class Step:
    """What an action requires, and what it changes."""

    def __init__(self, shard, guards):
        self.is_allowed = compiled(z3.And(guards))
        self.arguments = constants(z3.And(guards))
        self.changes = {}
        for table in shard.tables:
            if table.now is not table.declared:
                key = [z3.Var(i, table.declared.domain(i)) for i in range(table.declared.arity())]
                self.changes[table.declared.name()] = compiled(table(*key), len(key))

    def changed_tables(self, meaning):
        return {name: functools.cache(functools.partial(value, meaning)) for name, value in self.changes.items()}


class Refused(Exception):
    """The rules do not allow a step."""


class Run:
    axioms = AXIOMS

    def __init__(self, protocol, **more_meaning):
        self.protocol, self.steps, self.reports = protocol, {}, {}
        self.ends = {}  # The blocks that end an epoch, each with that epoch. Set it before the first step.
        self.meaning = {
            **{"first_epoch": 0, "first_view": 0, "genesis": ""},
            **{f"member{seat}": lambda epoch, seat=seat: COMMITTEES[epoch][seat] for seat in range(len(HONEST))},
            "earlier_epoch": lambda a, b: a < b,
            "earlier_view": lambda a, b: a < b,
            "follows": lambda a, b: a == b + 1,
            "extends": lambda a, b: a.startswith(b),
            "higher": lambda a, b: len(a) > len(b),
            "ends": lambda block, epoch: self.ends.get(block) == epoch,
            **more_meaning,
        }
        assert self.holds(z3.And(self.axioms)), "the axioms must be true of a real tree of blocks"
        self.meaning = self.meaning | Step(protocol.initial(), []).changed_tables(self.meaning)

    def holds(self, formula, **constants):
        return compiled(formula)(self.meaning | constants)

    def broken_theorems(self):
        shard = self.protocol.Shard()
        return [theorem.__name__ for theorem in THEOREMS if not self.holds(closed(theorem(shard)))]

    def finality(self, epoch, view, block):
        """By which path a block is final in a view, if by any."""
        shard, statement = self.protocol.Shard(), (z3.Const("e", Epoch), z3.Const("v", View), z3.Const("b", Block))
        paths = {"fast": shard.signed_by(SEATS, shard.sent.vote, *statement), "commit": shard.is_final(*statement)}
        return next((path for path in paths if self.holds(paths[path], e=epoch, v=view, b=block)), None)

    def state(self, validator, field):
        if field == "epoch":
            return next(epoch for epoch in DOMAINS["Epoch"] if self.meaning["memory.in_epoch"](validator, epoch))
        return self.meaning[f"memory.{field}"](validator)

    def do(self, action, validators, sync=True, **given):
        """Each of the validators takes the action. An argument that is not given is any that the rules allow."""
        if action not in self.steps:
            shard = self.protocol.after(getattr(self.protocol, action))
            self.steps[action] = Step(shard, shard.guards)
        step = self.steps[action]
        for validator in validators:
            known = self.meaning | given | {"us": validator}
            free = [name for name in step.arguments if name not in known]
            choices = itertools.product(*[DOMAINS[step.arguments[name]] for name in free])
            meaning = next(filter(step.is_allowed, (known | dict(zip(free, choice)) for choice in choices)), None)
            if meaning is None:
                raise Refused(f"{validator} may not {action} with {given}")
            self.meaning = self.meaning | step.changed_tables(meaning)
            if sync:
                self.do("sync", validator, sync=False)

    def vote(self, validators, *blocks, sync=True):
        for block in blocks:
            self.do("vote", validators, sync, block=block)

    def lock(self, validators, view, block, sync=True):
        self.do("take_lock", validators, sync, view=view, block=block, cannot_tell=False)

    def commit(self, validators, view, block, sync=True):
        """Takes the lock, and commits to it."""
        self.lock(validators, view, block, sync)
        self.do("commit", validators, sync)

    def finalize(self, validators, block):
        """Both rounds, in the view that the validators are in."""
        self.vote(validators, block)
        self.commit(validators, self.state(validators[0], "view"), block)

    def report(self, validators, view, sync=True):
        """Enters the view, and reports."""
        self.do("enter", validators, sync, view=view)
        self.do("report", validators, sync)
        for it in validators:
            self.reports[it] = {field: self.state(it, field) for field in ("lock_view", "lock", "head")}

    def open(self, validators, start, heard, byzantine_lock=None, sync=True):
        """The new-view message has the last reports of `heard`, and two Byzantine ones that back `start` if need be."""
        lock_view, lock = byzantine_lock or (0, self.state(validators[0], "origin"))
        committee, arguments = COMMITTEES[self.state(validators[0], "epoch")], {}
        for seat, member in itertools.zip_longest(range(SEATS), committee):
            is_used = member is None or member in heard
            report = (
                self.reports[member] if member and is_used else {"lock_view": lock_view, "lock": lock, "head": lock}
            )
            arguments |= {f"{field}{seat}": value for field, value in {**report, "is_used": is_used}.items()}
        self.do("open_view", validators, sync, start=start, **arguments)

    def change_view(self, validators, view, start, heard=None, byzantine_lock=None):
        """Reports, opens the view, and takes its first lock."""
        self.report(validators, view)
        self.open(validators, start, heard or validators, byzantine_lock)
        self.lock(validators, view, start)

    def begin_epoch(self, validators, epoch, origin):
        self.do("begin_epoch", validators, epoch=epoch, block=origin)

    def crash(self, validator):
        self.do("crash", validator)

    def lose_disk(self, validator):
        """It starts again on an empty one."""
        empty = dict(epoch=0, origin="", view=0, lock_view=0, lock="", head="", has_opened=False, stopped=False)
        self.do("lose_disk", validator, **empty)
