# Leads that nobody has followed yet

From independent testers, and from reading while other bugs were mended. Each was only read, unless it says otherwise.

| Where | Lead |
|---|---|
| Simulator | It sends no operation that runs once, fills no bucket with fingerprints (M10), and knows no liens (D9) |
| The checker of real runs | It knows nothing of M10, since the lab's clients send nothing that runs once. It would blame a refused repeat, a handover with fingerprints, and a step that they cut short. Counting them in a step alone would mend none of its verdicts |
| The model | It has one process for each key, so R10 is only tested. Two would change its state, and every clause about a validator's own signatures |
| Validators | Each seen once: with two dead, a follower that is 400 ms away caused 11 changes of leader; so did a move over uplinks of 2 Mbit/s, 13 times. `cancel-moves` is refused while the new owner is stalled |
| Archive | A backup that was taken just after `ANALYZE`, and is put back by `.restore`, may be refused as damaged. `restore-archive` should take it |
| Operators | Seen, and not traced: a second `admin rescue` just after the first seems to use four more standbys. |
| Tills | A return that was signed under rules 5 has no number, and may cross a refund just as `admin upgrade` ends |
| Console | `keepAsking` catches no errors |
