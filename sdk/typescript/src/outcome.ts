// M4: what a client learns of a transfer or an operation that it has sent.

import type { Hex } from "./borsh.js";
import type { ErrorCode, Reason, Verdict } from "./errors.js";
import type { Operation } from "./operation.js";
import { type AnyReceipt, type OperationReceipt, type Receipt, settlementOf } from "./receipt.js";
import { type Denial, type Denied, verdictOf } from "./settlement.js";
import type { Transaction } from "./transaction.js";
import type { SignedTransfer } from "./transfer.js";

type Ending<R> =
  | { outcome: "paid"; receipt: R }
  /** Final: the payer had too little; or, with a `denial`, it is frozen or has a new key. */
  | { outcome: "declined"; code: "declined"; denial?: Denial; receipt: R }
  /** Final: no money moved, and none will. */
  | { outcome: "expired"; code: "expired"; receipt: R }
  /** Final: it is past its grace, and five validators have signed that it never ran (M9). */
  | { outcome: "never-executed"; code: "never-executed"; detail: string }
  /** These bytes can never be paid, so none were sent. If they come from a damaged file, the true ones may have been paid. */
  | { outcome: "invalid"; code: "invalid"; reason: Verdict; detail: string }
  /**
   * It may have been paid, or may yet be. Send the same signed bytes again; never sign anew. With `isRefused`, a gateway
   * says that the fault is the caller's: its token, its clock or its settings.
   */
  | { outcome: "unknown"; code: ErrorCode; reason: Reason; detail: string; isRefused?: true };

/** A client learns exactly one of these. Only `paid` means that money moved. */
export type Payment = Ending<Receipt>;

/** P8: an operation has three more. */
export type Submission =
  | Ending<OperationReceipt>
  /** An authorization was made, or closed. */
  | { outcome: "done"; receipt: OperationReceipt }
  /** Final: nothing changed. A denied capture may follow one that was paid. */
  | ({ outcome: "denied"; code: "denied"; receipt: OperationReceipt } & Denied)
  /**
   * I1: the same has succeeded before under this idempotency key, and nothing moved this time. `first` is its id, or null
   * if that was before rules 8. The receipt proves the repeat.
   */
  | { outcome: "repeated"; first: Hex | null; receipt: OperationReceipt };

export type EndingOf<T extends Transaction> = T extends SignedTransfer ? Payment : Submission;

/** Of a verified receipt. */
export function endingOf(receipt: AnyReceipt): Payment | Submission {
  const { kind, ...why } = verdictOf(settlementOf(receipt));
  if (kind === "paid" || kind === "done") return { outcome: kind, receipt } as Submission;
  const isKeyed = "operation" in receipt && hasKey(receipt.operation);
  if (isKeyed && "denial" in why && why.denial === "repeated")
    return { outcome: "repeated", first: why.first ?? null, receipt };
  if ("denial" in why && why.denial === "gap") {
    const detail =
      "an upgrade or a recovery may have left out its key. The owner must run `ridgeline reconcile`. " +
      "Under a hold or a mandate, go by your own books, and send what is unpaid with no key";
    return { outcome: "unknown", code: "gap", reason: "gap", detail };
  }
  return { outcome: kind, code: kind, ...why, receipt } as Submission;
}

const hasKey = ({ action }: Operation) => "idempotency" in action || "refund" in action;
