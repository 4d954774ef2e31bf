// What a card signs at a gate: a transfer, a debit, or a hold.

import type { Address } from "../account.js";
import { sumOf } from "../operation.js";
import { DEFAULT_LIFETIME_MS, MAX_LIFETIME_MS } from "../signing.js";
import { headOf, type Transaction, verifyTransaction } from "../transaction.js";
import { millisOf } from "../transfer.js";

const MAX_HOLD_AGE_MS = 600_000;

/** A gate knows a card by its key. */
export const cardOf = (fare: Transaction) => headOf(fare).signer;

export function priceOf(fare: Transaction): bigint {
  if ("transfer" in fare) return fare.transfer.amount;
  const { action } = fare.operation;
  if (action.kind === "debit") return sumOf(action.legs);
  return action.kind === "authorize" ? action.limit : 0n;
}

/** Undefined for a hold. */
export function payeeOf(fare: Transaction): Address | undefined {
  if ("transfer" in fare) return fare.transfer.payee;
  return fare.operation.action.kind === "debit" ? fare.operation.action.legs[0]?.payee : undefined;
}

export const networkOf = (fare: Transaction) => ("transfer" in fare ? fare.transfer : fare.operation).network;

/** For the network that it names. A gateway's "invalid" proves nothing, but the gate can see that for itself. */
export function isWellSigned(fare: Transaction): boolean {
  try {
    verifyTransaction(fare, networkOf(fare));
    return true;
  } catch {
    return false;
  }
}

/** M2: whether no shard takes it yet. It was signed under a clock that was ahead. */
export function isPostdated(fare: Transaction, now: number): boolean {
  return millisOf(headOf(fare).expiry) > now + MAX_LIFETIME_MS;
}

/** P13: if it is a hold, the time from which anyone may release it. */
export function heldUntil(fare: Transaction): number | undefined {
  const action = "operation" in fare ? fare.operation.action : undefined;
  return action?.kind === "authorize" ? millisOf(action.until) : undefined;
}

/** Whether it is a hold that could be released in mid-journey. That pays for no ride. */
export function isStale(fare: Transaction, now: number): boolean {
  const [signed, until] = [millisOf(headOf(fare).expiry) - DEFAULT_LIFETIME_MS, heldUntil(fare)];
  return until !== undefined && now - signed > Math.min(MAX_HOLD_AGE_MS, (until - signed) / 2);
}
