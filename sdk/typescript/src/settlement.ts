// M4, P8: a block's record of what became of a transfer, an operation, or one leg of a debit.

import { hexToBytes } from "@noble/hashes/utils.js";
import { type Codec, decode, type Hex, hex, oneOf, option, struct, u32, u64, type Value } from "./borsh.js";
import { Shard } from "./certificate.js";
import { Bucket } from "./directory.js";
import { Hash, hashOf } from "./hash.js";
import { Signature } from "./signature.js";

const CreditRoute = struct({ shard: Shard, position: option(u64), generation: u32 });
const Head = struct({ id: Hash, expiry: u64, position: struct({ shard: Shard, height: u64, index: u32 }) });
const Tail = struct({ bucket: Bucket, generation: u32 });
const Seal = struct({ check: hex(16), masked: u64 });

const DENIALS = [
  ...(["not-authorized", "not-permitted", "lapsed", "wrong-payees", "unexpected-total", "over-limit"] as const),
  ...(["too-many", "not-overdue", "repeated", "forgotten", "repeat-of", "key-reused", "exceeds-fare"] as const),
  ...(["too-old", "too-many-keys", "gap", "frozen", "not-controller"] as const),
];
const DenialTag = oneOf(DENIALS);
/** docs/payments.md says what each means. */
export type Denial = Exclude<Value<typeof DenialTag>, "repeat-of">;

export interface Denied {
  denial: Denial;
  /** With `repeated`: the id of what succeeded under this key, unless that was before rules 8. */
  first?: Hex;
  /** With `exceeds-fare`: the sum of the fare's refunds so far. */
  refunded?: bigint;
}

const Denied: Codec<Denied> = {
  read(input) {
    const denial = DenialTag.read(input);
    if (denial === "repeat-of") return { denial: "repeated", first: Hash.read(input) };
    return denial === "exceeds-fare" ? { denial, refunded: u64.read(input) } : { denial };
  },
  write({ denial, first, refunded }, output) {
    DenialTag.write(first === undefined ? denial : "repeat-of", output);
    if (first !== undefined) Hash.write(first, output);
    if (refunded !== undefined) u64.write(refunded, output);
  },
};

/** Those that a transfer can have. */
export type TransferOutcome =
  ({ kind: "paid" } & Value<typeof CreditRoute>) | { kind: "declined" } | { kind: "expired" };
export type Outcome = TransferOutcome | { kind: "done" } | ({ kind: "denied" } & Denied);

export interface Settlement<O = Outcome> extends Value<typeof Head>, Value<typeof Tail> {
  outcome: O;
  /** The payer's, after it. Null while it is sealed (see `openReceipt`), or if its signer may not see it (P8). */
  balance: bigint | null;
  /** From rules 5 on. It is encoded in place of `balance`. */
  seal?: Value<typeof Seal>;
}

/** One byte says both the outcome, and how the balance is shown. */
const FORMS = [
  ...(["plain", "sealed", "absent"] as const).flatMap((shown) =>
    (["paid", "declined", "expired"] as const).map((kind) => ({ kind, shown })),
  ),
  { kind: "done", shown: "absent" },
  { kind: "denied", shown: "absent" },
] as const;
const Form = oneOf(FORMS);

export const Settlement: Codec<Settlement> = {
  read(input) {
    const [{ id, expiry, position }, { kind, shown }] = [Head.read(input), Form.read(input)];
    let outcome: Outcome;
    if (kind === "paid") outcome = { kind, ...CreditRoute.read(input) };
    else outcome = kind === "denied" ? { kind, ...Denied.read(input) } : { kind };
    const balance = shown === "plain" ? u64.read(input) : null;
    const [sealed, { bucket, generation }] = [shown === "sealed" && { seal: Seal.read(input) }, Tail.read(input)];
    return { id, expiry, position, outcome, balance, bucket, generation, ...sealed };
  },
  write(settlement, output) {
    const { outcome, balance, seal } = settlement;
    const shown = seal ? "sealed" : balance === null ? "absent" : "plain";
    Head.write(settlement, output);
    Form.write(FORMS.find((it) => it.kind === outcome.kind && it.shown === shown) as Value<typeof Form>, output);
    if (outcome.kind === "paid") CreditRoute.write(outcome, output);
    if (outcome.kind === "denied") Denied.write(outcome, output);
    if (seal) Seal.write(seal, output);
    else if (balance !== null) u64.write(balance, output);
    Tail.write(settlement, output);
  },
};

/** Its outcome, with the `denial` of a decline that is not for want of money. A seal that nothing opens says so (C3, C4). */
export function verdictOf({ outcome, seal }: Settlement): Outcome | ({ kind: "declined" } & Denied) {
  if (outcome.kind !== "declined" || seal?.check !== "00".repeat(16) || seal.masked > 1n) return outcome;
  return { kind: "declined", denial: seal.masked ? "frozen" : "not-authorized" };
}

/** V1: with the payer's `balance`, if this is the signature under which it was executed. */
export function unsealed<S extends Settlement>(settlement: S, signature: Hex): S {
  const [{ seal }, pad] = [settlement, hashOf("pad", Signature, signature)];
  if (seal?.check !== pad.slice(16, 48)) return settlement;
  return { ...settlement, balance: seal.masked ^ decode(u64, hexToBytes(pad.slice(0, 16))) };
}
