# An issuer's folder from a backup revokes only some of a device's credentials (admin-x1, turnstiles-3)

**Found by** an independent tester of the operator's tools, beside [admin-2](admin-2-a-restored-issuer-unrevoked.md).

**How it shows.** A device gets a second credential after the backup, and the folder is put back. `credential revoke DEVICE` exits with 0. A gateway refuses the older credential, and the newer one still pays. An independent tester of the clients showed the same with `--unrecorded --from-file` and the row that `issue` had written.

**Cause.** A list of revocations names ids. The command finds a device's ids in the folder's record, which cannot tell that it is old.

**Fix.** A list also names each revoked device, with a time, and a credential has an `iat`. A gateway refuses all that the device was issued until then, and one without a date.
`issue` dates a credential after its device's revocation, so a clock that was ahead, or the same second, bars no new one. Ids are still listed, since they owe nothing to a clock.

Counting by the list's number was weighed, and fails in just this case: the number goes back with the folder.
What is left takes two faults: a credential that was issued by a clock that was ahead, and whose record is lost. Its id reaches it.

**Cost.** A device stays on the list for good, so the limit is 32 MiB, and was 16. A request with a credential makes two look-ups in ordered maps, where it made one in a hash map.

**Test.** `an_issuer_from_a_backup_revokes_the_credentials_that_it_has_no_record_of`, which was an expected failure, and `a_revoked_device_needs_a_credential_that_is_dated_after_that`.
