// A back office's jobs: P13, and P16 to P18 of docs/payments.md.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { type Address, bucketOf, parseAddress } from "../account.js";
import { atLeastZero } from "../authorization.js";
import { forEachAtOnce } from "../batch.js";
import type { Hex } from "../borsh.js";
import type { Client } from "../client.js";
import { routeOf } from "../directory.js";
import { ensure } from "../errors.js";
import type { Patience } from "../gateway.js";
import { operationId, payingLegs, sumOf } from "../operation.js";
import { accountOf, anchoredHeader, legsOf, settlementOf } from "../receipt.js";
import { type Authority, legOf, type Share } from "../signing.js";
import { type OperationSigner, Wallet } from "../wallet.js";
import { Desk, least, OVERTAKEN, Stopped } from "./desk.js";
import { type Funding, preparePayout, recoverPlan, runPayout } from "./payout.js";
import { Payout, type Plan } from "./plan.js";

export interface Collected {
  /** By this call. */
  debited: bigint;
  /** All that was ever debited under the authorization. It is more than was owed if you have lost taps. */
  total: bigint;
  /** What the balance or the limit did not allow, or came after the authorization's end. */
  outstanding: bigint;
  isOpen: boolean;
}

/**
 * Each job may be killed at any point and run again, or run twice at once, and moves its money once. It throws `Unknown`
 * or `Stopped` if it cannot finish. It believes the gateway's archive, so use your own.
 */
export class Office {
  readonly #desk: Desk;

  /** `patience` is for each answer. */
  constructor(client: Client, patience: Patience = {}) {
    this.#desk = new Desk(client, patience);
  }

  /** P16: brings a mandate's or a hold's total as near to `owed` as it can. That is the price of all taps ever stored under it. */
  async collect(
    under: Authority,
    { to, owed, reference }: { to: Address; owed: bigint; reference?: string },
  ): Promise<Collected> {
    for (;;) {
      const { total: expected, spendable, isOpen } = await this.#desk.standing(under);
      const amount = least(atLeastZero(owed - expected), spendable);
      const debit = { kind: "debit", to, amount, reference, expected } as const;
      // Each of these says that the reading was out of date.
      if (
        amount === 0n ||
        (await this.#desk.submit(under, debit, [...OVERTAKEN, "declined", "over-limit", "lapsed"]))
      ) {
        return {
          debited: amount,
          total: expected + amount,
          outstanding: atLeastZero(owed - expected - amount),
          isOpen,
        };
      }
    }
  }

  /**
   * P18: pays `amount` back to the account of `fare`, once for each `idempotencyKey`, and never more than the fare in all.
   * Refunds that may run at once must all be `under` one card of the merchant's, whose total puts them in order.
   */
  async refund(
    under: Authority,
    { fare, amount, idempotencyKey }: { fare: Hex; amount: bigint; idempotencyKey: string },
  ): Promise<{ id: Hex; isNew: boolean }> {
    ensure(amount > 0n, "ZeroAmount", "a refund's amount must be above zero");
    const [desk, { client }, merchant] = [this.#desk, this.#desk, parseAddress(under.account)];
    const receipt = await client.lookUp(fare, desk.patience);
    if (receipt === null) throw new Stopped("no-such-fare", `the archive has no fare ${fare}`);
    const [{ id: reference, outcome }, to, { time }] = [
      settlementOf(receipt),
      accountOf(receipt),
      anchoredHeader(receipt),
    ];
    const paid = outcome.kind === "paid" ? sumOf(legsOf(receipt).filter((it) => it.payee === merchant)) : 0n;
    const nonce = bytesToHex(sha256(utf8ToBytes(idempotencyKey)).subarray(0, 16));
    for (;;) {
      // In this order: each list includes every refund that the step before it does.
      const { total: expected, isOpen } = await desk.standing(under);
      const lines = await desk.wholeList(time, (it) =>
        client.archive.search(merchant, reference, { ...it, outgoing: true }),
      );
      for (const earlier of await desk.wholeList(time, (it) => client.archive.operations(merchant, reference, it))) {
        const sum = sumOf(payingLegs(earlier).filter((it) => it.payee === to && it.reference === reference));
        if (earlier.nonce !== nonce || sum === 0n) continue;
        if (sum === amount) return { id: operationId(earlier), isNew: false };
        throw new Stopped("key-reused", `this key has refunded ${sum} of that fare. Another refund needs another key`);
      }
      const refunded = sumOf(lines.filter((it) => it.outcome === "paid" && it.payee === to));
      if (refunded + amount > paid) {
        throw new Stopped(
          "exceeds-fare",
          `that fare paid ${paid} to this account, of which ${refunded} was refunded already`,
        );
      }
      if (!isOpen) throw new Stopped("not-authorized", `the authorization ${under.authorization} is closed`);
      const id = await desk.submit(under, { kind: "debit", to, amount, reference, expected, nonce }, OVERTAKEN);
      if (id !== null) return { id, isNew: true };
    }
  }

  /** P17: reserves the money for these lines, in any order. Save the plan, as JSON. It refuses lines that were paid before under this `name`. */
  async preparePayout(lines: Share[], funding: Funding): Promise<Plan> {
    // Checking that a key is on the curve is slow, and a plan's hash shows that its lines have passed this.
    const check = (line: Share) => legOf(this.#desk.client.genesis, line);
    return preparePayout(this.#desk, new Payout(lines, funding.name, check), funding);
  }

  /** The plan of a payout that was prepared, however far it has come. It makes no hold. */
  async recoverPlan(lines: Share[], funding: Omit<Funding, "until">): Promise<Plan> {
    return recoverPlan(this.#desk, new Payout(lines, funding.name), funding);
  }

  /** Pays the lines that are not paid yet. It returns those that never will be, since their hold was closed first. */
  async runPayout<T extends Share>(lines: T[], plan: Plan, signer: OperationSigner): Promise<T[]> {
    const unpaid = await runPayout(this.#desk, new Payout(lines, plan.name), plan, signer);
    return lines.filter((_, index) => unpaid.has(index));
  }

  /** P13: closes the holds that are overdue, and says how many. A shard that is down fails it, once the others' are closed. */
  async releaseHolds(): Promise<number> {
    const [{ client, patience }, signer] = [this.#desk, new Wallet(Wallet.newSeed())];
    const [directory, failures] = [await client.directory(patience), new Map<number, unknown>()];
    let [released, cursor]: [number, string | null] = [0, null];
    do {
      const page = await client.archive.overdueHolds({ ...patience, cursor, limit: 1000 });
      await forEachAtOnce(page.items, { concurrency: 16 }, async ({ account, id }) => {
        const { shard } = routeOf(directory, bucketOf(account));
        if (failures.has(shard)) return;
        const closing = this.#desk.close({ account, authorization: id, signer });
        if (await closing.catch((error) => void failures.set(shard, error))) released += 1;
      });
      cursor = page.next;
    } while (cursor !== null);
    if (failures.size > 0) throw [...failures.values()][0];
    return released;
  }
}
