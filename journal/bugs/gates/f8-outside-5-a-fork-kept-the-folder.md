# A forked process kept a closed gate's folder (f8-outside-5)

**Who found it.** An independent test of the C library.

**Cause.** The lock was released only by closing its file, of which a child of the host had a copy.

**Fix.** A gate unlocks its folder as it closes, unless it is itself a child's copy.

**Test.** `a_copy_of_the_lock_does_not_keep_a_closed_gates_folder`, in the client's `gate/folder.rs`.
