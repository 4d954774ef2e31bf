// What a transfer and an operation have in common, so that both are sent and kept by the same code.

import type { Address } from "./account.js";
import { type Codec, decodeEither, encode, type Hex } from "./borsh.js";
import { Invalid } from "./errors.js";
import { SignedOperation, verifyOperation } from "./operation.js";
import { type AnyReceipt, OperationReceipt, Receipt } from "./receipt.js";
import { SignedTransfer, verifyTransfer } from "./transfer.js";

export { idOf } from "./operation.js";

export type Transaction = SignedTransfer | SignedOperation;

/** Where a gateway takes each kind, and what proves its outcome. */
export const TRANSFERS = { path: "/v1/transfers", codec: Receipt as Codec<AnyReceipt> };
export const OPERATIONS = { path: "/v1/operations", codec: OperationReceipt as Codec<AnyReceipt> };

export function headOf(signed: Transaction): { network: Hex; account: Address; signer: Address; expiry: bigint } {
  if ("operation" in signed) return signed.operation;
  const { network, payer, expiry } = signed.transfer;
  return { network, account: payer, signer: payer, expiry };
}

/** Q6: whether it can be declined. A lost card is closed without waiting for a top-up. */
export function needsMoney(signed: Transaction): boolean {
  if ("transfer" in signed) return true;
  const { action } = signed.operation;
  return action.kind !== "close" && !(action.kind === "control" && action.change.kind === "set-frozen");
}

export function verifyTransaction(signed: Transaction, network: Hex): void {
  if ("transfer" in signed) verifyTransfer(signed, network);
  else verifyOperation(signed, network);
}

/** D8: whether it is sound, and yet not for `ours`. It cannot run here, and may have been paid there. */
export function isOfAnotherNetwork(signed: Transaction, ours: Hex): boolean {
  const { network } = headOf(signed);
  if (network === ours) return false;
  try {
    verifyTransaction(signed, network);
    return true;
  } catch (error) {
    if (error instanceof Invalid) return false;
    throw error;
  }
}

export function encodeTransaction(signed: Transaction): Uint8Array {
  return "transfer" in signed ? encode(SignedTransfer, signed) : encode(SignedOperation, signed);
}

/** The bytes of one kind never verify as the other. */
export function decodeTransaction(bytes: Uint8Array): Transaction {
  return decodeEither(SignedTransfer, SignedOperation, bytes);
}
