# One issuer's server kept new gateways unready (U28)

**Found by** a review, and reproduced by an independent test.

**How it showed.** With one of two issuers' servers down, a new gateway's `/ready` was 503 for good, though it could serve the other's gates.

**Cause.** It waited for every list, since it told the devices of a missing one 401, as if their credentials were bad.

**Fix.** It tells them 504 `unknown`, so that they turn to their spare. It is unready only if it can serve no gate at all: it has no issuer's list, no token that pays or refunds, and no riders.

**Test.** `revocation_lists::one_issuers_server_that_is_down_…`. `credentials::a_gateway_needs_a_list_…` now expects 504 where it expected 401.

**Cost.** A roll onto empty disks during such an outage stops that issuer's devices. `RevocationsStale` fires for the first new gateway after a minute.
