# The SDKs called a paid transfer of the old network invalid (gate-9)

**Who found it.** An independent tester of the gates.

**How it showed.** `pay` and `verify` said `invalid`, which means that no money moved.

**Cause.** `WrongNetwork` says that the bytes cannot run here. Clients passed it on as "cannot have run".

**Fix.** A sound transfer of any other network is `unknown`, with the code `other-network`, in Rust, Python, TypeScript and the gateway. That needs no list, so it also holds for
a genesis of version 5, and for a new transfer that is sent to the old network. A foreign receipt is `invalid` only where the genesis proves that it continues nothing.

**Cost.** Two tests pinned `invalid`, and now pin the new answer.

**Test.** `a_sound_transfer_of_another_network_is_neither_sent_nor_called_invalid` in the session tests, and `pay.test.ts`.
Both were seen to fail with the check for another network taken out.
