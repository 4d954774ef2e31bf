# `lose-history` alone did not let a network do with one archive (f8-keepers-7)

**Found by** an independent test of the operator's tools. **Fixed.**

**How it showed.** With two archives listed and one running, logs grew after `admin lose-history`, which the manual gave as the one step.

**Cause.** That command lowered only the number of archives that must be listed. Validators still waited for each listed one.

**Fix.** At first only the manual changed, since validators cannot tell an archive that will never run from one that is down for an hour. But they can tell one that has never signed.
Under the waiver, an archive of the genesis that has never signed is not awaited once another has.

| Other ways | Why not |
|---|---|
| Under the waiver any one archive is enough | Some give it only to run two on one disk. One that is down would get a gap |
| Do without any that has never signed | One that is added later needs its blocks kept while its record is copied |

**Test.** `two_archives::lose_history_lets_a_network_do_without_an_archive_that_has_never_run_but_not_one_that_is_down`.

**Cost.** Such an archive needs a copy of the other's record if it is started late. So it does under the waiver if it is down while a shard is added and writes more than `retain_bytes`.
