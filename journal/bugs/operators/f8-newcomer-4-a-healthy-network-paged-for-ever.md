# A healthy network paged for ever (f8-newcomer-4)

**Who found it.** An independent pilot from the manual alone.

**How it showed.** With the example's standbys, `ShardHasNoQuorum` fired for a shard with no name. A stalled shard also paged `ShardHasWrongTime`, a dead refund service paged nobody, and a gateway and an archive on one host needed two keys at one path.

**Cause.** The rules were tested on made-up series, and rehearsed on a topology without standbys.

**Fix.** The rule leaves out series with no shard. An old block counts as a wrong time only while blocks follow it. Refund services have a job and two rules. The example's archives have hosts of their own.

**Test.** `deploy/check/rehearse.py` starts the example topology from its own files under a real Prometheus. No alert may be pending while it is well, and each staged fault must raise its own. It lists the alerts that it does not stage.

**Cost.** Wrong clocks that stop a shard page as `ShardStalled` alone, whose runbook now names the clocks.
