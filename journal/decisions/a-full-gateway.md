# Who loses a place at a full gateway

## The problem

With 17,952 idle gates, each under its own credential, 952 of 953 newcomers' fares were given up, and nothing was logged. A full gateway closed
a connection of whoever had most. A connection is a stranger's until its first request, so with one connection a gate, "the strangers" had most
as soon as there were two. Over a 40 ms link, each newcomer was closed by the next.

## Options

| | Newcomers | What strangers can do | |
|---|---|---|---|
| As it was | lock each other out | nothing to gates that have their own tokens | |
| Close the idlest gate for any newcomer, while strangers have under an eighth | get in | close 4,096 gates without a token | not built |
| Keep a ninth for strangers; only a valid token closes a gate's connection | get in | close no gate | **chosen** |

The cost is the ninth. The bound on connections rose from 32,768 to 36,864, so a gateway with enough files holds as many gates as before. With 20,000
files it holds 15,958 in place of 17,952. A gate that is closed only shakes hands again.

Tokens with up to four connections rank alike, by idleness. Otherwise a gate that has just opened a second connection, for the directory, would
be the greediest. Above four, the greediest loses first, so a stolen token still closes only its own.

A connection with a fare under way is never chosen. Unbounded, that would let slow requests hold every place. So once half of the places are shielded, a
token gets four. A first draft ranked tokens by their idle connections alone. A thief whose connections were all busy then looked like one
device, and would have pushed out honest gates until he had half. So a connection enters as idle, the room is made, and only then is it shielded.

## Measured

One gateway on two cores with 4,096 files, RSA-2048, 2,048 idle gates. 1,000 newcomers on 40 ms links offer 300 fares a second for 3 s, with 5 s of patience.
One run each, on a machine with a load of 40 on 32 cores. The new build was a debug build.

| | Paid | Given up | Failed tries | p99 |
|---|---|---|---|---|
| `054f3004` | 0 | 880 | 9,363 | |
| New | all | 0 | 0 | 116 ms |

## What is left

A flood of strangers can still close a newcomer before its first request, if it opens a ninth of the places within that time. A fare takes the lock of the places twice, where it took it once. That cost was not measured.
