-- The same tables for SQLite and PostgreSQL. Times are block times, in microseconds since 1970.
-- Amounts are unsigned, so one of 2^63 or more reads as negative here. "Encoded" is the protocol's canonical encoding.

CREATE TABLE archive (
    format BIGINT NOT NULL,
    network BYTEA NOT NULL,
    filled BIGINT NOT NULL          -- in PostgreSQL: a bit for each table that has rows, in this file's order
);

-- How far each shard is written. It changes in the same transaction as the rows that it accounts for.
CREATE TABLE shards (
    shard BIGINT NOT NULL PRIMARY KEY,
    height BIGINT NOT NULL,
    time BIGINT NOT NULL,
    steady_time BIGINT NOT NULL,    -- the same, or its steady clock's (M3) if that is earlier
    passed BIGINT NOT NULL,         -- the highest `steady_time` that our clock bore out; it closes days
    epoch BIGINT NOT NULL,
    directory_version BIGINT NOT NULL,
    counts BYTEA NOT NULL,          -- encoded: how far its streams have come
    flushed BYTEA NOT NULL,         -- encoded: the heights of the last flushes, as its directory lists them
    dependencies BYTEA NOT NULL,    -- encoded: those of its header (Q5)
    closed BYTEA NOT NULL,          -- encoded: its closed expiries (M3)
    is_empty BIGINT NOT NULL,       -- it holds no bucket
    retired BIGINT NOT NULL,        -- and all its blocks that touched money are written, or are in a gap
    is_in_doubt BIGINT NOT NULL,    -- it has retired, and its notice does not prove what is written yet (G2)
    seal BIGINT NOT NULL            -- a checksum of the rest of this row, and of the shard's rows in `gaps` and `marks`
);

-- Every transfer that was executed, at its position in the payer's shard.
CREATE TABLE transfers (
    shard BIGINT NOT NULL,
    height BIGINT NOT NULL,
    entry BIGINT NOT NULL,
    time BIGINT NOT NULL,
    id BYTEA NOT NULL,
    payer BYTEA NOT NULL,
    payee BYTEA NOT NULL,
    amount BIGINT NOT NULL,
    reference BYTEA NOT NULL,
    nonce BYTEA NOT NULL,
    outcome TEXT NOT NULL,          -- paid, declined or expired
    settlement BYTEA NOT NULL,      -- encoded
    PRIMARY KEY (shard, height, entry)
) /* clustered */;
CREATE INDEX transfers_by_id ON transfers (id);
CREATE INDEX transfers_by_reference ON transfers (payee, reference, time, shard, height, entry)
    WHERE length(reference) > 0;

-- The id of every row of `transfers`, once more. A transfer is "not found" only if it is in neither table.
CREATE TABLE ids (
    id BYTEA NOT NULL,
    shard BIGINT NOT NULL,
    height BIGINT NOT NULL,
    entry BIGINT NOT NULL,
    PRIMARY KEY (id, shard, height, entry)
) /* clustered */;

-- What turns a block's transfers into receipts. Only blocks with transfers are here.
CREATE TABLE blocks (
    shard BIGINT NOT NULL,
    height BIGINT NOT NULL,
    anchor BYTEA NOT NULL,          -- encoded
    records BYTEA NOT NULL,         -- encoded: the hashes of its records
    PRIMARY KEY (shard, height)
);

-- Every change of a balance, in the order in which the account's own shard made them.
CREATE TABLE movements (
    account BYTEA NOT NULL,
    time BIGINT NOT NULL,           -- its block's, or the steady clock's (M3) if that is later. It may go back
    generation BIGINT NOT NULL,     -- of the account's bucket
    height BIGINT NOT NULL,
    step BIGINT NOT NULL,
    shard BIGINT NOT NULL,
    is_credit BIGINT NOT NULL,
    amount BIGINT NOT NULL,
    balance BIGINT NOT NULL,        -- after it
    sender BIGINT NOT NULL,         -- the shard that it came from. If that is `shard` itself...
    entry BIGINT,                   -- ...this is its transfer's place in the block...
    position BIGINT,                -- ...and if not, this is its place in the stream
    PRIMARY KEY (account, generation, height, step)
) /* clustered */;

-- A credit does not name its transfer, so the payer's shard says which one is at each place of its streams.
CREATE TABLE streams (
    shard BIGINT NOT NULL,
    receiver BIGINT NOT NULL,
    position BIGINT NOT NULL,
    height BIGINT NOT NULL,
    entry BIGINT NOT NULL,
    PRIMARY KEY (shard, receiver, position)
) /* clustered */;

-- Credits that reached a bucket's old owner, and were sent on.
CREATE TABLE forwards (
    shard BIGINT NOT NULL,
    receiver BIGINT NOT NULL,
    position BIGINT NOT NULL,
    payee BYTEA NOT NULL,
    sender BIGINT NOT NULL,
    sender_position BIGINT NOT NULL,
    PRIMARY KEY (shard, receiver, position)
) /* clustered */;
CREATE INDEX forwards_by_payee ON forwards (payee, shard, receiver, position);

-- A bucket's later owners, each written with the block in which the one before handed it over.
CREATE TABLE owners (
    bucket BIGINT NOT NULL,
    generation BIGINT NOT NULL,
    shard BIGINT NOT NULL,
    steady_time BIGINT NOT NULL,    -- of the one before, as it handed over (M3), unless in our future; at least its `passed`
    PRIMARY KEY (bucket, generation)
) /* clustered */;

-- Where each bucket that has ever moved was at the end of a gap. It says that `gap_shard` is done with the bucket's
-- earlier generations, and nothing about how far any other shard is written. The handovers that `gap_shard` makes
-- before a mark covers the gap are here too, with `steady_time` as in `owners`.
CREATE TABLE owners_after_gaps (
    bucket BIGINT NOT NULL,
    gap_shard BIGINT NOT NULL,
    generation BIGINT NOT NULL,
    shard BIGINT NOT NULL,
    directory_version BIGINT NOT NULL,
    steady_time BIGINT NOT NULL,    -- what `gap_shard` had `passed` before the gap
    PRIMARY KEY (bucket, gap_shard, generation)
) /* clustered */;

-- The Merkle log of a shard's block hashes: the root of each run of 2^level blocks from height position * 2^level.
CREATE TABLE subtrees (
    shard BIGINT NOT NULL,
    level BIGINT NOT NULL,
    position BIGINT NOT NULL,
    hash BYTEA NOT NULL,
    PRIMARY KEY (shard, level, position)
) /* clustered */;

CREATE TABLE committees (
    shard BIGINT NOT NULL,
    epoch BIGINT NOT NULL,
    introduction BYTEA NOT NULL,    -- encoded
    PRIMARY KEY (shard, epoch)
);

-- Blocks that no validator had any more.
CREATE TABLE gaps (
    shard BIGINT NOT NULL,
    from_height BIGINT NOT NULL,    -- of the last block that was written before it
    from_time BIGINT NOT NULL,
    until_time BIGINT NOT NULL,
    closed_before BYTEA NOT NULL,   -- encoded: the expiries that were closed at its start, so none of its transfers has one
    used_after BYTEA NOT NULL       -- encoded: those that were closed or remembered at its end, so each of them has one
);

-- Each shard's state at some height that is written, to resume from.
CREATE TABLE checkpoints (
    shard BIGINT NOT NULL,
    part BIGINT NOT NULL,
    height BIGINT NOT NULL,
    bytes BYTEA NOT NULL,
    PRIMARY KEY (shard, part)
);

-- Copies of a shard's row in `shards`. One is confirmed once governance shows that the shard still served after it was set.
CREATE TABLE marks (
    shard BIGINT NOT NULL,
    height BIGINT NOT NULL,
    time BIGINT NOT NULL,
    steady_time BIGINT NOT NULL,
    passed BIGINT NOT NULL,
    epoch BIGINT NOT NULL,
    directory_version BIGINT NOT NULL,
    counts BYTEA NOT NULL,
    flushed BYTEA NOT NULL,
    dependencies BYTEA NOT NULL,
    closed BYTEA NOT NULL,
    is_empty BIGINT NOT NULL,
    retired BIGINT NOT NULL,
    is_in_doubt BIGINT NOT NULL,
    is_confirmed BIGINT NOT NULL,
    set_at BIGINT NOT NULL,         -- by the archive's clock
    PRIMARY KEY (shard, is_confirmed)
);
