DROP TABLE IF EXISTS volumes;
DROP TABLE IF EXISTS files;

ALTER TABLE catalog ADD COLUMN folder BYTEA;                        -- of the files, on the machine that writes them
ALTER TABLE catalog ADD COLUMN exported BIGINT NOT NULL DEFAULT 0;  -- the partitions below this are in files...
ALTER TABLE catalog ADD COLUMN purged BIGINT NOT NULL DEFAULT 0;    -- ...and those below this only there

-- Runs of partitions, each in five files.
CREATE TABLE volumes (
    first BIGINT NOT NULL PRIMARY KEY,
    last BIGINT NOT NULL
);

-- Those of a volume that is not listed any more are about to be deleted.
CREATE TABLE files (
    first BIGINT NOT NULL,
    last BIGINT NOT NULL,
    kind TEXT NOT NULL,
    size BIGINT NOT NULL,
    checksums BYTEA NOT NULL,       -- encoded: the CRC-32 of each 16 KiB
    PRIMARY KEY (first, last, kind)
);
