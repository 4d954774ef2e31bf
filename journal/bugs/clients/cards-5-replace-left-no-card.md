# `card replace` closed the card and issued none (cards-5)

**Who found it.** An independent tester of cards.

**How it showed.** A found card was given its old terms again. The stand-in was closed, and the command then refused, or printed the closed card.

**Cause.** The order of the new card was looked up only after the close.

**Fix.** Before the close, an earlier card on those terms cannot be this replacement's. If it is closed, its record goes. If it is open, the command refuses with nothing sent.

**Other ways.** The replaced card cannot be part of the order's name, since a resend has only the signed bytes. "A closed card is no duplicate" would let an old command that is run again reopen a lost key.

**Cost.** None.

**Test.** `repeated_grants::a_card_that_is_found_again_replaces_its_stand_in`.
