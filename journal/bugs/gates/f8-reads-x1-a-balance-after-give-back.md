# A balance just after `give-back` lacked the refund (f8-reads-x1)

**Who found it.** A second reading of the tests, in one run of four.

**Cause.** `give-back` added nothing to its folder's read token.

**Fix.** It adds the receipt of each refund and each release, before it says what it has given back.

**Test.** `paid_back::give_back_takes_the_merchants_new_key_…`.
