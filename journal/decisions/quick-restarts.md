# Restarting with millions of wallets

A start skims its log, loads a large state on several threads, and leaves retained segments unread.

## What is left

A validator that is too far behind for blocks holds two states while it fetches a snapshot. A start reads all the log that an archive still lacks.
