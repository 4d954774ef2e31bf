"""The rules of one epoch, with R4 to R8. S1 to S6 are as in ../protocol.py, which also shows that S7 makes each action
and its sync count as one step. So there is no difference here between a validator's memory and its disk.
"""

from muster.state import ALL, EMPTY, HELD, Seat, State, count, is_seat, later_of, lies, not_later
from protocol import in_tail, outranks
from world import FIRST_VIEW, GENESIS, SEATS, Block, Bool, Validator, View
from world import above, at_least, earlier_view, extends, is_child
from z3 import And, BoolVal, Const, ForAll, If, Implies, Not, Or

QUORUM = 5
BACKING = 3
MOST_FAULTS = 4

YES, NO = BoolVal(True), BoolVal(False)


class Shard(State):
    def has_opening(self, view, block):
        return self.signed_by(QUORUM, self.signed_open, view, block)

    def has_lock(self, view, block):
        """A final certificate can stand in for a lock, but there is none without one: `commits_have_locks`."""
        return Or(self.signed_by(QUORUM, self.voted, view, block), self.has_opening(view, block))

    def is_proven(self, view, block):
        return Or(And(view == FIRST_VIEW, block == GENESIS), self.has_lock(view, block))

    def is_final_by(self, is_fast, *statement):
        """S3."""
        by_commits = self.signed_by(QUORUM, self.committed, *statement)
        return If(is_fast, self.signed_by(SEATS, self.voted, *statement), by_commits)

    def is_final(self, *statement):
        return Or(self.is_final_by(YES, *statement), self.is_final_by(NO, *statement))

    def sign(self, signatures, us, *covered):
        self.require(Not(us.in_doubt))
        signatures.add(us.id, us.view, *covered)


def vote(shard, us, block: Block):
    """S1, and the repeated vote of L4."""
    is_new = And(Not(us.stopped), is_child(block, us.head))
    shard.require(us.is_open, Or(is_new, in_tail(us, block)))
    us.head = If(in_tail(us, block), us.head, block)
    shard.sign(shard.voted, us, block)


def take_lock(shard, us, view: View, block: Block, cannot_tell: Bool):
    """S2. A validator in doubt does this too."""
    shard.require(shard.has_lock(view, block), not_later(us.view, view), outranks(view, block, us.lock_view, us.lock))
    move_to(us, view)
    has_tail = And(us.is_open, us.head != us.lock)
    keeps_tail = And(has_tail, in_tail(us, block))
    us.stopped = Or(us.stopped, And(has_tail, Not(keeps_tail), Or(cannot_tell, Not(above(block, us.head)))))
    us.lock_view, us.lock, us.head = view, block, If(keeps_tail, us.head, block)


def commit(shard, us):
    """S2."""
    shard.require(us.is_open, us.lock != GENESIS)
    shard.sign(shard.committed, us, us.lock)


def suspect(shard, us):
    """L2: at any time, and in doubt too. It leaves only once its view is on disk."""
    shard.suspected.add(us.id, us.view)


def enter(shard, us, view: View, left: View, block: Block):
    """S4, on either kind of `ViewProof`. The fence rests on that."""
    between = Const("between", View)
    is_next = ForAll(between, Implies(earlier_view(between, view), not_later(between, left)))
    is_due = Or(And(is_next, shard.signed_by(QUORUM, shard.suspected, left)), shard.has_lock(view, block))
    shard.require(earlier_view(us.view, view), is_due)
    move_to(us, view)


def move_to(us, view):
    stays = us.view == view
    us.has_opened, us.stopped = And(stays, us.has_opened), And(stays, us.stopped)
    us.view, us.reached = view, later_of(us.reached, view)


def report(shard, us):
    """S4."""
    shard.require(Not(us.is_open))
    shard.sign(shard.reported, us, us.lock_view, us.lock, us.head)


class Word:
    """One seat's report, or its answer to a muster. Its lock and tail count only if it `is_used`."""

    def __init__(self, number):
        self.seat, self.is_used = ALL[number], Const(f"is_used{number}", Bool)
        self.held = [Const(f"{field}{number}", sort) for field, sort in HELD.items()]
        self.view, self.lock_view, self.lock, self.head = self.held


def walk(shard, words, counts, lock, end, backing):
    """What holds when a loop of start.rs ends. A liar may list any hashes, chain or not."""

    def is_backed(block, by_a_liar):
        def lists(it):
            return If(lies(it.seat), by_a_liar, And(counts(it), extends(lock, it.lock), extends(it.head, block)))

        return at_least(backing, [And(it.is_used, lists(it)) for it in words])

    further = Const("further", Block)
    shard.require(Or(end == lock, And(above(end, lock), is_backed(end, YES))))
    shard.require(ForAll(further, Implies(above(further, end), Not(is_backed(further, NO)))))


def open_view(shard, us, lock_view: View, lock: Block, start: Block):
    """S5, S6."""
    reports = [Word(number) for number in range(SEATS)]
    used = [it.is_used for it in reports]
    shard.require(at_least(QUORUM, used), Not(at_least(QUORUM + 1, used)))
    for it in reports:
        is_signed = Or(lies(it.seat), shard.reported(it.seat, us.view, it.lock_view, it.lock, it.head))
        shard.require(Implies(it.is_used, And(is_signed, Not(outranks(it.lock_view, it.lock, lock_view, lock)))))
    shard.require(shard.is_proven(lock_view, lock), earlier_view(lock_view, us.view))
    walk(shard, reports, lambda it: YES, lock, start, BACKING)
    shard.require(Not(us.is_open), Implies(us.has_opened, us.opened == start))
    us.has_opened, us.opened = YES, start
    shard.sign(shard.signed_open, us, start)


def copy_disk(shard, us):
    """Somebody keeps a copy, which may be put back at any time, and any number of times."""
    shard.copied.add(us.id, *us.held)


def restart(shard, us, is_reboot: Bool):
    """R5: a new process on the same disk. No answer to an earlier one repeats its nonces."""
    us.in_doubt = Or(us.in_doubt, is_reboot)
    us.is_calling = us.has_fence = NO
    knew = shard.knows_process.now
    shard.knows_process.update([], lambda asker, peer: And(knew(asker, peer), asker != us.id, peer != us.id))


def put_back(shard, us, view: View, lock_view: View, lock: Block, head: Block, has_opened: Bool, stopped: Bool):
    """R4: a reboot on any copy, or on an empty disk. The validator is in doubt, and knows no more than that."""
    held = [view, lock_view, lock, head]
    shard.require(Or(shard.copied(us.id, *held), And([it == empty for it, empty in zip(held, EMPTY)])))
    shard.require(Not(count(MOST_FAULTS + 1, lambda seat: Or(lies(seat), shard.is_old(seat), seat == us.id))))
    restart(shard, us, YES)
    us.view, us.lock_view, us.lock, us.head = held
    us.has_opened, us.opened, us.stopped, us.is_old = has_opened, Const("opened_block", Block), stopped, YES


def trust(shard, us):
    """`trust-disk`, said rightly. Otherwise the validator counts as a liar."""
    shard.require(Not(us.is_old))
    us.in_doubt = us.is_calling = us.has_fence = NO


def call(shard, us, one: Validator, other: Validator):
    """R6, `begin_again`: a new nonce. R8: it leaves out `one` and `other`. To leave out fewer, it names itself."""

    def is_left_out(seat):
        return And(seat != us.id, Or(seat == one, seat == other))

    def is_no_witness(seat):
        return Or(lies(seat), shard.is_old(seat), is_left_out(seat))

    is_within_r4 = Not(count(MOST_FAULTS + 1, is_no_witness))
    shard.require(us.in_doubt, Implies(count(1, is_left_out), is_within_r4))
    us.is_calling, us.has_fence = YES, NO
    shard.answered.update([us.id], NO)
    shard.said_lost.update([us.id], is_left_out)

    # The rest only records history.
    shard.remembered_at_call.update([us.id], lambda peer: Not(is_no_witness(peer)))
    shard.view_at_call.update([us.id], shard.reached)
    shard.final_at_call.update([us.id], shard.is_final)


def hear_process(shard, us, peer: Validator, still_runs: Bool):
    """R6 step 1: an answer names a process that is new to us."""
    shard.knows_process.update([us.id, peer], still_runs)
    call(shard, us, us.id, us.id)


def answer(shard, us, asker: Validator, is_lost: Bool):
    """`on_muster_call`. An answer by a process that the asker does not know can only lead to `hear_process`."""
    shard.require(shard.knows_process(asker, us.id), Implies(is_lost, us.is_old))
    shard.said_lost.update([asker, us.id], Or(shard.said_lost(asker, us.id), is_lost))
    shard.answered.add(asker, us.id, *us.held)


def hear_all(shard, us, suits):
    """`waits_for` is empty. We take any one of each peer's answers, and our own state."""
    words, is_heard = [Word(number) for number in range(SEATS)], []
    for it in words:
        is_ours = And(it.is_used, *[theirs == ours for theirs, ours in zip(it.held, us.held)])
        is_given = If(it.is_used, shard.answered(us.id, it.seat, *it.held), shard.said_lost(us.id, it.seat))
        is_true = If(it.seat == us.id, is_ours, Or(lies(it.seat), is_given))
        is_heard.append(And(is_true, Implies(it.is_used, suits(it.view))))
    shard.require(us.is_calling, And(is_heard))
    return words


def set_fence(shard, us):
    """R6 step 1."""
    hear_all(shard, us, lambda view: not_later(view, us.view))
    shard.require(Not(us.has_fence))
    us.has_fence, us.fence = YES, us.view


def adopt(shard, us, lock_view: View, lock: Block, backed: Block):
    """R6 steps 2 and 3: `choose_adoption` and `mustered`. The tip's certificate may be higher than all."""
    shard.require(us.has_fence, earlier_view(us.fence, us.view))
    answers = hear_all(shard, us, lambda view: earlier_view(us.fence, view))
    shard.require(shard.is_proven(lock_view, lock), not_later(lock_view, us.view))
    shard.require(*[Not(And(it.is_used, outranks(it.lock_view, it.lock, lock_view, lock))) for it in answers])

    def counts(it):
        return And(it.lock_view == lock_view, not_later(lock_view, us.fence))

    walk(shard, answers, counts, lock, backed, backing=BACKING)
    keeps_own = And(counts(us), extends(backed, us.lock), extends(us.head, backed))
    us.lock_view, us.lock, us.head = lock_view, lock, If(keeps_own, us.head, backed)
    us.in_doubt = us.is_calling = us.has_fence = NO

    # The rest only records history.
    us.is_old, us.backed = NO, backed
    shard.final_at_muster.update([us.id], lambda *statement: shard.final_at_call(us.id, *statement))


ACTIONS = [vote, take_lock, commit, suspect, enter, report, open_view]
ACTIONS += [copy_disk, restart, put_back, trust, call, hear_process, answer, set_fence, adopt]


def initial():
    """Nothing is signed, and nobody is in doubt. One who begins the epoch in doubt has a `restart` or a `put_back`."""
    shard = Shard()
    first = {Bool: NO, View: FIRST_VIEW, Block: GENESIS}
    for table in shard.tables:
        table.update([], first[table.declared.range()])
    return shard


def after(action):
    """The state after one action of an honest validator, from any state at all. Its `guards` say when it is allowed."""
    shard = Shard()
    us = Seat(shard, Const("us", Validator))
    shard.require(is_seat(us.id), Not(lies(us.id)))
    action(shard, us, *[Const(name, sort) for name, sort in action.__annotations__.items()])
    us.store(shard)
    return shard
