# The switches that are off by default

Beside each, the code says what it gains, why it is off and when to turn it on. This page lists them, and is the entry for the three that had none.

| Where | Switches |
|---|---|
| `node.toml` | `shortest_block_interval_ms`, `catch_up_gently`, `ignored_archives`, `lose_history`, `short_muster`, `verify_threads` |
| a client's options | `verify_each`, `unnoticed_wait`, `sheds_load`, `trust_genesis`; in TypeScript, `trustGenesis` and `staysConnected` |
| `gateway` | `--share-port`, `--plain-http`, `--riders` |
| `archive`; `init` | `--accept-gaps`, `--delete-after`; `--lose-history` |
| Cargo's features | `console`, and the Python SDK's `extension` |

Left out are the options that say what one command or question is to do, such as `--dry-run`, `--json` or a feed's `accept_gaps`; those that name a file or an address; the lab's; and the features for tests and fuzzing.

- **`trust_genesis`** saves a client's first round trips, and lets it begin while governance is down. But a client that has not heard governance takes the genesis's keys for the present ones, and five that have left could sign it a receipt.
- **`--share-port`** lets several gateways hold one address's gates, each within its own limit on open files. Without it, a gateway that is started twice by mistake fails, where it would otherwise take a share of the gates.
  Each then [fills one core](gateway-threads.md).
- **`archive --accept-gaps`** lets an archive go on when no validator has its next blocks. What it skips is then [answered as `gap`](../measurements/history-under-faults.md), so an operator should first look for another archive or a backup.

None of the three was timed. The lab's `--set` does not know `catch_up_gently`, `lose_history` or `short_muster`, since a `node.toml` leaves them out while they are off.
