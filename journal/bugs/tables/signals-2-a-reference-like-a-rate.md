# A reference such as `101/2027 rent` is refused (signals-2)

**Found by** an independent tester, on real processes. **Fixed.**

**How it shows.** A file with commas has the row `w1,2,101/2027 rent`. `payout` refuses it by its line, even if `fb95a772` has prepared that file and begun to pay it. Nothing wrong is paid.

**Cause.** [The fix for rates](turnstiles-11-other-units-and-errors.md), which kept `1,200/8h` from being paid as 1. Three digits, a slash and a unit after an amount under 1,000 may be the end of that amount.

**Why it stays.** Nothing tells the row from `1,200/4 weeks`, and a refusal is better than a wrong amount. With quotes around the reference, or with semicolons, it is the same payout, and goes on under its plan.

**Test.** The expected failure is `saved_files::a_payout_takes_an_ordinary_reference_that_begins_like_a_rate`.

**Ending.** With a [control total](../../decisions/control-totals.md) the file is paid as it is, and `payout run` needs none, so a payout that has begun goes on. The test is that of [porters-4](porters-4-a-unit-like-a-serial.md).
