# A rescue that was ordered twice could stand for good (rescue-x4)

**How it showed.** In one of several hundred random rescues of an independent review. A rescue was ordered again just as the first one's
committee made its first blocks final. The second's three newcomers stayed at `catching-up`, and the shard had four who signed.

**Cause.** The newcomers held the second start, so both charters were in force for them. They took runs signed by the committee before
both rescues, or by the last. The blocks that they lacked were certified by the one between.

**Fix.** A run may be signed by the committee of any charter that is in force.

**Test.** `newcomers_take_the_certificates_of_a_rescue_that_a_second_has_overtaken`.

**Cost.** None.
