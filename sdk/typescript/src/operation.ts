// P8 to P12, and I1 to I7: the operations on an account.

import { bytesToHex } from "@noble/hashes/utils.js";
import { Address, isUsable, isWeak, keyOf } from "./account.js";
import {
  atMost,
  bool,
  type Codec,
  converted,
  type Hex,
  hex,
  option,
  struct,
  u16,
  u32,
  u64,
  type Value,
  variants,
} from "./borsh.js";
import { ensure, Invalid } from "./errors.js";
import { Hash, hashOf } from "./hash.js";
import { areKeyDays, Idempotency, IdempotencyKey } from "./idempotency.js";
import { Signature, verifySignature } from "./signature.js";
import { Network, Nonce, Reference, Transfer, transferId } from "./transfer.js";

export const MAX_LEGS = 8;
const MAX_IMPORTED = 16;

export const Leg = struct({ payee: Address, amount: u64, reference: Reference });
export type Leg = Value<typeof Leg>;

const Authorize = struct({
  card: option(Hash),
  key: Address,
  payees: atMost(MAX_LEGS, "payees", Address),
  limit: u64,
  periodS: u32,
  until: u64,
  reserve: bool,
  reference: Reference,
});

const Debit = struct({
  authorization: option(Hash),
  expected: option(u64),
  close: bool,
  legs: atMost(MAX_LEGS, "legs", Leg),
});

const RowSubject = variants({
  payment: struct({ key: IdempotencyKey, terms: hex(16) }),
  refund: struct({ fare: hex(16), key: hex(6), amount: u64, isNumbered: bool }),
});
const Import = struct({
  entries: atMost(MAX_IMPORTED, "entries", struct({ subject: RowSubject, first: Hash, days: u16 })),
  isComplete: bool,
});

/** C1 to C5. */
const Control = struct({
  change: variants({
    "set-key": struct({ key: Address, keeps: bool }),
    "set-controller": struct({ key: option(Address) }),
    "set-frozen": struct({ isFrozen: bool }),
    "set-mandate-key": struct({ mandate: Hash, key: Address }),
  }),
  reference: Reference,
});
export type ControlChange = Value<typeof Control>["change"];

/** A transfer or an operation without its signature. A signed one has this form too, as does its receipt. */
export type Unsigned = { transfer: Transfer } | { operation: Operation };

/** I6: a fare's refunds that were sent as plain debits or transfers, and how many numbers of its series they take. */
export interface EarlierRefunds {
  count: number;
  sum: bigint;
}

export interface Refund {
  key: Hex;
  earlier: EarlierRefunds | null;
  fare: Unsigned;
}

/** Every payment is a debit, with a key or without. With `all`, its amount is not among what a repeat must have the same. */
export type Action =
  | ({ kind: "authorize"; idempotency?: Idempotency; shiftMinutes?: number } & Value<typeof Authorize>)
  | ({ kind: "debit"; idempotency?: Idempotency; all?: boolean; refund?: Refund } & Value<typeof Debit>)
  | { kind: "close"; authorization: Hex }
  | ({ kind: "import" } & Value<typeof Import>)
  | ({ kind: "control" } & Value<typeof Control>);

/** Every key in it is written as an address. */
export interface Operation {
  network: Hex;
  account: Address;
  signer: Address;
  nonce: Hex;
  expiry: bigint;
  action: Action;
}

function operationWith(fare: Codec<Unsigned>): Codec<Operation> {
  const earlier = option(struct({ count: u16, sum: u64 }));
  const encoded = variants({
    authorize: Authorize,
    debit: Debit,
    close: struct({ authorization: Hash }),
    pay: struct({ idempotency: Idempotency, all: bool, debit: Debit }),
    authorizeOnce: struct({ idempotency: Idempotency, terms: Authorize }),
    refund: struct({ refund: struct({ key: IdempotencyKey, earlier, fare }), debit: Debit }),
    import: Import,
    control: Control,
    authorizeShifted: struct({ shiftMinutes: u16, terms: Authorize }),
  });
  const action = converted<Value<typeof encoded>, Action>(
    encoded,
    (it) => {
      if (it.kind === "pay") return { kind: "debit", ...it.debit, idempotency: it.idempotency, all: it.all };
      if (it.kind === "refund") return { kind: "debit", ...it.debit, refund: it.refund };
      if (it.kind === "authorizeShifted") return { kind: "authorize", ...it.terms, shiftMinutes: it.shiftMinutes };
      return it.kind === "authorizeOnce" ? { kind: "authorize", ...it.terms, idempotency: it.idempotency } : it;
    },
    (it) => {
      if (it.kind === "debit" && it.refund) return { kind: "refund", refund: it.refund, debit: it };
      if (it.kind === "debit" && it.idempotency)
        return { kind: "pay", idempotency: it.idempotency, all: it.all ?? false, debit: it };
      if (it.kind === "authorize" && it.idempotency)
        return { kind: "authorizeOnce", idempotency: it.idempotency, terms: it };
      if (it.kind === "authorize" && it.shiftMinutes !== undefined)
        return { kind: "authorizeShifted", shiftMinutes: it.shiftMinutes, terms: it };
      return it;
    },
  );
  return struct({ network: Network, account: Address, signer: Address, nonce: Nonce, expiry: u64, action });
}

function refuseFare(): never {
  throw new Invalid("Malformed", "a fare is a transfer or a debit, and no refund");
}

const asPayment = (operation: Operation) => (operation.action.kind === "debit" ? operation : refuseFare());
/** It holds no refund, or bytes could nest them until the stack ends. */
const Payment = converted(operationWith({ read: refuseFare, write: refuseFare }), asPayment, asPayment);
const Fare = converted(
  variants({ transfer: struct({ transfer: Transfer }), operation: struct({ operation: Payment }) }),
  ({ kind: _, ...fare }): Unsigned => fare,
  (it) => ("transfer" in it ? { kind: "transfer" as const, ...it } : { kind: "operation" as const, ...it }),
);

export const Operation = operationWith(Fare);

export const SignedOperation = struct({ operation: Operation, signature: Signature });
export type SignedOperation = Value<typeof SignedOperation>;

/** Also that of the authorization that it makes. */
export function operationId(operation: Operation): Hex {
  return hashOf("operation", Operation, operation);
}

export function idOf(it: Unsigned): Hex {
  return "transfer" in it ? transferId(it.transfer) : operationId(it.operation);
}

/** The payer's. */
export function accountOf(it: Unsigned): Address {
  return "transfer" in it ? it.transfer.payer : it.operation.account;
}

/** Whom it pays, and how much, if its outcome is `paid`. */
export function legsOf(it: Unsigned): Leg[] {
  if ("transfer" in it) return [it.transfer];
  const { action } = it.operation;
  return action.kind === "debit" ? action.legs.filter(({ amount }) => amount > 0n) : [];
}

export function sumOf(legs: { amount: bigint }[]): bigint {
  return legs.reduce((sum, { amount }) => sum + amount, 0n);
}

export const shareOf = (fare: Unsigned, payee: Address): bigint =>
  sumOf(legsOf(fare).filter((it) => it.payee === payee));

/** Throws `Invalid` if no shard can ever run it. Whether its signer has the right is for the shard to say. */
export function verifyOperation({ operation, signature }: SignedOperation, network: Hex): void {
  const { account, signer, action } = operation;
  ensure(operation.network === network, "WrongNetwork");
  if (action.kind === "debit") {
    const { legs, all = false } = action;
    ensure(sumOf(legs) < 1n << 64n, "Overflow");
    ensure(sumOf(legs) > 0n || all, "ZeroAmount");
    ensure(action.authorization !== null || (action.expected === null && !action.close), "BadTerms");
    ensure(!all || legs.length === 1, "BadTerms", "a debit of all that is available has one leg");
    requireUsable(legs.map(({ payee }) => payee));
    if (action.refund) verifyRefund(action.refund.fare, account, legs);
  } else if (action.kind === "authorize") {
    ensure(action.limit > 0n, "ZeroAmount");
    ensure(!action.reserve || action.periodS === 0, "BadTerms");
    requireUsable([action.key, ...action.payees]);
    const { shiftMinutes } = action;
    const fitsPeriod = shiftMinutes === undefined || (60 * shiftMinutes < action.periodS && !action.idempotency);
    ensure(fitsPeriod, "BadTerms", "a shift is less than a period, and goes with no idempotency key");
  } else if (action.kind === "control") {
    requireUsable("key" in action.change && action.change.key ? [action.change.key] : []);
  } else if (action.kind === "import") {
    ensure(action.isComplete || action.entries.length > 0, "BadTerms", "an import has entries, or is complete");
  }
  const keys = "entries" in action ? action.entries : ("idempotency" in action && action.idempotency) || [];
  ensure([keys].flat().every(hasKeyDays), "BadTerms", "a key is kept for 1 to 400 days");
  ensure(!isWeak(keyOf(account)) && !isWeak(keyOf(signer)), "WeakKey");
  verifySignature(bytesToHex(keyOf(signer)), operationId(operation), signature);
}

const hasKeyDays = ({ days }: { days: number }) => areKeyDays(days);
const requireUsable = (named: Address[]) => ensure(named.every(isUsable), "WeakKey");

function verifyRefund(fare: Unsigned, merchant: Address, [leg, ...others]: Leg[]): void {
  ensure(shareOf(fare, merchant) > 0n, "BadTerms", "that fare pays this account nothing");
  const paysBack = leg?.payee === accountOf(fare) && leg.reference === idOf(fare) && others.length === 0;
  ensure(paysBack, "BadTerms", "a refund pays only its fare's account, with the fare's id as its reference");
}
