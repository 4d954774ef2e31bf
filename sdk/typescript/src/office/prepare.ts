// P17: reserving a payout's money. Each part's hold bears the payout's hash, and the oldest that does is the part's for ever.

import { type Address, parseAddress } from "../account.js";
import { DEPOSIT, MOST_AUTHORIZATIONS, MOST_HOLDS_OF_A_CARD, remainingOf } from "../authorization.js";
import type { Hex } from "../borsh.js";
import { Unknown } from "../errors.js";
import { parseId } from "../hash.js";
import { type Operation, operationId, type SignedOperation, sumOf } from "../operation.js";
import { accountOf, settlementOf } from "../receipt.js";
import type { Authority } from "../signing.js";
import { millisOf } from "../transfer.js";
import type { OperationSigner } from "../wallet.js";
import { type Desk, hidden, type Proven, requireKey, type Standing, Stopped, type Why } from "./desk.js";
import type { Payout, Plan } from "./plan.js";

/** An operation that is signed later than this before its expiry may well arrive too late. */
const LEAST_LIFETIME_MS = 15_000;
const NO_ROOM: Why[] = ["declined", "over-limit", "too-many"];

export interface Funding {
  /** The account's own key, or a card. It is also the key of the holds. */
  from: OperationSigner | Authority;
  /** When the holds become overdue, and anyone may release what is left in them. */
  until: Date;
  /** The same lines under another name are another payout. */
  name?: string;
  /**
   * Your word that the lines were not prepared before this time. The archive may then lack older blocks, and the network
   * may have been recovered before it.
   */
  notBefore?: Date;
}

type Source = Omit<Funding, "until">;

interface Part {
  reference: string;
  amount: bigint;
  hold?: Standing & { madeBy: Operation };
}

function holderOf({ from }: Source): { account: Address; signer: OperationSigner } {
  return "authorization" in from
    ? { ...from, account: parseAddress(from.account) }
    : { account: from.address, signer: from };
}

const sinceOf = ({ notBefore }: Source): bigint => BigInt(Math.max(notBefore?.getTime() ?? 0, 0)) * 1000n;
const holdsOf = (parts: Part[]): Standing[] => parts.flatMap((it) => it.hold ?? []);
const idsOf = (parts: Part[]): Hex[] => holdsOf(parts).map((it) => it.id);
const isComplete = (parts: Part[]): boolean => parts.every((it) => it.hold);

export async function preparePayout(desk: Desk, payout: Payout, funding: Funding): Promise<Plan> {
  const holder = holderOf(funding);
  await desk.barrier(holder);
  for (let made = new Set<number>(); ; ) {
    const [proven, parts] = await survey(desk, payout, funding);
    for (const part of made) if (!parts[part]?.hold) throw hidden("a hold of this payout");
    await requireUnused(desk, parts, funding);
    for (const hold of holdsOf(parts)) requireKey(hold, holder);
    if (isComplete(parts)) return payout.planWith(holder.account, idsOf(parts));
    try {
      requireRoom(proven, parts, funding);
      made = await makeHolds(desk, parts, funding, made.has(0));
    } catch (error) {
      if (!(error instanceof Stopped) || holdsOf(parts).length === 0) throw error;
      const denial = await probeMissing(desk, parts, funding, ["not-authorized", "not-permitted"]);
      if (denial === "repeated") {
        made = new Set([parts.findIndex((it) => !it.hold)]);
        continue;
      }
      // The ledger tells a stranger nothing.
      if (denial !== "lapsed") {
        throw new Stopped(
          error.reason,
          `${error.message}. This key may make no hold, so the ledger cannot say whether any line is paid. Close these ` +
            `holds, and prepare the same lines under the same name with a key that may: ${idsOf(parts).join(", ")}`,
        );
      }
      throw new Stopped(
        error.reason,
        `${error.message}. No line is paid, and ${sumOf(parts.filter((it) => it.hold))} stays reserved. Mend that and ` +
          `prepare again with this key, or close these holds and prepare under another name: ${idsOf(parts).join(", ")}`,
      );
    }
  }
}

export async function recoverPlan(desk: Desk, payout: Payout, source: Source): Promise<Plan> {
  await desk.barrier(holderOf(source));
  const [{ account }, parts] = await survey(desk, payout, source);
  if (isComplete(parts)) return payout.planWith(account, idsOf(parts));
  throw new Stopped("never-prepared", "the archive does not have the holds of such a payout from this account");
}

/**
 * Finds each part's hold. It closes any other, which a call has made that did not know of that one yet, and returns a
 * reading from after that.
 */
async function survey(desk: Desk, payout: Payout, source: Source): Promise<[Proven, Part[]]> {
  const [holder, since] = [holderOf(source), sinceOf(source)];
  for (;;) {
    const [proven, parts]: [Proven, Part[]] = [await desk.read(holder.account), []];
    let isOutdated = false;
    for (const { reference, lines } of payout.parts) {
      const listed = (await desk.operations(proven, reference, since)).filter(
        ({ action }) => action.kind === "authorize" && action.reference === reference,
      );
      const [madeBy, part]: [Operation | undefined, Part] = [listed.pop(), { reference, amount: sumOf(lines) }];
      parts.push(part);
      if (!madeBy) continue;
      const oldest = operationId(madeBy);
      for (const id of listed.map(operationId)) {
        await closeSpare(desk, { ...holder, authorization: id }, oldest);
        isOutdated ||= proven.authorizations.some(
          (it) => it.id === id && it.reserve && it.key === holder.signer.address,
        );
      }
      part.hold = { ...(await desk.standing({ ...holder, authorization: oldest })), madeBy };
      if (!part.hold.isOpen) await requireMade(desk, holder.account, oldest);
    }
    if (!isOutdated) return [proven, parts];
  }
}

/** A list goes by block time, so across a move the spare may be the older of the two, and be in a plan. */
async function closeSpare(desk: Desk, spare: Authority, oldest: Hex): Promise<void> {
  let standing = await desk.standing(spare);
  if (standing.isOpen && standing.total === 0n) {
    await desk.close(spare);
    const open = (await desk.read(spare.account)).authorizations.map((it) => it.id);
    if (open.includes(standing.id) && open.indexOf(standing.id) < open.indexOf(oldest)) requireKey(standing, spare);
    standing = await desk.standing(spare);
  }
  if (standing.total > 0n) throw seenBefore(standing);
}

/** The ledger would know no debit of a hold that the gateway has made up. */
async function requireMade(desk: Desk, account: Address, hold: Hex): Promise<void> {
  const receipt = await desk.client.lookUp(hold, desk.patience);
  if (receipt && accountOf(receipt) === account && settlementOf(receipt).outcome.kind === "done") return;
  throw new Unknown("bad-answer", `the archive lists the hold ${hold}, and cannot prove it`);
}

/** No line is paid while a part has no hold. To be sure of that, it asks for one that has lapsed, which can only be denied. */
async function probeMissing(desk: Desk, parts: Part[], source: Source, borne: Why[] = []): Promise<Why | null> {
  const missing = parts.find((it) => !it.hold);
  if (!missing) return null;
  await desk.requireMemorySince(sinceOf(source), holderOf(source));
  const terms = {
    key: holderOf(source).signer.address,
    payees: [],
    until: new Date(0),
    nonce: desk.numbered(0, sinceOf(source)),
  };
  const signed = await desk.client.signOperation(source.from, { kind: "hold", ...missing, ...terms });
  return desk.attempt(signed, ["repeated", "lapsed", ...borne]);
}

async function requireUnused(desk: Desk, parts: Part[], source: Source): Promise<void> {
  const [used, closed] = [holdsOf(parts).find((it) => it.total > 0n), holdsOf(parts).find((it) => !it.isOpen)];
  if (used) throw seenBefore(used);
  if (!closed) return;
  if (isComplete(parts)) throw seenBefore(closed);
  if ((await probeMissing(desk, parts, source)) !== "lapsed") throw hidden("a hold of this payout");
  throw new Stopped(
    "abandoned",
    `these lines were only partly prepared, so none was paid, and their hold ${closed.id} is closed. Give them another name`,
  );
}

function seenBefore({ id }: Standing): Stopped {
  return new Stopped("seen-before", `these lines were prepared before, and their hold ${id} has been used or closed`);
}

/** So that a payout which cannot be prepared whole locks nothing. */
function requireRoom({ authorizations, available, time }: Proven, parts: Part[], { from }: Source): void {
  const missing = parts.filter((it) => !it.hold);
  const card = authorizations.find((it) => "authorization" in from && it.id === parseId(from.authorization));
  const ofCard = authorizations.filter((it) => it.card === card?.id).length;
  if (card && sumOf(missing) > remainingOf(card, time)) {
    throw new Stopped(
      "over-limit",
      `the payout needs ${sumOf(missing)}, and the card has ${remainingOf(card, time)} left`,
    );
  }
  if (missing.length > Math.min(MOST_AUTHORIZATIONS - authorizations.length, MOST_HOLDS_OF_A_CARD - ofCard)) {
    throw new Stopped("too-many", `the account or the card has no room for ${missing.length} more holds`);
  }
  const needed = sumOf(missing) + DEPOSIT * BigInt(missing.length);
  if (needed > available) throw new Stopped("declined", `the payout needs ${needed}, and ${available} is available`);
}

/**
 * Makes some of those that are missing, and returns the parts that now have one.
 *
 * The first part's comes alone. Calls that race for it take the others' nonce and times from the one that has won, so they
 * sign the same operations, which count once against the card's limit and its 8 holds.
 */
async function makeHolds(desk: Desk, parts: Part[], funding: Funding, hasMadeFirst: boolean): Promise<Set<number>> {
  const [{ from, until }, { signer }, first] = [funding, holderOf(funding), parts[0]?.hold?.madeBy];
  const isModel =
    hasMadeFirst && first?.signer === signer.address && millisOf(first.expiry) > Date.now() + LEAST_LIFETIME_MS;
  const made = new Set<number>();
  await desk.requireMemorySince(sinceOf(funding), holderOf(funding));
  for (const [part, { reference, amount, hold }] of parts.entries()) {
    if (hold || (part > 0 && !first)) continue;
    const sign = async (): Promise<SignedOperation> => {
      if (!isModel || first.action.kind !== "authorize") {
        const nonce = desk.numbered(0, sinceOf(funding));
        return desk.client.signOperation(from, {
          kind: "hold",
          key: signer.address,
          payees: [],
          until,
          reference,
          amount,
          nonce,
        });
      }
      // A proven reading has shown its hash as the id of an open hold of this key, so it is not just the gateway's word.
      const operation = { ...first, action: { ...first.action, limit: amount, reference } };
      return { operation, signature: await signer.signOperation(operation) };
    };
    // The next survey finds those that were made, and whether there is room for more.
    const failure = await desk
      .attempt(await sign(), [...NO_ROOM, "repeated", ...(isModel ? (["expired"] as const) : [])])
      .catch((error) => (error instanceof Stopped && made.size > 0 ? error.reason : Promise.reject(error)));
    // M10: a part has one hold, whichever call has made it.
    if (failure !== null && failure !== "repeated") break;
    made.add(part);
  }
  return made;
}
