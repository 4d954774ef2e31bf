// M3 to M5: the proof that a gate holds of what became of a transfer, or of an operation.

import { atMost, type Codec, type Hex, option, pair, struct, u8, type Value, variants } from "./borsh.js";
import { FinalHeader, Header, headerHash } from "./certificate.js";
import type { Committees } from "./committees.js";
import { ensure } from "./errors.js";
import { Hash, hashOf, Proof, verifyProof } from "./hash.js";
import { legsOf, MAX_LEGS, Operation, operationId } from "./operation.js";
import { Settlement, type TransferOutcome, unsealed } from "./settlement.js";
import { Transfer, transferId } from "./transfer.js";

export { accountOf, legsOf } from "./operation.js";

const BlockRecord = variants({ settlement: Settlement });
const Anchor = struct({ certified: FinalHeader, ancestor: option(pair(Header, Proof)) });

export const Receipt = struct({
  transfer: Transfer,
  // One with another outcome decodes, and does not verify.
  settlement: Settlement as Codec<Settlement<TransferOutcome>>,
  proof: Proof,
  anchor: Anchor,
});
export type Receipt = Value<typeof Receipt>;

export const OperationReceipt = struct({
  operation: Operation,
  /** A paid debit has one for each leg above zero. All else has one. */
  settlements: atMost(MAX_LEGS, "settlements", pair(Settlement, Proof)),
  anchor: Anchor,
});
export type OperationReceipt = Value<typeof OperationReceipt>;

export type AnyReceipt = Receipt | OperationReceipt;

/** The header whose records hold the settlement: the certified one, or an ancestor of it (L5). */
export function anchoredHeader({ anchor }: AnyReceipt): Header {
  return anchor.ancestor?.[0] ?? anchor.certified.header;
}

export function settlementsOf(receipt: AnyReceipt): [Settlement, Proof][] {
  return "transfer" in receipt ? [[receipt.settlement, receipt.proof]] : receipt.settlements;
}

/** The one with the id and the outcome of what was signed. */
export function settlementOf(receipt: AnyReceipt): Settlement {
  const [first] = settlementsOf(receipt);
  ensure(first !== undefined, "WrongSubject");
  return first[0];
}

/** Throws `Invalid` unless it proves its settlements. They may say `declined`, or be of something that is not yours. */
export function verifyReceipt(receipt: AnyReceipt, network: Hex, committees: Committees): void {
  const { anchor } = receipt;
  ensure(networkOf(receipt) === network, "WrongNetwork");
  if (anchor.ancestor !== null) {
    const [header, place] = anchor.ancestor;
    verifyProof(place, headerHash(header), anchor.certified.header.history);
  }
  committees.verify(anchor.certified);
  const [settlements, ids] = [settlementsOf(receipt), idsDueIn(receipt)];
  ensure(settlements.length === ids.length && settlements.every(([{ id }], leg) => id === ids[leg]), "WrongSubject");
  for (const [settlement, proof] of settlements) {
    const leaf = hashOf("record", BlockRecord, { kind: "settlement", ...settlement });
    verifyProof(proof, leaf, anchoredHeader(receipt).records);
  }
}

function idsDueIn(receipt: AnyReceipt): Hex[] {
  const { kind } = settlementOf(receipt).outcome;
  if ("transfer" in receipt) {
    ensure(kind !== "done" && kind !== "denied", "WrongSubject");
    return [transferId(receipt.transfer)];
  }
  const id = operationId(receipt.operation);
  if (kind !== "paid") return [id];
  return legsOf(receipt).map((_, leg) => (leg === 0 ? id : hashOf("leg", pair(Hash, u8), [id, leg])));
}

/** V1: the same receipt, with the payer's `balance` if this is the signature under which it was executed. */
export function openReceipt<R extends AnyReceipt>(receipt: R, signature: Hex): R {
  if ("transfer" in receipt) return { ...receipt, settlement: unsealed(receipt.settlement, signature) };
  return { ...receipt, settlements: settlementsOf(receipt).map(([it, proof]) => [unsealed(it, signature), proof]) };
}

/** Throws `Invalid` unless `proof` shows that the receipt's block is in the history with this root. */
export function verifyInHistory(receipt: AnyReceipt, root: Hex, proof: Proof): void {
  verifyProof(proof, headerHash(anchoredHeader(receipt)), root);
}

export function networkOf(receipt: AnyReceipt): Hex {
  return ("transfer" in receipt ? receipt.transfer : receipt.operation).network;
}
