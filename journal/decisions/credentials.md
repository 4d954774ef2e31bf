# Device credentials

**Problem.** Each `ridgeline token add` rewrites `tokens.json`, which must then reach every gateway. A trial as a transit operator found that enrolling 50,000 gates takes an hour.
A token also lets a stolen gate submit fares to anybody, for any amount. [The manual](../../docs/credentials.md) has the rules.

| Question | Chosen | Turned down, on paper |
|---|---|---|
| Form | JWTs with EdDSA, by `jsonwebtoken`, so that an operator's own systems can issue them | client certificates, which end at the proxy that a million gates need |
| A new credential on the fast path of HTTP | that path awaits the verifier | treating it as unusual. Every gate's first fare is then unusual, and its connection would stay on the slower path for good |
| Verifying | one thread, behind a queue of 4,096 | a thread for each core, which forgeries could all fill. The price is the time that a cold gateway takes for a whole fleet |
| The cache | `quick_cache` in 1,024 shards; devices with equal grants share one | one map, which fares would wait for while it grows |
| Revocation and the cache | expiry and the list are looked at on each use | purging the cache, which races with the verifier and walks two million entries |
| A changed issuer | its old entry is marked, so its devices are verified anew as they come | emptying the cache, which makes every issuer's devices cold |
| The list's number | a counter | the time. An issuer restored from a backup would then undo revocations in silence; with a counter, gateways refuse its list and alert |
| A list that cannot be fetched | the highest holds, and an alert pages | not ready, with which one web server takes every gateway out of service |
| Revoking | by a device's name, from the issuer's record of what it issued | by id alone, which nobody has at hand when a gate is stolen |
| An empty cell | an error; no limit is written `any` | no limit, which turns a slip into a grant |

**What it took from the slower path.** A request through hyper had its token hashed and looked up twice, for its connection's place and for its route. It is now identified once.

**Not done.** A list has no expiry, since the issuer's key stays offline. So a server that never shows a gateway the newer list goes unnoticed. Lists are fetched whole:
a revoked id takes 61 bytes, so 250,000 cost each gateway 15 MB every 10 s. An unchanged list is only hashed.

**Files.** Of 46 ways to save a file of devices, none was misread. Nine were refused, such as control characters in a name or a missing column.

## Measured

On four cores of a 2.8 GHz Xeon that others shared, on 2027-01-08, with `--profile measure` but for the last two rows. The fourth has five rounds, and the others one.

| | | How |
|---|---|---|
| Issuing a million | 10 s, and 494 MB | `time ridgeline credential issue`, with one payee each |
| Revoking one of them | 0.3 s | `time ridgeline credential revoke` |
| Revoking 250,000 | 1.2 s, and a list of 15 MB | the same, with `--from-file` |
| Recognizing one of a million in the cache | 1.4 µs | `DEVICES=1000000 cargo test -p ridgeline-gateway a_cold -- --nocapture`, which has no HTTP |
| A million that are new to a gateway | 65 s, and 270 MB of memory | the same |
