# A hold gave back limit that it had not taken from this count (clocks-x10)

**How it showed.** In simulator seed 401001746 the checker's model overflowed, and the ledger stopped at zero. One card, with 5,000 a day:

| Block's day | Operation | `used` |
|---|---|---|
| 20819 | a hold of 400 | 499 |
| 20928, with all seven clocks 110 days ahead | a debit of 47 | 47 |
| 20819 | debits of 61 and 77 | 138 |
| 20819 | the hold is captured for 141, and gives back 259 | 0 |

**Cause.** A hold remembered its card's period. But a period can have several counts, since each jump of the clocks starts one ([K30](K30-a-jump-frees-a-limit.md)).

| Option | Verdict |
|---|---|
| Stop at zero in the model too | hides it. The card regains the 138 that it has spent |
| Number the counts | a card has no field for that, and a new one would break every reader of balances |
| Start a count at the sum of that period's open holds | changes only the card. But `remaining` could no longer be told from one record |
| **A hold has a flag, which its card clears when it starts a count** | chosen. A hold no longer keeps a period at all |

**Cost.** A card's first use in a period also rewrites its open holds, of which there are at most 8.

**Test.** `a_hold_gives_nothing_back_to_a_count_that_started_again_…`, in the chain's `authorizations.rs`. The seed passes, but proves nothing now: holds pack smaller, so it plays differently.

**Beside it.** A seed that panicked made its test hang. The hook parked the thread, and so kept a lock that the harness takes as it exits. It now parks only in a build that would abort.
