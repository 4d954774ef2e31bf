// Rule 4: a fare that had no ride is reported, again and again, until it is proven unpaid or refunded.

import type { Client } from "../client.js";
import { Unknown } from "../errors.js";
import type { Payment, Submission } from "../outcome.js";
import { headOf, idOf, type Transaction } from "../transaction.js";
import { expiryOf, isPastGrace, millisOf } from "../transfer.js";
import { type Charge, costsNothing, Setback } from "./charge.js";
import type { GateState, GateStore } from "./state.js";
import type { FullTerms } from "./terms.js";

/** Each fare of a stalled shard takes seconds, and must not keep the others waiting. A shard soon forgets a receipt. */
const IN_A_ROUND = 8;
const FIRST_PAUSE_MS = 500;
const LONGEST_PAUSE_MS = 30_000;

/** What a gate knows of a fare that had no ride. */
export interface Report {
  fare: Transaction;
  /** How much of it had no ride, unless that is all of it. */
  amount: bigint | undefined;
  /** The JSON of its receipt's file. */
  receipt: unknown;
  /** The validators' word that it was paid. */
  attested: Uint8Array | undefined;
  /** Whether one of those proves it. */
  isPaid: boolean;
}

/** It returns how the fare has ended at no cost to its rider, or throws why it has not. */
export type Refunds = (report: Report) => Promise<Charge>;

export async function send(
  client: Client,
  signed: Transaction,
  { patienceMs, warn }: Pick<FullTerms, "patienceMs" | "warn">,
): Promise<Payment | Submission> {
  const answer = await client.pay(signed, { patienceMs });
  if (answer.outcome === "unknown" || answer.outcome === "invalid") {
    warn(`no proof of ${idOf(signed)} (expiry ${expiryOf(headOf(signed))}): ${answer.detail}`);
  }
  return answer;
}

export function chargeOf(answer: Payment | Submission): Charge {
  if (answer.outcome === "unknown") return answer.isRefused ? "refused" : "unknown";
  // No fare has a key, so none is repeated.
  if (answer.outcome === "invalid" || answer.outcome === "repeated") return "unknown";
  if ("denial" in answer) return "denied";
  return answer.outcome === "done" ? "paid" : answer.outcome;
}

export class Reporter {
  /** For each path that has been reported: when it is due again, and the pause that led to that. */
  readonly #retries = new Map<string, { due: number; pauseMs: number }>();

  constructor(
    private readonly client: Client,
    private readonly store: GateStore,
    private readonly state: GateState,
    private readonly terms: FullTerms,
    private readonly reverse: Refunds,
  ) {}

  /** Those that were never tried come first, and then those that have waited the longest. */
  async *round(): AsyncGenerator<{ fare: Transaction; charge: Charge }> {
    const { now, warn } = this.terms;
    const retiring = this.store.inTurn(() => this.state.retireExpired(now()));
    await retiring.catch((error) => warn(`an expired fare cannot be moved to unused/: ${error}`));
    const dueAt = (path: string) => this.#retries.get(path)?.due ?? 0;
    const due = (await this.store.list("unused")).filter((path) => dueAt(path) <= performance.now());
    const attempts = due
      .sort((a, b) => dueAt(a) - dueAt(b))
      .slice(0, IN_A_ROUND)
      .map((path) => this.#attempt(path).catch((error) => void warn(`${path} had no ride, and ${error.message}`)));
    for (const ended of await Promise.all(attempts)) if (ended) yield ended;
  }

  async #attempt(path: string): Promise<{ fare: Transaction; charge: Charge }> {
    const pauseMs = Math.min(2 * (this.#retries.get(path)?.pauseMs ?? FIRST_PAUSE_MS / 2), LONGEST_PAUSE_MS);
    this.#retries.set(path, { due: performance.now() + pauseMs, pauseMs });
    const report = await this.state.reportOf(path);
    if (!report) {
      const advice = "Look up the id or the card in its name, `refund` what was paid, and delete the file";
      throw new Setback(`its file is damaged. ${advice}`);
    }
    const found = report.isPaid ? "paid" : await this.#lookUp(report);
    const charge = costsNothing(found) ? found : await this.reverse(report);
    if (!costsNothing(charge)) throw new Setback(`its refund has ended as ${charge}`);
    await this.store.inTurn(() => this.store.remove(path));
    this.#retries.delete(path);
    return { fare: report.fare, charge };
  }

  /**
   * Asks the network whether the fare was paid. It sends no fare that could still be paid. The proof is kept, since the shard
   * may have forgotten the fare by the time that it can be refunded.
   */
  async #lookUp(report: Report): Promise<Charge> {
    const { client, store, state } = this;
    const [{ fare }, { now, patienceMs }] = [report, this.terms];
    const [id, head] = [idOf(fare), headOf(fare)];
    if (head.network !== client.genesis.network || now() <= millisOf(head.expiry)) return "unknown";
    const answer = await send(client, fare, this.terms);
    if ("receipt" in answer) {
      const file = client.save(answer.receipt);
      Object.assign(report, { receipt: JSON.parse(file), isPaid: answer.outcome === "paid" });
      await store.inTurn(() => state.keepReceipt(id, file));
    } else if (answer.outcome === "unknown" && isPastGrace(head, now())) {
      const unproven = (error: unknown) => (error instanceof Unknown ? undefined : Promise.reject(error));
      const attested = await client.attestedPayment(fare, { patienceMs }).catch(unproven);
      Object.assign(report, { attested, isPaid: attested !== undefined });
      if (attested) await store.inTurn(() => state.tryToKeep(`attested/${id}`, attested));
    }
    return chargeOf(answer);
  }
}
