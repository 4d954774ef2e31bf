#!/usr/bin/env python3
"""Checks the proof of the safety rules, and that it fails under each weakening. README.md says what is proved."""

import argparse
import functools
import graphlib
import os
import sys
import types
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import outline
import z3
from invariant import CLAUSES, LEMMAS, THEOREMS, closed
from replay import Refused, Run
from runs import a_long_life
from weakenings import WEAKENINGS
from world import AXIOMS, constants, subterms

# In the solver's own count of its work, which is the same on every machine. The hardest step takes a tenth of it.
WORK_LIMIT = 200_000_000
PROTOCOL = Path(__file__).with_name("protocol.py")


@functools.cache
def rules(weakening=None):
    """protocol.py as a module, with the edits of a weakening."""
    source = PROTOCOL.read_text()
    for old, new in WEAKENINGS[weakening].edits.items() if weakening else []:
        if source.count(old) != 1:
            sys.exit(f"{PROTOCOL.name} does not have `{old}` exactly once: bring weakenings.py up to date")
        source = source.replace(old, new)
    module = types.ModuleType("protocol")
    exec(compile(source, PROTOCOL, "exec"), vars(module))
    return module


@functools.cache
def steps(protocol):
    """Every step of the proof, by name. Each is a function that gives its hypotheses and its conclusion."""
    before = protocol.Shard()
    known = {}  # What may be assumed of the state before a step. A lemma joins only after its own step.

    @functools.cache
    def hypothesis(fact):
        formula = closed(fact(before))
        # Any other constant could be taken for an argument of an action, which would then be checked for one value.
        assert set(constants(formula)) <= {"first_epoch", "first_view", "genesis"}, f"{formula} has a free variable"
        return formula

    def assumed(known, names):
        return [hypothesis(fact) for name in names for fact in known[name]]

    def initiation(clause):
        return [], closed(clause(protocol.initial()))

    def consequence(known, claim):
        return assumed(known, outline.CONSEQUENCES[claim.__name__].split()), closed(claim(before))

    def consecution(action, name):
        after = protocol.after(action)
        hypotheses = assumed(known, outline.needs(action.__name__, name.split()[0]))
        return hypotheses + after.guards, closed(CLAUSES[name](after))

    found = {}
    for name, clause in CLAUSES.items():
        known.setdefault(name.split()[0], []).append(clause)
        found[f"initially {name}"] = functools.partial(initiation, clause)
    for claim in [*LEMMAS.values(), *THEOREMS]:
        found[f"{claim.__name__} follows"] = functools.partial(consequence, dict(known), claim)
        known[claim.__name__] = [claim]
    for action in protocol.ACTIONS:
        for name in CLAUSES:
            found[f"{action.__name__} keeps {name}"] = functools.partial(consecution, action, name)
    return found


def assert_decidable(formulas):
    """No sort may lead back to itself through functions, or through an `exists` under a `forall` (extended EPR)."""
    goal, sources = z3.Goal(), {}
    goal.add(formulas)
    for term in subterms(z3.Tactic("snf")(goal).as_expr()):
        if z3.is_app(term) and term.decl().kind() == z3.Z3_OP_UNINTERPRETED and not z3.is_bool(term):
            sources.setdefault(term.sort().name(), set()).update(it.sort().name() for it in term.children())
    graphlib.TopologicalSorter(sources).prepare()


def solve(protocol, step, seed):
    """Whether a step has a counterexample, and how much work it took to say."""
    hypotheses, conclusion = steps(protocol)[step]()
    if any(conclusion.eq(it) for it in hypotheses):
        return "untouched", 0
    query = z3.Solver()
    query.add(*AXIOMS, *hypotheses, z3.Not(conclusion))
    assert_decidable(query.assertions())
    # A context of its own, so that the work does not depend on what this process has solved before.
    solver = z3.SimpleSolver(ctx=z3.Context())
    solver.set(rlimit=WORK_LIMIT, random_seed=seed)
    solver.from_string(query.sexpr())
    return str(solver.check()), solver.statistics().get_key_value("rlimit count")


def play(protocol, attack):
    """The theorems that an attack breaks, or why it cannot be played."""
    run = Run(protocol)
    try:
        attack(run)
    except Refused as refusal:
        return [], str(refusal)
    return run.broken_theorems(), "it runs to its end"


def check_step(step, seed):
    return solve(rules(), step, seed)


def check_weakening(name, seed):
    """What is not as it should be."""
    weakening, faults = WEAKENINGS[name], []
    verdict, _ = solve(rules(name), weakening.fails, seed)
    if verdict != "sat":
        faults.append(f"`{weakening.fails}` should have a counterexample, but is {verdict}")
    broken, why = play(rules(name), weakening.attack)
    if weakening.breaks not in broken:
        faults.append(f"the attack does not break {weakening.breaks}: {why}")
    if play(rules(), weakening.attack)[0]:
        faults.append("the attack works on the real rules too")
    return faults


def check_not_vacuous():
    run = Run(rules())
    a_long_life(run)
    assert set(run.steps) == {action.__name__ for action in rules().ACTIONS}, "the run should take every action"
    assert not run.broken_theorems()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0, help="the solver's seed, to see how much its work varies")
    parser.add_argument("--verbose", action="store_true", help="list every step with its work")
    args = parser.parse_args()

    with ProcessPoolExecutor(min(len(os.sched_getaffinity(0)), 16)) as pool:
        proof = {step: pool.submit(check_step, step, args.seed) for step in steps(rules())}
        weakened = {name: pool.submit(check_weakening, name, args.seed) for name in WEAKENINGS}
        not_vacuous = pool.submit(check_not_vacuous)

    solved = {step: job.result() for step, job in proof.items() if job.result()[0] != "untouched"}
    failed = [step for step, (verdict, _) in solved.items() if verdict != "unsat"]
    for step in solved if args.verbose else failed:
        verdict, work = solved[step]
        print(f"{step:60}{dict(unsat='holds', sat='HAS A COUNTEREXAMPLE', unknown='IS UNDECIDED')[verdict]} {work:14,}")
    hardest = max(work for _, work in solved.values()) / WORK_LIMIT
    print(f"{len(solved) - len(failed)} of {len(solved)} steps hold. The hardest took {hardest:.0%} of the work limit.")

    not_vacuous.result()
    print("The real rules allow every action, and finality by both paths across views and epochs.")

    for name, job in weakened.items():
        print(f"{name:52}{'; '.join(job.result()) or f'fails the proof, and breaks {WEAKENINGS[name].breaks}'}")
    is_sound = not failed and not any(job.result() for job in weakened.values())
    print("Proved: " + ", ".join(theorem.__name__ for theorem in THEOREMS) if is_sound else "NOT PROVED")
    return 0 if is_sound else 1


if __name__ == "__main__":
    sys.exit(main())
