# A rider got the fare back, and the ride too (booths-7)

**Who found it.** An independent test of the gates. It had become a rule of the manual.

**How it showed.** A tap's answer was lost, the office refunded the fare at once, and the second tap opened on the first receipt.

**Cause.** A gate's fare can be a ride until it expires, and a gate hears of no refund.

**Fix.** A gate begins its fares' nonces with `gate:`. The command and both SDKs refund such a fare only 5 s after its expiry, when no tap can open for it.
Waiting for every fare had been declined, since any refund at a counter would take up to two minutes. With the mark, only a gate's fare of the last 35 s waits.
A gate cannot ask whether a fare was refunded: its token may not read the merchant's account, and that would add a trip to the second tap.

**Tests.** `paid_back::a_fare_that_an_office_has_refunded_opens_no_gate`, and the SDK's "booths-7".

**What stays.** Gates of earlier releases set no mark. An office may still choose to refund a fare that has had its ride, since only the gate knows.
