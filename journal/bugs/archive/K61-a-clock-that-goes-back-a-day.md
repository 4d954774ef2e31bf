# An archive whose clock went back by a day stopped (K61)

**Found by** a review. **Fixed** for writing. Validators kept their logs for it meanwhile, and gateways on other machines were `behind`.

**Cause.** It had closed days that lay in its future, and could not tell whether its clock was wrong now, or had been ahead. But a day closes only if the shard's clocks agree, so the shard's next block can tell.

**Fix.** The writer stops only if that block is a day behind the closed days too. A reader has no such block, so one whose own clock is that far behind still refuses, and says why.

**Cost.** None. While the clock is wrong, that process moves nothing to files, and its `/ready` and `/metrics` fail.

**Test.** `an_archive_whose_clock_alone_goes_back_by_days_goes_on_writing`, in `archive/misdated.rs`.
