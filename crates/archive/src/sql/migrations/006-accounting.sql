-- Both only make answers faster. If an older dump was restored beside the table, it is out of date.
DROP TABLE IF EXISTS sums;

-- Runs of 2,048 movements of a busy account, so that totals need not read them.
CREATE TABLE sums (
    account BYTEA NOT NULL,
    generation BIGINT NOT NULL,
    height BIGINT NOT NULL,         -- with `step`, of the run's last movement
    step BIGINT NOT NULL,
    shard BIGINT NOT NULL,
    after_height BIGINT NOT NULL,   -- with `after_step`, of the movement before its first
    after_step BIGINT NOT NULL,
    debit_count BIGINT NOT NULL,
    debit BIGINT NOT NULL,
    credit_count BIGINT NOT NULL,
    credit BIGINT NOT NULL,
    balance BIGINT NOT NULL,        -- after it
    PRIMARY KEY (account, generation, height, step, shard)
) /* clustered */;

CREATE INDEX IF NOT EXISTS transfers_by_payer ON transfers (payer, reference, time, shard, height, entry)
    WHERE length(reference) > 0;
