# A card's fare was declined after its top-up, while its bucket moved (tunnels-4)

**Found by.** An independent tester of moves.

**How it showed.** With no fault, 13 of 2,501 taps just after a top-up were declined during six moves, and none of 2,813 without.

**Cause.** The credit was in the stream to the old owner. The new owner asks each shard only of its stream to the asker (Q9), so all said no.

**Fix.** While the bucket lists an earlier owner, the fare waits until it can be paid, up to 800 ms, and that owner's stream is fetched meanwhile.
To ask of the streams to the old owner too would take a new message.

**Cost.** Until its move settles, an empty card's decline takes 0.8 s. A credit that takes longer to reach the old owner is still missed.

**Test.** `a_cards_fare_waits_for_a_top_up_that_goes_by_way_of_its_old_shard`, in `governed/top_ups.rs`.
