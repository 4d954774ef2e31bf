// M4: what a client learns of a transfer or an operation that it has sent.

import type { ErrorCode, Reason, Verdict } from "./errors.js";
import type { OperationReceipt, Receipt } from "./receipt.js";
import type { Denial } from "./settlement.js";
import type { Transaction } from "./transaction.js";
import type { SignedTransfer } from "./transfer.js";

type Ending<R> =
  | { outcome: "paid"; receipt: R }
  /** Final: the payer had too little. */
  | { outcome: "declined"; code: "declined"; receipt: R }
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

/** P8: an operation has two more. */
export type Submission =
  | Ending<OperationReceipt>
  /** An authorization was made, or closed. */
  | { outcome: "done"; receipt: OperationReceipt }
  /** Final: nothing changed. A denied capture may follow one that was paid. */
  | { outcome: "denied"; code: "denied"; denial: Denial; receipt: OperationReceipt };

export type EndingOf<T extends Transaction> = T extends SignedTransfer ? Payment : Submission;
