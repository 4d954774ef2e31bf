# Deleting a retired validator's folder stopped both archives from signing (cellars-2)

**How it showed.** An independent tester of the fix of K11 replaced a validator under `up`, and deleted its folder as advised.

**Cause.** Archives on the validators' own disk are excused from lying apart. They looked that disk up every second, by one validator's folder.

**Fix.** They look it up once, at their start.

**Cost.** None.

**Test.** `archives_beside_the_validators_go_on_signing_when_one_validators_folder_is_deleted`, which failed before.
