# A balance left out a fare that had just been shown as paid (clients-4, promises-3)

**How it showed.** `lookup`, `verify`, `history`, `feed` or a gateway's list showed a fare. The payee's shard was stalled, and the next balance lacked it.

**Cause.** Only `pay` and `balance` wrote the read token, and lists carried none.

**Fix.** The archive makes the token of whatever it lists (`query/seen.rs`), as if the reader had each receipt. For a credit whose transfer it does not have yet, it
takes all that the account's shards have applied, and their headers' dependencies (Q5). An independent review found those missing: if the payer had just moved, or
the credit was forwarded, the payer's balance could still lack the debit. The commands save that before they print, statements too. A gateway returns it as `read_token`, or in a
statement's header. The console keeps its token across a reload, with the balances that it has shown.

**Tests.** `a_balance_includes_a_fare_that_any_command_or_list_has_shown`, in `crates/cli/tests/processes/read_tokens.rs`, tries twelve ways.
`a_credit_that_is_listed_before_its_transfer_is_archived_is_in_the_token` and the two `the_token_of_a_listed_credit_…` are among the archive's.
The console's is the last of `web/test/hearsay.test.ts`.

**Cost.** A column in the archive's table `shards`. A query for each pair of shards in a page. A gateway reads a statement of over 4,096 lines twice, once before its first byte. The commands that ask an
archive need a folder that they can write to, and `verify` has `--state`. After a page with a credit whose payer's shard is not archived yet, the next page
is `behind` until it is. A receipt that old keys forged, and offline `verify` accepted, can hold up that client's reads until its token is deleted.

**A second review.** `pay` and `verify` only warned if the token could not be written. Once the fault had passed, a balance could leave their fare out.
They now say unknown, and `pay` keeps the transfer for `--resend` (`a_fare_is_not_shown_as_final_while_a_fault_keeps_it_out_of_the_token`). So on a full disk
a paid fare is unknown until there is room. They still warn if the token is damaged or the folder read-only, where `balance` fails until someone steps in.

**Still open.** A fare that was shown while the token was damaged is not in the token once that is mended, and the payee's next balance can lack it.
`a_balance_includes_a_fare_that_was_shown_while_the_token_was_damaged` is an expected failure. A read-only folder takes the same path
(`may_read_after`) and has no test, because permissions do not bind a test that runs as root. There was no time to try a fix.
