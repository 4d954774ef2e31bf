# A gate said "use another gate", and charged the rider who did (gate-1)

**Found by.** An independent tester of the gates.

**How it showed.** A token was refused, and mended within 30 s of a tap. The rider paid at the next gate, and the first then printed `late: paid`: 500 for a ride of 250.

**Cause.** A refused gate found out that it was mended by sending a real rider's fare again every second. It also sent riders away whose fares might have been paid already: after an earlier `unknown`, or by a gateway that refuses a fare and passes it on.

**Fix.** Three rules. A refused gate probes with a fare of a new key, which has no money, and has no card sign until that gets a receipt. A fare whose tap ended as `refused` is withdrawn, on disk, and is sent again only at its card's tap. And `advice` says "use another gate" only if the gate keeps nothing of that card's.

**What else was tried.** All on paper. Withdrawing alone believes the gateway that it did not pass the fare on, and one lying validator can say `too-early`; without a probe it also keeps a mended gate shut for 90 s. Honouring the refused fare gives rides away, against rule 6. A new `Charge` would break every exhaustive match, and `barred` would hide that the gate is at fault.

**Cost.** The one rider who meets a refusal first is sent to staff. The first tap after a mending waits for two fares, and leaves a declined one in the ledger.

**Test.** In `crates/client/tests/cases.json`, which both example gates play: the first four rides, and each answer that is a refusal.
