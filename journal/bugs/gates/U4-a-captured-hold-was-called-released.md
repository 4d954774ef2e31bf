# A hold that was captured, or still open, was called released (U4, f8-clients-6)

**Who found it.** Independent tests of the gates.

**How it showed.** The office captured an unused hold before its report came. The service said `released`, and the rider stayed 900 short. A till with another key and a clock that was ahead said the same of a hold that was still open.

**Cause.** The denial `not-authorized` was taken for "it holds nothing, and has cost nothing". It says only that this key cannot close it.

**Fix.** After the close, the service lists the hold's debits in an archive that has reached that close, and refunds the merchant's share of each. A capture that paid others too counts as `stuck`, and the message names it.
Without an archive, only the till's own close releases a hold. One that is found closed is kept for `give-back`.

**Tests.** `paid_back::a_hold_that_an_office_has_captured_…`, and the SDK's "U4".

**Cost.** A till without an archive that loses the answer to its close cannot tell that from a capture, and keeps the file until `give-back` runs.

**What stays.** Such a till does not see a `debit` under the hold that left it open.
