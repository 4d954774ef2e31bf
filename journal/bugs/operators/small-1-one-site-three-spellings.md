# One site in three spellings was three sites (small-1)

**How it showed.** An independent tester of the operator's tools found it. `north`, `North` and `NORTH` had three seats of a shard, and nothing said so.

**Cause.** Names were compared as bytes.

**Fix.** `governance::is_same_site` ignores case and outer spaces, for `status`, the metric, and under rules 6 the choice of standbys. It folds only Latin, Greek and Cyrillic letters, whose tables do not change, since builds must agree.

**Cost.** None.

**Test.** `a_site_is_one_however_its_name_is_capitalized` in `crates/governance/tests/governance/placing.rs`.
