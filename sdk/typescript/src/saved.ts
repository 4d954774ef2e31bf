// M5: a receipt as a file, the same that `ridgeline pay --receipt` writes and `ridgeline verify` reads.

import { base64 } from "@scure/base";
import { decode, encode, list, struct } from "./borsh.js";
import { headerHash, shardName } from "./certificate.js";
import { type Committees, Introduction } from "./committees.js";
import { ensure, parsing } from "./errors.js";
import { anchoredHeader, Receipt } from "./receipt.js";

/** A file has the later one only if its balance is sealed. */
const VERSIONS = ["4", "5"];
/** Enough for about twelve changes of keys. Older ones are left out. */
const MAX_INTRODUCTION_BYTES = 16 << 10;
/** A string, with its colon if it is a name; or a number. */
const JSON_TOKEN = /"[^"\\]*(?:\\.[^"\\]*)*"(\s*:)?|(-?\d[\d.eE+-]*)/g;

const ReceiptProof = struct({ receipt: Receipt, introductions: list(Introduction) });

/** Nothing in it is to be believed until it is verified. */
export interface SavedReceipt {
  receipt: Receipt;
  /** They lead to its committee: from the genesis, unless the oldest are left out. */
  introductions: Introduction[];
}

/** What a receipt says, for people. */
function summaryOf(receipt: Receipt) {
  const { transfer, settlement, anchor } = receipt;
  const { statement } = anchor.certified.certificate;
  const header = anchoredHeader(receipt);
  return {
    outcome: settlement.outcome.kind,
    id: settlement.id,
    network: transfer.network,
    payer: transfer.payer,
    payee: transfer.payee,
    amount: transfer.amount,
    reference: transfer.reference,
    ...(settlement.seal ? {} : { balance: settlement.balance }),
    time: header.time,
    shard: shardName(settlement.position.shard),
    height: settlement.position.height,
    index: settlement.position.index,
    block: headerHash(header),
    certificate: statement.kind === "commit" ? "commit" : "fast",
    epoch: statement.epoch,
    view: statement.view,
  };
}

/** The text of its file. `committees` must be those by which it was verified, or a later state of them. */
export function formatReceipt(receipt: Receipt, committees: Committees): string {
  const { shard, epoch } = receipt.anchor.certified.header;
  const path = committees.pathTo(shard, epoch);
  let room = MAX_INTRODUCTION_BYTES;
  const lastLeftOut = path.findLastIndex(({ introduction }) => {
    room -= encode(Introduction, introduction).length;
    return room < 0;
  });
  const introductions = path.slice(lastLeftOut + 1).map(({ introduction }) => introduction);
  // `JSON.stringify` takes no bigint, and a double would round it.
  const summary = Object.entries(summaryOf(receipt)).map(
    ([name, value]) => `    "${name}": ${typeof value === "string" ? JSON.stringify(value) : value}`,
  );
  const fields = [
    `"version": ${VERSIONS[receipt.settlement.seal ? 1 : 0]}`,
    `"summary": {\n${summary.join(",\n")}\n  }`,
    `"proof": "${base64.encode(encode(ReceiptProof, { receipt, introductions }))}"`,
    ...(lastLeftOut < 0 ? [] : [`"needs_epoch": ${path[lastLeftOut]?.epoch}`]),
  ];
  return `{\n  ${fields.join(",\n  ")}\n}\n`;
}

/** From a receipt file, or a receipt's bare bytes. Throws `Invalid` if it is neither, or if its summary was altered. */
export function parseReceipt(file: Uint8Array | string): SavedReceipt {
  if (typeof file === "string") return parseText(file.replace(/^\ufeff/, ""));
  // Bare bytes always hold a zero, and UTF-8 text never does.
  if (file.includes(0)) return { receipt: decode(Receipt, file), introductions: [] };
  return parseText(new TextDecoder().decode(file));
}

function parseText(text: string): SavedReceipt {
  let names = 0;
  const exact = text.replace(JSON_TOKEN, (token, colon, number) => {
    if (colon !== undefined) names += 1;
    return number === undefined ? token : `"${number}"`;
  });
  const file = parsing("this is not a receipt file, or it is damaged", () => ({ ...JSON.parse(exact) }));
  ensure(typeof file.proof === "string", "Malformed", "this is not a receipt file: it has no proof");
  const readable = `this SDK reads only receipts of format version ${VERSIONS.join(" or ")}`;
  ensure(VERSIONS.includes(file.version), "Malformed", readable);
  const bytes = parsing("the receipt's proof is damaged", () => base64.decode(file.proof));
  const saved = decode(ReceiptProof, bytes);
  // A reader might take an unknown or repeated field for proven.
  const proven = Object.entries(summaryOf(saved.receipt));
  const hasNoOthers = names === 3 + proven.length + Number("needs_epoch" in file);
  const isTrue = hasNoOthers && proven.every(([name, value]) => file.summary?.[name] === String(value));
  ensure(isTrue, "WrongSubject", "the receipt's summary has been altered: it is not what its proof shows");
  return saved;
}
