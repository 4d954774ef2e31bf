# The same order from a second folder pays again (K1)

**Who found it.** A review of saved files.

**How it showed.** `pay` with the same payer, payee, amount and reference, from another `--state` folder, paid again.

**Cause.** Only the folder remembers an order. A shard remembers ids, and only for minutes.

**First fix,** in part. An order with a reference is first searched for in the archive, if the command has one, as far as a fresh reading of the payer's shard. If it was paid, the command refuses.

**Other ways.** These were worked through, and not built. A nonce that is derived from the order gives the same id only with the same expiry. Expiries could be rounded to a window of at most two
minutes, so runs on both sides of its edge still pay twice, and a declined order could not be made anew. A ledger that refuses a repeated reference must keep every one for ever, and move them with accounts.
Refusing to pay without a current archive would make every payment depend on one.

**Cost.** With an archive, such an order takes one more read, and waits for the archive: at most 4 s.

**What stayed.** An order without a reference, a machine with no current archive, and two runs at once.

**Second fix.** The ledger refuses the order ([M10, and the options](../../decisions/running-once.md)). "Must keep every one for ever" above was a wrong guess: a bounded number serves all retries, and the archive the rest.
The wait for the archive is deleted, and with it the use of this machine's clock, which left a part of after-4's window. One search stays, for what the ledger does not know. After a recovery the export's fingerprints answer.

**Third fix.** That left an order that its bucket had forgotten, or that was paid under rules 5, where no archive was at hand. A review said to refuse those, as refunds are.
Under [rules 7](../../decisions/running-once.md#rules-7) the ledger does, unless the archive or `--not-before` covers what it lacks. Under earlier rules the command waits for the archive.
After a recovery it refuses an order if the export has forgotten some of the payer's, or the cut is missing. Its tests are in `forgotten.rs`.

**Cost.** Without an archive, a new order needs `--not-before` from a payer with over 2,048 orders, and in a network that began before rules 6. In any network that began before rules 7, a folder's first order takes one more round trip.

**An independent tester of that fix** found these.

| Find | What happened | Now |
|---|---|---|
| wages-1 | An order of rules 5 was paid again after an upgrade and a recovery | an earlier network that began before rules 6 answers for nothing, so `--not-before` must |
| wages-3 | Under rules 5, two folders at once both pay | open: that ledger checks nothing, and no archive can order them |
| wages-4 | A busy payer was refused while another shard was down | only the payer's shards count |
| wages-5 | A bucket that overflowed under rules 6 refuses new orders until the hour of the upgrade ends | open: rules 6 kept only hours. The command could name the next hour, but the ledger would then not check the payer's own list either |
| wages-6 | Adding a shard had every payer of an upgraded network refused | as wages-4. Orders are still refused for about a second after the switch |
| counters-5 | Before the upgrade, a frozen archive held an order for 30 s, whatever its timeout | all searches and the sending share the timeout |
| counters-8 | An order that the ledger called paid before was not in the read token, so its payee's balance could lack it | the command reads the payer's balance first, if its key may and the shard answers |
| counters-9 | A payer who had used one reference 500,000 times could not use it again: the search outlasted its time | the payer's list and the payee's take turns, until one ends. It stays if both are that long |
| wages-8 | A shard that could not be asked gave the code `other` | it has its own code |

Another tester found that a frozen archive expired every debit (kiosks-6), and that a payment which the archive showed was not in the read token (kiosks-10). The search now gets half the timeout, a debit is signed after it,
and the row is verified and remembered.

**What stays.** An order that was paid with a random nonce, by an SDK, `4eb78bfe` or `--allow-duplicate`, on a machine with no archive that shows it. It looks like any fare, and the ledger cannot keep those.
Without a reference, two folders make two orders by design.

**Tests.** In `paying_once`: `an_order_is_not_paid_from_a_second_folder_that_has_no_archive`, which was the expected failure; `an_order_that_several_folders_run_at_once_…`; and `an_order_that_the_archive_shows_as_paid_…`.
The expected failures for what stays, wages-3 and wages-5 are in the chain's `fingerprints.rs`.
The first two were seen to fail with a ledger that looks up no fingerprint.

An independent tester of the clients showed the slow clock's window with a key that only pays (turnstiles-10): 18 of 20 orders were paid twice. Now none is.

**Fourth fix, in the ledger.** [Rules 8](../../decisions/idempotency-keys.md) know a payment by a key that belongs to the account, so the command, the SDKs and a replaced card all meet the same row.
wages-3 ends because a keyed payment enters no block before the switch, and two at once pay once after it. wages-5 ends because a signer can say that it has checked the past, whatever the hour.
A payment without a key still looks like any fare: that is now a stated rule. The tests are in the chain's `keys.rs` and `key_upgrades.rs`, in place of the three expected failures.

**In the command.** It [derives the key](../../decisions/paying-by-keys.md) from payees, amounts and reference, so `debit`, `card replace`, `debit`, `pay` costs 1,200 and not 3,600. `--not-before` is gone.
The tests on real processes are in `idempotency_keys.rs` (`a_key_is_paid_once_…`, `one_reference_is_paid_once_…`) and `forgotten.rs` (wages-3: `under_rules_5_two_folders_…`; wages-5: `a_bucket_that_has_just_overflowed_…`).

**Why the rest cannot be mended,** for a second reader. A payment with no key and a reference has the same bytes as a gate's fare with a reference. To stop a later payment of the same terms, the ledger would have to keep a row
for every such fare, which a plain fare must not cost. It would also refuse the second of two honest fares that share a reference, such as a bus line's name. Only the sender knows which it means, and the key is how it says so.
The command still searches an archive that is at hand, as before, so nobody has less protection than they had. The manual's rule is in [paying-once.md](../../../docs/paying-once.md#without-a-key).
