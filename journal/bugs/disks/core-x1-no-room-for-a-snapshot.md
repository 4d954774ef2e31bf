# A disk with no room for a second snapshot keeps its log (core-x1)

**Found by** an independent tester of the core, on disks of 24 MB. By reading, it takes a disk that is too small, and not an outage. **Not changed,** and not run again.

The log goes only up to a saved snapshot. While an archive is behind, every snapshot stays, so its return frees at least one snapshot's room on any disk that ever held two.
A disk that cannot hold two never saves another, warns at each try, and in the end refuses transfers. Nothing is lost, and it goes on once it is given room.
To delete the only snapshot first would leave a crash with no state, and all seven disks fill together. docs/sizing.md now names the least room.
