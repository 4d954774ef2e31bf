# A gate opens on a receipt, or the fare is refunded

**Problem.** A gate could not undo a fare, so it had eight rules for living with one in doubt: it owed rides, kept change, honoured fares on trust, barred cards, withdrew fares and sent probes.
[fares-in-doubt.md](fares-in-doubt.md) and [K2](../bugs/gates/K2-a-rider-who-walks-away.md) tell how they grew. Many pages in `bugs/gates/` are about those rules. Five bugs were left, and four were shown again on real processes of `054f3004`:

| Bug | What happened |
|---|---|
| K2 | After a gateway's pause of 2 s, a ride of 250 cost 500 |
| refunds-x1 | That fare was then paid back twice |
| booths-7 | Two rides cost 250: the office refunded a fare, and its card kept its ride |
| clients-10 | After 92 s without a gateway, a gate opened for an empty card |

The only way to give a fare back was a till: a key on the gate that could pay anyone. An account has 16 cards, so thousands of gates shared one.

**The cause.** A paid fare could become either a ride or a refund at any later time, and two parties could refund it. Rules 8 end the second: the ledger keeps a fare's refunds within it. This decision ends the first.
A fare can be a ride for 30 s, and after that only a refund. [The manual](../../docs/gates.md) has the four rules. A card terminal does the same after a timeout.

## The choices

Options without figures were judged on paper.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who signs the refund? | One stateless service of the merchant's | A till on each gate stays as an option, since the manual of `054f3004` shows it. A refund that needs no key would let anyone who knows a fare undo it |
| What is the service? | A gateway with one more route | A server of its own would need its own TLS, credentials, limits, stop and probes. The cost is that the process with the key serves a gateway's routes too. The key stays in a closure of the command's, outside the gateway's crate |
| Who may report? | A second token, with a new scope, `refund:MERCHANT` | `pay` was the first plan. But a rider knows the bytes that the card signed, and any other merchant's gate has `pay`: either could have a ride refunded. A credential that is bound to the payee fails for the same reason if an app has one. The cost is that each gate has two |
| Who finds out whether it was paid? | The gate first, and it keeps the proof. The service verifies that, or asks for itself | With the service alone the gate would be about 40 lines shorter. But validators forget a fare, so a service that is down for an hour would need an archive. And old folders have receipts that nobody else may have |
| Does the gate verify the refund? | No. It takes the service's word, if the answer names the fare and one of six outcomes | The service is the merchant's, who could as well delete the folder. A receipt would also show the merchant's balance to every gate. A gateway's word is never taken, and a till verifies its own receipts |
| Is a live fare sent again in the background? | No, only at its card's tap | It used to be. That charges a rider who has left, for a fare that never arrived, and adds load to a slow shard. Once it has expired, sending it can only fetch its receipt. This alone removed withdrawn fares and probes |
| How does a fare never both open and get refunded? | It is renamed into `unused/`, and that is synced, under the lock that a tap holds | Comparing the expiry with the clock at both places fails when the clock goes back, or a tap is under way at the expiry |
| One sync before sending? | The fare is written into an empty file whose name is already on disk, and then renamed without a sync | A log with one `fdatasync` needs checksums, compaction, and room on a full disk to say that a fare has had its ride. Numbered slots need every tap to read them all. Syncing only a new file works on ext4, but nothing promises it |

**Refunding the rest.** The service asks for the whole fare under the gates' key. If an office has refunded a part, the ledger answers with the sum so far, and the service asks for the difference.
An old folder may owe only a fare's change. The fare's price is then no bound, so the gates' key is the one under which the ledger files an old till's return.

## What each failure costs

| Failure | Result |
|---|---|
| Killed before the sync | Nothing was sent |
| Killed before the barrier opens | The next tap opens it, or the fare is refunded |
| Killed between opening and forgetting | One free ride: a second opening or a refund, never both. The other order would keep a rider's money, and no order avoids both |
| A power cut that undoes the renaming | The spare file is not empty, so its fare is reported |
| A full disk | No new fare is signed for. Forgetting and reporting need no room, and a proof that cannot be kept is used from memory |
| A disk that cannot delete | `tap` fails after `open`, and the examples stop, or each tap would ride |
| A damaged file | It bars nobody, and stays for the operator. Its name has the card and the id |
| A clock that was ahead | The fare opens nothing. It is kept until it has expired, since whoever has its bytes could still have it paid |
| A recovery | The old network's archive and the cut say whether it was carried over. That is the archive's word, as for `pay --resend`. A fare that may be one of the export's debts is left to a person |

## Figures

Syncs in one tap, counted with `strace`. Both languages had the same counts, but for one sync fewer at the end in the old TypeScript gate.

| | Before sending | From the receipt to opening | After opening |
|---|---|---|---|
| `054f3004` | 2 | 4 | 2 |
| now | 1 | 0 | 3 |

The Rust example also asked governance within a tap once a minute, for up to 200 ms, and saved the answer there. That now happens beside the taps. No wait was measured, since the machine was busy.

`gate.test.ts` runs a gate of each language and an office under lost requests, lost answers and kills. With seed 1, 118 rides opened, 17 fares were refunded, 9 of them also in part or whole by the office, and 28 kills gave 4 rides away.
Half of the kills aim at the moment of opening. A gate that never forgets a fare fails that test with 68 free rides, and one that never reports has a rider pay 604 for 505.

Both gates of `054f3004` were run on an upgraded network. They took fares. Their tills gave back a fare once, also from a stale copy of the folder, and left those that the office had refunded. New gates on those folders refunded the rest.

## Wrong guesses

- **The size.** The plan was that 1,200 of the gates' 1,807 lines of code would go. They now have 1,422, and the service added 259 to the command and the gateway. The rules of a tap shrank to 25 lines.
  But each library needs its folder, its retries, a client of the service and still a till, and the plan had counted none of those.
- **One token for both.** At first a gate's token had `pay` and `refund:`. But a gateway sees that token, and every fare. A proxy that replayed what it had seen got three rides of three refunded.
  The service now refuses a token that may pay, and a gate does not start with the same for both.
- **The fault test** first compared all free rides with all kills, 4 with 28, which would have hidden a bug that gave 24 away. It now allows a free ride only where that very ride's gate was killed before its next answer.
- **A receipt was taken for a rider.** A test that delayed the fare's sync by 12 s showed K2 again: the rider had left and paid elsewhere, and the first gate opened for nobody. A tap's patience bounded only the request.
  A receipt now opens only within 5 s of the card's signing, by the steady clock. In TypeScript that is 4 s beyond `patienceMs`.
- **The receipt's copy.** It is now written after the barrier opens, so a kill just then loses it. A test that counted receipts found that out. The archive has them all.
- **The console** seemed to need only new words. Its "paid: tap again" rested on the resending in the background, and it learnt of a ride in another tab from the fare's receipt. A receipt no longer means a ride, so it notes how each fare ended.
- **A fare that was never sent** is not always provable. Validators that have restarted sign no absence of an old expiry, and the word of this network's archive is not taken. Such a file is asked after every 30 s until someone deletes it.
  A paid fare looks the same without an archive, and at first nothing told the operator. After five minutes it now counts as `stuck`.

## What stays

- A rider is one fare short from the tap until its refund: 30 s, or as long as that gate or the service is cut off. A gate whose disk is lost takes its unused fares with it.
- A refund that is sent as a plain transfer is not known to be one. One that bears the fare's id could be told, as `054f3004` did by its archive. But in the ledger that would cost every plain fare a look-up, and a search of the archive races with the transfer. The manual says to use `refund`.
  For what an old folder owes, the archive is searched. At first a service without one went ahead, and a fare that had been paid back by hand was refunded again. Such fares now wait for an archive.
- Whoever steals a gate can have the fares refunded whose signed bytes it sees from then on, until its credential is revoked. The money goes only to those who paid.
  It can also use up the limit of the service's card with fares of its own, and honest refunds then wait for the next day.
- An office's refund within a fare's 30 s does not stop its ride. `refund` could wait for the expiry, but every refund at a counter would then take up to two minutes.
- A refunded fare still counts against the limit of the rider's card.
