# A till gave nothing back of a fare that was paid unseen (receipts-6)

**Found by.** An independent tester of the gates.

**How it showed.** A gate with a till was cut off for over 90 s, just after it sent a fare. Its gateway had no archive. The rider paid at another gate, and stayed charged at both.

**Cause.** The shard had forgotten the receipt. Its tombstone said only that the fare may have run, so there was no proof either way.

**Fix.** A tombstone now also says whether its settlement was paid. A validator that is asked for an absence signs "paid" instead, under another domain, and five such signatures are the proof.
Both gates ask for it beside the taps, keep it in `attested/`, and go on as after a receipt. No message between validators and clients changed.

A tombstone was the id's first four bytes, since a false match only cost an answer. Now it would cost money: a rider could grind a transfer of one unit to match an unpaid fare.
So it is five bytes of a hash under each validator's own secret. With 500,000 settlements in one second of expiry, one validator errs once in 2 million questions, and a false proof takes three that err together.

| Weighed on paper | Why not |
|---|---|
| Give back without a proof | A gateway that withholds would have the till pay for fares that were never paid |
| Remember receipts for longer | It changes the replicated state, at many times the bytes |
| Eight bytes of the id | Twice the memory, and two ids that share them take 2^32 tries |

**Cost.** Up to 24 MB a validator, where it was 19. One SipHash for each settlement that is forgotten, which was not timed. One more request a second from a gate that has a fare in doubt.

**What stays.** The proof reaches as far as that of [an absence](K14-never-executed-had-no-proof.md): four million settlements, and not past a move of the account, or restarts of three validators from later snapshots.
The fare then stays in `unsettled/` and in the log, and the gate goes on asking. It is given back once an archive answers, and honoured if its card comes first.

**Tests.** `a_till_gives_back_a_fare_that_was_paid_unseen_though_there_is_no_archive` in `client_gates.rs`, which was an expected failure. The four rides with `payments` in `cases.json`.
`of_what_is_forgotten_only_what_was_paid_is_called_paid` in the chain's `absences.rs`.
