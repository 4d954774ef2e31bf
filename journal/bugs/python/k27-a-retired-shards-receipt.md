# Python failed a retired shard's true receipt (K27)

**How it showed.** The README admitted it, and an independent tester showed it: `look_up` gave `stale` for fares from after a change of seats.

**Cause.** Committees were learned only from the shard itself.

**Fix.** What the shard cannot teach is fetched from the gateway's archive, and verified as a file's introductions are.

**Cost.** None.

**Test.** `test_a_new_client_looks_up_a_fare_of_a_retired_shards_later_committee` in `sdk/python/tests/test_network.py`. It fails with the wheel of `4eb78bfe`.
