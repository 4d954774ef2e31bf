"""What changes during a run: each validator's voting state, in memory and on disk, and what it has signed."""

from types import SimpleNamespace

from world import Block, Bool, Epoch, Validator, View
from z3 import And, Function, If

# The fields of `VotingState` in voting.rs. The tail is the chain from above `lock` up to `head`.
VOTING = {
    "origin": Block,
    "view": View,
    "lock_view": View,
    "lock": Block,
    "head": Block,
    "has_opened": Bool,
    "opened": Block,
    "stopped": Bool,
    "recovering": Bool,
}

# What a signature covers, beside its signer, epoch and view.
SIGNATURES = {
    "propose": [Block],
    "vote": [Block],
    "open": [Block],
    "commit": [Block],
    "report": [View, Block, Block],  # The lock's view, the lock and the head.
    "left": [],  # No signature of its own: the promise, made by a report, to sign no more in this earlier view.
}


class Table:
    """One variable of the state: a function, of which nothing is known until an action changes it."""

    def __init__(self, name, *sorts):
        self.declared = self.now = Function(name, *sorts)

    def __call__(self, *key):
        return self.now(*key)

    def update(self, prefix, value):
        """Changes the entries whose key begins with `prefix`, to a term or to a function of the rest of the key."""
        before = self.now

        def now(*key):
            new = value(*key[len(prefix) :]) if callable(value) else value
            return If(And([a == b for a, b in zip(key, prefix)]), new, before(*key))

        self.now = now

    def add(self, *key):
        self.update(key, True)


class State:
    def __init__(self):
        self.tables = []
        self.memory, self.disk = self._voting("memory"), self._voting("disk")
        # `signed` is `sent`, and what still waits for a sync.
        self.signed, self.sent = self._signatures("signed"), self._signatures("sent")
        # `Lead` in replica/lead.rs, which no disk holds.
        self.proposed = self._table("process.proposed", Validator, Epoch, View, Block, Bool)
        self.stepped_down = self._table("process.stepped_down", Validator, Epoch, View, Bool)
        # History, which no validator stores. The invariant speaks of it.
        self.begun = self._table("history.begun", Epoch, Bool)
        self.origin = self._table("history.origin", Epoch, Block)
        self.end = self._table("history.end", Epoch, Block)
        self.end_view = self._table("history.end_view", Epoch, View)
        self.begun_before_loss = self._table("history.begun_before_loss", Validator, Epoch, Bool)
        self.final_before_loss = self._table("history.final_before_loss", Validator, Epoch, View, Block, Bool)

    def _table(self, name, *sorts):
        self.tables.append(Table(name, *sorts))
        return self.tables[-1]

    def _voting(self, place):
        fields = {field: self._table(f"{place}.{field}", Validator, sort) for field, sort in VOTING.items()}
        # A relation, because functions from validators to epochs and back would leave the decidable fragment.
        return SimpleNamespace(in_epoch=self._table(f"{place}.in_epoch", Validator, Epoch, Bool), **fields)

    def _signatures(self, place):
        sorts = {kind: [Validator, Epoch, View, *covered, Bool] for kind, covered in SIGNATURES.items()}
        return SimpleNamespace(**{kind: self._table(f"{place}.{kind}", *sorts[kind]) for kind in sorts})


def overwrite(target, source, validator):
    """Copies one validator's part of a group of tables."""
    for name, table in vars(target).items():
        table.update([validator], lambda *rest, value=getattr(source, name).now: value(validator, *rest))


class Voting:
    """One validator's `VotingState`, with plain fields. `epoch` must be the one that it is in."""

    def __init__(self, place, validator, epoch):
        self.id, self.epoch = validator, epoch
        vars(self).update({field: getattr(place, field)(validator) for field in VOTING})
        self._found = dict(vars(self))

    @property
    def is_open(self):
        return self.lock_view == self.view

    def store(self, place):
        for field in VOTING:
            if getattr(self, field) is not self._found[field]:
                getattr(place, field).update([self.id], getattr(self, field))
        if self.epoch is not self._found["epoch"]:
            place.in_epoch.update([self.id], lambda epoch: epoch == self.epoch)
