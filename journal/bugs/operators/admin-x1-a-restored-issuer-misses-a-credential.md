# An issuer's folder from a backup revokes only some of a device's credentials (admin-x1)

**Found by** an independent tester of the operator's tools, beside [admin-2](admin-2-a-restored-issuer-unrevoked.md).

**How it shows.** A device gets a second credential after the backup, and the folder is put back. `credential revoke DEVICE` exits with 0. A gateway refuses the older credential, and the newer one still pays.

**Cause.** A list of revocations names ids. The command finds a device's ids in the folder's record, which cannot tell that it is old.

**Fix.** None was tried. `--unrecorded` reaches the credential if its id is known. A fix could let a list name a device and a time, and so cover all that it was issued before then. That changes the list's format.

**Test.** `an_issuer_from_a_backup_does_not_call_a_device_revoked_…`, in `processes/credentials.rs`, is an expected failure.
