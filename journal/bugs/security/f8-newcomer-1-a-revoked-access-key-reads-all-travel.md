# After the runbook for a leaked access key, it still read all travel (f8-newcomer-1)

**Found by** an independent test of the manual.

**How it showed.** Validators refused the revoked key, and an archive still showed it a ride that was made afterwards. The gateways, on their new key, had no history.

**Cause.** The deployed files made a gateway's access key its reader's key too. An archive knew only its `--reader` list, which the runbook did not name.

**Fix.** The deployed files give readers a `reader.key`, and the runbook replaces that too, also at refund services. For networks that were set up by the earlier files, an archive refuses a reader that was an access key and is one no longer, on open links too.
Governance forgets what it revokes, so the archive notes such readers in `archive-readers.json`.

**Tests.** `readers::…`, in the suite `security`.

**Cost.** An archive that listens asks governance every 2 s. It cannot know of a key that was granted after the genesis and revoked before this build first ran, or while it had lost that file. The runbook takes such a key off the list.
