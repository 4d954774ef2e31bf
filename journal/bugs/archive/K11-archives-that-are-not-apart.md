# Two archives that are not apart (K11)

**Found by** a review.

| Case | |
|---|---|
| Two keys on one database | Was refused already, before the second key signs |
| Two databases on one folder of files | Was possible, and is now refused: see [books-6](books-6-a-shared-folder.md) |
| One key on two databases | Not noticed. By the code, and not by a run: each signs only for what its own database holds, so a block that goes is still in one database for each key that signed. The slower one says that its blocks are gone, and answers `behind` |
| Two databases on one server or disk | Not noticed. One fault then loses both. A process cannot see what lies under a volume, and `up` does this on purpose |

To notice the third, an archive's word would have to name its database, and validators would have to tell a second database from a restored one. That was not built.

**Test.** `one_key_on_two_databases_is_noticed`, in `processes/two_archives.rs`, is an expected failure: after blocks have been released, both archives of one key still run, and `status` exits with 0. The fourth case has no test.
