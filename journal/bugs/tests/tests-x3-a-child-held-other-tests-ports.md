# A test's `cp` held the ports of other tests' nodes (tests-x3)

**How it showed.** An independent review found it by reading. It did not show in 46 plain runs.

**Cause.** The tests of `sockets` run their nodes as threads of one process, and those of bookmarks copied folders with `cp`. Until a child
has begun its program, it holds every socket of its parent. A node that another test stopped and started again in that moment found its
port in use. A validator that runs as a process starts no child.

**Fix.** The folders are copied within the process, with their permissions. No assertion has changed.

**Shown** by putting 30,000 missing folders in front of `PATH`, so that a child takes longer to find `cp`. Before, the suite failed 6 times
in 6 with `PortInUse`. After, it passed 20 of 20.
