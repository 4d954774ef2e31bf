# A shard that was founded by the warrant of a dropped block serves nobody (money-x27)

**Open. A fix is possible, and was not tried.**

**How it shows.** Governance's leader keeps four honest votes for the block that adds a shard, and has it dropped. It is replaced, and the operators give the command again. The seven founders hear no bulletin meanwhile.
The old leader's key and two liars complete the certificate, and show them the dropped block. They found the shard by its warrant, whose charter has the true committee but another number.
Governance hears that committee confirm, and gives it a third of the accounts. Its riders' fares end as `unknown`. No money is lost, and they pay again once the shard is retired.

**Cause.** A warrant rests on a certificate, which three keys can complete ([money-x9](money-x9-three-keys-and-a-dropped-block.md)). Governance never checks by which charter a shard began.
Clients do: they refuse a warrant by keys that have left unless the directory lists its charter.

By reading, standbys refuse the shard's snapshots for the same reason. An archive would begin it from another first state, and stop. A rescue's warrant is open to the same attack. None of those was staged.

**What a fix would take.** Either governance's validators attest a bulletin that brings a charter, as they do a slice. Or the charter's number goes into the new shard's state, and the shard confirms nothing
unless the directory lists that number. The second is smaller, and does nothing for a rescue.

**Test.** `a_shard_whose_founders_are_shown_the_warrant_…`, in `client/tests/governed/standstills.rs`, is an expected failure.
