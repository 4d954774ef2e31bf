# A store on another disk was open to every user (f8-outside-4)

**Found by** an independent test of what Ridgeline relies on. **Fixed.**

**How it showed.** In a mount point with mode 755, all files had mode 644.

**Cause.** The store's library uses default modes.

**Fix.** The store's three folders get mode 700 at each start, which covers the files that are there, and each new file gets 600.

**Test.** `custody::a_store_is_private_though_its_folder_is_not`.

**Cost.** A backup of such a store must run as its owner.
