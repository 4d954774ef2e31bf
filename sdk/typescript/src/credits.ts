// Q6: the latest credits that a client has seen leave one shard for another, and whom they are for.

import { Address, addressOf } from "./account.js";
import { bool, struct, u64, type Value } from "./borsh.js";
import { Shard } from "./certificate.js";

/** In a token's text. */
const MAX_CREDITS = 16;
/** Beyond this many more, the half that were paid first are forgotten. */
const MAX_OVERFLOW_PAYEES = 1 << 17;
/** A gate's fares come to one merchant from every shard, and must not push out a rider's top-up. */
const MAX_CREDITS_OF_A_PAYEE = 4;
/** In a text, a credit to this weak key stands for all whose payees it has no room for. Only its time counts. */
export const ANYBODY = addressOf(new Uint8Array(32));

/** It stands for the earlier credits to its payee in the same stream. */
export const Credit = struct({ payee: Address, from: Shard, to: Shard, position: u64, time: u64, hasLanded: bool });
export type Credit = Value<typeof Credit>;

const newestFirst = (a: Credit, b: Credit) =>
  Number(b.time - a.time) || a.from - b.from || a.to - b.to || Number(a.position - b.position);

export class Credits {
  /** Newest first. */
  latest: Credit[] = [];
  /** By payee: those that the text has no room for, and that are not known to have landed. */
  #overflow = new Map<Address, Credit[]>();
  /** The time of the newest that other payees have pushed into the overflow. */
  #crowdedOut = 0n;
  /** The time of the newest whose payee a text has left out. */
  unnamed = 0n;

  add(credit: Credit): void {
    const { payee, from, to, position, time, hasLanded } = credit;
    if (payee === ANYBODY) {
      if (time > this.unnamed) this.unnamed = time;
      return;
    }
    const known = this.to(payee).find((it) => it.from === from && it.to === to);
    if (known && (known.position === position ? known.hasLanded || !hasLanded : known.position > position)) return;
    const others = this.#overflow.get(payee)?.filter((it) => it !== known) ?? [];
    if (others.length > 0) this.#overflow.set(payee, others);
    else this.#overflow.delete(payee);

    const all = [...this.latest.filter((it) => it !== known), credit].sort(newestFirst);
    const surplus = all.filter((it) => it.payee === payee)[MAX_CREDITS_OF_A_PAYEE];
    const oldest = surplus ?? all[MAX_CREDITS];
    this.latest = all.filter((it) => it !== oldest);
    if (oldest === undefined || oldest.hasLanded) return;
    if (!surplus && oldest.time > this.#crowdedOut) this.#crowdedOut = oldest.time;
    const before = this.#overflow.get(oldest.payee) ?? [];
    this.#overflow.delete(oldest.payee);
    this.#overflow.set(oldest.payee, [...before, oldest]);
    if (this.#overflow.size > MAX_OVERFLOW_PAYEES) {
      this.#overflow = new Map([...this.#overflow].slice(MAX_OVERFLOW_PAYEES / 2));
    }
  }

  to(payee: Address): Credit[] {
    return [...this.latest.filter((it) => it.payee === payee), ...(this.#overflow.get(payee) ?? [])];
  }

  /** The one that stands for those whose payees are not known, if there are any. */
  rest(time = this.unnamed): Credit[] {
    return time > 0n ? [{ payee: ANYBODY, from: 0, to: 0, position: 0n, time, hasLanded: false }] : [];
  }

  forText(): Credit[] {
    return [...this.latest, ...(this.#crowdedOut > this.unnamed ? this.rest(this.#crowdedOut) : this.rest())];
  }

  all(): Credit[] {
    return [this.latest, ...this.#overflow.values()].flat();
  }
}
