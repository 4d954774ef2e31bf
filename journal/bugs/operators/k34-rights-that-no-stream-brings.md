# A stalled or retired shard kept old roles and operators, and the command said done (K34, K35, tools-8)

**How it showed.** A review listed that `set-roles`, `revoke-access` and `set-operators` ended when governance had decided. An independent tester of the operator's tools showed the other side: a retired shard refused the archives' new access key for good, and the archive advised `--accept-gaps`.

**Cause.** Roles and operators travelled only by governance's stream, which needs a final block, and which ends at a retirement.

**Fix.** Under rules 6 every change of them makes a new directory. A validator that learns of a newer directory from a bulletin asks governance's seven for the rights, and uses what five say alike until its own blocks have caught up. Under all rules, those three commands then ask every seat how much of governance's stream it has applied. They exit with 6 and name each that is silent, behind, or retired and still running. `admin watch --access` asks again. Under rules 4, `set-operators` exits with 6 and says that it takes `admin upgrade`.

**Not chosen.** Roles in the directory: gates verify its bytes. A proof in each bulletin: it would be all of governance's state.

**Limits.** Governance's word is held in memory, so a restart forgets it until governance answers again. That is why the commands count only final blocks. They cannot see standbys, nor a retired validator that is switched off. A shard that retired under rules 5 never asks, so the archive now names the older access key as a remedy.

**Cost.** Two messages, sent only under rules 6. The commands take a second or two longer, and fail while any validator is down.

**Test.** `roles::a_stalled_shard_hears_…`, `two_archives::a_shard_keeps_its_history_…` and `short_musters::a_shard_that_was_down_while_the_operators_changed_…`.
