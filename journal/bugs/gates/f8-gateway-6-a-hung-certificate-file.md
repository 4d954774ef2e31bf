# A read of the certificate that hung stopped all handshakes (f8-gateway-6)

**Found by** an independent test of the gateway. **Fixed.**

**How it showed.** With one core and a named pipe for the certificate, 10 of 10 new connections hung, while the probes said 200.

**Cause.** The files were read on the threads that sign handshakes.

**Fix.** They are read on a thread of their own. After 10 s a read counts as failed, in the log and in `ridgeline_gateway_certificate_failures_total`, and the earlier certificate is served.

**Test.** `serving::a_read_of_the_certificate_that_hangs_stops_no_handshake`.

**Cost.** One thread.
