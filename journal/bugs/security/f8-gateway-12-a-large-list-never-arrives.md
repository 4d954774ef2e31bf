# A large revocation list never arrived (f8-gateway-12)

**Found by** an independent test of the gateway.

**How it showed.** With a list of 27 MB and 50 Mbit/s, a revoked device went on paying.

**Cause.** The whole download had 4 s, and each try began anew.

**Fix.** Each read has 4 s, and the whole five minutes. A gateway that starts waits 20 s at most for its first fetches.

**Test.** `revocation_lists::a_list_that_takes_long_to_arrive_is_applied`.

**Cost.** A server that drips can delay the next fetch by five minutes, and `RevocationsStale` fires after one. An unchanged list is still fetched whole: common servers date a file to the second, so a conditional request could miss a revocation.
