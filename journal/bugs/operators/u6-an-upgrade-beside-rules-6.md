# `admin upgrade` did not notice validators that knew only rules 6 (U6)

**Found by** [a review](../tests/review-of-changed-tests.md) of the promises, against P209.

**How it showed.** Three of a shard's validators ran `58c35c7f`. `admin upgrade` switched to rules 7 without a warning, and that shard stopped.

**Cause.** The command judged a build by its link version, and rules 7 came without a new one.

**Fix.** It now asks for the rules themselves, by a new word in the hello. A build answers with the newest that it knows, and closes the link. That needs no access key, and works for standbys.
An older build answers that the hello does not fit, and is taken to know the rules of its link version's number.

**Not chosen.** Link version 7: `4eb78bfe` lets in only diallers of versions 5 and 6, so every link to it would need a second try. The build id in a status: it says that two builds differ, and not which is older.

**Cost.** One more word on the wire, which only this command sends. `fb95a772` knows rules 7 but not the question, so it too must be rolled first.

**Tests.** `an_upgrade_is_refused_beside_a_build_that_speaks_our_link_version_and_knows_only_rules_6`, in `processes/versions.rs`, and `a_build_says_which_rules_it_knows_…` in `net`.
