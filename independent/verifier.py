"""Receipts, readings, lineages and the read token, by the steps of docs/formats.md. It trusts only genesis.json."""

import base64
import functools
import struct

from formats import (
    DENIED,
    DONE,
    GOV,
    PAID,
    ZERO,
    Authorize,
    Committee,
    Control,
    Debit,
    Import,
    Receipt,
    Succession,
    Transfer,
    digest,
    encode_list,
    is_usable,
    is_weak,
    node,
    require,
    shard_number,
    signature_is_good,
)

PROPOSE, VOTE, OPEN, COMMIT = range(4)


def leads_to(proof, leaf, root):
    outside = list(reversed(proof.outside))

    def fold(low, high):
        if not low <= proof.start < high:
            require(outside, "BadProof")
            return outside.pop()
        if high - low == 1:
            return leaf
        middle = low + (1 << (high - low - 1).bit_length() - 1)
        return node(fold(low, middle), fold(middle, high))

    require(proof.start < proof.len and fold(0, proof.len) == root and not outside, "BadProof")


def root_of(leaves):
    if len(leaves) < 2:
        return leaves[0] if leaves else ZERO
    middle = 1 << (len(leaves) - 1).bit_length() - 1
    return node(root_of(leaves[:middle]), root_of(leaves[middle:]))


@functools.cache
def signers_of(committee):
    seated_by = b"\1" + committee.seated_by if committee.seated_by else b"\0"
    return digest(17, b"".join(committee.keys) + seated_by)


def signed_by_validators(network, shard, statement):
    return digest(33, network + struct.pack("<H", shard) + statement)


def anchored(receipt):
    return receipt.ancestor[0] if receipt.ancestor else receipt.certified.header


def opened(receipt: Receipt, signature: bytes) -> Receipt:
    """With its payer's balance, if that is sealed under this signature."""
    pad, seal = digest(20, signature), receipt.settlement.seal
    if not seal or seal[0] != pad[8:24]:
        return receipt
    return receipt._replace(settlement=receipt.settlement._replace(balance=seal[1] ^ int.from_bytes(pad[:8], "little")))


def balance_in(reading):
    return dict(reading.account.page).get(reading.account.account, 0)


def available(balance, own):
    return balance - sum(5 + it.reserve * (it.limit - it.total) for it in own)


def by_leg(receipt):
    """An operation's receipt, as those of transfers: each has its leg, if any, in the transfer's place."""
    action = receipt.operation.action
    is_paid = receipt.settlements and receipt.settlements[0][0].outcome == PAID
    legs = [leg for leg in getattr(action, "legs", ()) if leg.amount] if is_paid else [None]
    require(len(legs) == len(receipt.settlements), "WrongSubject")
    return [Receipt(leg, *it, receipt.certified, receipt.ancestor) for leg, it in zip(legs, receipt.settlements)]


def pays_back(refund):
    fare = refund.action.fare
    payer, legs = (fare.payer, [fare]) if isinstance(fare, Transfer) else (fare.account, fare.action.legs)
    is_its_fare = any(leg.payee == refund.account and leg.amount for leg in legs)
    return is_its_fare and [(leg.payee, leg.reference) for leg in refund.action.legs] == [(payer, fare.id.hex())]


def row_of(table, shard, missing):
    slot = (shard + 1) % 65536
    return table[slot] if slot < len(table) else missing


def counts_with(reading, peer):
    """(sent, received)"""
    return row_of(reading.counts, peer, (0, 0))


def oldest_listed(account):
    """The generation of the first owner that an account's proof still lists."""
    return account.generation - len(account.owners) + 1


class Verifier:
    def __init__(self, genesis):
        self.network = bytes.fromhex(genesis["network"])
        self.lineages, self.ended, self.version_before, self.certified = {}, {}, {}, set()
        for listed in genesis["directory"]["committees"]:
            shard = shard_number(listed["scope"]["shard"])
            keys = tuple(bytes.fromhex(member["key"]) for member in listed["members"])
            self.lineages[shard] = [Committee(self.network, shard, 0, keys, None, ZERO)]

    def transfer(self, transfer, signature):
        require(transfer.network == self.network, "WrongNetwork")
        require(transfer.amount > 0, "ZeroAmount")
        require(not is_weak(transfer.payer) and is_usable(transfer.payee), "WeakKey")
        require(signature_is_good(transfer.payer, transfer.id, signature), "BadSignature")

    def operation(self, operation, signature):
        action, keys = operation.action, ()
        require(operation.network == self.network, "WrongNetwork")
        if isinstance(action, Debit):
            total, keys = sum(leg.amount for leg in action.legs), [leg.payee for leg in action.legs]
            require(total < 2**64, "Overflow")
            require(total > 0 or action.is_all, "ZeroAmount")
            require(len(action.legs) == 1 or not action.is_all, "BadTerms")
            require(not action.fare or pays_back(operation), "BadTerms")
            require(action.authorization or (action.expected is None and not action.close), "BadTerms")
        elif isinstance(action, Authorize):
            keys = action.key, *action.payees
            require(action.limit > 0, "ZeroAmount")
            require(not (action.reserve and action.period_s), "BadTerms")
            require(action.shift is None or 60 * action.shift < action.period_s, "BadTerms")
        elif isinstance(action, Control):
            keys = (action.key,) if action.key else ()
        elif isinstance(action, Import):
            require((action.entries or action.is_complete) and all(1 <= it <= 400 for it in action.entries), "BadTerms")
        require(not getattr(action, "once", None) or 1 <= action.once.days <= 400, "BadTerms")
        require(not is_weak(operation.account) and not is_weak(operation.signer), "WeakKey")
        require(all(map(is_usable, keys)), "WeakKey")
        require(signature_is_good(operation.signer, operation.id, signature), "BadSignature")

    def certified_by(self, final, committee):
        header, certificate = final
        if (final, committee) in self.certified:
            return
        seats = [seat for seat, _ in certificate.signatures]
        require(header.shard == committee.shard and header.signers == signers_of(committee), "WrongCommittee")
        require(header.epoch == certificate.epoch >= committee.epoch, "WrongCommittee")
        require(seats == sorted(set(seats)), "RepeatedSigner")
        require(len(seats) >= 5 and certificate.kind != PROPOSE, "NoQuorum")
        require(certificate.kind == COMMIT or (certificate.kind == VOTE and len(seats) == 7), "NotFinal")
        require((certificate.height, certificate.hash) == (header.height, header.hash), "WrongBlock")
        message = signed_by_validators(committee.network, committee.shard, certificate.statement)
        for seat, signature in certificate.signatures:
            require(signature_is_good(committee.keys[seat], message, signature), "BadSignature")
        self.certified.add((final, committee))

    def committee_of(self, header):
        committee = next((c for c in reversed(self.lineages.get(header.shard, ())) if c.epoch <= header.epoch), None)
        require(committee and signers_of(committee) == header.signers, "UnknownCommittee")
        require(header.height <= self.ended.get((header.shard, committee.epoch), header.height), "OutsideEpoch")
        return committee

    def final(self, final):
        self.certified_by(final, self.committee_of(final.header))

    def admit(self, introduction):
        if isinstance(introduction, Succession):
            require(introduction.end.header.shard in self.lineages, "UnknownCommittee")
            self._succeed(introduction, introduction.end.header.shard)
        else:
            self._warrant(introduction)

    def _end(self, shard, height):
        for committee in self.lineages[shard]:
            self.ended.setdefault((shard, committee.epoch), height)

    def _succeed(self, succession, shard):
        latest, (end, new) = self.lineages[shard][-1], succession
        if new.epoch <= latest.epoch:
            return
        require(new[:3] == (latest.network, latest.shard, end.header.epoch + 1), "WrongCommittee")
        require(end.header.successor == digest(6, new.raw), "WrongSubject")
        self.certified_by(end, latest)
        if signers_of(new) != signers_of(latest):
            self._end(shard, end.header.height)
        self.version_before[shard, new.epoch] = end.header.directory_version
        self.lineages[shard].append(new)

    def _warrant(self, warrant):
        new, start = warrant.charter.committee, warrant.charter.start
        latest = self.lineages.get(new.shard, [None])[-1]
        if latest and new.epoch <= latest.epoch:
            return
        require(warrant.at.header.shard == GOV and new.shard != GOV, "WrongSubject")
        require(digest(5, warrant.roots.raw) == warrant.at.header.state, "BadProof")
        require(node(*warrant.directory) == warrant.roots.directory, "BadProof")
        leads_to(warrant.proof, digest(16, warrant.charter.raw), warrant.directory[1])
        for succession in warrant.successions:
            self._succeed(succession, GOV)
        self.final(warrant.at)
        later = next((c for c in self.lineages[GOV] if c.epoch > warrant.at.header.epoch), None)
        require(not later or self.version_before[GOV, later.epoch] >= warrant.charter.number, "RetiredKeys")
        if latest:
            require(new[:2] == latest[:2], "WrongCommittee")
            require(start and latest.epoch + 2 >= new.epoch, "UnknownCommittee")
            self._end(new.shard, start[0])
        else:
            require(start is None, "UnknownCommittee")
        self.lineages.setdefault(new.shard, []).append(new)

    def _anchor(self, receipt, network):
        require(network == self.network, "WrongNetwork")
        if receipt.ancestor:
            leads_to(receipt.ancestor[1], receipt.ancestor[0].hash, receipt.certified.header.history)
        self.final(receipt.certified)

    def operation_receipt(self, receipt):
        self._anchor(receipt, receipt.operation.network)
        id, legs = receipt.operation.id, by_leg(receipt)
        for n, leg in enumerate(legs):
            require(leg.settlement.id == (digest(24, id + bytes([n])) if n else id), "WrongSubject")
        for leg in legs:
            self._recorded(leg)

    def receipt(self, receipt):
        self._anchor(receipt, receipt.transfer.network)
        require(receipt.settlement.id == receipt.transfer.id, "WrongSubject")
        require(receipt.settlement.outcome not in (DONE, DENIED), "WrongSubject")
        self._recorded(receipt)

    def _recorded(self, receipt):
        leads_to(receipt.proof, digest(4, b"\0" + receipt.settlement.raw), anchored(receipt).records)

    def reading(self, reading):
        require(digest(5, reading.roots.raw) == reading.at.header.state, "BadProof")
        require(digest(13, encode_list("QQ", reading.counts)) == reading.roots.counts, "BadProof")
        if proof := reading.account:
            require(len(proof.within_bucket) <= 242, "TooLong")
            require(proof.owners, "WrongSubject")
            place = int.from_bytes(digest(8, proof.account), "big")

            def climb(below, siblings, top):
                for i in reversed(range(len(siblings))):
                    below = node(siblings[i], below) if place >> 255 - top - i & 1 else node(below, siblings[i])
                return below

            own = struct.pack("<I", len(proof.own)) + b"".join(it.raw for it in proof.own)
            listed = next((hash for key, hash in proof.digests if key == proof.account), None)
            require(listed == (digest(22, own) if proof.own else None), "BadProof")
            page = encode_list("32sQ", proof.page)
            leaf = digest(21, page + encode_list("32s32s", proof.digests)) if proof.digests else digest(9, page)
            accounts = climb(leaf, proof.within_bucket, 14)
            owners = struct.pack("<I", proof.generation) + encode_list("H", [(owner,) for owner in proof.owners])
            head = digest(10, owners + accounts)
            require(climb(head, proof.above_bucket, 0) == reading.roots.machine, "BadProof")
        self.final(reading.at)

    def attested_balance(self, attested, reading):
        self.reading(reading)
        header, seats = reading.at.header, [seat for seat, _ in attested.signatures]
        require((attested.height, attested.hash) == (header.height, header.hash), "WrongBlock")
        require(seats == sorted(set(seats)), "RepeatedSigner")
        require(len(seats) >= 5, "NoQuorum")
        committee = self.committee_of(header)
        message = digest(41, committee.network + struct.pack("<H", committee.shard) + attested.claim)
        for seat, signature in attested.signatures:
            require(signature_is_good(committee.keys[seat], message, signature), "BadSignature")

    def absence(self, absence, domain=48):
        """After the fact, so it takes the keys of any committee that a ledger shard has had."""
        seats = [seat for seat, _ in absence.signatures]
        require(absence.network == self.network, "WrongNetwork")
        require(seats == sorted(set(seats)), "RepeatedSigner")
        require(len(seats) >= 5, "NoQuorum")

        def is_by(committee):
            message = digest(domain, committee.network + struct.pack("<H", committee.shard) + absence.claim)
            return all(signature_is_good(committee.keys[seat], message, it) for seat, it in absence.signatures)

        committees = [it for shard, lineage in self.lineages.items() if shard != GOV for it in lineage]
        require(any(map(is_by, {(it.shard, it.keys): it for it in committees}.values())), "BadSignature")

    def payment(self, payment):
        self.absence(payment, 52)

    def directory(self, directory, reading):
        self.reading(reading)
        charters = root_of([digest(16, charter.raw) for charter in directory.charters])
        require(node(digest(7, directory.raw), charters) == reading.roots.directory, "BadProof")


def _raise(bounds, key, value):
    if value > bounds.get(key, 0):
        bounds[key] = value


class Token:
    def __init__(self):
        self.heights, self.sent, self.received, self.directory_version = {}, {}, {}, 0
        self.credits = []

    def _note(self, header):
        self.directory_version = max(self.directory_version, header.directory_version)
        for shard, height in header.dependencies:
            _raise(self.heights, shard, height)

    def add_receipt(self, receipt):
        settlement = receipt.settlement
        _raise(self.heights, settlement.shard, settlement.height)
        self._note(anchored(receipt))
        if settlement.outcome == PAID and (route := settlement.route).position is not None:
            _raise(self.received, (route.shard, settlement.shard), route.position + 1)
            stream = receipt.transfer.payee, settlement.shard, route.shard
            self._add_credit(stream, route.position, anchored(receipt).time)

    def _add_credit(self, stream, position, time):
        if any(known == stream and at >= position for known, at, _ in self.credits):
            return
        credits = [it for it in self.credits if it[0] != stream] + [(stream, position, time)]
        credits.sort(key=lambda it: (-it[2], it[0][1:], it[1]))
        too_many = [it for it in credits if it[0][0] == stream[0]][4:]
        self.credits = [it for it in credits if it not in too_many][:16]

    def add_reading(self, reading):
        header = reading.at.header
        _raise(self.heights, header.shard, header.height)
        self._note(header)
        for slot, (sent, received) in enumerate(reading.counts):
            peer = (slot - 1) % 65536
            for bounds, reached in (self.sent, sent), (self.received, received):
                if bounds.get((header.shard, peer), 0) <= reached:
                    bounds.pop((header.shard, peer), None)
            _raise(self.received, (peer, header.shard), sent)
            _raise(self.sent, (peer, header.shard), received)

    def lacks(self, reading):
        """What this token has seen that the reading does not reach, or None."""
        header = reading.at.header
        if header.height < self.heights.get(header.shard, 0):
            return f"height {self.heights[header.shard]}"
        for column, bounds in enumerate((self.sent, self.received)):
            for (shard, peer), bound in bounds.items():
                if shard == header.shard and counts_with(reading, peer)[column] < bound:
                    return f"{bound} entries {('sent to', 'received from')[column]} shard {peer}"
        return None

    def text(self):
        encoded = encode_list("HQ", sorted(self.heights.items()))
        for bounds in self.sent, self.received:
            encoded += encode_list("HHQ", [(*pair, bound) for pair, bound in sorted(bounds.items())])
        encoded += struct.pack("<Q", self.directory_version)
        if self.credits:
            encoded += encode_list("32sHHQQ?", [(*stream, at, time, False) for stream, at, time in self.credits])
        return ("seen2." if self.credits else "seen1.") + base64.urlsafe_b64encode(encoded).decode().rstrip("=")
