// P17: paying a payout's lines from its holds, each once. A hold's total says which line is next, and each debit has a key.

import { forEachAtOnce } from "../batch.js";
import { Unknown } from "../errors.js";
import { MAX_LEGS, operationId, sumOf } from "../operation.js";
import type { Authority, Share } from "../signing.js";
import type { OperationSigner } from "../wallet.js";
import { type Desk, hidden, isGap, OVERTAKEN, requireKey, Stopped, type Why } from "./desk.js";
import { type Line, type Part, Payout, type Plan } from "./plan.js";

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
  if (payout.planWith(account, holds).checksum !== checksum || holds.length !== payout.parts.length) {
    throw new Stopped("edited", "these are not the lines that were prepared, or the plan is damaged");
  }
  const fates = new Map<number, keyof Unfinished<T>>();
  let cause: Error | undefined;
  await forEachAtOnce(payout.parts.entries(), {}, async ([at, part]) => {
    try {
      const run = new PartRun(desk, { account, authorization: holds[at] as string, signer }, part);
      for (const { index } of await run.finish()) fates.set(index, "unpaid");
    } catch (error) {
      if (!hidesAHold(error)) throw error;
      cause = error;
      for (const { index } of part.lines) fates.set(index, "unknown");
    }
  });
  const those = (fate: keyof Unfinished<T>): T[] => shares.filter((_, index) => fates.get(index) === fate);
  if (cause) throw Object.assign(cause, { unpaid: those("unpaid"), unknown: those("unknown") });
  return those("unpaid");
}

/** I3: an account may have no unit left for a key's deposit, or no room for a key. */
const NO_ROOM_FOR_KEY: Why[] = ["declined", "too-many-keys"];

/** The debits of one hold. They are numbered from 0, and each pays eight lines. */
class PartRun {
  /** By number, the hold's total before each debit. The last is that after all. */
  readonly #totals = [0n];
  readonly #count: number;

  constructor(
    private readonly desk: Desk,
    private readonly hold: Authority,
    private readonly part: Part,
  ) {
    this.#count = Math.ceil(part.lines.length / MAX_LEGS);
    for (let at = 0; at < this.#count; at++) this.#totals.push((this.#totals[at] ?? 0n) + sumOf(this.#legs(at)));
  }

  /** Returns the lines that stay unpaid. */
  async finish(): Promise<Line[]> {
    for (let [next, repeated] = [0, -1]; next < this.#count; ) {
      const open = await this.desk.open(this.hold);
      // The last debit closes the hold. If that is a repeat, no archive need be asked.
      if (!open && [null, "repeated"].includes(await this.#debit(this.#count - 1))) {
        // The client's later reads of the payees then include all the debits.
        await this.desk.read(this.hold.account);
        break;
      }
      const standing = open ?? (await this.desk.standing(this.hold));
      requireKey(standing, this.hold);
      next = this.#totals.indexOf(standing.total);
      if (next < 0 || standing.limit !== this.part.amount || (standing.isOpen && next <= repeated)) {
        const why = `something other than this payout has made or debited the hold ${standing.id}, or paid its lines`;
        throw new Stopped("tampered", why);
      }
      if (!standing.isOpen) return this.#leftAfter(next);
      for (; next < this.#count; next++) {
        const failure = await this.#debit(next);
        if (failure === "repeated") repeated = next;
        if (failure) break;
      }
    }
    return [];
  }

  /** The archive says that the hold was closed after so many debits. The ledger must bear out that it was no more, and no fewer. */
  async #leftAfter(paid: number): Promise<Line[]> {
    if (paid < this.#count && (await this.#debit(paid)) === "repeated") throw hidden("a debit of this payout");
    if (paid > 0 && !(await this.#wasPaid(paid - 1)))
      throw new Unknown("gap", `nothing proves the total of the closed hold ${this.hold.authorization}`);
    return this.part.lines.slice(paid * MAX_LEGS);
  }

  /** By its key; or by its receipt, if it had no key or another signer. */
  async #wasPaid(number: number): Promise<boolean> {
    if ((await this.#debit(number)) === "repeated") return true;
    const [{ client, patience }, { account, authorization }] = [this.desk, this.hold];
    const { items } = await client.archive.operationsUnder(account, authorization, {
      ...patience,
      limit: 2,
      acceptGaps: true,
    });
    const debit = items.find(
      ({ action }) =>
        action.kind === "debit" && action.authorization === authorization && action.expected === this.#totals[number],
    );
    return debit !== undefined && Boolean(await this.desk.prove(operationId(debit), account));
  }

  /** Null if it is paid now. Without its key, what it expects still keeps it from being paid twice. */
  async #debit(number: number): Promise<Why | null> {
    const kind = number === this.#count - 1 ? "capture" : "debit";
    const intent = { kind, legs: this.#legs(number), expected: this.#totals[number] } as const;
    const keyed = { ...intent, idempotencyKey: `${this.part.keyPrefix}/${number}`, past: "checked" as const };
    const { failure } = await this.desk.submit(this.hold, keyed, [...OVERTAKEN, "repeated", ...NO_ROOM_FOR_KEY]);
    if (failure === null || !NO_ROOM_FOR_KEY.includes(failure)) return failure;
    return (await this.desk.submit(this.hold, intent, OVERTAKEN)).failure;
  }

  #legs(number: number): Line[] {
    return this.part.lines.slice(number * MAX_LEGS, (number + 1) * MAX_LEGS);
  }
}
