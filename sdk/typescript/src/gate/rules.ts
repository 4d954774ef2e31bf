// A fare gate that opens on a verified receipt, or has the fare refunded. Comments cite the rules of docs/gates.md.

import { equalBytes } from "@noble/curves/utils.js";
import { type Address, addressOf, keyOf, parseAddress } from "../account.js";
import { isTurnedAway } from "../answer.js";
import type { Hex } from "../borsh.js";
import type { Client } from "../client.js";
import { Unknown } from "../errors.js";
import { parseId } from "../hash.js";
import { MAX_LEGS } from "../operation.js";
import type { Payment, Submission } from "../outcome.js";
import type { AnyReceipt } from "../receipt.js";
import { idOf, type Transaction } from "../transaction.js";
import { ADVICE, type Charge } from "./charge.js";
import { isWellSigned, priceOf, RIDER_WAITS_MS } from "./fare.js";
import { chargeOf, Reporter, send } from "./reports.js";
import { refundService } from "./service.js";
import { GateState, type GateStore } from "./state.js";
import {
  type FullTerms,
  type GateTerms,
  isForAccount,
  isSameRide,
  MAX_HOLD_MS,
  type Payer,
  pinned,
  signFare,
} from "./terms.js";
import { Till, withoutArchive } from "./till.js";

/** Rule 3: the expiry of a fare that only shows who has the card's key. It is in 1970, so no shard can execute it. */
const LONG_EXPIRED_MS = 86_400_000;

/** A fare gate on any store. A restart needs no code of its own. */
export class BaseGate {
  readonly #terms: FullTerms;
  readonly #state: GateState;
  readonly #reporter: Reporter;

  /** Throws if the terms give no way to refund a fare. */
  constructor(
    readonly client: Client,
    private readonly store: GateStore,
    terms: GateTerms,
  ) {
    const { patienceMs = 1_000, warn = console.error, now = () => Date.now(), hold, refunds, till } = terms;
    if (hold && !(hold.lastsMs > 0 && hold.lastsMs <= MAX_HOLD_MS)) throw new RangeError("a hold lasts up to 48 hours");
    if ((hold?.otherPayees?.length ?? 0) >= MAX_LEGS) {
      throw new RangeError(`a hold has up to ${MAX_LEGS} payees, with the merchant`);
    }
    if (hold) [hold.key, ...(hold.otherPayees ?? [])].forEach(parseAddress);
    this.#terms = { ...terms, merchant: parseAddress(terms.merchant), patienceMs, warn, now };
    this.#state = new GateState(store, warn);
    const service = typeof refunds === "string" ? refundService(refunds, terms) : refunds;
    const reverse = till ? withoutArchive(new Till(client, till, this.#terms).reverse) : service;
    if (!reverse || (till && service)) {
      throw new TypeError("a gate needs either `refunds`, the merchant's `ridgeline refund-service`, or a `till`");
    }
    this.#reporter = new Reporter(client, store, this.#state, this.#terms, reverse);
  }

  /**
   * An account's first key pays by a transfer, and a card or a later key by a debit or a hold. `open` opens the barrier. If that throws, the
   * card's next tap opens it or the fare is refunded. It is given the fare's id, which the back office needs to capture a
   * hold, so record that first. If `tap` throws after `open`, stop the gate: it could not note that the fare has had its ride.
   * No tap ends as `honoured`, but a program may compare with that.
   */
  tap(
    card: Payer,
    price: bigint,
    open: (id: Hex, receipt: AnyReceipt) => void | Promise<void>,
  ): Promise<Charge | "honoured"> {
    const lateAt = performance.now() + RIDER_WAITS_MS;
    // All in one turn, so that no fare is taken for unused while it can still open the barrier.
    return this.store.inTurn(async () => {
      const [{ client }, terms] = [this, this.#terms];
      if (terms.hold && !isForAccount(card)) {
        throw new TypeError("this gate makes holds, so it needs the card's account and authorization");
      }
      // It names a file, and the card chooses it.
      const key = addressOf(keyOf((isForAccount(card) ? card.signer : card).address));
      const [payer, obstacle] = [pinned(card, key), await this.#prepare()];
      if (obstacle) return obstacle;
      if (performance.now() > lateAt) {
        terms.warn("a tap has waited for its turn too long for its rider");
        return "unknown";
      }
      const kept = await this.#state.liveFaresOf(key, terms.now());
      const earlier = kept.find(({ fare }) => isSameRide(fare, client.genesis.network, terms, payer, price));
      const lifetimeMs = earlier && LONG_EXPIRED_MS - terms.now();
      const signed = await signFare(client, terms, payer, { amount: price, lifetimeMs });
      if (!isWellSigned(signed)) {
        // Only now, since it is slow and a true signature shows that somebody holds the key.
        parseAddress(key);
        return "invalid";
      }
      if (earlier) await this.#state.requireWritable();
      const { path, fare } = earlier ?? (await this.#state.keep(signed));
      const answer = await this.ask(fare);
      const charge = chargeOf(answer);
      if (charge === "unknown" || charge === "refused") return charge;
      if (performance.now() > lateAt) {
        terms.warn(`the receipt of ${idOf(fare)} came too late for its rider`);
        return "unknown";
      }
      // Rule 2: in this order, a kill may give a ride away, and never keeps a fare that had none.
      if (charge === "paid" && "receipt" in answer) await open(idOf(fare), answer.receipt);
      await this.store.remove(path);
      if ("receipt" in answer) await this.#state.keepReceipt(idOf(fare), client.save(answer.receipt));
      await this.#keepCheckpoint();
      if (charge !== "expired" || earlier) return charge;
      terms.warn("a new fare has expired at once, so this gate's clock is behind");
      return "refused";
    });
  }

  /** What to tell the rider whose tap has just ended so. */
  async advice(_card: Address, charge: Charge | "honoured"): Promise<string> {
    return ADVICE[charge] ?? charge;
  }

  /** Reports the fares that have expired without a ride, and yields each that ends. Call it every second, beside the taps. */
  async *askAfterUnsettled(): AsyncGenerator<{ fare: Transaction; charge: Charge }> {
    await this.store.inTurn(() => this.#keepCheckpoint());
    yield* this.#reporter.round();
  }

  /** The price at which this key's next tap sends an earlier fare again, if there is one. */
  async pendingPrice(card: Address): Promise<bigint | undefined> {
    const [kept] = await this.store.inTurn(() => this.#state.liveFaresOf(parseAddress(card), this.#terms.now()));
    return kept && priceOf(kept.fare);
  }

  /** The file of the receipt that it has verified for this fare. */
  receiptOf(id: Hex): Promise<Uint8Array | undefined> {
    return this.store.read(`receipts/${parseId(id)}`);
  }

  /** Sends a tap's fare. A subclass may listen to the answers here. */
  protected ask(fare: Transaction): Promise<Payment | Submission> {
    return send(this.client, fare, this.#terms);
  }

  /** A gate that can verify no receipt charges nobody. */
  async #prepare(): Promise<Charge | undefined> {
    try {
      await this.client.ready({ patienceMs: this.#terms.patienceMs });
    } catch (error) {
      if (!(error instanceof Unknown)) throw error;
      this.#terms.warn(`this gate has not heard governance yet: ${error.message}`);
      return isTurnedAway(error) || error.code === "wrong-clock" ? "refused" : "unknown";
    }
  }

  /** Who sits where, so that the gate can start while governance is down. */
  async #keepCheckpoint(): Promise<void> {
    const [kept, latest] = [await this.store.read("checkpoint").catch(() => undefined), this.client.checkpoint()];
    if (!kept || !equalBytes(kept, latest)) await this.#state.tryToKeep("checkpoint", latest);
  }
}
