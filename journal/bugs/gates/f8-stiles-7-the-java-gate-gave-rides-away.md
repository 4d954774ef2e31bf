# The Java example gave every ride away (f8-stiles-7)

**Who found it.** An independent test of the gates.

**How it showed.** After one failed write to its barrier it opened for every rider, told the library that it had not, and had each fare refunded.

**Cause.** `PrintStream.checkError()` stays true for good.

**Fix.** It writes to the barrier without a buffer, and a failed write throws.

**Test.** "has the Java gate keep the fares of its rides…", in `c-library.test.ts`.
