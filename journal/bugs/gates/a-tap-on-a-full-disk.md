# A tap on a full disk ended both example gates

**Found by.** An independent tester of the gates (the second turnstiles-5), on real processes.

**How it showed.** A rider's fare could not be saved, and the gate exited. The next rider, who had paid already, stayed out until a restart.

**Cause.** Both examples let an error of `tap` end the program. [An earlier fix](kiosks-11-a-till-on-a-full-disk.md) had mended only the loop beside the taps.

**Fix.** They log the error, and unless the barrier has opened, give the advice of a gate that is out of service (rule 7). That costs nothing.

A second tester then put the log on that disk too (booths-1). Both examples died of writing to it, and the Rust one could lose just its loop beside the taps, in silence. They now ignore a log that cannot be written.

That tester also found that the first fix went too far: with a read-only folder, one owed ride opened the barrier at every tap (booths-6). An error after the barrier has opened ends the examples again, as
"a ride that cannot be struck off stops the gate" shows. So such a folder gives that ride once more at each restart.

**Test.** "a fare that the disk has no room for keeps no paid rider out", in `cases.json`.
