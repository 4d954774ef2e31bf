# A recovered network's idle feed ended with `gap` (shelves-1)

**How it showed.** An independent tester of the changes to the archive found it. In both SDKs, the feed of a shop with no movement yet failed after one empty poll.

**Cause.** The fix for tills-1 read the time of the cursor `0-0-0-0` as 1970, before the network opened.

**Fix.** That cursor stands for the opening.

**Cost.** None.

**Test.** `test_an_idle_feed_of_a_recovered_network_goes_on` in `test_feed.py`, and "a feed passes no gap unless it is told to" in `archive.test.ts`.
Both were seen to fail with the SDKs' feeds from before the fix; Python's with `gap`.
