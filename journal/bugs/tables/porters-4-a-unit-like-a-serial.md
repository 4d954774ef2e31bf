# `1,200EUR40H` is paid as 1 (porters-4)

**Found by** an independent tester, with `payout prepare --dry-run`. **Fixed.** `fb95a772` refused it.

**How it shows.** In a file with commas, an unquoted `1,200EUR40H`, `1,200CAD2027` or `2,500X3DAYS` is read as an amount of 1 or 2 and a reference, even in a row that is longer than another. The payee is underpaid.

**Cause.** [The fix for ids](turnstiles-11-other-units-and-errors.md) takes a word of eight or more capitals and digits for a serial, such as `123KX9ZQ`, if a digit follows a letter. A serial is never doubted.

**Not tried.** To doubt a serial too in a row that is longer than another.

**Test.** The expected failure is `saved_files::a_payout_refuses_thousands_with_a_unit_that_looks_like_a_serial`.

**Ending.** No reader can know what was meant, so such a file needs a [control total](../../decisions/control-totals.md). The test is now `saved_files::an_ambiguous_payout_is_paid_only_with_the_total_of_its_senders_books`.
