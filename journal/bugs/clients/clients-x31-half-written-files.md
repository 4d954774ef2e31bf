# A half-written file stood in the way of the next attempt (clients-x31)

**How it showed.** An independent review let the disk fill while `pay` saved its receipt. Half a receipt stayed, and the command that `pay` printed to get it again was refused,
since that file existed. `admin --draft` did the same. After a full disk or a kill, `admin sign` failed for good, over a file that its user had never named.

**Cause.** These files are made so that they replace none, and were left when the writing failed.

**Fix.** A file that could not be written is removed. `admin sign` gives its new copy another name each time.

**Test.** `a_file_that_found_no_room_is_not_in_the_way_of_the_next_attempt`, in `crates/cli/tests/processes/full_disks.rs`.

**Cost.** None. A kill can still leave part of a receipt or of a draft, under the name that the user gave. The next attempt names that file.

**Review.** An independent review aimed `pay` and `admin` at a receipt, a link to it and a draft that existed, with no room to write, and none was removed or changed. A transfer whose receipt could not be saved stays unsettled, so `pay --resend` can get that again.
