# Behind PgBouncer, a gateway believed a half-restored database (tills-9)

**Found by** an independent tester of the clients. A paid fare was "never executed". The partitions were checked once for each connection, and one to a pooler outlasts the database.
The fix, its cost and its test are with [deps-5](deps-5-a-half-restored-partition.md).
