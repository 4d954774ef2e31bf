// P17: paying a payout's lines from its holds, each once. A hold's total says which line is next.

import { forEachAtOnce } from "../batch.js";
import { Unknown } from "../errors.js";
import { MAX_LEGS, operationId, sumOf } from "../operation.js";
import type { Authority, Share } from "../signing.js";
import type { OperationSigner } from "../wallet.js";
import { type Desk, hidden, isGap, OVERTAKEN, requireKey, Stopped, type Why } from "./desk.js";
import { type Line, Payout, type Plan } from "./plan.js";
import { PROBE } from "./serial.js";

/** What an error of `runPayout` has too, if the fate of some holds cannot be learned. All other lines are paid. */
export interface Unfinished<T> {
  /** Their holds were closed first. */
  unpaid: T[];
  /** They may or may not be paid. */
  unknown: T[];
}

/** Running it again would end the same way, so these must not hide what became of the other holds. */
const hidesAHold = (error: unknown): error is Error =>
  isGap(error) || (error instanceof Stopped && ["tampered", "no-such-authorization"].includes(error.reason));

/** Returns the lines that stay unpaid. */
export async function runPayout<T extends Share>(
  desk: Desk,
  shares: T[],
  plan: Plan,
  signer: OperationSigner,
): Promise<T[]> {
  const [{ account, holds, checksum }, payout] = [plan, new Payout(shares, plan.name)];
  if (payout.planWith(account, holds).checksum !== checksum) {
    throw new Stopped("edited", "these are not the lines that were prepared, or the plan is damaged");
  }
  const fates = new Map<number, keyof Unfinished<T>>();
  let cause: Error | undefined;
  await forEachAtOnce(holds.entries(), {}, async ([part, authorization]) => {
    const lines = payout.parts[part]?.lines ?? [];
    try {
      for (const { index } of await runPart(desk, { account, authorization, signer }, lines))
        fates.set(index, "unpaid");
    } catch (error) {
      if (!hidesAHold(error)) throw error;
      cause = error;
      for (const { index } of lines) fates.set(index, "unknown");
    }
  });
  const those = (fate: keyof Unfinished<T>): T[] => shares.filter((_, index) => fates.get(index) === fate);
  if (cause) throw Object.assign(cause, { unpaid: those("unpaid"), unknown: those("unknown") });
  // The lines' fate is settled, and a spare that stays is released when it is overdue.
  await closeSpares(desk, payout, plan, signer).catch(
    (error) => error instanceof Unknown || error instanceof Stopped || Promise.reject(error),
  );
  return those("unpaid");
}

/** A hold of a `preparePayout` that was killed in an outage can arrive after the plan is made. */
async function closeSpares(desk: Desk, payout: Payout, { account }: Plan, signer: OperationSigner): Promise<void> {
  const proven = await desk.read(account);
  const unused = proven.authorizations.filter((it) => it.key === signer.address && it.total === 0n);
  for (const { reference, lines } of payout.parts) {
    const sum = sumOf(lines);
    const alike = unused.filter((it) => it.limit === sum);
    if (alike.length === 0) continue;
    for (const authorization of (await desk.operations(proven, reference, proven.time)).map(operationId)) {
      if (alike.some((it) => it.id === authorization)) await desk.close({ account, authorization, signer });
    }
  }
}

async function runPart(desk: Desk, hold: Authority, lines: Line[]): Promise<Line[]> {
  let [next, total] = [0, 0n];
  const legs = () => lines.slice(next, next + MAX_LEGS);
  const advance = () => {
    total += sumOf(legs());
    next += MAX_LEGS;
  };
  const debit = async (since: bigint | null): Promise<Why | null> => {
    const [kind, number] = [next + MAX_LEGS >= lines.length ? "capture" : "debit", next / MAX_LEGS] as const;
    const intent = {
      kind,
      legs: legs(),
      expected: total,
      ...(number < PROBE && { nonce: desk.numbered(number, since) }),
    };
    return desk.attempt(await desk.client.signOperation(hold, intent), [...OVERTAKEN, "repeated"]);
  };
  while (next < lines.length) {
    const standing = await desk.standing(hold);
    requireKey(standing, hold);
    while (total < standing.total && next < lines.length) advance();
    if (standing.total !== total || standing.limit !== sumOf(lines)) {
      throw new Stopped(
        "tampered",
        `something other than this payout has made or debited the hold ${hold.authorization}`,
      );
    }
    if (!standing.isOpen && next < lines.length) {
      // M10: its total is the gateway's word. The ledger says whether the next debit was ever paid.
      await desk.requireMemorySince(0n, hold);
      const failure = await debit(0n);
      if (failure === "repeated") throw hidden("a debit of this payout");
      if (failure && !(await desk.read(hold.account)).authorizations.some((it) => it.id === hold.authorization)) break;
      continue;
    }
    while (next < lines.length && (await debit(null)) === null) advance();
  }
  return lines.slice(next);
}
