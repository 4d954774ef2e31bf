# Gateways took a short stall for a surge (stops-x43)

**Found** while [stops-x41](stops-x41-a-starved-leader-that-is-kept.md) was traced.

**How it showed.** Three followers stop for 350 ms under 8,000 fares a second, with default settings. 452 fares were given up as `busy`, though the shard had room for them a moment later.

**Cause.** A gateway [sheds load](../../decisions/overload-at-the-edge.md) once a leader serves as usual, and refuses twice as many riders as it serves. It counted from the first refusal.
After a stall the refusals come in one burst: 41 of them and one receipt within 8 ms, in which "as usual" asks for nothing. A stall of 500 ms or more already put the rule off.

**Mend.** The count begins when the first refused fare did. And the refused must also be twice what the usual rate would have served, so it takes a real surge.

| Rule | Given up in stops-x41, the test's pattern; the worst other |
|---|---|
| before | 1,320; 1,966 |
| count from the first fare's start | 1,404; 1,187 |
| take off what had gathered before the first refusal | 0; 1,225 |
| **count from its start, and ask for twice the usual rate** | **0; 117** |

**Test.** `nor_has_a_short_stall`, in `sim/timed/gateways.rs`.
