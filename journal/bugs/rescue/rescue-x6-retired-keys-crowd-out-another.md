# Retired keys could keep another from being erased (rescue-x6)

**How it showed.** A validator comes back over an hour after its replacement. A thief asks all of governance for bulletins, a thousand times a second
under each of four retired keys. The validator gets no answer, and keeps its key. Once the thief stops, it erases it.
A first fix held against seven keys. Eight that kept connecting still closed the validator's link before it was answered.

**Cause.** Governance gives retired keys [eight links and 16 answers a second](../promises/promises-12-a-missed-retirement.md#down-for-over-an-hour). A new link closed the oldest,
and whoever asked first got the next answer. Answers to listed keys counted too, so four lying validators could use them all up.

**Fix.** Retired keys wait in line, for a link and then for an answer.

- A key has one link at most, and takes a number when it connects. A ninth link closes one that is over a minute old, or else the one with the highest number.
- A key whose link is closed to make room, within its minute, keeps its number for its next try. Any other takes a new one.
- Those that are connected are answered in turn, one every 62.5 ms, whatever listed keys ask. So each waits half a second at most.

No key gets ahead of one that waits, however many the thief has saved up. To close the validator's link, it needs seven links with lower
numbers, and a number is used up once its link ends for any other reason or lasts a minute. So the lower numbers run out. Then the validator has a minute, which is enough for
a bulletin and some sixty pages before it, or 12,000 changes of governance's seats. No place is held for a key that is away, so it may try as seldom as it likes.

**Tests.** In `net/tests/links.rs`: `nor_can_one_with_eight`, `a_departed_key_that_keeps_trying_…`, `a_thief_that_cuts_its_own_keys_short_…` and `departed_keys_that_stay_connected_…`.
In `client/tests/governed/departed.rs`: `a_thief_with_four_retired_keys_…`, `nor_do_four_listed_keys` and `retired_keys_that_stay_connected_…`. Each fails without its part of the fix.

**Cost.** Links and answers are bounded as before. A validator of governance keeps 40 bytes for each retired key that it has cut short, and forgets them when it restarts.
A thief can still delay the validator, and the delay grows with the square of the stolen keys. An independent review found that seven keys can be cut short by seven with
lower numbers just before their minute is over, and be used again. That way 35 keys held a validator off for 11 minutes. By the same count, 336 would do so for 19 hours.
The thief must do this at every honest validator of governance.
