# A validator that knows nobody who is left needs contacts (rescue-x1)

**Open: there was no time.** A validator is down while every validator and standby that it knows is replaced. It has nobody to
ask. Governance knows its address, but it lets no stranger connect (N1). The file `contacts` gets it out, and a test shows that.

**A fix** would let a stranger hand over one bulletin, which proves itself from the genesis. That opens the port to work for
anyone, and needs limits of its own.

**Test.** `a_lone_shard_finds_a_governance_of_strangers_by_itself` is expected to fail.
