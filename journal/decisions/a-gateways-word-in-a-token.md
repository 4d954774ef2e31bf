# How a gateway's word stays refutable in a stored token

A list adds its gateway's word to the read token. A client takes that back if a later header refutes it, but a token's text did not say which part it was. One false page then stopped every later process (f8-stiles-2).

| Option | Why not |
|---|---|
| Leave the word out of the text | The next process could show less than a list had shown |
| Check the word first | Python does. It cannot while a shard is away, and TypeScript's `toString()` is synchronous |
| Let a later header refute any token that was handed on | "Later" is by the client's clock. With a slow clock, a gateway could then replay old headers and have a true token dropped |
| A new prefix, with both tokens | Gateways and clients of earlier releases would refuse it |
| **List such a bound twice** | Chosen. Every parser already takes the greater of two entries, so an earlier one demands just what it did |

The directory's version is no list, so its proven value rides in a credit to the all-zero key with the time 0, which earlier parsers ignore. That is the ugly part.
