# A verdict for every bug that was known at 4eb78bfe

A review of the documents listed these. A second review, by someone who wrote none of the fixes, gave the verdicts, from the bugs' pages, the tests' text and the promises as they stood at `4eb78bfe`.
It did not play the fixes again. Numbers such as P28 are those of [the list of promises](../../independent/promises-list.md), with the conditions that the manuals then gave.

- **Fixed:** the bug's page names the test.
- **Outside:** it still happens, and breaks a condition of [the guarantees](../../docs/guarantees.md), or lies within a limit that they stated. More than two faults in a shard, and stolen keys, are outside all of them.
- **Open:** it still happens, and is in [the list of open bugs](open.md).
- **Review:** the second review checked the claim that no fix is possible. It does not hold if a fix exists that costs speed, availability or a format.

## Data lost, or money made or paid twice

| Bug | What happens | Verdict | Expected failure |
|---|---|---|---|
| [K1](clients/k1-an-order-from-a-second-folder.md) | The same order pays again from a second folder | **Fixed** under rules 7 for all that this command pays, also once it is forgotten. **Open** for two folders at once under rules 5, and for an order that was paid with a random nonce, with no archive at hand. That is outside P28, which is for one folder | [fingerprints.rs](../../crates/chain/tests/chain/fingerprints.rs) |
| [K2](gates/K2-a-rider-who-walks-away.md) | A rider pays at two gates | **Fixed** for a gate with a till, which the examples have by default, and [with no archive](gates/receipts-6-paid-unseen.md). **Open** without one until `give-back` is run, which the gate's rules excepted. Review: holds, since only the first gate knows, and it needs a key to act | [client_gates.rs](../../crates/cli/tests/processes/client_gates.rs) |
| [K3](office/K3-two-tills-refund-twice.md) | Two tills refund one fare twice | **Fixed** |  |
| [K4](gates/K4-two-gates-on-one-folder.md) | Two gates share a folder without `flock` | **Fixed** |  |
| [K5](office/K5-a-payout-after-a-recovery.md) | A payout is paid again after a recovery | **Fixed** |  |
| [K6](export/K6-a-strangers-mandate.md) | An export undoes strangers' credits | **Fixed** for records that could not have paid them. The rest is **outside**: all of a shard's disks are lost, and P123 says so. Each such credit is listed as a debt. Review: holds for today's credits; one that named its payer would mend it, at the cost of a format |  |
| [K7](export/K7-a-spent-wage.md) | A spent credit is paid again after a recovery | **Fixed,** by a lien, also for a payee with 16 open records. That cost a format: a reading has up to 32 |  |
| [K8](export/K8-credits-that-were-sent-on.md) | A cut inside a move miscounts a credit | **Fixed.** One that two lost shards sent on is still listed as a debt, which is **outside**: it takes all disks of two shards |  |
| [K9](export/K9-debits-after-a-lost-one.md) | Debits after a lost one are made again | **Fixed** |  |
| [K10](export/K10-a-closed-card.md) | A recovery loses the last fares, and reopens a closed card | **Fixed** wherever a source shows them, also by [depots-1](export/depots-1-the-last-final-block.md). The rest is **outside**: all of a shard's disks are lost. Review: "impossible" holds only for the export. Votes could wait for an archive | [lost_tails.rs](../../crates/cli/tests/processes/lost_tails.rs) |
| [K11](archive/K11-archives-that-are-not-apart.md) | Two archives that are not apart lose history together | **Fixed** for all that a process can see. The rest is **outside** P81, which needs two separate archives. Review: holds for what lies under a volume |  |
| [files-2](archive/files-2-a-dump-as-the-first-partition-moves.md) | A replica's dump lacks rows | **Fixed** |  |
| [K12](archive/K12-damage-in-files-that-nobody-reads.md) | Damage to unread history files goes unnoticed | **Fixed** |  |
| [clients-10](clients/clients-10-a-barred-card.md) | A long outage gives rides away, and then bars cards | **Fixed** once the outage is over. **Open** while it lasts, as P111 says. Review: holds, since a gate that hears nothing must open or bar | [example_gate.rs](../../crates/cli/tests/processes/example_gate.rs) |
| [K13](office/K13-a-gateway-hides-a-refund.md) | A gateway hides a refund, which is paid again | **Fixed,** also for what is older than the switch of rules. **Open** for what was paid since without a number, which P107 excepts: it needs your own archive. Review: holds for payments by hand | [office.test.ts](../../sdk/typescript/test/office.test.ts) |
| [K14](gates/K14-never-executed-had-no-proof.md) | "Never executed" has no proof | **Fixed** |  |
| [muster-3](muster/muster-3-a-bookmark-left-behind.md) | Validators fall back to folders that a move left | **Fixed** for three, and for more if a peer or another shard that has seen more answers. **Open** for five that fall back together otherwise, and for three that still owed a rejoin and that no peer remembers. Both are beyond two faults. Review: the old "impossible" did not hold. For the rest, a muster at every start was built: it stops five that were only killed, and not a network that falls back whole | [moved.rs](../../crates/validator/tests/sieges/moved.rs) |
| [agreement-1](agreement/agreement-1-old-disks.md) | Old disks fork a shard after a reboot | **Outside:** five liars and old disks in one shard. Review: holds for a shard that goes on unaided. To wait for every witness would narrow it, and cost P80 | [musters.rs](../../crates/validator/tests/sieges/musters.rs) |
| K15 | Three old disks fork a shard after a short muster | **Outside:** three faults, and the operators' leave. Review: it is the argument of [agreement-1](agreement/agreement-1-old-disks.md) with two left out, and holds |  |
| [K16](muster/K16-an-old-word-of-an-archive.md) | An archive's old word can be replayed | **Fixed** |  |
| K17 | A machine put back with its memory calls no muster | **Fixed** for a key that runs twice and has rejoined ([muster-3](muster/muster-3-a-bookmark-left-behind.md)). The rest is **outside**: each counts as one fault, and harm takes three. Review: holds, since such a copy looks like a paused process |  |
| [disks-10](disks/disks-10-the-end-of-the-log.md) | A disk loses its last write and its mark | **Fixed** for the case that `6ab2237` noticed. A disk that drops the last writes to all its files is **outside**: a sync must be a sync. Review: holds, since a power cut leaves the same bytes | [musters.rs](../../crates/validator/tests/sieges/musters.rs) |
| K18 | A rescue with a lying survivor loses fares | **Outside:** P46 needs honest survivors on intact disks. Review: holds, since such a liar may be the only witness left |  |
| [money-x32](money/money-x32-an-emptied-validator-attests-a-false-branch.md) | A key that is being replaced makes money | **Outside:** a stolen key, two liars and a lost disk. Review: holds; each fix gives up a promise for two faults | [standstills.rs](../../crates/client/tests/governed/standstills.rs) |
| [money-9](money/money-9-money-from-old-keys.md) | Five old keys make money after `go-on-without` | **Outside:** stolen keys. Review: holds; the fix that costs availability is the default | [standstills.rs](../../crates/client/tests/governed/standstills.rs) |
| [stops-x4](stops/stops-x4-votes-without-a-quorum.md) | The same, if four voted on | **Outside:** stolen keys. Review: holds | [standstills.rs](../../crates/client/tests/governed/standstills.rs) |
| [money-x26](money/money-x26-a-node-that-knows-only-the-genesis.md) | Governance's old keys take a shard | **Outside:** stolen keys. Review: holds for a new node. For a whole shard a fix exists, which the page names: operators sign every order | [sleepers.rs](../../crates/client/tests/governed/sleepers.rs), [stolen_keys.rs](../../crates/client/tests/governed/stolen_keys.rs) |
| [money-x24](money/money-x24-catching-up-by-old-keys.md) | A validator takes a dropped block as final | **Outside:** a stolen key and two liars. Review: holds for four keys. A further round would stop three, as the page says | [standstills.rs](../../crates/client/tests/governed/standstills.rs) |
| [history-x2](history/history-x2-the-last-holder-is-down.md) | Unarchived blocks go with all their disks | **Outside:** seven lost disks. Review: not impossible; finality could wait for an archive, as the page says | [history.rs](../../crates/client/tests/governed/history.rs) |
| [history-x6](history/history-x6-a-silent-peer-above-a-gap.md) | Blocks with under three holders are not copied | **Outside:** five lost disks. Review: holds in general, and not for a gap of one block, as the page says | [history.rs](../../crates/client/tests/governed/history.rs) |
| [archive-x21](archive/archive-x21-a-liar-who-alone-has-a-base.md) | The last base is not copied | **Fixed** |  |
| [archive-x23](archive/archive-x23-a-base-that-only-the-silent-hold.md) | `--accept-gaps` skips what silent validators hold | **Fixed** |  |

## Wrong answers

| Bug | What happens | Verdict | Expected failure |
|---|---|---|---|
| [known-10](clients/known-10-declined-after-a-top-up.md) | A card's fare is declined just after its top-up | **Fixed** under rules 6 while the top-up's shard is well or changes its leader. **Open** if it is down, or its credit takes over 5 s (or it is [silent for 50 ms](clients/ramps-7-a-stall-of-the-riders-shard.md) under a new leader), though P83 is only for a payer with a token. Review: a fix exists, which is to decline nobody while any shard is silent | [top_ups.rs](../../crates/cli/tests/processes/top_ups.rs) |
| [K19](clients/k19-the-17th-top-up.md) | A token forgets the 17th top-up | **Fixed.** A token's text still misses a credit that is over ten minutes late, or from a fifth shard, and a receipt's balance is still no read. Those are **outside**: stated limits of promise 4 |  |
| [K20](archive/K20-a-lost-write.md) | A lost write hides a transfer from a list | **Fixed,** for older rows too. Two lost writes that hit both copies, and a row that was lost before the upgrade, are **outside**: a stated limit of P82. Review: holds for any number of copies | checksums.rs |
| [K21](archive/K21-first-movements.md) | A list lacks its first or last movements | **Fixed:** it says `unchecked`, or `damaged` by [K20](archive/K20-a-lost-write.md)'s second entries, which older rows get too |  |
| [K22](archive/K22-a-flipped-bit-in-the-log.md) | A flipped bit goes unnoticed | **Fixed** for SQLite's log. A database without checksums is **outside**: a stated limit of P82, of which its archive warns |  |
| [K23](archive/K23-a-lost-committee.md) | A lost committee lets old keys count | **Fixed** |  |
| [K24](archive/K24-analyze-in-sqlite3.md) | `ANALYZE` makes an archive count as damaged | **Fixed** |  |
| [K25](archive/K25-going-back-after-files.md) | Going back hides history that is in files | **Fixed** |  |
| [K26](archive/K26-rows-counted-twice-in-files.md) | The manual's query counts rows twice | **Fixed** |  |
| [K27](python/k27-a-retired-shards-receipt.md) | Python refuses a retired shard's receipt | **Fixed** |  |
| [K28](tables/k28-a-comment-with-an-amount.md) | A row is taken for a comment | **Fixed** |  |
| [clients-12](clients/clients-12-three-keys-forge-a-receipt.md) | Three old keys forge a receipt, offline | **Outside:** stolen keys. Review: holds, since the verifier gets the same bytes as for a true one | [old_keys.rs](../../crates/client/tests/governed/old_keys.rs) |
| [clients-14](clients/clients-14-offline-verify-and-old-keys.md) | The same, with an old checkpoint | **Outside:** stolen keys. Review: holds | [old_keys.rs](../../crates/client/tests/governed/old_keys.rs) |
| [clients-17](clients/clients-17-a-new-client-and-old-keys.md) | A stale client believes old keys | **Outside:** stolen keys. Review: holds for governance's keys. For a shard's, every fare could wait for governance, which costs P23 | [old_keys.rs](../../crates/client/tests/governed/old_keys.rs) |
| K29 | Online checks believe keys for up to 15 s after they left | **Outside:** stolen keys, and a stated limit. Python's own promise of 10 s (P125) has been mended, with no test |  |
| [clocks-x1](clocks/clocks-x1-expired-and-run-once.md) | An expired fare runs once | **Open** under P18 and P44, though it takes three wrong clocks. Refusing all below the highest time was built for governance, and refused fresh commands. Review: holds, unless a person checks the clocks after every outage | [clocks.rs](../../crates/chain/tests/chain/clocks.rs) |
| [clocks-x3](clocks/clocks-x3-movements-on-another-day.md) | A movement is on the wrong day | **Open** under P44, though it takes three wrong clocks. An earlier rule stopped fares. Review: holds, since two histories write one log | [misdated.rs](../../crates/archive/tests/archive/misdated.rs) |
| [clocks-x2](clocks/clocks-x2-old-reports.md) | Governance replaces a validator that is back | **Fixed** for the seat, unless its standby had caught up already. **Open** for the late decision. Review: holds, since some report is the last | [challenges.rs](../../crates/client/tests/misled/challenges.rs) |
| [K30](clocks/K30-a-jump-frees-a-limit.md) | A jump of the clocks frees a card's limit | **Open** under P44, though it takes three wrong clocks, and the rules of payments state it. Review: no fix exists for a jump ahead. One for a jump back was tried, and kept a card over its limit once the clocks were right | [authorizations.rs](../../crates/chain/tests/chain/authorizations.rs) |
| K31 | A header that was dated ahead passes for fresh | **Outside:** three wrong clocks and a liar, and a client without a token |  |

## Security

| Bug | What happens | Verdict | Expected failure |
|---|---|---|---|
| [K32](operators/k32-a-gateway-without-the-new-file.md) | A revoked credential works where the list has not come | **Outside** P109, which is for a gateway that can fetch the list. The revocation now fails and names the others, if it is given their addresses. Review: not impossible; lists could expire, at the cost of availability | [credentials.rs](../../crates/cli/tests/processes/credentials.rs) |
| K33 | A removed token works where the file is old | **Outside** P86, which is for a gateway's own file. A command and an alert now show it ([K32](operators/k32-a-gateway-without-the-new-file.md)). Review: holds for a copy. A gateway that cannot read its file could refuse all | [tokens.rs](../../crates/cli/tests/processes/tokens.rs) |
| [K34](operators/k34-rights-that-no-stream-brings.md) | Stalled and retired shards keep old roles | **Fixed** under rules 6. Under all rules the command now fails until every seat has the change |  |
| K35 | Replaced operators can order a short muster | **Fixed** under rules 6 ([K34](operators/k34-rights-that-no-stream-brings.md)). Rules 4, and an old disk while governance is down, are **outside**: a stated limit. Review: holds for a validator that can hear nobody |  |
| K36 | Payees see each other's legs | **Outside:** a stated limit, since one receipt holds all legs |  |
| K37 | Gates see riders' balances | **Outside:** P93 shows a balance to whoever holds the signed fare |  |
| K38 | A stranger fills a gateway's cores | **Outside:** a stated limit, under "Bearer tokens" and in the known issues |  |
| K39 | Anyone has an operation denied in another's name | **Outside:** a stated limit. It changes and shows nothing (P105) |  |
| K40 | Only gateways enforce a credential's limits | **Outside:** P108 is a promise of the gateway, and says so |  |
| K41 | Stolen gates, cards and office keys spend within their limits | **Outside:** stolen keys |  |
| K42 | An access key reads travel, or crowds others out | **Outside:** a stolen key |  |
| K43 | A validator's key reads its shard | **Outside:** a stolen key |  |
| K44 | An erased key survives on a flash disk | **Outside:** a stated limit, and harm takes stolen keys |  |

## Crashes, hangs and stops

| Bug | What happens | Verdict | Expected failure |
|---|---|---|---|
| [agreement-1](agreement/agreement-1-old-disks.md) | After a power cut a shard waits for all seven | **Outside:** a stated condition of progress. Review: holds; each one that may stay away costs one fault of safety | [musters.rs](../../crates/validator/tests/sieges/musters.rs) |
| [K45](stops/K45-slow-rounds-cap-a-shard.md) | Fares are given up with a site lost | **Open.** Traced to the pacer. Three fixes were built, and each broke another bound | [slowness.rs](../../crates/lab/src/sim/timed/slowness.rs) |
| K46 | Fares are given up with no limit reached | **Open,** as a case of [K45](stops/K45-slow-rounds-cap-a-shard.md) | [slowness.rs](../../crates/lab/src/sim/timed/slowness.rs) |
| K47 | Rush hour's slowest fares take about a second | **Open** under P14. [Work on gateways](../decisions/paying-side.md) did not end it, and nothing has been tried since. It has no test, since it takes all of rush hour on full processors, gateways included. The simulator charges gateways nothing, so it could show the second only by being given too few cores, which is timed-3 |  |
| K48 | Leaders pile up on a few servers | **Open,** though no promise says who leads. No fix was tried | [liveness.rs](../../crates/validator/tests/stories/liveness.rs) |
| [K49](stops/K49-bursts-keep-a-shard-busy.md) | Bursts keep a shard `busy`; overload deposes leaders | **Fixed** for bursts. The rest is **open** as [N4](stops/N4-a-long-overload-changes-leaders.md), and a stated limit. Review: holds, since a leader that fills its own blocks looks the same | [loads.rs](../../crates/lab/src/sim/timed/loads.rs) |
| [K50](archive/K50-rush-hour.md) | No archive keeps up with rush hour | **Fixed.** The index merges in tiers, and follows 100,000 fares a second | [history.py](../../benchmarks/history.py) |
| [K51](archive/K51-a-slow-move-after-a-catch-up.md) | A partition moves to files slowly | **Open.** Traced; no fix was tried. Nothing is lost | [capacity.rs](../../crates/archive/tests/archive/capacity.rs) |
| [K52](stops/K52-snapshots-on-a-shared-disk.md) | Snapshots on a shared disk stall votes | **Open.** No fix was tried. It costs only time | [slowness.rs](../../crates/lab/src/sim/timed/slowness.rs) |
| [K53](stops/K53-memory-rises-with-each-snapshot.md) | Memory rises with each snapshot | **Refuted** as a leak, for the most part: it is the allocator's slack, which slows, and sizing allows for it. No run has shown it stop |  |
| [K54](history/K54-a-start-reads-all-unarchived-log.md) | A start reads all unarchived log | **Open** under P115. No fix was tried. It costs time and memory | [long_logs.rs](../../crates/cli/tests/processes/long_logs.rs) |
| [K55](history/K55-retained-log-after-a-restart.md) | Retained log is not counted after a restart | **Open.** No fix was tried. Blocks are fetched again, and none is lost | [long_logs.rs](../../crates/cli/tests/processes/long_logs.rs) |
| [disks-7](disks/disks-7-a-bad-sector.md) | A bad sector keeps a validator from starting | **Fixed** |  |
| [archive-5](archive/archive-5-a-frozen-writer.md) | A frozen SQLite writer holds up its standby | **Outside** P66, whose takeover is for PostgreSQL. Review: not impossible; the standby could kill the holder, as the page says | [hard_cases.rs](../../crates/archive/tests/archive/hard_cases.rs) |
| [clocks-x5](clocks/clocks-x5-denials-after-an-outage.md) | "Never executed" comes late after an outage | **Outside:** a stated limit, after a stall of over 20 s. Review: holds for a rule that reads only the log. Operators could sign that the outage was real | [misdated.rs](../../crates/archive/tests/archive/misdated.rs) |
| [K56](office/K56-a-spare-hold.md) | A killed `prepare` leaves a spare hold | **Fixed** |  |
| K57 | Leaving `6ab2237` stops everything at once, and old gates bar cards | **Outside:** P89 and rule U7 name that one stop, and the changelog has gates changed first. From `4eb78bfe` on, builds roll |  |
| [K58](clients/K58-a-fare-waits-for-a-move.md) | A fare waits for a move to settle | **Fixed** |  |
| K59 | Returning validators and paused leaders cost hundreds of ms | The returning validators are **outside**: a stated limit. The rest is **open**: [one slow sync](stops/K59-a-slow-sync-lengthens-the-timeout.md) shows the paused leader. The late credit was not traced | [slowness.rs](../../crates/lab/src/sim/timed/slowness.rs) |
| K60 | A silent standby loses its key; a seat stays empty for hours | **Outside:** both are the stated policy (G3, G4) |  |
| [K61](archive/K61-a-clock-that-goes-back-a-day.md) | An archive stops if its clock goes back a day | **Fixed** |  |
| [muster-x31](muster/muster-x31-a-seating-overtakes-the-rejoins.md) | A seat changes hands at a power cut, and the shard stops again | **Open.** It is mended in part, and the page has the attempts | [power_cuts.rs](../../crates/client/tests/governed/power_cuts.rs) |
| K62 | A liar holds up a start after a power cut | **Outside:** a stated condition of progress. After a reboot it takes all seven, or the operators |  |
| [K63](stops/K63-two-flooding-liars-depose-leaders.md) | Flooding liars have honest leaders deposed | **Fixed** |  |
| K64 | A leader censors for up to 40 s | **Outside:** the stated limits of progress. [N4](stops/N4-a-long-overload-changes-leaders.md) says why a shorter wait has a price |  |
| [K65](agreement/K65-a-validator-that-never-votes.md) | A validator that never votes keeps its seat | **Fixed** under rules 6. A liar that shows a ballot now and then is **outside**: the fast path is not promised beside one |  |
| [K66](clients/k66-a-false-read-token.md) | A false read token holds up reads | **Fixed.** A liar still costs 15 s, once |  |
| [archive-x32](archive/archive-x32-a-slow-liars-snapshot.md) | A slow liar holds up an archive at a gap | **Open** under P67. Cutting its branch short was built, and did not bound the wait. Review: holds; a time limit would lose an honest holder's blocks | [salvage.rs](../../crates/archive/tests/archive/salvage.rs) |
| [rescue-x1](rescue/rescue-x1-only-strangers-are-left.md) | A validator knows nobody who is left | **Open.** A fix was built, and undone since it let a thief erase keys. Contacts end it | [seats.rs](../../crates/client/tests/governed/seats.rs) |
| [money-x63](money/money-x63-credits-wait-while-governance-is-down.md) | Credits wait while governance is down | **Open** under P23, though it takes three faults in governance. It is the price of [money-x32](money/money-x32-an-emptied-validator-attests-a-false-branch.md)'s fix | [attesting.rs](../../crates/client/tests/governed/attesting.rs), [standstills.rs](../../crates/client/tests/governed/standstills.rs) |
| [promises-11](promises/promises-11-a-stalled-shard-keeps-its-load.md) | A stalled shard's load is not moved | **Open** under P13, though it takes three faults. Review: holds; any such move could lose final fares | [rescue.rs](../../crates/client/tests/governed/rescue.rs) |
| [K67](stops/K67-one-stalled-shard-holds-up-all-seats.md) | One stalled shard holds up every replacement | **Outside:** three faults, and P52 needs every shard in touch | [maintenance.rs](../../crates/client/tests/governed/maintenance.rs) |
| K68 | New clients and archives wait while governance is down | **Outside:** three faults in governance, and stated limits |  |
| [agreement-10](agreement/agreement-10-three-empty-disks.md) | Three empty disks stop a shard | **Outside:** three faults. Review: holds, since those three and two liars may have made a fare final | [musters.rs](../../crates/validator/tests/sieges/musters.rs), [old_disks.rs](../../crates/validator/tests/sieges/old_disks.rs) |
| K69 | A rescue's survivor waits for `trust-disk` | **Outside:** three faults and a reboot, and a stated limit |  |
| K70 | Clocks that were ahead stop fares later | **Outside:** progress needs right clocks. Review: not impossible; the other way is memory without a bound |  |
| K71 | A dead seat waits for an archive; power cuts delay rejoins | **Outside:** stated limits, after five faults or about a hundred cuts |  |
| [money-x64](money/money-x64-a-seat-and-a-retirement-wait-for-each-other.md) | A seat and a retirement wait for each other | **Outside:** three faults in a shard | [attesting.rs](../../crates/client/tests/governed/attesting.rs) |
| [muster-x22](muster/muster-x22-a-newcomer-that-knew-too-much.md) | Governance stops for a newcomer | **Outside:** four lost disks | [seats.rs](../../crates/client/tests/governed/seats.rs) |
| [meet-x4](money/meet-x4-two-shards-with-three-faults.md) | Two shards send no credits | **Outside:** three faults in each | [attesting.rs](../../crates/client/tests/governed/attesting.rs) |
| [meet-x7](money/meet-x7-a-preview-after-a-missed-change.md) | Orders stop after two missed changes of keys | **Outside:** three faults in a shard | [attesting.rs](../../crates/client/tests/governed/attesting.rs) |
| [clocks-x8](clocks/clocks-x8-answers-that-seem-early.md) | Governance's clocks keep a seat empty | **Outside:** three wrong clocks or liars | [challenges.rs](../../crates/client/tests/misled/challenges.rs) |
| [archive-x28](archive/archive-x28-a-retired-shards-busy-validators.md) | A retired shard's keys hold up an archive | **Outside:** three stolen keys. Review: holds | [salvage.rs](../../crates/archive/tests/archive/salvage.rs) |

## Two more

| Bug | What happens | Verdict | Expected failure |
|---|---|---|---|
| K76 | An export is refused while an archive has one side of a move | **Refuted:** the refusal says to try again, and with `--shortfalls-from` it exports. The story `exported-in-a-move` asks for both. [A review](tests/review-of-changed-tests.md) found the stories' retry as strict |  |
| [small-5](operators/small-5-a-package-without-code.md) | A plain `npm pack` packs no code | **Fixed** |  |
