-- P8: an operation has a row in `transfers` and `ids` for each of its settlements. So a paid debit's legs are plain transfers there.
-- In every table, the `entry` of its leg N is 2^32 * N higher than its place in the block. One that moved no money has the amount 0.
ALTER TABLE transfers ADD COLUMN operation BYTEA;           -- encoded, with the authorizations as it left them
-- Of the first row of an operation that used or closed an authorization:
ALTER TABLE transfers ADD COLUMN authorization_id BYTEA;
ALTER TABLE transfers ADD COLUMN generation BIGINT;         -- of the account's bucket

CREATE INDEX transfers_by_authorization ON transfers (authorization_id, generation, height, entry)
    WHERE generation IS NOT NULL;

DROP TABLE IF EXISTS holds;
DROP TABLE IF EXISTS closed_holds;

-- Every open hold, and some that are closed.
CREATE TABLE holds (
    until BIGINT NOT NULL,
    tag BIGINT NOT NULL,            -- the first 63 bits of its id, for cursors
    id BYTEA NOT NULL,
    shard BIGINT NOT NULL,
    account BYTEA NOT NULL,
    PRIMARY KEY (until, tag, id, shard)
) /* clustered */ /* may be emptied */;

-- Those that are yet to be taken out of `holds`.
CREATE TABLE closed_holds (
    shard BIGINT NOT NULL,
    height BIGINT NOT NULL,
    time BIGINT NOT NULL,
    until BIGINT NOT NULL,
    tag BIGINT NOT NULL,
    id BYTEA NOT NULL,
    PRIMARY KEY (shard, height, id)
) /* clustered */ /* may be emptied */;
