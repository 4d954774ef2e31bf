# A seccomp filter aborted a validator (U26)

**Found** by reading, and then shown by an independent test. Under a filter that allows `io_uring_setup` and refuses `io_uring_enter`, a validator aborted at its first append.

**Cause.** Only a ring that could not be made counted as forbidden. A wait that fails must abort, since writes may be under way in borrowed memory.

**Fix.** A new ring is entered once while it is empty. If that fails, the writes go in turn, as they do without a ring.

**Test.** `validators_that_may_make_a_ring_but_not_use_it_write_without_one`, in `lab/tests/runs/machines.rs`.

**Cost.** One system call for each thread that writes the log.
