// M9: a shard's word that a transfer or an operation never ran, and never will; or that it was paid.

import { Address, bucketOf } from "./account.js";
import { pair, struct, u64, type Value } from "./borsh.js";
import { ensureQuorum, Scope, Signatures, slotOf, verifySignatures } from "./certificate.js";
import { type Directory, routeOf } from "./directory.js";
import { ensure } from "./errors.js";
import { Hash, hashOf } from "./hash.js";
import { headOf, idOf, type Transaction } from "./transaction.js";
import { Network } from "./transfer.js";

export const AbsenceClaim = struct({ network: Network, account: Address, id: Hash, expiry: u64 });
/** An attested payment has the same form. */
export const AttestedAbsence = struct({ claim: AbsenceClaim, signatures: Signatures });
export type AttestedAbsence = Value<typeof AttestedAbsence>;

export type Fate = "absence" | "payment";

/** Throws `Invalid` unless it shows that fate of `signed`. `directory` must be a recent one of governance's own. */
export function verifyFate(
  fate: Fate,
  { claim, signatures }: AttestedAbsence,
  signed: Transaction,
  directory: Directory,
): void {
  const { network, account, expiry } = headOf(signed);
  ensure(claim.id === idOf(signed) && claim.account === account && claim.expiry === expiry, "WrongSubject");
  const committee = directory.committees[slotOf(routeOf(directory, bucketOf(account)).shard)];
  ensure(committee !== undefined, "WrongCommittee");
  ensure(claim.network === network && network === committee.scope.network, "WrongNetwork");
  ensureQuorum(signatures);
  verifySignatures(signatures, hashOf(fate, pair(Scope, AbsenceClaim), [committee.scope, claim]), committee);
}
