# Commands outlasted their `--timeout` (waits-x1)

**How it showed.** An independent review ran every command that waits, with `--timeout 2`, and every route, with `wait_ms=2000`. Validators were frozen, silent
or trickling; the name server hung; PostgreSQL was frozen, silent, trickling or slow. The routes held. These commands did not:

| Command | Took | Cause |
|---|---|---|
| `audit` | 31 s to over 45 s | the limit was for each of 21 tries, for each shard |
| `status` | 6 s | it was for each of several waits in a row |
| `admin`, once decided | for ever | following had no limit |
| `pay`, `balance`, `verify`, the four that ask an archive, and `token` | for ever | another process was paused while it had the folder's lock |
| `lookup` and the like | 30 s more | after "behind" it asked the database for advice, outside the limit |

**Fix.** `--timeout` is for the whole of `audit` and `status`, and one validator gets a fifth. Their defaults are five times what they were, so a validator has as long as before.
A `--timeout` that is given to `admin` ends the following too, with exit code 6. A lock is waited for only so long, and so is the advice.

**Tests.** In `crates/cli/tests/processes/waits.rs`. Older tests and checks that gave `audit` or `status` a `--timeout` now give five times as much, which is the same for each validator.
In `independent/`, `admin` is given the time after which it was killed anyway, and is now killed if governance has not answered it in the 60 s that it had for that.

**Cost.** A script that gives `admin` a `--timeout` must allow for the work. An audit that needs over ten minutes needs a larger `--timeout`, and cannot be run by a gateway.
`roll` and `feed` still count each step, and `admin` without `--timeout` still follows until it is done: their work has no length that could be known beforehand.
