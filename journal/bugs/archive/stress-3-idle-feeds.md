# Merchants who waited for their feeds made a sound archive `archive-down` (stress-3)

**Found by** an independent tester of load. With 4,500 idle polls, 15,547 of 17,738 failed, and another merchant's history took 2.9 s.

**Cause.** Each poll asked the database five times a second, through the three turns of all lists. A wait in that queue was reported as a silent database.

**Fix.** A poll asks as it begins and as it ends. Between those, one task looks for news of all waiting accounts, 256 to a query, and wakes those that have some. It is only a hint, so a miss
costs time and no movement. Feeds get at most two of the turns. A question that gets no turn while others are answered is `busy`, and a poll that has had one answer ends with that.

**Not chosen.** Reading each new block's movements would cost as much as the network's traffic, and they have no index by height.

**Cost.** News takes one more query before it is sent.

**Tests.** `a_crowd_of_idle_polls_is_not_blamed_on_the_archive_and_one_with_news_gets_it`, `of_many_feeds_only_those_with_a_later_movement_have_news`.
