# A bookmark that could not be kept vouched for an old folder (muster-x2)

**How it showed.** In an independent review. A stopped validator's folder was copied, and its bookmark was made readable by others.
The validator warned, and went on without it. Once the mode was put right, the bookmark vouched for the copy.

**Cause.** A bookmark that could not be opened was left as it was.

**Fix.** The validator removes it, if it can. If it cannot, the bookmark is as one that a move has left behind (muster-3).

**Test.** `a_bookmark_that_could_not_be_kept_vouches_for_nothing_later`.

**Cost.** None: that start was as a reboot already.
