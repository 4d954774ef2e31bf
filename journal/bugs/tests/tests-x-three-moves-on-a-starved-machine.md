# Three runs with moves failed together on a starved machine (tests-x-moves)

**How it showed.** In one run of CI, at a load of 230 to 315 on 32 cores, two `a_move_survives_…` tests and `a_shard_without_a_quorum_is_marked_…` left fares or reads unanswered. Single moves took 32 to 58 s.

**What the logs show.** All three were slow in the same minute. Shards and leaders that no fault had touched fell silent too, and one finalized nothing for 3 to 6 s, three times. The two tests of moves had 100 and 133 changes of view.

**What was checked.** At a load of 110 all three passed, in 21 to 32 s. One's load and faults were then played on three builds at once, on four cores beside 45 busy loops. All passed, with nothing unanswered.

| Build | Changes of view | Slowest step, s | Whole run, s |
|---|---|---|---|
| `4eb78bfe`, release | 17 | 1.9 | 29 |
| with the growing timers, release | 18 | 1.8 | 35 |
| with followers' single parcels too, debug | 19 | 4.2 | 46 |

**Cause,** inferred: starvation. The failure was not reproduced, and the last row does not tell its later changes from its debug build. Nothing was changed.
