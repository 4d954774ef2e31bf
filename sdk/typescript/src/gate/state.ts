// What a gate keeps, under the same names as the Rust gate.
//
//     unsettled/CARD        the card's signed fare, from before it is sent until it is settled
//     owed/CARD-PRICE-ID    a fare that is good for a ride, until the barrier has opened for it
//     honoured/ID           a fare that got its ride without a receipt, for the operator's books
//     refused/PRICE         a fare of this price was refused, and none has been executed since
//     receipts/ID           every receipt, as `ridgeline verify` and `client.verifyAny` read it

import type { Address } from "../account.js";
import type { Hex } from "../borsh.js";
import { decodeTransaction, encodeTransaction, idOf, type Transaction } from "../transaction.js";
import { cardOf, isOverdue, priceOf } from "./fare.js";

const DAY_MS = 86_400_000;
export const PARTS = ["unsettled", "owed", "honoured", "refused", "receipts"];

/** Files, or what stands for them. Every change is whole, and safe from a power cut when it returns. */
export interface GateStore {
  read(path: string): Promise<Uint8Array | undefined>;
  write(path: string, bytes: Uint8Array): Promise<void>;
  rename(from: string, to: string): Promise<void>;
  remove(path: string): Promise<void>;
  /** The paths that begin with `part/`. */
  list(part: string): Promise<string[]>;
  /** As `Date.now` gave it. */
  writtenAt(path: string): Promise<number>;
  /** Runs `work` once all earlier work on this store has ended. */
  inTurn<T>(work: () => Promise<T>): Promise<T>;
}

export interface OwedRide {
  path: string;
  price: bigint;
  id: Hex;
}

export const pathOf = (card: Address) => `unsettled/${card}`;

export class GateState {
  constructor(private readonly store: GateStore) {}

  /** Undefined if it has none, and null if that is damaged. */
  async fareOf(card: Address): Promise<Transaction | null | undefined> {
    const fare = await this.#load(pathOf(card));
    return fare && cardOf(fare) !== card ? null : fare;
  }

  async unsettled(): Promise<Transaction[]> {
    const cards = (await this.store.list("unsettled")).map((path) => path.slice(pathOf("").length));
    return (await Promise.all(cards.map((card) => this.fareOf(card)))).flatMap((fare) => fare ?? []);
  }

  keep(fare: Transaction): Promise<void> {
    return this.store.write(pathOf(cardOf(fare)), encodeTransaction(fare));
  }

  keepReceipt(id: Hex, text: string): Promise<void> {
    return this.store.write(`receipts/${id}`, new TextEncoder().encode(text));
  }

  receiptOf(id: Hex): Promise<Uint8Array | undefined> {
    return this.store.read(`receipts/${id}`);
  }

  forget(card: Address): Promise<void> {
    return this.store.remove(pathOf(card));
  }

  owe(fare: Transaction): Promise<void> {
    return this.store.rename(pathOf(cardOf(fare)), `owed/${cardOf(fare)}-${priceOf(fare)}-${idOf(fare)}`);
  }

  async honour(fare: Transaction): Promise<void> {
    await this.store.write(`honoured/${idOf(fare)}`, encodeTransaction(fare));
    await this.owe(fare);
  }

  async honouredInADay(): Promise<number> {
    const times = await Promise.all((await this.store.list("honoured")).map((path) => this.store.writtenAt(path)));
    return times.filter((time) => Date.now() - time <= DAY_MS).length;
  }

  async isRefused(price: bigint): Promise<boolean> {
    return (await this.store.read(`refused/${price}`)) !== undefined;
  }

  async setRefused(price: bigint, isRefused: boolean): Promise<void> {
    if (isRefused === (await this.isRefused(price))) return;
    await (isRefused ? this.store.write(`refused/${price}`, new Uint8Array()) : this.store.remove(`refused/${price}`));
  }

  /** It drops those that are overdue holds. */
  async owedRides(card: Address, now: number): Promise<OwedRide[]> {
    const rides: OwedRide[] = [];
    for (const path of await this.store.list("owed")) {
      const [, owner, price = "", id = ""] = /^owed\/(\w+)-(\d+)-(\w+)$/.exec(path) ?? [];
      if (owner !== card) continue;
      const fare = await this.#load(path);
      if (fare && isOverdue(fare, now)) await this.store.remove(path);
      else rides.push({ path, price: BigInt(price), id });
    }
    return rides;
  }

  async #load(path: string): Promise<Transaction | null | undefined> {
    try {
      const bytes = await this.store.read(path);
      return bytes && decodeTransaction(bytes);
    } catch {
      return null;
    }
  }
}
