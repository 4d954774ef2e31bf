# A client of the old network was told "never executed", and paid again (sdk-4)

**Who found it.** An independent tester of the SDKs.

**How it showed.** The gateway came back at the same URL with the new network. A running client that trusted it signed a paid 700 anew.

**Cause.** That of [ops-9](ops-9-a-carried-fare-was-never-executed.md), and the look-up named no network.

**Fix.** The SDK sends `network=`, and a gateway of any other answers `other-network`. That also covers a gateway that is left on the old network.

**Cost.** None.

**Test.** `continuity::its_gateway_and_archive_deny_nothing_of_the_time_before`.
