# After a recovery, the Rust example gate charged and did not open (gate-3)

**Found by.** An independent tester of the gates.

**How it showed.** Every rider paid, and got `unknown`.

**Cause.** It took the earlier network's `directory` for its own, and so refused the new keys. As the tester also suspected, a trusted gateway of another network could say "never executed".

**Fix.** It ignores a directory of another network, and its look-ups name the fare's network.

**Cost.** None.

**Test.** In `crates/cli/tests/processes/example_gate.rs`, `the_directory_of_the_network_before_a_recovery_is_ignored` and `a_gateway_of_another_network_settles_no_fare`.
The first was seen to fail with the check of the network taken out. The second passes even if look-ups name no network, since [no gateway's 404 is believed any more](K14-never-executed-had-no-proof.md).
