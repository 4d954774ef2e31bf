# A newcomer to governance refused the only bulletin there was (muster-x22)

**Open.**

**How it showed.** In an independent review, with no liar. Governance seated a newcomer. Only that one and three others saw the new
epoch's first block become final, and those four then lost their disks. The newcomer came back as a standby and stayed one. The muster needed it, so governance stood still for good.

**Cause.** Its `acquaintances.json` listed the new keys, so it took no bulletin by earlier ones (M5). The three intact disks had no final block by the new keys.

**A fix was built and undone.** It took the last block of an earlier epoch once three of the governance that it remembers had each shown that same block. The newcomer then rejoined.
But to forge a bulletin for a validator that remembers governance's keys takes five of those. With the fix three did, beside five keys of any earlier committee, and two of the three may be liars.
A false bulletin can have a validator erase its key ([money-x26](../money/money-x26-a-node-that-knows-only-the-genesis.md)). That is worse than a wait which operators can end, and they must act for four lost disks anyway.

**What to do.** Stop the newcomer, delete its `acquaintances.json`, and start it again. It then knows no more than a new standby, so see that replaced keys are destroyed.

**Tests.** In `client/tests/governed/seats.rs`, `a_newcomer_without_a_disk_finds_a_governance_…` is an expected failure. `that_newcomer_finds_governance_once_…` shows the way out.
