# Books from a backup let a rider pass the cap, and operators earned nothing (U9)

**Found by** the first trial of the example scheme.

**Cause.** The cap and the operators' shares came from `scheme.db` alone, and nothing compared that with the ledger.

**Fix.** `settle` reads the clearing account's history anyway. It now proves each fare that the books lack by its receipt, names it, and counts it toward the cap. Repeating the ride's taps enters it, and pays nothing again.

**Test.** The scheme's `test_fares_that_restored_books_lack_count_toward_the_cap_and_can_be_entered_again`.

**Still open.** Between the restore and the next `settle`, a rider can pass the cap. Asking the archive at each exit would close that, but no ride could then end while the archive is away.
The ledger does not know a ride's route, so its operator earns it only once the taps are repeated. Putting the route in the reference would change the terms of keys that are in use, and the name that programs search by.
