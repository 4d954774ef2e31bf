# What the fixes since `4eb78bfe` cost a fare

    make scorecard SCORECARD="--setup roomy --case healthy --seed 61"

On a 32-core EPYC that ran nothing else, on 2027-01-09. The two builds took turns, three runs each.

| | `4eb78bfe` | `9c9380be` |
|---|---|---|
| Fares' p99, ms | 42, 42, 42 | 42, 42, 42 |
| Credits' p99, ms | 196, 198, 195 | 196, 195, 194 |
| Refused or unanswered | 0, 0, 0 | 0, 0, 0 |
| The whole machine's CPU, s | 181, 172, 165 | 177, 167, 162 |

No difference shows. The run has validators and the Rust client. The rows with faults, gateways, gates and the archive were not timed.

## With running once, absences, top-up questions and the log's third file

The same command and machine, later that day, with the cases `healthy`, `silent` and `leaders`. Three runs each, in turn. Times are in ms.

| | `4eb78bfe` | `bbca3211` | Target |
|---|---|---|---|
| Fares' p99 | 42, 42, 42 | 43, 43, 43 | 45 |
| Credits' p99 | 195, 197, 196 | 195, 195, 197 | 300 |
| p99 with silent followers | 59, 59, 58 | 61, 59, 63 | 58 |
| p99 with flapping ones | 57, 56, 61 | 60, 58, 60 | 58 |
| Reads' p99, with two silent | 110, 106, 105 | 106, 106, 105 | 150 |
| Longest wait: a leader killed | 117, 115, 115 | 126, 116, 122 | 110 |
| paused | 189, 156, 154 | 156, 160, 161 | 170 |
| cut off | 146, 144, 253 | 155, 155, 147 | 170 |
| paused with its successor | 202, 202, 205 | 215, 211, 400 | 220 |
| p99 from a second after a leader's fault | 55, 54, 54 | 61, 60, 63 | 58 |
| Credits with a leader lost, worst quarter second | 707, 706, 718 | 699, 864, 921 | 1,000 |
| Refused or unanswered | 0, 0, 0 | 0, 0, 0 | 0 |
| The whole machine's CPU, s | 633, 615, 626 | 632, 636, 624 | |

A healthy fare costs 1 ms more. After a leader's fault the p99 is about 7 ms higher, and now misses its target. Which fix costs that was not traced.
Gateways and gates were not timed. [K20's page](../bugs/archive/K20-a-lost-write.md) has the archive's cost.

## With rules 7, longer waits for top-ups, and patience on slow links

The same command and kind of machine, with the cases `healthy` and `leaders`. Three runs each, in turn. Times are in ms.

| | `4eb78bfe` | `4b911291` | Target |
|---|---|---|---|
| Fares' p99 | 42, 42, 41 | 43, 49, 42 | 45 |
| Credits' p99 | 195, 195, 195 | 197, 195, 197 | 300 |
| Longest wait: a leader killed | 130, 124, 117 | 115, 126, 115 | 110 |
| paused | 159, 159, 155 | 155, 179, 170 | 170 |
| cut off | 149, 151, 144 | 148, 175, 148 | 170 |
| paused with its successor | 204, 206, 200 | 202, 237, 206 | 220 |
| p99 from a second after a leader's fault | 55, 57, 55 | 56, 67, 58 | 58 |
| Credits with a leader lost, worst quarter second | 674, 672, 750 | 669, 665, 598 | 1,000 |
| Refused or unanswered | 0, 0, 0 | 0, 0, 0 | 0 |
| The whole machine's CPU, s | 425, 406, 401 | 413, 413, 413 | |

The new build's second run is slower in most rows, and misses six targets. Three runs cannot tell whether that is the machine or the build. The load was the scorecard's own; orders that run once were not timed.

## With waits for top-ups that follow a view's own branch

The same command and kind of machine. Three runs each, in turn. Times are in ms.

| | `4eb78bfe` | `e5c76a5a` | Target |
|---|---|---|---|
| Fares' p99 | 42, 43, 42 | 45, 43, 44 | 45 |
| Credits' p99 | 194, 195, 195 | 198, 196, 197 | 300 |
| Longest wait: a leader killed | 119, 116, 118 | 118, 118, 117 | 110 |
| paused | 164, 156, 157 | 165, 158, 161 | 170 |
| cut off | 160, 147, 154 | 150, 152, 156 | 170 |
| paused with its successor | 531, 200, 207 | 210, 204, 205 | 220 |
| p99 from a second after a leader's fault | 59, 55, 58 | 63, 60, 61 | 58 |
| Credits with a leader lost, worst quarter second | 667, 703, 728 | 652, 689, 636 | 1,000 |
| Refused or unanswered | 0, 0, 0 | 0, 0, 0 | 0 |
| The whole machine's CPU, s | 439, 430, 441 | 448, 433, 438 | |

A healthy fare's p99 is 2 ms higher. After a leader's fault it is 3 ms higher, and misses its target in all three runs. The old build's 531 was not traced.
