// I1: a payment may carry a key of its caller's, and its account then has one success for that key.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { type Hex, hex, oneOf, struct, u16, type Value } from "./borsh.js";
import { ensure } from "./errors.js";

export const IdempotencyKey = hex(16);
/** And the default. */
export const MOST_KEY_DAYS = 400;

/** I4: the key under which gates give back a fare that opened nothing. */
export const UNUSED = Symbol("unused");

export const Idempotency = struct({
  key: IdempotencyKey,
  /** It is kept for the rest of the day, and so many more. */
  days: u16,
  /** I6: whether the ledger looks for the same among what was paid before rules 8. */
  past: oneOf(["none", "ask", "checked"]),
});
export type Idempotency = Value<typeof Idempotency>;

export interface Keyed {
  /** The account has one success for each key, whoever signs, and from whichever machine. Any text that names what is paid. */
  idempotencyKey?: string | undefined;
  /** For how many days after today the ledger keeps the key: 1 to 400, and 400 unless given. */
  keyDays?: number | undefined;
  /** For a key that stands for something which may have been paid before rules 8, as a payout's does. */
  past?: Idempotency["past"];
}

export function keyOfText(text: string | typeof UNUSED): Hex {
  if (text === UNUSED) return "00".repeat(16);
  // Each half of a surrogate pair would be encoded as the same character, so two keys would be one.
  ensure(typeof text === "string" && !/\p{Cs}/u.test(text), "Malformed", "an idempotency key is well-formed text");
  return bytesToHex(sha256(utf8ToBytes(text)).subarray(0, 16));
}

export const areKeyDays = (days: number): boolean => Number.isInteger(days) && days >= 1 && days <= MOST_KEY_DAYS;

/** The field of an action, or nothing without a key. */
export function idempotencyOf({ idempotencyKey, keyDays, past = "none" }: Keyed): { idempotency?: Idempotency } {
  if (idempotencyKey === undefined) {
    ensure(keyDays === undefined, "BadTerms", "`keyDays` needs an `idempotencyKey`");
    return {};
  }
  ensure(idempotencyKey !== "", "Malformed", "an idempotency key may not be empty");
  const days = keyDays ?? MOST_KEY_DAYS;
  ensure(areKeyDays(days), "BadTerms", `\`keyDays\` is a whole number from 1 to ${MOST_KEY_DAYS}`);
  return { idempotency: { key: keyOfText(idempotencyKey), days, past } };
}
