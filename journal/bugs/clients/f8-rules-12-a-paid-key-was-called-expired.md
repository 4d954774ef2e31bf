# A retry of a paid key was called `expired` (f8-rules-12)

**Found by** an independent test of the payment rules.

**How it showed.** A shard stalled for 33 s during the retry of a top-up. It ended with "Nothing changed, and nothing will", and the payee had the money.

**Cause.** Rules 8 put expiry before a repeat, and the command showed the attempt's end as the payment's. So did `never-executed`.

**Fix.** Rules 9 answer with the repeat, to every client. If an attempt with a chosen key still expires, or is never executed, the command says `unknown`, and to run it again. A receipt does not name its rules, and a closed card is not shown the keys of other signers. It does not sign anew by itself, since that would pay after the expiry that its user gave.

**Test.** `one_name.rs`: `a_key_that_was_paid_is_not_called_expired_or_never_executed`.

**Cost.** A keyed payment that expired or was never executed takes another run to settle. The SDKs are right only from `admin upgrade` on.
