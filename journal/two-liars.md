# An attempt to stop a shard with two liars

An independent review attacked the fixes for leaders that serve badly, with running code. It broke three. Each time the liar stayed just within every rule.

| Fix | Attack | Result |
|---|---|---|
| known-1, -3, leaders-x9 | one leader, or two in a row, execute every fare and answer `busy` | **broken**, and mended: [leaders-x10](leaders-x10-charged-and-told-busy.md) |
| money-2, known-6 | a leader with a taught timeout takes each slice just in time, and an accomplice keeps the slices small | **broken**, and mended: [leaders-x11](leaders-x11-slices-just-in-time.md) |
| money-8 | governance's leader takes reports just in time, and leaps by just under 2 s | **broken**, and mended: [leaders-x12](leaders-x12-reports-just-in-time.md) |
| known-1, -3, agreement-2, -3, money-1, clocks-x6 | 400 [mixed rushes](../docs/simulator.md#rushes): two colluding liars lead in each shard and in governance, each with several tricks, and hand the lead over as epochs end | held |
| money-1, -3, -6, -8, clocks-x6 | governance's first two leaders hide reports and commands, skew their dates at eight rhythms, and suspect every honest leader, while two liars of a shard slander a third | held; one rhythm is kept as `governance_acts_rightly_though_…` |
| known-1 | after an epoch's end, two liars answer no client, and name each other as the leader by turns | held |
| known-2 | the leader's replies are lost, with and without two of its links cut; the gate cannot reach it while two others are dead | held |
| agreement-6 | two liars suspect every leader, over 62 of the 1,023 sets of slow links among the honest five | held |
| known-9 | two of the old governance go on answering, two liars of the other shard send no bulletins, and two of the sleeping shard take none | held |

known-5, known-7, agreement-7, money-5 and money-7 were read, and their own tests were run. No new attack on them was found to try.
Kills, pauses and cuts were otherwise left to 600 new seeds of the simulator, which passed. None of this ran on real processes.

**What two liars can still do**, within [L3](../docs/protocol.md#a-leader-that-clients-go-round-l3): fail their clients for under a fifth of the time for as long as they
lead, or for up to 20 s each if they lead just after an overload.
