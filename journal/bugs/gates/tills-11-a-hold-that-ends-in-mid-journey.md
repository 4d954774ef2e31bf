# A gate opened on an owed hold that had seconds left (tills-11)

**Found by.** An independent tester of the clients.

**How it showed.** The hold was released during the journey, and its capture was denied.

**Cause.** Any hold that was not yet overdue was good for a ride. As the tester also read, so was a hold on another account of the same key, and an overdue one used up an honour.

**Fix.** A hold is good for ten minutes or half of its time, and only for its own account. A stale one is dropped, and not honoured. The ten minutes are a judgement: time for staff to free a barrier.

**Cost.** A rider who comes back later has two holds until the first is released.

**Test.** `an_owed_hold_opens_nothing_for_another_account_or_once_half_of_its_time_is_over` in `crates/cli/tests/processes/card_gates.rs`; its twin in `sdk/typescript/test/operations.test.ts`.
