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
