# A reload hid a fare that was still open (f8-console-1, f8-console-2)

**Who found it.** An independent test of the console, in Chromium.

**How it showed.** After a reload the gate said "Ready", while a tap in could still hold 900, or while a fare with no ride was being refunded. Offline, it said "Tap again" for ever (U46).

**Cause.** The page followed a card's fares only once a proof had shown the card. And it took every fare that had expired before the reload as told.

**Fix.** It follows the card whose key it keeps. A fare is told only once the gate has let it go.

**Test.** The first three of `web/test/reloads.test.ts`.

**Cost.** None.
