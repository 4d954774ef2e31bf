# Ballots, when there are many gateways

**The problem.** [Direct ballots](direct-ballots.md) save a fare one trip, for eight packets a block to each client in it. With 48 gateways a client has about one fare in a block,
so every fare paid for eight packets. The validators' CPU a fare was 1.46 times that with one gateway, and the gateways' own six times. A million gates need dozens of gateways.

## The designs

| | How | |
|---|---|---|
| always | what was there | |
| relay | a site's gateways pass each shard's fares through one of their number, which gets the ballots | [a trial](../measurements/site-relay.patch): plain TCP, fixed peers, no failover, and the peer's word for the certificate. All of that flatters it |
| several | a gateway subscribes while it has three fares in a block | |
| wait | it subscribes while the leader's own receipts take 60 ms | |

Two shards, 2,500 fares a second for 5 s, default spacing, on 32 quiet EPYC cores without IFMA, `--profile measure`. Three runs each, in turn. The 48 gateways are in four sites.

| Every round trip 20 ms | Validators, µs a fare | Gateways | Median wait, ms | p99 |
|---|---|---|---|---|
| always, 1 gateway | 990; 902; 962 | 154; 140; 148 | 40 | 45; 44; 45 |
| always, 48 | 920; 1,198; 1,243 | 868; 899; 955 | 39 to 41 | 61; 52; 60 |
| relay, 48 | 1,124; 1,151; 1,071 | 688; 645; 665 | 39 | 56; 86; 47 |
| several, 1 | 946; 1,018; 997 | 150; 149; 161 | 40 | 52; 51; 50 |
| several, 48 | 1,077; 1,060; 985 | 575; 563; 585 | 50 | 82; 55; 64 |
| wait, 1 | 1,093; 966; 1,072 | 157; 141; 146 | 51 | 57; 56; 56 |
| wait, 48 | 1,043; 1,055; 1,114 | 567; 563; 590 | 50 | 68; 66; 78 |

| The four uneven sites, 48 gateways | Validators | Gateways | Median | p99 |
|---|---|---|---|---|
| always | 1,851; 1,981; 1,732 | 1,196; 1,180; 1,218 | 39 to 40 | 57; 69; 70 |
| relay | 1,778; 1,840; 1,825 | 781; 785; 815 | 39 to 40 | 59; 47; 60 |
| several | 1,783; 1,752; 1,547 | 548; 545; 571 | 48 to 50 | 83; 73; 70 |
| wait | 1,766; 1,817; 1,837 | 619; 635; 658 | 43 | 76; 66; 69 |

By the medians, 48 gateways over one with ballots (962) is 1.25 as it was, 1.17 with a relay, and 1.10 without ballots. The old ratio was not 1.46 here, since the pacer spaces blocks more widely when they cost more, and that is also most of the noise.

## What was chosen

A gateway subscribes while it **brings a sixth of the shard's fares, or its receipts take 60 ms**. At most six can have such a share, so the cost is bounded however many there are. Those that wait longest get the trip back, and they are the p99.
The decision is the client's, from the leader's own receipts, which come either way, so subscribing does not move what it measures. It needs no new message: name 0 ends a subscription, and an older validator takes that for a name.
Clients that talk to validators themselves always subscribe, as before.

Three later runs of that rule gave the validators 912, 913 and 1,074 µs a fare with one gateway, and 1,018, 968 and 1,073 with 48. That is **1.12, 1.06 and 1.00**, the last on a disturbed host.
p99 was 45 to 47 ms with one, and 68 to 74 with 48. The cost is highest with four to six gateways, which all subscribe: the relay's 1.17 stands for that.

**The price** is 10 ms for a fare through one of many gateways, while it waits under 60 ms. The relay avoids that, and has the better waits. It lost on the validators' CPU and on what it lacks: gateways would have to find, trust and watch each other, and one lost gateway would stop a shard for its whole site.

**One result speaks for the relay.** With 48 shards, 12 gateways and 40,000 fares a second for 5 s, which fills that machine, p99 was 442, 571 and 529 ms with it, and 880, 821 and 705 without. Gateways took 126 to 131 µs against 135 to 143.
That was not traced. In so short a run, each gateway spends seconds learning tables for 336 keys, and with a relay only for 28.

## Wrong guesses

- **The wait alone would do.** In four uneven sites with four gateways, on the virtual clock, it raised p99 from 42 ms to 61, and from 56 to 77 with a site killed, to save 7% of the validators' CPU. Votes go to all seven there anyway. The share was added for that, and gives 41 again.
  With 12 or 48 gateways there, p99 is 61.
- **Dropping one gateway's ballots would save something.** It could not be measured.

## A gateway's own cost

The session now checks the cards' signatures, a turn's fares together, so the gateway's task and two queues for that are gone. What that gains by itself was not measured.
One gateway before 32 shards, with blocks 45 ms apart and the AVX2 verifier, then spent 21% on certificates, 11% on cards, 7% on sending to validators, and about 8% on receiving and the session. Writing answers to gates took 18%.
So this side cannot halve the whole. Two ways were left alone. To pass on a certificate unchecked would let a lying leader make a gateway answer `paid`. To check no cards until a forgery is seen would let one stolen gate get the gateway's key barred (M7).
