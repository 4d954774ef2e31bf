// M5: a receipt as a file, the same that `ridgeline pay --receipt` writes and `ridgeline verify` reads.

import { base64 } from "@scure/base";
import { kindOf, NEVER } from "./authorization.js";
import { decodeEither, encode, list, struct } from "./borsh.js";
import { headerHash, shardName } from "./certificate.js";
import { type Committees, Introduction } from "./committees.js";
import { ensure, parsing } from "./errors.js";
import { countNames, formatExactly, parseExactly } from "./json.js";
import type { Action } from "./operation.js";
import { type AnyReceipt, anchoredHeader, legsOf, OperationReceipt, Receipt, settlementOf } from "./receipt.js";

const VERSIONS = ["4", "5", "8"];
/** Enough for about twelve changes of keys. Older ones are left out. */
const MAX_INTRODUCTION_BYTES = 16 << 10;

const TransferProof = struct({ receipt: Receipt, introductions: list(Introduction) });
const OperationProof = struct({ receipt: OperationReceipt, introductions: list(Introduction) });

/** Nothing in it is to be believed until it is verified. */
export interface SavedReceipt<R = Receipt> {
  receipt: R;
  /** They lead to its committee: from the genesis, unless the oldest are left out. */
  introductions: Introduction[];
}

/** Only a receipt of rules 4 does. */
const showsBalance = (receipt: AnyReceipt) =>
  "transfer" in receipt && !receipt.settlement.seal && receipt.settlement.balance !== null;

/** What a receipt says, for people. */
function summaryOf(receipt: AnyReceipt) {
  const { kind, epoch, view } = receipt.anchor.certified.certificate.statement;
  return {
    ...("transfer" in receipt ? transferSummary(receipt) : operationSummary(receipt)),
    block: headerHash(anchoredHeader(receipt)),
    certificate: kind === "commit" ? "commit" : "fast",
    epoch,
    view,
  };
}

function transferSummary(receipt: Receipt) {
  const { network, payer, payee, amount, reference } = receipt.transfer;
  const { outcome, id, balance, position } = receipt.settlement;
  return {
    ...{ outcome: outcome.kind, id, network, payer, payee, amount, reference },
    ...(showsBalance(receipt) && { balance }),
    time: anchoredHeader(receipt).time,
    ...{ shard: shardName(position.shard), height: position.height, index: position.index },
  };
}

function operationSummary(receipt: OperationReceipt) {
  const { network, account, signer, action } = receipt.operation;
  const [{ outcome, id }, { time, shard, height }] = [settlementOf(receipt), anchoredHeader(receipt)];
  return {
    outcome: outcome.kind,
    ...(outcome.kind === "denied" && { denial: outcome.denial }),
    ...{ id, network, account, signer, action: wordOf(action) },
    authorization: ("card" in action ? action.card : "authorization" in action && action.authorization) || undefined,
    legs: legsOf(receipt).map(({ payee, amount, reference }) => ({ payee, amount, reference })),
    ...(action.kind === "authorize" && { terms: termsSummary(action) }),
    ...{ time, shard: shardName(shard), height },
  };
}

/** As the command and the gateway say it. */
function wordOf(action: Action): string {
  if (action.kind !== "control") return action.kind;
  const { change } = action;
  if (change.kind !== "set-frozen") return change.kind;
  return change.isFrozen ? "freeze" : "unfreeze";
}

function termsSummary(terms: Action & { kind: "authorize" }) {
  const { key, payees, limit, periodS, until, reference } = terms;
  return { kind: kindOf(terms), key, payees, limit, period_s: periodS, ...(until !== NEVER && { until }), reference };
}

/** The text of its file. `committees` must be those by which it was verified, or a later state of them. */
export function formatReceipt(receipt: AnyReceipt, committees: Committees): string {
  const { shard, epoch } = receipt.anchor.certified.header;
  const path = committees.pathTo(shard, epoch);
  let room = MAX_INTRODUCTION_BYTES;
  const lastLeftOut = path.findLastIndex(({ introduction }) => {
    room -= encode(Introduction, introduction).length;
    return room < 0;
  });
  const introductions = path.slice(lastLeftOut + 1).map(({ introduction }) => introduction);
  const proof =
    "transfer" in receipt
      ? encode(TransferProof, { receipt, introductions })
      : encode(OperationProof, { receipt, introductions });
  const [version, summary] = [versionOf(receipt), summaryOf(receipt)];
  return `${formatExactly({ version, summary, proof: base64.encode(proof), needs_epoch: path[lastLeftOut]?.epoch })}\n`;
}

/** The oldest whose readers can read it. An older one then asks for a newer build, and does not call it damaged. */
function versionOf(receipt: AnyReceipt): number {
  if ("transfer" in receipt) return showsBalance(receipt) ? 4 : 5;
  const { action } = receipt.operation;
  const isKeyed = ("idempotency" in action && action.idempotency) || ("refund" in action && action.refund);
  const isShifted = action.kind === "authorize" && action.shiftMinutes !== undefined;
  return isKeyed || isShifted || action.kind === "import" || action.kind === "control" ? 8 : 5;
}

/** From a receipt file, or a receipt's bare bytes. Throws `Invalid` if it is neither, or if its summary was altered. */
export function parseAnyReceipt(file: Uint8Array | string): SavedReceipt<AnyReceipt> {
  if (typeof file === "string") return parseText(file.replace(/^\ufeff/, ""));
  // Bare bytes always hold a zero, and UTF-8 text never does.
  if (file.includes(0)) return { receipt: decodeEither(Receipt, OperationReceipt, file), introductions: [] };
  return parseText(new TextDecoder().decode(file));
}

/** The same, for a caller who takes only a transfer's. */
export function parseReceipt(file: Uint8Array | string): SavedReceipt {
  const { receipt, introductions } = parseAnyReceipt(file);
  ensure("transfer" in receipt, "WrongSubject", "it is an operation's receipt: use `verifyAny` or `parseAnyReceipt`");
  return { receipt, introductions };
}

function parseText(text: string): SavedReceipt<AnyReceipt> {
  const file = parsing("this is not a receipt file, or it is damaged", () => ({ ...parseExactly(text) }));
  ensure(typeof file.proof === "string", "Malformed", "this is not a receipt file: it has no proof");
  const readable = `this SDK reads only receipts of format version ${VERSIONS.join(" or ")}`;
  ensure(VERSIONS.includes(file.version), "Malformed", readable);
  const bytes = parsing("the receipt's proof is damaged", () => base64.decode(file.proof));
  const saved = decodeEither(TransferProof, OperationProof, bytes);
  // A reader might take an unknown or repeated field for proven.
  const isControl = "operation" in saved.receipt && saved.receipt.operation.action.kind === "control";
  // Stored files may have this one word for every change of control.
  const broader = isControl && file.summary?.action === "control" && { action: "control" };
  const proven = formatExactly({ ...summaryOf(saved.receipt), ...broader });
  const hasNoOthers = countNames(text) === 3 + countNames(proven) + Number("needs_epoch" in file);
  const isTrue = hasNoOthers && isSame(parseExactly(proven), file.summary);
  ensure(isTrue, "WrongSubject", "the receipt's summary has been altered: it is not what its proof shows");
  return saved;
}

/** In any order of fields. */
function isSame(proven: unknown, said: unknown): boolean {
  if (!(proven instanceof Object && said instanceof Object)) return proven === said;
  const [ours, theirs] = [Object.entries(proven), new Map(Object.entries(said))];
  return ours.length === theirs.size && ours.every(([name, value]) => isSame(value, theirs.get(name)));
}
