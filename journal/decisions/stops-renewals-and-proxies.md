# Stops, renewals, readiness and proxies

Eight scripts put `054f3004` behind haproxy and nginx, under a kubelet's probes, and before a log that nobody read. All failed. No answer was wrong, but fares were lost or late.

| What was seen | Chosen | Not chosen, and why |
|---|---|---|
| A stop closed the port at once, and haproxy needs 6 s to notice | fail `/ready`, serve on for 8 s, then close. It waits only if `/ready` has succeeded within a minute | always waiting slows every stop that no balancer watches. `Connection: close` during the wait would make each direct fare a handshake |
| A stop reset connections that the kernel had accepted, and closed idle ones under a request | accept the backlog, and give idle connections 1 s | |
| Two restarts in turn behind nginx left 776 of 1,498 fares `unknown` | `max_fails=0` and `non_idempotent`, in a file that CI runs | the gateway cannot mend this: nginx shuns a closed port for 10 s, and its free edition asks no `/ready` |
| An expired certificate was served beside its renewal | read the files each second, and take a pair that fits. Expired is not ready | a signal, which certificate managers in containers cannot send |
| `/health` queued behind `/ready`, in a pool of four | callers of one path share one answer | a larger pool only moves the limit |
| A new gateway was ready, and refused every credential | not ready until it has had each list of the issuers that it started with | "of every issuer": adding one whose server is down would take all gateways out at once |
| It was ready by its reading links, though fares have their own | both must answer | |
| A log that was not read stopped the process | a thread writes it, from 1 MB of queue; the rest is dropped and counted | polling the descriptor does not cover a stuck disk. Waiting briefly for each line would put a thread switch in a validator's loop |
| Node.js dropped a connection after 4 s | `Keep-Alive: timeout=120` | a hint as long as the idle timeout: routers forget idle connections, and tell nobody |
| Balancers keep idle connections for up to an hour | `--idle-timeout`, and 3,900 s with `--plain-http` | 3,900 s for all would keep the connections of gates that are gone |
| A token of 4,000 characters overflowed nginx's 4 KB for a head | shorten at 3,600 | 3,500 was too few: with 96 shards, one of them down, a token could not get so short, and its test hung |

The price of the log's thread is that a process that is killed may lose its last lines. One that ends or panics waits up to 2 s for them.
The price of the rule on lists is that no new gateway becomes ready while one issuer's server is down. A rollout then stalls, with the old gateways serving.

Clients ask again only after a closed connection or a proxy's 429, 502 or 503. Python and the command do not repeat the gateway's own 503 and 504, since it has already waited for as long as they asked.
