# Other people's balances, in receipts and proofs

**The problem.** An independent review found two ways round the gateway's scopes, on real processes and with default settings.

- A merchant got 403 for a rider's balance, and then read it in the fare's receipt. A rider read a treasury's likewise.
- A token for one balance got the account's whole page, with up to 15 other addresses and balances. A key can be ground until it lands
  beside a victim.

Both had to be closed without changing a stored format.

## Receipts

The payer's balance is in the settlement, under the block's root. It cannot be taken out of a receipt that still verifies.

| Option | Verdict |
|---|---|
| Drop the readable `balance`, and keep `bytes` | hides nothing |
| Keep giving receipts to `pay` tokens that know the id | a merchant has a gate's token, and its history lists every id |
| Take the exact `expiry` as proof of holding the transfer, so that old gates need no change | it is the block's time plus a usual lifetime, and can be guessed |
| Seal the balance under the payer's signature | the full answer, since it also covers a receipt that is handed on. It changes the rules, and came later, with [format 5](format-5.md) |
| **The receipt goes to the payer's scope, or to whoever shows the signature; others get the outcome** | chosen. An old gate must add one header |

The signature travels in a header, since proxies log URLs. The answer without a proof keeps its readable fields under `receipt`, so
a merchant's program that reads only those goes on working.

A validator used to answer a resend before it checked the signature. It now checks first, and charges 200 µs of the connection's
allowance in place of 40. The gateway already checked.

## Balances

| Option | Verdict |
|---|---|
| Hash each account of a page by itself | changes the state's format, and a balance can be guessed from its hash |
| Salt the tree | costs every fare, and a neighbour's hash would still change at each of their taps |
| The gateway's word | a rider could no longer verify |
| Each validator reads the account from its own state | they keep only the latest, so five would seldom sign for the same block |
| **The gateway shows its proof to the validators, and five sign what it proves** (Q7) | chosen. Fares pay nothing, and validators keep nothing |

- All seven are asked at once, so two that lie or are silent cost no time.
- A validator that is behind the block refuses, and is asked again after 2 ms, doubling. That spares it a queue.
- At the last block of a set of keys, one signer has left. If five cannot be had within a second, the gateway reads a later block.
- The reading keeps its certificate. That is five more signatures to verify, but clients judge retired keys by the same code as before.

Two shards with 300,000 wallets, a development build, loopback, and a machine that was overloaded with other work. The two kinds of read
took turns, so compare them only with each other.

| One read of a balance | Page | Attested |
|---|---|---|
| over HTTP: median and p90 of 200 | 3.1 and 9.4 ms | 4.4 and 10.7 ms |
| through the SDK: median and p90 of 100 | 27 and 47 ms | 45 and 79 ms |
| the answer's length | 2,615 bytes | 2,162 bytes |

The SDK has five more signatures to check, in JavaScript. Skipping the certificate should win that back, since an attestation implies
finality. No fare waits for it, so we left it.

## What stays

- A receipt shows its payer's balance to whoever is handed it, the gate included.
- Hashes of settlements are not salted. One who knows all else of a fare, and gets its hash as a sibling in another receipt or as the root of
  a block with one fare, can try balances until one fits. We have not tried that. Sealing would close it.
- An access key reads every balance and block. So it does not matter yet that a forged copy, which waits unverified in a validator's
  mempool while the true transfer becomes final, is answered with the receipt. It will once access keys have roles.

**Tests.** `crates/cli/tests/processes/privacy.rs`, `crates/validator/tests/stories/balances.rs`, the `attested_balances` of
`verdicts.json` in Rust, TypeScript and Python, and the SDK's `balance.test.ts` and `network.test.ts`.

## An independent review

- **Can an old gate keep settling?** No. We hoped to answer a resend that is past its grace from the archive, since a resend shows the signature.
  But the earlier gates and SDK go by their own clocks, and never resend such a fare. They get the outcome, and rightly settle nothing without a
  proof. The changelog now says that this bars the card, and to add the header first.
- **Does the dearer resend get a gateway told `busy`?** Not in a failover. On the virtual clock one gateway sent one shard 2,100 and 6,000 fares a
  second, over round trips of 20 ms, and gave a fare up at once if it was turned away. None was, whether the leader was killed, cut off, or paused beside a dead follower. Under a
  mute leader 585 and 230 were, and we blamed the resends. That was wrong: with the old charge of 40 µs every figure was the same. With the usual patience all were paid.
- **Attested reads at a change of keys,** on real processes: all 620 were answered, the slowest in 0.23 s. Two validators were frozen or dead; then the dead one was replaced, and
  a live one beside the frozen one.
- The merchant's look-up in `archives.rs` no longer verifies a receipt, since it gets none. `privacy.rs` does, for each of the three who may have it.
