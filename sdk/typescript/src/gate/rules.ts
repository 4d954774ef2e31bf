// One ride, one charge: the rules of docs/gateway.md for a fare gate, which the comments cite by number.

import { equalBytes } from "@noble/curves/utils.js";
import { type Address, parseAddress } from "../account.js";
import { isTurnedAway } from "../answer.js";
import type { Hex } from "../borsh.js";
import type { Client } from "../client.js";
import { Unknown } from "../errors.js";
import { parseId } from "../hash.js";
import type { Payment, Submission } from "../outcome.js";
import { headOf, idOf, type Transaction } from "../transaction.js";
import { expiryOf, isPastGrace, millisOf } from "../transfer.js";
import { ADVICE, type Charge } from "./charge.js";
import { cardOf, heldUntil, isPostdated, isStale, isWellSigned, networkOf, priceOf } from "./fare.js";
import { type Credit, GateState, type GateStore, pathOf } from "./state.js";
import { type FullTerms, type GateTerms, MAX_HOLD_MS, type Payer, penniless, pinned, signFare } from "./terms.js";
import { provePaid, Till } from "./till.js";

/** Rule 2: the expiry of a fare that only shows who has the card's key. It is in 1970, so no shard can execute it. */
const LONG_EXPIRED_MS = 86_400_000;
/** Each fare of a stalled shard takes a second, and there may be 90 within their grace. They must not keep the others waiting. */
const ASKED_AT_ONCE = 8;

/** A fare gate on any store. A restart needs no code of its own. */
export class BaseGate {
  readonly #terms: FullTerms;
  readonly #till: Till;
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
    this.#till = new Till(client, store, this.#state, this.#terms);
  }

  /**
   * Charges the card at most once for this ride: an account's own key by a transfer, and a card by a debit or a hold.
   * `open` opens the barrier. If that throws, the ride stays owed. It is given the fare's id, which the back office needs
   * to capture a hold, so record that first.
   */
  tap(card: Payer, price: bigint, open: (id: Hex) => void | Promise<void>): Promise<Charge> {
    return this.store.inTurn(async () => {
      if (this.#terms.hold && !("authorization" in card)) {
        throw new TypeError("this gate makes holds, so it needs the card's account and authorization");
      }
      // It names a file, and the card chooses it.
      const key = parseAddress(("authorization" in card ? card.signer : card).address);
      const payer = pinned(card, key);
      const charge = await this.#charge(payer, key, price);
      const credit = charge === "paid" || charge === "honoured" ? await this.#credit(payer, key, price) : undefined;
      if (credit?.id) {
        // Rule 2: in this order, a kill may give a ride away, and never charges twice.
        await open(credit.id);
        await this.#state.spend(credit);
      }
      await this.#keepCheckpoint();
      // Only an overdue hold is settled so, and yet gets no ride.
      return credit && !credit.id ? "expired" : charge;
    });
  }

  /** Rule 7: what to tell the rider whose tap has just ended so. `card` is the address of the key that signs. */
  async advice(card: Address, charge: Charge): Promise<string> {
    const mayLeave = charge === "refused" && (await this.pendingPrice(card)) === undefined;
    return mayLeave ? "out of service, use another gate" : (ADVICE[charge] ?? charge);
  }

  /**
   * Asks after the unsettled fares, and yields each that it settles. It also works the till. Call it every second, beside
   * the taps. Those past their grace take turns, since the others must be asked after while their shards still remember them.
   */
  async *askAfterUnsettled(): AsyncGenerator<{ fare: Transaction; charge: Charge }> {
    await this.store.inTurn(() => this.#keepCheckpoint());
    const fares = await this.#state.unsettled();
    const old = fares.filter((fare) => this.#isPastGrace(fare));
    const chosen = old[this.#rounds++ % old.length];
    const due = fares.filter((fare) => fare === chosen || !this.#isPastGrace(fare));
    while (due.length > 0) {
      const asked = due.splice(0, ASKED_AT_ONCE).map(async (fare) => ({ fare, charge: await this.#askAfter(fare) }));
      const ended = await Promise.allSettled(asked);
      for (const it of ended) {
        if (it.status === "fulfilled" && !["unknown", "refused"].includes(it.value.charge)) yield it.value;
      }
      for (const it of ended) if (it.status === "rejected") throw it.reason;
    }
    // As on a full disk. The card keeps its ride, and the gate must be there to give it.
    await this.#till.giveBack(this.#rounds).catch((error) => this.#terms.warn(`the till cannot work: ${error}`));
    await this.#tryToKeep("the proof of an owed fare", () => this.#restoreProof());
  }

  /** The price of a fare of this key's that is unsettled, or that it has not had its ride for. */
  pendingPrice(card: Address): Promise<bigint | undefined> {
    return this.store.inTurn(async () => {
      const key = parseAddress(card);
      const fare = await this.#state.fareOf(key);
      const owed = await this.#state.owedTo(key, this.#terms.now());
      if (!fare) return owed[0]?.amount;
      // It was signed for what these left of the price.
      const counted = owed.filter((it) => !it.held && heldUntil(fare) === undefined);
      return counted.reduce((sum, it) => sum + it.amount, await this.#state.restOf(fare));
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
    const answer = await this.#send(fare);
    if (answer.outcome === "unknown" || answer.outcome === "invalid") {
      this.#terms.warn(
        `${pathOf(cardOf(fare))} (id ${idOf(fare)}, expiry ${expiryOf(headOf(fare))}): ${answer.detail}`,
      );
    }
    return answer;
  }

  #send(fare: Transaction): Promise<Payment | Submission> {
    const { patienceMs } = this.#terms;
    return "transfer" in fare ? this.client.pay(fare, { patienceMs }) : this.client.submit(fare, { patienceMs });
  }

  async #askAfter(fare: Transaction): Promise<Charge> {
    if (!(await this.#mayAskAfter(fare))) return "unknown";
    const answer = await this.ask(fare);
    const charge = await this.store.inTurn(() => this.#record(fare, answer));
    return charge === "unknown" && this.#isPastGrace(fare) ? this.#settleWithoutReceipt(fare) : charge;
  }

  /** M9. No tap waits for this, since rule 5 gives that ride anyway. */
  async #settleWithoutReceipt(fare: Transaction): Promise<Charge> {
    const proof = await provePaid(this.client, fare, this.#terms.patienceMs);
    if (!proof) return "unknown";
    return this.store.inTurn(async () => {
      if (!(await this.#state.keeps(fare))) return "unknown";
      const id = idOf(fare);
      await this.#tryToKeep(`the proof of ${id}`, async () => {
        await this.#state.keepAttested(id, proof);
        await this.#state.owe(fare);
      });
      return (await this.#state.keeps(fare)) ? "unknown" : "paid";
    });
  }

  /** Rule 8: only a fare that is proven paid is given back, so a proof that is missing is fetched again. */
  async #restoreProof(): Promise<void> {
    const fare = await this.#state.lackingProof(this.#rounds);
    if (!fare || !this.#isOfThisNetwork(fare) || this.#isLive(fare)) return;
    const [id, answer] = [idOf(fare), await this.#send(fare)];
    const keep = (work: () => Promise<void>) => this.store.inTurn(work);
    if ("receipt" in answer) return keep(() => this.#state.keepReceipt(id, this.client.save(answer.receipt)));
    if (answer.outcome === "never-executed") return keep(() => this.#state.noteHonoured(fare));
    const proof = this.#isPastGrace(fare) && (await provePaid(this.client, fare, this.#terms.patienceMs));
    if (proof) await keep(() => this.#state.keepAttested(id, proof));
  }

  /** While its card is not there. Of a damaged fare, "never executed" would be the answer to another question. */
  async #mayAskAfter(fare: Transaction): Promise<boolean> {
    const isSound = this.#isOfThisNetwork(fare) && isWellSigned(fare) && (await this.#state.keeps(fare));
    return isSound && (this.#isPastGrace(fare) || !(await this.#state.isWithdrawn(fare)));
  }

  #credit(payer: Payer, card: Address, price: bigint): Promise<Credit> {
    const held = this.#terms.hold && "account" in payer ? parseAddress(payer.account) : undefined;
    return this.#state.credit(card, price, held, this.#terms.now());
  }

  async #charge(payer: Payer, card: Address, price: bigint): Promise<Charge> {
    let charge: Charge = "paid";
    let credit = await this.#credit(payer, card, price);
    const hasKey = async () => {
      const challenge = { amount: price, lifetimeMs: LONG_EXPIRED_MS - this.#terms.now() };
      return isWellSigned(await signFare(this.client, this.#terms, payer, challenge));
    };
    // Rule 3: nothing new is signed until the card's earlier fare is settled.
    const earlier = credit.id ? undefined : await this.#state.fareOf(card);
    if (earlier !== undefined) {
      // What is in a damaged file may have been paid all the same.
      if (earlier === null || !isWellSigned(earlier)) {
        this.#terms.warn(`${pathOf(card)} is damaged`);
        return "barred";
      }
      // Rule 7: its rider may have paid elsewhere, so no stranger may have it sent.
      if (this.#isLive(earlier) && (await this.#state.isWithdrawn(earlier)) && !(await hasKey())) return "invalid";
      charge = await this.#settleEarlier(earlier, payer, price, credit.lacking);
      if (["unknown", "barred", "refused"].includes(charge)) return this.#leave(earlier, charge);
      const isOfThisRide = priceOf(earlier) === credit.lacking && charge !== "never-executed";
      credit = await this.#credit(payer, card, price);
      if (isOfThisRide && !credit.id) return charge;
    }
    if (credit.id) return (await hasKey()) ? charge : "invalid";
    const amount = credit.lacking;
    const obstacle = await ((await this.#state.isRefused(price)) ? this.#probe(payer, amount) : this.#prepare());
    if (obstacle) return obstacle;
    const fare = await signFare(this.client, this.#terms, payer, { amount });
    if (!isWellSigned(fare)) return "invalid";
    // Rule 5 would honour a card for being slow to sign.
    if (!this.#isLive(fare)) return "expired";
    await this.#state.keep(fare);
    return this.#leave(fare, await this.#record(fare, await this.ask(fare)));
  }

  /** Rule 7: the rider of a gate that is out of service will not ride here, so must not be charged here. */
  async #leave(fare: Transaction, charge: Charge): Promise<Charge> {
    if (charge === "refused") await this.#state.withdraw(fare);
    return charge;
  }

  async #settleEarlier(fare: Transaction, payer: Payer, price: bigint, due: bigint): Promise<Charge> {
    // After a recovery, nobody is left to ask about a fare of the network before.
    if (this.#isOfThisNetwork(fare)) {
      const charge = await this.#record(fare, await this.ask(fare));
      const isOutOfReach = this.#isPastGrace(fare) || isPostdated(fare, this.#terms.now());
      if (!(isOutOfReach && (charge === "unknown" || charge === "refused"))) return charge;
    }
    if (isStale(fare, this.#terms.now())) return this.#state.forget(cardOf(fare)).then(() => "expired");
    const amount = await this.#state.restOf(fare);
    const most = amount > price ? amount : price;
    const wasRefused = (await this.#state.isRefused(most)) || (await this.#state.isWithdrawn(fare));
    const obstacle = wasRefused ? await this.#probe(payer, amount) : undefined;
    // A price that this gate may never take must not keep the card from those that it may.
    if (obstacle === "refused" && due < amount) return (await this.#probe(payer, due)) ?? this.#honour(fare, due);
    return obstacle ?? this.#honour(fare, amount);
  }

  /** Rule 6: what keeps such a fare from its receipt, if anything. No rider's money is staked on finding that out. */
  async #probe(like: Payer, amount: bigint): Promise<Charge | undefined> {
    const answer = await this.#send(await signFare(this.client, this.#terms, penniless(like), { amount }));
    if ("receipt" in answer) return void (await this.#state.setRefused(amount, false));
    this.#terms.warn(`this gate still gets no receipt for a fare of ${amount}: ${answer.detail}`);
    if (!("isRefused" in answer)) return "unknown";
    await this.#state.setRefused(amount, true);
    return "refused";
  }

  /** A gate that can verify no receipt has no card sign, since rule 5 would give each a ride. */
  async #prepare(): Promise<Charge | undefined> {
    try {
      await this.client.ready({ patienceMs: this.#terms.patienceMs });
    } catch (error) {
      if (!(error instanceof Unknown)) throw error;
      this.#terms.warn(`this gate has not heard governance yet: ${error.message}`);
      return isTurnedAway(error) ? "refused" : "unknown";
    }
  }

  /** Rule 4. */
  async #record(fare: Transaction, answer: Payment | Submission): Promise<Charge> {
    if (answer.outcome === "unknown" && answer.isRefused) {
      // Otherwise it would be charged when its time comes, long after its rider has left.
      if (isPostdated(fare, this.#terms.now()) && (await this.#state.keeps(fare))) await this.#state.withdraw(fare);
      await this.#state.setRefused(priceOf(fare), true);
      return "refused";
    }
    if (answer.outcome === "unknown" || answer.outcome === "invalid" || answer.outcome === "repeated") return "unknown";
    if ("receipt" in answer) {
      const id = idOf(fare);
      await this.#tryToKeep(`the receipt of ${id}`, () =>
        this.#state.keepReceipt(id, this.client.save(answer.receipt)),
      );
      // An older one was only looked up, which shows nothing of what the gate may submit.
      if (!this.#isPastGrace(fare)) await this.#state.setRefused(priceOf(fare), false);
    }
    // A tap or the operator may have settled it while the answer was on its way.
    if (!(await this.#state.keeps(fare))) return "unknown";
    const charge = answer.outcome === "done" ? "paid" : answer.outcome;
    await (charge === "paid" ? this.#state.owe(fare) : this.#state.forget(cardOf(fare)));
    return charge;
  }

  /** Rule 5: paid or lost, one signed fare gets one ride, so nobody's word is needed. */
  async #honour(fare: Transaction, amount: bigint): Promise<Charge> {
    if ((await this.#state.honouredInADay()) >= this.#terms.honoursADay) return "barred";
    this.#terms.warn(`the fare ${idOf(fare)} gets its ride without a receipt`);
    await this.#state.honour(fare, amount);
    return "honoured";
  }

  /** Who sits where, so that the gate can start while governance is down. */
  #keepCheckpoint(): Promise<void> {
    return this.#tryToKeep("the checkpoint", async () => {
      const [kept, latest] = [await this.store.read("checkpoint"), this.client.checkpoint()];
      if (!kept || !equalBytes(kept, latest)) await this.store.write("checkpoint", latest);
    });
  }

  /** Rule 2: a rider who has paid rides, even if the disk is full. */
  #tryToKeep(what: string, keep: () => Promise<void>): Promise<void> {
    return keep().catch((error) => this.#terms.warn(`${what} cannot be kept: ${error}`));
  }

  #isLive(fare: Transaction): boolean {
    return this.#terms.now() <= millisOf(headOf(fare).expiry);
  }

  #isPastGrace(fare: Transaction): boolean {
    return isPastGrace(headOf(fare), this.#terms.now());
  }

  #isOfThisNetwork(fare: Transaction): boolean {
    return networkOf(fare) === this.client.genesis.network;
  }
}
