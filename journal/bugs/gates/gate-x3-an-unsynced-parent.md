# A new gate's folder was not synced into its parent (gate-x3)

**Found by.** A review.

**How it showed.** By reading: a power cut could take the whole of a new folder, with a fare in it.

**Cause.** Both gates synced their folder, and not the one that names it.

**Fix.** They sync the parent of every folder that they make.

**Cost.** A sync or two at the first start.

**Test.** None in CI, which cuts no power. A trace of both gates' system calls shows the syncs.
