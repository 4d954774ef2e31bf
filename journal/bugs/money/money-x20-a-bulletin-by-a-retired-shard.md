# A retired shard's keys had another shard erase its own (money-x20)

**How it showed.** In an independent review of [money-x9](money-x9-three-keys-and-a-dropped-block.md). Shard A holds all the accounts, and has heard that B is closed.
B's keys leave, and A is cut off before the notice comes. Its validators ask other shards who governance is. Five of B's keys answer with a bulletin in which A has retired,
and six of A's validators erase their keys. With fewer than three left there is no rescue. Another false directory had them listen to the thief alone, and governance never heard A again.
The lost keys of a rescue erased six keys of a shard that was switched off, which [money-9](money-9-money-from-old-keys.md) had called safe.

**Cause.** A validator took any shard's copy of the directory for governance's word. The rules on closings and standstills guard only slices and pages.

**Fix** (G1, `validator/oversight/bulletins.rs`). A ledger shard's bulletin is hearsay. A validator that has a final block, or a bulletin of governance, takes from it only whom to ask.
It lets those in, and asks them for governance's own. One that has neither at first still went by hearsay, so that it could find its shard while governance was down.

A second review found two more faults:

- Hearsay assigned seven spares to a shard that had retired. Governance's true bulletin then had them erase their keys, as members of that shard. Now hearsay assigns nobody (money-x26).
- Nobody lied, but a validator kept the names from one bulletin for as long as governance sent it none. It went on letting in a key that had left governance since. Now those names lapse when its directory changes.

**Tests.** Those in `client/tests/governed/hearsay.rs`.

**Cost.** While governance is down, a validator that has a log learns nothing from another shard's bulletin: not its own shard's new members, nor that it has left.
Finding a new governance takes one more exchange. A false lead costs two questions a second until governance answers.

**Since then.** A validator without a log no longer goes by hearsay either: [money-x26](money-x26-a-node-that-knows-only-the-genesis.md).
