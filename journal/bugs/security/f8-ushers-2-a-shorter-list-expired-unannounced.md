# A revocation list whose lifetime was shortened expired with no warning (f8-ushers-2)

**Found by** an independent test of the fix of [K32](f8-k32-an-old-list-is-believed-for-ever.md).

**How it showed.** After `credential renew` with a shorter `--list-valid-for`, a running gateway and its alerts went by the earlier list's expiry. At its next restart it refused all of the issuer's devices.

**Cause.** Merging two lists kept the later `exp`, while only the higher number is kept on disk.

**Fix.** The expiry is that of the later list: the one with the higher number, or else the later `iat`. `credential check`, which succeeded with an expired list, now says that it has expired.

**Tests.** `revocation_lists::a_running_gateway_goes_by_…` and `of_two_lists_…`.

**Cost.** None.
