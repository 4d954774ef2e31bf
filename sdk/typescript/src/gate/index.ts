// One ride, one charge: the rules of docs/gateway.md for a fare gate, which the comments cite by number. It needs Node's
// files, so it has an entry of its own, `@ridgeline/sdk/gate`.

import { type Address, parseAddress } from "../account.js";
import { Client, type Options, type Payment } from "../client.js";
import type { Genesis } from "../genesis.js";
import { expiryOf, isPastGrace, type SignedTransfer, transferId, verifyTransfer } from "../transfer.js";
import type { Signer } from "../wallet.js";
import { Folder } from "./folder.js";

export interface GateOptions extends Omit<Options, "checkpoint"> {
  /** Where it keeps its fares. Only one gate may use it at a time. */
  folder: string;
  merchant: Address;
  reference?: string;
  /** How long a rider is kept waiting for one fare: 1 s unless given. */
  patienceMs?: number;
  /** Rule 5: how many fares in 24 hours get their ride without a receipt: 1,000 unless given. Later ones bar their cards. */
  honoursADay?: number;
  /** Hears what the operator should know. `console.error` unless given. */
  warn?: (line: string) => void;
}

/** What became of a tap, or of a fare. Only for the first two is a ride given. */
export type Charge =
  /** Also for a ride that was owed from earlier. */
  | "paid"
  /** Nobody can tell whether it was paid, and the operator bears that risk. */
  | "honoured"
  | "declined"
  | "expired"
  | "never-executed"
  | "invalid"
  /** The rider should tap again. */
  | "unknown"
  /** The card's earlier fare is damaged, or is in doubt and cannot be honoured. */
  | "barred";

type Settled = Exclude<Payment, { outcome: "unknown" | "invalid" }>;

/** A fare gate's memory. A restart needs no code of its own. */
export class Gate {
  readonly client: Client;
  readonly #options: GateOptions;
  readonly #folder: Folder;
  readonly #warn: (line: string) => void;
  #turn: Promise<unknown> = Promise.resolve();
  #rounds = 0;

  constructor(genesis: Genesis, options: GateOptions) {
    const { honoursADay = 0 } = options;
    if (!(honoursADay >= 0)) throw new RangeError("honoursADay must be a number from 0 up");
    this.#options = { ...options, merchant: parseAddress(options.merchant) };
    this.#folder = new Folder(options.folder);
    this.#warn = options.warn ?? console.error;
    this.client = new Client(genesis, { ...options, checkpoint: this.#folder.checkpoint });
  }

  /** Charges the card at most once for this ride. `open` opens the barrier. If that throws, the ride stays owed. */
  tap(card: Signer, price: bigint, open: () => void | Promise<void>): Promise<Charge> {
    return this.#inTurn(async () => {
      // It names a file, and the card chooses it.
      const address = parseAddress(card.address);
      const charge = this.#folder.owedRide(address, price) ? "paid" : await this.#charge(address, card, price);
      const ride = this.#folder.owedRide(address, price);
      if (ride !== undefined) {
        // Rule 2: in this order, a kill may give a ride away, and never charges twice.
        await open();
        this.#folder.endRide(ride);
      }
      this.#folder.keepCheckpoint(this.client.checkpoint());
      return charge;
    });
  }

  /**
   * Asks after the unsettled fares, and yields each that it settles. Call it every second, beside the taps. Those past
   * their grace take turns, since the others must be asked after while their shards still remember them.
   */
  async *askAfterUnsettled(): AsyncGenerator<{ fare: SignedTransfer; charge: Charge }> {
    this.#folder.keepCheckpoint(this.client.checkpoint());
    const fares = this.#folder.unsettled();
    const old = fares.filter((fare) => this.#isPastGrace(fare));
    const chosen = old[this.#rounds++ % old.length];
    for (const fare of fares.filter((fare) => fare === chosen || !this.#isPastGrace(fare))) {
      const settled = await this.#ask(fare);
      const charge = settled && (await this.#inTurn(async () => this.#record(fare, settled)));
      if (charge) yield { fare, charge };
    }
  }

  /** Whoever changes the folder has the turn: a tap from start to end, and a late answer for a moment. */
  #inTurn<T>(work: () => Promise<T>): Promise<T> {
    const result = this.#turn.then(work);
    this.#turn = result.catch(() => {});
    return result;
  }

  async #charge(address: Address, card: Signer, amount: bigint): Promise<Charge> {
    // Rule 3: nothing new is signed until the card's earlier fare is settled.
    if (this.#folder.hasFare(address)) {
      const earlier = this.#folder.fareOf(address);
      // What is in a damaged file, or is another network's, may have been paid all the same.
      if (earlier === null || !this.#isValid(earlier)) {
        this.#warn(`${this.#folder.fileOf(address)} is damaged, or of another network`);
        return "barred";
      }
      let charge = await this.#settle(earlier);
      if (charge === "unknown" && this.#isPastGrace(earlier)) charge = this.#honour(earlier);
      if (earlier.transfer.amount === amount || charge === "unknown" || charge === "barred") return charge;
    }
    const { merchant: to, reference } = this.#options;
    const fare = await this.client.sign({ address, sign: (it) => card.sign(it) }, { to, amount, reference });
    if (!this.#isValid(fare)) return "invalid";
    this.#folder.keep(fare);
    return this.#settle(fare);
  }

  async #settle(fare: SignedTransfer): Promise<Charge> {
    const settled = await this.#ask(fare);
    return (settled && this.#record(fare, settled)) ?? "unknown";
  }

  /** Rule 4. */
  async #ask(fare: SignedTransfer): Promise<Settled | null> {
    const payment = await this.client.pay(fare, { patienceMs: this.#options.patienceMs ?? 1_000 });
    if (payment.outcome !== "unknown" && payment.outcome !== "invalid") return payment;
    const [file, id] = [this.#folder.fileOf(fare.transfer.payer), transferId(fare.transfer)];
    this.#warn(`${file} is unsettled (id ${id}, expiry ${expiryOf(fare.transfer)}): ${payment.detail}`);
    return null;
  }

  #record(fare: SignedTransfer, settled: Settled): Charge | null {
    if ("receipt" in settled) this.#folder.keepReceipt(transferId(fare.transfer), this.client.save(settled.receipt));
    // A tap or the operator may have settled it while the answer was on its way.
    if (this.#folder.fareOf(fare.transfer.payer)?.signature !== fare.signature) return null;
    if (settled.outcome === "paid") this.#folder.owe(fare);
    else this.#folder.forget(fare);
    return settled.outcome;
  }

  /** Rule 5: paid or lost, one signed fare gets one ride, so nobody's word is needed. */
  #honour(fare: SignedTransfer): Charge {
    if (this.#folder.honouredInADay() >= (this.#options.honoursADay ?? 1_000)) return "barred";
    this.#warn(`the fare ${transferId(fare.transfer)} gets its ride without a receipt`);
    this.#folder.honour(fare);
    return "honoured";
  }

  #isPastGrace(fare: SignedTransfer): boolean {
    return isPastGrace(fare.transfer, this.#options.now?.());
  }

  /** A gateway's "invalid" proves nothing, but the gate can see that for itself. */
  #isValid(fare: SignedTransfer): boolean {
    try {
      verifyTransfer(fare, this.client.genesis.network);
      return true;
    } catch {
      return false;
    }
  }
}
