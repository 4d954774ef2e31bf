# An access key with too many holders

## The problem

48 idle gateways on one access key burned 8 cores, in silence. A key has 64 links to a validator. A newcomer replaced the oldest, whose owner dialled again in 10 ms.
The rule had a reason: behind a tunnel, the links of a process that is gone stay open, and must not lock out its successor.

## Options

| | |
|---|---|
| Refuse, and leave dead links to TCP keep-alive | a tunnel answers the probes, so the key stays full for good |
| Replace only a link that has been silent for long | an idle gateway is silent. The loop goes on, slowly |
| Heartbeats | every idle link wakes both ends (N2) |
| Refuse, and ping the key's quiet links; replace those that do not answer | **chosen**. It costs nothing until a key is full |

A ping is four bytes in place of a frame's length. An older client takes it for a frame that is too large, closes the link and dials again. That is what a full key did to it before, so
no version is looked at. A refused client pauses for 1 s, doubling to 16. The same loop could arise between keys once a validator had 8,192 clients, so a key now takes a place only from one that has two more.

## Measured

70 clients of one key, which dial again as a gateway does, until one has lost or been refused five links:

| | Links opened | Closed by the validator | Clients affected |
|---|---|---|---|
| Before | 348 | 284 | 70 |
| After | 64 | 0 | 6, over 15 s |

## What it costs

A thief who holds 64 live links now keeps the key's other holders out, where before they took turns with him. Those that are connected stay so, which they did not. The remedy is the same: replace the key.
A client that restarts past dead links waits up to about 7 s.

That cost was later [taken back](../bugs/security/f8-u14-a-full-access-key-keeps-a-gateway-out.md): a client with work to do takes the place of a quiet one.
