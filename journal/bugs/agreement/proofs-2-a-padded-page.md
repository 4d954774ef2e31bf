# A padded page of successions filled an honest leader's block (proofs-2)

**How it showed.** A liar padded a page with 2 MB of any bytes, as a succession that the receiver knew already.

**Cause.** The leader put the page in its block as it came.

**Fix.** The leader cuts off what its draft has already.

**Test.** `a_page_padded_with_an_old_succession_does_not_fill_a_block`.

**Cost.** See [the page of the rule that it shares](proofs-1-old-news-fills-blocks.md).
