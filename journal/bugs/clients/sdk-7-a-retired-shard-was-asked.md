# A running client could not look up a retired shard's receipts (sdk-7)

**Who found it.** An independent tester of the SDKs.

**How it showed.** True receipts were `retired-keys` for over a minute.

**Cause.** The client asked the retired shard for its history, by an old directory.

**Fix.** It asks governance first if its word is over 10 s old, and again if the shard fails. Rust and Python always ask governance.

**Cost.** Up to 2 s more for a receipt by old keys while governance is down.

**Test.** The last of `retired.test.ts`.
