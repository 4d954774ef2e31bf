# Three keys certify a dropped block to another shard (money-x9)

**How it showed.** B's leader shows a block to four honest validators, keeps their votes, and has the block dropped in a view change. It is replaced
while shard A is cut off, and another validator turns. That one, the old leader and its accomplice add the last three votes. A takes a credit from
the block, though its debit never happened. No committee ever had more than two liars, but three of the one that A knows have gone bad in all.

**Cause.** A certificate proves finality only while at most two of its committee's keys are in bad hands (clients-12), and A has not heard that one has left.
The rule of [money-9](money-9-money-from-old-keys.md) keeps a thief below five keys, not below three.

**Fix** (X2, `protocol/attestation.rs`, `validator/relay/attesting.rs`). A slice carries no certificate. It carries five **attestations** of its header, and a validator
gives one only for a block of its own final log. A thief has at most four keys, so one is honest.

- Whoever has a slice to send holds it, asks its six peers, and sends it on the fourth good answer. A follower does that as a leader does, so the five honest ones are enough.
- The committee that sits *after* the block attests it. So the end of an epoch needs no validator that has left, and the slice's successions are attested with its header.
- A page of successions has no such header, and its last block could be a dropped one. It now counts only if it brings three changes of keys. Governance lets
  no shard miss that many, unless it rescues or goes on without it, and then a thief may have five keys anyway.

We also considered a header that names its newest final ancestor. It needs no message, but a follower that has missed a certificate could not vote, so fares would wait.
An idle shard would need a further block for each credit, and every client a new header.

**Tests.** In `client/tests/governed/standstills.rs`, `a_shard_that_was_cut_off_during_two_replacements_…` was the expected failure. Its thief now has four keys, and asks the
honest validators for a fifth signature. It fails if they sign without looking at their log. `two_liars_that_attest_nothing_…` is about stalling, and
`a_page_of_successions_counts_only_…` in `chain/tests/chain/streams.rs` about pages. In the simulator, `forge-credit` asks for false attestations, and `forks` checks every honest one.
An independent review tried to stall or flood the attesting, and failed. Its stories are in `client/tests/governed/attesting.rs`.

**Cost.** A new format of slices, and two messages. A shard with fewer than five working validators sends no slices, where any one could before. So its last credits wait until it is back.

Measured with four shards in simulated time, for 5 s of fares from one shard. Times are in ms. Processor time is not simulated.

| | 10 fares a second, before | after | 1,000 a second, before | after |
|---|---|---|---|---|
| fares, p50 and p99 | 3, 3 | 3, 3 | 5, 8 | 5, 8 |
| credits after the debit, p50 and p99 | 4, 4 | 6, 6 | 34, 58 | 35, 65 |
| blocks | 66 | 66 | 839 | 837 |
| certificates that a follower is sent | 53 | 55 | 141 | 169 |
| attestations that it signs | 0 | 40 | 0 | 85 |

So a credit takes one more round trip within its shard, and may wait 60 ms for the next header. Under load a follower signs 0.1 more and checks about 0.2 more signatures a block.
Each validator of the receiver checks five signatures a slice, not seven. A slice that a read or a move waits for gets a header at once, so many such reads cost more.
Rush hour with 48 shards was not measured.

**What remains.** An honest validator can be misled about its own log, if it too has missed the replacement. So keys are now set aside before they leave: [money-x12](money-x12-a-validator-left-behind.md).
Bulletins, warrants and snapshots still rest on certificates. They carry no credit to another shard. An independent review attacked them with old keys, and found
[money-x20](money-x20-a-bulletin-by-a-retired-shard.md) and money-x22 to money-x27.
