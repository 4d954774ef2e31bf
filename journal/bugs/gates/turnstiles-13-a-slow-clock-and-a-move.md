# With a slow clock, the Rust example gate kept moved riders out (turnstiles-13)

**Found by.** An independent tester of the clients.

**How it showed.** Its clock was 12 s slow, and accounts moved. Their riders were charged, and told `unknown` for 90 s. It then honoured their fares, declined ones too. The TypeScript gate was right.

**Cause.** It threw away governance's newer directory for its date, and so believed no receipt of the new owner.

**Fix.** As the TypeScript SDK does, it takes governance's directory of any date if that is no older than its own. Such a word does not count as recent, and cannot be its first. It costs nothing.

**Test.** `a_gate_whose_clock_has_gone_12_seconds_wrong_still_follows_a_move` in `crates/cli/tests/processes/example_gate.rs`.
