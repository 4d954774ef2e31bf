// P17: paying a payout's lines from its holds, each once. A hold's total says which line is next, and each debit has a key.

import { parseAddress } from "../account.js";
import { forEachAtOnce } from "../batch.js";
import { Unknown } from "../errors.js";
import { parseId } from "../hash.js";
import { MAX_LEGS, type Operation, operationId, sumOf } from "../operation.js";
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
    const run = new PartRun(desk, { account, authorization: holds[at] as string, signer }, part);
    const doubt = (error: unknown): Line[] => {
      if (!hidesAHold(error)) throw error;
      cause = error;
      return [];
    };
    const left = await run.payRest().catch(doubt);
    await run.proveEarlier().catch(doubt);
    for (const { index } of run.unprovenLines()) fates.set(index, "unknown");
    for (const { index } of left) fates.set(index, "unpaid");
  });
  const those = (fate: keyof Unfinished<T>): T[] => shares.filter((_, index) => fates.get(index) === fate);
  if (cause) throw Object.assign(cause, { unpaid: those("unpaid"), unknown: those("unknown") });
  return those("unpaid");
}

/** I3: an account may have no unit left for a key's deposit, or no room for a key. */
const NO_ROOM_FOR_KEY: Why[] = ["declined", "too-many-keys"];

const PROOFS_AT_ONCE = { concurrency: 32 };

/** The debits of one hold. They are numbered from 0, and each pays eight lines. */
class PartRun {
  /** By number, the hold's total before each debit. The last is that after all. */
  readonly #totals = [0n];
  readonly #count: number;
  /** How many debits the hold's total has gone past. Something else may have raised it, so that proves none of them. */
  #passed = 0;
  /** The debits whose receipts or keys show that they were paid. */
  readonly #proven = new Set<number>();

  constructor(
    private readonly desk: Desk,
    private readonly hold: Authority,
    private readonly part: Part,
  ) {
    this.#count = Math.ceil(part.lines.length / MAX_LEGS);
    for (let at = 0; at < this.#count; at++) this.#totals.push((this.#totals[at] ?? 0n) + sumOf(this.#legs(at)));
  }

  unprovenLines(): Line[] {
    return this.part.lines.filter((_, at) => !this.#proven.has(Math.floor(at / MAX_LEGS)));
  }

  /** Returns the lines that stay unpaid. */
  async payRest(): Promise<Line[]> {
    for (let repeated = -1; this.#passed < this.#count; ) {
      const open = await this.desk.open(this.hold);
      // The last debit closes the hold, which its key shows with no archive.
      if (!open && (await this.#proveByKey(this.#count - 1))) {
        this.#passed = this.#count;
        // The client's later reads of the payees then include all the debits.
        await this.desk.read(this.hold.account);
        break;
      }
      const standing = open ?? (await this.desk.standing(this.hold));
      requireKey(standing, this.hold);
      const isFirstLook = this.#passed === 0;
      this.#passed = this.#totals.findLastIndex((it) => it <= standing.total);
      const fits = this.#totals[this.#passed] === standing.total && standing.limit === this.part.amount;
      if (!fits || (standing.isOpen && this.#passed <= repeated)) throw this.#tampered();
      if (!standing.isOpen) return this.#left();
      // While the hold is open, the ledger shows its present key what other signers have paid.
      if (isFirstLook) await this.#proveByKeys();
      for (; this.#passed < this.#count; this.#passed++) {
        const failure = await this.#debit(this.#passed);
        if (failure === "repeated") repeated = this.#passed;
        if (failure) break;
        this.#proven.add(this.#passed);
      }
    }
    return [];
  }

  /** By their keys; or by their receipts, if they had none or the ledger does not show them to this signer. */
  async proveEarlier(): Promise<void> {
    await this.#proveByKeys();
    const [{ client, patience }, { account, authorization }] = [this.desk, this.hold];
    for (let cursor: string | null = null; this.#unproven().length > 0; ) {
      const paging = { ...patience, cursor, limit: 1000, acceptGaps: true };
      const { items, next, wholeSince } = await client.archive.operationsUnder(account, authorization, paging);
      await forEachAtOnce(items, PROOFS_AT_ONCE, async (operation) => {
        const number = this.#numberOf(operation);
        if (number === undefined) return;
        await this.desk.prove(operationId(operation), account);
        this.#proven.add(number);
      });
      if (next === null && this.#unproven().length > 0) {
        if (!wholeSince) throw this.#tampered();
        throw new Unknown("gap", `the archive lacks debits that the total of the hold ${authorization} counts`);
      }
      cursor = next;
    }
  }

  /** The archive says that the hold was closed here. The ledger can contradict that only if the next debit had a key. */
  async #left(): Promise<Line[]> {
    if (this.#passed === this.#count) return [];
    if ((await this.#debit(this.#passed)) === "repeated") throw hidden("a debit of this payout");
    if (this.desk.client.hasTrustedGateway) return this.part.lines.slice(this.#passed * MAX_LEGS);
    const why = `only a gateway's word says that the closed hold ${this.hold.authorization} has not paid these lines`;
    throw new Unknown("gap", `${why}. If the gateway is your own, name it as \`trustedGateway\``);
  }

  #tampered(): Stopped {
    const what = `has made or debited the hold ${this.hold.authorization}, or paid its lines`;
    return new Stopped("tampered", `something other than this payout ${what}`);
  }

  #unproven(): number[] {
    return [...Array(this.#passed).keys()].filter((it) => !this.#proven.has(it));
  }

  /** Sends those debits again. The hold is past the total that they expect, so they can only be repeats, or denied. */
  #proveByKeys(): Promise<void> {
    return forEachAtOnce(this.#unproven(), PROOFS_AT_ONCE, (number) => this.#proveByKey(number));
  }

  async #proveByKey(number: number): Promise<boolean> {
    if ([null, "repeated"].includes(await this.#debit(number))) this.#proven.add(number);
    return this.#proven.has(number);
  }

  /** Undefined unless it pays what one of the unproven debits pays, in that one's place. */
  #numberOf({ action }: Operation): number | undefined {
    if (action.kind !== "debit" || action.authorization !== parseId(this.hold.authorization)) return;
    const number = this.#totals.indexOf(action.expected ?? -1n);
    if (number < 0 || number >= this.#passed || this.#proven.has(number)) return;
    const due = this.#legs(number).map(({ to, amount }) => `${parseAddress(to)}=${amount}`);
    return action.legs.map(({ payee, amount }) => `${payee}=${amount}`).join() === due.join() ? number : undefined;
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
