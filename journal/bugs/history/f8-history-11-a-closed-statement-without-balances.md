# A closed statement had no balances, and a gateway could not check a first one (f8-history-11, f8-newcomer-5)

**Found by** independent tests of the archive and of the manual.

**How it showed.** An account that had never moved got `closing,0,0,,`, and after its first fare `closing,0,0,10000,` for the same day. A gateway with the documented files called every first statement `unchecked`, for ever.

**Cause.** The index knew a balance only from a movement. The opening balance was in a file of the reader's, which a gateway does not get, and which says nothing once old history is deleted.

**Fix.** The index has every balance where its history begins: at the genesis, or at its horizon (`balances.rs`). Statements take an idle account's from there, and every list holds its oldest movement against it.
An archive adds the opening balances to an index that lacks them, from `openings/`, in the background. Where the balance is still unknown, the last line says `so far`, and the answer is `unchecked`.
That is so for an idle account after a gap, and for a bucket that was in neither shard's snapshot at the horizon.

A proven balance was considered for idle accounts. It cannot tell them from accounts whose rows are all lost, and does nothing for the first movement.

**Cost.** 40 bytes of the index for each account, written again at each deletion of a day, and one more request for a page that reaches the oldest movement.

**Tests.** `statements`, `lost_first_movements_show_by_the_indexs_opening_balances_alone_or_by_the_readers`, `retention`, and `a_gateway_without_the_openings_confirms_statements_of_accounts_that_opened_with_money`.
