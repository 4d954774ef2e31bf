// Q7: one account's balance, for a reader who may not see the page of accounts that proves it.

import { Address } from "./account.js";
import { type Authorization, Authorizations } from "./authorization.js";
import { marked, pair, struct, u64, type Value } from "./borsh.js";
import { BlockId, ensureQuorum, headerHash, Scope, Signatures, verifySignatures } from "./certificate.js";
import type { Committees } from "./committees.js";
import { ensure } from "./errors.js";
import { hashOf } from "./hash.js";
import { Owners, type Reading } from "./reading.js";

interface BalanceClaim {
  block: Value<typeof BlockId>;
  account: Address;
  balance: bigint;
  authorizations?: Authorization[];
  owners: Owners;
}

export const BalanceClaim = struct<BalanceClaim>({
  block: BlockId,
  account: Address,
  balance: u64,
  authorizations: marked(Authorizations, ({ length }) => length === 0),
  owners: Owners,
});

export const AttestedBalance = struct({ claim: BalanceClaim, signatures: Signatures });
export type AttestedBalance = Value<typeof AttestedBalance>;

/** Throws `Invalid` unless it was true at the header of `reading`, which must be verified. See for yourself whose it is. */
export function verifyAttestedBalance(attested: AttestedBalance, reading: Reading, committees: Committees): void {
  const [{ claim, signatures }, { header }] = [attested, reading.at];
  ensure(claim.block.height === header.height && claim.block.hash === headerHash(header), "WrongBlock");
  const committee = committees.signersOf(header);
  ensureQuorum(signatures);
  verifySignatures(signatures, hashOf("balance", pair(Scope, BalanceClaim), [committee.scope, claim]), committee);
}
