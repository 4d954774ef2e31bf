// One ride, one charge: the rules of docs/gateway.md for a fare gate, which the comments cite by number.

import { equalBytes } from "@noble/curves/utils.js";
import { type Address, parseAddress } from "../account.js";
import type { Hex } from "../borsh.js";
import type { Client } from "../client.js";
import { Unknown } from "../errors.js";
import { parseId } from "../hash.js";
import type { Payment, Submission } from "../outcome.js";
import type { Authority } from "../signing.js";
import { headOf, idOf, type Transaction, verifyTransaction } from "../transaction.js";
import { expiryOf, isPastGrace } from "../transfer.js";
import type { Signer } from "../wallet.js";
import { cardOf, priceOf } from "./fare.js";
import { GateState, type GateStore, pathOf } from "./state.js";

const MAX_HOLD_MS = 48 * 3_600_000;

export interface GateTerms {
  merchant: Address;
  reference?: string;
  /** With these, a card holds the price, and does not pay it. */
  hold?: {
    /** The back office's, which captures it. */
    key: Address;
    /** Those who may share the fare, after the merchant. */
    otherPayees?: Address[];
    /** At most 48 hours. */
    lastsMs: number;
  };
  /** How long a rider is kept waiting for one fare: 1 s unless given. */
  patienceMs?: number;
  /** Rule 5: how many fares in 24 hours get their ride without a receipt: 1,000 unless given. Later ones bar their cards. */
  honoursADay?: number;
  /** Hears what the operator should know. `console.error` unless given. */
  warn?: (line: string) => void;
  now?: () => number;
}

/** What became of a tap, or of a fare. Only for the first two is a ride given. */
export type Charge =
  /** Also for a hold that was made, and for a ride that was owed from earlier. */
  | "paid"
  /** Nobody can tell whether it was paid, and the operator bears that risk. */
  | "honoured"
  | "declined"
  /** The card is closed, has lapsed, or is over its limit. */
  | "denied"
  | "expired"
  | "never-executed"
  | "invalid"
  /** The rider should tap again. */
  | "unknown"
  /** The card's earlier fare is damaged, or is in doubt and cannot be honoured. */
  | "barred"
  /** Rule 6: the gate needs its operator. */
  | "refused";

/** A fare gate on any store. A restart needs no code of its own. */
export class BaseGate {
  readonly #terms: GateTerms & Required<Pick<GateTerms, "patienceMs" | "honoursADay" | "warn" | "now">>;
  readonly #state: GateState;
  #rounds = 0;

  constructor(
    readonly client: Client,
    private readonly store: GateStore,
    terms: GateTerms,
  ) {
    const { patienceMs = 1_000, honoursADay = 1_000, warn = console.error, now = () => Date.now(), hold } = terms;
    if (!(honoursADay >= 0)) throw new RangeError("honoursADay must be a number from 0 up");
    if (hold && !(hold.lastsMs > 0 && hold.lastsMs <= MAX_HOLD_MS)) throw new RangeError("a hold lasts up to 48 hours");
    if (hold) [hold.key, ...(hold.otherPayees ?? [])].forEach(parseAddress);
    this.#terms = { ...terms, merchant: parseAddress(terms.merchant), patienceMs, honoursADay, warn, now };
    this.#state = new GateState(store);
  }

  /**
   * Charges the card at most once for this ride: an account's own key by a transfer, and a card by a debit or a hold.
   * `open` opens the barrier. If that throws, the ride stays owed. It is given the fare's id, which the back office needs
   * to capture a hold, so record that first.
   */
  tap(card: Signer | Authority, price: bigint, open: (id: Hex) => void | Promise<void>): Promise<Charge> {
    return this.store.inTurn(async () => {
      // It names a file, and the card chooses it.
      const key = parseAddress(("authorization" in card ? card.signer : card).address);
      const owed = async () => (await this.#state.owedRides(key, this.#terms.now())).find((it) => it.price === price);
      const charge = (await owed()) ? "paid" : await this.#charge(key, price, () => this.#sign(card, key, price));
      const ride = await owed();
      if (ride !== undefined) {
        // Rule 2: in this order, a kill may give a ride away, and never charges twice.
        await open(ride.id);
        await this.store.remove(ride.path);
      }
      await this.#keepCheckpoint();
      // Only an overdue hold is settled so, and yet gets no ride.
      return ride === undefined && (charge === "paid" || charge === "honoured") ? "expired" : charge;
    });
  }

  /**
   * Asks after the unsettled fares, and yields each that it settles. Call it every second, beside the taps. Those past
   * their grace take turns, since the others must be asked after while their shards still remember them.
   */
  async *askAfterUnsettled(): AsyncGenerator<{ fare: Transaction; charge: Charge }> {
    await this.store.inTurn(() => this.#keepCheckpoint());
    const fares = await this.#state.unsettled();
    const old = fares.filter((fare) => this.#isPastGrace(fare));
    const chosen = old[this.#rounds++ % old.length];
    for (const fare of fares.filter((fare) => fare === chosen || !this.#isPastGrace(fare))) {
      const answer = await this.ask(fare);
      const charge = await this.store.inTurn(() => this.#record(fare, answer));
      if (charge !== "unknown" && charge !== "refused") yield { fare, charge };
    }
  }

  /** The price of a fare of this key's that is unsettled, or that it has not had its ride for. */
  pendingPrice(card: Address): Promise<bigint | undefined> {
    return this.store.inTurn(async () => {
      const key = parseAddress(card);
      const fare = await this.#state.fareOf(key);
      return fare ? priceOf(fare) : (await this.#state.owedRides(key, this.#terms.now()))[0]?.price;
    });
  }

  /** The file of the receipt that it has verified for this fare. */
  receiptOf(id: Hex): Promise<Uint8Array | undefined> {
    return this.#state.receiptOf(parseId(id));
  }

  /** Rule 4: the operator frees a barred card. Its fare may have been paid, so look that up first. */
  writeOff(card: Address): Promise<void> {
    return this.store.inTurn(() => this.#state.forget(parseAddress(card)));
  }

  /** A subclass may listen to the answers here. */
  protected async ask(fare: Transaction): Promise<Payment | Submission> {
    const { patienceMs, warn } = this.#terms;
    const answer = await ("transfer" in fare
      ? this.client.pay(fare, { patienceMs })
      : this.client.submit(fare, { patienceMs }));
    if (answer.outcome === "unknown" || answer.outcome === "invalid") {
      warn(`${pathOf(cardOf(fare))} (id ${idOf(fare)}, expiry ${expiryOf(headOf(fare))}): ${answer.detail}`);
    }
    return answer;
  }

  async #charge(card: Address, price: bigint, sign: () => Promise<Transaction>): Promise<Charge> {
    // Rule 3: nothing new is signed until the card's earlier fare is settled.
    const earlier = await this.#state.fareOf(card);
    if (earlier !== undefined) {
      // What is in a damaged file, or is another network's, may have been paid all the same.
      if (earlier === null || !this.#isValid(earlier)) {
        this.#terms.warn(`${pathOf(card)} is damaged, or of another network`);
        return "barred";
      }
      let charge = await this.#record(earlier, await this.ask(earlier));
      if (charge === "unknown" && this.#isPastGrace(earlier)) charge = await this.#honour(earlier);
      if (priceOf(earlier) === price || ["unknown", "barred", "refused"].includes(charge)) return charge;
    }
    const obstacle = await this.#obstacleTo(price);
    if (obstacle) return obstacle;
    const fare = await sign();
    if (!this.#isValid(fare)) return "invalid";
    await this.#state.keep(fare);
    return this.#record(fare, await this.ask(fare));
  }

  /** A gate that can get no receipt has no card sign, since rule 5 would give each a ride. */
  async #obstacleTo(price: bigint): Promise<Charge | undefined> {
    // Rule 6: one fare at a time finds out whether the gate has been mended.
    const isFindingOut = (fare: Transaction) =>
      priceOf(fare) === price && !this.#isPastGrace(fare) && this.#isValid(fare);
    if ((await this.#state.isRefused(price)) && (await this.#state.unsettled()).some(isFindingOut)) return "refused";
    try {
      await this.client.ready({ patienceMs: this.#terms.patienceMs });
    } catch (error) {
      if (!(error instanceof Unknown)) throw error;
      this.#terms.warn(`this gate has not heard governance yet: ${error.message}`);
      return error.reason === "unauthorized" ? "refused" : "unknown";
    }
  }

  #sign(card: Signer | Authority, address: Address, amount: bigint): Promise<Transaction> {
    const { merchant: to, reference, hold, now } = this.#terms;
    if (!("authorization" in card)) {
      if (hold) throw new TypeError("this gate makes holds, so it needs the card's account and authorization");
      return this.client.sign({ address, sign: (it) => card.sign(it) }, { to, amount, reference });
    }
    const { account, authorization, signer } = card;
    const by: Authority = {
      account,
      authorization,
      signer: { address, signOperation: (it) => signer.signOperation(it) },
    };
    if (!hold) return this.client.signOperation(by, { kind: "debit", to, amount, reference });
    const [payees, until] = [[to, ...(hold.otherPayees ?? [])], new Date(now() + hold.lastsMs)];
    return this.client.signOperation(by, { kind: "hold", key: hold.key, payees, amount, until, reference });
  }

  /** Rule 4. */
  async #record(fare: Transaction, answer: Payment | Submission): Promise<Charge> {
    if (answer.outcome === "unknown" && answer.isRefused) {
      await this.#state.setRefused(priceOf(fare), true);
      return "refused";
    }
    if (answer.outcome === "unknown" || answer.outcome === "invalid") return "unknown";
    if ("receipt" in answer) {
      await this.#state.keepReceipt(idOf(fare), this.client.save(answer.receipt));
      // An older one was only looked up, which shows nothing of what the gate may submit.
      if (!this.#isPastGrace(fare)) await this.#state.setRefused(priceOf(fare), false);
    }
    // A tap or the operator may have settled it while the answer was on its way.
    if ((await this.#state.fareOf(cardOf(fare)))?.signature !== fare.signature) return "unknown";
    const charge = answer.outcome === "done" ? "paid" : answer.outcome;
    await (charge === "paid" ? this.#state.owe(fare) : this.#state.forget(cardOf(fare)));
    return charge;
  }

  /** Rule 5: paid or lost, one signed fare gets one ride, so nobody's word is needed. */
  async #honour(fare: Transaction): Promise<Charge> {
    if (await this.#state.isRefused(priceOf(fare))) return "refused";
    if ((await this.#state.honouredInADay()) >= this.#terms.honoursADay) return "barred";
    this.#terms.warn(`the fare ${idOf(fare)} gets its ride without a receipt`);
    await this.#state.honour(fare);
    return "honoured";
  }

  /** Who sits where, so that the gate can start while governance is down. */
  async #keepCheckpoint(): Promise<void> {
    const [kept, latest] = [await this.store.read("checkpoint"), this.client.checkpoint()];
    if (!kept || !equalBytes(kept, latest)) await this.store.write("checkpoint", latest);
  }

  #isPastGrace(fare: Transaction): boolean {
    return isPastGrace(headOf(fare), this.#terms.now());
  }

  /** A gateway's "invalid" proves nothing, but the gate can see that for itself. */
  #isValid(fare: Transaction): boolean {
    try {
      verifyTransaction(fare, this.client.genesis.network);
      return true;
    } catch {
      return false;
    }
  }
}
