# A restored issuer's folder brought a revoked credential back (admin-2)

**How it showed.** An independent tester of the operator's tools found it. After a restore and two more revocations, the higher list lacked a stolen gate, which paid again. Nothing alerted.

**Cause.** A gateway kept only the list with the highest number.

**Fix.** It keeps every id of every signed list until that id expires. A list with ids that the highest lacks stays on disk beside it. While the served list lacks any, its age rises, and `RevocationsStale` pages.
`credential revoke --from-list` mends the folder from those files, and `--unrecorded` takes the id of a credential that was issued after the backup.

**Cost.** An issuer cannot take a revocation back. It issues a new credential.

**Test.** `a_credential_stays_revoked_when_its_issuer_is_put_back_from_a_backup` in `processes/credentials.rs`.

**It fails without the fix.** A review took out the merging of lists, and the revoked gate got 200.
