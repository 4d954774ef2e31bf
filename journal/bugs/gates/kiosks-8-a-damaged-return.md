# A damaged return kept a card from both its money and its ride (kiosks-8)

**Found by.** An independent tester of kiosks.

**How it showed.** One bit of the expiry in `returning/ID` was flipped. Both gates gave nothing back, and charged the card again.

**Cause.** They believed the expiry of a return whose signature did not hold, so it seemed to be under way for ever.

**Fix.** A damaged return is one in doubt. It is logged, the card has its ride, and its own till signs it anew if the ledger pays it only once.

**Cost.** If it was paid, and the card rides first, the operator loses that fare.

**Test.** "a return whose file is damaged is made once", in `cases.json`.

The same tester found that a till gives nothing back under rules 4, which have neither its probe nor its long reference (kiosks-9). The card keeps its ride, and rule 8 now says so.
