# Another network's acquaintances could erase a spare's key (rescue-x5)

**How it showed.** In an independent review of [promises-12](../promises/promises-12-a-missed-retirement.md#down-for-over-an-hour). A spare's folder had been
used in another network, which listed it in version 1. This network admitted it in a later version. A liar showed it a true directory
from between the two, and it erased its key.

**Cause.** `acquaintances.json` had become proof that a key was once listed, but did not say in which network.

**Fix.** The file names its network. One that names another, or none, counts as empty.

**Test.** `the_acquaintances_of_another_network_erase_no_key`, in `client/tests/governed/departed.rs`.

**Cost.** One more field in that file. A version in it that was lowered by hand still counts; whoever can do that can delete the key too.
