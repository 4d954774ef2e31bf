# `deploy check` passed a genesis that was dated ahead, or lopsided (security-x3)

**How it showed.** An independent review attacked runbooks-4 with the genesis's other fields. Dated a year ahead, it passed `deploy check`, and
the shards got ready. Then `pay` exited with 6, and `admin` with 8. An honest assembler's wrong clock does the same. A genesis that gave
one shard all buckets but one passed too.

**Cause.** Every expiry before the genesis's time is closed (M3). The check looked at neither the time nor the placement.

**Fix.** It refuses a time that is over 15 s ahead of its host's clock, and any placement but the even one.

**Test.** `a_genesis_that_would_not_serve_does_not_pass_the_check`, in `crates/cli/tests/processes/deploying.rs`.

**Cost.** The check fails on a host whose clock is set before the genesis.
