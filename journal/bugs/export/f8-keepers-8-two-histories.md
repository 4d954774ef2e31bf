# An export took an archive and backups whose histories differ (keepers-8)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** after a false `trust-disk`, the archive had 9,000 paid to one account and the backups to another. The export followed the backups, and was `whole`.
- **Cause:** with the backups as the base, no source that ended below it was compared.
- **Fix:** each archive's last root is compared with every backup that has that height.
- **Cost:** none. An archive that ends before all of the backups' blocks cannot be compared.
- **Test:** `recovered_archives::backups_that_make_a_base_are_still_compared_with_the_archive`.
