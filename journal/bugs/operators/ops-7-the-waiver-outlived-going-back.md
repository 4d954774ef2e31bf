# After `lose-history` and going back to format 4, validators dropped no log (ops-7)

**How it showed.** An independent tester of the runbooks saw 26, 49 and 73 segments where there had been 6.

**Cause.** The waiver is listed as an archive's key, and the build of format 4 waits for it to sign.

**Fix.** The runbook has `admin keep-history` first, and says how to remove the key afterwards. The old build cannot be changed, and stored networks have the waiver in that form.

**Cost.** One more step.

**Test.** `two_archives::the_runbook_for_going_back_to_format_4_leaves_no_waiver_listed` takes its commands from the runbook, and fails without that step. CI has no old build, so it checks the list that the old build reads.
