// P17: reserving a payout's money. Each part's hold has an idempotency key, so a part has one hold, whichever call has made it.

import type { Address } from "../account.js";
import { DEPOSIT, isControl, isKeyDeposit, MOST_HOLDS_OF_A_CARD, remainingOf, roomOf } from "../authorization.js";
import type { Hex } from "../borsh.js";
import { parseId } from "../hash.js";
import { keyOfText } from "../idempotency.js";
import { operationId, sumOf } from "../operation.js";
import { holderOf, type Signatory } from "../signing.js";
import { type Desk, hidden, type Proven, requireKey, Stopped, type Why } from "./desk.js";
import type { Part, Payout, Plan } from "./plan.js";

export interface Funding {
  /** The account's own key, or a card. It is also the key of the holds. */
  from: Signatory;
  /** When the holds become overdue, and anyone may release what is left in them. */
  until: Date;
  /** The same lines under another name are another payout. */
  name?: string;
}

type Past = "ask" | "checked";

export async function preparePayout(desk: Desk, payout: Payout, funding: Funding): Promise<Plan> {
  const [holder, holds] = [holderOf(funding.from), [] as Hex[]];
  await requireRoom(desk, payout, funding);
  for (const part of payout.parts) {
    const { id, isNew } = await holdFor(desk, part, funding).catch((error) => {
      if (!(error instanceof Stopped) || holds.length === 0) throw error;
      const advice = "Mend that and prepare again with this key, or close these holds";
      throw new Stopped(error.reason, `${error.message}. ${advice}: ${holds.join(", ")}`);
    });
    holds.push(id);
    if (isNew) continue;
    const hold = await desk.open({ ...holder, authorization: id });
    if (hold?.total !== 0n)
      throw new Stopped(
        "seen-before",
        `these lines were prepared before, and their hold ${id} has been used or closed`,
      );
    requireKey(hold, holder);
  }
  return payout.planWith(holder.account, holds);
}

function sendHold(desk: Desk, { amount, reference }: Part, { from, until }: Funding, past: Past, borne: Why[] = []) {
  const terms = { key: holderOf(from).signer.address, payees: [], amount, until, reference, idempotencyKey: reference };
  return desk.submit(from, { kind: "hold", ...terms, past }, ["repeated", "forgotten", ...borne]);
}

async function holdFor(desk: Desk, part: Part, funding: Funding): Promise<{ id: Hex; isNew: boolean }> {
  const [{ account }, send] = [holderOf(funding.from), (past: Past) => sendHold(desk, part, funding, past)];
  let { id, failure, first } = await send("ask");
  if (failure !== null && !first) {
    // I6: it was made before rules 8, or may have been.
    first = await archivedHold(desk, account, part, failure === "forgotten" ? 0n : undefined);
    if (!first && failure === "forgotten") {
      desk.requireOwnGateway();
      ({ id, failure, first } = await send("checked"));
    }
  }
  if (failure !== null && !first) throw hidden("a hold of this payout");
  return { id: first ?? id, isNew: failure === null };
}

/**
 * The part's hold, proven: the last with its key, since a key lapses, or else the oldest that bears its reference. It throws if
 * the archive may lack one from after `since`.
 */
async function archivedHold(desk: Desk, account: Address, { reference }: Part, since = 1n << 64n) {
  const listed = await desk.wholeList(since, (it) => desk.client.archive.operations(account, reference, it));
  const holds = listed.filter(({ action }) => action.kind === "authorize" && action.reference === reference);
  const key = keyOfText(reference);
  const hold = holds.find(({ action }) => "idempotency" in action && action.idempotency?.key === key) ?? holds.at(-1);
  if (hold) await desk.prove(operationId(hold), account);
  return hold && operationId(hold);
}

export async function recoverPlan(desk: Desk, payout: Payout, source: Omit<Funding, "until">): Promise<Plan> {
  const { account } = await desk.readAnew(source.from);
  const holds = await Promise.all(payout.parts.map((it) => archivedHold(desk, account, it, 0n)));
  if (holds.every((it) => it !== undefined)) return payout.planWith(account, holds);
  throw new Stopped("never-prepared", "the archive does not have the holds of such a payout from this account");
}

/** So that a payout which cannot be prepared whole locks nothing. */
async function requireRoom(desk: Desk, { parts }: Payout, funding: Funding): Promise<void> {
  const { account } = holderOf(funding.from);
  if (!lackOfRoom(await desk.read(account), parts, funding)) return;
  const [lack, first] = [lackOfRoom(await desk.readAnew(funding.from), parts, funding), parts[0] as Part];
  if (!lack) return;
  // The money may be gone because this payout has it, or has paid it. The ledger looks at a hold's key first, and then denies
  // one that has ended.
  const { failure } = await sendHold(desk, first, { ...funding, until: new Date(0) }, "ask", ["lapsed"]);
  if (failure === "lapsed" || (failure === "forgotten" && !(await archivedHold(desk, account, first)))) throw lack;
}

function lackOfRoom(
  { authorizations, available, time }: Proven,
  parts: Part[],
  { from }: Funding,
): Stopped | undefined {
  const open = authorizations.filter((it) => !isKeyDeposit(it) && !isControl(it));
  const card = open.find((it) => "authorization" in from && it.id === parseId(from.authorization));
  const ofCard = open.filter((it) => it.card === card?.id).length;
  // I3: an account that pays for its keys pays a unit for that of each hold.
  const needed = sumOf(parts) + BigInt(parts.length > 1 && authorizations.some(isKeyDeposit) ? parts.length : 0);
  if (card && needed > remainingOf(card, time))
    return new Stopped("over-limit", `the payout needs ${needed}, and the card has ${remainingOf(card, time)} left`);
  if (parts.length > Math.min(roomOf(authorizations), MOST_HOLDS_OF_A_CARD - ofCard))
    return new Stopped("too-many", `the account or the card has no room for ${parts.length} more holds`);
  const withDeposits = needed + DEPOSIT * BigInt(parts.length);
  if (withDeposits > available)
    return new Stopped("declined", `the payout needs ${withDeposits} with its deposits, and ${available} is available`);
}
