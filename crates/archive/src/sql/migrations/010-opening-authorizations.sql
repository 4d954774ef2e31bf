DROP TABLE IF EXISTS opening_authorizations;

-- D6: those with which the network opened, as they were then. No operation of this network has made them.
CREATE TABLE opening_authorizations (
    account BYTEA NOT NULL,
    id BYTEA NOT NULL,
    record BYTEA NOT NULL,          -- encoded
    PRIMARY KEY (account, id)
) /* clustered */;
