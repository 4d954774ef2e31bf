# `up` ignored SIGTERM while it looked up a name (waits-x2)

**How it showed.** A standby was made while the name server hung. SIGTERM stopped the validators, and `up` went on running.

**Cause.** `up` checks a new standby's port first, and that lookup had no limit. Had it ended, `up` would have started the standby after stopping the others, and run for as long as that did.

**Fix.** The check waits 2 s for a name, and otherwise leaves it to the validator. Once `up` is told to stop, it stops watching, and stops whatever it has started meanwhile.

**Test.** `up_ends_on_sigterm_while_it_looks_up_a_new_standbys_name`.

**Cost.** If a name is that slow, a port that is taken shows only when its validator exits.
