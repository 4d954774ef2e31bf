# A standby forgot at each start that keys had left governance (money-x22)

**How it showed.** Three keys leave governance, and a spare standby hears of it. It restarts. Those keys and two liars show it a directory in which it is dismissed, and it erases its key.

**Cause.** A spare has no log, so it judged bulletins by the genesis. It used `acquaintances.json` only to know whom to ask.

**Fix** (G3, `validator/oversight/bulletins.rs`). That file begins with governance's seven. While it is newer than a validator's log, a bulletin of governance must be signed by those keys,
or by later ones that follow from them. That holds on an empty disk too.

A wrong key in that file would now make a spare refuse every true bulletin. So the file has a checksum, and one that fails it counts as missing.

**Tests.** `a_file_with_one_wrong_bit_names_nobody` in `node/src/acquaintances.rs`, and `old_keys_of_governance_prove_no_directory_to_a_standby_that_has_restarted` in `client/tests/governed/stolen_keys.rs`.

**Cost.** A node that was misled at its very first start ([money-x26](money-x26-a-node-that-knows-only-the-genesis.md)) now stays deaf after a restart, until that file is deleted.
