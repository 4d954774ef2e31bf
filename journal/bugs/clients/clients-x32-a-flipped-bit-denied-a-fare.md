# One flipped bit in SQLite said "never executed" of a paid fare (clients-x32)

**How it showed.** An independent review damaged an archive's file. Cut short, emptied or with a page of zeros, it gave no wrong answer. With one bit flipped in the index of
transfers by id, `pay --resend` said of a paid fare: "never executed … you may pay again".

**Cause.** SQLite keeps no checksums. A fare that was found was verified, but nothing checked a search that found none.

**Fix.** The archive checks that the row which it finds is of the transfer that was asked for. At first it also checked the entries on both sides of one that it did not find.
The second table of [clients-x33](clients-x33-silent-damage-to-the-archive.md) has replaced that check.

**Test.** `a_flipped_bit_in_the_transfers_or_their_indexes_denies_no_paid_fare`, in `crates/archive/tests/archive/damage.rs`, harms each byte of each entry.

**Cost.** One hash for each transfer that is found by its id.

**Review.** An independent review saw the first check report no damage in a sound database that an archive and its standby were writing, but it missed a lost write, and did nothing in PostgreSQL.
