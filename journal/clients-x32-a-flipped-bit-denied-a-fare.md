# One flipped bit in SQLite said "never executed" of a paid fare (clients-x32)

**How it showed.** An independent review damaged an archive's file. Cut short, emptied or with a page of zeros, it gave no wrong answer. With one bit flipped in the index of
transfers by id, `pay --resend` said of a paid fare: "never executed … you may pay again".

**Cause.** SQLite keeps no checksums. A fare that was found was verified, but nothing checked a search that found none.

**Fix.** A search that one changed entry leads astray ends beside that entry. So before it says "not found", the archive checks that the entries on both sides agree
with their rows, and otherwise says that its database is damaged. It also checks that the row which it finds is of the id that was asked for.

**Test.** `a_flipped_bit_in_an_entry_of_the_index_denies_no_paid_fare`, in `crates/archive/tests/archive/damage.rs`, harms each byte of each entry.

**Cost.** Four small queries for each "not found" in SQLite. Other damage still gets through: [clients-x33](clients-x33-silent-damage-to-the-archive.md).
