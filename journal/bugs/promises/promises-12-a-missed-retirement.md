# A validator that missed its shard's retirement kept its key (promises-12)

**How it showed.** Two validators were down for the three seconds in which the archive released their shard. They ran on, with its keys.

**Cause.** The archive gave its word three times, and validators waited for it without end.

**Fix.** It repeats its word every 30 s.

**Test.** `validators_that_were_down_when_their_retired_shard_was_archived_still_erase_their_keys`.

**Cost.** See [the page of the rule that it shares](promises-13-the-archive-signed-too-soon.md).

## Down for over an hour

**How it showed.** A validator was killed and replaced, and started again an hour later. It ran on with its key for good.

**Cause.** The directory lists a key as leaving for an hour. After that nobody let it in, and no directory said that it had left.

| Option | Why or why not |
|---|---|
| list retired keys for good | the directory grows without bound, and a stolen key is a peer of every validator for ever |
| erase a key that is turned away | a peer with an old directory turns away good keys too |
| **governance lets retired keys ask for a bulletin** | chosen: its state has them all anyway |

**Fix.** Governance's validators let a retired key connect, at most eight links at a time, and read it as they read a client. They drop all that
it sends but a request for a bulletin, and answer at most 16 of those a second. So [security-6](../security/security-6-outsiders-read-blocks.md) stays closed. A validator
erases its key if a verified directory lacks it and an older one had it: the genesis's, its chain's, or the one in `acquaintances.json`.
Governance never takes a key twice, so that is proof.

**Tests.** `client/tests/governed/departed.rs`: replaced validators, a removed spare, an empty disk and a retired shard; an old directory that
must erase nothing; and a thief who gets nothing but bulletins. The limits of the links are in `net/tests/links.rs`.
An independent review cut the hour to 3 s, and ran real processes. A validator of a shard and one of governance each erased its key within 6 s of its return.

**Cost.** A stolen retired key can read the directory for ever: who sits where, and the public access keys. A thief with many can delay a
validator that wants to learn that it has left ([rescue-x6](../rescue/rescue-x6-retired-keys-crowd-out-another.md)). One that knows nobody who still sits in governance needs contacts ([rescue-x1](../rescue/rescue-x1-only-strangers-are-left.md)).
A standby that is not in the genesis and never heard that it was admitted keeps its key, with which it has signed no block.
