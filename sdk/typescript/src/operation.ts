// P8 to P12: the three operations on an account's authorizations.

import { bytesToHex } from "@noble/hashes/utils.js";
import { Address, isUsable, isWeak, keyOf } from "./account.js";
import { atMost, bool, type Hex, option, struct, u32, u64, type Value, variants } from "./borsh.js";
import { ensure } from "./errors.js";
import { Hash, hashOf } from "./hash.js";
import { Signature, verifySignature } from "./signature.js";
import { Network, Nonce, Reference } from "./transfer.js";

export const MAX_LEGS = 8;

export const Leg = struct({ payee: Address, amount: u64, reference: Reference });
export type Leg = Value<typeof Leg>;

const Action = variants({
  authorize: struct({
    card: option(Hash),
    key: Address,
    payees: atMost(MAX_LEGS, "payees", Address),
    limit: u64,
    periodS: u32,
    until: u64,
    reserve: bool,
    reference: Reference,
  }),
  debit: struct({
    authorization: option(Hash),
    expected: option(u64),
    close: bool,
    legs: atMost(MAX_LEGS, "legs", Leg),
  }),
  close: struct({ authorization: Hash }),
});
export type Action = Value<typeof Action>;

/** Every key in it is written as an address. */
export const Operation = struct({
  network: Network,
  account: Address,
  signer: Address,
  nonce: Nonce,
  expiry: u64,
  action: Action,
});
export type Operation = Value<typeof Operation>;

export const SignedOperation = struct({ operation: Operation, signature: Signature });
export type SignedOperation = Value<typeof SignedOperation>;

/** Also that of the authorization that it makes. */
export function operationId(operation: Operation): Hex {
  return hashOf("operation", Operation, operation);
}

export function payingLegs({ action }: Operation): Leg[] {
  return action.kind === "debit" ? action.legs.filter(({ amount }) => amount > 0n) : [];
}

export function sumOf(legs: { amount: bigint }[]): bigint {
  return legs.reduce((sum, { amount }) => sum + amount, 0n);
}

/** Throws `Invalid` if no shard can ever run it. Whether its signer has the right is for the shard to say. */
export function verifyOperation({ operation, signature }: SignedOperation, network: Hex): void {
  const { account, signer, action } = operation;
  ensure(operation.network === network, "WrongNetwork");
  const named: Address[] = [];
  if (action.kind === "debit") {
    ensure(sumOf(action.legs) < 1n << 64n, "Overflow");
    ensure(sumOf(action.legs) > 0n, "ZeroAmount");
    ensure(action.authorization !== null || (action.expected === null && !action.close), "BadTerms");
    named.push(...action.legs.map(({ payee }) => payee));
  } else if (action.kind === "authorize") {
    ensure(action.limit > 0n, "ZeroAmount");
    ensure(!action.reserve || action.periodS === 0, "BadTerms");
    named.push(action.key, ...action.payees);
  }
  ensure(!isWeak(keyOf(account)) && !isWeak(keyOf(signer)) && named.every(isUsable), "WeakKey");
  verifySignature(bytesToHex(keyOf(signer)), operationId(operation), signature);
}
