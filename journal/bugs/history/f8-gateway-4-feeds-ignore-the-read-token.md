# `feed` and `events` ignored the read token (f8-gateway-4)

**Found by** an independent test of the gateway.

**How it showed.** After a payment, both routes reached their end without it, 20 times of 20, and said `behind: false`.

**Cause.** Neither the routes nor the commands gave the token to the archive.

**Fix.** `feed_and_token` and `events_and_token` take it. A page that reaches the end covers it, or fails as `behind`. So does one that stops at a credit whose transfer is awaited, if the token may have seen a later movement.
The commands that follow a feed warn, and go on.

**Tests.** Both of `answers_then_reads`.

**Cost.** A feed's last page waits for the archive, as history does.
