// Q6: the latest credits that a client has seen leave one shard for another, and whom they are for.

import { Address } from "./account.js";
import { bool, struct, u64, type Value } from "./borsh.js";
import { Shard } from "./certificate.js";

const MAX_CREDITS = 16;
/** A gate's fares come to one merchant from every shard, and must not push out a rider's top-up. */
const MAX_CREDITS_OF_A_PAYEE = 4;

/** It stands for the earlier credits to its payee in the same stream. */
export const Credit = struct({ payee: Address, from: Shard, to: Shard, position: u64, time: u64, hasLanded: bool });
export type Credit = Value<typeof Credit>;

const newestFirst = (a: Credit, b: Credit) =>
  Number(b.time - a.time) || a.from - b.from || a.to - b.to || Number(a.position - b.position);

/** Both lists are newest first. */
export function withCredit(credits: Credit[], credit: Credit): Credit[] {
  const { payee, from, to, position, hasLanded } = credit;
  const known = credits.find((it) => it.payee === payee && it.from === from && it.to === to);
  if (known && (known.position === position ? known.hasLanded || !hasLanded : known.position > position))
    return credits;
  const all = [...credits.filter((it) => it !== known), credit].sort(newestFirst);
  const oldest = all.filter((it) => it.payee === payee)[MAX_CREDITS_OF_A_PAYEE];
  return all.filter((it) => it !== oldest).slice(0, MAX_CREDITS);
}
