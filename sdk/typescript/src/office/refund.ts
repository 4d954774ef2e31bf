// P18: the ledger keeps a fare's refunds within the fare, and pays each key once (I4). It does not know that the fare was paid.

import { parseAddress } from "../account.js";
import type { Hex } from "../borsh.js";
import { ensure, Unknown } from "../errors.js";
import { mayOpenFor } from "../gate/fare.js";
import { RefusedByAll, sleep } from "../gateway.js";
import { keyOfText } from "../idempotency.js";
import { type EarlierRefunds, idOf, shareOf, sumOf } from "../operation.js";
import { type AnyReceipt, settlementOf } from "../receipt.js";
import { holderOf, type Signatory } from "../signing.js";
import { type Desk, hidden, type Ruling, requireKey, Stopped, type Why } from "./desk.js";
import { type OlderRefund, olderRefunds, olderReturns } from "./older.js";

export interface RefundOrder {
  /** Its id, for an archive to look up; or its receipt, which is verified again. */
  fare: Hex | AnyReceipt;
  amount: bigint;
  /** It names one of this fare's refunds. */
  idempotencyKey: string;
}

export interface Refunded {
  /** Of the debit that paid it. */
  id: Hex;
  /** False if an earlier call with this idempotency key paid it. */
  isNew: boolean;
}

const ANSWERS: Why[] = ["repeated", "key-reused", "exceeds-fare", "forgotten", "not-authorized"];

export async function refund(desk: Desk, by: Signatory, order: RefundOrder): Promise<Refunded> {
  const { amount, idempotencyKey } = order;
  ensure(amount > 0n, "ZeroAmount", "a refund's amount must be above zero");
  const merchant = parseAddress(holderOf(by).account);
  const fare = await paidFare(desk, order.fare);
  const paid = settlementOf(fare).outcome.kind === "paid" ? shareOf(fare, merchant) : 0n;
  if (paid === 0n) throw new Stopped("exceeds-fare", "that fare paid nothing to this account");

  const send = (earlier?: EarlierRefunds) =>
    desk.submit(by, { kind: "refund", fare, amount, idempotencyKey, earlier }, ANSWERS);
  await sleep(mayOpenFor("transfer" in fare ? fare.transfer : fare.operation, Date.now()), desk.patience.signal);
  const { id, failure, first, refunded } = await afterPlainRefunds(desk, by, fare, order, send);
  if (failure === null) return { id, isNew: true };
  // The client's later reads of the rider then include the first.
  if (first) return desk.read(merchant).then(() => ({ id: first, isNew: false }));
  if (failure === "forgotten") throw hidden("a refund of that fare");
  if (failure === "key-reused")
    throw new Stopped(failure, "this key has refunded another amount of that fare. Another refund needs another key");
  if (failure === "exceeds-fare")
    throw new Stopped(failure, `that fare paid ${paid} to this account, of which ${refunded} was refunded already`);
  if ("authorization" in by) requireKey(await desk.standing(by), by);
  throw new Stopped(failure, `the refund ${id} changed nothing: ${failure}`);
}

async function paidFare({ client, patience }: Desk, fare: Hex | AnyReceipt): Promise<AnyReceipt> {
  const receipt = await (typeof fare === "string" ? client.lookUp(fare, patience) : client.confirm(fare, patience));
  if (receipt === null) throw new Stopped("no-such-fare", `the archive has no fare ${fare}`);
  if ("operation" in receipt && "refund" in receipt.operation.action)
    throw new Stopped("no-such-fare", `${idOf(receipt)} is a refund, and no fare`);
  return receipt;
}

/** What was paid back by plain payments, which the ledger does not count. It reaches the block that is now being made. */
async function plainRefunds(desk: Desk, by: Signatory, fare: AnyReceipt): Promise<[OlderRefund[], OlderRefund[]]> {
  const [hasPast, merchant] = [desk.client.genesis.version < 8, parseAddress(holderOf(by).account)];
  // A 401 for a token may come from a gateway that has yet to get it.
  const lacks = ["no-archive", desk.client.hasBearer ? "forbidden" : "unauthorized"];
  const borne = (error: unknown) => {
    if (hasPast || !(error instanceof RefusedByAll && error.refusals.every((it) => lacks.includes(it.code))))
      throw error;
    return error;
  };
  const unread = await desk.readAnew(by).then(() => undefined, borne);
  const asking = Promise.all([olderRefunds(desk, merchant, fare), hasPast ? olderReturns(desk, merchant, fare) : []]);
  const lists = await asking.catch(borne);
  // With no archive to ask, a network that has always counted refunds goes by its own count.
  if (lists instanceof Unknown) return [[], []];
  if (unread) throw unread;
  return lists;
}

/** I6: the ledger checks how many numbers the older refunds take. Where it cannot, it says `gap`. */
async function afterPlainRefunds(
  desk: Desk,
  by: Signatory,
  fare: AnyReceipt,
  { amount, idempotencyKey }: RefundOrder,
  send: (earlier?: EarlierRefunds) => Promise<Ruling>,
): Promise<Ruling> {
  const attempt = async (): Promise<Ruling> => {
    const [older, returns] = await plainRefunds(desk, by, fare);
    const [id, same] = [idOf(fare), older.find((it) => it.tag === keyOfText(idempotencyKey).slice(20))];
    if (same)
      return same.amount === amount ? { id, failure: "repeated", first: same.id } : { id, failure: "key-reused" };
    const sum = sumOf(older) + sumOf(returns);
    let count = 0;
    while (older.some((it) => it.number === count)) count++;
    return send(sum > 0n ? { count, sum } : undefined);
  };
  const ruling = await attempt();
  // The second list reaches that denial, so it must have what the first lacked.
  return ruling.failure === "forgotten" ? attempt() : ruling;
}
