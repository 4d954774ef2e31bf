# The open bugs

Each list has the worst first. A bug's page says what was tried, or why no fix is known. Each has a test that CI expects to fail, which `git grep '"ID"'` finds.

## Within two faults

[The known issues](../../docs/known-issues.md) say what to do about these.

- [K13](office/K13-a-gateway-hides-a-refund.md): a fare that was paid back by hand is refunded again, by a lying archive or with none. A fix for the second is proposed.
- [keys-2](clients/keys-2-an-older-command-with-a-stale-archive.md): the command of `054f3004` pays again what only a migrated archive knows. Six attempts failed, and a seventh is proposed.
- [f8-porters-3](clients/f8-porters-3-an-older-ride-is-paid-again.md): a ride that `32b0f75c` captured is paid again with no archive. The fix is partial.
- [f8-rules-x1](keys/f8-rules-x1-a-hold-that-was-made-early.md): a keyed hold repeats one that the rider made early.
- [K32](security/f8-k32-an-old-list-is-believed-for-ever.md): a new gateway believes an old file of tokens, or a list that has not expired. The fix is partial.
- [U6](archive/U6-rows-that-change-under-a-good-checksum.md): an index can lose a row under a good checksum. No fix has been built.
- [U9](office/U9-restored-books-lack-rides.md): the scheme's restored books let a rider pass the cap. The fix is partial.
- [f8-stiles-2](python/f8-stiles-2-a-false-token-is-handed-on.md): the command's token file keeps a gateway's false height. The SDKs are mended.
- [f8-migration-x1](archive/f8-migration-x1-migrated-history-outlasts-the-limit.md): migrated history outlasts `--delete-after`.
- [stops-x50](stops/stops-x50-full-links-send-the-lead-round.md): leaders that fill their links are changed. A fix failed.
- [U61](leaders/U61-leaders-change-over-and-over.md): a move over thin links changes leaders. A fix failed.
- [N4](stops/N4-a-long-overload-changes-leaders.md): a long overload changes honest leaders. A fix failed, or is partial.
- [stops-x40](stops/stops-x40-growth-after-an-outage.md): honest leaders are changed after an outage. No fix is known.
- [K52](stops/K52-snapshots-on-a-shared-disk.md): snapshots on a shared disk slow votes. A fix failed, or is partial.
- [rescue-x1](rescue/rescue-x1-only-strangers-are-left.md): a validator knows nobody who is left. A fix failed, or is partial.
- [archive-x32](archive/archive-x32-a-slow-liars-snapshot.md): a slow liar holds up an archive that accepts a gap. No fix is known.
- [archive-x28](archive/archive-x28-a-retired-shards-busy-validators.md): so do three keys of a retired shard. No fix is known.

## Limits of safety

[The guarantees](../../docs/guarantees.md#limits-of-safety) state these.

- [agreement-1](agreement/agreement-1-old-disks.md): five old disks lose the last fares; and a rebooted shard waits for all seven. No fix is known.
- [disks-10](disks/disks-10-the-end-of-the-log.md): a log loses its last batch and its end mark.
- [muster-3](muster/muster-3-a-bookmark-left-behind.md): validators fall back to folders that a move left behind.
- [K10](export/K10-a-closed-card.md): after a recovery, a card is open again, or a hold is captured again.
- [clients-12](clients/clients-12-three-keys-forge-a-receipt.md): three old keys forge a receipt.
- [clients-14](clients/clients-14-offline-verify-and-old-keys.md): an offline verifier believes old keys.
- [clients-17](clients/clients-17-a-new-client-and-old-keys.md): so does a client without a recent checkpoint.
- [money-x26](money/money-x26-a-node-that-knows-only-the-genesis.md): so does a new standby, archive or audit.
- [money-x24](money/money-x24-catching-up-by-old-keys.md): so does a validator that has missed the change.
- [money-x32](money/money-x32-an-emptied-validator-attests-a-false-branch.md): a validator that has lost its disk attests a false branch.
- [money-9](money/money-9-money-from-old-keys.md): old keys give false credits to a shard that was left out.
- [stops-x4](stops/stops-x4-votes-without-a-quorum.md): such a shard that voted without a quorum notices no standstill.
- [clocks-x1](clocks/clocks-x1-expired-and-run-once.md): what expired in an outage runs once, if clocks go back.
- [clocks-x9](clocks/clocks-x9-keys-lapse-early.md): clocks that are days ahead end idempotency keys early.
- [K30](clocks/K30-a-jump-frees-a-limit.md): each jump of the clocks frees another period's limit.
- [clocks-x3](clocks/clocks-x3-movements-on-another-day.md): a movement is on another day's statement.
- [clocks-x2](clocks/clocks-x2-old-reports.md): governance acts on old health reports.
- [history-x2](history/history-x2-the-last-holder-is-down.md): the last holders of unarchived blocks are lost. No fix is known.
- [history-x6](history/history-x6-a-silent-peer-above-a-gap.md): blocks below a gap are not copied. No fix is known.

## Limits of progress

[The guarantees](../../docs/guarantees.md#limits-of-progress) state these too.

- [promises-11](promises/promises-11-a-stalled-shard-keeps-its-load.md): a shard without a quorum keeps its riders. No fix is known.
- [K67](stops/K67-one-stalled-shard-holds-up-all-seats.md): one stalled shard holds up every replacement. No fix is known.
- [agreement-10](agreement/agreement-10-three-empty-disks.md): three empty disks stop a shard. No fix is known.
- [muster-x31](muster/muster-x31-a-seating-overtakes-the-rejoins.md): a change of seat stops a shard again after a power cut. A fix failed, or is partial.
- [muster-x22](muster/muster-x22-a-newcomer-that-knew-too-much.md): a newcomer to governance stays a standby, if four disks are lost as it is seated. A fix failed, or is partial.
- [money-x63](money/money-x63-credits-wait-while-governance-is-down.md): credits wait while governance is down. A fix failed, or is partial.
- [money-x64](money/money-x64-a-seat-and-a-retirement-wait-for-each-other.md): a seat and a retirement wait for each other. A fix failed, or is partial.
- [meet-x4](money/meet-x4-two-shards-with-three-faults.md): two shards with three faults each wait for each other. No fix has been tried.
- [meet-x7](money/meet-x7-a-preview-after-a-missed-change.md): a shard that has missed two changes of governance's keys holds up its orders. No fix has been tried.
- [clocks-x8](clocks/clocks-x8-answers-that-seem-early.md): wrong clocks in governance keep a dead seat empty. No fix has been tried.
- [clocks-x5](clocks/clocks-x5-denials-after-an-outage.md): "never executed" comes late after an outage. No fix is known.

## Without an id or a test

The other known issues have none. [A second reading](tests/replaced-for-rules-9.md) has a fix to try for K1, K13, K32, keys-2, rescue-x6, U2, U12, U15, U19 and U36. [Another](tests/changed-with-patience-and-hedges.md) lists the tests that got weaker. These entries have their runs:

- [a starved server beside full links, and many hand-backs at once](../measurements/round-the-slow-host.md#what-gave-way);
- [what tests of the changes to hedges, refusals and patience left open](stops/f8-stormers-and-riders.md);
- [the slow restart of a large validator](../measurements/large-shards.md).
