"""The rules of docs/protocol.md as actions. Most model the function of that name in consensus/src/voting.rs.

A run is any sequence of actions, by any validators, with any arguments that pass `require`. So the network may drop,
delay and repeat anything, and every leader may be Byzantine. `us` is the acting validator's voting state, in memory.
"""

from state import State, Voting, overwrite
from world import FAULTS, FIRST_EPOCH, FIRST_VIEW, GENESIS, HONEST, SEATS, Block, Bool, Epoch, Validator, View
from world import above, at_least, earlier_epoch, earlier_view, ends, extends, follows, higher, is_child
from z3 import And, BoolVal, Const, Exists, ForAll, If, Implies, Not, Or

FAST_QUORUM = 7
LOCK_QUORUM = 5
COMMIT_QUORUM = 5
REPORTS = 5
BACKING = 3


class Shard(State):
    """The state, and the certificates that anyone could assemble in it: protocol/src/certificate.rs."""

    def signed_by(self, quorum, signatures, epoch, view, block):
        """The Byzantine seats sign everything, so only the honest ones need counting."""
        honest = [signatures(member(epoch), epoch, view, block) for member in HONEST]
        return at_least(quorum - FAULTS, honest)

    def has_lock(self, *statement):
        """A statement is an epoch, a view and a block."""
        by_votes = self.signed_by(LOCK_QUORUM, self.sent.vote, *statement)
        return Or(by_votes, self.has_opening(*statement))

    def has_opening(self, *statement):
        return self.signed_by(LOCK_QUORUM, self.sent.open, *statement)

    def is_final(self, *statement, signatures=None):
        """S3."""
        signatures = signatures or self.sent
        fast = self.signed_by(FAST_QUORUM, signatures.vote, *statement)
        return Or(fast, self.signed_by(COMMIT_QUORUM, signatures.commit, *statement))

    def has_certificate(self, *statement):
        """A final certificate can stand in for a lock."""
        return Or(self.has_lock(*statement), self.is_final(*statement))

    def sign(self, kind, us, *covered):
        """S7: the signature stays in the process until the next `sync`."""
        self.require(Not(us.recovering))
        getattr(self.signed, kind).add(us.id, us.epoch, us.view, *covered)

    def require(self, *conditions):
        self.guards += conditions


def outranks(view, block, other_view, other_block):
    """S2: locks rank by view, then by height."""
    return Or(earlier_view(other_view, view), And(view == other_view, higher(block, other_block)))


def in_tail(us, block):
    return And(above(block, us.lock), extends(us.head, block))


def has_opened_or_voted(signatures, validator, epoch, view):
    """What the marks say."""
    block = Const("marked", Block)
    statement = validator, epoch, view, block
    return Exists(block, Or(signatures.vote(*statement), signatures.open(*statement)))


def propose(shard, us, block: Block):
    """L2, R2, in replica/lead.rs. Anyone may lead. A leader that has the view's lock votes in the same write."""
    earlier = Const("earlier", Block)
    shard.require(has_opened_or_voted(shard.signed, us.id, us.epoch, us.view))
    shard.require(Not(shard.stepped_down(us.id, us.epoch, us.view)))
    shard.require(ForAll(earlier, Implies(shard.proposed(us.id, us.epoch, us.view, earlier), higher(block, earlier))))
    shard.proposed.add(us.id, us.epoch, us.view, block)
    shard.sign("propose", us, block)


def vote(shard, us, block: Block):
    """S1. The tail may be of any length."""
    shard.require(us.is_open, Not(us.stopped), is_child(block, us.head))
    shard.require(Not(ends(us.head, us.epoch)))  # S8, in `parent_time` of validator/src/storage/block_tree.rs.
    us.head = block
    shard.sign("vote", us, block)


def repeat_vote(shard, us, block: Block):
    """L4."""
    shard.require(us.is_open, in_tail(us, block))
    shard.sign("vote", us, block)


def take_lock(shard, us, epoch: Epoch, view: View, block: Block, cannot_tell: Bool):
    """S2. `cannot_tell` is an `ancestor` that has no answer."""
    shard.require(shard.has_certificate(epoch, view, block), epoch == us.epoch)
    shard.require(Not(earlier_view(view, us.view)))
    shard.require(outranks(view, block, us.lock_view, us.lock))
    move_to(us, view)
    has_tail = And(us.is_open, us.head != us.lock)
    keeps_tail = And(has_tail, in_tail(us, block))
    conflicts = And(has_tail, Not(keeps_tail), Or(cannot_tell, Not(above(block, us.head))))
    us.stopped = Or(us.stopped, conflicts)
    us.head = If(keeps_tail, us.head, block)
    us.lock_view, us.lock = view, block


def commit(shard, us):
    """S2."""
    shard.require(us.is_open, us.lock != us.origin)
    shard.sign("commit", us, us.lock)


def enter(shard, us, view: View):
    """S4. It needs no proof here: a validator may leave its view at any time."""
    shard.require(earlier_view(us.view, view))
    move_to(us, view)


def move_to(us, view):
    """The body of `enter`, which does nothing unless the view is a later one."""
    stays = Not(earlier_view(us.view, view))
    us.view, us.has_opened, us.stopped = If(stays, us.view, view), And(stays, us.has_opened), And(stays, us.stopped)


def report(shard, us):
    """S4."""
    shard.require(Not(us.is_open))
    shard.sign("report", us, us.lock_view, us.lock, us.head)

    # The rest only records history.
    left = shard.signed.left.now
    shard.signed.left.update([us.id, us.epoch], lambda v: Or(left(us.id, us.epoch, v), earlier_view(v, us.view)))


def open_view(shard, us, start: Block):
    """S6: `open`."""
    choose_start(shard, us, verify_new_view(shard, us), start)
    shard.require(Not(us.is_open))
    shard.require(Implies(us.has_opened, us.opened == start))
    us.has_opened, us.opened = BoolVal(True), start
    shard.sign("open", us, start)


class Report:
    """What a new-view message holds for one seat, if it `is_used`."""

    def __init__(self, seat):
        self.is_used, self.lock_view = Const(f"is_used{seat}", Bool), Const(f"lock_view{seat}", View)
        self.lock, self.head = Const(f"lock{seat}", Block), Const(f"head{seat}", Block)


def verify_new_view(shard, us):
    """S5, in replica/view_change.rs and `Report::checks`: any message that passes. The honest seats come first."""
    reports = [Report(seat) for seat in range(SEATS)]
    used = [it.is_used for it in reports]
    shard.require(at_least(REPORTS, used), Not(at_least(REPORTS + 1, used)))
    for it in reports:
        is_origin = And(it.lock_view == FIRST_VIEW, it.lock == us.origin)  # S8
        is_proven = Or(is_origin, shard.has_certificate(us.epoch, it.lock_view, it.lock))
        shard.require(Implies(it.is_used, And(is_proven, earlier_view(it.lock_view, us.view))))
    for member, it in zip(HONEST, reports):
        is_signed = shard.sent.report(member(us.epoch), us.epoch, us.view, it.lock_view, it.lock, it.head)
        shard.require(Implies(it.is_used, is_signed))
    return reports


def choose_start(shard, us, reports, start):
    """S5, in start.rs: what holds when its loop ends. A Byzantine report may list any hashes, chain or not."""
    view, lock, further = Const("highest_view", View), Const("highest_lock", Block), Const("further", Block)
    shard.require(Or([And(it.is_used, it.lock_view == view, it.lock == lock) for it in reports]))
    shard.require(*[Not(And(it.is_used, outranks(it.lock_view, it.lock, view, lock))) for it in reports])
    honest, byzantine = reports[: len(HONEST)], [it.is_used for it in reports[len(HONEST) :]]

    def backers(block):
        return [And(it.is_used, extends(lock, it.lock), extends(it.head, block)) for it in honest]

    shard.require(Or(start == lock, And(above(start, lock), at_least(BACKING, backers(start) + byzantine))))
    shard.require(ForAll(further, Implies(above(further, start), Not(at_least(BACKING, backers(further))))))


def begin_epoch(shard, us, epoch: Epoch, last: Epoch, view: View, block: Block):
    """S8. A validator may jump over any number of epochs, as it does with a snapshot."""
    shard.require(earlier_epoch(us.epoch, epoch), follows(epoch, last), ends(block, last))
    shard.require(shard.is_final(last, view, block))
    begin_afresh(us, epoch, block)

    # The rest only records history, when the first validator begins the epoch.
    was_begun = shard.begun(epoch)
    for table, key, value in [(shard.origin, epoch, block), (shard.end, last, block), (shard.end_view, last, view)]:
        table.update([key], If(was_begun, table(key), value))
    shard.begun.add(epoch)


def begin_afresh(us, epoch, origin):
    """`VotingState::new`."""
    us.epoch, us.origin, us.lock, us.head = epoch, origin, origin, origin
    us.view = us.lock_view = FIRST_VIEW
    us.has_opened = us.stopped = BoolVal(False)


def sync(shard, us):
    """S7, in validator/src/storage/durability.rs: the voting state reaches the disk, and what waited for that leaves."""
    overwrite(shard.disk, shard.memory, us.id)
    overwrite(shard.sent, shard.signed, us.id)


def crash(shard, us):
    """S7, R2: the validator starts again from its disk. The signatures that waited are gone."""
    shard.proposed.update([us.id], False)
    shard.stepped_down.update([us.id], lambda *view: has_opened_or_voted(shard.sent, us.id, *view))
    overwrite(shard.memory, shard.disk, us.id)
    overwrite(shard.signed, shard.sent, us.id)


def lose_disk(shard, us, epoch: Epoch, origin: Block, view: View, lock_view: View, lock: Block, head: Block):
    """R3, `distrust`: the validator starts on an empty or old disk, with any state of any epoch so far, and notices."""
    shard.require(shard.begun(epoch))
    us.epoch, us.origin, us.view, us.lock_view, us.lock, us.head = epoch, origin, view, lock_view, lock, head
    us.has_opened, us.stopped = Const("has_opened", Bool), Const("stopped", Bool)
    us.recovering = BoolVal(True)
    us.store(shard.disk)
    overwrite(shard.signed, shard.sent, us.id)

    # The rest only records history.
    shard.begun_before_loss.update([us.id], shard.begun)
    shard.final_before_loss.update([us.id], shard.is_final)


def rejoined(shard, us, last: Epoch, view: View, block: Block):
    """R3: a final block with our `Rejoin` has ended an epoch. Its nonce is fresh, so it was not final at the loss."""
    any_view = Const("any_view", View)
    shard.require(shard.is_final(last, view, block), ends(block, last))
    shard.require(ForAll(any_view, Not(shard.final_before_loss(us.id, last, any_view, block))))
    shard.require(earlier_epoch(last, us.epoch))
    us.recovering = BoolVal(False)


ACTIONS = [propose, vote, repeat_vote, take_lock, commit, enter, report, open_view, begin_epoch]
ACTIONS += [sync, crash, lose_disk, rejoined]


def initial():
    """Nothing is signed, and every validator is locked on the genesis block."""
    shard = Shard()
    first = {Bool: BoolVal(False), View: FIRST_VIEW, Block: GENESIS}
    for table in shard.tables:
        table.update([], first[table.declared.range()])
    shard.begun.add(FIRST_EPOCH)
    for place in shard.memory, shard.disk:
        place.in_epoch.update([], lambda _, epoch: epoch == FIRST_EPOCH)
    return shard


def after(action):
    """The state after one action from any state at all. Its `guards` say when the action is allowed."""
    shard = Shard()
    us = Voting(shard.memory, Const("us", Validator), Const("our_epoch", Epoch))
    shard.guards = [shard.memory.in_epoch(us.id, us.epoch)]
    action(shard, us, *[Const(name, sort) for name, sort in action.__annotations__.items()])
    us.store(shard.memory)
    return shard
