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
