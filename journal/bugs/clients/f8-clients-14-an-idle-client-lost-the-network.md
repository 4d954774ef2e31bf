# A client that had never been used lost the network (f8-clients-14)

**Who found it.** An independent test of the clients.

**How it showed.** The keys of all validators were changed before a refund service had its first report. It then refunded nothing until a restart, and stayed ready. A Python `Client` was lost in the same way.

**Cause.** A session asks governance only when it is used. The gateway's reader had a timer for that, and no other client did.

**Fix.** Every client of a `Connector` asks governance every 5 s, and the gateway's own timer is gone. Most commands have ended before that.

**Test.** `commands_gateways_and_archives_start_from_their_checkpoints_or_from_contacts` now keeps such a client.

**Cost.** An idle client holds its links to governance's validators, as a busy one does.
