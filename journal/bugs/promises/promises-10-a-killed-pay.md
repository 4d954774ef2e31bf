# `pay`, killed near its end and run again, paid twice (promises-10)

**How it showed.** 50 of 50 orders were paid twice when the kill came just after the saved transfer was removed.

**Cause.** The command forgot the transfer before it exited. Forgetting later only narrows that window.

**Fix.** A paid transfer is never forgotten: it moves to `paid/`, under its order's name, in one step. Within its grace the same order,
if it has a reference, resends it, warns, and ends with its receipt. Later the order is refused, since exit code 0 would pass an old payment off as next month's.

An independent review found two more ways. A kill just after `--save-transfer` wrote its copy left a transfer that could be resent, and that the folder
did not know; the copy is now written last. And a damaged file in `unsettled/` was taken for one that a crash had cut short, so its order was paid again.
Files now get there by a rename, and a damaged one stops every new payment from that folder until someone deletes it.

**Tests.** The first two and the last two of `crates/cli/tests/processes/paying_once.rs`.

**Cost.** A small file and two syncs for each paid order. Whoever makes many equal payments needs a reference for each, or `--allow-duplicate`.

**Orders without a reference** were at first still forgotten, so one that was killed after its last step and run again was paid twice: 500 for 250.
That kill leaves the same folder as a run that ends, so the second run cannot be told from a second purchase. To pay is wrong for the one, and to say
`paid` is wrong for the other. So it does neither. It exits with 1, sends nothing, and prints both ways on: the command that gets the first receipt,
and `--reference` or `--allow-duplicate` for a second payment. There is no time limit, since a rerun may come at any time.
`an_order_without_a_reference_whose_answer_is_lost_is_paid_once` failed before, and passes.

**That is a change of interface.** A script that repeats an order without a reference now gets exit code 1 the second time. Two tests in `commands.rs`
did that: one now gives a reference, and one expects the refusal. `--allow-duplicate` pays on every run, as it says.
