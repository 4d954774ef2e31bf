# A new gateway believed an old revocation list for ever (K32)

**Found by** a review. [The earlier page](../operators/k32-a-gateway-without-the-new-file.md) has what was done before.

**How it showed.** An issuer's server was put back to an earlier file. Running gateways refused the revoked credential, and a new one took it.

**Cause.** Nothing in a list said whether it was the latest.

**Fix.** A list has a signed `exp`, after which no gateway takes a device of that issuer: 90 days for a new issuer. `credential renew` signs it anew, and alerts fire two weeks and two days before the end.
A list without `exp` is read as before, and its issuer's later lists have none until its first `renew`. So an upgrade closes no gate.

| Considered | Why not |
|---|---|
| The newest number in governance | every revocation would need the operators' signatures, and an issuer need not be an operator |
| Only a gateway without a memory refuses an expired list | one that started in time would believe the old list for ever |
| A lifetime of hours | lists are signed offline and published by hand, and an expired one stops all of that issuer's gates |

**Tests.** `revocation_lists::a_new_gateway_believes_an_old_list_…` and `a_new_issuers_lists_expire_…`.

**Cost.** An issuer that does not renew closes its gates.

**Still open.** Within its lifetime an old list is believed, and so, for ever, is one that an issuer signed before it began to date them. A new issuer ends that.
An old `tokens.json` is believed too. It is the gateway's own unsigned configuration, so nothing can show that it is old. `token check` names such a gateway. The expected failures are `a_new_gateway_refuses_a_revoked_credential_…` and `a_new_gateway_refuses_a_removed_token_…`.
