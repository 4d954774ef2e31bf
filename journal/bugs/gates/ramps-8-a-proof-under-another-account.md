# A proof of payment could name any account of the payer's shard (ramps-8)

**Found by.** An independent tester of the gates, on real processes.

**How it showed.** `GET /v1/accounts/A/payments/ID` gave five signatures under an account A that had never paid anything. In Rust, `AttestedPayment::verify` took them.

**Cause.** A settlement has its payer's bucket, and not its payer. A tombstone has neither. So validators go by the id, and sign whatever account they are asked with.

**Fix.** An id is the hash of its transaction, so that says who paid. Every way to ask for a proof, or to check one, now takes the signed transaction:
the gateway in the header `Signed-Bytes`, and `Client::attested_payment` and `AttestedPayment::verify` as an argument. TypeScript checked this already, and now sends the header.
Python, the command and the console ask for no such proof by account.

| Weighed on paper | Why not |
|---|---|
| Put the account in the tombstone | Settlements that came in a snapshot or with a bucket have none. Their fares could no longer be proven paid, and so not be given back |
| Put the bucket in the tombstone | Anybody can make an account in a given bucket |
| Show the validators the transaction | A validator of an earlier build closes the link at a request that it does not know |

**What stays.** A validator that is asked directly still signs the account that it is given. No check takes those signatures, since the first step of each is against the transaction.

**Cost.** One header. A gate that does not send it gets 400, and its fare stays unsettled until the gate is updated, or an archive answers.

**Tests.** `proofs_of_payment.rs` in `crates/cli/tests/processes/`.
