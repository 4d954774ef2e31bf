// Rule 8: a gate gives back what a card has paid it, and has not ridden for.
//
// A return is the first refund of its fare (P18). So the ledger pays it only if the fare has had none, and each refund counts it.

import { parseAddress } from "../account.js";
import type { Hex } from "../borsh.js";
import type { Client } from "../client.js";
import { Unknown } from "../errors.js";
import { parseId } from "../hash.js";
import { NOTHING, numberOf, PROBE, SKEW_MICROS, serial } from "../office/serial.js";
import { type Receipt, settlementOf } from "../receipt.js";
import { MAX_LIFETIME_MS } from "../signing.js";
import { headOf, type Transaction } from "../transaction.js";
import { isPastGrace, millisOf } from "../transfer.js";
import { Wallet } from "../wallet.js";
import { isWellSigned } from "./fare.js";
import type { GateState, GateStore } from "./state.js";
import type { FullTerms } from "./terms.js";

/** After a return that was declined or denied. */
const PAUSE_MS = 60_000;
/**
 * So long, a fare is given back whatever the ledger has forgotten. That counts in hours, so the returns after one outage would
 * otherwise stop each other.
 */
const YOUNG_MS = 600_000;

/** One of rules 5 is not, nor is a transfer from a till that had an account of its own. */
const isNumbered = (back: Transaction | null | undefined): boolean =>
  !!back && "operation" in back && numberOf(back.operation.nonce) !== null;
/** Of a declined transfer: only one that was paid before shows no balance. */
const isRepeat = ({ settlement }: Receipt): boolean => settlement.balance === null && !settlement.seal;
const inTurn = <T>(all: T[], round: number): T | undefined => all[round % all.length];

/** M9. Undefined says nothing of whether it was paid. */
export const provePaid = (client: Client, signed: Transaction, patienceMs: number): Promise<Uint8Array | undefined> =>
  client
    .attestedPayment(signed, { patienceMs })
    .catch((error) => (error instanceof Unknown ? undefined : Promise.reject(error)));

export class Till {
  #pausedUntil = 0;
  /** So that no answer is taken for a later return's. */
  #isBusy = false;

  constructor(
    private readonly client: Client,
    private readonly store: GateStore,
    private readonly state: GateState,
    private readonly terms: FullTerms,
  ) {
    const { till, merchant } = terms;
    if (till && "authorization" in till) parseId(till.authorization);
    if (till && parseAddress("authorization" in till ? till.account : till.address) !== merchant) {
      throw new TypeError("a till needs a card or a hold of the merchant's");
    }
  }

  /** In each round it asks after one return, and begins another. */
  async giveBack(round: number): Promise<void> {
    if (this.#isBusy) return;
    this.#isBusy = true;
    try {
      const begun = inTurn(await this.state.returns(), round);
      if (begun) await this.#settle(begun.fare, begun.back);
      if (this.terms.till && this.#pausedUntil <= performance.now()) await this.#begin(this.terms.till, round);
    } finally {
      this.#isBusy = false;
    }
  }

  async #begin(till: NonNullable<FullTerms["till"]>, round: number): Promise<void> {
    const { merchant, patienceMs, now, warn } = this.terms;
    const owed = inTurn(await this.state.unclaimed(this.client.genesis.network, merchant, now()), round);
    if (!owed) return;
    const earlier = await this.state.doubtedReturn(owed.id);
    // M10: the ledger would pay this return beside one that has no number.
    if (earlier !== undefined && !isNumbered(earlier)) {
      if (earlier && (await provePaid(this.client, earlier, patienceMs)))
        return this.store.inTurn(() => this.state.endReturn(owed.id, true));
      return warn(`doubted/${owed.id} may have given that fare back, and the ledger cannot tell`);
    }
    const { account, expiry } = headOf(owed.fare);
    const debit = { kind: "debit", to: account, amount: owed.amount, reference: owed.id } as const;
    // While it could not be sent, the card had better keep its ride.
    const stranger = { account: merchant, authorization: NOTHING, signer: new Wallet(Wallet.newSeed()) };
    const question = await this.client.signOperation(stranger, { ...debit, nonce: serial(PROBE, null) });
    const probe = await this.client.submit(question, { patienceMs });
    if (!("receipt" in probe)) return warn(`the till cannot give back the fare ${owed.id} yet: ${probe.detail}`);
    if (probe.outcome !== "denied") return;
    const isYoung = !earlier && now() - millisOf(expiry) < YOUNG_MS;
    const since = isYoung ? null : expiry - BigInt(MAX_LIFETIME_MS) * 1000n - SKEW_MICROS;
    const nonce = probe.denial === "repeated" ? serial(0, since) : undefined;
    const back = await this.client.signOperation(till, { ...debit, nonce });
    if (await this.store.inTurn(() => this.state.beginReturn(owed, back))) await this.#settle(owed.id, back);
  }

  /** Only by a proof: what the ledger has had in its place may be the refund of a part. */
  async #isDoubtedPaid(fare: Hex): Promise<boolean> {
    const [earlier, { patienceMs }] = [await this.state.doubtedReturn(fare), this.terms];
    if (!earlier || !("operation" in earlier) || !isWellSigned(earlier)) return false;
    const { outcome } = await this.client.submit(earlier, { patienceMs });
    return outcome === "paid" || (outcome === "unknown" && !!(await provePaid(this.client, earlier, patienceMs)));
  }

  async #settle(fare: Hex, back: Transaction | undefined): Promise<void> {
    const { patienceMs, warn } = this.terms;
    // M10: any till can sign it anew, paid or not.
    const maySignAnew = isNumbered(back);
    if (!back || !isWellSigned(back)) {
      warn(`returning/${fare} is damaged`);
      return maySignAnew ? this.store.inTurn(() => this.state.doubtReturn(fare)) : undefined;
    }
    const answer = await ("transfer" in back
      ? this.client.pay(back, { patienceMs })
      : this.client.submit(back, { patienceMs }));
    if (answer.outcome === "unknown" || answer.outcome === "invalid") {
      warn(`returning/${fare}: ${answer.detail}`);
      if (!isPastGrace(headOf(back), this.terms.now())) return;
      const isPaid = (await provePaid(this.client, back, patienceMs)) !== undefined;
      if (isPaid) return this.store.inTurn(() => this.state.endReturn(fare, true));
      return maySignAnew ? this.store.inTurn(() => this.state.doubtReturn(fare)) : undefined;
    }
    const denial = answer.outcome === "denied" ? answer.denial : undefined;
    const hasHadOne = denial === "repeated" || denial === "forgotten";
    const isPaid =
      answer.outcome === "paid" ||
      (answer.outcome === "declined" && "transfer" in answer.receipt && isRepeat(answer.receipt)) ||
      (hasHadOne && (await this.#isDoubtedPaid(fare)));
    // The refund may have been of a part, so the card keeps its ride.
    const isRefunded = !isPaid && hasHadOne;
    if (isRefunded) warn(`the fare ${fare} may have been refunded, so it is left to the back office`);
    else if (!isPaid) {
      warn(`the till has not given back the fare ${fare}: ${denial ?? answer.outcome}`);
      // One that only came too late is made anew at once.
      if (denial || answer.outcome === "declined") this.#pausedUntil = performance.now() + PAUSE_MS;
    }
    await this.store.inTurn(async () => {
      if ("receipt" in answer) {
        const { id } = settlementOf(answer.receipt);
        const kept = this.state.keepReceipt(id, this.client.save(answer.receipt));
        await kept.catch((error) => warn(`the receipt of ${id} cannot be kept: ${error}`));
      }
      await (isRefunded ? this.state.leaveToRefunds(fare) : this.state.endReturn(fare, isPaid));
    });
  }
}
