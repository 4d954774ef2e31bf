// P16: whether a card was good when it tapped. A mandate outlives its rider's cards, so its being open says nothing of that.

import type { Address } from "../account.js";
import { controlOf, kindOf } from "../authorization.js";
import type { Hex } from "../borsh.js";
import { Unknown } from "../errors.js";
import { parseId } from "../hash.js";
import { operationId } from "../operation.js";
import { anchoredHeader } from "../receipt.js";
import { millisOf } from "../transfer.js";
import { type Desk, least } from "./desk.js";

export interface Card {
  account: Address;
  authorization: Hex;
  key: Address;
}

export interface CardStatus {
  /** False if it is closed or has lapsed, while its account is frozen, or if it was never a card of that account and key. */
  isGood: boolean;
  /** The ledger shows that it was good before this time, in milliseconds since 1970. Charge no tap that is not earlier. */
  goodBeforeMs: number;
}

export async function cardStatus(desk: Desk, { account, authorization, key }: Card): Promise<CardStatus> {
  const [id, { authorizations, time }] = [parseId(authorization), await desk.read(account)];
  const open = authorizations.find((it) => it.id === id);
  const closed = open ? null : await desk.client.archive.authorization(account, id, desk.unproven);
  if (closed?.isOpen) throw new Unknown("stale", `the archive says that ${id} is open, and no balance shows it yet`);
  const card = open ?? (closed && !desk.client.hasTrustedGateway ? await termsOf(desk, account, id) : closed);
  if (card?.key !== key || kindOf(card) !== "card") return { isGood: false, goodBeforeMs: 0 };
  // C4: nothing shows when a freeze began, and nothing can be collected until it ends. Ask again then.
  if (open && controlOf(account, authorizations).isFrozen) return { isGood: false, goodBeforeMs: 0 };
  const end = least(card.until, open ? time : await closedAt(desk, account, id));
  return { isGood: open !== undefined && time <= card.until, goodBeforeMs: millisOf(end) };
}

/** By the receipt of the operation that made it. */
async function termsOf(desk: Desk, account: Address, id: Hex) {
  const receipt = await desk.prove(id, account);
  return "operation" in receipt && receipt.operation.action.kind === "authorize" ? receipt.operation.action : null;
}

/** By the receipt of its close, so that no gateway can put it later. */
async function closedAt(desk: Desk, account: Address, id: Hex): Promise<bigint> {
  const [last] = (
    await desk.client.archive.operationsUnder(account, id, { ...desk.patience, limit: 1, acceptGaps: true })
  ).items;
  // C3: a change of key does not name the cards that it closes, so no receipt proves that it was the first.
  if (last?.action.kind === "control") return 0n;
  if (last?.action.kind !== "close" || last.action.authorization !== id)
    throw new Unknown("gap", `the archive cannot prove when the card ${id} was closed`);
  return anchoredHeader(await desk.prove(operationId(last), account)).time;
}
