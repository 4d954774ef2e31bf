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

## After the one controller, the record and the index

Found while the suites were brought back to passing. None has a test.

- **An added shard's first slice is sent before its standbys know their seats.** It goes again 2.5 s later. [A patch](../../trials/first-slice.patch) brings it from 3.41 s to 1.51, but upsets the staging of `let_a_survivor_attest_and_forget`.
- **The stall in `while_an_added_shard_is_rescued_from_its_genesis` is marked 0.9 s later than at `728cd815`.** That was not bisected. The scenario then overran its storm, so its operators now hire their standbys sooner. It has 372 crash points, and had 377.
- **A seed that panics makes its test hang after it has failed,** since the parked thread holds the lock of the panic hook.
- `salvage::a_retired_shards_base_is_proven_though_every_run_takes_longer_than_the_first_patience` failed once on a starved machine. So did eight tests of `runs::{policy,moves}`, at a load of over 300. They passed in the next run of the suite.
- Once, after a whole restart, `status --wait 60` returned early, and said that governance did not answer.
- The archive's replaced and deleted tests have had only a partial second reading.
- Some exact steps of L3, R7, X5, M3 and M7 moved from the manual to the ends of pages in `decisions/`. Nobody has compared the shortened guarantees with their old text.

## After the new index, retention and the gateway's own server

- One `refund --file` on a loaded machine had its shard change leader six times in two minutes.
- **Keeping a leader's waiting slices across an epoch was built, and taken back.** After a power cut an order to seat then overtook the rejoins, and two deaths stopped the shard, as in [muster-x31](../muster/muster-x31-a-seating-overtakes-the-rejoins.md).
  `so_does_one_whose_order_was_on_its_way` showed it. So the end of an epoch still costs an order or a credit up to a second.

## After the closing checks

- Under the lie `censor`, the longest wait is over 550 ms in 4 of 9 seeds on the virtual clock, and 692 at worst. `054f3004` has none over. Not traced.
- `the_first_slow_syncs_hold_up_reads…` passes by its seed: four of six others exceed its limit.
- Format 5's backups and recovered networks have no test that opens them.
- Nobody but their author has read the stories `every-caller`, `gates-in-c`, `deleted-history` and `recovered-before`.
- `lookup` of a refunded fare shows no refund. `archive --delete-after` logs nothing of its limit, and `--keep` shows its default of 35 days in months and seconds.
- `account freeze` of an account without a controller should point to `set-key`.
