# `up` did not start a standby that had a deleted one's name (runbooks-10)

**How it showed.** A retired standby's folder was deleted, as `up` advises. The next standby got the same name, and stayed silent.

**Cause and fix.** `up` remembered the names that it had started. Now it remembers their keys.

**Test.** `a_standby_that_has_the_name_of_a_deleted_one_is_started`.

**Cost.** None.
