# A flipped bit in a base's cut dropped a day's fares (yards-5)

**How it showed.** An independent tester of the runbooks flipped a bit of a height in `cut.json`. The archive then seemed to be behind the base, and the next export passed it over and said `whole`.

**Cause.** The cut has the hashes of all other files, and nothing covered it until a network opened from it.

**Fix.** It has a checksum of its own.

**Cost.** None. Earlier exports have no checksum, and open as before.

**Test.** The last case of the test of refused exports, in `recovery.rs`.
