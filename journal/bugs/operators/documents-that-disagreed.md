# Sixteen places where two documents disagreed

**Found by** a review, which listed the promises of every document. Each was settled by what the code does.

| | About | The code |
|---|---|---|
| 1 | When a standby that crowds a site is taken | after 30 times `dead_after_ms`: five hours |
| 2 | Where overload begins | at 25,000 transfers a second, in a new network |
| 3 | A gateway's cores | up to four |
| 4 | Whether a lying gateway can only withhold | It could have a refund paid twice. That is [a bug](../office/K13-a-gateway-hides-a-refund.md) |
| 5 | A forged proof | `invalid` from `verify`; `bad-answer`, and so `unknown`, for a payment |
| 6 | The scope of `operations/{id}` | `history` or `pay` |
| 7 | Whether `verify` asks the network | It does, unless `--offline` |
| 8 | A look-up without the signature | lacks the proof only for a fare of rules 4 |
| 9 | Riders while governance is down | pay on, but a new client cannot begin, and some credits wait |
| 10 | A shard that missed all of governance's replacement | asks other shards. It needs contacts only if they are all new too |
| 11 | When a gate opens | for a proven fare, or one that it honours |
| 12 | Who believes "never executed" | One table of cases says so, for every language |
| 13 | A refused key or token | the code `unauthorized` everywhere. `docs/errors.md` gives each language's outcome |
| 14 | How long retired keys are believed online | A header's 10 s of age and its 5 s of lead made 15 s, in both SDKs. Python's promise of 10 s was first weakened to that, which a review refused. It now takes a header of 5 s at most. Python's `test_no_receipt_is_verified_on_a_word_of_governance…` shows that |
| 15 | Whether safety needs clocks | Agreement and balances do not. A limit for each period does, and three wrong clocks free it early (K30) |
| 16 | "Stalled", and a shard that is 12 s ahead | Governance and the console mark a stall at 3 s, and `status` fails at 10. `WRONG TIME` comes at 10 s, and clients and `/ready` refuse at 15 |
