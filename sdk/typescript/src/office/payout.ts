// P17: paying many lines, each once. Each part's hold bears the payout's hash, and the oldest that does is the part's for
// ever. Its total says which line is next.

import { type Address, parseAddress } from "../account.js";
import { DEPOSIT } from "../authorization.js";
import { forEachAtOnce } from "../batch.js";
import { MAX_LEGS, operationId, sumOf } from "../operation.js";
import type { Authority } from "../signing.js";
import type { OperationSigner } from "../wallet.js";
import { type Desk, OVERTAKEN, Stopped } from "./desk.js";
import type { Line, Payout, Plan } from "./plan.js";

export interface Funding {
  /** The account's own key, or a card. It is also the key of the holds. */
  from: OperationSigner | Authority;
  /** When the holds become overdue, and anyone may release what is left in them. */
  until: Date;
  /** The same lines under another name are another payout. */
  name?: string;
  /** Your word that the lines were not prepared before this time. The archive may then lack older blocks. */
  notBefore?: Date;
}

type Source = Omit<Funding, "until">;

function holderOf({ from }: Source): { account: Address; signer: OperationSigner } {
  return "authorization" in from
    ? { ...from, account: parseAddress(from.account) }
    : { account: from.address, signer: from };
}

export async function preparePayout(desk: Desk, payout: Payout, funding: Funding): Promise<Plan> {
  const { account, signer } = holderOf(funding);
  // Before the lists, so that no hold counts both as taken from this, and as missing.
  const { available } = await desk.client.balance(account, desk.patience);
  const missing = [];
  for (const { reference, lines } of payout.parts) {
    const hold = await holdOf(desk, reference, funding);
    if (hold) await requireUnused(desk, hold);
    else missing.push({ reference, amount: sumOf(lines) });
  }
  // So that a payout which is too large locks nothing. One hold needs no such care.
  const needed = sumOf(missing) + DEPOSIT * BigInt(missing.length);
  if (missing.length > 1 && needed > available) {
    throw new Stopped("declined", `the payout needs ${needed}, and ${available} is available`);
  }
  for (const part of missing) {
    const hold = { kind: "hold" as const, key: signer.address, payees: [], until: funding.until, ...part };
    await desk.submit(funding.from, hold).catch(async (error) => {
      // Another call may have made it meanwhile.
      if (!(error instanceof Stopped && (await holdOf(desk, part.reference, funding)))) throw error;
    });
  }
  // Only now is the archive known to have every hold that is older than ours.
  const plan = await recoverPlan(desk, payout, funding);
  for (const authorization of plan.holds) await requireUnused(desk, { account, authorization, signer });
  return plan;
}

export async function recoverPlan(desk: Desk, payout: Payout, source: Source): Promise<Plan> {
  const holds = [];
  for (const { reference } of payout.parts) {
    const hold = await holdOf(desk, reference, source);
    if (!hold)
      throw new Stopped("never-prepared", "the archive does not have the holds of such a payout from this account");
    holds.push(hold.authorization);
  }
  return payout.planWith(holderOf(source).account, holds);
}

/** The oldest. It closes any other, which a call has made that did not know of that one yet. */
async function holdOf(desk: Desk, reference: string, source: Source): Promise<Authority | undefined> {
  const [holder, since] = [holderOf(source), BigInt(source.notBefore?.getTime() ?? 0) * 1000n];
  const listed = await desk.wholeList(since, (it) => desk.client.archive.operations(holder.account, reference, it));
  const holds = listed
    .filter((it) => it.action.kind === "authorize")
    .map((it) => ({ ...holder, authorization: operationId(it) }));
  const oldest = holds.pop();
  for (const spare of holds) {
    await desk.close(spare);
    // Age goes by block time, so across a move a later hold may pass for older than one that has paid.
    const standing = await desk.standing(spare).catch((error) => {
      if (!(error instanceof Stopped && error.reason === "wrong-key")) throw error;
    });
    if (standing && standing.total > 0n) throw seenBefore(spare);
  }
  return oldest;
}

async function requireUnused(desk: Desk, hold: Authority): Promise<void> {
  const { isOpen, total } = await desk.standing(hold);
  if (!isOpen || total > 0n) throw seenBefore(hold);
}

function seenBefore(hold: Authority): Stopped {
  return new Stopped(
    "seen-before",
    `these lines were prepared before, and their hold ${hold.authorization} has been used or closed`,
  );
}

/** Returns the indexes of the lines that stay unpaid. */
export async function runPayout(desk: Desk, payout: Payout, plan: Plan, signer: OperationSigner): Promise<Set<number>> {
  const { account, holds, checksum } = plan;
  if (payout.planWith(account, holds).checksum !== checksum) {
    throw new Stopped("edited", "these are not the lines that were prepared, or the plan is damaged");
  }
  const unpaid = new Set<number>();
  await forEachAtOnce(holds.entries(), {}, async ([part, authorization]) => {
    const left = await runPart(desk, { account, authorization, signer }, payout.parts[part]?.lines ?? []);
    for (const { index } of left) unpaid.add(index);
  });
  return unpaid;
}

async function runPart(desk: Desk, hold: Authority, lines: Line[]): Promise<Line[]> {
  let [next, total] = [0, 0n];
  const legs = () => lines.slice(next, next + MAX_LEGS);
  const advance = () => {
    total += sumOf(legs());
    next += MAX_LEGS;
  };
  while (next < lines.length) {
    const standing = await desk.standing(hold);
    while (total < standing.total && next < lines.length) advance();
    if (standing.total !== total || standing.limit !== sumOf(lines)) {
      throw new Stopped(
        "tampered",
        `something other than this payout has made or debited the hold ${hold.authorization}`,
      );
    }
    if (!standing.isOpen) break;
    for (; next < lines.length; advance()) {
      const kind = next + MAX_LEGS >= lines.length ? "capture" : "debit";
      if (!(await desk.submit(hold, { kind, legs: legs(), expected: total }, OVERTAKEN))) break;
    }
  }
  return lines.slice(next);
}
