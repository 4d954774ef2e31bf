// Refunding a fare that had no ride, or releasing its hold. It keeps nothing: the ledger holds a fare's refunds within the fare.

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { type Address, parseAddress } from "../account.js";
import type { Client } from "../client.js";
import { parseId } from "../hash.js";
import { UNUSED } from "../idempotency.js";
import { holderOf, type Intent, type Signatory } from "../signing.js";
import { headOf, idOf, type Transaction } from "../transaction.js";
import { millisOf } from "../transfer.js";
import { type Charge, Setback } from "./charge.js";
import { holdOf, paidTo } from "./fare.js";
import type { Refunds } from "./reports.js";
import type { GateTerms } from "./terms.js";

const NEEDS_ARCHIVE = "it may have been refunded before the upgrade. Run `ridgeline give-back` with an archive";
const MAY_BE_CAPTURED = "its hold may be closed, and may have been captured. Run `ridgeline give-back` with an archive";

/** What an earlier release owed may have been paid back by a plain transfer, which only an archive would show. */
export const withoutArchive =
  (reverse: Refunds): Refunds =>
  (report) =>
    report.amount === undefined || holdOf(report.fare) ? reverse(report) : Promise.reject(new Setback(NEEDS_ARCHIVE));

/** What may debit the merchant's account, to refund fares. Its key also releases the holds that name it. */
export class Till {
  readonly #merchant: Address;

  constructor(
    private readonly client: Client,
    private readonly by: Signatory,
    private readonly terms: Pick<GateTerms, "merchant" | "patienceMs" | "now">,
  ) {
    this.#merchant = parseAddress(terms.merchant);
    if ("authorization" in by) parseId(by.authorization);
    if (parseAddress(holderOf(by).account) !== this.#merchant) {
      throw new TypeError("a till needs a card or a hold of the merchant's");
    }
  }

  /** The ledger refunds a fare that was never paid just the same, so `isPaid` must rest on a proof. A hold needs none. */
  readonly reverse: Refunds = async ({ fare, amount, isPaid }) => {
    const [price, hold] = [paidTo(this.#merchant, fare), holdOf(fare)];
    if (price === 0n) throw new Setback(`it is not a fare of the merchant ${this.#merchant}`);
    if (hold) return this.#release(fare, hold);
    if (headOf(fare).network !== this.client.genesis.network) {
      throw new Setback("it is of another network. If this one continues that, run `give-back --old-database`");
    }
    if (!isPaid) throw new Setback("nothing proves yet whether it was paid. If that lasts, run `ridgeline give-back`");
    return this.#refund(fare, price, amount !== undefined && amount < price ? amount : price);
  };

  /** Brings the sum of the fare's refunds up to `due`. */
  async #refund(fare: Transaction, price: bigint, due: bigint): Promise<Charge> {
    // With what is not due counted as refunded, the ledger holds the sum within `due`, under any key.
    const notDue = price - due;
    const earlier = notDue > 0n ? { count: 0, sum: notDue } : undefined;
    let [idempotencyKey, refunded]: [string | typeof UNUSED, bigint] = [UNUSED, 0n];
    while (refunded < due) {
      const answer = await this.#submit(this.by, {
        kind: "refund",
        fare,
        amount: due - refunded,
        idempotencyKey,
        earlier,
      });
      if (answer.outcome === "paid" || answer.outcome === "repeated") break;
      if (answer.outcome !== "denied") throw new Setback(`its refund has ended as ${answer.outcome}`);
      const { denial, refunded: sum = 0n } = answer;
      if (denial === "exceeds-fare" && sum - notDue > refunded) refunded = sum - notDue;
      else if (denial === "forgotten") throw new Setback(NEEDS_ARCHIVE);
      else if (denial !== "key-reused" || idempotencyKey !== UNUSED)
        throw new Setback(`its refund is denied: ${denial}`);
      idempotencyKey = bytesToHex(randomBytes(16));
    }
    return "refunded";
  }

  /** P12: its own key closes it, or any once it is overdue. */
  async #release(fare: Transaction, { key, until }: { key: Address; until: bigint }): Promise<Charge> {
    const { signer } = holderOf(this.by);
    if (key !== parseAddress(signer.address) && (this.terms.now ?? Date.now)() <= millisOf(until)) {
      throw new Setback(`only the key ${key} can release this hold before it is overdue`);
    }
    const [{ account }, authorization] = [headOf(fare), idOf(fare)];
    const answer = await this.#submit({ account, authorization, signer }, { kind: "close", authorization });
    if (answer.outcome === "done") return "released";
    const mayBeClosed = answer.outcome === "denied" && answer.denial === "not-authorized";
    throw new Setback(mayBeClosed ? MAY_BE_CAPTURED : `its release has ended as ${answer.outcome}`);
  }

  async #submit(by: Signatory, intent: Intent) {
    const signed = await this.client.signOperation(by, intent);
    const answer = await this.client.submit(signed, { patienceMs: this.terms.patienceMs });
    if (!("receipt" in answer)) throw new Setback(`its refund has no receipt yet: ${answer.detail}`);
    return answer;
  }
}
