# Starting a client when the validators of the genesis are gone

**Problem.** A client dialled only the validators in the genesis, and learnt of their successors from them. Replacing validators
is routine, so one day none would be left. A gateway that ran through that time was fine until its next restart, and then could not
find the network. Nor could any command, including those that an operator needs to mend anything.

**Options.**

1. *Save the last known endpoints, and trust them.* A damaged or planted file would then choose whom the client believes.
2. *Save only endpoints, as hints, and fetch every proof again.* That is safe. But the client forgets at each start that old
   committees have ended, and for that moment would believe their keys.
3. *Save the proofs.* The file holds each shard's introductions and the directory, with a reading that certifies it.

**Choice.** The third, as a `Checkpoint`. It is verified from the genesis whenever it is read, by the code that verifies a
validator's replies. So it needs no checksum, and several processes can share one file: each adds what is in the file to what it
knows before it writes. Two that write at the same instant may leave the older of their checkpoints, which is still a true one.

A contact's answer is made into a checkpoint too, so there is one way into the session, `Session::restore`. The session itself
has no new links or timers. A task beside it looks once a second for something new to save, and writes on another thread.

Contacts are a file in the network's folder, and not an option, so that every command, the gateway and the archive take them in the
same way. They are asked at every start. Asking only once the known validators fail would cost less. But a host that is gone may
drop packets in silence, and a command with a short timeout would then end before it had asked, every time.

**What remains.** Loading verifies one certificate for each introduction in the file. A client whose checkpoint is as old as the
last of its validators needs contacts from an operator. The TypeScript SDK needs none of this to find the network, since it talks to
gateways, and it still keeps its committees only in memory.

## G1 in detail

[The manual](../../docs/governance.md) states the rule. These are its steps and constants, under rules 8.

The **directory** maps 16,384 buckets to shards and shards to committees, and lists standbys, endpoints, access keys and archives.
Every change goes down governance's stream to every shard, which keeps a copy in its own certified state. So a client can
get it from any shard, and every header says which version its shard holds. A client fetches it when a header shows a
newer one, when it is told `Moved`, when all links to a shard are down, or after waiting two seconds. Sites, operators
and the policy are in governance's own state, which a client reads whole, with proof.

For a client, **only governance speaks for the network**, since any shard's old keys can sign a directory (M5).

- Before its first fare or read it takes a directory under a header of governance that is at most 10 s old, unless its checkpoint
  has one of any age. Until then it sends no fare.
- A ledger shard's newer **copy** routes fares, names whom to dial, and tells of keys that have left. It admits no warrant. The
  client drops it once governance's directory is as new, or shows that the copy's signers have left. Nothing lasting rests on a copy: an archive takes nothing
  of a shard to which one gives other members or another end, until governance has spoken, and nor does an audit. A copy meets no read token's version of the directory (Q5).
- A shard's successions count only if they lead to the keys that governance lists. Any that do not are dropped, and fetched again.
- It asks governance again a second after such news, and once a minute while it is in use. No fare waits for that, unless
  governance's last word is over two minutes old: then answers wait about 0.3 s for a new one, and go by the old if none comes.
- A shard's answer for an account that governance's directory gives to another waits for a word of governance that is at most 10 s old.
  After 2 s the Rust client takes the word of five validators of that other shard, that the account has gone to the one that answers. It asks
  with a floor (Q2) that only those meet who have seen the account arrive. So moving accounts
  are served while governance is down (G2). The SDK and the example gates do not, since they hear no validator.

A committee is introduced by its predecessor (M5). One that has none, because its shard is new or was rescued, has a
**charter** in the directory. A **warrant** proves a charter from the genesis alone, and takes a succession's place in
snapshots and saved receipts. Three keys can complete the certificate of a dropped block (X2). So a validator takes a warrant from a bulletin
only once five of governance have each sent it a bulletin that lists the charter. It waits while fewer answer.
