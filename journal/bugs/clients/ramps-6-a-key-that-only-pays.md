# With a key that only pays, a funded payer waits for strangers' credits (ramps-6)

**Found by.** An independent tester of the wait for top-ups.

**How it shows.** A program lists 20 credits between shards. While their shard is down, its fares from a rich payer of the other shard are not sent, and end as `unknown`.

**Cause.** Its read token no longer names every payee, so any credit may be this payer's. A payer who has enough does not wait, but a key without `read` sees no balance.

**Open.** No fix was built. Not waiting would get a payer who was topped up declined for good, as in [kiosks-1](kiosks-1-unnamed-top-ups-were-dropped.md). The shard could decide instead, if a fare carried what it awaits, which changes the wire format.

**Test.** `a_funded_payer_waits_for_no_strangers_top_up_though_the_access_key_only_pays`, an expected failure. A key with `read` pays at once in it.
