# A `card replace` that was cut short never ended after 90 s (cards-8)

**Who found it.** An independent tester of cards.

**How it showed.** Every run exited with 6, and the rider had no card.

**Cause.** It resent a close that the shard had forgotten, with no archive.

**Fix.** A recent reading says whether the card is open. If it is, the close is signed anew. The commands of operations also take `--database`, and an unsettled second step is resent.

**Cost.** None.

**Test.** `repeated_grants::a_replacement_is_finished_after_its_shard_has_forgotten_the_close`.
