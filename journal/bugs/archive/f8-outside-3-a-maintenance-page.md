# A proxy's maintenance page was taken for the store (f8-outside-3)

**Found by** an independent test of what Ridgeline relies on. **Fixed.**

**How it showed.** Behind a page with status 200, an archive deleted 15 of 34 segments that it had never stored. Behind nginx it ended, and advised deleting its folder. The log also had the session token that S3 echoes in `ExpiredToken`.

**Cause.** Any 200 to a HEAD or a PUT meant that the store had the file, and any other bytes were another archive's. Errors were logged with their bodies.

**Fix.** A file leaves the folder only once the store has given back its bytes (`record/moving.rs`). Only a whole segment can be another archive's. A store that has a file under a name that none has is away. Of a refusal, only its status and code are logged.

**Test.** `stores::a_proxys_page_is_not_taken_for_the_store` and `stores::no_token_reaches_the_log`.

**Cost.** The folder holds `--sign-after` more of segments, at most five minutes.
