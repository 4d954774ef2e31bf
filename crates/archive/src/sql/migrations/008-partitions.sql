DROP TABLE IF EXISTS partitions;
DROP TABLE IF EXISTS partition_shards;
DROP TABLE IF EXISTS catalog;

-- New rows of `transfers`, `ids`, `blocks`, `movements` and `streams` belong to the newest of these. In PostgreSQL, partition 0 is
-- those tables themselves, and partition 1 is `transfers_1` and so on, which inherit from them.
CREATE TABLE partitions (
    number BIGINT NOT NULL PRIMARY KEY,
    opened_at BIGINT NOT NULL       -- by the archive's clock. Zero until that has seen it
);

INSERT INTO partitions VALUES (0, 0);

-- How far each shard has got in each partition.
CREATE TABLE partition_shards (
    number BIGINT NOT NULL,
    shard BIGINT NOT NULL,
    height BIGINT NOT NULL,
    counts BYTEA NOT NULL,          -- as in `shards`
    transfers BIGINT NOT NULL,      -- how many it has there
    PRIMARY KEY (number, shard)
);

INSERT INTO partition_shards
SELECT 0, shard, height, counts, (SELECT count(*) FROM transfers WHERE transfers.shard = shards.shard) FROM shards;

-- Readers remember where the rows are until this changes.
CREATE TABLE catalog (
    version BIGINT NOT NULL
);

INSERT INTO catalog VALUES (0);
