// P18: a refund is a hold, and then its capture. The ledger puts all of an account's holds in one order, whichever keys made
// them, and captures each at most once. A hold is captured only if it fits beside the refunds that are paid and the older
// holds that still may be. So of any refunds that are paid, the one with the youngest hold has counted all the others.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { type Address, parseAddress } from "../account.js";
import type { Authorization } from "../authorization.js";
import type { Hex } from "../borsh.js";
import { ensure, Unknown } from "../errors.js";
import { type Operation, operationId, payingLegs, sumOf } from "../operation.js";
import { accountOf, anchoredHeader, legsOf, settlementOf } from "../receipt.js";
import type { Authority } from "../signing.js";
import { type Desk, OVERTAKEN, type Proven, requireKey, Stopped, unlisted } from "./desk.js";

/** For so long, a till that has died holds up other refunds of its fare. */
const HOLD_MS = 30_000;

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
  /** The hash of the idempotency key. Both the hold and its capture bear it. */
  nonce: Hex;
}

export async function refund(desk: Desk, card: Authority, order: RefundOrder): Promise<Refunded> {
  const waitOut = desk.waiter();
  const { paid, time, terms } = await termsOf(desk, parseAddress(card.account), order);
  const { to, amount, reference, nonce } = terms;
  const authorityOf = (hold: Authorization): Authority => ({ ...card, authorization: hold.id });
  let made: Hex | null = null;
  let refusal: Stopped | undefined;
  for (;;) {
    const proven = await desk.read(card.account);
    // In this order, so that a refund which is in the sum is also known by its nonce.
    const sent = await desk.sent(proven, reference, time);
    const listed = await desk.operations(proven, reference, time);
    if (made && !listed.some((it) => operationId(it) === made)) throw unlisted(made);
    const refunded = sumOf(sent.filter((it) => it.outcome === "paid" && it.payee === to));
    const claims = claimsIn(proven, listed, to);
    const ours = claims.filter(
      (it) => it.nonce === nonce && it.key === card.signer.address && it.limit === amount && it.total === 0n,
    );

    const same = listed.find((it) => it.nonce === nonce && paidBy(it, terms) > 0n);
    if (same || refunded + amount > paid) {
      for (const spare of ours) await desk.close(authorityOf(spare));
      if (same) return recall(same, terms);
      throw new Stopped(
        "exceeds-fare",
        `that fare paid ${paid} to this account, of which ${refunded} was refunded already`,
      );
    }

    const older = ours[0] ? claims.slice(0, claims.indexOf(ours[0])) : claims;
    const hasRoom = older.reduce((sum, it) => sum + it.limit, refunded + amount) <= paid;
    const rival = older.find((it) => it.nonce === nonce || !hasRoom);
    if (rival) {
      // Its till may have died. Once the hold is closed, the ledger denies a capture that is still on its way.
      if (rival.until >= proven.time || !(await desk.close(authorityOf(rival)))) {
        await waitOut(new Unknown("busy", `another refund of that fare is under way, with the hold ${rival.id}`));
      }
      refusal = undefined;
    } else if (ours[0]) {
      const id = await desk.submit(authorityOf(ours[0]), { kind: "capture", expected: 0n, ...terms }, OVERTAKEN);
      if (id !== null) return { id, isNew: true };
    } else {
      // A refusal counts only after another look, since the same refund may have taken the money meanwhile.
      if (refusal && refusal.reason !== "too-many") throw refusal;
      if (refusal) await waitOut(refusal);
      requireKey(await desk.standing(card), card);
      const hold = { key: card.signer.address, payees: [to], until: new Date(Number(proven.time / 1000n) + HOLD_MS) };
      try {
        [made, refusal] = [await desk.submit(card, { kind: "hold", ...hold, amount, reference, nonce }), undefined];
      } catch (error) {
        if (!(error instanceof Stopped)) throw error;
        refusal = error;
      }
    }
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
  const nonce = bytesToHex(sha256(utf8ToBytes(idempotencyKey)).subarray(0, 16));
  return { terms: { to: accountOf(receipt), amount, reference, nonce }, paid, time: anchoredHeader(receipt).time };
}

/** The open holds for refunds of the fare, oldest first. */
function claimsIn(proven: Proven, listed: Operation[], to: Address): (Authorization & { nonce: Hex })[] {
  const holds = listed.filter(({ action }) => action.kind === "authorize" && action.payees.join() === to);
  const nonces = new Map(holds.map((it) => [operationId(it), it.nonce]));
  return proven.authorizations.flatMap((hold) => {
    const nonce = nonces.get(hold.id);
    return hold.reserve && nonce ? [{ ...hold, nonce }] : [];
  });
}

function paidBy(operation: Operation, { to, reference }: Terms): bigint {
  return sumOf(payingLegs(operation).filter((it) => it.payee === to && it.reference === reference));
}

/** The result of a call whose idempotency key has paid `same` before. */
function recall(same: Operation, terms: Terms): Refunded {
  const sum = paidBy(same, terms);
  if (sum === terms.amount) return { id: operationId(same), isNew: false };
  throw new Stopped("key-reused", `this key has refunded ${sum} of that fare. Another refund needs another key`);
}
