# `lose-history` alone did not let a network do with one archive (f8-keepers-7)

**Found by** an independent test of the operator's tools. **The manual was wrong, and is mended.**

**How it showed.** With two archives listed and one running, logs grew after `admin lose-history`, which the manual gave as the one step.

**Cause.** That command lowers the number of archives that must be listed. Validators still wait for each listed one, as its help says.

**Fix.** The manual adds `admin remove-archive`, and the command says so whenever more than one is listed. Validators are unchanged: they cannot tell an archive that will never run from one that is down for an hour, which would get a gap for good.

**Test.** `two_archives::the_last_two_archives_are_not_removed_without_a_word`.
