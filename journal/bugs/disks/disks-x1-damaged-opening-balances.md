# A damaged file of opening balances kept a validator from starting (disks-x1)

**How it showed.** One flipped bit in the file, and a restart before the validator's first snapshot or with a damaged one: every start
ended with "is not a valid opening", though its peers had the state.

**Cause.** Any error in that file ended the start.

**Fix.** A validator whose log shows that it has run passes the file over with a warning, and fetches the state, as after a damaged snapshot.
It keeps its vote. At a first start, or if the file is missing or forbidden, it is more likely a slip, and the error stays.

**Test.** `a_validator_that_has_run_passes_over_a_damaged_file_of_opening_balances`, in `node/tests/sockets/restarts.rs`.

**Cost.** If all seven share one damaged file and have no snapshot, they run without state, and only their logs say why. A good file and a restart mend that.
