# The Python SDK, and error codes

**Problem.** Back offices are written in Python, and could only believe a gateway's JSON. And one failure had three names: a problem's `type`, an SDK's `reason`, and a sentence of the command.

## Which way it reaches the network

| Option | For | Against |
|---|---|---|
| The Rust client, straight to validators (chosen) | committees, retired keys, top-ups and moves are handled by the code that the simulator runs | it needs an access key, and balances need the role `read` |
| The Rust verifier, through gateways (not built) | a token with narrow scopes is enough | the session does not speak HTTP, so those rules would be written a third time |
| Pure Python (not built) | no compiler | another verifier; and the independent one must stay independent |

History goes through a gateway, since it has no proofs, and linking the archive would bring its databases into the wheel. That also keeps out the crate `office`.
The check of a stranger's receipt moved from the command to `client::fresh`, so both use it.

Each payment is a task on one Rust thread, and its result crosses as JSON. That gave 5,066 and 7,211 a second in batches of 3,000, and 6,741 and 6,673 in batches
of 30,000, at 178 to 208 µs of CPU each. The target was 1,000, so nothing was tuned.

The shared vectors caught one mistake: the offline `Verifier` refused another network's transfer as `WrongSubject`, and not `WrongNetwork`.

## Building

The crate is in the workspace, for one lock file, and is empty without its feature. So other builds need no Python, and their dependencies keep their features.
A cold build took 11.3 core-minutes in the `dev` profile, even before it linked `fleet`. Unoptimized it takes 4.2, so the tests use that.

## Codes

`code` is a new field, and `type`, `reason` and `outcome` are as they were. In TypeScript a wrong token keeps the outcome `unknown`, with the code `unauthorized`:
an older program may sign anew after any other outcome, and a gateway that says 401 may have passed the fare on. Python has no older programs, so it has the outcome `refused`.

A client cannot tell its own fast clock from a shard that has stopped, so `wrong-clock` names both, the clock first.
