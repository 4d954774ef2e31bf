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
a paid fare is unknown until there is room.

**A damaged token, or a read-only folder,** still only made them warn, and the fare was not in the token once that was mended. There is now no exception:
nothing is shown as final until it is in the token. `pay` finds either fault before it sends a new transfer, and exits with 1. A transfer that
may have been sent is unknown, never failed, and is kept for `--resend`. The token's file has a checksum too, since a changed letter could leave a token
that parses and asks for less.

Three tests in `read_tokens.rs` failed before, and pass: `a_balance_includes_a_fare_that_was_shown_while_the_token_was_damaged`, `with_a_damaged_token_…` and
`from_a_read_only_folder_…`. It costs `verify` a folder that it can write to: in one that it cannot, it exits with 6 and asks for `--state`.
