// What a card signs at a gate: a transfer, a debit, or a hold.

import { sumOf } from "../operation.js";
import { headOf, type Transaction } from "../transaction.js";
import { millisOf } from "../transfer.js";

/** A gate knows a card by its key. */
export const cardOf = (fare: Transaction) => headOf(fare).signer;

export function priceOf(fare: Transaction): bigint {
  if ("transfer" in fare) return fare.transfer.amount;
  const { action } = fare.operation;
  if (action.kind === "debit") return sumOf(action.legs);
  return action.kind === "authorize" ? action.limit : 0n;
}

/** P13: whether it is a hold that anyone may have released. That pays for no ride. */
export function isOverdue(fare: Transaction, now: number): boolean {
  return (
    "operation" in fare && fare.operation.action.kind === "authorize" && millisOf(fare.operation.action.until) < now
  );
}
