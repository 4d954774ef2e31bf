# With a key that only pays, a funded payer waits for strangers' credits (ramps-6)

**Found by.** An independent tester of the wait for top-ups.

**How it shows.** A program lists 20 credits between shards. While their shard is down, its fares from a rich payer of the other shard are not sent, and end as `unknown`.

**Cause.** Its read token no longer names every payee, so any credit may be this payer's. A payer who has enough does not wait, but a key without `read` sees no balance.

**Open.** No fix was built. Not waiting would get a payer who was topped up declined for good, as in [kiosks-1](kiosks-1-unnamed-top-ups-were-dropped.md). The shard could decide instead, if a fare carried what it awaits, which changes the wire format.

| Weighed later, on paper | Why not |
|---|---|
| Ask the payer's shard whether this fare would be paid | It is a new request, at which a validator of an earlier build closes the link. So it needs new rules |
| Send the fare, and leave the wait to its shard (Q9) | That declines a payer who was topped up, in just this outage |
| Put a filter of the unnamed payees in the mark's twelve unused bytes | It is full after a few dozen payees, and a list of top-ups may have thousands |

**Test.** `a_funded_payer_waits_for_no_strangers_top_up_though_the_access_key_only_pays`, an expected failure. A key with `read` pays at once in it.

**Ending.** `Client::top_up` puts a credit in the token only once it has landed, and marks it so. However many top-ups a kiosk makes, landed or stuck, its token then has no unnamed credit, and no fare waits. That test now makes its top-ups so, and passes.
A token that has seen over 16 plain payments between shards still holds fares back as above. That is what the token promises for them, and it ends as `unknown`.
