// What a gate keeps, under the same names as the Rust gate.
//
//     unsettled/CARD        the card's signed fare, from before it is sent until it is settled
//     owed/CARD-AMOUNT-ID   a fare of which that amount is good for a ride, until the barrier has opened for it
//     honoured/ID           a fare that got its ride without a receipt, for the operator's books
//     honoured/ID-SUM       an unsettled fare that has got cheaper rides for that sum so far
//     refused/AMOUNT        a fare of this amount was refused, and none as large has been executed since
//     returning/ID          the till's debit that gives back what is owed of that fare, until it is settled
//     doubted/ID            such a debit that was never settled
//     refunded/ID           an owed fare that is not given back, since it has been refunded, or may have been
//     withdrawn/ID          an unsettled fare that is sent again only at its card's tap
//     receipts/ID           every receipt, as `ridgeline verify` and `client.verifyAny` read it
//     attested/ID           the validators' word that a fare was paid, where no receipt could be had

import type { Address } from "../account.js";
import type { Hex } from "../borsh.js";
import { decodeTransaction, encodeTransaction, headOf, idOf, type Transaction } from "../transaction.js";
import { isPastGrace, millisOf } from "../transfer.js";
import { cardOf, heldUntil, isStale, isWellSigned, networkOf, payeeOf, priceOf } from "./fare.js";

const DAY_MS = 86_400_000;
export const PARTS = [
  "unsettled",
  "owed",
  "honoured",
  "refused",
  "withdrawn",
  "receipts",
  "returning",
  "attested",
  "doubted",
  "refunded",
];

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

/** A file of `owed/`. */
interface Owed {
  card: Address;
  amount: bigint;
  id: Hex;
  /** Its account, if it is a hold. */
  held?: Address | undefined;
}

/** What a card has paid already toward one ride. */
export interface Credit {
  /** The largest first. */
  parts: Owed[];
  /** What the ride leaves of the last part. */
  change: bigint;
  lacking: bigint;
  /** Of the fare that pays for most of the ride. Undefined unless all of it is paid for. */
  id: Hex | undefined;
}

const owedPath = ({ card, amount, id }: Owed) => `owed/${card}-${amount}-${id}`;
const withdrawalOf = (fare: Transaction) => `withdrawn/${idOf(fare)}`;
const returnOf = (fare: Hex) => `returning/${fare}`;
export const pathOf = (card: Address) => `unsettled/${card}`;

export class GateState {
  constructor(private readonly store: GateStore) {}

  /** Undefined if it has none, and null if that is damaged. */
  async fareOf(card: Address): Promise<Transaction | null | undefined> {
    const fare = await this.#load(pathOf(card));
    return fare && cardOf(fare) !== card ? null : fare;
  }

  async keeps(fare: Transaction): Promise<boolean> {
    const kept = await this.fareOf(cardOf(fare));
    return !!kept && idOf(kept) === idOf(fare);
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

  keepAttested(id: Hex, proof: Uint8Array): Promise<void> {
    return this.store.write(`attested/${id}`, proof);
  }

  receiptOf(id: Hex): Promise<Uint8Array | undefined> {
    return this.store.read(`receipts/${id}`);
  }

  async forget(card: Address): Promise<void> {
    const fare = await this.fareOf(card);
    await this.store.remove(pathOf(card));
    if (fare) await this.#setMark(withdrawalOf(fare), false);
  }

  /** What it has not been honoured for. */
  async restOf(fare: Transaction): Promise<bigint> {
    if (!(await this.isWithdrawn(fare))) return priceOf(fare);
    const pattern = new RegExp(`^honoured/${idOf(fare)}-(\\d+)$`);
    const sums = (await this.store.list("honoured")).map((path) => BigInt(pattern.exec(path)?.[1] ?? 0));
    return priceOf(fare) - (sums.sort((a, b) => Number(b - a))[0] ?? 0n);
  }

  /** The file for `more` of the fare, and for whatever is owed of it already. */
  async #placeFor(fare: Transaction, more: bigint): Promise<string> {
    const id = idOf(fare);
    const earlier = (await this.#owed()).find((it) => it.id === id);
    const place = owedPath({ card: cardOf(fare), amount: more + (earlier?.amount ?? 0n), id });
    if (earlier) await this.store.rename(owedPath(earlier), place);
    return place;
  }

  async #owed(): Promise<Owed[]> {
    return (await this.store.list("owed")).flatMap((path) => {
      const [, card, amount = "", id = ""] = /^owed\/(\w+)-(\d+)-(\w+)$/.exec(path) ?? [];
      return card ? { card, amount: BigInt(amount), id } : [];
    });
  }

  async owe(fare: Transaction): Promise<void> {
    await this.store.rename(pathOf(cardOf(fare)), await this.#placeFor(fare, await this.restOf(fare)));
    await this.#setMark(withdrawalOf(fare), false);
  }

  withdraw(fare: Transaction): Promise<void> {
    return this.#setMark(withdrawalOf(fare), true);
  }

  isWithdrawn(fare: Transaction): Promise<boolean> {
    return this.#has(withdrawalOf(fare));
  }

  /** If `amount` is not all the rest, the fare stays unsettled. */
  async honour(fare: Transaction, amount: bigint): Promise<void> {
    const [left, bytes] = [(await this.restOf(fare)) - amount, encodeTransaction(fare)];
    if (left <= 0n) {
      await this.noteHonoured(fare);
      return this.owe(fare);
    }
    await this.withdraw(fare);
    // Rule 2: in this order, a kill takes nothing from the rider.
    await this.store.write(await this.#placeFor(fare, amount), bytes);
    await this.store.write(`honoured/${idOf(fare)}-${priceOf(fare) - left}`, bytes);
  }

  async honouredInADay(): Promise<number> {
    const times = await Promise.all((await this.store.list("honoured")).map((path) => this.store.writtenAt(path)));
    return times.filter((time) => Date.now() - time <= DAY_MS).length;
  }

  /** Rule 6: a card with change signs for less than the price, so a refusal of any amount up to that counts. */
  async isRefused(price: bigint): Promise<boolean> {
    return (await this.#refusalsUpTo(price)).length > 0;
  }

  async setRefused(amount: bigint, isRefused: boolean): Promise<void> {
    if (isRefused) return this.#setMark(`refused/${amount}`, true);
    for (const mark of await this.#refusalsUpTo(amount)) await this.store.remove(mark);
  }

  async #refusalsUpTo(most: bigint): Promise<string[]> {
    return (await this.store.list("refused")).filter((mark) => {
      const [, amount] = /^refused\/(\d+)$/.exec(mark) ?? [];
      return amount !== undefined && BigInt(amount) <= most;
    });
  }

  /** It drops holds that are stale. */
  async owedTo(card: Address, now: number): Promise<Owed[]> {
    const all: Owed[] = [];
    for (const owed of (await this.#owed()).filter((it) => it.card === card)) {
      // Rule 8: once nobody can tell whether it was given back, the operator bears that risk.
      const back = await this.#load(returnOf(owed.id));
      if (back && !isPastGrace(headOf(back), now) && isWellSigned(back)) continue;
      const fare = await this.#load(owedPath(owed));
      const held = fare && heldUntil(fare) !== undefined ? headOf(fare).account : undefined;
      if (fare && isStale(fare, now)) await this.store.remove(owedPath(owed));
      else all.push({ ...owed, held });
    }
    return all;
  }

  /** Rule 2: a fare of just that price, or else as many as it takes. Where it takes a hold on `held`, nothing adds up. */
  async credit(card: Address, price: bigint, held: Address | undefined, now: number): Promise<Credit> {
    const all = (await this.owedTo(card, now)).sort((a, b) => Number(b.amount - a.amount));
    const exact = all.find((it) => it.amount === price && !(held && it.held && it.held !== held));
    const parts: Owed[] = [];
    let lacking = price;
    for (const owed of exact ? [exact] : all.filter((it) => !held && !it.held)) {
      if (lacking <= 0n) break;
      parts.push(owed);
      lacking -= owed.amount;
    }
    const id = lacking > 0n ? undefined : parts[0]?.id;
    return id ? { parts, change: -lacking, lacking: 0n, id } : { parts, change: 0n, lacking, id };
  }

  async spend({ parts, change }: Credit): Promise<void> {
    for (const part of parts) {
      if (part !== parts.at(-1) || change === 0n) await this.store.remove(owedPath(part));
      else await this.store.rename(owedPath(part), owedPath({ ...part, amount: change }));
    }
  }

  /** Rule 8: what is owed of the merchant's expired fares that are proven paid and not refunded, each with its fare. */
  async unclaimed(network: Hex, merchant: Address, now: number): Promise<(Owed & { fare: Transaction })[]> {
    const all = [];
    for (const owed of await this.#owed()) {
      const fare = await this.#load(owedPath(owed));
      if (!fare || idOf(fare) !== owed.id || networkOf(fare) !== network || payeeOf(fare) !== merchant) continue;
      if (millisOf(headOf(fare).expiry) >= now || !(await this.#isPaid(owed.id))) continue;
      if (!(await this.#has(returnOf(owed.id))) && !(await this.#has(`refunded/${owed.id}`)))
        all.push({ ...owed, fare });
    }
    return all;
  }

  /** Undefined if it keeps no proof either way. */
  async #isPaid(fare: Hex): Promise<boolean | undefined> {
    if (await this.#has(`attested/${fare}`)) return true;
    try {
      const { outcome } = JSON.parse(new TextDecoder().decode(await this.receiptOf(fare))).summary;
      return typeof outcome === "string" ? outcome === "paid" : undefined;
    } catch {
      return undefined;
    }
  }

  /** Rule 8: the owed fare whose turn it is, if its proof could not be kept, or has been lost or damaged. */
  async lackingProof(round: number): Promise<Transaction | undefined> {
    const all = await this.#owed();
    const owed = all[round % all.length];
    if (!owed || (await this.#has(`honoured/${owed.id}`)) || (await this.#has(returnOf(owed.id)))) return;
    const fare = await this.#load(owedPath(owed));
    if (!fare || idOf(fare) !== owed.id || heldUntil(fare) !== undefined || (await this.keeps(fare))) return;
    return (await this.#isPaid(owed.id)) === undefined ? fare : undefined;
  }

  noteHonoured(fare: Transaction): Promise<void> {
    return this.store.write(`honoured/${idOf(fare)}`, encodeTransaction(fare));
  }

  /** Without `back` if its file cannot be read. */
  async returns(): Promise<{ fare: Hex; back: Transaction | undefined }[]> {
    const all = [];
    for (const path of await this.store.list("returning")) {
      const back = await this.#load(path);
      all.push({ fare: path.slice(returnOf("").length), back: back ?? undefined });
    }
    return all;
  }

  /** Unless the card has had its ride meanwhile. */
  async beginReturn(owed: Owed, back: Transaction): Promise<boolean> {
    const isOwed = await this.#has(owedPath(owed));
    if (isOwed) await this.store.write(returnOf(owed.id), encodeTransaction(back));
    return isOwed;
  }

  /** It ends the return, and the ride stays owed. */
  async leaveToRefunds(fare: Hex): Promise<void> {
    await this.#setMark(`refunded/${fare}`, true);
    await this.endReturn(fare, false);
  }

  /** It makes room for the next. */
  doubtReturn(fare: Hex): Promise<void> {
    return this.store.rename(returnOf(fare), `doubted/${fare}`);
  }

  /** Null if its file cannot be read, and undefined if there is none. */
  doubtedReturn(fare: Hex): Promise<Transaction | null | undefined> {
    return this.#load(`doubted/${fare}`);
  }

  async endReturn(fare: Hex, isPaid: boolean): Promise<void> {
    const owed = (await this.#owed()).find((it) => it.id === fare);
    if (isPaid && owed) await this.store.remove(owedPath(owed));
    await this.store.remove(returnOf(fare));
  }

  async #has(path: string): Promise<boolean> {
    return (await this.store.read(path)) !== undefined;
  }

  async #setMark(path: string, isSet: boolean): Promise<void> {
    if (isSet === (await this.#has(path))) return;
    await (isSet ? this.store.write(path, new Uint8Array()) : this.store.remove(path));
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
