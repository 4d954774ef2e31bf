# A liar that answered only some got all honest seats blamed (muster-x6)

**How it showed.** In an independent review of [muster-x4](muster-x4-a-liar-gets-honest-seats-blamed.md). After a power cut, one liar answered the
musters of four validators, and not those of the other two. Each of the four named all five of its honest peers. Only two named the liar.
So by the rule of three, `status` would name the six honest seats, and not the one to replace. No safety was at stake.

**Cause.** Only a validator that has its fence suspects, and four are too few to leave a view. Those four blamed every peer that was still
in that view, although they were in it themselves. The liar claimed to have left it.

**Fix.** A validator that cannot leave its fence names its own seat, and of the others only those that are silent or keep restarting. `status` counts
nobody's word about itself. What a muster really waits for is unchanged.

**Tests.** `a_liar_that_answers_only_some_gets_no_honest_seat_named`, in the sieges `musters`. `a_power_cut_with_three_empty_disks_takes_only_the_word_for_those`
expected three working seats to be named, and now expects only the validator's own.

**Cost.** A liar that answers everybody and only withholds its `Suspect` is named by nobody. Nor was it told from the honest before.
