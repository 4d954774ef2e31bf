# An attempt to stop a shard with two liars

An independent review attacked the fixes for leaders that serve badly, with running code. It broke three. Each time the liar stayed just within every rule.

| Fix | Attack | Result |
|---|---|---|
| known-1, -3, leaders-x9 | one leader, or two in a row, execute every fare and answer `busy` | **broken**, and mended: [leaders-x10](../bugs/leaders/leaders-x10-charged-and-told-busy.md) |
| money-2, known-6 | a leader with a taught timeout takes each slice just in time, and an accomplice keeps the slices small | **broken**, and mended: [leaders-x11](../bugs/leaders/leaders-x11-slices-just-in-time.md) |
| money-8 | governance's leader takes reports just in time, and leaps by just under 2 s | **broken**, and mended: [leaders-x12](../bugs/leaders/leaders-x12-reports-just-in-time.md) |
| known-1, -3, agreement-2, -3, money-1, clocks-x6 | 400 [mixed rushes](../../docs/testing.md#the-simulator): two colluding liars lead in each shard and in governance, each with several tricks, and hand the lead over as epochs end | held |
| money-1, -3, -6, -8, clocks-x6 | governance's first two leaders hide reports and commands, skew their dates at eight rhythms, and suspect every honest leader, while two liars of a shard slander a third | held; one rhythm is kept as `governance_acts_rightly_though_…` |
| known-1 | after an epoch's end, two liars answer no client, and name each other as the leader by turns | held |
| known-2 | the leader's replies are lost, with and without two of its links cut; the gate cannot reach it while two others are dead | held |
| agreement-6 | two liars suspect every leader, over 62 of the 1,023 sets of slow links among the honest five | held |
| known-9 | two of the old governance go on answering, two liars of the other shard send no bulletins, and two of the sleeping shard take none | held |

known-5, known-7, agreement-7, money-5 and money-7 were read, and their own tests were run. No new attack on them was found to try.
Kills, pauses and cuts were otherwise left to 600 new seeds of the simulator, which passed. None of this ran on real processes.

**What two liars can still do**, within [L3](../decisions/failure-detector.md#a-leader-that-clients-go-round-l3): fail their clients for under a fifth of the time for as long as they
lead, or for up to 20 s each if they lead just after an overload.

## A second review

Another independent review attacked the three mends above, agreement-12's rule for old news, and the five fixes that had only been read.
Each test of those four, and that of known-11, failed with its fix taken out.

| Fix | Attack | Result |
|---|---|---|
| money-5 | 94 liars fill the followers' queues, and governance's leader frees the places just in time | **broken**, and mended: [leaders-x13](../bugs/leaders/leaders-x13-reports-expire-in-the-queue.md) |
| known-7 | three to seven stalls at six rhythms in a pause, which ends at 14 different times | no needless drain, but some were missed. Mended: [money-x11](../bugs/money/money-x11-the-newest-stalls-were-forgotten.md) |
| agreement-12 | a slice for each new credit | **broken**, and mended: [agreement-x1](../bugs/agreement/agreement-x1-a-slice-for-each-credit.md) |
| money-7 | the same 94 report ten times a second to the followers alone, under an honest leader whose clock is 4.8 s wrong | held |
| known-5 | heartbeats at eight rhythms, or just within the timeout and with false echoes | held: a spell is prolonged by 27 s at most |
| agreement-7 | a validator is kept from all final certificates, and given locks with padded branches above its tip | held: it fetched 32 blocks, and the shard paid |
| leaders-x11 | a leader that teaches nothing takes 100 credits every 390 ms, and an accomplice offers the followers just those | held |
| leaders-x10 | one client sends the same two final fares to three followers, or to all, for three minutes | the view changes after 2.5 s, and soon only every 20 s, as with new fares |

**Overload, on real processes.** One shard was offered 20,000 fares a second for 30 s, which is twice its rate, on a crowded machine. It paid 7,800 a second
and changed its view four times. Without leaders-x10's rule it paid 8,300, and also changed it four times. That is one run of each.
At 2,500 a second, in three pairs of runs side by side, all fares were paid and no view changed, with the rule or without.
One more run with the rule met over six runnable threads for each core. It changed its view twice, and 15% of its fares were refused as `busy`.
The run after it, without the rule and on a somewhat less crowded machine, refused none. What share of that is the rule's was not established.
