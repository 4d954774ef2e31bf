# `pay`, killed near its end and run again, paid twice (promises-10)

**How it showed.** 50 of 50 orders were paid twice when the kill came just after the saved transfer was removed.

**Cause.** The command forgot the transfer before it exited. Forgetting later only narrows that window.

**Fix.** A paid transfer with a reference is never forgotten: it moves to `paid/`, under its order's name, in one step. Within its grace the same order
resends it, warns, and ends with its receipt. Later the order is refused, since exit code 0 would pass an old payment off as next month's.
An order without a reference cannot be told from a second payment, and [cli.md](../docs/cli.md#paying) says so.

An independent review found two more ways. A kill just after `--save-transfer` wrote its copy left a transfer that could be resent, and that the folder
did not know; the copy is now written last. And a damaged file in `unsettled/` was taken for one that a crash had cut short, so its order was paid again.
Files now get there by a rename, and a damaged one stops every new payment from that folder until someone deletes it.

**Tests.** The first two and the last two of `crates/cli/tests/processes/paying_once.rs`.

**Cost.** A small file and two syncs for each paid order with a reference. Whoever uses one reference for many equal payments needs `--allow-duplicate`.

**Still open.** An order without a reference, killed after its last step and run again, is paid twice: 500 is debited for 250.
`an_order_without_a_reference_whose_answer_is_lost_is_paid_once`, in the same file, is an expected failure. It discards the first run's answer
instead of killing it, which leaves the same folder. No fix was tried, since the second run looks exactly like a second purchase.
