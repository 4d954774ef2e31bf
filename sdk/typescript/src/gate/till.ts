// Rule 8: a gate gives back what a card has paid it, and has not ridden for.

import { bytesToHex, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Hex } from "../borsh.js";
import type { Client } from "../client.js";
import { Unknown } from "../errors.js";
import { PROBE, serial } from "../office/serial.js";
import type { Receipt } from "../receipt.js";
import { headOf, type Transaction } from "../transaction.js";
import { isPastGrace, type SignedTransfer } from "../transfer.js";
import { type Signer, Wallet } from "../wallet.js";
import { isWellSigned } from "./fare.js";
import type { GateState, GateStore } from "./state.js";
import type { FullTerms } from "./terms.js";

/** After a return that was declined. */
const PAUSE_MS = 60_000;
/** M10: how the nonce begins of a transfer that is paid once, however often it is signed. */
const ONCE = bytesToHex(utf8ToBytes("once:"));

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
  ) {}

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

  async #begin(till: Signer, round: number): Promise<void> {
    const { patienceMs, now, warn } = this.terms;
    const owed = inTurn(await this.state.unclaimed(this.client.genesis.network, now()), round);
    if (!owed) return;
    // M10: the ledger would pay another till's return beside this one's.
    const earlier = await this.state.doubtedReturn(owed.id);
    if (earlier === null) return warn(`doubted/${owed.id} cannot be read, so any till may have given that fare back`);
    if (earlier && headOf(earlier).account !== till.address) {
      if (await provePaid(this.client, earlier, patienceMs))
        return this.store.inTurn(() => this.state.endReturn(owed.id, true));
      return warn(`the till ${headOf(earlier).account} may have given back the fare ${owed.id}`);
    }
    const order = { to: owed.account, amount: owed.amount, reference: `unused/${owed.id.slice(0, 32)}` };
    // While it could not be sent, the card had better keep its ride.
    const debit = { ...order, kind: "debit", nonce: serial(PROBE, null) } as const;
    const probe = await this.client.submit(await this.client.signOperation(new Wallet(Wallet.newSeed()), debit), {
      patienceMs,
    });
    if (!("receipt" in probe)) return warn(`the till cannot give back the fare ${owed.id} yet: ${probe.detail}`);
    const isOnceOnly = probe.outcome === "denied" && probe.denial === "repeated";
    const back = await this.client.sign(
      till,
      isOnceOnly ? { ...order, nonce: ONCE + bytesToHex(randomBytes(11)) } : order,
    );
    if (await this.store.inTurn(() => this.state.beginReturn(owed, back))) await this.#settle(owed.id, back);
  }

  async #settle(fare: Hex, back: SignedTransfer | undefined): Promise<void> {
    const { patienceMs, warn, till } = this.terms;
    // M10: the same till can sign it anew, paid or not.
    const maySignAnew = back?.transfer.nonce.startsWith(ONCE) && back.transfer.payer === till?.address;
    if (!back || !isWellSigned(back)) {
      warn(`returning/${fare} is damaged`);
      return maySignAnew ? this.store.inTurn(() => this.state.doubtReturn(fare)) : undefined;
    }
    const answer = await this.client.pay(back, { patienceMs });
    if (answer.outcome === "unknown" || answer.outcome === "invalid") {
      warn(`returning/${fare}: ${answer.detail}`);
      if (!isPastGrace(back.transfer, this.terms.now())) return;
      const isPaid = (await provePaid(this.client, back, patienceMs)) !== undefined;
      if (isPaid) return this.store.inTurn(() => this.state.endReturn(fare, true));
      return maySignAnew ? this.store.inTurn(() => this.state.doubtReturn(fare)) : undefined;
    }
    const isPaid = answer.outcome === "paid" || (answer.outcome === "declined" && isRepeat(answer.receipt));
    if (!isPaid) {
      warn(`the till has not given back the fare ${fare}: ${answer.outcome}`);
      // One that only came too late is made anew at once.
      if (answer.outcome === "declined") this.#pausedUntil = performance.now() + PAUSE_MS;
    }
    await this.store.inTurn(async () => {
      if ("receipt" in answer) {
        const { id } = answer.receipt.settlement;
        const kept = this.state.keepReceipt(id, this.client.save(answer.receipt));
        await kept.catch((error) => warn(`the receipt of ${id} cannot be kept: ${error}`));
      }
      await this.state.endReturn(fare, isPaid);
    });
  }
}
