// P18: the refunds of a fare are a series (M10). Each takes the lowest number that no receipt shows to be paid, and the ledger
// denies a number that is. So a refund that is paid has counted all those before it, whatever the gateway left out.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { type Address, parseAddress } from "../account.js";
import type { ArchivedTransfer } from "../archive/shapes.js";
import type { Hex } from "../borsh.js";
import { ensure, Unknown } from "../errors.js";
import { sumOf } from "../operation.js";
import { type AnyReceipt, accountOf, anchoredHeader, legsOf, settlementOf } from "../receipt.js";
import type { Authority } from "../signing.js";
import { type Desk, hidden, lacksScope, type Proven, requireKey, Stopped } from "./desk.js";
import { numberOf, PROBE, SKEW_MICROS, tagOf } from "./serial.js";

export interface RefundOrder {
  fare: Hex;
  amount: bigint;
  idempotencyKey: string;
}

export interface Refunded {
  /** Of the debit that paid it. */
  id: Hex;
  /** False if an earlier call with this idempotency key paid it. */
  isNew: boolean;
}

interface Terms {
  to: Address;
  amount: bigint;
  reference: string;
  /** From the hash of the idempotency key. */
  tag: Hex;
}

/** A refund that is proven to be paid. */
interface Earlier {
  id: Hex;
  amount: bigint;
  tag: Hex;
  /** Null unless it is of the fare's series. A payout's line, for one, may bear the fare's id too. */
  number: number | null;
}

export async function refund(desk: Desk, card: Authority, order: RefundOrder): Promise<Refunded> {
  const { paid, time, terms } = await termsOf(desk, parseAddress(card.account), order);
  const { to, amount, reference, tag } = terms;
  const isChecked = await desk.heedsNumbers(card, to);
  for (let taken = -1; ; ) {
    const proven = await desk.read(card.account);
    const earlier = await provenAmong(desk, await desk.sent(proven, reference, time), terms, proven.account);
    const same = earlier.find((it) => it.tag === tag);
    if (same?.amount === amount) return { id: same.id, isNew: false };
    if (same) {
      throw new Stopped(
        "key-reused",
        `this key has refunded ${same.amount} of that fare. Another refund needs another key`,
      );
    }
    const refunded = sumOf(earlier) + sumOf(await returnsOf(desk, proven, terms, time));
    if (refunded + amount > paid) {
      throw new Stopped(
        "exceeds-fare",
        `that fare paid ${paid} to this account, of which ${refunded} was refunded already`,
      );
    }
    if (!isChecked) throw new Stopped("needs-upgrade", "a refund needs rules 6, under which the ledger checks it");
    let number = 0;
    while (number < PROBE && earlier.some((it) => it.number === number)) number++;
    if (number <= taken) throw hidden("a refund of that fare");

    requireKey(await desk.standing(card, to), card);
    await desk.requireMemorySince(time - SKEW_MICROS, card, to);
    const nonce = desk.numbered(number, time - SKEW_MICROS, tag);
    const id = await desk.submit(card, { kind: "debit", to, amount, reference, nonce }, ["repeated"]);
    if (id !== null) return { id, isNew: true };
    // The next list reaches this denial, so it must have that number.
    taken = number;
  }
}

/** With what the fare paid to the merchant, and when. */
async function termsOf(
  desk: Desk,
  merchant: Address,
  { fare, amount, idempotencyKey }: RefundOrder,
): Promise<{ terms: Terms; paid: bigint; time: bigint }> {
  ensure(amount > 0n, "ZeroAmount", "a refund's amount must be above zero");
  const receipt = await desk.client.lookUp(fare, desk.patience);
  if (receipt === null) throw new Stopped("no-such-fare", `the archive has no fare ${fare}`);
  const { id: reference, outcome } = settlementOf(receipt);
  const paid = outcome.kind === "paid" ? sumOf(legsOf(receipt).filter((it) => it.payee === merchant)) : 0n;
  const tag = tagOf(bytesToHex(sha256(utf8ToBytes(idempotencyKey)).subarray(0, 16)));
  return { terms: { to: accountOf(receipt), amount, reference, tag }, paid, time: anchoredHeader(receipt).time };
}

/** What gates gave back while a till could be any account. A token for one account shows only the merchant's own. */
async function returnsOf(desk: Desk, merchant: Proven, terms: Terms, since: bigint): Promise<Earlier[]> {
  const reference = `unused/${terms.reference.slice(0, 32)}`;
  const rows = (await desk.mayList(terms.to, reference))
    ? await desk
        .received(merchant, terms.to, reference, since)
        .catch((error) => (lacksScope(error) ? null : Promise.reject(error)))
    : null;
  return provenAmong(desk, rows ?? (await desk.sent(merchant, reference, since)), { ...terms, reference });
}

/** Those that paid the rider with this reference, by their receipts, and `from` that account if one is named. */
async function provenAmong(
  desk: Desk,
  rows: ArchivedTransfer[],
  { to, reference }: Terms,
  from?: Address,
): Promise<Earlier[]> {
  const earlier: Earlier[] = [];
  const listed = rows.filter((it) => it.outcome === "paid" && it.payee === to);
  for (const id of new Set(listed.map((it) => it.id))) {
    const receipt = await desk.client.lookUp(id, desk.patience);
    if (receipt === null)
      throw new Unknown("bad-answer", `the archive lists the refund ${id}, and has no receipt of it`);
    const amount = sumOf(legsOf(receipt).filter((it) => it.payee === to && it.reference === reference));
    if (amount > 0n && (!from || accountOf(receipt) === from) && settlementOf(receipt).outcome.kind === "paid") {
      earlier.push({ id, amount, ...placeOf(receipt) });
    }
  }
  return earlier;
}

function placeOf(receipt: AnyReceipt): Pick<Earlier, "tag" | "number"> {
  if ("transfer" in receipt) return { tag: tagOf(receipt.transfer.nonce), number: null };
  const { action, nonce } = receipt.operation;
  const isOfSeries = action.kind === "debit" && action.expected === null && action.legs.length === 1;
  return { tag: tagOf(nonce), number: isOfSeries ? numberOf(nonce) : null };
}
