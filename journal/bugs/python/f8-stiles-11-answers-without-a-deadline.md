# A gateway's answer had no deadline (f8-stiles-11, U48), and two more faults of Python's requests

**Found by** independent tests of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| With `timeout=2`, a gateway that sent a byte every 5 s held Python for ever (f8-stiles-11) | A socket's timeout begins anew with each read | One deadline and 64 MiB for each answer, head included. Each line of a statement has its own |
| A silent gateway held Python and the command 10 s past the timeout (U48) | That was the allowance for the answer of a gateway that has waited | It is 2 s |
| A malformed page raised `AttributeError`, `TypeError` or `RecursionError` | Parts of it were read after the request had ended, and no value's type was checked | All of it is read and checked at once, and is `bad-answer` |
| Python passed `HTTPS_PROXY` by (f8-public-2) | `http.client` reads no variables | It tunnels through the proxy that `urllib` would use |

**Tests.** `sdk/python/tests/test_false_answers.py`.

**Cost.** A gateway that answers over 2 s after the timeout is now `timed-out`.

**Still open.** Looking up a host's name has only the resolver's own deadline. A download by the command may still take an hour, once the gateway has given its genesis.
