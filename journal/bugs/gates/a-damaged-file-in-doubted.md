# A damaged file in `doubted/` let a second till pay a fare back again

**Found by.** A review of [the fix of ramps-1](ramps-1-two-tills-one-return.md).

**How it showed.** A return was paid unseen, its file in `doubted/` was emptied, and the gate got another till. The rider got the fare back twice, at both example gates.

**Cause.** A file that could not be read counted as absent.

**Fix.** While such a file exists, no till signs for that fare, and the log names the file. Letting the present till sign would be a guess, since only that file said who had signed.

**Cost.** The operator must go back to the first till, and delete the file. The card keeps its ride meanwhile.

**Test.** "a return that one till has given up is not made again by another, though its file is damaged", in `cases.json`.
