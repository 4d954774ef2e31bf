# A chain that had expired was served, and was ready (f8-gateway-13)

**Who found it.** An independent test of the gateway.

**How it showed.** A renewal with an expired intermediate replaced a working chain. Callers refused it, while `/ready` said 200 and the metric gave 90 days.

**Cause.** Only the first certificate's dates were read.

**Fix.** A chain lasts while the certificate and its issuer's both do, by the best of the issuer's certificates in the file.

**Test.** `messages::a_certificate_lasts_no_longer_than_its_issuers`.

**Cost.** Certificates above the issuer's are not counted, since the gateway cannot tell a second intermediate from a spare cross-certificate.
