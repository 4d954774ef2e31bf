# The manual gave `tcp_user_timeout` in seconds (deps-3)

**Found by** an independent tester of what the code relies on. The value is in milliseconds, as in libpq, so 30 would end a link after 30 ms. The manual is corrected. No code changed, so there is no test.
