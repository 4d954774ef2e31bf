# Two liars and three slow links change the view for ever (agreement-6)

**How it showed.** Three links took 150 ms each way, and two liars suspected every leader. After 110 s the shard was in view 5,307, and had paid nothing.

**Cause.** Each honest leader had one follower that found it slow at once, which with the liars makes three. "Slow" is measured by the
timeout, and a view that ended so soon did not double the timeout.

**Fix.** A view also counts as failed for a follower that found its leader slow (`consensus/src/watchdog.rs`).

**Test.** `two_liars_and_three_slow_links_do_not_change_the_view_for_ever`.

**Cost.** A liar that is slow on purpose can add one failure for each of its turns, as one that falls silent always could.
