# One truth after a recovery

**The problem.** An export counts the blocks of backups, which are nearly always ahead of the archive. Commands asked only the archive, so they guessed or refused (operator-2, 4, 7 and 8).
And a kept credit was matched by payee and amount, which says nothing where every fare has one price (operator-1).

## Where the last blocks go

| Option | Why not |
|---|---|
| Append them to the old archive's record | An export changes no source, and some counted blocks have no certificate |
| Take a receipt wherever a fare is named | `claims.bin` can prove one, but `refund` has only an id, and no receipt proves that something was not paid |
| A file that the cut's hash covers | Networks that are recovered already could never get one, and earlier releases would refuse the cut |
| **`tail.bin`, which names each shard's end** | Chosen |

The file has every transaction that took effect between the archives' ends and the cut. A second export from the same sources gives a file that fits a network which is open already.
It has a checksum, but the genesis does not vouch for it: it is trusted as the network's folder is. It has no proofs, so `pay --resend` gives the export's word and no receipt.
It is read whole, and only when the archive does not answer. After an archive's long outage under load it is large; that was not measured.

The first plan was only to add the tail. That would have left an archive with an old gap or a deleted day as useless as before (keepers-2). So a question now needs only the payer's shards, and only blocks that could have executed the payment.

## Whose a credit is

A debt's row has the credit's place in its stream, and so has a receipt. The `--state` folder did not, and it is what most payers have, so it now notes the places too.
Places differ if a lost block sent the credit on, so a different place proves nothing where its receiver has lost blocks and the payee has moved.

With no place, counting the payment as paid may rob the payee, and leaving it out may pay twice. A key with terms that no payment has does neither: its retry is denied, and the owner asks the payee.
Only one payment is held back so for each credit. A refund has no such form, and counts as made if its rider has kept an equal credit.
