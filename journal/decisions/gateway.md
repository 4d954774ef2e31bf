# The gateway

**Only `paid` is a 200.** A declined fare is an answer and not a failure, so 200 with an `outcome` would be the purer design.
But the commonest gate is `if (response.ok) open()`, and that one must be safe. A problem has an `outcome` only when it says
something of the transfer, so a 401 on a resend cannot be taken for "not paid".

**It checks every fare's signature**, although the validators do too. We first meant to leave that to them, as the lab does.
But they charge a forgery to its connection (M7): 25 of them spend its allowance, and a gateway's connection is every gate's.
For the same reason reads have links of their own.

**One thread** (until [gateway-threads.md](gateway-threads.md)). Each client session verifies every block's certificate, so threads with a session each are no cheaper than
processes, and a stateless process is simpler.

**Where the time goes.** At 10,000 fares a second before 8 shards, about 100 µs a fare: 28% in the kernel, 27% in Ed25519
(certificates and fares), and nothing else above 6%. We had guessed that a core would be a little over half full there. It
is full from 8,000 on, and yet holds 16,000 at 63 µs, because what is paid for each block or batch is spread over more fares
as a queue forms.

| Signatures are checked | µs a fare at 5,000 a second, two rounds | Added at the median | At 10,000 |
|---|---|---|---|
| as soon as they arrive | 166, 170 | 1.4, 1.4 ms | 101, 98 µs; 49, 5 ms |
| at most one batch a millisecond (chosen) | 145, 143 | 1.5, 1.6 ms | 97, 100 µs; 8, 32 ms |

That helps below saturation, and not at it. The aim of 2 ms *at* 10,000 a second on one core is missed, on a quiet machine too:
there it adds 2.0 ms at 8,000, and 6.0 at 10,000. The next thing to try is fewer certificates: they could go unverified for callers that
verify receipts themselves, but one lying validator could then turn those callers' fares into retries.

**What schemathesis found.** A malformed request without a token got 400 and not 401, since the scope was checked last. And
`after` was documented as a signed 64-bit integer but took more; it is now a decimal string, like every other such number.
Random text is never a valid address or transfer, so a hook puts real ones in half the time. Two checks are told that 503 and
504 are answers, and that data which fits the schema may still fail a checksum.
