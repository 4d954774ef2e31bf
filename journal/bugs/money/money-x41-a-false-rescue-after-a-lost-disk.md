# A validator that had lost its disk took a false rescue by keys that it knew to have left (money-x41)

**How it showed.** In an independent review. Three keys leave governance, and a validator of A hears of it. It loses its disk, and keeps `acquaintances.json`. Those keys and two liars sign the warrant of a rescue that gives A to the thief.
A liar of A offers a snapshot from after that rescue, before governance answers. The validator took it, and so was a third fault.

**Cause.** The remembered keys of governance were applied to bulletins ([money-x22](money-x22-a-restart-forgot-governances-keys.md)). The warrants in a snapshot were judged by the directory alone, which was that of the genesis.

**Fix** (M5, `validator/oversight/bulletins.rs`). A charter that is later than the remembered directory must be warranted by that directory's governance, or by its successors. An earlier one must lead to the shard's remembered keys, as before.

**Test.** `nor_does_a_validator_take_it_that_has_lost_its_disk`, in `client/tests/governed/stolen_keys.rs`. It also has the validator take a true snapshot without governance, after a true rescue by the same old keys.

**Cost.** None that we know of.
