# The lab's node did not finish erasing its key (lab-x1)

**How it showed.** In the story `hail`, seed 9804, a retired standby was killed after it had overwritten its key with zeros, and before it had removed the file.
Every later start ended with "is not a valid key file", and exit code 2.

**Cause.** `ridgeline node` looks for the note `retired` first, and finishes the erasure. The lab's steered node, which that story runs, read the key before it handed over to that code.
`ridgeline node` itself was not affected.

**Fix** (`lab/src/wrapped/mod.rs`). The wrapper leaves it to the node to say whether a key that cannot be read is an error.

**Test.** `a_steered_node_that_was_killed_while_it_erased_its_key_…`, in `lab/tests/runs/lifecycle.rs`.

**Cost.** None.
