// README.md is the manual, and docs/formats.md gives the bytes.

export { type Address, addressOf, parseAddress } from "./account.js";
export type { Archive, ArchivedAuthorization, Paging, Period } from "./archive/index.js";
export type {
  ArchivedEvent,
  ArchivedTransfer,
  CsvLine,
  EventPage,
  Movement,
  Page,
  StatementLine,
  Total,
} from "./archive/shapes.js";
export { AttestedBalance, verifyAttestedBalance } from "./attested.js";
export {
  type Authorization,
  type Control,
  controlOf,
  isControl,
  isKeyDeposit,
  isLien,
  kindOf,
  remainingOf,
} from "./authorization.js";
export type { Balance } from "./balance.js";
export type { Batching } from "./batch.js";
export { decode, encode, type Hex } from "./borsh.js";
export { GOVERNANCE, type Header, headerHash, shardName } from "./certificate.js";
export { Client, type Options, type TopUp } from "./client.js";
export { Committees, Introduction } from "./committees.js";
export type { Directory, Retirement } from "./directory.js";
export { DemoAccount, ERROR_CODES, type ErrorCode, Invalid, type Reason, Unknown, type Verdict } from "./errors.js";
export type { Charge } from "./gate/charge.js";
export type { Refunds, Report } from "./gate/reports.js";
export { BaseGate } from "./gate/rules.js";
export type { GateStore } from "./gate/state.js";
export type { GateTerms } from "./gate/terms.js";
export { Till } from "./gate/till.js";
export type { Patience } from "./gateway.js";
export { type Genesis, genesisFromBytes, genesisFromJson, genesisHash } from "./genesis.js";
export { Proof } from "./hash.js";
export { type Keyed, UNUSED } from "./idempotency.js";
export type { Card, CardStatus } from "./office/card.js";
export { Stopped } from "./office/desk.js";
export { type Collected, Office } from "./office/index.js";
export type { Unfinished } from "./office/payout.js";
export type { Plan } from "./office/plan.js";
export type { Funding } from "./office/prepare.js";
export { Operation, operationId, SignedOperation, type Unsigned, verifyOperation } from "./operation.js";
export type { Payment, Submission } from "./outcome.js";
export { Reading, verifyReading } from "./reading.js";
export {
  type AnyReceipt,
  accountOf,
  anchoredHeader,
  legsOf,
  OperationReceipt,
  openReceipt,
  Receipt,
  settlementOf,
  verifyInHistory,
  verifyReceipt,
} from "./receipt.js";
export { asRider } from "./rider.js";
export { formatReceipt, parseAnyReceipt, parseReceipt, type SavedReceipt } from "./saved.js";
export type { Denial } from "./settlement.js";
export {
  type Authority,
  authorityOf,
  type Fare,
  type ForAccount,
  type Intent,
  type Share,
  type Signatory,
  signOperation,
  signTransfer,
} from "./signing.js";
export { ReadToken } from "./token.js";
export { idOf, type Transaction } from "./transaction.js";
export {
  expiryOf,
  isPastGrace,
  SignedTransfer,
  Transfer,
  transferId,
  verifyTransfer,
} from "./transfer.js";
export { type OperationSigner, type Signer, Wallet } from "./wallet.js";
