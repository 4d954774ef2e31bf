// A back office's jobs: P13, and P16 to P18 of docs/payments.md.

import { type Address, bucketOf, parseAddress } from "../account.js";
import { atLeastZero, creditorOf, isLien } from "../authorization.js";
import { forEachAtOnce } from "../batch.js";
import type { Client } from "../client.js";
import { routeOf } from "../directory.js";
import { Unknown } from "../errors.js";
import type { Patience } from "../gateway.js";
import { type Authority, legOf, type Share, type Signatory } from "../signing.js";
import { millisOf } from "../transfer.js";
import { type OperationSigner, Wallet } from "../wallet.js";
import { type Card, type CardStatus, cardStatus } from "./card.js";
import { Desk, least, OVERTAKEN, requireKey, type Why } from "./desk.js";
import { foreignPart } from "./foreign.js";
import { runPayout } from "./payout.js";
import { Payout, type Plan } from "./plan.js";
import { type Funding, preparePayout, recoverPlan } from "./prepare.js";
import { type Refunded, type RefundOrder, refund } from "./refund.js";

export interface Collected {
  /** By this call. */
  debited: bigint;
  /** All that was ever debited under the authorization, but for another party's debits. It is more than was owed if you have lost taps. */
  total: bigint;
  /** What the balance or the limit did not allow, or came after the authorization's end. */
  outstanding: bigint;
  isOpen: boolean;
}

/**
 * Each job may be killed at any point and run again, or run twice at once, and moves its money once. It throws `Unknown`
 * or `Stopped` if it cannot finish.
 */
export class Office {
  readonly #desk: Desk;

  /** The patience is for each answer. */
  constructor(client: Client, patience: Patience = {}) {
    this.#desk = new Desk(client, patience);
  }

  /**
   * P16: brings a mandate's or a hold's total as near to `owed` as it can. That is the price of all taps ever stored under it.
   * `ownKeys` are all that your office has had. They are needed only if another key has debited with another reference.
   */
  async collect(
    under: Authority,
    { to, owed, reference, ownKeys }: { to: Address; owed: bigint; reference?: string; ownKeys?: Address[] },
  ): Promise<Collected> {
    const desk = this.#desk;
    // Each of these says that the reading was out of date, and the next one includes the receipt that says so.
    const outdated: Why[] = [...OVERTAKEN, "declined", "over-limit", "lapsed"];
    for (let [debited, isFresh] = [0n, false]; ; isFresh = true) {
      const standing = isFresh || owed <= 0n ? await desk.standing(under) : await desk.open(under);
      if (standing) requireKey(standing, under);
      const { total: expected = 0n, spendable = 0n, isOpen = true } = standing ?? {};
      const counted = expected - (await foreignPart(desk, under, standing, { to, reference, ownKeys }));
      const due = atLeastZero(owed - counted);
      // A first reading may be seconds old, so where it shows that nothing can be paid, the ledger is still asked.
      const amount = isFresh || spendable > 0n ? least(due, spendable) : due;
      const debit = { kind: "debit", to, amount, reference, expected } as const;
      if (amount > 0n && (await desk.submit(under, debit, outdated)).failure) continue;
      debited += amount;
      if (due === amount || isFresh) return { debited, total: counted + amount, outstanding: due - amount, isOpen };
    }
  }

  /** P16: ask this before you price a card's offline taps, since a closed card must cost its owner nothing. */
  cardStatus(card: Card): Promise<CardStatus> {
    return cardStatus(this.#desk, { ...card, account: parseAddress(card.account), key: parseAddress(card.key) });
  }

  /**
   * P18: pays `amount` back to the account of `fare`, once for each `idempotencyKey`, and never more than the fare in all.
   * `by` is the merchant's own key, or any card of its.
   */
  refund(by: Signatory, order: RefundOrder): Promise<Refunded> {
    return refund(this.#desk, by, order);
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

  /**
   * Pays the lines that are not paid yet. It returns those that never will be, since their hold was closed first, which takes
   * a `trustedGateway`. If the fate of some lines cannot be learned, it pays the others, and throws an error that is `Unfinished`.
   */
  runPayout<T extends Share>(lines: T[], plan: Plan, signer: OperationSigner): Promise<T[]> {
    return runPayout(this.#desk, lines, plan, signer);
  }

  /**
   * P13: closes the holds that are overdue, and says how many. A shard that is down fails it, as does an archive that is
   * behind, once all the other holds are closed. It repays liens as far as it can (D9).
   */
  async releaseHolds(): Promise<number> {
    const [{ client, patience }, began] = [this.#desk, Date.now()];
    const [released, waitOut] = [await this.#releaseListed(), this.#desk.waiter()];
    while (millisOf((await client.archive.overdueHolds({ ...patience, limit: 1 })).asOf) < began) {
      await waitOut(new Unknown("behind", "the archive is behind, so more holds may be overdue"));
    }
    return released + (await this.#releaseListed());
  }

  async #releaseListed(): Promise<number> {
    const [{ client, patience }, signer] = [this.#desk, new Wallet(Wallet.newSeed())];
    const [directory, failures] = [await client.directory(patience), new Map<number, unknown>()];
    let [released, cursor]: [number, string | null] = [0, null];
    do {
      const page = await client.archive.overdueHolds({ ...patience, cursor, limit: 1000 });
      await forEachAtOnce(page.items, { concurrency: 16 }, async ({ account, id, card, key, payees, limit }) => {
        const { shard } = routeOf(directory, bucketOf(account));
        if (failures.has(shard)) return;
        const hold = { account, authorization: id, signer };
        const closing = isLien({ id, card })
          ? this.collect(hold, { to: creditorOf({ id, key, payees }, account), owed: limit }).then(
              (it) => it.debited > 0n && it.outstanding === 0n,
            )
          : this.#desk.close(hold);
        if (await closing.catch((error) => void failures.set(shard, error))) released += 1;
      });
      cursor = page.next;
    } while (cursor !== null);
    if (failures.size > 0) throw [...failures.values()][0];
    return released;
  }
}
