-- Two tables that only make answers faster. If an older dump was restored beside them, they are out of date.
DROP TABLE IF EXISTS timeline;
DROP TABLE IF EXISTS busy_accounts;

-- Where to start looking for a date. Both columns ascend within a shard, even if its clocks have gone back.
CREATE TABLE timeline (
    shard BIGINT NOT NULL,
    second BIGINT NOT NULL,         -- since 1970
    height BIGINT NOT NULL,         -- of the last block with a movement that is dated in this second, or before it
    PRIMARY KEY (shard, second)
) /* clustered */;

INSERT INTO timeline
SELECT shard, second, height FROM (
    SELECT shard, second, height, max(height) OVER (PARTITION BY shard ORDER BY second) AS highest
    FROM (SELECT shard, time / 1000000 AS second, max(height) AS height FROM movements GROUP BY 1, 2) AS seconds
) AS steps WHERE height = highest;

-- The balances of a shard's busiest accounts in the writer's own state, as of its last write.
CREATE TABLE busy_accounts (
    shard BIGINT NOT NULL PRIMARY KEY,
    height BIGINT NOT NULL,
    balances BYTEA NOT NULL         -- encoded: addresses and amounts
);
