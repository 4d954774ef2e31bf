# A feed stayed with a dead archive, in silence (turnstiles-1)

**Found by** an independent tester of the SDKs. **Fixed.** A shop heard of no order while one of two archives was down.

**Cause.** An empty page is an answer, so no other gateway was asked, and both SDKs dropped its `behind`. A gap was likewise judged after the gateway had been chosen.

**Fix.** In TypeScript, either fails only that attempt. If no gateway can do better, the feed throws. Python's has one gateway, and raises `behind`. The command warned already.

**Cost.** A feed ends with `behind` when its account's shard stalls for over 10 s. The caller goes on from its cursor, as after any `Unknown`.

**Tests.** "a feed leaves an archive that is behind or has a gap" in `archive.test.ts`, and `test_it_says_when_the_archive_is_behind`.
