# A removed token went on working if the new file had the old time (security-x4)

**How it showed.** An independent review attacked clients-7. It installed a new `tokens.json` with the same time as the last, as tools do that
give every file one time. The removed token still worked after 100 s.

**Cause.** The gateway looked only at the time of the file's last change of contents, which anybody can set.

**Fix.** It also looks at the file's inode, its length, and the time of the inode's last change.

**Test.** `a_removed_token_stops_working_though_the_new_file_has_the_old_time` in `crates/cli/tests/security`.

**Cost.** None.
