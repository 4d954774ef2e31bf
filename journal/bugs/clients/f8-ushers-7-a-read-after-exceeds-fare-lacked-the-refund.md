# After `exceeds-fare`, a read lacked the refund that it showed (f8-ushers-7)

**Found by** an independent test of the fix of [f8-record-1](f8-record-1-a-read-after-repeated-lacks-the-payment.md).

**How it showed.** A second office was told `refunded: 250`. With that answer's token, the rider's balance lacked the 250 in up to 9 of 20 tries.

**Cause.** Only a repeat was taken to show an earlier payment.

**Fix.** `Denial::shows_a_payment`, and `showsAPayment` in TypeScript, also name `exceeds-fare` with a sum, and `key-reused`. Clients, gateways, archives and `verify` go by that.

**Tests.** `answers_then_reads::no_read_lacks_the_refund_…`, and `repeats.test.ts`.

**Cost.** These denials take one more read, and end as `unknown` if it fails.

**Not covered.** By reading, a plain transfer with a once-only nonce that is declined as a repeat takes no such read.
