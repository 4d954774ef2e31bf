# "Never executed" comes late for a fare that expired in an outage (clocks-x5)

Open. A shard is down for four days. A fare that expired on the third is denied only three days after the shard is back. Until then the archive says `behind`, which is true.
Fares that expire after the outage are [denied promptly again](../money/money-4-an-idle-shard-held-up-denials.md) within half an hour.

**Why no rule removes it.** "Never executed" is true only if the shard refuses that expiry for ever. A shard that is back after four days writes the same log as one whose clocks have jumped
four days ahead. If it closed those days after some shorter while, clocks that were ahead for that while would make it refuse every fare for the rest of the four days, or of a year. So it closes them no faster than time passes.
Any faster rule breaks what [guarantees.md](../../../docs/guarantees.md#wrong-clocks) says of clocks that were ahead: they stop fares for no longer than they were wrong. The delay gives no wrong answer.

The archive once denied such fares by the clock, which could be false. When that was mended, a test's days were made hours (`d9aff14`). Its strict form is back.

**Test,** expected to fail: `transfers_that_expired_in_long_outages_are_denied_soon_after_but_for_one_that_ran_in_a_gap` in `archive/tests/archive/misdated.rs`.

**The argument was checked,** and holds for any rule that reads only the log. A fix must take one of two things. Either a shard whose clocks jump ahead for a moment refuses fares for the length of the jump,
or the operators sign that the outage was real, which is a new command and a new rule. An archive alone can do nothing: until the shard has closed an expiry, the fare can still run.
