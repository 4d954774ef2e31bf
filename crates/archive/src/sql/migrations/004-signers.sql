-- Which key signs for this database (N3). A dump of format 3 may have been restored beside this table.
CREATE TABLE IF NOT EXISTS signers (
    place BYTEA NOT NULL PRIMARY KEY,   -- what differs in a copy of the database
    signer BYTEA NOT NULL
);
