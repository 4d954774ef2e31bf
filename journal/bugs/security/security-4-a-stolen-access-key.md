# A stolen access key stopped a shard, and its own replacement (security-4)

**How it showed.** Under forgeries on 2,048 connections to each validator, 0 of 160 riders of another key were served. With all places
taken, `admin grant-access` could not connect.

**Cause.** Allowances and turns are by connection, one key could have them all, and `init` and the example topology made one key for
everybody.

**Fix.** A key has at most 64 connections to a validator, and a newcomer replaces its oldest. `init` also makes `operators-access.key`,
which `admin`, `status`, `roll` and `audit` prefer. The example topology, deploying.md and the runbook give operators a key that is on no
gateway. Under the same attack, 106 of 106 riders are served.

**Test.** `access_keys` in `crates/cli/tests/security`. One test follows the runbook under the flood of a thief who keeps dialling,
with a gateway and a listed archive. A gate's `pay` token then finds fares from before, during and after it in the archive, and lists no riders.
Dialling again and again broke this fix: see [security-x1](security-x1-ever-new-connections.md). `floods::access_keys` has the first attacks, which time riders and operators.

**Cost.** One key serves about ten gateways and the archives; with more than 64 connections, honest holders turn each other out. A new file
in the network's folder. A thief can still crowd out holders of the same key until it is revoked. `deploy` does not refuse a topology with
only one access key.
