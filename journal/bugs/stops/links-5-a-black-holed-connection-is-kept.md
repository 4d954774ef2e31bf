# A connection that a relay black-holes is never given up (links-5)

**Found by** an independent tester of the links, on `4eb78bfe`.

**How it showed.** Three of seven were behind a relay that acknowledged its open connections and passed nothing on. Nothing was final for 90 s, and nobody dialled.

**Cause.** Only the kernel judged a link.

**Fix.** `Links::expect_word`. Whoever sends a heartbeat, a slice, a question for blocks or a client's request calls it. If no byte has come through
eight such seconds, the peer's links are closed. It counts bytes and not frames, so a large frame on a slow link keeps its link. It counts calls and not
time, so a process that was paused does not hang up on everyone.

**Cost.** One look-up in a map for each read of a validator's link, and another and a reading of the clock for each request of a client. Links to a paused validator close after 8 s.

**Test.** `validators_and_clients_give_up_links_that_carry_nothing_and_make_new_ones`.

**Seen to fail** with no link ever closed: its fare timed out.
