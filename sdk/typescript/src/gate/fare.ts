// What a card signs at a gate: a transfer, a debit, or a hold.

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import type { Address } from "../account.js";
import type { Hex } from "../borsh.js";
import { DEFAULT_LIFETIME_MS, MAX_LIFETIME_MS } from "../signing.js";
import { headOf, type Transaction, verifyTransaction } from "../transaction.js";
import { millisOf } from "../transfer.js";

/** A gate knows a card by its key. */
export const cardOf = (fare: Transaction) => headOf(fare).signer;

export function holdOf(fare: Transaction) {
  const action = "operation" in fare ? fare.operation.action : undefined;
  return action?.kind === "authorize" && action.reserve ? action : undefined;
}

/** Whom it pays or may pay, and how much at most. */
function legsOf(fare: Transaction): { payee: Address; amount: bigint }[] {
  if ("transfer" in fare) return [fare.transfer];
  const [{ action }, hold] = [fare.operation, holdOf(fare)];
  if (hold) return hold.payees.map((payee) => ({ payee, amount: hold.limit }));
  return action.kind === "debit" ? action.legs : [];
}

export const priceOf = (fare: Transaction): bigint => legsOf(fare)[0]?.amount ?? 0n;

/** What it pays `merchant`, or holds for it. */
export const paidTo = (merchant: Address, fare: Transaction): bigint =>
  legsOf(fare).reduce((sum, leg) => (leg.payee === merchant ? sum + leg.amount : sum), 0n);

/** For the network that it names. A gateway's "invalid" proves nothing, but the gate can see that for itself. */
export function isWellSigned(fare: Transaction): boolean {
  try {
    verifyTransaction(fare, headOf(fare).network);
    return true;
  } catch {
    return false;
  }
}

/**
 * Rule 3: whether it may still open the barrier. One that is dated too far ahead was signed under a wrong clock, and a hold
 * that is half over could be released in mid-journey.
 */
export function isLive(fare: Transaction, now: number): boolean {
  const [expiry, hold] = [millisOf(headOf(fare).expiry), holdOf(fare)];
  const isStale = hold && now > (expiry - DEFAULT_LIFETIME_MS + millisOf(hold.until)) / 2;
  return now <= expiry && expiry <= now + MAX_LIFETIME_MS && !isStale;
}

/** `gate:`, with which the nonce of a gate's fare begins. */
const OF_A_GATE = "676174653a";
/** Rule 2: so long after a tap, its rider may have left. */
export const RIDER_WAITS_MS = 5_000;

export const nonceOfAGate = (): Hex => OF_A_GATE + bytesToHex(randomBytes(11));

/** A gate goes by its own clock, which may be as far behind as the readings that it accepts. */
const MOST_BEHIND_MS = 10_000;

/** How many ms a second tap can still get a ride for it, if a gate has made it. An office's refund waits that out. */
export function mayOpenFor({ nonce, expiry }: { nonce: Hex; expiry: bigint }, now: number): number {
  if (!nonce.startsWith(OF_A_GATE)) return 0;
  return Math.max(0, Math.min(millisOf(expiry) - now, MAX_LIFETIME_MS) + RIDER_WAITS_MS + MOST_BEHIND_MS);
}
