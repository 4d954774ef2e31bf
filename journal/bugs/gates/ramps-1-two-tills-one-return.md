# A second till paid a fare back again (ramps-1)

**Found by.** An independent tester of `give-back`.

**How it showed.** A till's return was paid, and the link failed for 90 s before the answer. The operator ran `give-back` with another key, and the rider got the fare back twice.

**Cause.** The gate deleted a return that it meant to sign anew. The ledger pays that once only for one payer, and nothing said any more who that was.

**Fix.** It moves to `doubted/`. Another till signs nothing for that fare, and settles it only on a proof that the first was paid.

**Cost.** If the first was lost, only its own till gives that fare back. The card keeps its ride meanwhile. Nothing prunes `doubted/`.

**Test.** "a return that one till has given up in an outage is not made again by another", in `cases.json`.
