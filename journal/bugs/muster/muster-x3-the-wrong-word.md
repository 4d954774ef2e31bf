# After a power cut that cost three disks, `status` advised the wrong word (muster-x3)

**How it showed.** In an independent review. Four validators in doubt cannot leave a view, so each waits for the other three.
`status` named those running seats and pointed to `trust-disk`, which could not help, and said nothing of the three lost disks.

**Cause and fix.** It looked for a waiting muster first. Now it looks first for three lost disks that have had no word.

**Tests.** `three_lost_disks_are_named_although_the_other_four_muster`, and
`a_power_cut_with_three_empty_disks_takes_only_the_word_for_those` for the way out.

**Cost.** None.
