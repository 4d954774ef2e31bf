#!/usr/bin/env python3
"""Checks both proofs of the safety rules, and that they fail under each weakening. README.md says what is proved."""

import argparse
import functools
import graphlib
import os
import sys
import types
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Callable, NamedTuple

import invariant
import muster.invariant
import muster.outline
import muster.runs
import muster.weakenings
import outline
import replay
import runs
import weakenings
import z3
from world import constants, subterms

# In the solver's own count of its work, which is the same on every machine. The hardest step takes a tenth of it.
WORK_LIMIT = 200_000_000
HERE = Path(__file__).parent


class Proof(NamedTuple):
    protocol: Path
    invariant: types.ModuleType
    outline: types.ModuleType
    weakenings: dict
    run: type
    a_long_life: Callable
    small_world: list = []


PROOFS = {
    "agreement": Proof(HERE / "protocol.py", invariant, outline, weakenings.WEAKENINGS, replay.Run, runs.a_long_life),
    "muster": Proof(
        HERE / "muster" / "protocol.py",
        muster.invariant,
        muster.outline,
        muster.weakenings.WEAKENINGS,
        muster.runs.Run,
        muster.runs.a_long_life,
        muster.weakenings.SMALL_WORLD,
    ),
}


@functools.cache
def rules(weakening=None, proof="agreement"):
    """The proof's protocol.py as a module, with the edits of a weakening."""
    proof = PROOFS[proof]
    source = proof.protocol.read_text()
    for old, new in proof.weakenings[weakening].edits.items() if weakening else []:
        if source.count(old) != 1:
            sys.exit(f"{proof.protocol} does not have `{old}` exactly once: bring weakenings.py up to date")
        source = source.replace(old, new)
    module = types.ModuleType("protocol")
    exec(compile(source, proof.protocol, "exec"), vars(module))
    module.proof = proof
    return module


@functools.cache
def steps(protocol):
    """Every step of the proof, by name. Each is a function that gives its hypotheses and its conclusion."""
    before, claims, lists = protocol.Shard(), protocol.proof.invariant, protocol.proof.outline
    closed, after_action = claims.closed, functools.cache(protocol.after)
    known = {}  # What may be assumed of the state before a step. A lemma joins only after its own step.

    @functools.cache
    def hypothesis(fact):
        formula = closed(fact(before))
        # Any other constant could be taken for an argument of an action, which would then be checked for one value.
        assert set(constants(formula)) <= claims.FIXED, f"{formula} has a free variable"
        return formula

    def assumed(known, names):
        return [hypothesis(fact) for name in names for fact in known[name]]

    def initiation(clause):
        return [], closed(clause(protocol.initial()))

    def consequence(known, claim):
        return assumed(known, lists.CONSEQUENCES[claim.__name__].split()), closed(claim(before))

    def consecution(action, name):
        after = after_action(action)
        hypotheses = assumed(known, lists.needs(action.__name__, name.split()[0]))
        return hypotheses + after.guards, closed(claims.CLAUSES[name](after))

    found = {}
    for name, clause in claims.CLAUSES.items():
        known.setdefault(name.split()[0], []).append(clause)
        found[f"initially {name}"] = functools.partial(initiation, clause)
    for claim in [*claims.LEMMAS.values(), *claims.THEOREMS]:
        found[f"{claim.__name__} follows"] = functools.partial(consequence, dict(known), claim)
        known[claim.__name__] = [claim]
    for action in protocol.ACTIONS:
        for name in claims.CLAUSES:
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


def solve(protocol, step, seed, world=()):
    """Whether a step has a counterexample, and how much work it took to say."""
    hypotheses, conclusion = steps(protocol)[step]()
    if any(conclusion.eq(it) for it in hypotheses):
        return "untouched", 0
    query = z3.Solver()
    query.add(*protocol.proof.run.axioms, *world, *hypotheses, z3.Not(conclusion))
    assert_decidable(query.assertions())
    # A context of its own, so that the work does not depend on what this process has solved before.
    solver = z3.SimpleSolver(ctx=z3.Context())
    solver.set(rlimit=WORK_LIMIT, random_seed=seed)
    solver.from_string(query.sexpr())
    return str(solver.check()), solver.statistics().get_key_value("rlimit count")


def play(protocol, attack):
    """The theorems that an attack breaks, or why it cannot be played."""
    run = protocol.proof.run(protocol)
    try:
        attack(run)
    except replay.Refused as refusal:
        return [], str(refusal)
    return run.broken_theorems(), "it runs to its end"


def check_step(proof, step, seed):
    return solve(rules(proof=proof), step, seed)


def check_weakening(proof, name, seed):
    """What is not as it should be."""
    weakening, faults = PROOFS[proof].weakenings[name], []
    verdict, _ = solve(rules(name, proof), weakening.fails, seed, PROOFS[proof].small_world)
    if verdict != "sat":
        faults.append(f"`{weakening.fails}` should have a counterexample, but is {verdict}")
    broken, why = play(rules(name, proof), weakening.attack)
    if weakening.breaks not in broken:
        faults.append(f"the attack does not break {weakening.breaks}: {why}")
    if play(rules(proof=proof), weakening.attack)[0]:
        faults.append("the attack works on the real rules too")
    return faults


def check_not_vacuous(proof):
    protocol = rules(proof=proof)
    run = protocol.proof.run(protocol)
    protocol.proof.a_long_life(run)
    assert set(run.steps) == {action.__name__ for action in protocol.ACTIONS}, "the run should take every action"
    assert not run.broken_theorems()


def check(name, args):
    """Whether that proof holds, and fails under each of its weakenings."""
    proof = PROOFS[name]
    with ProcessPoolExecutor(min(len(os.sched_getaffinity(0)), 16)) as pool:
        jobs = {step: pool.submit(check_step, name, step, args.seed) for step in steps(rules(proof=name))}
        weakened = {it: pool.submit(check_weakening, name, it, args.seed) for it in proof.weakenings}
        not_vacuous = pool.submit(check_not_vacuous, name)

    solved = {step: job.result() for step, job in jobs.items() if job.result()[0] != "untouched"}
    failed = [step for step, (verdict, _) in solved.items() if verdict != "unsat"]
    for step in solved if args.verbose else failed:
        verdict, work = solved[step]
        print(f"{step:60}{dict(unsat='holds', sat='HAS A COUNTEREXAMPLE', unknown='IS UNDECIDED')[verdict]} {work:14,}")
    hardest = max(work for _, work in solved.values()) / WORK_LIMIT
    print(f"{len(solved) - len(failed)} of {len(solved)} steps hold. The hardest took {hardest:.0%} of the work limit.")

    not_vacuous.result()
    print("The real rules allow every action, and finality by both paths in first and later views.")

    for it, job in weakened.items():
        print(f"{it:52}{'; '.join(job.result()) or f'fails the proof, and breaks {proof.weakenings[it].breaks}'}")
    is_sound = not failed and not any(job.result() for job in weakened.values())
    theorems = ", ".join(theorem.__name__ for theorem in proof.invariant.THEOREMS)
    print(f"Proved of the {name}: {theorems}" if is_sound else f"THE {name.upper()} IS NOT PROVED", flush=True)
    return is_sound


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", choices=PROOFS, help="check one of the proofs")
    parser.add_argument("--seed", type=int, default=0, help="the solver's seed, to see how much its work varies")
    parser.add_argument("--verbose", action="store_true", help="list every step with its work")
    args = parser.parse_args()
    return 0 if all([check(name, args) for name in ([args.only] if args.only else PROOFS)]) else 1


if __name__ == "__main__":
    sys.exit(main())
