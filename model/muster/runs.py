"""Runs from the initial state: one that the real rules must allow, and the attacks that they must stop.

The seats are A to G. F and G lie, unless a run says otherwise. ../replay.py has the rest of the notation.
"""

import replay
from muster.invariant import IS_FAST, THEOREMS, B, V, closed
from muster.state import ALL, AXIOMS, HELD
from z3 import ForAll

SEATS, NOTHING = "ABCDEFG", dict(view=0, lock_view=0, lock="", head="")


class Run(replay.Run):
    axioms = AXIOMS

    def __init__(self, protocol):
        self.liars, self.left_out, self.answers = "FG", "", {}
        super().__init__(protocol, lies=lambda seat: seat in self.liars, **dict(zip(map(str, ALL), SEATS)))

    @property
    def honest(self):
        return [seat for seat in SEATS if seat not in self.liars]

    def broken_theorems(self):
        shard = self.protocol.Shard()
        return [it.__name__ for it in THEOREMS if not self.holds(ForAll([V, B, IS_FAST], closed(it(shard))))]

    def is_final(self, view, block, is_fast):
        return self.holds(self.protocol.Shard().is_final_by(IS_FAST, V, B), V=view, B=block, is_fast=is_fast)

    def state(self, validator, field):
        return self.meaning[f"state.{field}"](validator)

    def held(self, validator):
        return {field: self.state(validator, field) for field in HELD}

    def do(self, action, validators, sync=False, **given):
        super().do(action, validators, False, **given)

    def words(self, us, heard):
        """The reports or answers in `heard`, and the liars'. Those list whatever is needed."""
        words = {liar: NOTHING | {"view": self.state(us, "view")} for liar in self.liars} | heard
        return {
            f"{field}{number}": value
            for number, seat in enumerate(SEATS)
            for field, value in (words.get(seat, NOTHING) | {"is_used": seat in words}).items()
        }

    def enter(self, validators, view):
        """Those that are behind suspect the view before, and enter."""
        behind = [it for it in validators if self.state(it, "view") < view]
        self.do("suspect", behind)
        self.do("enter", behind, view=view, left=view - 1, block="")

    def report(self, validators, view):
        self.enter(validators, view)
        self.do("report", validators)
        self.reports |= {it: self.held(it) for it in validators}

    def open(self, validators, start, heard):
        reports = {it: self.reports[it] for it in heard}
        lock_view, lock = max(((it["lock_view"], it["lock"]) for it in reports.values()), key=rank)
        words = self.words(validators[0], reports)
        self.do("open_view", validators, start=start, lock_view=lock_view, lock=lock, **words)

    def change_view(self, validators, view, start, heard=None):
        self.report(validators, view)
        self.open(validators, start, heard or validators)
        self.lock(validators, view, start)

    def put_back(self, validators, copy=NOTHING):
        self.do("put_back", validators, **copy, has_opened=False, opened_block="", stopped=False)

    def call(self, askers):
        for us in askers:
            for peer in self.honest:
                self.do("hear_process", us, peer=peer, still_runs=True)
            one, other = self.left_out.ljust(2, us)
            self.do("call", us, one=one, other=other)

    def ask(self, us, peers=None):
        for peer in peers or [it for it in self.honest if it not in self.left_out]:
            self.do("answer", peer, asker=us, is_lost=False)
            self.answers.setdefault(us, {})[peer] = self.held(peer)

    def heard_by(self, us):
        return self.answers[us] | {us: self.held(us)}

    def set_fence(self, us):
        self.do("set_fence", us, **self.words(us, self.heard_by(us)))

    def adopt(self, us, backed, lock=None):
        heard = self.heard_by(us)
        lock_view, lock = lock or max(((it["lock_view"], it["lock"]) for it in heard.values()), key=rank)
        self.do("adopt", us, backed=backed, lock_view=lock_view, lock=lock, **self.words(us, heard))

    def begin_muster(self, askers, peers=None):
        self.call(askers)
        for us in askers:
            self.ask(us, peers)
            self.set_fence(us)

    def muster(self, askers, view, backed, lock=None, peers=None):
        """A whole one, which ends with everybody in that view."""
        self.begin_muster(askers, peers)
        self.enter(self.honest, view)
        for us in askers:
            self.ask(us, peers)
            self.adopt(us, backed, lock)


def rank(lock):
    return lock[0], len(lock[1])


def a_long_life(run):
    """Every action. Nobody lies, and first four disks are put back, and then three that leave a peer out."""
    run.liars, empty = "", run.held("A")
    run.do("copy_disk", "A")
    run.vote(SEATS, "a")
    run.put_back("ABCD", empty)
    run.do("restart", "EFG", is_reboot=True)
    run.do("trust", "E")
    run.muster("ABCDFG", 1, "a")
    run.change_view(SEATS, 1, "a", heard="ABCDE")
    run.finalize("CDEFG", "aa")
    run.put_back("EFG")
    run.enter("EFG", 1)
    run.left_out, run.answers = "A", {}
    run.muster("EFG", 2, "aa")
    run.change_view(SEATS, 2, "aa", heard="ABEFG")
    run.vote(SEATS, "aaa")
    assert run.is_final(0, "a", True) and run.is_final(1, "aa", False) and run.is_final(2, "aaa", True)


def start_over(run, view=1):
    """The end of many attacks: A, D and E start a view from the origin, and make "b" final."""
    run.change_view("ADE", view, "")
    run.finalize("ADE", "b")


def back_a_rival(run, view):
    """The end of others: A lists "b", and so do the liars."""
    run.change_view("ADE", view, "b")
    run.do("commit", "ADE")


def sign_in_doubt(run):
    run.finalize("ABC", "a")
    run.put_back("A")
    start_over(run)


def trust_an_old_disk(run):
    run.finalize("ABC", "a")
    run.put_back("A")
    run.do("trust", "A")
    start_over(run)


def forget_thrice(run):
    run.finalize("ABC", "a")
    run.put_back("ABC")
    run.muster("A", 1, "")
    start_over(run)


def miss_the_one_who_remembers(run):
    run.finalize("ABC", "a")
    run.put_back("AB")
    run.muster("A", 1, "", peers="BDE")
    start_over(run)


def leave_out_the_one_who_remembers(run):
    run.finalize("ABC", "a")
    run.put_back("AB")
    run.left_out = "C"
    run.muster("A", 1, "")
    start_over(run)


def pass_for_lost(run):
    run.finalize("ABC", "a")
    run.put_back("A")
    run.do("restart", "BC", is_reboot=True)
    run.call("A")
    run.do("answer", "BC", asker="A", is_lost=True)
    run.ask("A", "DE")
    run.set_fence("A")
    run.enter("ADE", 1)
    run.ask("A", "DE")
    run.adopt("A", "")
    start_over(run)


def replay_the_last_muster(run):
    run.do("restart", "A", is_reboot=True)
    run.begin_muster("A")
    first = dict(run.answers["A"])
    run.enter("ABCDE", 1)
    run.ask("A")
    run.adopt("A", "")
    second = run.answers["A"]
    run.change_view("ABC", 1, "")
    run.finalize("ABC", "a")
    run.put_back("A")
    run.call("A")
    run.answers["A"] = first
    run.set_fence("A")
    run.enter("A", 1)
    run.answers["A"] = second
    run.adopt("A", "")
    start_over(run, 2)


def muster_slowly(run):
    """muster-1. At no moment are more than two disks old."""
    run.vote("ABCDE", "a")
    run.put_back("AB")
    run.begin_muster("AB")
    run.enter("ABCDE", 1)
    run.ask("A", "B")
    run.ask("B")
    run.adopt("B", "a")
    run.put_back("C")
    run.enter("C", 1)
    run.ask("A", "CDE")
    run.adopt("A", "")
    start_over(run)


def fence_below_a_vote(run):
    run.change_view("ABCDE", 1, "", heard="ABC")
    run.vote("ABC", "a")
    run.put_back("A")
    run.muster("A", 1, "")
    run.vote("ADE", "b", "bb")
    run.commit("ABC", 1, "a")
    run.commit("CDE", 1, "bb")


def report_far_ahead(run):
    """Nobody else has been near the view that A and B report for, so their fences are below it."""
    run.enter("AB", 1)
    run.report("AB", 2)
    ahead = dict(run.reports)
    run.put_back("AB")
    run.muster("AB", 1, "")
    run.change_view("ABC", 1, "")
    run.finalize("ABC", "a")
    run.report("CDE", 2)
    run.reports |= ahead
    run.open("CDE", "", heard="ABD")
    run.lock("CDE", 2, "")
    run.finalize("CDE", "b")


def commit_after_answering(run):
    run.vote("ABC", "a")
    run.commit("A", 0, "a")
    run.put_back("A")
    run.begin_muster("A")
    run.enter("ADE", 1)
    run.adopt("A", "")
    run.commit("BC", 0, "a")
    start_over(run)


def vote_again_at_the_fence(run):
    run.vote("A", "a")
    run.put_back("A")
    run.begin_muster("A")
    run.enter("BCDE", 1)
    run.ask("A")
    run.do("adopt", "A", backed="", lock_view=0, lock="", **run.words("B", run.heard_by("A")))
    run.vote("A", "b")


def keep_a_low_lock(run):
    run.finalize("ABC", "a")
    run.put_back("A")
    run.muster("A", 1, "", lock=(0, ""))
    start_over(run)


def drop_three_tails(run):
    run.vote("ABCDE", "a")
    run.put_back("AB")
    run.muster("A", 1, "")
    start_over(run)


def adopt_from_liars(run):
    run.vote("ABCDE", "a")
    run.put_back("A")
    run.muster("A", 1, "b")
    back_a_rival(run, 1)


def adopt_from_an_earlier_view(run):
    run.vote("A", "b")
    run.do("copy_disk", "A")
    copy = run.held("A")
    run.change_view("ABCDE", 1, "", heard="BCD")
    run.vote("ABCDE", "a")
    run.put_back("A", copy)
    run.enter("A", 1)
    run.muster("A", 2, "b")
    back_a_rival(run, 2)


def end_in_the_tail(run):
    run.vote("ABCDE", "a")
    run.put_back("A")
    run.muster("A", 1, "a")
