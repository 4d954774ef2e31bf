# The refusal of a read that had waited lacked its headers (turnstiles-5)

**Found by.** An independent tester of the clients.

**How it showed.** A token was removed during a long poll. The 401 had no `Cache-Control`, and a page of another origin could not read it.

**Cause.** That answer was made after `Routes::finish`, which adds them.

**Fix.** It passes through that too. It costs nothing.

**Test.** `a_poll_whose_token_is_removed_meanwhile_is_shown_no_later_fare`.
