# Old disks spent the same money twice (agreement-1, promises-1, disks-10)

**How it showed.** Nobody lied. Two validators missed a fare, three came back on copies of their folders, and the other two
were paused. A wallet of 10,000 then held verified receipts for 6,000 and 7,000. Two liars and one old disk did the same.

**Cause.** The roll call (R1) asks peers what they have seen *us* sign, and ends at four answers, so old disks vouch for each
other. Hearing all six is not enough: ballots go to the leader alone, and a forgotten one can complete a certificate later.

**Fix.** R5 and R6 in [protocol.md](../../../docs/protocol.md#restart-rules). A bookmark in memory exposes any number of old folders
within one boot. Without it, a validator signs nothing until it has rejoined, or has taken over what all six peers have signed.

An independent review found five holes in the first draft, and the simulator a sixth. Each has a test.

| Hole | Mend |
|---|---|
| muster-1: answers of different moments added up to a fork | an answer names its process, and a new one starts the muster again |
| muster-2: a snapshot from two epochs on ended the doubt | after a hidden end, the doubt holds in any later epoch |
| muster-3: a stale bookmark condemned the newest disk, or vouched for a folder left behind | only a disk that is behind is lost. A move must delete its bookmark, or the validator counts as a liar. That half is open, since one host cannot know what a key has signed on another: `a_bookmark_that_a_move_left_behind_…` is an expected failure |
| muster-4: an upgrade read every log as damaged | the format's version is 2 |
| muster-5: anybody could plant a link or junk | a private folder, no links, and a checksum |
| with three disks lost, restarted peers never got four answers to their roll calls | a lost disk that its operator has spoken for answers them |

A muster adds no fork where there was none: it ends only after the roll call has heard every peer that is not recovering, and an
intact disk gives up no vote or lock in it that a final block could need.

**Tests.** The sieges `old_disks` and `musters`; the node's `bookmarks`; the processes `reboots`; and the simulator with
`--disks many-old`. The siege `adoptions` tries every set of answers for one epoch, two views and five blocks. The simulator checks that
no `Suspect` or answer leaves before its view is synced. [A solver
proves](../../../model/README.md#the-muster) the fence and the adoption within one epoch, without bounds, and fails on each of 16 weakenings. It found no fault in the rule.

**Cost.**

- After a reboot, a shard without five working validators needs all seven, or `ridgeline trust-disk`. A host that does not return
  from a general power cut stops every shard that it sat in. A standby that has ever rebooted is in doubt. A replacement clears it ([stops-x1](../stops/stops-x1-a-newcomer-in-doubt.md)),
  and so does governance's word that it has no shard yet ([stops-x2](../stops/stops-x2-founders-in-doubt.md)).
- A reboot counts as a rejoin, even after a muster ([muster-x30](../muster/muster-x30-a-muster-of-the-old-keys.md)), and ends an epoch. Kills and restarts of processes cost nothing new.
- Two writes to memory for each sync, and at most one sync before a view's first `Suspect`. That was not measured at rush hour.
- Two messages, a record of the log, three fields of the voting state, a standing, and a field of the status.

## What no rule can do

This is about a shard that hears only its own seven. [Asking outsiders](../../decisions/floors.md) saves whatever they have seen.

Suppose that a shard resumes by itself after all its machines reboot, while *d* validators stay away. With *f* liars and *k* old
disks, a final fare can be lost once *f + k + d* ≥ 5. Compare two runs.

- In A, those five finalize a fare while the other two are cut off. All reboot. The *k* come back on copies from before the
  fare, the liars behave as if they had too, and the messages of the *d* are delayed.
- In B, all are honest, the fare was never sent, and the shard was cut apart meanwhile. All reboot on intact disks, and the *d* are dead.

Every validator that is heard has the same disk, and gets the same messages, in both. In B the shard must pay the wallet's next
fare. So it does in A, and the money is spent twice. The old rule had *d* = 2, and survived *f + k* ≤ 2. This one has *d* = 0, and
survives 4. Both ends are expected failures: `two_liars_and_three_old_disks_after_a_reboot_fork_nothing` and
`six_that_return_from_a_power_cut_go_on_unaided`.

**The end of a log (disks-10).** A damaged last batch and a torn one can be the same bytes. Within one boot the bookmark tells
them apart, and after a reboot [the end mark](../disks/disks-10-the-end-of-the-log.md) does. Such a disk is then known to be lost. It counts in *k* only if it has
lost its newest mark too, or if an operator says `muster` for it.
