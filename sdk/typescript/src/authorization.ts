// P9, P11, P14: the record by which another key may debit an account, within limits.

import { hexToBytes } from "@noble/hashes/utils.js";
import { Address, addressOf, keyOf } from "./account.js";
import { atMost, bool, list, option, struct, u32, u64, type Value } from "./borsh.js";
import { Hash, hashOf } from "./hash.js";

/** What each locks until it is closed. */
export const DEPOSIT = 5n;
const MOST_AUTHORIZATIONS = 16;
/** C3: with the holds that have outlived a key, whose `period` is 2. */
const MOST_WITH_OUTLIVED = 24;
/** D9: each recovery may add one lien, however many are open. */
const MOST_WITH_LIENS = 32;
export const MOST_HOLDS_OF_A_CARD = 8;
/** The `until` of one that never lapses. */
export const NEVER = (1n << 64n) - 1n;

export const Authorization = struct({
  id: Hash,
  key: Address,
  /** The hash of the only payees that it pays. */
  payees: option(Hash),
  limit: u64,
  periodS: u32,
  until: u64,
  reserve: bool,
  /** The card that made this hold. In a mandate, it says that it has had another key. */
  card: option(Hash),
  /** All that was ever debited under it. */
  total: u64,
  period: u64,
  used: u64,
});
export type Authorization = Value<typeof Authorization>;

export const Authorizations = atMost(MOST_WITH_LIENS, "authorizations", Authorization);

/** Of a record, or of the action that makes one. */
export function kindOf({
  reserve,
  payees,
}: {
  reserve: boolean;
  payees: string | Address[] | null;
}): "card" | "mandate" | "hold" {
  if (reserve) return "hold";
  return payees?.length ? "mandate" : "card";
}

export const atLeastZero = (amount: bigint) => (amount > 0n ? amount : 0n);

/** What is left of its limit in a block of that time. */
export function remainingOf({ limit, periodS, period, used }: Authorization, time: bigint): bigint {
  // P13: the top of `period` says by how many minutes its periods begin later.
  const shift = period >> 48n;
  const present = periodS === 0 ? period : (shift << 48n) + (time / 1_000_000n - 60n * shift) / BigInt(periodS);
  return atLeastZero(period === present ? limit - used : limit);
}

export function availableOf(balance: bigint, records: Authorization[]): bigint {
  const locked = ({ reserve, limit, total }: Authorization) => DEPOSIT + (reserve ? atLeastZero(limit - total) : 0n);
  return atLeastZero(records.reduce((left, record) => left - locked(record), balance));
}

/** I3: the record that locks a unit for each of the account's idempotency keys that is not free. Nobody can use it. */
export const isKeyDeposit = ({ id }: Pick<Authorization, "id">): boolean => id === "ff".repeat(32);

/** C1: the record of an account's changed key or its controller, which `controlOf` reads. */
export const isControl = ({ id }: Pick<Authorization, "id">): boolean => id === "fe".repeat(32);

/** P9, C3: how many more an account with these records can make. */
export function roomOf(records: Authorization[]): number {
  const open = records.filter((it) => !isKeyDeposit(it) && !isControl(it));
  const present = open.filter((it) => !it.reserve || it.period !== 2n);
  return Math.min(MOST_AUTHORIZATIONS - present.length, MOST_WITH_OUTLIVED - open.length);
}

/** C5: whether a mandate's key has changed after a debit. */
export const hasHadAnotherKey = ({ card }: Pick<Authorization, "card">): boolean => card === "fd".repeat(32);

export interface Control {
  /** The owner's present one. */
  key: Address;
  controller: Address | null;
  isFrozen: boolean;
}

/** C1: who signs for an account with these records, and who may freeze it. */
export function controlOf(account: Address, records: Authorization[]): Control {
  const { card, payees, used } = records.find(isControl) ?? {};
  const written = (key?: string | null) => (key ? addressOf(hexToBytes(key)) : null);
  return { key: written(card) ?? account, controller: written(payees), isFrozen: Boolean(used) };
}

/** D9: a hold that a recovery has made, and that anyone may pay to its creditor. */
export const isLien = ({ id, card }: Pick<Authorization, "id" | "card">): boolean => card === id;

/** D9: a lien's key, unless the creditor has changed that. Its id is then the creditor, mixed with the debtor. */
export function creditorOf(
  { id, key, payees }: Pick<Authorization, "id" | "key" | "payees">,
  debtor: Address,
): Address {
  if (payees === hashOf("payees", list(Address), [key])) return key;
  const mask = keyOf(debtor);
  return addressOf(hexToBytes(id).map((byte, at) => byte ^ (mask[at] ?? 0)));
}

/** Deposits and other holds come first. The last repayment frees the lien's own deposit. */
export function repayableOf(lien: Authorization, balance: bigint, records: Authorization[]): bigint {
  const free = availableOf(
    balance,
    records.map((it) => ({ ...it, reserve: it.reserve && !isLien(it) })),
  );
  const owed = lien.limit - lien.total;
  return owed <= free + DEPOSIT ? owed : free;
}
