# Reading the record back, and filling its holes

**The problem.** Validators drop blocks on an archive's signature. Independent tests got false ones in several ways: a replica that lacked a segment, a bucket that went back, a proxy's page,
and a store that was the record's own folder. The archive believed every answer of its store, and signed for its newest segment.

**The rule.** A file leaves the folder only after the store has given back its bytes. A signature covers only segments that were read back when their wait ended. A hole stops all signatures.

## Filling a hole

| Option | Why, or why not |
|---|---|
| Set the later segments aside, and follow again from the hole | The first plan. It must know beforehand that validators have every later block. If it is wrong, the archive is stuck, and a backup's files no longer fit |
| Keep local copies until they are signed for | Kept, for up to five minutes, since a gap's snapshot cannot be fetched again. It does nothing for a restore, and `--sign-after 86400` would fill the disk |
| **Make only the lost segments again, in place** | Chosen. Nothing is removed, so a hole that was only a slow replica or a false 404 costs nothing |

Each segment names the checksum of the seal before it. That is a CRC-32, so four bytes of payload give a new seal the checksum of the lost one. The format is unchanged, the last release reads such a record,
and the original fits again if it turns up. The payload also marks the segment as mended: a mended file never replaces an original that is whole.
Validators' runs end elsewhere the second time, so a mended segment may reach beyond the hole. Readers already skipped blocks that they had.

A hole that held a gap, or the start of a migrated record, cannot be filled, since no validator has the blocks before it.

## What is read after a start

| Option | Why, or why not |
|---|---|
| Everything since the base | Days for a large record, while validators' disks fill |
| Back to the oldest block that validators keep | A quiet shard's gigabyte reaches back for weeks, and one validator that is down cannot say |
| **From a note in the folder; without one, the newest 1,000 segments** | Chosen. Older segments are looked for by listing, and their content is left to the scrub, whose finds also stop signatures |

**A wrong guess.** A segment that had left the folder was taken to have done its wait. The seeded test showed that after a lost machine it has not: in 4 or more of 40 seeds an archive signed for a file that the store then spoilt.
Nothing is read back now until the process has run for `--sign-after`.

**What is left.** Of nearly 1,000 seeds, none had a false signature, and four met this: a store hides its last segment from a new folder, and shows it once the archive has begun that number anew.
The archive cannot tell that from a second archive on its store, so it stops, and says to delete the folder. The test does that, and in one seed (914) the late file then lay between newer ones.
Signatures stop there until an operator moves it aside, since no file that is whole is ever replaced. CI runs the first 40 seeds.

## A hole that nobody can fill

To sign on past it would lose no further block. But validators would count a record that can rebuild no index as one of their two copies. So signatures stop, and the cost is availability: one lost file of any age
fills validators' disks unless an operator acts. `--accept-gaps` ends that at once, is remembered, and leaves the file's place open.

**An accepted hole is a gap like any other.** At first it only let signatures go on, and an independent test showed an archive that signed for blocks which nothing could execute. Now each shard gives what it still has,
the record gets a snapshot after the hole, and the index passes over the hole to that. An `Entry::Gap` at the record's end would have been less code, but it would cut a gap into an index that is whole, and no file that turned up could close it.

**That was still a set of cases,** and a second test found a shard that was down at the acceptance, and one that had retired. Two rules took their place:

- A shard is signed for only if a snapshot after the last accepted hole has been read back. That is looked at for as long as the hole lasts, and not once.
- A reader passes over holes in one place, and only heights say what is lost. An export passes over all. Its usual check of gaps then decides, by the heights that the record shows.

## A backup over a filled hole

Nothing tells where the lost segments were cut, so an original has other blocks than the mended segment of its number.

| Option | Why, or why not |
|---|---|
| Put the blocks into the last mended segment, and not the first | Right for a backup that ends early, and wrong for a replica that delivers the last file first |
| Give every mended segment all the blocks | It grows with the square of the hole |
| Give mended segments other names | Every reader, listing and deletion would have two names, and the last release could not read the record |
| **Keep a second copy under `files/`, from which a patch takes blocks first** | Chosen. It costs the size of the hole |

## Costs

Two more reads of each segment from the store, at about 235 GB for a billion fares. Up to five minutes of segments on the local disk. A signature comes no later than before.
