# The tools around authorizations

The ledger had cards, holds and mandates, and only a Rust program could use them. These are the choices made for the gateway, the command, the gate and the back office.

## One path for transfers and operations

The gateway, `pay` and the gate each had their own way not to pay twice. Each now takes a `Transaction`, and a saved receipt is generic over its kind, so `verify` judges old keys and
exports once. An operation's order leaves out `until` as well as the nonce and the expiry: `--valid-for` counts from now, so a command that was run again would have been a new order.

## Payouts

| Question | Options | Chosen, and why |
|---|---|---|
| What is hashed | the file's bytes; its lines in order; its lines sorted | sorted. A spreadsheet that sorts or saves a paid file again would otherwise make it a new payout |
| A `prepare` that is killed, or runs twice at once | save the signed holds first, and resend them; or let the oldest hold with a part's reference be that part's | the oldest. The first needs "never executed" after the grace, and lets two plans of one file both pay. The design's "refuse a hash that the archive has seen" would have made a killed `prepare` block its file for ever, so only a used or closed hold refuses |
| The plan | only ids and the hash; with a checksum | a checksum. Two holds of equal sums that changed places would pay some lines twice |
| An archive with a gap | always refuse; ignore it; take the caller's word for a time | `--not-before`. One old gap would otherwise end all payouts |

An independent review found three ways to pay a file twice.
- Saved with decomposed accents, it had another hash. Lines and names are now sorted and hashed in NFC, and paid as written.
- In a recovered network, `prepare` made new holds and wrote over the old plan. It now needs `--not-before`, as after a gap. Records keep no reference, so the old holds cannot be found.
- By reading: "oldest" goes by block time, which need not rise across a move. So a spare hold that has paid anything now refuses the lines too.

One debit at a time from each of 8 holds paid 100,000 lines in 40 s, at 26 ms a debit. At the scorecard's median of 38 ms that would be 60 s. So sending
several ahead, with consecutive `expected`, was not tried.

## Refunds

They count plain transfers with the fare's id as their reference too. A fare that is found by the id of a later leg gets the debit's id as its reference, or each leg's id would allow a whole refund.

## A gate that is refused

Rule 5 honoured any fare without a receipt after 90 s. So a gate with a revoked credential gave 1,000 rides a day.

| Option | What goes wrong |
|---|---|
| Forget a fare that was refused | a gateway that passes it on and says 401 charges the rider twice |
| Bar its card for good | an expired credential bars everyone who tapped |
| Honour nothing while the last answer was a refusal | a credential with the wrong payee may still look fares up, so the gate seems mended as soon as the fare is past its grace |
| The same, until any fare is paid | a `max_amount` that is too low gives the dear rides away, since cheap ones are paid |
| **The same, for each price; and one card signs at a time** | once it is mended, one fare for each 90 s and price is honoured. A lying gateway can stop rule 5, but it can close the gate anyway |

## Riders

`--riders` is off by default, because anyone can make a key, and riders then compete with callers that have not shown a token yet. Their JWTs are not cached, and do not share the
devices' queue or cache, which free keys could flush. Whether a card is open is read for each GET, and not for a submission: the ledger judges that, and a read would add to every phone's fare.
