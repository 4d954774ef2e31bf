// From what a caller wants to the transfer or the operation that a key signs.

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { type Address, parseAddress } from "./account.js";
import { NEVER } from "./authorization.js";
import { encode, type Hex } from "./borsh.js";
import { DemoAccount, ensure } from "./errors.js";
import type { Genesis } from "./genesis.js";
import { parseId } from "./hash.js";
import { idempotencyOf, type Keyed, keyOfText, type UNUSED } from "./idempotency.js";
import {
  type Action,
  accountOf,
  type ControlChange,
  type EarlierRefunds,
  idOf,
  Operation,
  operationId,
  type SignedOperation,
  type Unsigned,
} from "./operation.js";
import type { SignedTransfer } from "./transfer.js";
import { knownDemoAddresses, type OperationSigner, type Signer } from "./wallet.js";

export const DEFAULT_LIFETIME_MS = 30_000;
export const MAX_LIFETIME_MS = 120_000;

export interface Share {
  to: Address;
  amount: bigint;
  /** A note for the payee's books, of up to 64 bytes. */
  reference?: string;
}

interface Lifetime {
  /** How long it may take to reach its shard: 30 s unless given, and two minutes at most. */
  lifetimeMs?: number;
}

export interface Fare extends Share, Lifetime {
  /** 16 bytes in hexadecimal. Random unless given. */
  nonce?: Hex;
}

/** A card, a mandate or a hold, with the key that may use it. */
export interface Authority {
  account: Address;
  authorization: Hex;
  signer: OperationSigner;
}

/** An account's controller, or its owner after a change of key. */
export interface ForAccount {
  account: Address;
  signer: OperationSigner;
}

/** Whoever may sign an operation. */
export type Signatory = OperationSigner | Authority | ForAccount;

export const holderOf = (by: Signatory): ForAccount =>
  "signOperation" in by
    ? { account: by.address, signer: by }
    : { account: parseAddress(by.account), signer: by.signer };

interface Grant extends Keyed {
  /** The address of the key that may use it. */
  key: Address;
  reference?: string;
}

interface Allowance extends Grant {
  /** For each period, or without one for its whole life. */
  limit: bigint;
  periodS?: number;
  /** Its periods begin so much later than by UTC: 480 for a day at UTC-8. */
  shiftMinutes?: number;
  until?: Date;
}

export type Intent = Lifetime & {
  /** 16 bytes in hexadecimal. Random unless given. */
  nonce?: Hex;
} & (
    | ({ kind: "card" } & Allowance)
    | ({ kind: "mandate"; payees: Address[] } & Allowance)
    /** With no `payees` it pays anyone. A card's hold ends within 48 hours. */
    | ({ kind: "hold"; payees: Address[]; amount: bigint; until: Date } & Grant)
    /** A capture also closes its hold. With `expected`, either is denied unless that is the authorization's total. */
    | ({ kind: "debit" | "capture"; expected?: bigint } & Keyed & (Share | { legs: Share[] }))
    /** `amount` is all that you found available, even nothing. So under the same key, any amount is a repeat. */
    | ({ kind: "cash-out"; idempotencyKey: string } & Keyed & Share)
    /** The ledger does not know that `fare` was paid, so see to that first, as `Office.refund` does. */
    | {
        kind: "refund";
        fare: Unsigned;
        amount: bigint;
        idempotencyKey: string | typeof UNUSED;
        earlier?: EarlierRefunds;
      }
    | { kind: "close"; authorization: Hex }
    /** The controller signs these, or the owner if there is none. A new key closes all cards and mandates, unless it `keeps` them. */
    | { kind: "set-key"; key: Address; keeps?: boolean; reference?: string }
    | { kind: "set-controller"; key: Address | null; reference?: string }
    | { kind: "freeze" | "unfreeze"; reference?: string }
    | { kind: "set-mandate-key"; mandate: Hex; key: Address; reference?: string }
  );

/** What `signer` may use once this card, mandate or hold is `done`. It takes the signed operation, or its receipt. */
export function authorityOf({ operation }: { operation: Operation }, signer: OperationSigner): Authority {
  const { account, action } = operation;
  ensure(action.kind === "authorize" && action.key === signer.address, "WrongSubject", "it authorizes no such key");
  return { account, authorization: operationId(operation), signer };
}

/** Each call makes a new transfer. Never call it again for a fare whose outcome is unknown: resend the first. */
export async function signTransfer(
  genesis: Genesis,
  payer: Signer,
  fare: Fare,
  now = Date.now(),
): Promise<SignedTransfer> {
  const isKeyless = !idempotencyOf(fare as Keyed).idempotency;
  ensure(isKeyless, "BadTerms", "a transfer carries no idempotency key. Sign a debit");
  const head = newHead(genesis, fare, now);
  const transfer = { ...head, nonce: fare.nonce ?? head.nonce, payer: payer.address, ...legOf(genesis, fare) };
  return { transfer, signature: await payer.sign(transfer) };
}

/** The same goes for an operation. `by` is the account's own key, or one that it has authorized. */
export async function signOperation(
  genesis: Genesis,
  by: Signatory,
  intent: Intent,
  now = Date.now(),
): Promise<SignedOperation> {
  const { signer, account } = holderOf(by);
  const under = "authorization" in by ? parseId(by.authorization) : null;
  const [head, action] = [newHead(genesis, intent, now), actionOf(genesis, intent, under)];
  const operation = { ...head, nonce: intent.nonce ?? head.nonce, account, signer: signer.address, action };
  // So that no card is asked to sign what has no encoding.
  encode(Operation, operation);
  return { operation, signature: await signer.signOperation(operation) };
}

function newHead({ network }: Genesis, { lifetimeMs = DEFAULT_LIFETIME_MS }: Lifetime, now: number) {
  ensure(lifetimeMs <= MAX_LIFETIME_MS, "TooLong", "`lifetimeMs` is two minutes at most");
  return { network, nonce: bytesToHex(randomBytes(16)), expiry: BigInt(Math.floor(now + lifetimeMs)) * 1000n };
}

function realAddress(genesis: Genesis, role: string, text: string): Address {
  const address = parseAddress(text);
  if (!genesis.derivedKeys && knownDemoAddresses().has(address)) throw new DemoAccount(`the ${role} ${address}`);
  return address;
}

export function legOf(genesis: Genesis, { to, amount, reference = "" }: Share) {
  return { payee: realAddress(genesis, "payee", to), amount, reference };
}

function actionOf(genesis: Genesis, intent: Intent, under: Hex | null): Action {
  const debit = { kind: "debit", authorization: under, expected: null, close: false } as const;
  const reference = ("reference" in intent && intent.reference) || "";
  const control = (change: ControlChange): Action => ({ kind: "control", change, reference });
  const real = (key: Address) => realAddress(genesis, "key", key);
  switch (intent.kind) {
    case "set-key":
      return control({ kind: "set-key", key: real(intent.key), keeps: intent.keeps ?? false });
    case "set-controller":
      return control({ kind: "set-controller", key: intent.key === null ? null : real(intent.key) });
    case "freeze":
    case "unfreeze":
      return control({ kind: "set-frozen", isFrozen: intent.kind === "freeze" });
    case "set-mandate-key":
      return control({ kind: "set-mandate-key", mandate: parseId(intent.mandate), key: real(intent.key) });
    case "close":
      return { kind: "close", authorization: parseId(intent.authorization) };
    case "debit":
    case "capture": {
      const legs = ("legs" in intent ? intent.legs : [intent]).map((share) => legOf(genesis, share));
      const [expected, close] = [intent.expected ?? null, intent.kind === "capture"];
      return { ...debit, expected, close, legs, ...idempotencyOf(intent) };
    }
    case "cash-out":
      ensure(intent.idempotencyKey !== undefined, "BadTerms", "a cash-out needs an `idempotencyKey`");
      return { ...debit, legs: [legOf(genesis, intent)], all: true, ...idempotencyOf(intent) };
    case "refund": {
      const { amount, idempotencyKey, earlier = null } = intent;
      const fare =
        "transfer" in intent.fare ? { transfer: intent.fare.transfer } : { operation: intent.fare.operation };
      const legs = [{ payee: accountOf(fare), amount, reference: idOf(fare) }];
      return { ...debit, legs, refund: { key: keyOfText(idempotencyKey), earlier, fare } };
    }
    case "card":
    case "mandate":
    case "hold": {
      const { kind, until } = intent;
      const payees = ("payees" in intent ? intent.payees : []).map((it) => realAddress(genesis, "payee", it));
      const isBound = payees.length > 0;
      ensure(kind === "hold" || isBound === (kind === "mandate"), "BadTerms", "a mandate has payees, and a card none");
      const isDated = until === undefined ? kind !== "hold" : until instanceof Date && until.getTime() >= 0;
      ensure(isDated, "BadTerms", "`until` must be a valid Date, and a hold needs one");
      return {
        ...{ kind: "authorize", card: under, key: real(intent.key), payees },
        ...(kind === "hold"
          ? { limit: intent.amount, periodS: 0 }
          : { limit: intent.limit, periodS: intent.periodS ?? 0 }),
        ...{ until: until ? BigInt(until.getTime()) * 1000n : NEVER, reserve: kind === "hold", reference },
        ...(kind !== "hold" && intent.shiftMinutes ? { shiftMinutes: intent.shiftMinutes } : {}),
        ...idempotencyOf(intent),
      };
    }
    default:
      throw new TypeError(
        "an operation's kind is card, mandate, hold, debit, capture, cash-out, refund, close, freeze, unfreeze, set-key, set-controller or set-mandate-key",
      );
  }
}
