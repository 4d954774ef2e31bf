# A fare that was never sent was never settled (U31)

**Who found it.** The work on [unused fares](../../decisions/open-or-reverse.md#wrong-guesses), and then an independent test of the known issues.

**How it showed.** A gate was offline at a tap, and the validators were restarted before it came back. It reported that fare every 30 s for ever, and the service counted it as `stuck`. The rider had lost nothing.

**Cause.** Validators that have restarted from a snapshot sign no absence of an older expiry, and the service did not take its archive's word.

**Fix.** The service and `give-back` take their own archive's `not-found`, once the validators have proven neither a payment nor an absence. The archive says that only if it has every block in which the fare could have run. A gate still takes no gateway's word.

**Test.** `a_fare_that_was_never_sent_is_settled_by_the_archive_when_the_validators_cannot_tell`.

**Cost.** Whoever can delete a fare from the merchant's archive unnoticed can keep its refund from the rider. Without an archive such a fare still needs the operator.
