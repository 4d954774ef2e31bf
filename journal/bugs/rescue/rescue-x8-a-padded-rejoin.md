# Old keys could pad the rejoin before a rescue (rescue-x8)

**How it showed.** In an independent review of [agreement-9](../agreement/agreement-9-forged-successions-in-a-snapshot.md#the-rejoin-before-a-rescue). Five keys
from before a rescue signed a rejoin with an address of 1 MiB, and put it into a true snapshot's first page. It was taken. The validator
would pass it on to clients and standbys for good, and nobody takes a page of a bulletin that is so large.

**Cause.** No root covers that rejoin, and only a frame limited the size of a snapshot's first page.

**Fix.** A snapshot is refused if a succession or a bare warrant in it has over 64 KiB. A true one has a few KB.

**Test.** `a_snapshot_is_refused_if_a_forged_rejoin_is_padded`, in `client/tests/governed/forged_successions.rs`.

**Cost.** One more pass over a snapshot's successions. A small false rejoin is still taken, and changes no verdict.
