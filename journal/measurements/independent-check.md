# Earlier runs of the independent check

What [the check](../../independent/README.md) found apart from [its last whole results](../../independent/results.md), and every change to it. The newest come first.

## The last code with rules 8

Another tester, who wrote none of the code, ran the whole check on `17486efb`: two seeds of `run.py`, and all 99 stories. After the last fixes, a third seed and 15 stories ran on `510c8395`.
**No run found a fault of the product.** [The results](../../independent/results.md) have each. Earlier that day, [a try by hand](paying-twice.md#a-second-try) found two orders that were paid twice, and both are mended.

| Of 150 promises | | |
|---|---|---|
| Held | 133 | each as far as the results say. Many name a case that was not played |
| Held in part | 5 | P38 (no unsynced write is lost), P72 (alerts and metrics), P112 (a token's size), P125 (forgeries shown to Python), P144 (a store that is away) |
| Broken, as is documented | 6 | P9 and P40 by three empty disks (agreement-10). P13 by a shard without a quorum (promises-11). P23 by credits that wait while governance is down (money-x63). P130 and P131 by K13 and keys-2, which these runs do not play |
| Not judgeable here | 6 | P14, P96 and P115 are speeds, and P78 a proof. No story judges P122 (when `busy` is passed on) or P124 (error codes) |

The guarantees' limits beyond two faults, such as old keys and three wrong clocks for minutes, are not played, and would break more.

**How it ran.** `make independent` was not run as a whole. Its two scripts ran on a build of the `measure` profile, up to five networks at once, at load averages of 120 to 240.
Its new steps, which build and install the wheel and the C library, were run one by one. `510c8395` had no seed of `run.py` with liars: only `liars-over-a-scheme` and `storm-far-apart` steered its validators. Its Python SDK was that of `17486efb`.

**One alarm was the check's.** `gates-in-c` failed with no tap made, since the library refuses to start if it is built to abort on a panic, as the `measure` profile does. With that of `make library`, the same seed passed.

**What changed in the check.** Nobody else has read these changes yet.

- `every-caller`, `gates-in-c`, `deleted-history` and `recovered-before` are new. They judge P125, P146 and P147, the SDKs' refunds, and a gate's holds. Only the last has failed on a faulty build, and none has plants.
- The plant "a freeze is not kept" now undoes one account's freezes, and not all, as its second reader advised. That asks more of the judge.

**Money that no story judges yet.** These were tried once by hand, and held: a key's lapse, a day that closes, and keys in exports from validators and backups.
These were not tried: a change of control in lost blocks that a later source shows, books that do not balance, a gate's full disk, and TypeScript's `collect` and payouts under faults.

**Others' changed tests.** The tester read the changes to fault tests from `46ac63ea` to `510c8395`, and found none weaker. N4's test asserted the shard's rate inside its expected failure, where it was never reached. It now does so outside.

**The shorter manual.** A comparison of the guarantees and the pages on paying once and gates with those of `46ac63ea` found no promise weaker. Sixteen limits and steps were lost or missing, and are back.

## A whole scheme

A tester who wrote none of the code, and read only the example gates, added P139 to P147 and judged what the last check could not: gates, the refund service, top-ups and events under faults, and keys through a rescue and a recovery.
That check was of `07e5b833`, and its results are in the history of [that page](../../independent/results.md). **No run found a fault of the product.** Later commits, among them changes to pacing, were not checked. The Rust gate was a `dev` build from shortly before, with the same `client::gate`.

| Earlier runs, on `b8782d58` | Seed | Verdict |
|---|---|---|
| All 91 stories of that time | 18101 | 87 passed, and 2 failed as expected. `unused-fares` could not be staged, and `storm-with-liars` was void |
| `storm-over-a-scheme`, as it grew | 18002, 18003, 18006 | passed |
| `liars-over-a-scheme`, `unused-fares` | 18005 | passed |
| `keys-through-disasters`, `jobs-after-a-recovery` | 18007 | passed |

The first trial of the new storm was on `e2cee67a`, and failed P104 and P105. The replay already followed two later changes of rules 8, which is the likely cause; it was not traced.

**What changed in the check.** These changes have had [a second reading](../bugs/tests/review-of-changed-tests.md#later-second-readings).

- **`unused-fares`** paused the gateway, and expected it to pay afterwards the fares of a gate that had given up. A gateway drops a request whose caller has hung up before it is read, as that of `e2cee67a` does too, and nothing promises otherwise.
  The gate now gets to the gateway through a link that holds the answers back. Every amount and case is as before. The new storms pause gateways under gates.
- **The plant "a freeze is not kept" was no fault** with seed 18101, since another client froze the same account one block later. It now undoes every freeze. The same record shows all 34 plants.
- **The plant "a gate opens for nothing" was no fault** with seed 18201: its card had been given rides too, and a kill allowed it one for free. It now takes a card that never rides.
  The allowance was too wide as well, and now holds only for the tap that was killed or the one before. Both records were judged again, and passed.
- All storms now require that a declined transfer names a freeze exactly when there is one, and that a feed which is read twice is the same.

**What failed.** The lab's `cut_from` takes no access key, so gateways and archives are cut off only from their callers, or by isolating validators. With 12 cards, riders came back so soon that the service refunded only 4 fares in a storm; they now stay away, and it refunds 22 to 31.

## Rules 8

**Seed 14101, with liars, which had been cut off, passed** on `461adb01`, in the `measure` profile, beside a campaign of the simulator: 187,963 requests to pay, 108,599 paid, 63,308 readings, 67 faults and 14 jumps of clocks.
It noticed 76 plants, and 8 audits balanced. `run.py` sends plain fares only. The verifier agrees with 296 test vectors.

| Stories | Build | Seed | Verdict |
|---|---|---|---|
| `storm-with-liars`, for 90 s | `2bab294b` | 17005 | passed: 70 faults, 449 repeats, 97 reused keys, 139 refunds beyond their fares denied, 32 plants noticed |
| `unused-fares` | `461adb01` | 17005 | passed |
| 74 stories, among them two storms | `f42744f1`, `dev` | 17004 | 71 passed, and 2 failed as expected. `unused-fares` failed: no fare was refunded. Its script and gate had been updated under it to a second token, and its service had not. That is the likely cause, and was not confirmed |
| `refunded-once`, `paid-out-once`, `collected-once`, `killed-pay`, `killed-plain-pay`, `killed-gate` | `08bc129b`, `dev` | 17002 | passed |
| `storm` for 60 s, `many-keys`, `going-back`, `upgrade-in-a-storm` | earlier, `dev` | 17001 | passed |
| `rolled-upgrade` | | | [has its own page](rolled-upgrade.md) |

Not played: `storm-with-cuts`, `storm-with-reboots`, `storm-far-apart`, both hails, and the even seeds of `run.py`. So this was no whole check of the list, and `results.md` stays as it was.
P126 to P135 are new. No story judges P132, the rescue in P128, or a whole balance in P129.

**What changed in the check.** Its keys and refunds were written after reading the ledger's code. Nobody else has checked these changes yet.

- Storms send keyed payments, refunds and older tills' returns in place of numbered operations, which rules 8 refuse. Three plants went, and six came.
- `many-keys` replaces `full-bucket`, and `unused-fares` replaces `rides-in-doubt`, since eviction and honoured rides are gone. The case of a gate with a refused token went with it.
- `upgrade-in-a-storm` and `going-back` start from `054f3004`. They tell the rules by whether a key is taken, and no longer judge that a shard's rules never go back.

## Rules 7

On `fb95a772`, with seed 16101, 86 stories passed and two failed as expected. An independent tester of the core ran seed 9101 of `run.py` with `--one-way-ms 10`, which passed, and storms of its own.
By those records 76 promises of 246 held, P13 was broken as is known, and 169 could not be judged.

The stories now send `Signed-Bytes` when they ask for a proof of payment. No check changed.

## The runs on 58c35c7f

On 6 cores of a busy machine. The records of seeds 15101 and 15102, and that of `storm-with-restores`, were judged a second time, after the mends under [Rules 6](#rules-6).

| Run | Seed | Requests | Paid | Faults | Verdict |
|---|---|---|---|---|---|
| `run.py` | 15102 | 80,792 to pay, 25,980 readings | 47,185 | 48 | passed; 64 plants noticed, 8 audits balanced |
| `run.py`, with liars and wrong clocks | 15101 | 166,690 to pay, 55,713 readings | 99,048 | 67, and 14 jumps of clocks | passed; 76 plants noticed, 8 audits balanced |
| the same, with `--one-way-ms 10` | 15103 | 171,670 to pay, 57,891 readings | 98,984 | 65, and 14 jumps of clocks | passed; 76 plants noticed, 8 audits balanced |
| `storm` | 15105 | 34,313 | 6,911 | 58 | passed |
| `storm-with-cuts` | 15105 | 35,226 | 8,591 | 41 | passed |
| `hail` | 15105 | 22,898 | 4,005 | 144 | passed |
| `storm-with-reboots` | 15105 | 40,782 | 9,596 | 55 | passed |
| `hail-with-reboots` | 15105 | 30,054 | 6,063 | 220 | **failed** P64 and P8 |
| `storm-with-liars` | 15105 | 38,906 | 8,677 | 127 | passed |
| `storm-far-apart` | 15105 | 30,733 | 5,942 | 124 | passed |
| `storm-with-restores` | 15105 | 50,321 | 9,620 | 68 | passed |
| `upgrade-in-a-storm` | 15105 | 11,634 | 3,925 | 50 | passed |
| 79 other stories | 15104 to 15110 | | | | 77 passed, 2 expected failures |

## Mending its false alarms

An independent tester played the run of abb4ee88 again, on 4eb78bfe. Seeds 14102 and 14103 passed, and so did all stories but one.

- **A run that was cut off had thousands of false `proofs`** (K72, K74), since it lacked the last committees. It now fetches them once more. It still fails, for its time.
- **"No forger was replaced"** (K73) was also said when `admin decisions` failed. That reading is now tried five times. It would still be said if the lead passed on twice between `status` and the steering; nobody has seen that.
- **`rides-in-doubt`** tapped before the gateway's two seconds for a new token had passed. It now waits for them.
- **No story held an export from the middle of a move,** since the two that had met one retry. `exported-in-a-move` stages it, and requires the refusal, and then the exact balances with `--shortfalls-from`.

On `298d8892`, before these mends, all 83 stories were played with seed 20101: 80 passed, two failed as expected, and `rides-in-doubt` failed. It passed once mended.
`run.py` has not been played since `4eb78bfe`. On `bbca3211` its verifier refused the vectors of the two new denials, which is mended.

## Rules 6

A review that wrote none of Ridgeline brought the check up to rules 6, on `58c35c7f`. It had read some of the code, for the fuzz targets.

**One alarm was the check's.** Seed 15102 of `run.py` failed `validity` 348 times: a transfer of another network now gets 504, as the changelog says. The check now demands exactly that status
and the code `other-network`, and a new plant shows that it would notice a 422. M4's table still called it `invalid`, and was put right.

**The storms now judge M9 and M10,** with nine more plants. Four stories are new: `full-bucket`, `absences`, `top-ups-of-cards` and `lien`. None of the four was tried on a faulty build.

**One alarm was the product's.** In `hail-with-reboots`, with seed 15105, the archive said that a page differed from its checksum, and then exited at every start. Four pages had stale checksums.
The storm had put a backup back through SQLite's own interface, which leaves pages in the `-wal` with their checksums. If the archive changes those, is killed, and plain SQLite then moves them
into the file, the old checksums go with them. A script of just those steps failed three times of three, and passed twice without the restore.

**One plant was no fault.** `storm-with-restores` was void, since "a stale read" went unnoticed. It stood at the record's end, and is stale only if the account has a record open there.
It now follows the receipt that opens one, and the same record shows all 29 plants.

**The documents were not quite enough.** In the first storm, 12 of 4,854 operations were denied for another reason than the replay expected. payments.md spoke of "a signer without the right",
which we took to mean `not-authorized`. Two more guesses were wrong, and we then read the code: it means `not-permitted` and `wrong-payees` too, and an order's own signer always learns that it was paid.
The page now says so. The replay still allows just one reason for each.

## On abb4ee88: not finished, and not passed

An independent review began to repeat the check on a release build of `abb4ee88`, on 2027-01-09. It ran up to 13 networks at once on 8 cores of a busy machine, which was too many:
the storms made about a third of their usual requests. **All three seeds of `run.py` failed.** No check reported a wrong balance, or money or history that was made or lost.
But those three were cut off after 15 minutes, before their last resends and readings. Each run was played once.

| Run | Seed | Requests | Paid | Verdict |
|---|---|---|---|---|
| `run.py` | 14102 | 42,160 to pay, 11,897 readings | 20,964 | **failed** `recovery`: cut off |
| `run.py`, with liars | 14101 | 43,518 to pay, 12,375 readings | 21,745 | **failed** `recovery`: cut off |
| the same, with wrong clocks and `--one-way-ms 10` | 14103 | 61,080 to pay, 13,948 readings | 24,260 | **failed** `recovery`, and four more checks |
| `storm` | 14110 | 11,535 | 1,452 | passed, with 39 faults |
| `storm-with-cuts` | 14111 | 9,688 | 2,326 | passed, with 51 |
| `hail` | 14112 | 8,380 | 1,067 | passed, with 92 |
| `storm-with-liars` | 14113 | 5,576 | 879 | passed, with 67 |
| `storm-with-reboots` | 14114 | 6,890 | 1,310 | passed, with 45 |
| `hail-with-reboots` | 14115 | 5,657 | 591 | passed, with 87 |
| 25 other stories | 14104 | | | passed |

The verifier agrees with 279 test vectors. Seed 14103's other failures are open:

- **`proofs`: 14,148 violations.** The five that were read say `UnknownCommittee`, from line 55,295 of the record on. The check last fetched committees at line 38,553, and was cut off before
  it fetched them again. That is the likely cause, but those proofs have not been verified.
- **`progress` and `reads_go_on`:** three times, under wrong clocks, a shard showed nothing final and no reading for 3 s. All come after line 55,295, so unverified proofs may explain them. That was not confirmed.
- **`forgers_replaced`:** governance replaced no forger of shard 1 in that round (P52). The cause was not traced. Seed 14101 had no such violation.

The 25 stories were `access`, `all-new`, `all-new-and-killed`, `archive-after-new-seats`, `archive-beside-liars`, `archive-with-empty-disk`, `careless-init`, `down-while-retiring`, `found-after-new-governance`, `gap`, `held-replacement`, `idle-gateway`, `killed-gate`, `late-resend`, `lost-after-new-governance`, `low-disks`, `narrow-gap`, `new-seats-behind-the-archive`, `old-age`, `overload`, `roll`, `shared-archive`, `stopping-gateway`, `third-seat`, `unwritable-notes`.
**Not played, for lack of time:** `storm-far-apart`, `storm-with-restores`, `upgrade-in-a-storm` and the other 49 stories, among them all those of exports, restored shards and payouts.

P122 to P125 were added, and no run judges them. The stories `exported-…` now repeat their first export for up to 90 s while it is refused because the archive has one side of a move (D4).
Any other failure still ends them. That change has not been played, and nobody else has checked it.

## Before the check of 68d7ec1c

**A trial of `run.py` found a false alarm of damage.** On `6405cfa8`, seed 13003 failed `summaries`: 76 look-ups of paid fares came without their payers' balances, all within 44 ms.
For each, the gateway's log said that the archive's database had lost a movement, and should be restored. Nothing was lost, and one that was asked for 26 s later had its balance.

The archive was catching up after a drain and a refill. It had the fares' shard, and not yet the one where their payers had been just before. `archive-behind-in-one-shard` holds it in that state,
by pausing the other shard. That story failed on `6405cfa8` and passed on `b9257491`, so the fault was new. Since `68d7ec1c` such a look-up says `behind`. The story allowed that before the fix was written.

The whole check then took 19 minutes on 10 cores, beside the test suite. No script was changed for it, and no run was repeated.

## Adding operations, devices and recovery

P99 to P121 and 15 stories were added, and every storm but the upgrade's now carries operations. They were tried on builds of `6405cfa8` and just before it, with seeds 13000 and 13001.
Fifteen older stories and storms passed there too.

- **Operations went into the storms, and not into `run.py`.** A storm's judge has every account's feed, so it knows the balance that each operation met. Its faults also overlap, and it moves buckets all the time.
- **The documents were enough.** The verifier agreed with the 63 new vectors at its first run. So did the replay with the first storm's 2,491 outcomes, which had all eight denials.
- **The replay leaves two things open.** An operation that moves no money has no place in the feed, so any balance of its block may explain it. And no receipt shows the steady clock,
  so the close of a hold past its end may be done or denied. One before its end must be denied.
- **Plain transfers are now replayed too:** each that a story sees paid or declined must fit what was available.
- **A token passes 4 KB only with many shards.** So `short-tokens` pads it with the heights of shards that do not exist. That makes gateways shorten it, and shows what it then demands, but not its size.
- **Scripts were wrong twice.** `collected-once` waited for an error under a closed mandate, where cli.md promises exit code 3. `suspended` lacked an import.
  `collected-once` and `paid-out-once` were at first over before many faults had struck, and now do five and seven times the work.
- **The new stories were not tried on a faulty build.** Only the replay is shown to fail, by its 20 plants.

Authors of features had changed the check since `b9257491`. The review wrote none of those changes, and judged them:

| Change | Is it as strict? |
|---|---|
| P75 lets a gate open once for a fare that is unsettled past its grace | No, on purpose. `rides-in-doubt` holds gates to the new bounds, and to the old promise where they honour none |
| The networks are made with `dead_after_ms=10000` | Yes: that was the default. `hosts-in-turn` plays the new one |
| The verifier takes references of 64 bytes | Yes, by formats.md. That a shard under rules 4 refuses them is not played |
| `going-back` drops the archive's new tables and columns | Yes: it requires the same of the old program |

## On b9257491

It used a release build, on 10 cores of a busy machine, on 2027-01-08. No record showed a wrong answer, or money or history that was made or lost.
Of the 98 promises, 35 were broken, each by a known issue. They are those that are broken among P1 to P98 in the check of `68d7ec1c`.

| Run | Seed | Requests | Paid | Faults | Verdict |
|---|---|---|---|---|---|
| `run.py` | 12102 | 59,967 to pay, 18,005 readings | 35,649 | 48 | passed; 63 plants noticed, 8 audits balanced |
| `run.py`, with liars and wrong clocks | 12101 | 102,164 to pay, 31,203 readings | 60,664 | 67, and 14 jumps of clocks | passed; 75 plants noticed, 8 audits balanced |
| the same, with `--one-way-ms 10` | 12103 | 135,727 to pay, 44,722 readings | 80,746 | 65, and 14 jumps of clocks | passed, with 8 audits balanced and 75 plants noticed |
| `storm` | 12110 | 31,310 | 10,281 | 53 | passed |
| `storm-with-cuts` | 12111 | 36,618 | 13,839 | 66 | passed |
| `hail` | 12112 | 23,477 | 8,347 | 255 | passed |
| `storm-with-reboots` | 12113 | 37,908 | 13,950 | 54 | passed |
| `hail-with-reboots` | 12114 | 17,351 | 5,862 | 233 | passed |
| `storm-with-liars` | 12115 | 17,662 | 5,809 | 117 | passed |
| `storm-far-apart` | 12116 | 16,808 | 5,587 | 112 | passed |
| `storm-with-restores` | 12117 | 23,323 | 8,241 | 55, of which 3 restored a whole shard | passed |
| `upgrade-in-a-storm` | 12118 | 10,988 | 3,357 | 53 | passed |
| `upgrade-in-a-storm` | 12119 | 12,398 | 4,241 | 38 | passed |
| 58 other stories | 12104 | | | | 56 passed, 2 expected failures |

Each was played once. The verifier agrees with all 216 test vectors.

In the five stories `restored-…` the shard gave no receipt or reading, and the second spending was declined once the newest volumes were back. That took under 2 s,
or 11 s with the archive off. Under load and faults, `admin upgrade` took 0.5 to 3 s.

## Adding format 5, before the check of b9257491

P89 to P98 and eight stories were added. They were tried on an unoptimized build of `9475f4cc`, with seeds 12000 to 12002. `narrow-tokens`, `damaged-lists`, `two-archives` and `flood` passed there too.

- **Two of the new stories were shown to fail** on the binaries of `7bca130`. `restored-seen-by-marks` gets two blocks at one height and a second spending.
  In `stopping-gateway` both connections are broken off after 10 s. The other six were not tried on a faulty build.
- **The stories' judge is stricter.** It took a seal that did not open for a balance of `None`, and never held a receipt's balance to the feed. It now does.
  Its first version failed three stories, and was wrong: all 113 cases were payments to oneself, whose receipt shows the balance after the credit too.
- **`stopping-gateway` failed twice, and the script was wrong.** With three validators killed, its fare ended early: as `stalled`, and then, with governance down too, as `busy` 10 s after it was sent.
  The latter happens without SIGTERM too, and on `7bca130`. The story now pauses both committees, and its limits are as they were.
- **`upgrade-in-a-storm` failed once, and the script was wrong.** It asked `verify --offline` about a receipt whose keys had left. The old program exits with 6 for that too. It now requires `verify --online` to pass.

Authors of features had changed the check since `7bca130`. The review wrote none of those changes, and judged them:

| Change | Is it as strict? |
|---|---|
| `run.py` opens sealed balances | Yes: one that no signature of the record opens is a violation |
| A look-up of a sealed transfer that was not paid may lack `balance` | Yes: gateway.md says so, and the receipt's own balance is still checked |
| `access` grants its key `--roles read` | Yes. `paying-key` plays the key without it |

## On 7f05a11

An independent review held real processes to [promises-list.md](../../independent/promises-list.md) on 2027-01-08, on commit `7f05a11`. It used the profile `measure`, on 10 cores of a busy
machine. **No record shows a wrong answer, or money or history that was made or lost.** Two stories fail as the [known issues](../../docs/known-issues.md) say.
**Of the 88 promises, 34 are broken,** each by a known issue. Most of that takes faults that these runs do not play.

| Run | Seed | Requests | Paid | Faults | Verdict |
|---|---|---|---|---|---|
| `run.py` | 11102 | 54,748 to pay, 16,295 readings | 29,564 | 48 | passed; 63 plants noticed, 8 audits balanced |
| `run.py`, with liars and wrong clocks | 11101 | 100,549 to pay, 31,070 readings | 58,860 | 67, and 14 jumps of clocks | passed; 75 plants noticed, 8 audits balanced |
| the same, with `--one-way-ms 10` | 11103 | 102,093 to pay, 31,832 readings | 59,890 | 65, and 14 jumps of clocks | passed; 75 plants noticed, 8 audits balanced |
| `storm` | 11110 | 30,757 | 10,085 | 63 | passed |
| `storm-with-cuts` | 11111 | 27,530 | 9,510 | 58 | passed |
| `hail` | 11112 | 15,758 | 4,401 | 242 | passed |
| `storm-with-reboots` | 11113 | 30,546 | 10,919 | 57 | passed |
| `hail-with-reboots` | 11114 | 13,770 | 3,923 | 263 | passed |
| `storm-with-liars` | 11115 | 19,294 | 6,412 | 124 | passed |
| `storm-far-apart` | 11116 | 15,557 | 4,768 | 113 | passed |
| `storm-with-restores` | 11117 | 25,120 | 6,814 | 68, of which 8 restored a whole shard | passed |
| 51 other stories | 11104 | | | | 49 passed, 2 expected failures |

Each was played once, but for `flood`. Beside the other runs its client sent only 3,057 of the 5,000 transfers that it needs, so that play was void.
With the same seed and fewer runs beside it, it sent 14,781, and all 188 riders' fares were served. The verifier agrees with all 207 test vectors.

In the four stories `restored-…` the shard gave no receipt or reading, and the second spending was declined once the newest volumes were back. That took under 2 s,
or 10.5 s with the archive off.

Its verdicts on P1 to P88 were those of the check of `b9257491`.

## Before the check of 7f05a11

- **A storm found a stale list (P59).** On `2e2547a`, with seed 11006, one of `storm-far-apart`'s 236 lists lacked the fare whose token it carried. The first suspect was a token
  from a receipt of direct ballots, and that was wrong. The storm had put an older database back in place during that request, between the archive's check of the token and its
  reading of the rows. `lists-through-restores` then got 15 stale lists of 26,708, each open during a restore, and 9 of 29,558 on `6ab2237`. Since `54845c2` both are read from one snapshot.
- **`restored-five` was changed, with the documents.** They now say that `status` shows five restored volumes as `NO QUORUM`, and the product is as it was. The story requires that word,
  "5 disks are lost or old" and the runbook's name. For seven volumes it requires `ROLLED BACK` as before, and now the runbook's name too. Its author made the change, and nobody else has checked it.
- **Distance alone does not show that direct ballots were played.** On a full machine, only 35 of seed 11005's 84,036 fares took under four trips, against 1 of 83,354 without direct ballots.
  So `direct-ballots` has a light load and trips of 40 ms. It found 890 such receipts of 1,053 on `2e2547a`, and none of 737 on `6ac6a22`.
- `run.py --one-way-ms 10` passed with seed 11003 on `6ac6a22`, and with 11005 on `47f3f19`. On `47f3f19` or `2e2547a`, `storm-with-restores`, `hail-with-reboots` and 33 stories were right, two as expected failures.

## Adding restored shards, on 6ac6a22

P79 to P88 and their stories were added. With seed 11000, eleven new stories and eight older ones were played, and `storm-with-restores` with 11001:
30,558 requests and 68 faults, six of them restores of a whole shard. No money was made or lost.

- **The new stories can fail.** On the binaries of `6ab2237`, `restored-seven` shows two blocks at one height, `top-ups` has its third fare declined,
  `damaged-lists` gets 195 wrong lists, and `saved-files` fails. `narrow-tokens` and `two-archives` end in errors there, since the fields that they read are new.
- **`restored-five` failed, on words.** The two newest validators show up the five at the roll call, before R7 is asked. The shard signed nothing, and
  went on a second after the newest volumes were back. But `status` said `NO QUORUM`, where the documents promised `ROLLED BACK`.
  The first script held the gateways still before the restore, on the wrong guess that two newest volumes would carry the shard on. It no longer does.
- **`damaged-lists` failed at first, and the script was wrong.** With the archive stopped, 37 lists lacked their newest movement. archive.md allows that in an answer
  that says `unchecked`, which the script did not record. It now allows exactly that, and only while the archive is stopped. A round with the archive running allows nothing.
- **No steered run had started since the lab gained sites.** Its steering line had changed, and the check now writes the new one. Then the lab's node panicked for any
  standby that the genesis does not list. A record without any audit also ended the checker in an error, and is now a violation.
- **Loopback hides direct ballots,** which are sent only at round trips of 2 ms or more. Hence `storm-far-apart` and `--one-way-ms`.

Authors of fixes had changed the check since `6ab2237`. The review wrote none of those changes, and judged them:

| Change | Is it as strict? |
|---|---|
| `archive-with-empty-disk` is played on a real network, and must pass | Yes, for real networks: it was an expected failure. `gap` still plays the loss on a demo network |
| `run.py` runs a second archive | Yes. Clients ask only the first, which is killed as before |
| `admin go-on-without` gets `--vouch` | Yes |
| The verifier reads attested balances, and its tokens remember credits | Yes: it only adds, and agrees with all 207 test vectors |

## On 4139cfd

An independent review held real processes to [promises-list.md](../../independent/promises-list.md) on 2027-01-02, on commit `4139cfd` and a busy machine
(a load of up to about 240 on 32 cores). **No record shows a wrong balance or receipt, or money that was made or lost,** and the check found no new bug.
Three stories fail as the [known issues](../../docs/known-issues.md) say, and one of those loses history. **Of the 78 promises, 38 are broken,** each by a known issue. Most of that takes
faults that these runs do not play. To repeat it, with new seeds, in about 45 minutes:

    make independent INDEPENDENT="--seeds 10120 10121 --jobs 2" STORIES="--seed 10120"

### The runs

| Run | Seed | Requests | Paid | Faults | Verdict |
|---|---|---|---|---|---|
| `run.py` | 10100 | 94,016 to pay, 30,718 readings | 58,501 | 48 | passed; 63 plants noticed, 8 audits balanced |
| `run.py`, with liars and wrong clocks | 10101 | 167,813 to pay, 56,384 readings | 99,809 | 67, and 14 jumps of clocks | passed; 75 plants noticed, 8 audits balanced |
| `storm-with-liars` | 10103 | 18,054 | 5,766 | 118 | passed |
| `hail` | 10104 | 18,224 | 5,908 | 242 | passed |
| `storm-with-reboots` | 10105 | 42,058 | 14,516 | 65 | passed |
| `storm-with-cuts` | 10106 | 36,186 | 13,638 | 63 | passed |
| `storm` | 10107 | 42,796 | 16,460 | 56 | passed |
| `hail-with-reboots` | 10108 | 18,087 | 5,614 | 248 | passed |
| `storm` | 10110 | 32,377 | 10,499 | 58 | passed |
| `storm-with-reboots` | 10111 | 33,569 | 12,162 | 70 | passed |
| `storm-with-liars` | 10112 | 14,905 | 4,769 | 124 | passed |
| `hail-with-reboots` | 10113 | 15,232 | 4,538 | 251 | passed |
| `storm` | 7311 | 37,893 | 13,519 | 63 | passed |
| 38 other stories | 10102 | | | | 35 passed, 3 expected failures |

Each was played once. The first thirteen come to 658,312 requests, 265,699 fares paid and 1,473 faults. The verifier agrees with all 189 test vectors of format 4.
Every storm ended with a complete archive: all 126 feeds. In no storm or story did a validator or an archive log that its data was damaged.

The requests are payments, resends, reads with tokens, look-ups with and without an expiry, history, feeds and statements. The storms' faults are
kills, pauses and SIGTERM of any process or of all, empty and old disks, an old database of the archive, and in some cuts, reboots, eight kinds of lie and
wrong clocks. [README.md](../../independent/README.md#a-run) has those of `run.py`.

#### Played by hand

Each was played once under load, with seed 10109, and held to the storms' checks. All four passed, with 40,814 requests and 13,792 fares paid.
None was played on a binary from before a fix, so they show that the promises hold, and not that a fix was needed.

| Behind | What was played | What was seen |
|---|---|---|
| disks-10 | Ten power cuts of all validators, each just after a move is ordered. In every committee, two logs have their ends flipped, zeroed or cut off, and two others only their end marks harmed | All 60 damaged ends were noticed, and no other log was called damaged. Each time all were ready and the move done in about 6 s or less |
| disks-10 | A wallet is emptied while two validators are down. Three of the other five lose that part of their logs in a reboot, and return first, with the two | `trust-disk` refused all three. A second spending got no outcome until `muster`, and was then declined |
| clients-x33, clients-x34 | Eight times, a bit of the archive's SQLite file is flipped: in a page's count of entries in `transfers`, its index or `ids`, or in a shard's time. The file is then restored | Of 460 look-ups of the fares concerned, 260 gave the receipt and 200 got 503. None was "not found". A broken seal stopped the archive, as it should |
| stops-x30 | Two keys leave governance, and a third dies. A shard is added while that seat waits for a frozen shard. Its founders reboot and lose `acquaintances.json` | The seat was filled 4 s after the thaw. The new shard took accounts, and credits went both ways |

No liar took part in these, and stops-x30 itself took two. The lab's liars hold no old keys, so this check says nothing of false musters, false branches or
a thief's blocks. Nor does it play money-9, money-x64, muster-x31 to muster-x34, stops-x4 or clients-x35. Only the tests on their pages show those.

#### Speed, liars, growth and the proof

What is marked `2f478bc` was measured on that commit, and was not repeated.

- **P14, speed** (`2f478bc`). The lab, which is not independent of the code, played a twelfth of rush hour: 4 shards, 2.5 million wallets and 5,000 fares a second for 30 s, with
  seed 9721. Every leader was killed after 5 s, and a follower of every shard paused after 10 s. All 150,224 fares were paid, 99% within 94 ms and the slowest in 152 ms.
  The whole of rush hour needs a quiet machine. [The journal](soak.md#two-seats-of-every-shard-lost-at-rush-hour) has such a run.
- **P67, the archive and liars.** In `archive-beside-liars`, the archive lagged by at most 0.4 s without faults, 0.4 s beside two validators that withhold blocks, and
  3.3 s beside two that are paused. None of the lab's liars serves the archive a final block with a forged signature, so only `crates/archive/tests/archive/writing.rs` shows that it stops at one.
- **P77, growth.** `old-age` measures ledger shards' snapshots, a receipt, a reading and a token at rest. It does so again after five times as many fares, rejoins
  and moves. Each had the same size as before. Snapshots are measured in whole pages. `make long-life` kept every size within its limit through a simulated year (`2f478bc`).
- **P78, the proof** (`2f478bc`). `make model` proved both models, and each of its 45 weakenings broke the proof. No record can show more.

### The verdicts

*Held* means that no record above shows a violation. **A promise that a known issue breaks is broken,** even if it held here.
An issue is listed where it strikes first. A fork or a forged certificate would break further promises in turn, such as P1, P7, P15, P46 and P47.
That goes for money-9, money-x26 and money-x32 too. Four more are broken than on `d4be950`: P58, P59, P61 and P62, by clients-x35, which was not known then.
muster-x33 and stops-x30 are fixed, and disks-10 now takes the loss of the end mark too, but other issues still break their promises.

#### Broken

| Promises | By | In these runs |
|---|---|---|
| P2, P3 | agreement-1, muster-3, money-x32; for P3 also money-x24 and money-x26, where a node is shown a dropped block | held, also with three old disks |
| P4, P5 | agreement-1, muster-3, money-x32; after `admin go-on-without` also money-9, stops-x4 and money-x26 | held, also in `third-seat` |
| P6 | known-10, for a fare after a top-up | held: storms, `plain-read`, `read-after-seeing`. A read without a token is refused |
| P8 | agreement-1, since a reboot may wait for all seven; muster-x31; rescue-x1 | held for kills, pauses and cuts. Commands end within `--timeout`: `frozen-commands` |
| P9 | agreement-1, agreement-10, muster-3, muster-x22, money-x32, promises-8, disks-7, disks-10 | **failed** for three empty disks, until an operator speaks (`three-empty-disks`), and for a lone archive. Held for two disks at a time |
| P10 | promises-8, archive-x21, history-x2, history-x6, archive-x23, clients-x35, agreement-1, muster-3; money-x26, which can lose a whole shard | **failed** for a lone archive: `archive-with-empty-disk`. Otherwise held |
| P11 | agreement-1, since after a reboot two that stay down stop a shard; muster-x31 | held. The return to the fast path is not judged |
| P13 | promises-11; clocks-x8, which can hold up marks and moves | **failed** for a shard without a quorum: `stalled-shard`. Assigning held |
| P18 | clocks-x1 | held for jumps of seconds |
| P23 | money-x63: some credits, and the reads that must include them, wait until governance is back | **failed** for credits, if governance goes down during a replacement: `held-replacement`. Held for fares |
| P24 | clients-10, since a fare that stays unknown can bar its card at a gate | held |
| P25, P26 | clients-12, clients-14, clients-17; for P26 also money-x24, money-x26, money-x32 and archive-x28 | held for receipts, and for `verify --online` |
| P39 | agreement-1, if a machine does not return from a power cut; muster-x31 | held, also for power cuts of everything |
| P40, P41 | agreement-10, agreement-1, disks-7, disks-10; for P40 also muster-x22 | P40 **failed** for three empty disks. Both held for two disks at a time, also with damaged ends of logs |
| P44 | clocks-x1, clocks-x2, clocks-x3; clocks-x8, where one wrong clock beside two liars costs more than the fast path | held: `not-found-too-soon`, `storm-with-liars`, seed 10101 |
| P46 | agreement-1, since a standby that restarts just as it is given the shard can count as rebooted | held: `rescue-under-fire` |
| P48, P49 | meet-x4, meet-x7, money-x64, muster-x22, where an order waits for an operator | held: storms, and by hand |
| P50 | rescue-x1 | held: `down-while-retiring`, `all-new`. An hour's absence is not played |
| P51, P54 | rescue-x1; money-x26; for P51 also muster-x22 | held: `all-new`, `spare-with-empty-disk`, and both `…-after-new-governance`, which need `admin go-on-without` |
| P52 | clocks-x2, clocks-x8, meet-x4, meet-x7, money-x64. Since the fix of money-x12, nobody is replaced while another shard is down | held for the dead and for forgers |
| P57 | promises-8, archive-x21, history-x2, history-x6, archive-x23, clients-x35 | **failed** for a lone archive. Otherwise held |
| P58, P59 | clients-x35, where silent damage to the database drops or changes a line | held: storms, `run.py`. No row of `movements` was damaged |
| P60 | clocks-x3, clients-x35 | held for open days. No storm crossed a midnight; six did on `7f7358f`, with 699 closed statements |
| P61, P62 | clients-x35, if both copies of an id are damaged | held, also by hand for damage to one copy. Under clocks-x5 "never executed" comes late, and is true |
| P64, P65 | history-x2, history-x6 | held: storms, `archive-after-new-seats`, `new-seats-behind-the-archive` |
| P66 | archive-5 | held on SQLite, under kills: `shared-archive`. PostgreSQL was not run |
| P67 | archive-x32, archive-x28, where a liar holds up an archive that accepts gaps | held for two validators that withhold or are silent. The forged signature was not played |
| P74, P75 | clients-10, clients-17 | held for the SDK's gate: `killed-gate`, with 60 rides, each charged once, through 30 kills of the gate. Not a lying gateway, the SDK's balances or the other gates |

#### Held, or checked in part

| Promises | Verdict |
|---|---|
| P1, P7, P12, P15 to P17, P19 to P22, P27, P29, P31 to P37, P42, P47, P53, P68, P69, P76 | held. No backlog was full (P22), and no dry run was made (P53) |
| P14 | in part: held for a twelfth of rush hour, on `2f478bc` |
| P28 | held with a reference and without: `killed-pay`, `killed-plain-pay` |
| P30 | held between payers: `flood`, with 19,662 transfers of one payer beside 178 riders' fares, all served. Not between connections or access keys |
| P38 | in part: bookmarks are erased, but no unsynced write is lost. Only the write of `acquaintances.json` is made to fail: `unwritable-notes` |
| P43 | held for jumps of seconds. Under clocks-x1 an expired transfer runs once, and never twice |
| P45 | held: `low-disks` raises `min_free_bytes`. No disk is really filled, and a restart alone may pass the lead on |
| P55 | held with a checkpoint: `all-new-and-killed`, `idle-gateway`. A client with contacts alone was not tried |
| P56 | held for books that balance; no run unbalanced them |
| P63 | held: in `gap`, 87 of 812 look-ups of final fares were `gap`, 13 got 503, and none was "not found". In `narrow-gap`, all 4,299 fares that validators had to keep were found |
| P70 | held: `roll`, with 23 restarts, and a genesis of another version |
| P71 | held for `init`: `careless-init`. Not `deploy` |
| P72 | in part: the runs rely on `status` |
| P73 | held for listed keys, revocation and scopes: `access`. TLS is not examined |
| P77 | held for minutes on real processes (`old-age`), and on `2f478bc` for a simulated year. The processes' memory was not measured |
| P78 | held of the model on `2f478bc`, which is not the code |

### Changes to the check

The check has not changed since it was run on `887a50d`, where two stories were added. `held-replacement` allows a credit to wait for governance, and says whether one did.

Format 4 changed tests outside this check. A review that did not write the change judged them as strict: only version numbers, and the checksums and hash that cover them, differ.
The tests of an opening and of the SDK's genesis now refuse both 3 and 5.

**A script for a play by hand was rightly changed.** On `233c9fa` it retired two shards while it let no archive live for over 3 s, and twice waited in vain for their validators to erase their keys.
Its author then let the archives live longer. A review that did not write that change found that it hid no bug. An archive signs for a retired shard only after it has run for `--sign-after`,
and for up to 6 s more, and until then validators must keep their blocks (P65). The review played the first timing again, at the default timeout:

- With the same seed, 9989, all 14 validators ran on with their keys through the kills. They erased them about half a minute after the kills had ended, and the history was whole.
- With seed 10009, the database was then put back to before both retirements. The archives got every block again, which they could not have if the validators had left.
- With `--sign-after 1` and seed 9989, which had been left unjudged, one shard's keys went during the kills, and the other's within 9 s of their end.

Between `01f40f9` and `e35f06f` the decoder came to read a committee's `seated_by`, and the verifier to hash it into the `signers`, as formats.md now says. A committee now ends when its signers change, and not only its keys.
A review that did not write the change judged the check as strict: a header must match more than before, and no limit, timing, workload or judgement was changed.
A verifier that leaves the field out of the hash fails the test vectors. The check does not work out `seated_by` from the block, which a client need not do.
In the records of seeds 9900 and 9901 it changed in the five successions that changed a key, and in none of the other 29.

Between `e97fa0d` and `01f40f9` only the decoder changed: it reads the `author` of a charter, as formats.md now says. That field is within the bytes that are hashed, and no rule of a client uses it.
No limit, timing, workload or judgement was changed. A review that did not write the change judged the check as strict.

Since `9ae643f` stories were added, and one was changed. With the fix of money-x12, `third-seat` replaces two seats before the other shard goes down, and not after.
A review that did not write that change judged it as strict: it fails on the binary of `2f478bc`. It no longer asserts that two seats change while a shard is down, which is that fix's recorded price.

The authors of fixes also changed this check between `793a36e` and `9ae643f`. The review that ran it there wrote none of those changes, and judged them:

| Change | Is it as strict? |
|---|---|
| `admin` gets a `--timeout` of 150 or 200 s, which now covers the work too | Yes, since `40f0fe8`: governance must still answer within 60 s, and the command was always killed after 150 or 200 s |
| `audit` and `status` get five times the `--timeout` | Yes: a validator has as long as before. An audit that runs out of time is not judged, as before; 4 of the storms' 127 ended as unknown |
| An epoch's heights end only with a change of keys | It accepts more, as formats.md now does. The records of seeds 9500 and 9501 also pass the checks of `793a36e` |
| `run.py` pays with `--allow-duplicate` | Yes. It leaves out the guard against repeats, which `killed-pay` and `killed-plain-pay` play |
| `…-after-new-governance` begin with `admin go-on-without` | The same verdict, after a step that operators did not need before. `third-seat` plays the wait without it |

### Earlier runs

None of these showed a wrong balance or receipt. Where they were played, the same three stories failed as expected. The first check, which did show wrong answers, is [below](#the-first-check-on-d2e97d9).

| Commits | Seeds | Runs | Verdict |
|---|---|---|---|
| `7bf417f`, `8d30d8b`, `489291b`, `93f63be` | 9301 to 9341 | `run.py` three times, ten storms, every story | passed, but for the first plays of two new stories: `gap` showed archive-x2, and `old-disks-after-a-reboot` that agreement-10 holds for old disks too |
| `3e0a855` | 7311, 9400 to 9406 | `run.py` once, five storms, every story | passed |
| `18dced6` | 9407 | five stories | passed |
| `ab07110` | 9410 | `storm-with-liars`, seven stories | passed |
| `9ae643f` | 9500 to 9509 | `run.py` twice, six storms, every story | passed, but for an error in the script of `flood`, which was mended. The new stories `killed-plain-pay`, `frozen-commands` and `narrow-gap` fail on `793a36e`, from before their fixes |
| `7984004` | 9510 to 9513 | `run.py` once, two storms, twelve stories | passed |
| `2f478bc` | 7311, 9702 to 9720 | `run.py` twice, eleven storms, every story | passed |
| `7f7358f` | 9800 to 9808 | `run.py` twice, six storms, every story | passed, but for `hail`: a standby of the lab did not start again ([lab-x1](../bugs/tests/lab-x1-a-steered-node-and-its-erased-key.md), against P8; fixed) |
| `eebf5d6` | 9820 to 9828 | the same | passed, but for `storm-with-cuts`: a paused gateway answered 400 to a good fare ([clients-x3](../bugs/clients/clients-x3-a-paused-gateway.md), against P19; fixed). Trying to break that fix showed [clients-x4](../bugs/clients/clients-x4-closed-unannounced.md) and [clients-x6](../bugs/clients/clients-x6-a-body-cut-short.md), both fixed |
| `eebf5d6`, `e82ef03` | 9804, 9826 | those two storms again, each after its fix | passed |
| `328c7ab` | 9840 to 9848 | `run.py` twice, six storms, every story | passed: 698,534 requests and 981 faults |
| `e97fa0d` | 9860 to 9868 | the same | passed: 729,622 requests and 1,043 faults |
| `01f40f9` | 9880 to 9889 | the same, and the plays by hand | passed: 640,111 requests and 952 faults. One test of the SDK did not compile, so that file was taken from `4d87f4f` |
| `e35f06f` | 9900 to 9909 | the same | passed: 640,261 requests and 950 faults |
| `346ba74` | 9940 to 9948 | `run.py` twice, six storms, every story | all 44 plays were right, 3 of them as expected failures: 802,725 requests, 349,653 fares paid and 959 faults |
| `887a50d` | 9960 to 9989 | the same, and plays by hand behind stops-x1, stops-x3, money-x32 and others | passed: 505,422 requests, 207,952 fares paid and 866 faults |
| `233c9fa` | 9980 to 9989 | the same, and plays by hand behind muster-x30, stops-x2, archive-x37 and archive-x40 | passed, but for [a wrong wait in one script](#changes-to-the-check): 692,400 requests, 286,630 fares paid and 952 faults |
| `d4be950` | 10000 to 10012 | the same, and 13 plays by hand, most with the short timeouts behind leaders-x15 and leaders-x16 | passed: 670,077 requests, 266,211 fares paid and 1,923 faults |

## Changes to the stories

They were first played on `d2e97d9`. These changes since follow interfaces that changed on purpose:

| Change | Why |
|---|---|
| A client without a token sends `Read-Token: none`. `plain-read` still sends no header, and takes a 400 that names it, or a fresh balance | promises-6 |
| Look-ups without an expiry allow 15 s at a close and in `not-found-too-soon`. Three more clients make such look-ups throughout a storm | archive-1: with its first fix, a shorter wait never got "not found", true or false |
| `archive-with-empty-disk` waits 30 s longer before the loss | promises-13: the archive signs that much later |
| `old-disks` goes on after the second fare is refused: the operators speak for the three disks, and the first fare must be there | agreement-1, agreement-10 |
| `three-empty-disks` and `stalled-shard` are expected failures | agreement-10, promises-11 |
| `archive-with-empty-disk` is played on a real network, and the recorded check runs a second archive | a real network lists two archives, and a demo network keeps no history by default |

New are the three storms whose reboots erase bookmarks, one of them with liars, `old-disks-after-a-reboot`, `three-empty-disks-and-a-word`, and all of `of_operating.py`.
Later came `killed-plain-pay`, `frozen-commands`, `of_changes.py`, and [further changes](#changes-to-the-check).

## Earlier seeds of run.py

Seeds 82 to 85 ran on commit `f36b369`, each once and all at the same time, on 2027-01-02: **all four passed**. The checks noticed all
63 planted faults in each even seed, and all 75 in each odd one. They paid 425,300 transfers and verified 241,127 readings, and all 32
audits balanced.

Seeds 80 and 81 ran on the code of commit `1af309d`, once each and side by side, on 2027-01-01: **both passed**. The checks noticed
all 63 planted faults in seed 80, and all 74 in seed 81. Together they paid 186,693 transfers and verified 107,264 readings. The archive
said "never executed" of 1,059 transfers, and all 16 audits balanced. Under clocks that showed their time again, 39 forgotten transfers
and 34 denied ones were resent, and none ran.

Seed 81 was the first run with the setback of 45 s, and 419 debits ran under it. So the two plants that had been loosened after seed 79
again need such a debit, and a run without one is void. That record also showed a gap in `movement_times`. By the last jump it let the steady
clock be 102 s late, so a debit that showed its block's time, 45 s early, would have passed. None did. The check now rules that out, and has
a 75th plant for it. Only that check and its plants were run on the record again, and they passed.

Seed 79 ran once on the code of commit `d143d9d`, as a trial of `never_executed` and `movement_times`, and **passed**. The checks noticed
all 73 planted faults. It paid 136,280 transfers and verified 78,910 readings. The archive said "never executed" of 1,010 transfers, 959
times while the added shard was paying. Under clocks that showed their time again, 61 forgotten transfers and 27 denied ones were resent, and none ran.
The first check of that record found no violation, and then ended in an error: a new planted fault needed a debit under clocks that were behind,
and there was none. Three plants were changed, and the same record was checked again.

Seeds 76 and 77 ran on commit `25f6c64`, once each, beside the test suite. Seed 76 passed, and **seed 77 failed**.

- `progress`: a shard made nothing final for 60 s under two censors. Earlier rounds had had five of its other validators proven
  to lie, two at a time, and they still sat. Validators pass over a leader who has been convicted, so a censor kept the lead.
  This was Ridgeline's fault, and the record still fails on it. Since `9f0cf5c` a conviction costs only one turn.
- `read_values` and `read_your_writes`: 455 readings of one account. **The check was wrong.** By receipts' heights and stream
  positions alone, each reading has exactly the right balance, and includes all that its client had seen. One debit had been sent
  during the stall, and ran only when it was resent 151 s later, under clocks that were behind. The archive showed it 61 s early, as
  archive.md then said it would. `dating.py` allowed that only to transfers that were first sent in the minute before a setback.

  It now goes by when a transfer ran, which it works out from our own clock. And a reading's place in its account's history must now
  fit the receipts as well as the dates. That fixes the place of 62,628 of the record's 62,687 readings without any date. Three faults
  are planted in that situation. The same record passes both corrected checks.

Seeds 72 to 75 ran on commit `efff197`, each once and all at the same time, on a machine that other work kept full, on 2027-01-01:
**all four passed**. The checks noticed all 57 planted faults in each even seed, and all 63 in each odd one.

| In all | |
|---|---|
| Requests to pay | 502,732, of which 48,022 were answered `unknown` or not at all |
| Transfers paid | 300,523, of which 185,782 crossed shards |
| Verified | 466,850 receipts, 164,902 readings, and 13,717 proofs of a retired shard's history |
| Wrong clocks | 24 jumps; 100 receipts for transfers that were dated by them |
| Read with the old owner down | 89 accounts, each by three clients |
| Forged receipts that `verify --online` refused | 16 by a retired shard's keys, and 6 by an earlier committee's |
| Audits | 32, all balanced |

Seeds 69 to 71 passed on `e78d549`, before the forgeries by earlier committees were added.

Seeds 65 to 67 ran on `c42fda9`, while the further rounds were being written. **65 and 67 failed** `read_values` and
`read_your_writes`, and the check was wrong. It took a movement under clocks that were behind to show their time, but the
archive shows the shard's steady clock, which archive.md did not yet say. `dating.py` now gives such a movement a range of
times. That applies to about 1% of an odd seed's movements, and a stale read is planted among them. Seed 66 was void, because
a planted setback was too small to be one. The same three records pass the corrected checks. An earlier trial had also
required `status` to exit with 7 as soon as it prints `STALLED`. It does so only after 10 s without a block, as cli.md now says.
A review then made that check stricter: only such a short stall may give 0. This was tried on written-out answers, not in a run.

The runs below had the formats and the 25 checks of their time.

Seeds 61 to 64 ran on commit `841e0cb`, each once and all at the same time, on a machine that other work kept full, on 2027-01-01:
**all four passed**, and in each the checks noticed all 40 planted faults. They made 251,409 requests to pay, of which 25,799 were
answered `unknown` or not at all; 144,644 transfers were paid (99,268 across shards), 231,343 receipts and 70,882 readings were
verified, and all 32 audits balanced. That commit's own fix, to a rescue in a shard's first seconds, is not reached by this check.
Seeds 57 to 60 passed likewise on `b3e9e1e`.

Seeds 53 to 56 ran on commit `32613eb`, each once and all at the same time, on 2027-01-01: **all four passed**, and in each
the checks noticed all 40 planted faults. They made 285,271 requests to pay, of which 24,066 were answered `unknown` or not
at all; 164,817 transfers were paid (110,981 across shards), 265,831 receipts and 82,570 readings were verified, and all 32
audits balanced. All 12 payees off the curve got a 400. The machine was not crowded on purpose, so what a validator does only on
a crowded machine may not have been reached.

Seeds 49 to 52 ran on commit `d2dc2de`, each once and all at the same time, on 2027-01-01: **all four passed**, and in each
the checks noticed all 39 planted faults. They made 317,739 requests to pay, of which 29,404 were answered `unknown` or not
at all; 183,524 transfers were paid (121,962 across shards), 293,192 receipts and 92,926 readings were verified, and all 32
audits balanced. That commit's own fix, to the exit code of `admin submit`, is not reached by this check (promise 59).

Earlier, seeds 42 and 45 to 48 on commit `f8c1b45`. Each ran once, all five at the same time, on a 32-core machine, on 2027-01-01.
**All five passed**, and in each the checks noticed all 39 planted faults.

| In all | |
|---|---|
| Requests to pay | 339,658, of which 38,689 were answered `unknown` or not at all |
| Transfers | 188,405 paid (127,481 across shards), 51,239 declined, 13,975 expired, 4,627 never executed, 5,179 invalid |
| Receipts verified | 233,091 fast and 77,266 by commit; 56,738 were repeats, and 7,447 came from a new owner |
| Readings verified | 96,465, of which 53,776 were of moved accounts |
| Faults | 165 in the seven rounds, with every kind at least twice; 20 shards in the eighth; 4 rescues; 5 kills of every process |
| Changes | 206 later views that signed a proof; 121 successions; 110 commands done, and 9 refused |
| Audits | 40, all balanced |

Seed 47 had no rescue. Whether any validator found the machine crowded, and so caught up gently, does not show from outside.

Before that, seeds 37 to 44 ran on `0be1af5`. Seven passed, and **seed 42 failed** `recovery` and `retired_keys`. In its first
round three validators died of SIGHUP, which the check never sends: two that it held under SIGSTOP, and one of a shard whose
seats it was stopping in turn. Being dead, they did not erase their keys when they were replaced. The other 23 checks found
nothing. The likely cause is the launch: the check ran in the background of a shell that ended at about that time, and a
process group that is orphaned while a member is stopped is sent SIGHUP. The record shows the signal but not its sender, and
has not been kept. The later pass of seed 42, on other code and in the foreground, does not cancel that failure.

Seeds 29 to 36 passed on `2932a92`, and 0 to 3 on a build from shortly before it, while the eighth round was being written.
Without that round, 20 to 25 passed on `5a7fb6b`, and 26 to 28 on `c769a58`.

## The first check, on d2e97d9

*Storm* is the stories `storm`, `storm-with-cuts` and `hail`. *Ind. N* is promise N of [promises.md](../../independent/promises.md), on seeds 9102 and 9103.
*Elsewhere* names findings of other reviews, by faults that this check did not play.

| [Promise](../../independent/promises-list.md) | Result |
|---|---|
| P1 | held: storm; ind. 1 |
| P2 | held with at most two liars or lost disks: storm; ind. 2, 3. With three old disks, see P9. *Elsewhere:* agreement-1 (two liars and one old disk) |
| P3 | **BROKEN, promises-1.** Held with at most two old disks, as far as clients see: storm; ind. 4 |
| P4 | **BROKEN, promises-1.** Held with at most two old disks: storm; ind. 5. *Elsewhere:* money-9 |
| P5 | held: storm; ind. 6. In promises-1 a credit outlives its debit |
| P6 | **BROKEN, promises-3 and -6.** Held for a client that sees transfers only by paying and reading, and sends its token: storm; ind. 7 |
| P7 | held: storm; ind. 8 |
| P8 | **BROKEN, promises-2 and -7:** one restart costs unbounded time. Kills, pauses and cuts alone gave no wrong answer: storm, `rescue-under-fire`, `all-new-and-killed`. *Elsewhere:* agreement-5, known-2, disks-2 |
| P9 | **BROKEN, promises-1** (votes first), **-5, -7, -8, -9** (never catches up). Held for two of a shard at a time: storm; ind. 32. *Elsewhere:* disks-1, -5, -7, -8 |
| P10 | **BROKEN, promises-1, -2, -8, -13**. *Elsewhere:* archive-10, -12, disks-1 |
| P11 | held for going on: ind. 30. The return to the fast path is not judged. *Elsewhere:* agreement-2, -3, -4, -6, -7, -8, known-1, -3, -5, security-1 |
| P12 | held: ind. 2, under its bursts. Nothing shows how many the leader held |
| P13 | **BROKEN, promises-11,** for a shard without a quorum. Assigning held: storm |
| P14 | not checked: speeds, which need a whole machine |
| P15 | held: storm; ind. 12 |
| P16 | held: ind. 13; `all-new-and-killed` |
| P17 | held: ind. 10; storm, for declines |
| P18 | held: storm; ind. 14 |
| P19 | held: storm; ind. 17 |
| P20 | held: ind. 15, 16, 60 |
| P21 | held: ind. 9 |
| P22 | held: storm; ind. 6, 31. The backlog was never full. *Elsewhere:* money-2 |
| P23 | held: ind. 31. *Elsewhere:* money-x63 (a key that is set aside, or a standstill) |
| P24 | held: ind. 11 |
| P25 | held: ind. 18. Not a receipt that needs a checkpoint |
| P26 | held for `verify --online`: ind. 70, 71, 78. The rest needs the validators' wire. *Elsewhere:* clients-12 to -17 |
| P27 | held: `killed-pay`; ind. 21 |
| P28 | **BROKEN, promises-10** |
| P29 | held: `killed-pay`, `late-resend`. *Elsewhere:* clients-9, -19 |
| P30 | not checked: nothing here floods. *Elsewhere:* agreement-12, security-4 |
| P31 | held: storm; ind. 22 |
| P32 | held: storm; ind. 23, 24 |
| P33 | held: storm; ind. 63 |
| P34 | held: ind. 25 |
| P35 | held: ind. 64 |
| P36 | **BROKEN, promises-3** |
| P37 | **BROKEN, promises-3:** lists and statements carry none |
| P38 | in part: SIGKILL keeps the kernel's unsynced writes, and no disk fails here |
| P39 | held: storm, `all-new-and-killed`; ind. 31, 32 |
| P40 | **BROKEN, promises-7.** Otherwise held for two at a time: storm; ind. 32 |
| P41 | held for two at a time: ind. 32. Three marked copies were not played; by the code they end as in promises-5. *Elsewhere:* disks-6 |
| P42 | held: storm; ind. 41, 42 |
| P43 | held for jumps of seconds: ind. 54, 67, 68. Not clocks that are wrong for 15 minutes. *Elsewhere:* money-10 |
| P44 | **BROKEN, promises-4**. *Elsewhere:* money-3 |
| P45 | not checked: no disk is filled |
| P46 | held: `rescue-under-fire`; ind. 37. *Elsewhere:* known-4, money-1 |
| P47 | held: storm; ind. 34 |
| P48 | held: storm ends with none pending |
| P49 | held: storm; ind. 35 |
| P50 | **BROKEN, promises-12,** for a shard that retires. Otherwise held: ind. 36; `all-new` |
| P51 | **BROKEN, promises-7 and -9** |
| P52 | held for the dead and for forgers: storm; ind. 38, 66. Its times and choices are not judged. *Elsewhere:* money-1, -6, -8, known-6 |
| P53 | held: ind. 39. No dry run was made. *Elsewhere:* clients-3 |
| P54 | held with another shard that runs: `found-after-new-governance`. **BROKEN, promises-7,** without one |
| P55 | held with a checkpoint: `all-new-and-killed`, `idle-gateway`. Contacts alone were not tried |
| P56 | held both ways: storm, `old-disks`; ind. 40. *Elsewhere:* archive-4, -13 |
| P57 | **BROKEN, promises-2 and -8.** Otherwise held: storm; ind. 28 |
| P58 | held: storm, which also puts back old copies of the database; ind. 26 |
| P59 | held: storm; ind. 27 |
| P60 | held: storm, once across a midnight (in zone UTC-2), with 61 closed statements; ind. 29. *Elsewhere:* archive-11, money-11 |
| P61 | **BROKEN, promises-4.** Held while all clocks agree: storm |
| P62 | held: storm; ind. 79, 80. *Elsewhere:* money-4 (it may never be said) |
| P63 | not checked: no archive here accepts a gap |
| P64 | **BROKEN, promises-2.** Held while a validator from before its checkpoint sits: storm |
| P65 | **BROKEN, promises-2.** Held for a shard that retires: ind. 72. *Elsewhere:* disks-4 |
| P66 | not checked: one archive, on SQLite. *Elsewhere:* archive-2, -5, -6 |
| P67 | not checked: the first takes five liars. *Elsewhere:* archive-7, -8 |
| P68 | held: storm |
| P69 | held: `killed-up` |
| P70 | not checked: one build, and no roll |
| P71 | not checked: nothing fails in them |
| P72 | in part: the stories rely on `status`; ind. 68 |
| P73 | not checked: no fault bears on them. *Elsewhere:* clients-7, security-2 to -5 |
| P74 | not checked: these clients speak HTTP themselves. *Elsewhere:* clients-11 |
| P75 | not checked, likewise. *Elsewhere:* clients-1, -2, -8, -10, -15 |
| P76 | held for what clients see: ind. 19 |
| P77 | not checked: a run lasts minutes |
| P78 | not checked: a proof, which assumes at most two that forget or lie |
