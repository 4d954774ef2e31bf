# A leader trickles credits, or caps a stream (money-2, known-6)

**How it showed.** A leader of either shard passed on one credit every 1.5 s: after 180 s, 119 of 3,484 had landed (money-2). One that passed on
none capped its stream at about 650 credits a second (known-6). Neither was deposed.

**Cause.** There were three.

1. Any acknowledgement at all started the followers' wait afresh.
2. A follower that stepped in sent one slice, and then waited for seconds again.
3. A follower of the receiver watches one slice of a stream. A liar kept that place filled with single credits.

**Fix** (X3).

1. A stream is also overdue when any entry has stayed unacknowledged for 3 s more than the usual wait (`Outflow::lags`).
2. The follower that is brought a slice asks the bringer for more, until all that the bringer had has landed. So one step clears a backlog of any size.
3. A slice with over twice as much news takes the watched one's place (`forwarder::outdoes`).

**Tests.** `credits_land_though_the_senders_leader_trickles_them`, `credits_land_though_the_receivers_leader_trickles_them`,
`credits_land_though_a_liar_of_each_shard_keeps_the_followers_content_with_one_credit`, `credits_keep_up_though_the_payers_leader_holds_slices_back`,
`a_follower_that_steps_in_is_asked_for_the_whole_backlog`, and
`a_stream_of_1250_credits_a_second_keeps_up_though_both_its_leaders_trickle`, in which no credit may be 20 s old.

**Cost.** While a backlog takes over 5 s to drain, as after a stall, some slices are sent twice. A leader that trickles is still not deposed.
