# Two floods that stay open (U15, rescue-x6)

Both were found by reviews, and neither was mended. These arguments have not been checked by a second person yet.

## A flood fills a gateway's cores (U15)

A gateway learns who calls only after a TLS handshake, and for a rider or a new device after a signature check too. Until then a gate and a stranger send the same kind of bytes. So whatever it sheds at that stage, it sheds of both, in the proportion in which they arrive.
Riders' keys are free, so even a verified rider looks like a thief until its account has been read.

The only earlier sign is the source address. Behind the shipped proxies, and behind a mobile carrier's NAT, many honest callers share one, and a flood that fills the link needs none. So limits by address belong in front of the gateway, where the true address is known.

The gateway already keeps apart what it can tell apart: signatures of credentials and of riders each have a thread and a bounded queue, and no stranger closes a known gate's connection. A flood reads nothing, and moves no money.

This does not show that nothing could be gained. A gateway with no proxy could share its handshakes out by address, and riders whose accounts it has read could have a share of their own. Neither was tried.

## Stolen retired keys delay a validator's erasure (rescue-x6)

The delay needs many retired keys, at every honest validator of governance, and a validator that was away for over an hour. Its effect is that one more retired key stays on a disk for longer.
Clients that have heard governance refuse retired keys however many a thief holds, so the delayed key adds nothing against them. Against one that has not, it could be the fifth key of an old committee, if that disk is stolen within the delay.

Any bounded number of links can be filled by more keys, but the delay need only grow with their number, and not with its square. Serving the key that has had the least time so far would do that. It was not tried, so this is a weakness with a known remedy, and no proof that none exists.
