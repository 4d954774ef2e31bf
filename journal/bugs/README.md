# Bugs

One page each: how it showed, its cause, its fix, its test and its cost. [bugs.md](bugs.md) has the earliest, and why tests had missed them.
[open.md](open.md) lists those that are open. [verdicts.md](verdicts.md) has a verdict for each that was known at `4eb78bfe`.
The names `turnstiles` and `vaults` were each given to two testers, so the later one's finds are called "the second".

## Agreement

- [Old disks spent the same money twice (agreement-1, promises-1, disks-10)](agreement/agreement-1-old-disks.md)
- [A dropped certificate excuses a leader that leaves out every fare (agreement-2)](agreement/agreement-2-a-dropped-certificate-excuses-a-censor.md)
- [Two liars keep the lead by ending epochs (agreement-3)](agreement/agreement-3-liars-keep-the-lead-by-ending-epochs.md)
- [A kill while a fetched snapshot is saved stopped the shard for good (agreement-4)](agreement/agreement-4-a-kill-while-a-snapshot-is-saved.md)
- [A restarted validator waited for a height that nobody had (agreement-5)](agreement/agreement-5-a-height-that-nobody-has.md)
- [Two liars and three slow links change the view for ever (agreement-6)](agreement/agreement-6-slow-links-change-the-view-for-ever.md)
- [A liar fills the cache of fetched blocks (agreement-7)](agreement/agreement-7-a-liar-fills-the-fetched-blocks.md)
- [A true snapshot with forged successions (agreement-9)](agreement/agreement-9-forged-successions-in-a-snapshot.md)
- [Three empty disks stopped a shard, and governance for good (agreement-10, promises-5)](agreement/agreement-10-three-empty-disks.md)
- [One false testimony put a shard beyond every rescue (agreement-11)](agreement/agreement-11-a-false-testimony.md)
- [A leader fills blocks with transfers that cost it nothing (agreement-12, known-8)](agreement/agreement-12-a-leader-fills-blocks-with-junk.md)
- [A leader fills disks with a slice for each credit (agreement-x1)](agreement/agreement-x1-a-slice-for-each-credit.md)
- [Old credits and old successions fill an honest leader's blocks (proofs-1, proofs-2)](agreement/proofs-1-old-news-fills-blocks.md)
- [A padded page of successions filled an honest leader's block (proofs-2)](agreement/proofs-2-a-padded-page.md)
- [A validator that sends heartbeats and never votes keeps its seat (K65)](agreement/K65-a-validator-that-never-votes.md)

## Archive

- [A paid fare was "not found" (archive-1, clients-18, promises-4)](archive/archive-1-not-found-too-soon.md)
- [A standby that once fell behind never took over (archive-2)](archive/archive-2-a-standby-that-fell-behind.md)
- [History left with the validators that were replaced (archive-3, promises-2)](archive/archive-3-history-left-with-the-validators.md)
- [One liar made the audit call true books unbalanced (archive-4)](archive/archive-4-a-hidden-shard.md)
- [A writer that froze locked its standby out (archive-5)](archive/archive-5-a-frozen-writer.md)
- [A silent database hung everything that used it (archive-6, clients-19)](archive/archive-6-every-wait-on-the-database.md)
- [Two slow validators starved the archive (archive-7)](archive/archive-7-slow-validators.md)
- [One liar stopped an archive that was behind a rescue (archive-8)](archive/archive-8-a-run-across-epochs.md)
- [A payer could put a formula in a statement (archive-9, security-8)](archive/archive-9-a-formula-after-a-semicolon.md)
- [With an empty name, the archive signed for blocks that it kept nowhere (archive-10)](archive/archive-10-an-empty-database-name.md)
- [A statement closed with lines missing (archive-11)](archive/archive-11-a-statement-that-closed-early.md)
- [A restart of the database stranded an archive without a key (archive-12)](archive/archive-12-a-restart-of-the-database.md)
- [The audit called true books unbalanced when clocks differed (archive-13)](archive/archive-13-the-audit-and-wrong-clocks.md)
- [Old keys of governance could stop an archive of an added shard (archive-x1)](archive/archive-x1-a-true-charter-by-old-keys.md)
- [An accepted gap took in blocks that were not lost (archive-x2)](archive/archive-x2-a-gap-that-is-too-wide.md)
- [The last state from which unarchived blocks go on left with its disks (archive-x9)](archive/archive-x9-the-last-snapshot-leaves.md)
- [A liar's very old base held up replacements (archive-x10)](archive/archive-x10-a-liars-very-old-base.md)
- [A true base of an added shard was refused for its pages (archive-x11)](archive/archive-x11-a-base-with-many-pages.md)
- [After a muster, a validator's word never counted towards "not found" (archive-x12)](archive/archive-x12-a-signed-height-after-a-muster.md)
- [A base from the middle of a move put kept blocks in the gap (archive-x20)](archive/archive-x20-a-base-from-the-middle-of-a-move.md)
- [A liar who alone had a base could fill a validator's disk (archive-x21)](archive/archive-x21-a-liar-who-alone-has-a-base.md)
- [A passing failure put kept blocks in the gap (archive-x22)](archive/archive-x22-a-passing-failure-widens-a-gap.md)
- [Blocks that only silent validators keep go in an accepted gap (archive-x23)](archive/archive-x23-a-base-that-only-the-silent-hold.md)
- [A base whose fetches all broke off was given up (archive-x24)](archive/archive-x24-fetches-that-all-break-off.md)
- [A base dated in the future held up a retired shard (archive-x25)](archive/archive-x25-a-retired-shards-base-in-the-future.md)
- [Runs that repeated each other filled a newcomer's disk (archive-x26)](archive/archive-x26-runs-that-repeat-each-other.md)
- [A database that failed for a while put kept blocks in the gap (archive-x27)](archive/archive-x27-a-failing-database-widens-a-gap.md)
- [A retired shard's busy validators were taken for gone (archive-x28)](archive/archive-x28-a-retired-shards-busy-validators.md)
- [A base was given up for a date that would soon have come (archive-x29)](archive/archive-x29-a-date-that-soon-comes.md)
- [A new archive did not wait for governance (archive-x30)](archive/archive-x30-a-new-archive-did-not-wait-for-governance.md)
- [A slow liar led an archive all along a false branch (archive-x31)](archive/archive-x31-a-slow-false-branch.md)
- [A slow liar's snapshot holds up an archive that accepts a gap (archive-x32)](archive/archive-x32-a-slow-liars-snapshot.md)
- [A search for a retired shard's root was begun again whenever it stalled (archive-x33)](archive/archive-x33-a-search-that-was-begun-again.md)
- [A liar could undo the last holder's search for a retired shard's root (archive-x34)](archive/archive-x34-a-liar-undid-the-last-holders-search.md)
- [An archive closed days by blocks that were in doubt, and signed for them (archive-x35)](archive/archive-x35-blocks-in-doubt-closed-a-day.md)
- [After a crash, true blocks vouched for false ones below them (archive-x36)](archive/archive-x36-true-blocks-on-top-of-false-ones.md)
- [An archive showed a thief's transfers after it had heard of the retirement (archive-x37)](archive/archive-x37-false-rows-were-shown.md)
- [A second archive wrote to a shard that the first had ended (archive-x40)](archive/archive-x40-rows-after-the-end.md)
- [A false forward kept a payee's history behind (archive-x41)](archive/archive-x41-a-false-forward-was-awaited.md)
- [A false handover named an account's owner for good (archive-x42)](archive/archive-x42-a-false-handover-named-the-owner.md)
- [An impostor's answer counted if its copy was dropped just after it (archive-x43)](archive/archive-x43-a-copy-that-came-and-went.md)
- [The notice's root vouched for a false state above it (archive-x50)](archive/archive-x50-a-false-state-after-the-true-blocks.md)
- [A retired shard's false state moved the accounts of other shards (archive-x51)](archive/archive-x51-a-false-state-moved-a-strangers-account.md)
- [A false movement kept another shard from being archived (archive-x52)](archive/archive-x52-a-false-movement-kept-out-a-true-one.md)
- [A false block that could not be written kept false fares on show (archive-x53)](archive/archive-x53-a-false-block-that-could-not-be-written.md)
- [A restored SQLite archive got the lost one's log (restore-1)](archive/restore-1-a-stale-log.md)
- [An unfinished restore said "never executed" of a paid fare (waits-x3)](archive/waits-x3-an-unfinished-restore.md)
- [A restore that lost one table said "never executed" of a paid fare (waits-x5)](archive/waits-x5-a-table-that-was-not-restored.md)
- [A merge deleted files that a backup needed, and a shop saw a card's total (files-1)](archive/files-1-a-review-of-files-and-operations.md)
- [A dump that began as the first partition moved did not restore (files-2)](archive/files-2-a-dump-as-the-first-partition-moves.md)
- [After a restore, old history files were renamed over new ones (books-1)](archive/books-1-old-files-over-new-ones.md)
- [An archive without its last checkpoint exited with 0 (books-2)](archive/books-2-exit-0-without-a-checkpoint.md)
- [A feed from a later time gave the present's fares (books-3)](archive/books-3-a-feed-that-began-early.md)
- [A replica's readers lost the files that a merge had moved (books-4)](archive/books-4-a-replica-after-a-merge.md)
- [A zeroed sector switched its page's checksum off (books-5)](archive/books-5-a-zeroed-sector.md)
- [Two archives shared a folder (books-6)](archive/books-6-a-shared-folder.md)
- [Totals counted fares in two days (books-7)](archive/books-7-a-fare-in-two-days.md)
- [After a failover, rows were dropped that no listed file held (deps-1)](archive/deps-1-rows-dropped-after-a-failover.md)
- [The manual gave `tcp_user_timeout` in seconds (deps-3)](archive/deps-3-tcp-user-timeout.md)
- [A restore that lacked a partition's movements passed for whole (deps-5)](archive/deps-5-a-half-restored-partition.md)
- [Two archives that are not apart (K11)](archive/K11-archives-that-are-not-apart.md)
- [A page that SQLite's own tool had restored kept its checksum (storms-1)](archive/storms-1-a-restored-page-kept-its-checksum.md)
- [A list skipped rows when its next page came from another archive (sheds-1)](archive/sheds-1-a-page-from-another-archive.md)
- [A restore through the log spoiled rows, or hid damage (hangars-2, hangars-5)](archive/hangars-2-a-restore-through-the-log.md)
- [A long search of a history file lost its session](archive/a-long-search-of-a-file-lost-its-session.md)
- [A restart made the rightful archive the later one (K11-x1)](archive/K11-x1-a-restart-lost-its-place.md)
- [A lost write hides a transfer from the search by reference (K20)](archive/K20-a-lost-write.md)
- [A list could lack an account's first movements, and pass for checked (K21)](archive/K21-first-movements.md)
- [A flipped bit in SQLite's log went unnoticed (K22)](archive/K22-a-flipped-bit-in-the-log.md)
- [A lost row of `committees` let keys that had left deny a transfer (K23)](archive/K23-a-lost-committee.md)
- [`ANALYZE` in `sqlite3` makes a sound archive count as damaged (K24)](archive/K24-analyze-in-sqlite3.md)
- [Going back to format 4 hid the history in files (K25)](archive/K25-going-back-after-files.md)
- [The manual's queries counted merged rows twice (K26)](archive/K26-rows-counted-twice-in-files.md)
- [Five tables were not checked for emptiness until the first purge (N3)](archive/N3-empty-tables-before-the-first-purge.md)
- [After a move, a new day held the day before's fares (record-1)](archive/record-1-a-new-day-with-old-fares.md)
- [An open poll showed a removed token or a closed card the next fare (sdk-5)](archive/sdk-5-a-poll-outlived-its-token.md)
- [Merchants who waited for their feeds made a sound archive `archive-down` (stress-3)](archive/stress-3-idle-feeds.md)
- [Both SDKs' feeds passed a gap in silence (tills-1)](archive/tills-1-feeds-passed-a-gap.md)
- [A lagging archive forbade a payee its mandate (tills-3)](archive/tills-3-a-lagging-archive-forbade-a-payee.md)
- [A back office could not look up its own close of a hold (tills-4)](archive/tills-4-a-payee-could-not-look-up-a-close.md)
- [The link to PostgreSQL refused good PEM files (tills-8)](archive/tills-8-pem-files-for-postgres.md)
- [Behind PgBouncer, a gateway believed a half-restored database (tills-9)](archive/tills-9-a-half-restore-behind-a-pooler.md)
- [No statement of a stopped network's last day (tools-3)](archive/tools-3-the-last-day.md)
- [A recovered network's idle feed ended with `gap` (shelves-1)](archive/shelves-1-an-idle-feed-after-a-recovery.md)
- [Totals of several days vouched for an unchecked first movement (shelves-3)](archive/shelves-3-totals-vouched-for-the-first-day.md)
- [`statement --so-far` was `behind` for ever (shelves-4)](archive/shelves-4-so-far-was-behind-for-ever.md)
- [The runbook's way back destroyed the history of every operation (depots-3)](archive/depots-3-going-back-destroyed-operations.md)
- [With the old folder, `--so-far` was behind for ever (depots-4)](archive/depots-4-the-old-folder-was-behind-for-ever.md)
- [With `--so-far`, a day said `closing` though it lacked payers (depots-7)](archive/depots-7-so-far-closed-an-incomplete-day.md)
- [A recovered network's first statement hid the morning (depots-10)](archive/depots-10-a-recovered-statement-hid-the-morning.md)
- [In a lost network, `--so-far` worked only once (depots-12)](archive/depots-12-so-far-worked-only-once.md)
- [A lost network's feed waits at a credit without its debit (feeds-x1)](archive/feeds-x1-a-lost-networks-feed.md)
- [A flipped bit in a crashed archive's log shortened an export (depots-13)](archive/depots-13-a-flipped-bit-shortened-an-export.md)
- [Nothing looked for damage in history files that nobody reads (K12)](archive/K12-damage-in-files-that-nobody-reads.md)
- [No archive has kept up with rush hour (K50)](archive/K50-rush-hour.md)
- [After a catch-up, a partition moves to files slowly (K51)](archive/K51-a-slow-move-after-a-catch-up.md)
- [An archive whose clock went back by a day stopped (K61)](archive/K61-a-clock-that-goes-back-a-day.md)
- [An archive signed for commits that its synchronous standby lacked (leads-a1)](archive/leads-a1-a-commit-without-its-standby.md)
- [A feed stayed with a dead archive, in silence (turnstiles-1)](archive/turnstiles-1-a-feed-stayed-with-a-dead-archive.md)
- [One archive's gap stopped a client that had a whole one too (turnstiles-14)](archive/turnstiles-14-one-gap-stopped-a-client.md)
- [Deleting a retired validator's folder stopped both archives from signing (cellars-2)](archive/cellars-2-a-deleted-folder.md)
- [A restart of PostgreSQL made an archive forget that it lies apart (cellars-4)](archive/cellars-4-a-restart-of-postgresql.md)
- [An archive that ran before it was listed signed without lying apart (cellars-5)](archive/cellars-5-an-unlisted-archive.md)
- [The index's lag jumped by half a minute (lag-1)](archive/lag-1-the-gauge-showed-the-steady-clock.md)
- [The old archive program spoiled the new one's Parquet files (U34)](archive/U34-the-old-program-spoiled-the-files.md)
- [An export from an index that had lost its last writes was short (U5)](archive/U5-an-export-from-a-damaged-index.md)
- [Rows that change or vanish under a good checksum (U6)](archive/U6-rows-that-change-under-a-good-checksum.md)
- [An archive signed over a hole in its record (f8-history-1)](archive/f8-history-1-a-signature-over-a-hole.md)
- [One bucket counted as two, and two as one (f8-history-12, f8-outside-7)](archive/f8-history-12-one-bucket-as-two.md)
- [After `--reindex`, deleted days stayed in the Parquet files (f8-history-13)](archive/f8-history-13-deleted-days-in-parquet.md)
- [One flipped bit in a segment that waited for the store ended the archive (f8-history-15)](archive/f8-history-15-a-damaged-waiting-segment.md)
- [A store that was the record's own folder deleted the record (f8-history-2)](archive/f8-history-2-a-store-that-is-the-record.md)
- [A store that hung stopped history (f8-history-4)](archive/f8-history-4-a-hung-store.md)
- [With a slow store, the index never caught up after a kill (f8-history-5)](archive/f8-history-5-a-slow-store.md)
- [Restarted on a full disk, an archive never moved its files to the store (f8-history-6)](archive/f8-history-6-a-full-disk-and-a-restart.md)
- [The loss of a shard's first snapshot went unnoticed (f8-history-8)](archive/f8-history-8-a-lost-first-snapshot.md)
- [A copy that was made while old history was deleted could not be restored (f8-history-9)](archive/f8-history-9-a-copy-during-a-deletion.md)
- [A hold that was made in a gap and then moved was never released (f8-keepers-5)](archive/f8-keepers-5-a-hold-that-moved-in-a-gap.md)
- [`lose-history` alone did not let a network do with one archive (f8-keepers-7)](archive/f8-keepers-7-lose-history-with-one-archive.md)
- [Migrated history outlasts `--delete-after` (f8-migration-x1)](archive/f8-migration-x1-migrated-history-outlasts-the-limit.md)
- [An archive's restart closed the way back (f8-operator-11)](archive/f8-operator-11-a-restart-migrated.md)
- [A record's backup made no export (f8-operator-3)](archive/f8-operator-3-a-backup-that-made-no-export.md)
- [A migration that was killed near its end could not be run again (f8-operator-9)](archive/f8-operator-9-a-killed-migration.md)
- [One unreadable file ended the checks of the record (f8-outside-2)](archive/f8-outside-2-one-unreadable-file.md)
- [A proxy's maintenance page was taken for the store (f8-outside-3)](archive/f8-outside-3-a-maintenance-page.md)
- [A store on another disk was open to every user (f8-outside-4)](archive/f8-outside-4-a-store-open-to-all.md)
- [`--reindex` without `--record` deleted the index, and a mistyped `--store` was remembered (f8-archive-x1)](archive/f8-x1-a-slip-that-cost-the-index.md)
- [A hole from before a retirement was never accepted (f8-cellarers-1)](archive/f8-cellarers-1-a-hole-before-a-retirement.md)
- [An accepted damaged segment stopped signatures once there was a store (f8-cellarers-2)](archive/f8-cellarers-2-a-damaged-segment-and-a-store.md)
- [An empty store was never used after a lost segment (f8-cellarers-3)](archive/f8-cellarers-3-an-emptied-store.md)
- [After an accepted hole, a restored archive signed for blocks that it could never execute (f8-cellarers-4)](archive/f8-cellarers-4-signatures-for-useless-blocks.md)
- [A hole in which a shard had retired could not be filled (f8-cellarers-5)](archive/f8-cellarers-5-a-hole-at-a-retirement.md)
- [A backup that was put back over a filled hole lost blocks unseen (f8-cellarers-6)](archive/f8-cellarers-6-a-backup-over-a-filled-hole.md)
- [One lost segment made `--delete-after` delete history within the limit (f8-stokers-1)](archive/f8-stokers-1-a-lost-segment-brought-deletion-nearer.md)
- [An archive that answers nothing (U33), a frozen one (archive-5), and a deletion that waits (U47)](archive/U33-an-archive-that-answers-nothing.md)
- [A gateway never turned from a hung archive to the second (f8-history-3)](archive/f8-history-3-no-turn-from-a-hung-archive.md)
- [A third archive that was down for a retirement never caught up (f8-history-7)](archive/f8-history-7-a-third-archive-misses-a-retirement.md)
- [A new index dropped the whole history before an accepted hole (f8-stokers-2)](archive/f8-stokers-2-whole-history-before-a-hole.md)
- [A hole before a retirement left a record that made no export (f8-stokers-3)](archive/f8-stokers-3-no-export-after-a-hole-and-a-retirement.md)
- [A shard that was down when a hole was accepted was never indexed again, but was signed for (f8-stokers-4)](archive/f8-stokers-4-a-shard-that-was-down-at-a-hole.md)
- [An export stopped at an old folder's open segment, and ignored the rest of its store (f8-vaulters-1)](archive/f8-vaulters-1-an-old-folder-hid-its-store.md)
- [One flipped bit in the open segment ended an export in silence (f8-vaulters-2)](archive/f8-vaulters-2-damage-in-the-open-segment.md)
- [The loss of the oldest kept segments led into deleted ones (f8-vaulters-3, f8-vaulters-4)](archive/f8-vaulters-3-the-oldest-kept-segment.md)
- [A copy that was made during a deletion made no export (f8-vaulters-6)](archive/f8-vaulters-6-a-copy-during-a-deletion.md)
- [A store that was not mounted was taken for a lost one (f8-archive-x2)](archive/f8-x2-an-unmounted-store.md)

## Clients

- [One ride was charged twice, or opened by another fare (clients-1, clients-2, clients-8)](clients/clients-1-one-ride-two-charges.md)
- [A gateway's false 404 made a gate charge again (clients-2)](clients/clients-2-a-false-404.md)
- [Operators read one command, and signed another (clients-3)](clients/clients-3-text-that-steers-a-terminal.md)
- [A balance left out a fare that had just been shown as paid (clients-4, promises-3)](clients/clients-4-seen-and-then-not-read.md)
- [Liars in other shards took a gateway's thread (clients-5)](clients/clients-5-liars-take-a-gateways-thread.md)
- [A stranger blocked a gateway's reads (clients-6)](clients/clients-6-forsaken-reads.md)
- [A removed token went on working (clients-7)](clients/clients-7-a-removed-token-kept-working.md)
- [The console's gate charged twice on one liar's word (clients-8)](clients/clients-8-one-liars-word.md)
- [`pay --resend` denied a paid transfer (clients-9)](clients/clients-9-resend-denies-a-paid-transfer.md)
- [A stuck fare bars its card (clients-10)](clients/clients-10-a-barred-card.md)
- [One long answer blocked the SDK for seconds (clients-11)](clients/clients-11-one-long-answer.md)
- [Three keys forge a receipt, not five (clients-12)](clients/clients-12-three-keys-forge-a-receipt.md)
- [A false succession wedged a client for good (clients-13)](clients/clients-13-a-false-succession.md)
- [Offline `verify` accepted keys that it knew had left (clients-14)](clients/clients-14-offline-verify-and-old-keys.md)
- [The Rust gate opened for keys that it had seen leave (clients-15)](clients/clients-15-the-gate-and-old-keys.md)
- [A false directory ended a client, or cut it off for good (clients-16)](clients/clients-16-a-false-directory.md)
- [A new client believed keys that had left (clients-17)](clients/clients-17-a-new-client-and-old-keys.md)
- [A silent database hung `pay --resend` and look-ups (clients-19)](clients/clients-19-resend-hung-on-the-database.md)
- [The console's gate charged twice if its browser was killed (clients-x1)](clients/clients-x1-a-killed-browser.md)
- [A quick tap wiped out the console gate's "Open" before it was drawn (clients-x2)](clients/clients-x2-a-tap-before-the-frame.md)
- [A paused gateway called a good fare malformed (clients-x3)](clients/clients-x3-a-paused-gateway.md)
- [After a late body, a gateway closed the connection unannounced (clients-x4)](clients/clients-x4-closed-unannounced.md)
- [A gateway showed no directory while governance was down (clients-x5)](clients/clients-x5-a-directory-newer-than-every-copy.md)
- [A gateway called a body that was cut short "too large" (clients-x6)](clients/clients-x6-a-body-cut-short.md)
- [A client went on believing a false rescue after it had heard governance (clients-x15)](clients/clients-x15-a-false-rescue-that-stayed.md)
- [Commands succeeded though their answer was lost (clients-x30)](clients/clients-x30-an-answer-that-was-lost.md)
- [A half-written file stood in the way of the next attempt (clients-x31)](clients/clients-x31-half-written-files.md)
- [One flipped bit in SQLite said "never executed" of a paid fare (clients-x32)](clients/clients-x32-a-flipped-bit-denied-a-fare.md)
- [A lost entry of the archive's index denied a paid fare (clients-x33)](clients/clients-x33-silent-damage-to-the-archive.md)
- [One flipped bit in an archive's record of how much it holds denied a paid fare (clients-x34)](clients/clients-x34-damage-to-the-archives-other-tables.md)
- [Silent damage to an archive's database dropped a line from a list (clients-x35)](clients/clients-x35-a-list-can-lack-a-damaged-line.md)
- [Declined with a top-up's receipt in hand (known-10)](clients/known-10-declined-after-a-top-up.md)
- [Declined after a stall of the rider's own shard (ramps-7)](clients/ramps-7-a-stall-of-the-riders-shard.md)
- [A dropped block made a new leader take a fare for funded (ramps-7b)](clients/ramps-7b-a-dropped-block-hid-an-empty-card.md)
- [A deposed leader that returns ends a fare's wait for its top-up (signals-4)](clients/signals-4-a-deposed-leader-ends-the-wait.md)
- [A follower that is behind ends a fare's wait for its top-up (porters-3)](clients/porters-3-a-paused-follower-ends-the-wait.md)
- [A false checkpoint made a true receipt invalid (second-x1)](clients/second-x1-a-short-receipt-and-a-false-checkpoint.md)
- [`card replace` closed the card and issued none (cards-5)](clients/cards-5-replace-left-no-card.md)
- [A `card replace` that was cut short never ended after 90 s (cards-8)](clients/cards-8-replace-could-not-be-run-again.md)
- [The printed `pay --resend` worked only once (cards-11)](clients/cards-11-a-resend-worked-once.md)
- [A folder that had resent a copy paid its order again (cards-x1)](clients/cards-x1-a-resent-copy-was-forgotten.md)
- [A mandate was passed off as one that lasts longer (cards-x2)](clients/cards-x2-a-longer-valid-for.md)
- [The same order from a second folder pays again (K1)](clients/k1-an-order-from-a-second-folder.md)
- [A fare was declined after a top-up that its client saw final (K19)](clients/k19-the-17th-top-up.md)
- [A gateway's false read token holds up later reads (K66)](clients/k66-a-false-read-token.md)
- [After a close, the TypeScript SDK awaited no top-up (sdk-1)](clients/sdk-1-a-close-ended-the-wait.md)
- [A running client could not look up a retired shard's receipts (sdk-7)](clients/sdk-7-a-retired-shard-was-asked.md)
- [`payAll` paid its first item after an abort (sdk-9)](clients/sdk-9-paid-after-an-abort.md)
- [Python looked up nothing while governance was down (tills-5)](clients/tills-5-look-ups-needed-governance.md)
- [A second folder missed an order behind 1,000 others (after-3)](clients/after-3-an-order-behind-1000-others.md)
- [A second folder paid an order that had just become final (after-4)](clients/after-4-a-second-folder-paid-a-final-order.md)
- [Beside a stopped archive, a short-lived payment expired (after-6)](clients/after-6-a-stopped-archive-expired-a-payment.md)
- [A stored order was said to have another `--valid-for` (after-7)](clients/after-7-an-old-order-had-another-valid-for.md)
- [An overloaded shard with a low `shard_rate` charges riders, and tells nearly all of them `busy` (surge-1)](clients/surge-1-an-overload-at-a-low-rate.md)
- [A shard that had been silent once was not waited for (kiosks-2, tunnels-1)](clients/kiosks-2-a-shard-that-stayed-silent.md)
- [The SDKs lost the mark for top-ups that a token does not name (kiosks-1, kiosks-7)](clients/kiosks-1-unnamed-top-ups-were-dropped.md)
- [A payer with enough money waited for strangers' credits (kiosks-3)](clients/kiosks-3-settled-fares-counted-twice.md)
- [The SDKs dropped the warning about a recovered network's first day](clients/totals-x1-a-dropped-warning.md)
- [A card's fare was declined after its top-up, while its bucket moved (tunnels-4)](clients/tunnels-4-a-top-up-during-a-move.md)
- [After a top-up, a fare from a key without `read` waits until a move has settled (K58)](clients/K58-a-fare-waits-for-a-move.md)
- [A lying gateway got the honest one's lists refused (receipts-1)](clients/receipts-1-an-honest-gateway-was-banned.md)
- [Beside a frozen archive, a short-lived payment always expires (turnstiles-6)](clients/turnstiles-6-a-frozen-archive-expires-a-payment.md)
- [A new TypeScript client's batch flooded itself (turnstiles-15)](clients/turnstiles-15-a-new-clients-batch.md)
- [Two fares at once did not wait for their top-up (receipts-3)](clients/receipts-3-two-fares-at-once.md)
- [At a low `shard_rate`, fares are given up as `busy` in and after a stall (vaults-1)](clients/vaults-1-fares-given-up-in-a-stall.md)
- [The command of 054f3004 pays again what only the new archive knows (keys-2)](clients/keys-2-an-older-command-with-a-stale-archive.md)
- [True receipts of a freeze or a new key were called forged (f8-clients-8)](clients/f8-clients-8-true-receipts-of-control-are-called-forged.md)
- [A change of control made the client forget a top-up (f8-clients-9)](clients/f8-clients-9-a-change-of-control-forgets-a-top-up.md)
- [After `repeated`, a read lacked the payment (f8-record-1, f8-clients-10)](clients/f8-record-1-a-read-after-repeated-lacks-the-payment.md)
- [A retry of a paid key was called `expired` (f8-rules-12)](clients/f8-rules-12-a-paid-key-was-called-expired.md)
- [A split fare in another order was paid twice (f8-rules-13)](clients/f8-rules-13-legs-in-another-order.md)
- [One folder paid again under a new key or card (f8-rules-14)](clients/f8-rules-14-a-new-signer-paid-again.md)
- [`cash-out` paid an old balance (f8-rules-17, f8-record-2, f8-newcomer-2)](clients/f8-rules-17-cash-out-paid-an-old-balance.md)
- [A new account got no controller (f8-rules-19)](clients/f8-rules-19-a-new-account-got-no-controller.md)
- [One folder paid an order with a key and again without (f8-rules-5)](clients/f8-rules-5-with-a-key-and-without.md)
- [A ride with one reference cost three fares (f8-rules-7)](clients/f8-rules-7-a-ride-was-held-twice.md)
- [A ride that `32b0f75c` captured is paid again (f8-porters-3, open where there is no archive)](clients/f8-porters-3-an-older-ride-is-paid-again.md)
- [A second ride with the same note is not captured (f8-porters-7, not a bug)](clients/f8-porters-7-two-rides-with-one-note.md)
- [After `exceeds-fare`, a read lacked the refund that it showed (f8-ushers-7)](clients/f8-ushers-7-a-read-after-exceeds-fare-lacked-the-refund.md)
- [One answer with status 101 hung a TypeScript gate for good (f8-clients-1)](clients/f8-clients-1-one-answer-hung-a-gate.md)
- [A page that took over 3 s never arrived (f8-clients-12)](clients/f8-clients-12-a-slow-page-never-arrived.md)
- [A false list held reads up for two or three patiences (f8-clients-13)](clients/f8-clients-13-a-false-list-held-reads-up.md)
- [A client that had never been used lost the network (f8-clients-14)](clients/f8-clients-14-an-idle-client-lost-the-network.md)
- [TypeScript's events stopped for good at a payout (f8-clients-4)](clients/f8-clients-4-the-events-stopped-at-a-payout.md)
- [A download waited for an hour for a silent gateway (f8-public-1)](clients/f8-public-1-a-download-waited-for-ever.md)
- [A shared folder did not know what `32b0f75c` paid later (f8-turnkeys-4)](clients/f8-turnkeys-4-a-shared-folder-forgot.md)

## Clocks

- [What expired in an outage can still run, once, if clocks go back (clocks-x1)](clocks/clocks-x1-expired-and-run-once.md)
- [Reports of an outage can be heard later, if governance's clocks are behind (clocks-x2)](clocks/clocks-x2-old-reports.md)
- [Wrong clocks put a movement on another open day (clocks-x3)](clocks/clocks-x3-movements-on-another-day.md)
- [A closed day could change if the archive's own clock went back by days too (clocks-x4)](clocks/clocks-x4-the-archives-own-clock.md)
- ["Never executed" comes late for a fare that expired in an outage (clocks-x5)](clocks/clocks-x5-denials-after-an-outage.md)
- [A leap of block time left governance without a spare standby (clocks-x6)](clocks/clocks-x6-a-leap-left-no-spare-standby.md)
- [Leaps of the clocks gave governance's liars the longest timeout (clocks-x7)](clocks/clocks-x7-leaps-lengthened-the-timeout.md)
- [Wrong clocks in governance can keep a dead seat empty (clocks-x8)](clocks/clocks-x8-answers-that-seem-early.md)
- [Idempotency keys lapse early, if three clocks are days ahead (clocks-x9)](clocks/clocks-x9-keys-lapse-early.md)
- [A hold gave back limit that it had not taken from this count (clocks-x10)](clocks/clocks-x10-a-hold-from-another-count.md)
- [Each jump of the clocks frees another period's limit (K30)](clocks/K30-a-jump-frees-a-limit.md)
- [A dead validator was said to be back (vaults-3)](clocks/vaults-3-a-dead-validator-was-said-to-be-back.md)

## Console

- [A second tab made "tap again" pay twice (console-1)](console/console-1-two-tabs.md)
- [A paid tap out was shown as denied (console-2)](console/console-2-a-capture-signed-anew.md)
- [A double-click paid two fares (console-3)](console/console-3-a-double-click.md)
- [A refused fare was paid in silence (console-4)](console/console-4-paid-in-silence.md)
- [Old outcomes and balances stayed on the page (console-5)](console/console-5-old-outcomes-and-balances.md)
- [An archive that was behind had "no debit or credit" (console-6)](console/console-6-an-archive-that-is-behind.md)
- [A shard without a quorum was "still finalizing" (console-7)](console/console-7-still-finalizing.md)
- [Another shard's Pause came under the pointer (console-8)](console/console-8-a-table-under-the-pointer.md)
- [A verified balance lacked the transfer just verified (tills-7)](console/tills-7-a-balance-without-the-transfer.md)
- [The only tab said that another had given the ride (taps-4)](console/taps-4-a-hold-too-old.md)
- [The console's look-ups failed in a browser that keeps no data](console/look-ups-without-storage.md)
- [Forgetting the token in mid-step froze the gate in every tab (turnstiles-8)](console/turnstiles-8-a-forgotten-token-froze-the-gate.md)
- [The console spent a ride behind another of its pages](console/a-ride-behind-another-page.md)
- [The console called an honoured fare paid](console/an-honoured-fare-was-called-paid.md)
- [A reload hid a fare that was still open (f8-console-1, f8-console-2)](console/f8-console-1-and-2-a-reload-hid-a-fare.md)
- [The console's words outlived their cause (f8-console-3 to f8-console-6)](console/f8-console-3-to-6-stale-words.md)

## Continuity

- [The SDKs called a paid transfer of the old network invalid (gate-9)](continuity/gate-9-a-paid-transfer-was-invalid.md)
- [The same order was paid again after a recovery (ops-3)](continuity/ops-3-an-order-was-paid-again.md)
- [A recovered network called a paid fare never executed (ops-9)](continuity/ops-9-a-carried-fare-was-never-executed.md)
- [A client of the old network was told "never executed", and paid again (sdk-4)](continuity/sdk-4-a-running-client-paid-again.md)
- [A card's lost debit paid a payee who had kept its credit (after-1)](continuity/after-1-a-lost-card-debit-paid-twice.md)
- [`verify` looked for a split fare's debt by its first leg (after-2)](continuity/after-2-verify-named-only-the-first-leg.md)
- [A debit that was carried over was taken for lost (after-5)](continuity/after-5-a-carried-debit-was-taken-for-lost.md)
- [The advice for a lost refund or collection paid it twice (after-8)](continuity/after-8-the-advice-repeated-a-lost-job.md)
- [A rehearsed recovery freed an order of the live network (after-9)](continuity/after-9-a-rehearsal-freed-a-live-order.md)
- [`card replace` in a rehearsal freed an order in the live network](continuity/a-rehearsed-card-replacement.md)

## Disks

- [Harm to old log records cost a validator its vote (disks-1)](disks/disks-1-damage-under-a-snapshot.md)
- [Host names that were slow to look up stopped a shard (disks-2)](disks/disks-2-names-that-are-slow.md)
- [A restart forgot that there is a snapshot (disks-3)](disks/disks-3-a-restart-forgot-its-snapshot.md)
- [New standbys kept nothing for the archive (disks-4)](disks/disks-4-standbys-ignored-the-archive.md)
- [Two honest peers were not believed that blocks are gone (disks-5)](disks/disks-5-two-peers-were-not-believed.md)
- [A backup of nothing was reported as a success (disks-6)](disks/disks-6-a-backup-of-nothing.md)
- [One unreadable sector kept a validator from starting (disks-7)](disks/disks-7-a-bad-sector.md)
- [The mark of an old copy stayed, or was forgotten (disks-8)](disks/disks-8-the-mark-of-an-old-copy.md)
- [A kill while a key was made or erased left a command that failed for ever (disks-9)](disks/disks-9-kills-around-the-key-file.md)
- [Damage to the end of the log went unnoticed (disks-10)](disks/disks-10-the-end-of-the-log.md)
- [A damaged file of opening balances kept a validator from starting (disks-x1)](disks/disks-x1-damaged-opening-balances.md)
- [Blocks that waited for room on a full disk counted as held (disks-x9)](disks/disks-x9-blocks-in-memory-counted-as-held.md)
- [Tests of backups took a block that is known for one that is written (disks-x30)](disks/disks-x30-tests-took-a-known-block-for-a-written-one.md)
- [One flipped bit in the newest batch could still cost a rejoin (disks-x31)](disks/disks-x31-a-copy-that-was-not-used.md)
- [With `min_free_bytes = 0`, a start on a full disk exited (core-2)](disks/core-2-a-full-disk-that-was-not-low.md)
- [A read error that had passed left a shard stopped (links-1)](disks/links-1-a-read-error-that-had-passed.md)
- [Blocks that could not be read were said to be gone (review-1)](disks/review-1-a-failed-read-was-called-gone.md)
- [A validator went on beside a bookmark that it could neither open nor remove (review-2)](disks/review-2-a-bookmark-that-could-not-be-removed.md)
- [No test failed a sync on the log's second thread (K85)](disks/K85-a-sync-that-fails-on-the-second-thread.md)
- [A segment that a start could not read was overwritten (ledgers-3)](disks/ledgers-3-an-unreadable-segment-was-recycled.md)
- [A disk with no room for a second snapshot keeps its log (core-x1)](disks/core-x1-no-room-for-a-snapshot.md)
- [The newest segment's unreadable pages were overwritten (review-3)](disks/review-3-the-current-segments-unreadable-pages.md)
- [Saved changes hid a hole in the log, and a low disk deleted them (f8-core-1)](disks/f8-core-1-changes-hid-a-hole.md)
- [A seccomp filter aborted a validator (U26)](disks/U26-a-ring-that-cannot-be-used.md)

## Export

- [A stranger's mandate undid other people's credits (K6)](export/K6-a-strangers-mandate.md)
- [A payee who had spent an undone credit was paid again (K7)](export/K7-a-spent-wage.md)
- [A failover during an export left final fares out (yards-1)](export/yards-1-a-failover-during-an-export.md)
- [An export missed a lost row just after the history files (yards-4)](export/yards-4-a-lost-row-after-the-files.md)
- [A start hid that a log had lost its end (hangars-1)](export/hangars-1-a-start-hid-a-lost-end.md)
- [An export of layout 6 forgot that it had forgotten (hangars-3)](export/hangars-3-an-export-forgot-that-it-forgot.md)
- [`verify` named no row for a credit in a history file (hangars-4)](export/hangars-4-a-filed-credit-has-no-position.md)
- [After a recovery, a card was closed in silence, and a lost file stopped all orders](export/a-new-card-under-a-lien.md)
- [Adding liens made an old export pass for a new one (hangars-6)](export/hangars-6-liens-made-an-old-export-pass-for-new.md)
- [History files made an export misjudge the credits of a gap (hangars-7, hangars-8, lockers-1 to lockers-4)](export/hangars-7-credits-of-a-gap-in-history-files.md)
- [A fare from before the base stands for a later one, which is paid twice (porters-1)](export/porters-1-a-fare-before-the-base.md)
- [A filled gap hides all filed credits of another shard's gap (porters-2)](export/porters-2-a-filled-gap-hides-anothers-credits.md)
- [A credit that a move sent on was counted twice, or missed (K8)](export/K8-credits-that-were-sent-on.md)
- [Debits that followed a lost one were made again (K9)](export/K9-debits-after-a-lost-one.md)
- [A capture in a gap can bear the key of a lost payment (keys-1)](export/keys-1-a-capture-in-a-gap.md)
- [A closed card was open again, though a source showed its close (K10)](export/K10-a-closed-card.md)
- [No old receipt could be checked if a backup was ahead of the archive (ops-1)](export/ops-1-receipts-beyond-the-archive.md)
- [An export gave up fares that its backups held (ops-2)](export/ops-2-blocks-below-the-snapshot.md)
- [An export panicked on a spare standby's backup (ops-5)](export/ops-5-a-standbys-backup.md)
- [A nightly export passed over a retired shard's gap (ops-6)](export/ops-6-a-retired-shards-gap.md)
- [The last export forgot the credits without debits that its base listed (ops-8)](export/ops-8-a-bases-credits.md)
- [A retired shard's true receipts were called forgeries (tools-1)](export/tools-1-a-retired-shards-receipts.md)
- [An export dropped a retired shard's last fares, which its backups held (tools-2)](export/tools-2-a-retired-shards-day.md)
- [An export missed the credits that had moved to history files (tools-5)](export/tools-5-credits-in-files.md)
- [After a second recovery, the first network's receipts were invalid (tools-6)](export/tools-6-a-second-recovery.md)
- [An export counted a dropped block, by one crashed leader's vote (cellars-1)](export/cellars-1-a-lone-vote.md)
- [Backups of emptied disks outvoted the intact ones, and an export lost final fares (yards-2)](export/yards-2-emptied-disks-outvote-the-intact.md)
- [A backup hid that its log had lost its end (yards-3)](export/yards-3-a-backup-hid-a-lost-end.md)
- [A flipped bit in a base's cut dropped a day's fares (yards-5)](export/yards-5-a-flipped-bit-in-a-cut.md)
- [An export from all seven backups lacked the last final fares, and said `whole` (depots-1)](export/depots-1-the-last-final-block.md)
- [An export tried to write to an archive that had a gap (depots-6)](export/depots-6-an-export-wrote-to-its-source.md)
- [An export said `whole`, though governance's backup showed later fares (depots-11)](export/depots-11-marks-were-ignored.md)
- [A credit that two lost shards sent on is paid twice (export-x1)](export/export-x1-sent-on-by-two-lost-shards.md)
- [The seeded test of recoveries fails on `4eb78bfe`](export/the-seeded-test-on-4eb78bfe.md)
- [A credit of one recovery counted in the next (keepers-1)](export/f8-keepers-1-a-credit-of-an-earlier-recovery.md)
- [After a deleted day, no lost payment could be told (keepers-2)](export/f8-keepers-2-after-a-deleted-day.md)
- [A freeze or a new key that only a move showed was undone (keepers-3)](export/f8-keepers-3-a-change-that-a-move-shows.md)
- [An export ignored a record's last snapshot (keepers-4)](export/f8-keepers-4-a-later-snapshot.md)
- [After a deleted day, the first nightly export could not begin (keepers-6)](export/f8-keepers-6-no-first-export-after-deletion.md)
- [An export took an archive and backups whose histories differ (keepers-8)](export/f8-keepers-8-two-histories.md)
- [`reconcile` took another payer's credit (operator-1, rules-9)](export/f8-operator-1-another-payers-credit.md)
- [The treasury's replaced key forgave its liens (operator-10)](export/f8-operator-10-a-replaced-key-forgave-liens.md)
- [One kept credit made five payments count as paid (operator-2)](export/f8-operator-2-one-credit-five-payments.md)
- [No old fare of an upgraded network could be refunded (operator-4)](export/f8-operator-4-no-old-fare-refunded.md)
- [Replaced keys came back, though a state showed the change (operator-5)](export/f8-operator-5-replaced-keys.md)
- [An export gave up what its own record proved (operator-6)](export/f8-operator-6-the-first-base.md)
- [Fares that only backups had could not be refunded (operator-7)](export/f8-operator-7-the-last-fares.md)
- [`pay --resend` advised paying twice (operator-8)](export/f8-operator-8-resend-advised-paying-twice.md)
- [A whole record made no export after a retirement (record-5)](export/f8-record-5-no-export-after-a-retirement.md)

## Gates

- [A gate said "use another gate", and charged the rider who did (gate-1)](gates/gate-1-use-another-gate.md)
- [A Rust gate had a card sign before it had heard governance (gate-2)](gates/gate-2-signed-before-governance.md)
- [After a recovery, the Rust example gate charged and did not open (gate-3)](gates/gate-3-the-old-directory.md)
- [One old fare and one hung gateway turned half of the riders away (gate-4)](gates/gate-4-a-hung-spare-gateway.md)
- [Gates gave free rides on `needs-upgrade` (gate-5)](gates/gate-5-needs-upgrade.md)
- [After a recovery, every card that tapped in the outage was barred (gate-6)](gates/gate-6-barred-after-a-recovery.md)
- [One validator's `NotListed` put a Rust gate out of service (gate-7)](gates/gate-7-one-validator-shut-the-gate.md)
- [A hold of 48 hours denied every card (gate-8)](gates/gate-8-a-hold-of-48-hours.md)
- [A proxy's 403 was no refusal (gate-10)](gates/gate-10-a-proxys-403.md)
- [With no room for a receipt, a gate charged and stayed shut (gate-11)](gates/gate-11-no-room-for-the-receipt.md)
- [Rust's `tap` charged the whole hold (gate-12)](gates/gate-12-tap-charged-a-hold.md)
- [A signature in upper case was paid, and the gate said `unknown` (gate-14)](gates/gate-14-upper-case.md)
- [An owed ride went to whoever showed the card's address (gate-x1)](gates/gate-x1-an-owed-ride-for-anybody.md)
- [A change of price charged both prices (gate-x2)](gates/gate-x2-a-change-of-price.md)
- [A new gate's folder was not synced into its parent (gate-x3)](gates/gate-x3-an-unsynced-parent.md)
- [A rider who walks to another gate after `unknown` can pay at both (K2)](gates/K2-a-rider-who-walks-away.md)
- [Without `flock`, two TypeScript gates shared a folder (K4)](gates/K4-two-gates-on-one-folder.md)
- [A stale verdict of overload could end a fare as `busy` (N2)](gates/N2-a-stale-verdict-of-overload.md)
- [One damaged fare killed the TypeScript gate (sdk-2)](gates/sdk-2-a-damaged-expiry.md)
- [One tap under a clock that was ahead kept a gate out of service (sdk-3)](gates/sdk-3-a-clock-that-was-ahead.md)
- [A card that the read token had seen was told that it is no card (sdk-6)](gates/sdk-6-a-new-card-was-no-card.md)
- [One gateway's lasting refusal ended a TypeScript call (sdk-8)](gates/sdk-8-a-lasting-refusal.md)
- [Cardholders of one stalled shard locked out all riders (stress-1)](gates/stress-1-a-stalled-shards-cardholders.md)
- [One tap above a credential's limit shut that card out at every price (tills-2)](gates/tills-2-a-refused-price.md)
- [A gate opened on an owed hold that had seconds left (tills-11)](gates/tills-11-a-hold-that-ends-in-mid-journey.md)
- [A refused gate had a card with change sign, and then gave the ride away (taps-2)](gates/taps-2-a-refused-gate-and-a-card-with-change.md)
- [A fare that was paid unseen can lose its change (taps-x1)](gates/taps-x1-the-change-of-a-refused-fare.md)
- [Whoever showed a card's address could have its withdrawn fare sent (gate-x4)](gates/gate-x4-a-stranger-sent-a-withdrawn-fare.md)
- [An idle gateway could read nothing while governance was down (gate-x5)](gates/gate-x5-an-idle-gateway.md)
- [A trusted gateway's "never executed" had no proof (K14)](gates/K14-never-executed-had-no-proof.md)
- [A lost return could stay in doubt for ever (receipts-2)](gates/receipts-2-a-lost-return.md)
- [A tab that was hidden in mid-tap held up the others](gates/console-x9-a-hidden-tab.md)
- [A damaged return kept a card from both its money and its ride (kiosks-8)](gates/kiosks-8-a-damaged-return.md)
- [With a full disk, the TypeScript example gate exited as it gave a fare back (kiosks-11)](gates/kiosks-11-a-till-on-a-full-disk.md)
- [A tap on a full disk ended both example gates](gates/a-tap-on-a-full-disk.md)
- [The Rust example gate took no debit's receipt from the archive](gates/an-archived-debit.md)
- [Fares that got no answer kept the others waiting](gates/fares-that-kept-others-waiting.md)
- [`give-back` overlooked an unsettled fare that could not be read](gates/an-unreadable-unsettled-fare.md)
- [A second till paid a fare back again (ramps-1)](gates/ramps-1-two-tills-one-return.md)
- [A damaged file in `doubted/` let a second till pay a fare back again](gates/a-damaged-file-in-doubted.md)
- [A fare without its file in `receipts/` was never given back](gates/a-fare-without-its-receipt.md)
- [More finds in the wait for top-ups and in `give-back` (ramps-2 to ramps-8)](gates/ramps-2-edges-of-the-fixes.md)
- [`give-back` asked no archive (ramps-3)](gates/ramps-3-give-back-asked-no-archive.md)
- [A proof of payment could name any account of the payer's shard (ramps-8)](gates/ramps-8-a-proof-under-another-account.md)
- [With a key that only pays, a funded payer waits for strangers' credits (ramps-6)](clients/ramps-6-a-key-that-only-pays.md)
- [A till gave nothing back of a fare that was paid unseen (receipts-6)](gates/receipts-6-paid-unseen.md)
- [A spare gateway that was cut off turned a healthy shard's riders away (turnstiles-4)](gates/turnstiles-4-a-spare-gateway-that-is-cut-off.md)
- [The refusal of a read that had waited lacked its headers (turnstiles-5)](gates/turnstiles-5-a-late-refusal-lacked-its-headers.md)
- [A key that took 91 s to sign rode free (turnstiles-7)](gates/turnstiles-7-a-slow-card-rode-free.md)
- [With a slow clock, the Rust example gate kept moved riders out (turnstiles-13)](gates/turnstiles-13-a-slow-clock-and-a-move.md)
- [A return that is doubted twice leaves the rider the fare and the ride (porters-5)](gates/porters-5-a-return-that-is-doubted-twice.md)
- [One gate used up the refund limit, and its credential's bounds were ignored (U13, f8-gateway-7)](gates/U13-one-gate-used-up-the-refund-limit.md)
- [A hold that was captured, or still open, was called released (U4, f8-clients-6)](gates/U4-a-captured-hold-was-called-released.md)
- [A rider got the fare back, and the ride too (booths-7)](gates/f8-booths-7-the-fare-back-and-the-ride-too.md)
- [One damaged bit in a Rust gate's directory was never mended (f8-clients-15)](gates/f8-clients-15-a-damaged-directory.md)
- [A gate opened 9 s after the tap (f8-clients-2)](gates/f8-clients-2-a-gate-opened-long-after-the-tap.md)
- [A new Rust gate with a wrong clock said "tap again" for ever (f8-clients-3)](gates/f8-clients-3-a-new-gate-with-a-wrong-clock.md)
- [A logger's return value crashed the README's gate (f8-clients-5)](gates/f8-clients-5-a-loggers-value.md)
- [`give-back` refused a merchant's changed key (f8-clients-7)](gates/f8-clients-7-a-merchants-new-key.md)
- [Part of a fare was refunded twice, or called refunded (f8-gateway-11)](gates/f8-gateway-11-a-part-was-refunded-twice.md)
- [A forked process kept a closed gate's folder (f8-outside-5)](gates/f8-outside-5-a-fork-kept-the-folder.md)
- [A gate on a read-only disk opened again and again (f8-stiles-6)](gates/f8-stiles-6-a-read-only-gate-opened-again.md)
- [The Java example gave every ride away (f8-stiles-7)](gates/f8-stiles-7-the-java-gate-gave-rides-away.md)
- [A balance just after `give-back` lacked the refund (f8-reads-x1)](gates/f8-reads-x1-a-balance-after-give-back.md)
- [A hung gateway behind nginx lost fares (U27)](gates/U27-a-hung-gateway-behind-nginx.md)
- [A fare that was never sent was never settled (U31)](gates/U31-a-fare-that-was-never-sent.md)
- [A gate turned to its spare late after a slow spell (U40)](gates/U40-a-late-hedge-after-a-slow-spell.md)
- [A token's share counted requests, and not fares (f8-clerks-3, f8-clerks-4)](gates/f8-clerks-3-and-4-a-share-counted-requests.md)
- [A quiet gate stopped turning to its spare (f8-clients-11)](gates/f8-clients-11-a-quiet-gate-stopped-hedging.md)
- [A read of the certificate that hung stopped all handshakes (f8-gateway-6)](gates/f8-gateway-6-a-hung-certificate-file.md)
- [A gateway waited far beyond `wait_ms` (f8-gateway-9)](gates/f8-gateway-9-waits-beyond-wait-ms.md)
- [A gate took a proxy that was not for it (f8-outside-8)](gates/f8-outside-8-a-gate-took-any-proxy.md)
- [The C library opened over 5 s after the tap (f8-turnkeys-3)](gates/f8-turnkeys-3-the-c-library-opened-late.md)
- [A gate whose clock was behind opened for a refunded fare (f8-turnkeys-5)](gates/f8-turnkeys-5-a-slow-clock-opened-for-a-refunded-fare.md)
- [A hold's debits were not refunded after a recovery (f8-turnkeys-6, f8-turnkeys-7)](gates/f8-turnkeys-6-and-7-holds-across-a-recovery.md)

## History

- [Seats changed hands faster than copies were made (history-x1, archive-3)](history/history-x1-seats-changed-faster-than-copies-were-made.md)
- [The last holder of unarchived blocks was down, and was replaced (history-x2)](history/history-x2-the-last-holder-is-down.md)
- [Old keys could give a standby a false past (history-x3)](history/history-x3-old-keys-plant-a-false-past.md)
- [A drained shard counted as archived by an archive that was listed later (history-x4)](history/history-x4-archived-before-the-archive-was-listed.md)
- [A dead seat stayed empty after a restart of all while an archive was down (history-x5)](history/history-x5-an-empty-seat-after-a-restart-of-all.md)
- [One silent peer kept the blocks below a gap from being copied (history-x6)](history/history-x6-a-silent-peer-above-a-gap.md)
- [A standby was ready with blocks that it had only in memory (history-x7)](history/history-x7-ready-before-the-sync.md)
- [A reserve never drops its log or its snapshots, and fills its disk (surge-3)](history/surge-3-a-reserve-never-drops-its-log.md)
- [A start reads all the log that an archive lacks (K54)](history/K54-a-start-reads-all-unarchived-log.md)
- [After a restart, retained log is not counted (K55)](history/K55-retained-log-after-a-restart.md)
- [A dead seat was not replaced after `keep-history` (leads-a2)](history/leads-a2-a-dead-seat-after-keep-history.md)
- [`feed` and `events` ignored the read token (f8-gateway-4)](history/f8-gateway-4-feeds-ignore-the-read-token.md)
- [The fares dated `whole_since` were missing (f8-history-10)](history/f8-history-10-fares-at-whole-since.md)
- [A closed statement had no balances, and a gateway could not check a first one (f8-history-11, f8-newcomer-5)](history/f8-history-11-a-closed-statement-without-balances.md)
- [A current cursor of `events` was too old at another archive (f8-history-14)](history/f8-history-14-a-current-cursor-was-too-old.md)
- [After a page of events, a read lacked a split fare's later legs (f8-record-4)](history/f8-record-4-events-lack-later-legs.md)
- [A trial balance ended by the command's clock (f8-rules-3, f8-wardens-2)](history/f8-rules-3-a-trial-balance-ended-by-the-commands-clock.md)
- [A day that the ledger had begun was empty (f8-skew-1)](history/f8-skew-1-a-day-that-the-ledger-had-begun.md)
- [A feed from a time skipped movements after a move (f8-skew-2)](history/f8-skew-2-a-feed-from-a-time-after-a-move.md)
- [A dead shard stopped the feeds of healthy ones (f8-ushers-1, f8-ushers-3)](history/f8-ushers-1-a-dead-shard-stopped-feeds.md)
- [After a move, a movement was dated before an earlier page's `as_of` (f8-auditors-2)](history/f8-auditors-2-a-movement-before-as-of.md)

## Keys

- [Strangers use up a bucket's free keys (U16, U36)](keys/U16-strangers-use-up-a-buckets-free-keys.md)
- [A rider makes a capture look paid (f8-rules-1, U17)](keys/f8-rules-1-a-rider-makes-a-capture-look-paid.md)
- [A rider pays an invoice out of what `collect` counts (f8-rules-10)](keys/f8-rules-10-an-invoice-out-of-what-collect-counts.md)
- [The ledger's side of legs in another order, and of a late retry (f8-rules-13, f8-rules-12)](keys/f8-rules-13-legs-in-another-order-in-the-ledger.md)
- [A thief's holds bar an account for good (f8-rules-16)](keys/f8-rules-16-a-thiefs-holds-bar-an-account.md)
- [A keyed hold repeats one that the rider made early (f8-rules-x1, open)](keys/f8-rules-x1-a-hold-that-was-made-early.md)
- [A move at midnight renews a card's limit (f8-wardens-1)](keys/f8-wardens-1-a-move-renews-a-cards-limit.md)
- [`collect` counted what another payee got (f8-porters-1)](keys/f8-porters-1-collect-counted-another-payees-money.md)
- [A rider took a mandate's idempotency key (f8-porters-2)](keys/f8-porters-2-a-rider-took-a-mandates-idempotency-key.md)
- [`collect` counted what the account's earlier key paid a friend (f8-clerks-1)](keys/f8-clerks-1-collect-counted-a-debit-before-set-key.md)
- [A paid debit's retry was `key-reused` after a change of key (f8-clerks-5)](keys/f8-clerks-5-a-paid-debit-was-key-reused.md)
- [An old order was paid again with its legs swapped (f8-turnkeys-10)](keys/f8-turnkeys-10-an-old-order-with-its-legs-swapped.md)

## Leaders

- [A leader that serves only its followers stops the shard (known-1, known-2, known-3, agreement-8, known-11)](leaders/known-1-a-leader-that-serves-only-its-followers.md)
- [An honest leader that gates could not reach was kept (known-2)](leaders/known-2-a-leader-out-of-reach.md)
- [A leader that served a few of the fares was kept (known-3, agreement-8)](leaders/known-3-a-leader-teaches-patience.md)
- [Two liars prolong a bad spell by minutes (known-5)](leaders/known-5-liars-prolong-a-bad-spell.md)
- [A leader that was 170 ms late was kept (known-11)](leaders/known-11-a-slow-leader.md)
- [A far shard changes its honest leader for ever (leaders-x1)](leaders/leaders-x1-a-far-shard-changes-its-leader-for-ever.md)
- [Waiting fares cut a long leader's timeout short (leaders-x2)](leaders/leaders-x2-a-long-timeout-is-cut-short.md)
- [The lab waits out every refusal (leaders-x3)](leaders/leaders-x3-the-lab-waits-out-every-refusal.md)
- [A leader that said `busy` was borne for twice as long as promised (leaders-x9)](leaders/leaders-x9-steps-that-did-not-count.md)
- [A leader charged every fare, and told the gates `busy` (leaders-x10)](leaders/leaders-x10-charged-and-told-busy.md)
- [A leader that took each slice just in time capped a stream (leaders-x11)](leaders/leaders-x11-slices-just-in-time.md)
- [Governance's leader still kept a slow shard from being drained (leaders-x12)](leaders/leaders-x12-reports-just-in-time.md)
- [Governance's leader let a shard's reports expire in its followers' queues (leaders-x13)](leaders/leaders-x13-reports-expire-in-the-queue.md)
- [A follower went on forwarding a fare that it had given up (leaders-x14)](leaders/leaders-x14-a-fare-that-was-given-up.md)
- [Governance deposed honest leaders for reports that were final (leaders-x15)](leaders/leaders-x15-blamed-for-a-final-report.md)
- [Under a short timeout, governance deposed honest leaders for ever (leaders-x16)](leaders/leaders-x16-short-timeouts-and-gathered-reports.md)
- [Blocks that were set far apart had honest leaders deposed for ever (leaders-x20)](leaders/leaders-x20-blocks-set-too-far-apart.md)
- [Leaders changed over and over (U61)](leaders/U61-leaders-change-over-and-over.md)
- [A first leader that restarted was never given the lead back (f8-core-2)](leaders/f8-core-2-the-lead-is-never-handed-back.md)
- [A leader with a wrong clock cost 260 to 370 ms, for 170 (f8-liars-3)](leaders/f8-liars-3-a-leader-with-a-wrong-clock.md)
- [A late certificate gave a mute leader 1.5 s (f8-liars-5)](leaders/f8-liars-5-a-late-certificate.md)
- [On links of 300 ms or more, honest leaders were deposed over and over (f8-liars-6)](leaders/f8-liars-6-long-links.md)

## Money

- [A leader that held slices back capped a stream (known-6)](money/known-6-a-capped-stream.md)
- [Shards were drained for stalls that were long past (known-7)](money/known-7-drains-for-old-stalls.md)
- [An idle shard never found a new governance (known-9)](money/known-9-an-idle-shard.md)
- [A seating that only four attest kept a dead validator's seat empty (meet-x1)](money/meet-x1-a-seating-that-four-attest.md)
- [Governance's dead seat waited for slices that only that seat could attest (meet-x2)](money/meet-x2-governances-seat-waits-for-itself.md)
- [A sound key stayed set aside while a third shard was down (meet-x3)](money/meet-x3-a-key-that-stays-set-aside.md)
- [Two shards with three faults each wait for each other (meet-x4)](money/meet-x4-two-shards-with-three-faults.md)
- [A key that was set aside could still sign a succession (meet-x5)](money/meet-x5-a-succession-by-a-key-set-aside.md)
- [A dead standby kept governance's dead seat empty (meet-x6)](money/meet-x6-a-challenge-that-no-slice-brings.md)
- [A shard that has missed a change of governance's keys heeds no preview (meet-x7)](money/meet-x7-a-preview-after-a-missed-change.md)
- [Governance's leader hid the standbys, and kept its followers busy (money-1, money-5)](money/money-1-governances-leader-hid-reports.md)
- [A leader trickles credits, or caps a stream (money-2, known-6)](money/money-2-a-leader-trickles-credits.md)
- [Three seconds of skew destroyed every standby (money-3)](money/money-3-skew-destroyed-standbys.md)
- [An idle shard held up every "never executed" (money-4)](money/money-4-an-idle-shard-held-up-denials.md)
- [Liars of other shards let a leader leave out commands (money-5)](money/money-5-liars-filled-the-followers-places.md)
- [Two liars had an honest validator evicted (money-6)](money/money-6-liars-had-a-validator-evicted.md)
- [Any validator's key could depose governance's leaders (money-7)](money/money-7-a-standby-deposed-honest-leaders.md)
- [Governance's leader stopped the policy's timers (money-8)](money/money-8-governances-leader-stopped-the-timers.md)
- [A shard that was switched off made money from old keys (money-9)](money/money-9-money-from-old-keys.md)
- [Two liars and one wrong clock held a shard's time (money-10)](money/money-10-two-liars-and-one-wrong-clock.md)
- [A closed statement changed (money-11)](money/money-11-a-closed-statement-changed.md)
- [Three keys certify a dropped block to another shard (money-x9)](money/money-x9-three-keys-and-a-dropped-block.md)
- [A retired shard's keys made money through a shard that had not heard (money-x10)](money/money-x10-a-retired-shards-keys.md)
- [A shard's newest stalls were forgotten (money-x11)](money/money-x11-the-newest-stalls-were-forgotten.md)
- [Old keys mislead a validator that was left behind (money-x12)](money/money-x12-a-validator-left-behind.md)
- [A retired shard's keys gave orders to a closed shard (money-x14)](money/money-x14-a-closed-shard-took-false-orders.md)
- [A retired shard's keys had another shard erase its own (money-x20)](money/money-x20-a-bulletin-by-a-retired-shard.md)
- [A ledger shard's stream could carry governance's orders (money-x21)](money/money-x21-orders-from-a-ledger-shard.md)
- [A standby forgot at each start that keys had left governance (money-x22)](money/money-x22-a-restart-forgot-governances-keys.md)
- [Two ways round the check of a snapshot's keys (money-x23)](money/money-x23-two-ways-round-the-check-of-a-snapshot.md)
- [A validator that catches up believes keys that have left (money-x24)](money/money-x24-catching-up-by-old-keys.md)
- [An archive took a false block by keys that it knew to have left (money-x25)](money/money-x25-an-archive-took-a-block-by-old-keys.md)
- [A node that has not heard that keys have left believes them (money-x26)](money/money-x26-a-node-that-knows-only-the-genesis.md)
- [A shard that was founded or rescued by the warrant of a dropped block served nobody (money-x27)](money/money-x27-the-warrant-of-a-dropped-block.md)
- [The last keys of a retired shard could give an archive a false past (money-x28)](money/money-x28-a-false-past-of-a-retired-shard.md)
- [An added or rescued shard took a thief for governance (money-x30)](money/money-x30-a-detour-in-governances-successions.md)
- [False successions in a warrant made a shard's snapshots unreadable (money-x31)](money/money-x31-a-detour-spoilt-every-snapshot.md)
- [A validator that had lost its disk attested a branch of the old committee (money-x32)](money/money-x32-an-emptied-validator-attests-a-false-branch.md)
- [A word to go on without a shard lasted until its next outage (money-x33)](money/money-x33-a-word-that-did-not-lapse.md)
- [A padded warrant made an archive's checkpoint unreadable (money-x34)](money/money-x34-a-padded-warrant-stopped-an-archive.md)
- [A false branch seated the true keys, and made money through a shard that heard everything (money-x35)](money/money-x35-a-false-branch-that-seats-the-true-keys.md)
- [A validator took false successions that went beyond those it knew (money-x36)](money/money-x36-successions-that-nobody-had-heard-of.md)
- [False warrants were kept from a base, and from the state after a gap (money-x37)](money/money-x37-false-warrants-in-a-base.md)
- [A rejoin on a false branch let a validator sign twice on the true one (money-x38)](money/money-x38-a-rejoin-on-another-branch.md)
- [A validator went on signing though it could not note a change of keys (money-x39)](money/money-x39-acquaintances-that-were-not-written.md)
- [A shard that ran let three keys leave the governance in its directory (money-x40)](money/money-x40-three-keys-behind-the-directory.md)
- [A validator that had lost its disk took a false rescue by keys that it knew to have left (money-x41)](money/money-x41-a-false-rescue-after-a-lost-disk.md)
- [A shard that a thief had taken could retire every other shard's keys (money-x42)](money/money-x42-a-shard-that-spoke-for-others.md)
- [After a restart, a validator believed a survivor that it knew to have left (money-x43)](money/money-x43-a-survivor-that-had-left.md)
- [An archive ended a living shard on another shard's copy of the directory (money-x44)](money/money-x44-an-archive-believed-a-copy.md)
- [A false copy of the directory made a read token forget a living shard (money-x45)](money/money-x45-a-token-forgot-a-living-shard.md)
- [A false copy of the directory let a read go back to an account's old owner (money-x50)](money/money-x50-a-copy-stood-in-for-a-version.md)
- [An audit believed keys that governance had said were gone (money-x51)](money/money-x51-an-audit-believed-a-copy.md)
- [An archive followed shards that a copy had invented (money-x52)](money/money-x52-followers-of-invented-shards.md)
- [A copy that came in the middle of a step widened an archive's gap (money-x53)](money/money-x53-a-copy-in-the-middle-of-a-step.md)
- [One shard's credits waited for another that never started (money-x60)](money/money-x60-credits-waited-for-a-shard-that-never-started.md)
- [A seat and a rescue waited for each other again (money-x61)](money/money-x61-a-seat-and-a-rescue-waited-for-each-other.md)
- [A client waited out a pause for a receipt that it could have had (money-x62)](money/money-x62-a-receipt-that-was-not-asked-for-again.md)
- [Credits can wait while governance is down (money-x63)](money/money-x63-credits-wait-while-governance-is-down.md)
- [A seat and a retirement wait for each other (money-x64)](money/money-x64-a-seat-and-a-retirement-wait-for-each-other.md)
- [An audit believed keys that its own snapshot of governance showed to have left (money-x70)](money/money-x70-an-audit-ignored-its-own-snapshot.md)
- [An audit called books unbalanced on the word of keys that it had just seen leave (money-x71)](money/money-x71-an-audit-ignored-its-last-snapshot.md)

## Muster

- [Seven that fell back asked only governance, which had no marks (tunnels-5)](muster/tunnels-5-governance-had-no-marks.md)
- [A bookmark that a move leaves behind vouches for an old folder (muster-3)](muster/muster-3-a-bookmark-left-behind.md)
- [A copy of a disk repeated its operator's word (muster-x1)](muster/muster-x1-a-copied-word.md)
- [A bookmark that could not be kept vouched for an old folder (muster-x2)](muster/muster-x2-a-bookmark-that-stood-still.md)
- [After a power cut that cost three disks, `status` advised the wrong word (muster-x3)](muster/muster-x3-the-wrong-word.md)
- [A liar could make a muster blame honest seats (muster-x4)](muster/muster-x4-a-liar-gets-honest-seats-blamed.md)
- [A second muster carried an operator's word past a reboot (muster-x5)](muster/muster-x5-a-word-and-a-second-muster.md)
- [A liar that answered only some got all honest seats blamed (muster-x6)](muster/muster-x6-a-liar-answers-only-some.md)
- [A lost disk testified in a rescue to an epoch that it had left (muster-x20)](muster/muster-x20-a-half-cleared-survivor.md)
- [After a muster up to an epoch's end, the signed height was too low (muster-x21)](muster/muster-x21-a-half-cleared-signed-height.md)
- [A newcomer to governance refused the only bulletin there was (muster-x22)](muster/muster-x22-a-newcomer-that-knew-too-much.md)
- [A second mark made a rescue's newcomers refuse the survivors' snapshots (muster-x23)](muster/muster-x23-a-halt-that-a-second-mark-ended.md)
- [A muster of the old keys cleared an old disk for the new ones (muster-x30)](muster/muster-x30-a-muster-of-the-old-keys.md)
- [A seating can overtake the rejoins that follow a muster (muster-x31)](muster/muster-x31-a-seating-overtakes-the-rejoins.md)
- [After a power cut, every muster waited anew for a shard that was down (muster-x35)](muster/muster-x35-every-muster-waits-anew.md)
- [Power cuts had a whole sound shard replaced (muster-x32)](muster/muster-x32-power-cuts-replaced-a-sound-shard.md)
- [The last two validators that saw many power cuts were replaced (muster-x33)](muster/muster-x33-the-last-two-that-saw-the-power-cuts.md)
- [Power cuts that were dated ahead counted against two seats (muster-x34)](muster/muster-x34-power-cuts-dated-ahead.md)
- [An archive's old word could be replayed (K16)](muster/K16-an-old-word-of-an-archive.md)

## Office

- [A lagging list has a payout paid twice (cards-1)](office/cards-1-a-lagging-list.md)
- [A paid payout is "Nothing was paid" (cards-4)](office/cards-4-nothing-was-paid.md)
- [A denied `prepare` locks money and blocks its lines (cards-7)](office/cards-7-a-denied-prepare.md)
- [A refund ignores its timeout, and starves (cards-9)](office/cards-9-a-refund-that-starves.md)
- [`collect` denies a mandate that is final (cards-10)](office/cards-10-a-final-mandate-is-denied.md)
- [`holds release` succeeds with a dead archive (cards-12)](office/cards-12-release-with-a-dead-archive.md)
- [Two tills refund one fare twice (K3)](office/K3-two-tills-refund-twice.md)
- [The libraries pay a payout again in a recovered network (K5)](office/K5-a-payout-after-a-recovery.md)
- [A gateway hides a refund, and it is paid again (K13)](office/K13-a-gateway-hides-a-refund.md)
- [A stranger's orders stop a merchant's payouts and refunds (receipts-5)](office/receipts-5-a-stranger-fills-a-bucket.md)
- [A fare is refunded after a gate has given it back, or before (wages-2, wages-x1, refunds-x1)](office/a-refund-after-a-gates-return.md)
- [The `refund` of 4eb78bfe repeats a newer one's (kiosks-5)](office/kiosks-5-an-old-refund-repeats-a-new-one.md)
- [A dead shard's last block stops the jobs of other shards (counters-4)](office/counters-4-a-dead-shards-last-block.md)
- [A killed `prepare` leaves a spare hold (K56)](office/K56-a-spare-hold.md)
- [A payout that was lost with its holds is called paid (ops-4)](office/ops-4-a-lost-payout.md)
- ["Per 1month" is no calendar month (small-2)](office/small-2-a-month-of-30-days.md)
- [A lapsed card has "left 100" (small-3)](office/small-3-a-lapsed-card.md)
- [Holds that were made in a gap stay locked (tools-4)](office/tools-4-holds-of-a-gap.md)
- [A gateway could have paid lines called unpaid (U1)](office/U1-a-closed-holds-unpaid-lines.md)
- [A till's return crossed a refund at the upgrade (U58)](office/U58-a-return-crosses-the-upgrade.md)
- [Books from a backup let a rider pass the cap, and operators earned nothing (U9)](office/U9-restored-books-lack-rides.md)
- [A payout locked money half-way, and a lost plan could be last year's](office/f8-leads-of-payout-prepare.md)
- [Five more faults of the example scheme](office/f8-leads-of-the-scheme.md)
- [The scheme's steps for a stolen key made earlier bus rides free (f8-newcomer-3)](office/f8-newcomer-3-a-stolen-key-made-rides-free.md)
- [A fare that was paid back by hand was refunded again (refunds-x1, counters-4)](office/f8-refunds-x1-paid-back-by-hand.md)
- [`payout run` paid lines and exited with 1 (f8-rules-11, f8-record-3)](office/f8-rules-11-a-run-that-paid-exited-with-1.md)
- [A payout whose hold something else had taken was called paid (f8-rules-2)](office/f8-rules-2-a-taken-hold-was-called-paid.md)
- [`reconcile` took a payment to anybody for a refund (rules-4)](office/f8-rules-4-any-payment-for-a-refund.md)
- [`payout prepare --idempotency-key` paid a payroll twice (f8-rules-6)](office/f8-rules-6-a-payouts-key-was-a-name.md)
- [The scheme paid an operator again, or never again (f8-stiles-1, f8-stiles-5)](office/f8-stiles-1-the-scheme-paid-an-operator-again.md)
- [Three ways in which the scheme mispriced a ride (f8-stiles-3, 4 and 8)](office/f8-stiles-3-4-8-the-schemes-rides.md)
- [A gateway decided until when a closed card was good (f8-stiles-9)](office/f8-stiles-9-a-gateway-dated-a-closed-card.md)
- [A payout's key was written too early (f8-porters-4, f8-porters-5)](office/f8-porters-4-5-a-payouts-key-came-too-early.md)
- [TypeScript called a paid payout `declined` (f8-auditors-1, f8-turnkeys-9)](office/f8-auditors-1-typescript-called-a-paid-payout-declined.md)
- [An old reading passed for the present (f8-auditors-3, f8-auditors-4)](office/f8-auditors-3-and-4-an-old-reading-passed-for-the-present.md)
- [A keyed payout that was prepared twice at once was `declined` (f8-clerks-2)](office/f8-clerks-2-a-keyed-payout-twice-at-once.md)
- [One call of the signer command stopped the refund service (f8-outside-1)](office/f8-outside-1-a-signer-stops-the-refund-service.md)
- [TypeScript refunded without the archive that it had (f8-turnkeys-1, f8-turnkeys-2)](office/f8-turnkeys-1-and-2-typescript-went-without-its-archive.md)
- [A frozen account's card was called good (f8-turnkeys-x1)](office/f8-turnkeys-x1-a-frozen-accounts-card-was-good.md)
- [A fare that was paid back between two recoveries was refunded again (f8-vaulters-5, f8-turnkeys-8)](office/f8-vaulters-5-paid-back-between-two-recoveries.md)

## Operators

- [A suspended network looked well (admin-1)](operators/admin-1-a-suspended-network-looked-well.md)
- [A restored issuer's folder brought a revoked credential back (admin-2)](operators/admin-2-a-restored-issuer-unrevoked.md)
- [`up` tended nothing until every validator was ready (admin-3)](operators/admin-3-up-tended-nothing-until-ready.md)
- [`roll` went on past validators that never came back (admin-5)](operators/admin-5-roll-went-past-the-replaced.md)
- [Ctrl-C left a command unsaved, so it was done twice (admin-6)](operators/admin-6-ctrl-c-left-a-command-unsaved.md)
- [Validators that were cut off counted as ready (admin-7)](operators/admin-7-cut-off-validators-were-ready.md)
- [`roll` missed a shard that was added meanwhile (admin-8)](operators/admin-8-roll-missed-a-new-shard.md)
- [A gateway whose token file was gone refused every gate, and was ready (admin-9)](operators/admin-9-a-missing-token-file.md)
- [`add-shard` said done, and the shard got no bucket (admin-11)](operators/admin-11-a-new-shard-without-buckets.md)
- [A `suspend` that `reopen` overtook said done (admin-12)](operators/admin-12-an-overtaken-suspend.md)
- [A stuck order dropped out of its metric (admin-13)](operators/admin-13-a-stuck-order-left-its-metric.md)
- [An archive's pod could not read its contacts (deps-4)](operators/deps-4-an-archives-pod-lacked-its-contacts.md)
- [One site in three spellings was three sites (small-1)](operators/small-1-one-site-three-spellings.md)
- [A killed restore, a second genesis, and a dry run that checked nothing (admin-leads)](operators/admin-leads-restore-genesis-dry-run.md)
- [An issuer's folder from a backup revokes only some of a device's credentials (admin-x1)](operators/admin-x1-a-restored-issuer-misses-a-credential.md)
- [A revoked credential or a removed token works at a gateway that lacks the new file (K32, K33)](operators/k32-a-gateway-without-the-new-file.md)
- [A stalled or retired shard kept old roles and operators, and the command said done (K34, K35, tools-8)](operators/k34-rights-that-no-stream-brings.md)
- [The guide to deploying left steps out (N8)](operators/n8-gaps-in-the-guide.md)
- [After `lose-history` and going back to format 4, validators dropped no log (ops-7)](operators/ops-7-the-waiver-outlived-going-back.md)
- [A dry run advised sending the command (shelves-2)](operators/shelves-2-a-dry-run-advised-sending.md)
- [A plain `npm pack` in a fresh clone packs no code (small-5)](operators/small-5-a-package-without-code.md)
- [A space in a list of gateways failed a revocation](operators/a-space-in-a-list-of-gateways.md)
- [A test read the count of receipts too soon](tests/a-count-of-receipts-read-too-soon.md)
- [A second new shard was done without its share (surge-2)](operators/surge-2-a-second-new-shard.md)
- [Four faults of credentials (tills-leads)](operators/tills-leads-credentials.md)
- [With no archive listed, a drain and a retirement gave a shard's history up (tools-7)](operators/tools-7-a-retirement-gave-history-up.md)
- [The runbook's `archive --accept-gaps` took the other archive's key (tools-9)](operators/tools-9-accept-gaps-took-the-other-key.md)
- [`credential check` passed for a gateway that lacked the revocation (depots-2, turnstiles-2)](operators/depots-2-a-check-by-the-number.md)
- [`up` left the validators down that had stopped to be started anew (depots-5, ledgers-2)](operators/depots-5-up-restarts-no-validator.md)
- [`cancel-moves` said done, and a filling shard ordered its moves again (depots-8)](operators/depots-8-cancelled-moves-came-back.md)
- [A gateway that restarted without its issuers refused every gate, and was ready (depots-9)](operators/depots-9-a-restart-hid-a-missing-file.md)
- [`admin upgrade` did not notice validators that knew only rules 6 (U6)](operators/u6-an-upgrade-beside-rules-6.md)
- [Sixteen places where two documents disagreed](operators/documents-that-disagreed.md)
- [A refund service with the wrong key was ready (U30)](operators/U30-a-refund-service-with-the-wrong-key-was-ready.md)
- [Messages and exit codes that misled (U46, and the pilot's table)](operators/U46-messages-and-codes-that-misled.md)
- [Three answers were lost, cut, or had no code (f8-gateway-10)](operators/f8-gateway-10-three-edges-of-http.md)
- [A chain that had expired was served, and was ready (f8-gateway-13)](operators/f8-gateway-13-an-expired-chain-was-ready.md)
- [A healthy network paged for ever (f8-newcomer-4)](operators/f8-newcomer-4-a-healthy-network-paged-for-ever.md)
- [Analysts could not read the views (f8-outside-6)](operators/f8-outside-6-analysts-could-not-read-the-views.md)
- [An upgrade went ahead past an old validator that was only slow (f8-archive-x3)](operators/f8-x3-a-slow-old-validator.md)

## Promises

- [A read without a token left out the fare just paid (promises-6)](promises/promises-6-a-read-without-a-token.md)
- [A validator was lost once the seats had changed (promises-7)](promises/promises-7-lost-after-new-seats.md)
- [One archive was the only copy of history (promises-8)](promises/promises-8-one-archive-was-the-only-copy.md)
- [A spare with an empty disk was silent for good (promises-9)](promises/promises-9-a-spare-with-an-empty-disk.md)
- [`pay`, killed near its end and run again, paid twice (promises-10)](promises/promises-10-a-killed-pay.md)
- [A shard without a quorum keeps its load (promises-11)](promises/promises-11-a-stalled-shard-keeps-its-load.md)
- [A validator that missed its shard's retirement kept its key (promises-12)](promises/promises-12-a-missed-retirement.md)
- [The archive let a retired shard go too soon, and told it too seldom (promises-13, promises-12)](promises/promises-13-the-archive-signed-too-soon.md)

## Python

- [A signal made the Python SDK lose an outcome, and wait for ever (deps-2)](python/deps-2-a-signal-lost-an-outcome.md)
- [Python could not settle a payment that lapsed unsent (gate-13)](python/gate-13-a-lapsed-payment.md)
- [Python failed a retired shard's true receipt (K27)](python/k27-a-retired-shards-receipt.md)
- [Python's late look-up sent no signature](python/a-late-look-up-without-a-signature.md)
- [`pay_all` dropped its outcomes when the callback raised (N1)](python/n1-pay-all-dropped-outcomes.md)
- [A mandate with no payees was a card, and a cut statement a bad answer (sdk-x1)](python/sdk-x1-an-empty-mandate.md)
- [One false list hid a rider's later top-ups (f8-stiles-10)](python/f8-stiles-10-a-list-hid-later-top-ups.md)
- [A gateway's answer had no deadline (f8-stiles-11, U48), and two more faults of Python's requests](python/f8-stiles-11-answers-without-a-deadline.md)
- [A gateway's false read token was handed on as proven (f8-stiles-2)](python/f8-stiles-2-a-false-token-is-handed-on.md)

## Rescue

- [A rescue waited for ever for a survivor on a lost branch (known-4)](rescue/known-4-a-survivor-on-a-lost-branch.md)
- [A validator that knows nobody who is left needs contacts (rescue-x1)](rescue/rescue-x1-only-strangers-are-left.md)
- [Snapshots failed after thousands of changes of keys (rescue-x2)](rescue/rescue-x2-snapshots-after-many-keys.md)
- [A voter can hold a run that it cannot serve after a rescue (rescue-x3)](rescue/rescue-x3-a-run-after-a-rescue.md)
- [A rescue that was ordered twice could stand for good (rescue-x4)](rescue/rescue-x4-a-rescue-overtaken-by-another.md)
- [Another network's acquaintances could erase a spare's key (rescue-x5)](rescue/rescue-x5-acquaintances-of-another-network.md)
- [Retired keys could keep another from being erased (rescue-x6)](rescue/rescue-x6-retired-keys-crowd-out-another.md)
- [An archive took too few pages of an added shard's snapshot (rescue-x7)](rescue/rescue-x7-too-few-pages.md)
- [Old keys could pad the rejoin before a rescue (rescue-x8)](rescue/rescue-x8-a-padded-rejoin.md)
- [A rescue and a retirement waited for each other (rescue-x9)](rescue/rescue-x9-a-rescue-and-a-retirement.md)
- [A second rescue uses four more standbys (U59)](rescue/U59-a-second-rescue.md)

## Runbooks

- [Four small things that misled operators (operators-x1)](runbooks/operators-x1-small-things.md)
- [A late host undid the placement (runbooks-1)](runbooks/runbooks-1-late-hosts.md)
- [Work that was called off was reported as done (runbooks-2, runbooks-8)](runbooks/runbooks-2-called-off-is-not-done.md)
- [A shard was drained and retired before it was archived (runbooks-3, runbooks-7)](runbooks/runbooks-3-retired-before-it-was-archived.md)
- [A genesis with a time bomb passed the ceremony (runbooks-4)](runbooks/runbooks-4-a-genesis-with-a-time-bomb.md)
- [A mistaken rescue could neither end nor be given again (runbooks-5)](runbooks/runbooks-5-a-mistaken-rescue.md)
- [Endpoints that no later command could mend (runbooks-6)](runbooks/runbooks-6-wrong-endpoints.md)
- [A drained shard that was switched off stopped the tools (runbooks-7)](runbooks/runbooks-7-a-drained-shard-that-is-off.md)
- [`drain`, given again half-way, said that the shard was drained (runbooks-8)](runbooks/runbooks-8-drained-too-soon.md)
- [`roll` waited for ever for its restart command (runbooks-9)](runbooks/runbooks-9-roll-waited-for-ever.md)
- [`up` did not start a standby that had a deleted one's name (runbooks-10)](runbooks/runbooks-10-a-standby-with-a-used-name.md)
- [`admin` said "failed" of a command that could still be decided (runbooks-x30)](runbooks/runbooks-x30-a-sent-command-that-failed.md)
- [Commands outlasted their `--timeout` (waits-x1)](runbooks/waits-x1-commands-that-outlasted-their-timeout.md)
- [`up` ignored SIGTERM while it looked up a name (waits-x2)](runbooks/waits-x2-up-and-a-silent-name-server.md)
- [One alert paged for good after two replacements, and one was missing (waits-x4)](runbooks/waits-x4-alerts-after-replacements.md)

## Security

- [The link to PostgreSQL could not be encrypted (leak-4)](security/leak-4-postgres-in-the-clear.md)
- [Small frames were huge in memory (security-1)](security/security-1-frames-that-swell.md)
- [A stranger's idle connections shut gates out of a gateway (security-2)](security/security-2-idle-connections.md)
- [One stolen gate froze a gateway (security-3)](security/security-3-one-stolen-gate.md)
- [A stolen access key stopped a shard, and its own replacement (security-4)](security/security-4-a-stolen-access-key.md)
- [A gate's token listed all of its merchant's riders (security-5)](security/security-5-a-gates-token-lists-riders.md)
- [Retired keys and other shards' validators read all blocks (security-6)](security/security-6-outsiders-read-blocks.md)
- [A card that was built to the SDK signed blindly (security-7)](security/security-7-a-card-signs-blindly.md)
- [Every local user could read riders' travel (security-9)](security/security-9-files-open-to-all.md)
- [A mistyped address of a database was printed with its password (security-10)](security/security-10-a-password-in-an-error.md)
- [A stolen access key stopped a shard by dialling again and again (security-x1)](security/security-x1-ever-new-connections.md)
- [A stranger's file could still begin a line of its own (security-x2)](security/security-x2-blanks-that-wrap.md)
- [`deploy check` passed a genesis that was dated ahead, or lopsided (security-x3)](security/security-x3-a-genesis-from-the-future.md)
- [A removed token went on working if the new file had the old time (security-x4)](security/security-x4-tokens-with-the-old-time.md)
- [Three small fixes had gaps (security-x5)](security/security-x5-three-small-leaks.md)
- [A stolen access key shut out the busy payers of other keys (security-x6)](security/security-x6-busy-payers-behind-a-thief.md)
- [A stranger's debit waited for its victim's top-up](security/f8-a-strangers-debit-waits-for-a-top-up.md)
- [Anyone could learn any account's balance (f8-gateway-1)](security/f8-gateway-1-anyone-learns-any-balance.md)
- [A large revocation list never arrived (f8-gateway-12)](security/f8-gateway-12-a-large-list-never-arrives.md)
- [A read token named debits that its page hid (f8-gateway-14)](security/f8-gateway-14-a-token-names-hidden-debits.md)
- [Strangers filled a gateway's memory with days (f8-gateway-3)](security/f8-gateway-3-strangers-fill-memory-with-days.md)
- [A new gateway believed an old revocation list for ever (K32)](security/f8-k32-an-old-list-is-believed-for-ever.md)
- [After the runbook for a leaked access key, it still read all travel (f8-newcomer-1)](security/f8-newcomer-1-a-revoked-access-key-reads-all-travel.md)
- [`card replace --deposit-from` left the lost card open (f8-rules-15)](security/f8-rules-15-a-lost-card-stayed-open.md)
- [A full access key kept a restarted gateway out (U14)](security/f8-u14-a-full-access-key-keeps-a-gateway-out.md)
- [Two floods that stay open (U15, rescue-x6)](security/f8-u15-and-rescue-x6-floods.md)
- [One issuer's server kept new gateways unready (U28)](security/f8-u28-one-issuers-server-keeps-gateways-unready.md)
- [A revocation list whose lifetime was shortened expired with no warning (f8-ushers-2)](security/f8-ushers-2-a-shorter-list-expired-unannounced.md)
- [A mandate's key learnt the balance from how long a refusal took (f8-ushers-4)](security/f8-ushers-4-a-mandates-key-timed-the-balance.md)
- [The thief of a replaced key had the rider's fares declined (f8-ushers-5)](security/f8-ushers-5-a-replaced-key-had-fares-declined.md)
- [Two archives in one network folder forgot a revoked reader (f8-ushers-6)](security/f8-ushers-6-two-archives-forgot-a-revocation.md)

## Stops

- [A replacement stopped a shard, if the standby's machine had ever rebooted (stops-x1)](stops/stops-x1-a-newcomer-in-doubt.md)
- [A new or rescued shard waited for all seven, if its standbys had ever rebooted (stops-x2)](stops/stops-x2-founders-in-doubt.md)
- [Two liars hid a standstill of 29 s (stops-x3)](stops/stops-x3-a-leader-hid-a-standstill.md)
- [Votes without a quorum hide a standstill (stops-x4)](stops/stops-x4-votes-without-a-quorum.md)
- [A newcomer that its seating had cleared called no roll (stops-x10)](stops/stops-x10-a-seating-skipped-the-roll-call.md)
- [A newcomer's next rejoin lacked the token of its seating (stops-x11)](stops/stops-x11-a-newcomer-forgot-its-token.md)
- [A change of governance's keys that a shard had missed was not counted (stops-x12)](stops/stops-x12-a-change-that-nobody-counted.md)
- [Old keys of governance ended a standby's doubt (stops-x20)](stops/stops-x20-old-keys-ended-a-standbys-doubt.md)
- [A shard that was being added heeded no preview, once two keys had left governance (stops-x30)](stops/stops-x30-an-added-shard-heeds-no-preview.md)
- [Moving a busy payer's bucket stops its whole shard (stress-2)](stops/stress-2-moving-a-busy-payer-stops-its-shard.md)
- [Three disks that take 4 s a sync stop a shard (core-1)](stops/core-1-three-crawling-disks-stop-a-shard.md)
- [A move over a slow link floods it with copies (links-2)](stops/links-2-a-move-floods-a-slow-link.md)
- [A move deposes one honest leader after another (links-3)](stops/links-3-a-move-deposes-honest-leaders.md)
- [An archive on a slow link never catches up (links-4)](stops/links-4-an-archive-on-a-slow-link-never-catches-up.md)
- [A connection that a relay black-holes is never given up (links-5)](stops/links-5-a-black-holed-connection-is-kept.md)
- [The growing timers were taken out again, on a wrong guess (links-2 to links-5, core-1)](stops/timers-taken-out.md)
- [With a site lost, or on starved hosts, fares are given up as `busy` while no processor is full (K45)](stops/K45-slow-rounds-cap-a-shard.md)
- [Bursts keep a shard saying `busy` below its rate (K49)](stops/K49-bursts-keep-a-shard-busy.md)
- [Snapshots on a shared disk slow other validators' votes (K52)](stops/K52-snapshots-on-a-shared-disk.md)
- [Memory rises with each snapshot (K53)](stops/K53-memory-rises-with-each-snapshot.md)
- [Two flooding liars on a busy machine have honest leaders deposed (K63)](stops/K63-two-flooding-liars-depose-leaders.md)
- [One stalled shard holds up every replacement (K67)](stops/K67-one-stalled-shard-holds-up-all-seats.md)
- [A standby never gives up black-holed links to governance (ledgers-1)](stops/ledgers-1-a-standby-keeps-lost-links.md)
- [A step's balances, authorizations and fingerprints go in one block (moves-x1)](stops/moves-x1-a-steps-balances-go-in-one-block.md)
- [A payer that is held back stays `busy` while the receiver is stalled (moves-x2)](stops/moves-x2-a-payer-waits-for-a-stalled-receiver.md)
- [`cancel-moves` does not call off the rest of a step that was cut short (moves-x3)](stops/moves-x3-the-rest-of-a-cut-step.md)
- [An overload of over 10 s changes honest leaders (N4)](stops/N4-a-long-overload-changes-leaders.md)
- [A crawling disk beside dead validators, and a leader that hangs after slow syncs (tunnels-2, tunnels-6)](stops/tunnels-2-a-crawling-disk-beside-the-dead.md)
- [Fares that are kept after an outage have honest leaders deposed (stops-x40)](stops/stops-x40-growth-after-an-outage.md)
- [Leaders pile up on a few servers (K48)](stops/K48-leaders-pile-up.md)
- [A standby asks only the one peer that is silent](stops/a-standby-asks-only-a-silent-peer.md)
- [An idle leader outwaits its followers](stops/an-idle-leader-outwaits-its-followers.md)
- [One slow sync lengthens the wait for a paused leader (K59)](stops/K59-a-slow-sync-lengthens-the-timeout.md)
- [Copies of credits choke a slow link between two shards (vaults-2)](stops/vaults-2-copies-of-credits-choke-a-slow-link.md)
- [A starved leader that is kept turns fares away (stops-x41)](stops/stops-x41-a-starved-leader-that-is-kept.md)
- [Two seats that returned cost a shard its leader (stops-x42)](stops/stops-x42-two-seats-that-return.md)
- [Gateways took a short stall for a surge (stops-x43)](stops/stops-x43-a-short-stall-looked-like-a-surge.md)
- [Liars that kept a view's start cost a second change of view (stops-x44)](stops/stops-x44-a-views-start-is-asked-of-liars.md)
- [Direct ballots filled the validators' links (U22)](stops/U22-ballots-fill-the-links.md)
- [A flood beside a lying leader cost riders their fares (U25)](stops/U25-a-flood-beside-a-liar.md)
- [Three figures were worse than `054f3004`'s (U41)](stops/U41-worse-than-the-release-before.md)
- [Two mute liars and one slow disk stopped a shard (f8-liars-1)](stops/f8-liars-1-two-mute-liars-and-a-slow-disk.md)
- [A disk at 650 ms stopped a shard, and one at 900 did not (f8-liars-2)](stops/f8-liars-2-a-disk-just-too-quick-to-crawl.md)
- [Clocks within 5 s turned slow disks into a stop of 32 to 47 s (f8-liars-4)](stops/f8-liars-4-clocks-apart-and-slow-disks.md)
- [A full backlog to one shard turned away fares between healthy ones (f8-limits-1)](stops/f8-limits-1-a-full-backlog-turned-away-other-fares.md)
- [Fares of empty accounts got funded riders turned away (f8-limits-2)](stops/f8-limits-2-empty-accounts-turned-away-funded-riders.md)
- [One token's resends got other tokens' new fares turned away (f8-limits-3, f8-gateway-8)](stops/f8-limits-3-resends-turned-away-new-fares.md)
- [Full links send the lead round, and riders wait seconds (stops-x50)](stops/stops-x50-full-links-send-the-lead-round.md)
- [What two tests found in the changes to hedges, refusals and patience (f8-stormers-1 to 5, f8-riders-1 to 5)](stops/f8-stormers-and-riders.md)

## Tables

- [`credential revoke` skipped the rows above a heading (admin-4)](tables/admin-4-revoke-skipped-rows.md)
- [A row that was put out of use was paid (cards-2)](tables/cards-2-a-row-put-out-of-use-was-paid.md)
- [A payout dropped good rows in silence (cards-3)](tables/cards-3-rows-were-dropped-in-silence.md)
- [A typed `1,200` was paid as 1 (cards-6)](tables/cards-6-a-typed-thousands-comma.md)
- [`# old, 7` was taken for a comment (K28)](tables/k28-a-comment-with-an-amount.md)
- [An unknown heading was called a bad address (small-4)](tables/small-4-an-unknown-heading.md)
- [The mended reader took a device with a comma in its name for a title (taps-1)](tables/taps-1-a-name-with-a-comma.md)
- [A row of a French spreadsheet's errors was a comment (taps-3)](tables/taps-3-errors-with-a-space.md)
- [A row without its payee passed for a title](tables/a-row-without-its-payee.md)
- [A heading in a comment had references paid as amounts (turnstiles-9)](tables/turnstiles-9-a-heading-in-a-comment.md)
- [A payout paid `1,200 kr` as 1, and dropped a row of `#VALEUR !` (turnstiles-11, kiosks-4, wages-10)](tables/turnstiles-11-other-units-and-errors.md)
- [A reference such as `101/2027 rent` is refused (signals-2)](tables/signals-2-a-reference-like-a-rate.md)
- [`1,200EUR40H` is paid as 1 (porters-4)](tables/porters-4-a-unit-like-a-serial.md)
- [A device was taken for a title (U11)](tables/U11-a-device-was-taken-for-a-title.md)
- [A column was guessed (f8-rules-8, U2)](tables/f8-rules-8-a-column-was-guessed.md)

## Tests

- [Two tests failed if the machine stood still for seconds (known-12)](tests/known-12-two-tests-and-a-standstill.md)
- [The lab's node did not finish erasing its key (lab-x1)](tests/lab-x1-a-steered-node-and-its-erased-key.md)
- [Two tests replaced a validator before governance had heard that all were up (tests-x1)](tests/tests-x1-a-replacement-just-after-the-start.md)
- [The SDK's test moved a bucket onto a shard that a busy machine had made slow (tests-x2)](tests/tests-x2-a-move-onto-a-shard-that-seems-slow.md)
- [A test's `cp` held the ports of other tests' nodes (tests-x3)](tests/tests-x3-a-child-held-other-tests-ports.md)
- [Two tests asked an archive that had not made its database yet (tests-x4)](tests/tests-x4-an-archive-that-starts-slowly.md)
- [A test of the gate page let the receipt through before it wrote the fare off (tests-x5)](tests/tests-x5-a-receipt-before-the-write-off.md)
- [Six tests had become less strict (tests-x6)](tests/tests-x6-tests-that-had-become-less-strict.md)
- [The kill at a rollover came late when the log's writer changed threads (tests-x7)](tests/tests-x7-writes-counted-by-thread.md)
- [A rush that ended with two absent liars failed for a right refusal (tests-x8)](tests/tests-x8-a-rush-that-ends-with-two-absent-liars.md)
- [A test waited two minutes for an answer that it had (tests-x9)](tests/tests-x9-an-answer-whose-connection-stayed-open.md)
- [`give-back` left out a refund whose receipt came late (tests-x10)](tests/tests-x10-a-refund-that-give-back-did-not-list.md)
- [Two tests of the console failed on a busy machine](tests/tests-x-two-console-tests.md)
- [With a silent follower, a full machine saves fewer syncs and packets than its test asked (timed-1)](tests/timed-1-rounds-that-are-not-chained.md)
- [After a leader falls silent among 16 shards, the slowest credit takes a second (timed-2)](tests/timed-2-credits-after-a-silent-leader.md)
- [On an overloaded machine, those served wait over 200 ms (timed-3)](tests/timed-3-waits-on-an-overloaded-machine.md)
- [Leads that nobody has followed yet](tests/leads.md)
- [A review of the tests and promises that changed since 4eb78bfe](tests/review-of-changed-tests.md)
- [A second reading of the tests that were replaced for rules 8](tests/replaced-for-rules-8.md)
- [Three runs with moves failed together on a starved machine (tests-x-moves)](tests/tests-x-three-moves-on-a-starved-machine.md)
- [A test flipped a bit in a batch that was not the newest (f8-tests-x1)](tests/f8-tests-x1-a-flipped-batch-that-was-not-the-newest.md)
- [A second reading of the tests that were replaced for rules 9](tests/replaced-for-rules-9.md)
- [The linter crawled the folders of running tests (f8-tests-x2)](tests/f8-tests-x2-the-linter-crawled-the-tests-folders.md)
- [Archive tests failed when they shared a process (f8-archive-x4)](tests/f8-x4-a-child-kept-the-records-lock.md)
- [A second reading of the tests that changed with hedges, refusals, patience and ballots](tests/changed-with-patience-and-hedges.md)
