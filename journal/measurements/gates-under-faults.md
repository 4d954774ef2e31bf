# Gates under faults

An independent test of [open or reverse](../decisions/open-or-reverse.md), on real processes of debug builds. It began from the manual, and read the code for leads.
Each gate sat behind a proxy that could lose requests or answers. The test kept its own books: the rides that opened, against each rider's balance.
Every case ran at both example gates, but for cards and holds, which ran at the TypeScript `Gate` alone.

## What it found

| | What happened | The ending |
|---|---|---|
| 1 | A gate showed its gateway the token that has fares refunded, and each fare. A proxy replayed both, and 3 of 3 rides that had opened were refunded | The service takes only a second token, without `pay`. The replay now gets nothing |
| 2 | A fare's sync took 12 s. The rider used another gate, and the first then opened for nobody. One ride cost 500, for good | A receipt opens only within 5 s of the signing. The ride now costs 250 |
| 3 | An old folder's fare had been paid back by hand before the upgrade. A service without an archive paid it again. With one it did not | Without an archive, what an old folder owes now waits. That was tried again at the service, and not at a till |
| 4 | A gate was cut off for over two minutes while a busy shard was rolled. Without an archive its paid fare was never refunded, and the alert stayed at 0. `give-back` said to try again in two minutes | After five minutes it is `stuck`, and `give-back` exits with 3. The refund still takes an archive, and a fare that was never sent raises the alert too |
| 5 | The console was opened again after a Tap in had timed out and expired. It offered Tap out, and took 420 for no entry | Tap out is off until the gate has opened for the hold |
| 6 | A gate whose clock was 40 s behind said `expired` to each rider | It is out of service |
| 7 | A service with an unknown card started, and was ready | It does not start. With `--till` alone and the wrong key, it still does |
| 8 | The office refunded a fare within its 30 s, and the card then rode on it | A rule of the manual |
| 9 | A refunded fare of 600, or a released hold of 900, left a card with a limit of 1,000 denied for the day | A rule of the manual |
| 10 | A gate's token used up the service's daily limit with a fare of its own. The manual had said that it could do no such harm | The manual says so |
| 11 | A hold that the office had captured was reported as `released` | The manual says so |

The manual also lacked that a card makes at most 262,144 refunds in 90 days, and that an issuer must be allowed the scope `refund`. Both are there now.

## What held

Two storms of seven minutes had six gates, two gateways, two services and two offices, on two shards. A third of all fares and reports lost their request or their answer.
Gates, gateways and services were paused and killed. Shards and governance were stalled for up to 40 s, or killed whole. A killed gate came back in either language.

| | Rides | Taps left unknown | Fares refunded | Gates killed | Free rides | Riders who overpaid |
|---|---|---|---|---|---|---|
| before the fixes | 17,686 | 5,464 | 904 | 39 | 0 | 0 |
| after 1, 2, 4, 6 and 7 | 19,350 | 5,887 | 809 | 39 | 0 | 0 |

In the second, the offices made 107 refunds of fares that the gates were reporting. The kills came at random, and none fell between an opening and its forgetting.

- **Riders** tapped again, walked on, changed price, and tapped at each tenth of a second around the expiry.
- **Refunds** came once beside an office's whole or partial one, after lost answers, at a card's limit, and for a merchant with no money.
  6,000 reports of 3,000 fares at two services took 4.2 s, and each fare was paid once.
- **The token** got nothing for another merchant's fare, a declined one, an edited receipt, another fare's receipt or a fare that was never sent. An amount above the fare got the fare, and a split debit got only this merchant's leg.
  A live fare is refunded if its receipt comes with it.
- **Disks:** a full one, by a limit on the size of files; empty and altered files; an undone renaming; a second process. A file that comes back after its ride gives that ride away, and is refunded only once.
- **Clocks** jumped by 40 s, 200 s and a day, both ways. **Outages** of up to 190 s gave no ride on trust, and barred no card.
- **The network** had two validators replaced, a shard drained, and a recovery. The service was also reached over TLS.
- **`054f3004`:** its gates took fares through a roll and the upgrade. New gates took over its folders before the upgrade, and with an archive all 22 riders ended right: owed, change, honoured, unsent, and refunded in part, whole or by hand.
  The old README's snippet compiles. The old example does not, for `honoursADay`.
- **The console,** in Chromium: taps in and out with three of a shard paused, reloads, two tabs, and no connection. Apart from 5, one message was stale: offline, it still says "Tap again" after the fare has expired, with the button off.
- **The example back office** charged only the taps from before a card was closed, replaced or had lapsed, whatever the order of the uploads, and denied that card.

## A tap's cost

`strace` showed one sync before the fare is sent, none from its receipt to the opening, and three after, in both languages.
Of 200 taps, the median took 17 ms in Rust and 20 ms in TypeScript, and in a second run 32 and 36. The machine's load was about 100 on 32 cores, so these are only upper bounds.

## The replaced tests

Six faults were put into the TypeScript gate, and the cases that should catch each were run. None was put into the Rust gate.

| The fault | Caught |
|---|---|
| It takes any service's 200; ignores what an old folder owed; rides at any price; keeps a postdated fare live | yes, each |
| It signs anew at each tap | not by the table, since the refund evens it out. `operations.test.ts` does |
| Its till refunds a fare that nothing proves paid | no: the gate was stopped before it had acted. The cases were then made stricter, and their author saw three fail |

`gate.test.ts` allowed as many free rides as kills in all, 28 where 4 happened. It now allows one only where that ride's gate was killed. With those two changes the replacements are as strict, with these exceptions:

- A real gateway of another network is now only a canned answer in the table.
- Two cases had a return in doubt from a till with an account of its own. They have no successor. By hand, an archive found such a return.
- The folders of `4eb78bfe` are checked against a mock service alone, since no network is stored with them.

One test of the console was wrong. It broke the browser's storage while the page was still reading its card, which turned the button off. Slowing reads by 700 ms showed that. It now breaks the storage at the click, and asserts the same.

## What cannot be mended

| Bug | Verdict |
|---|---|
| K2 | Mended, after 2. A rider is still a fare short until the refund, and for good if the gate's disk is lost. No gate can know of another's ride without a connection |
| refunds-x1 | Sound as a rule. Nothing tells a bare transfer from a gift. One that bears the fare's id could be told, but every plain fare would pay for a look-up |
| booths-7 | Mended, but for 8, which lasts 30 s and takes an office's refund. That is a choice and no impossibility: `refund` could wait for the expiry |
| porters-5, clients-10 | Mended, with nothing left |

## Not tried

A real power cut, a disk that is really full, credentials at the service, holds at the Rust gate, PostgreSQL, and release builds. The storms and the roll were not run again after 3. The console ran under `ridgeline demo`, and not through `make demo`.
