# The printed `pay --resend` worked only once (cards-11)

**Who found it.** An independent tester of cards.

**How it showed.** The second run said "No such file or directory".

**Cause.** Settling moves or deletes the file that the command names.

**Fix.** The file keeps a link in `settled/`, which a resend follows.

**Other ways.** Searching `paid/` would miss a declined transfer, and one that a duplicate has replaced.

**Cost.** One more name on the disk for each payment.

**Test.** `paying_once::the_printed_resend_gives_the_first_outcome_however_often_it_is_run`.
