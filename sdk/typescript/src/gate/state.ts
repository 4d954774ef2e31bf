// What a gate keeps, under the same names as the Rust gate.
//
//     unsettled/CARD-ID   a signed fare, from before it is sent until its tap has a receipt or it expires
//     unused/CARD-ID      a fare that opens nothing any more, until it is proven unpaid or refunded
//     receipts/ID         every fare's receipt, as `ridgeline verify` and `client.verifyAny` read it
//     attested/ID         the validators' word that a fare was paid, where no receipt could be had
//
// Folders of formats 5 and 7 also have `unsettled/CARD`; `owed/CARD-AMOUNT-ID`, a fare of which that amount had no ride; and
// `honoured/ID-SUM`, an unsettled fare that has had rides for that sum. What had no ride moves to `unused/`.

import { AttestedAbsence } from "../absence.js";
import type { Address } from "../account.js";
import { decode, type Hex } from "../borsh.js";
import { decodeTransaction, encodeTransaction, idOf, type Transaction } from "../transaction.js";
import { cardOf, isLive, isWellSigned, priceOf } from "./fare.js";
import type { Report } from "./reports.js";

export const PARTS = ["unsettled", "unused", "receipts", "attested"];
/** An empty file, which a store makes again whenever it is gone. */
export const SPARE = "unsettled/.spare";

/** Files, or what stands for them. Every change is whole, and safe from a power cut when it returns. */
export interface GateStore {
  read(path: string): Promise<Uint8Array | undefined>;
  write(path: string, bytes: Uint8Array): Promise<void>;
  rename(from: string, to: string): Promise<void>;
  remove(path: string): Promise<void>;
  /** The paths that begin with `part/`. */
  list(part: string): Promise<string[]>;
  /** Runs `work` once all earlier work on this store has ended. */
  inTurn<T>(work: () => Promise<T>): Promise<T>;
}

export interface Kept {
  path: string;
  fare: Transaction;
}

const nameOf = (path: string) => path.slice(path.indexOf("/") + 1);

export class GateState {
  constructor(
    private readonly store: GateStore,
    private readonly warn: (line: string) => void,
  ) {}

  /** Rule 1. */
  async keep(fare: Transaction): Promise<Kept> {
    const path = `unsettled/${cardOf(fare)}-${idOf(fare)}`;
    await this.store.write(path, encodeTransaction(fare));
    return { path, fare };
  }

  /** A fare that could not be forgotten would open the barrier after every restart. This needs no room. */
  requireWritable(): Promise<void> {
    return this.store.remove(SPARE);
  }

  /** Those that are sound, and may still open the barrier. */
  async liveFaresOf(card: Address, now: number): Promise<Kept[]> {
    const paths = (await this.store.list("unsettled")).filter((path) => nameOf(path).startsWith(card));
    const all = await Promise.all(paths.map(async (path) => ({ path, fare: await this.#load(path) })));
    return all.flatMap(({ path, fare }) => (fare && cardOf(fare) === card && isLive(fare, now) ? { path, fare } : []));
  }

  /** Rule 3: no tap looks in `unused/`, so a fare that is reported opens nothing, whatever the clock does later. */
  async retireExpired(now: number): Promise<void> {
    for (const path of await this.store.list("owed")) await this.store.rename(path, `unused/${nameOf(path)}`);
    for (const path of await this.store.list("unsettled")) {
      const fare = await this.#load(path);
      if (fare && isLive(fare, now)) continue;
      await this.store.rename(path, `unused/${fare ? await this.#unusedName(fare) : nameOf(path)}`);
    }
  }

  async #unusedName(fare: Transaction): Promise<string> {
    const [card, id] = [cardOf(fare), idOf(fare)];
    const sums = (await this.store.list("honoured")).flatMap((path) => RegExp(`/${id}-(\\d+)$`).exec(path)?.[1] ?? []);
    const [ridden] = sums.map(BigInt).sort((a, b) => Number(b - a));
    return ridden ? `${card}-${priceOf(fare) - ridden}-${id}` : `${card}-${id}`;
  }

  /** With the proofs of payment that the store has, which were verified before they were kept. Undefined if it is damaged. */
  async reportOf(path: string): Promise<Report | undefined> {
    const fare = await this.#load(path);
    if (!fare) return;
    const [id, amount] = [idOf(fare), /-(\d+)-/.exec(path)?.[1]];
    const receipt = await this.#parse(`receipts/${id}`, (bytes) => JSON.parse(new TextDecoder().decode(bytes)));
    const ofThisFare = (bytes: Uint8Array) => (decode(AttestedAbsence, bytes).claim.id === id ? bytes : undefined);
    const attested = await this.#parse(`attested/${id}`, ofThisFare);
    const isPaid = attested !== undefined || (receipt?.summary?.outcome === "paid" && receipt.summary.id === id);
    return { fare, amount: amount === undefined ? undefined : BigInt(amount), receipt, attested, isPaid };
  }

  keepReceipt(id: Hex, text: string): Promise<void> {
    return this.tryToKeep(`receipts/${id}`, new TextEncoder().encode(text));
  }

  /** A full disk holds up no ride and no refund. */
  tryToKeep(path: string, bytes: Uint8Array): Promise<void> {
    return this.store.write(path, bytes).catch((error) => this.warn(`${path} cannot be kept: ${error}`));
  }

  async #load(path: string): Promise<Transaction | undefined> {
    const fare = await this.#parse(path, decodeTransaction);
    return fare && isWellSigned(fare) ? fare : undefined;
  }

  /** Undefined if it is missing or damaged. */
  #parse<T>(path: string, parse: (bytes: Uint8Array) => T): Promise<T | undefined> {
    return this.store
      .read(path)
      .then((bytes) => bytes && parse(bytes))
      .catch(() => undefined);
  }
}
