# A gateway that restarted without its issuers refused every gate, and was ready (depots-9)

**How it showed.** An independent tester of the operator's tools restarted a gateway while its `--issuers` file was away.

**Cause.** The fix of admin-9 noticed only a file that went away while the gateway ran.

**Fix.** A gateway is not ready while a file that its command line names is missing. It still starts, and takes the file when it comes. A file that is not named may be missing, since a new network has neither.

**Cost.** One that names a file which it does not use needs `{}` there.

**Test.** `a_gateway_that_starts_without_a_file_that_it_was_told_of_is_not_ready`, which failed before.
