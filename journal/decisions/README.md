# Decisions

Each entry has a problem, every option that was tried with its numbers, and the choice.

| Agreement | |
|---|---|
| [quorums.md](quorums.md) | why seven votes or five commits, and how a new view chooses its start |
| [proof.md](proof.md) | proving the safety rules for any number of views, heights and epochs |
| [virtual-clock.md](virtual-clock.md) | exact waits under faults, on any host |
| [voting.md](voting.md) | what a block's votes and certificates cost |
| [direct-ballots.md](direct-ballots.md) | a receipt in three trips, and four with a seat down |
| [a-budget-of-ballots.md](a-budget-of-ballots.md) | which clients get them, when there are too many |
| [fewer-blocks-on-a-wide-network.md](fewer-blocks-on-a-wide-network.md) | what a far seat and close blocks cost |
| [failure-detector.md](failure-detector.md) | a short timeout that a slow machine does not trip |
| [one-rule-for-patience.md](one-rule-for-patience.md) | a leader gets the time that a quorum needs, however slow its disks and links |
| [view-change.md](view-change.md) | what a lost leader costs, trip by trip |
| [overload.md](overload.md) | when a leader says `busy`, and what busy payers get |
| [believing-busy.md](believing-busy.md) | when a client gives up a fare that is told `busy` |
| [whose-refusal.md](whose-refusal.md) | keeping one token, payer or stalled shard from getting other riders refused |
| [pacing.md](pacing.md) | when a leader makes its next block |
| [one-controller.md](one-controller.md) | one pacer that noise does not fool |
| [roomy.md](roomy.md) | where a fare's time goes on a machine with room, and what a brisk shard is forgiven |
| [packed.md](packed.md) | rush hour on one machine: what fed its collapse, and why its targets are missed |
| [packed-view-changes.md](packed-view-changes.md) | what a lost leader costs on a full machine; scheduling and syncs that gained nothing |
| [catching-up.md](catching-up.md) | coming back to a busy machine without slowing its fares |
| [lone-shard.md](lone-shard.md) | what binds a shard that has a machine to itself |
| [national-rates.md](national-rates.md) | a shard's rate, a fleet's pacing and the lab's memory, for 300 million wallets |
| [shares.md](shares.md) | three checks of a signature instead of seven: a rule that was taken out again |
| [every-signature.md](every-signature.md) | why everyone checks every signature again, what that costs, and how a forger is evicted |
| [floors.md](floors.md) | stopping a shard whose disks were all put back, by what outsiders have seen of it |
| [short-muster.md](short-muster.md) | going on after a power cut from which some machines do not return |
| [runs.md](runs.md) | keeping final blocks fetchable, and whose word to take that we are behind |

| State and money | |
|---|---|
| [state-tree.md](state-tree.md) | the accounts as a persistent Merkle tree |
| [versions.md](versions.md) | why blocks no longer copy that tree's paths |
| [memory-of-transfers.md](memory-of-transfers.md) | proving an old result to a resend, without a tree of its own |
| [payees.md](payees.md) | refusing a payee that is off the curve, at next to no cost |
| [wrong-clocks.md](wrong-clocks.md) | letting block time come back, without ever running a transfer twice |
| [slices.md](slices.md) | how often credits cross to other shards, and what that costs |
| [backlog.md](backlog.md) | where credits wait for a shard that is down |
| [audit.md](audit.md) | adding up the supply of a network that does not stand still |
| [export.md](export.md) | opening a new network with the money of one whose disks are gone |

| Governance | |
|---|---|
| [health-reports.md](health-reports.md) | what governance believes, and from whom |
| [maintenance.md](maintenance.md) | how long a host may be away before its keys are retired, and what operators sign |
| [handover.md](handover.md) | moving buckets, with never two owners |
| [crowded-buckets.md](crowded-buckets.md) | moving a crowded bucket in batches |
| [charters.md](charters.md) | trusting the committee of a new or rescued shard |
| [epochs.md](epochs.md) | why rejoins make nothing grow, who is evicted for them, and the sizes after a simulated year |
| [retired-shards.md](retired-shards.md) | what an archive and a client may believe of a shard that has retired |
| [rescue-from-genesis.md](rescue-from-genesis.md) | rescuing a shard whose survivors hold no final certificate |

| Machines | |
|---|---|
| [ours-and-libraries.md](ours-and-libraries.md) | what we wrote, and what we took |
| [lanes.md](lanes.md) | our own batch verifier, for two kinds of processor, and how its bounds are proved |
| [sums.md](sums.md) | which signatures a fare costs, and fewer and cheaper sums for them |
| [secret-weights.md](secret-weights.md) | shorter weights in a batch of signatures, which a forger cannot know |
| [signatures.md](signatures.md) | eight signatures at a time, in a binary that runs anywhere |
| [hashing-in-lanes.md](hashing-in-lanes.md) | executing a block: sixteen hashes at once, fewer cold misses, and a lower peak of memory |
| [cold-pages.md](cold-pages.md) | what a cold page costs: flat streams, code in huge pages, and the slabs and allocators that lost |
| [warm-blocks.md](warm-blocks.md) | measuring to a third of a percent: the allocator that gained, and the many savings that did not |
| [what-binds.md](what-binds.md) | a fare's cost by cause, beside its roofline, and why the aims for it are missed |
| [cheap-blocks.md](cheap-blocks.md) | what a block's path can give, and why half the cost is missed |
| [cold-code.md](cold-code.md) | saving processor time where the profile is flat |
| [turns.md](turns.md) | fewer and shorter turns of the loop, and a trial of attestations that share the packets of blocks |
| [log.md](log.md) | the log's format, and the path of a write |
| [slow-syncs.md](slow-syncs.md) | which thread waits for a sync |
| [quick-restarts.md](quick-restarts.md) | restarting with millions of wallets in three seconds |
| [national-stalls.md](national-stalls.md) | what the national run waits for: snapshots that share one disk |
| [saving-changes.md](saving-changes.md) | saving the accounts that changed, between rare snapshots |
| [one-sync.md](one-sync.md) | one sync for each write, with a copy in the end mark |
| [links.md](links.md) | TLS links, and the node's loop |
| [fleet.md](fleet.md) | setting up and supervising 343 processes |
| [deploying.md](deploying.md) | keys on their own hosts, monitoring and backups |
| [honest-commands.md](honest-commands.md) | commands that report only what they have seen |
| [saved-files.md](saved-files.md) | reading files as people save them, one receipt file, and revoking a token |

| Clients | |
|---|---|
| [hedging.md](hedging.md) | reaching the followers without flooding them |
| [read-token.md](read-token.md) | reads that include all that a client has seen final |
| [private-balances.md](private-balances.md) | keeping other people's balances out of receipts and proofs |
| [settling.md](settling.md) | reads that stop needing a bucket's old owners, and miss nothing meanwhile |
| [checkpoints.md](checkpoints.md) | starting a client when the validators of the genesis are gone |
| [gateway.md](gateway.md) | the HTTP gateway, and why only `paid` is a 200 |
| [credentials.md](credentials.md) | signed credentials for a million gates, and their revocation |
| [payment-tools.md](payment-tools.md) | payouts, refunds, riders, and a gate that is refused |
| [fares-in-doubt.md](fares-in-doubt.md) | what a gate does with a fare that nobody can settle |
| [gateway-threads.md](gateway-threads.md) | what a fare costs a gateway, and how it uses several cores |
| [paying-side.md](paying-side.md) | what a fare costs the client library and a gateway, a fast path for HTTP, and signatures left to the validators |
| [python-sdk.md](python-sdk.md) | the Rust client in a wheel, and one set of error codes |
| [typescript-sdk.md](typescript-sdk.md) | the platform's Ed25519 under ZIP-215, a thousand payments a second, and one gate for Node and the browser |
| [archive.md](archive.md) | searchable history, a feed and statements |
| [archive-reads.md](archive-reads.md) | fast dates and statements for a large merchant; poolers and migrations |
| [history-for-years.md](history-for-years.md) | partitions in PostgreSQL, and Parquet files |
| [two-archives.md](two-archives.md) | why no block goes until two separate archives hold it, and where the choice to do without is kept |
| [reading-back.md](reading-back.md) | why an archive signs only for what it has read back, and how it fills a hole |
| [a-gateways-word-in-a-token.md](a-gateways-word-in-a-token.md) | how a list's word in a read token can be taken back |
| [typescript-verifier.md](typescript-verifier.md) | a second verifier, and how to know that it agrees |
| [console.md](console.md) | where the web console's files and figures come from |

| Paying once | |
|---|---|
| [idempotency-keys.md](idempotency-keys.md) | keys and refunds in the ledger, and who pays for their rows |
| [paying-by-keys.md](paying-by-keys.md), [keys-in-the-sdks.md](keys-in-the-sdks.md) | how the command, the back office and the SDKs use them |
| [owed-keys.md](owed-keys.md) | why a payer's word settles nothing that a hold or a mandate is owed |
| [one-name-for-an-order.md](one-name-for-an-order.md) | how an order is known, whoever signs it |
| [one-truth-after-a-recovery.md](one-truth-after-a-recovery.md) | how commands learn what an export counted |
| [rules-that-stay.md](rules-that-stay.md) | five limits, and the argument for leaving each |
| [keys-after-a-recovery.md](keys-after-a-recovery.md) | what an export carries of keys and refunds |
| [what-the-fingerprints-cannot-tell.md](what-the-fingerprints-cannot-tell.md) | orders and refunds from before the keys |
| [keys-and-control.md](keys-and-control.md) | changing a key, freezing an account, and the trial balance |
| [open-or-reverse.md](open-or-reverse.md) | a gate opens on a receipt, or the fare is refunded |
| [credits-in-files.md](credits-in-files.md) | history files keep a credit's place, so that an export guesses nothing |
| [control-totals.md](control-totals.md) | a control total, in place of guesses at what a cell looks like |
| [checked-successes.md](checked-successes.md) | exit code 0 means that it was checked |

| The edge | |
|---|---|
| [a-full-gateway.md](a-full-gateway.md) | who loses a place at a full gateway |
| [storms-of-handshakes.md](storms-of-handshakes.md) | storms of TLS handshakes |
| [a-full-access-key.md](a-full-access-key.md) | an access key with too many holders |
| [stops-renewals-and-proxies.md](stops-renewals-and-proxies.md) | stops, renewals, readiness and proxies |
| [a-quick-gate.md](a-quick-gate.md) | a kept connection, a warm spare and an unchanged directory |
| [one-http-server.md](one-http-server.md) | one server, and what a connection costs |
| [ballots-for-many-gateways.md](ballots-for-many-gateways.md) | who gets direct ballots, and the relay that lost |
| [overload-at-the-edge.md](overload-at-the-edge.md) | refusing a shard's excess at the gateway |
| [the-whole-path.md](the-whole-path.md) | gates on HTTPS, lost gateways and archives in the lab, and what they first showed |

| History | |
|---|---|
| [the-record.md](the-record.md) | validators wait for immutable files, and not for a database |
| [index-engine.md](index-engine.md) | the index's engine |
| [index-readers.md](index-readers.md) | how readers reach an embedded index |
| [migrating-from-sql.md](migrating-from-sql.md) | from SQLite and PostgreSQL to the record |
| [all-events.md](all-events.md) | one feed of all events |

| Testing | |
|---|---|
| [simulator.md](simulator.md) | how we know that the simulator can see a fault; why it missed two critical bugs, and what finds them now |
| [crash-points.md](crash-points.md) | a crash at every durable write, and the planted faults that it catches |
| [checker.md](checker.md) | a checker that shares nothing with the ledger |
| [checking-keys.md](checking-keys.md) | checking keys and refunds from outside the ledger |
| [load.md](load.md) | offering 60,000 fares a second from the machine that serves them |
| [hostile-input.md](hostile-input.md) | fuzzing, the model of epochs, and sieges |
| [fast-tests.md](fast-tests.md) | where the tests' time goes, how they share a machine, and a profile for measuring |
| [packaging.md](packaging.md) | one program with the console inside, and an SDK that packs itself |
| [stored-network.md](stored-network.md) | a version number for each thing, and a network that every later build must open |
| [house.md](house.md) | reading all the code in one go: what was mended, and what was left |

| Formats | |
|---|---|
| [format-2.md](format-2.md), [format-3.md](format-3.md), [format-4.md](format-4.md) | which fixes needed each format |
| [roles.md](roles.md) | what an access key may see, and where that is enforced |
| [authorizations.md](authorizations.md) | cards, holds and mandates in the ledger, and what a card's debit costs |
| [running-once.md](running-once.md) | how the ledger refuses a repeated order, refund or payout, with bounded state |
| [checking-cards.md](checking-cards.md) | operations in the lab, the checker and the simulator; their independent review; their cost under load |
| [format-5.md](format-5.md) | changing the rules of a network that holds money; sealed balances and marks |
| [hedges-at-the-gate.md](hedges-at-the-gate.md) | why a gate's hedges back off |
| [leaving-a-slow-gateway.md](leaving-a-slow-gateway.md) | how a gate leaves a gateway that stalls, and why pulses lost |
| [cheap-fares-at-the-gateway.md](cheap-fares-at-the-gateway.md) | what a fare costs a gateway, its own HTTP server, and the floor of a storm |
| [pacing-by-the-run-queue.md](pacing-by-the-run-queue.md) | the floor in four sites, the pacer's signal, starved leaders, and floods |
| [deleting-history.md](deleting-history.md) | how long history is kept, and rebuilding without the genesis |
| [views-for-analysts.md](views-for-analysts.md) | one DuckDB query for all days |
| [a-gate-in-c.md](a-gate-in-c.md) | a header over the Rust gate, and what a tap costs in C, Go and Java |
| [a-days-scheme.md](a-days-scheme.md) | the example scheme, its GTFS reader, and its trial |
| [switches.md](switches.md) | the switches that are off by default, and when to turn each on |
