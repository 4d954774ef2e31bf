# A rush that ended with two absent liars failed for a right refusal (tests-x8)

**Found by** a campaign of new seeds. Seed 251000321 said that no validator could be replaced. It fails on `fb95a772` too.

**Cause.** As a rush ends, the simulator asks governance to plan the replacement of an honest validator, to show that the standbys' reports got through.
Here both liars of that shard had put themselves in doubt by needless rejoins (R10), so two seats were absent. Governance then rightly refuses to take out a third. The check was wrong.

**Fix.** That one refusal passes only if the shard has two liars, and governance would replace each of them and nobody else. So it must still have heard a standby, and an honest validator that counts as absent still fails the seed.

**Test.** `liars_that_are_absent_as_a_rush_ends_are_the_first_to_be_replaced` plays that seed.
