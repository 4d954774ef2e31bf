# A gate whose clock was behind opened for a refunded fare (f8-turnkeys-5)

**Who found it.** An independent test of the clients.

**How it showed.** A gate's clock was 9 s behind, which it accepts. The office refunded a fare that had got no answer, and a second tap then opened the barrier.

**Cause.** The office waited for the fare's expiry by its own clock, and the gate goes by its own.

**Fix.** The office waits 10 s longer, which is the most that a gate's clock can be behind the readings that it accepts. A gate of `32b0f75c` does not mark its fares, so the changelog says to replace those.

**Tests.** "booths-7" in `office.test.ts` demands the longer wait. It has no gate with a wrong clock: the original script was played for that.

**Cost.** An office's refund of a fresh fare takes up to 45 s, for 35.
