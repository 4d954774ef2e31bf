// I6: only an archive lists the plain payments that name a fare, as every refund did before rules 8.

import type { Address } from "../account.js";
import type { Paging } from "../archive/index.js";
import type { Hex } from "../borsh.js";
import { Unknown } from "../errors.js";
import { accountOf, idOf, legsOf, sumOf } from "../operation.js";
import { type AnyReceipt, anchoredHeader } from "../receipt.js";
import { DEFAULT_PATIENCE_MS, type Desk } from "./desk.js";

/** `next:`, with which a numbered nonce begins. */
const NUMBERED = "6e6578743a";
const GLANCE_MS = 1_000;

export interface OlderRefund {
  id: Hex;
  amount: bigint;
  /** In its fare's series, which the ledger still checks. A payout's line may bear a fare's id too, and has none. */
  number: number | null;
  /** The end of its nonce, which is that of its idempotency key. */
  tag: Hex;
}

/** The merchant's own, each proven. The list reaches as far as the client's read token. */
export const olderRefunds = (desk: Desk, merchant: Address, fare: AnyReceipt): Promise<OlderRefund[]> =>
  paidBack(desk, fare, idOf(fare), merchant);

/** What gates of formats 4 and 5 gave back, from any account. A token for one account shows only the merchant's. */
export async function olderReturns(desk: Desk, merchant: Address, fare: AnyReceipt): Promise<OlderRefund[]> {
  const reference = `unused/${idOf(fare).slice(0, 32)}`;
  // The search then reaches every credit that the rider's balance shows. A shard that is down shows none.
  const half = { ...desk.patience, patienceMs: (desk.patience.patienceMs ?? DEFAULT_PATIENCE_MS) / 2 };
  await desk.client.balance(accountOf(fare), half).catch((error) => error instanceof Unknown || Promise.reject(error));
  // It asks briefly, since a refusal is tried again while any gateway is down.
  const glance = { ...desk.unproven, limit: 1, acceptGaps: true, patienceMs: GLANCE_MS };
  const lacksScope = await desk.client.archive.search(accountOf(fare), reference, glance).then(
    () => false,
    // A 401 may come from a spare gateway that has yet to get the token, so it is no reason to look at less.
    (error) => error instanceof Unknown && error.code === "forbidden",
  );
  return paidBack(desk, fare, reference, lacksScope ? merchant : undefined);
}

async function paidBack(desk: Desk, fare: AnyReceipt, reference: string, from?: Address): Promise<OlderRefund[]> {
  const rider = accountOf(fare);
  const search = (it: Paging) => desk.client.archive.search(from ?? rider, reference, { ...it, outgoing: !!from });
  const rows = await desk.wholeList(anchoredHeader(fare).time, search);
  const older: OlderRefund[] = [];
  for (const id of new Set(rows.filter((it) => it.outcome === "paid" && it.payee === rider).map((it) => it.id))) {
    const receipt = await desk.prove(id, from);
    const amount = sumOf(legsOf(receipt).filter((it) => it.payee === rider && it.reference === reference));
    const { nonce, action } = "transfer" in receipt ? { ...receipt.transfer, action: null } : receipt.operation;
    const debit = action?.kind === "debit" ? action : null;
    // The ledger counts those of rules 8 itself.
    if (amount === 0n || debit?.refund) continue;
    const isOfSeries = debit?.expected === null && debit.legs.length === 1 && nonce.startsWith(NUMBERED);
    const number = isOfSeries ? Number.parseInt(nonce.slice(18, 20) + nonce.slice(16, 18), 16) : null;
    older.push({ id, amount, number, tag: nonce.slice(20) });
  }
  return older;
}
