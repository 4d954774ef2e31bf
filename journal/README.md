# The journal

Why Ridgeline is built as it is, with every option, number, failure and wrong guess. Entries speak of the code of their day.
[The manual](../docs/architecture.md) tells today's.

| Folder | Holds |
|---|---|
| [decisions/](decisions/README.md) | one entry for each design decision |
| [measurements/](measurements/README.md) | benchmarks, soaks and independent checks, in full |
| [bugs/](bugs/README.md) | one page for each bug, by component |

## Where to begin

| Question | Entry |
|---|---|
| Why seven votes, or five commits? | [quorums](decisions/quorums.md), and their [proof](decisions/proof.md) |
| How does a receipt take three trips? | [direct ballots](decisions/direct-ballots.md) |
| When is a leader replaced? | [the failure detector](decisions/failure-detector.md) |
| Why does every validator check every signature? | [every signature](decisions/every-signature.md), in [lanes](decisions/lanes.md) |
| What does a write cost? | [the log](decisions/log.md), and [one sync](decisions/one-sync.md) |
| How does money cross shards? | [slices](decisions/slices.md) |
| What stops a shard whose disks were put back? | [floors](decisions/floors.md) |
| What did we write, and what did we take? | [ours and libraries](decisions/ours-and-libraries.md) |
| Would the tests notice a fault? | [the simulator](decisions/simulator.md), and [weakenings](measurements/weakenings.md) |
