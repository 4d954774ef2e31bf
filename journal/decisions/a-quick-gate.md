# A gate that is as quick as a bare request

**The problem.** On a 40 ms link the TypeScript gate took 139 ms for a tap after 5 idle seconds, since Node had dropped its connection. The Rust gate's HTTP client was in an example, knew one gateway, and dropped its connection after 15 s.
A gateway that hung cost either gate's rider 2 s and an `unknown`. Each gate fetched the whole directory every minute, which is 9 Gbit/s for a million gates before 48 shards.

[The policy](../../docs/gates.md#a-gateway-and-a-spare) is the same in both gates. `front_bench taps` measures them, and [sizing](../../docs/sizing.md#a-real-gate) has the figures.

## Choices

| Question | Options | Choice |
|---|---|---|
| Is the spare connected beforehand? | on demand; always | always. On demand, a lost site costs each rider two more round trips, and is a storm of handshakes at the spares just when they carry a third more fares. The price is a second connection for each gate: 11 GB and twice the gateways for a million |
| When is the spare asked? | with every fare; after 150 ms; after 200 | 150. Every fare would double the gateways' work. We began with 200, but that, a far spare and a change of leader do not fit in 500 ms |
| What becomes of the request that loses? | cancel it; let it end | let it end. HTTP/1.1 can cancel only by closing, so each slow shard would cost a handshake at every gate that met it |
| When does a gate go home? | never; at the next minute's request; at home's next good answer | the last. It needs one bit for each gateway. With the second, one slow change of leader parks half of the gates on a far gateway for a minute. A late receipt [no longer counts](../measurements/the-edge-under-faults.md#what-was-mended), and the gate asks within 15 s |
| What keeps a connection open? | TCP keep-alive; a ping; the directory's proof | the proof. The gate must hear governance once a minute anyway, and a gateway that is cut off from validators fails it |
| How is a known directory named? | a parameter; `If-None-Match` and 304; a header | a header, and an answer with the proof alone. Earlier gateways refuse unknown parameters, and a 304 would be only the gateway's word |
| How do 36,000 such requests a second spare governance? | cache the proof for a second; share the reading that is under way | share it. No answer is older than before, and a gateway has one reading under way at a time |
| Threads or an async client, in Rust? | hyper on the caller's runtime; ureq on threads | threads. A gate has a tap every few seconds, a thread starts in 0.1 ms, and the gate works on a runtime without I/O, as a C caller will have |
| Does every TypeScript `Client` hedge? | yes; only a gate's | only with `staysConnected`, which `Gate` sets. A back office should not hold a connection to each gateway and ask it for news for ever |

## What we had not expected

- **ureq resolves the name before it looks in its pool,** so with a host name each tap would wait for DNS. No test on loopback shows that; we found it by reading its source. The gate now remembers the addresses, and looks again each minute and after a failure.
- **The Rust example held its lock on the committees while it asked a gateway.** A hedged receipt would have waited for the gateway that hung. No lock is held over a request now.
- **The TypeScript gate encoded its checkpoint every second,** in the taps' turn: 1 ms with one shard, and more with each. It now does so when that has changed.
- **The demo's card took 40 ms at its first tap,** for the tables of the JavaScript curve. Node derives the key itself now.

## The TypeScript gate misses by 2 to 4 ms

The aim was one sync and 5 ms over a bare request. The Rust gate takes 0.4 to 3.4 ms beyond the sync, and the TypeScript gate 7 to 9. One typical tap, in ms:

| | |
|---|---|
| the demo's card derives its key and signs, which a real gate does not | 1.5 |
| the card's address is checked, the folder listed, the fare encoded | 0.8 |
| from the sync until the request has left | 1.3 |
| reading and decoding the answer | 1.2 |
| seven signatures, and the Merkle path | 1.5 |

We guessed that V8 had not compiled the code yet. But 200 earlier taps took only 1 ms off. After 30 s the caches are cold, whatever was compiled.
Checking the signatures on the gate's own thread, in place of WebCrypto's, gained about 1 ms, which was not timed apart from the change to the card.

### A second try gained under a millisecond

Hooks in the process timed 16 taps of each variant, 9 s apart, without the sync and the wait for the answer. Each row has the changes above it. Medians, in ms:

| | The demo card derives its key | Until the sync | Until it is sent | Reading | Verifying | All | |
|---|---|---|---|---|---|---|---|
| before | 1.16 | 1.5 | 1.2 | 1.0 | 1.9 | 6.7 to 6.8 | |
| the card's address is checked only if its signature fails | 1.16 | 1.2 | 1.1 | 1.0 | 1.8 | 6.4 (one run) | kept |
| `crypto.verify` with a callback, on Node's four threads | 1.15 | 1.2 | 1.1 | 1.0 | 1.2 to 1.3 | 5.7 to 6.0 | kept |
| a whole answer is read without an iterator | 1.17 | 1.2 | 1.2 | 0.8 | 1.3 | 5.6 (one run) | the next request might find the connection not yet free, and dial |
| hexadecimal and base64 by `Buffer` | 1.15 | 1.2 | 1.1 | 0.8 | 1.3 | 5.4 (one run) | it takes bad input too |

`front_bench taps`, with a tap every 30 s, has 6.5 beyond a sync and a bare request, against 6.8 before and 1.7 in Rust. That is one run of 18 taps each, on a busy host, and the blocks' timing moves it by about 1.

**So the target is still missed.** By the hooks, the gate's own part is 4.6 to 4.9 ms. The rest is OpenSSL 3 parsing the demo card's key as PKCS #8, which a real gate never does. Node 20 would import it as a JWK with any public key, but Node 26 refuses a wrong one.
What is left is spread thinly: Node's HTTP client is about 1 ms, and no other part is over 0.3.

A gate learns that a gateway has closed its connection only at its next request. So within a minute of a gateway's restart, a tap may pay for a handshake.
