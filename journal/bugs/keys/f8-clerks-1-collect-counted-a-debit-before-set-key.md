# `collect` counted what the account's earlier key paid a friend (f8-clerks-1)

**Who found it.** An independent test of the fixes to the back office.

**How it showed.** A rider made a hold for its own address, paid a friend 750 under it, and gave the account the office's key. `collect --owed 750` exited with 0, and the operator had nothing. `32b0f75c` does the same.

**Cause.** An authorization for the account's address follows the account's key. The office saw its own key on it, and so read no debits.

**Fix.** The debits are also read if the key that signs is not the one that the record names. TypeScript does the same.

**Tests.** `owed::collect_counts_nothing_that_the_accounts_earlier_key_…` of the command, and its like in `owed.test.ts`.

**Cost.** One list from the archive, for such an authorization alone.
