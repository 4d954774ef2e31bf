# A logger's return value crashed the README's gate (f8-clients-5)

**Who found it.** An independent test of the clients.

**Cause.** After a report that failed, `askAfterUnsettled` yielded whatever `warn` had returned, as if it were a settled fare.

**Fix.** That value is dropped.

**Test.** The SDK's "yields nothing of a report that fails…".
