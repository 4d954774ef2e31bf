# A download waited for an hour for a silent gateway (f8-public-1)

**Who found it.** An independent test of the public interfaces.

**How it showed.** `statement --gateway --timeout 2` still waited after 75 s, when the gateway had stopped in mid-download.

**Cause.** A download had an hour to begin and another to end, since totals begin only once all of their lines are read.

**Fix.** The body may take any time, but may pause only for the timeout and 2 s. Until it begins, the command asks the gateway for its genesis once in each timeout, and ends if that gets no answer in 2 s.

**Test.** `silent_gateways.rs`.

**Cost.** Behind a proxy another gateway may give the genesis. A download that has not begun can then still wait for its hour.
