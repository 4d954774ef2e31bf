# `pay --resend` denied a paid transfer (clients-9)

**How it showed.** With another network's folder, or one bit of the signature flipped, it said "It was not paid, and never can be".

**Cause.** A fault of the file or of the folder was taken for a verdict on the transfer.

**Fix.** Those two errors exit with 1, say that the transfer may have been paid, and name the look-up.

**Test.** `a_resend_from_a_damaged_file_or_another_networks_folder_does_not_deny_a_paid_transfer`, in `crates/cli/tests/processes/paying_once.rs`.

**Cost.** The exit code of those two cases is 1, and was 5.
