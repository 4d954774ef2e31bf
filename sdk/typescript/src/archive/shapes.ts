// What an archive says, from JSON to the SDK's types. Only its form is checked: none of it carries a proof.

import { ensure } from "../errors.js";

export type Shape<T> = (json: unknown) => T;

const ODD = "it has not the form of an archive's answer";

const matching =
  (pattern: RegExp): Shape<string> =>
  (json) => {
    ensure(typeof json === "string" && pattern.test(json), "Malformed", ODD);
    return json;
  };
const text = matching(/^/);
const digits = matching(/^\d{1,39}$/);
const whole: Shape<bigint> = (json) => BigInt(digits(json));
const count: Shape<number> = (json) => Number(digits(String(json)));

const among =
  <const T>(...choices: T[]): Shape<T> =>
  (json) => {
    ensure(choices.includes(json as T), "Malformed", ODD);
    return json as T;
  };
export const flag = among(true, false);

/** In microseconds since 1970, which a `Date` would round. */
export const time: Shape<bigint> = (json) => {
  const [, seconds, fraction = ""] = /^([^.]{19})(?:\.(\d{1,6}))?Z$/.exec(text(json)) ?? [];
  const millis = Date.parse(`${seconds}Z`);
  ensure(millis >= 0, "Malformed", ODD);
  return BigInt(millis) * 1000n + BigInt(fraction.padEnd(6, "0"));
};

const orNull =
  <T>(shape: Shape<T>): Shape<T | null> =>
  (json) =>
    json === null || json === undefined ? null : shape(json);

/** `paidAt` is read from `paid_at`. */
function fields<T>(shapes: { [K in keyof T]: Shape<T[K]> }): Shape<T> {
  const readers = Object.entries<Shape<unknown>>(shapes).map(
    ([name, shape]) => [name, name.replace(/[A-Z]/g, "_$&").toLowerCase(), shape] as const,
  );
  return (json) => Object.fromEntries(readers.map(([name, sent, shape]) => [name, shape(Object(json)[sent])])) as T;
}

export const ArchivedTransfer = fields({
  /** For a leg of a debit, the operation's. */
  id: text,
  leg: orNull(count),
  outcome: among("paid", "declined", "expired"),
  payer: text,
  payee: text,
  amount: whole,
  reference: text,
  time,
});
export type ArchivedTransfer = ReturnType<typeof ArchivedTransfer>;

export const Movement = fields({
  cursor: text,
  time,
  kind: among("debit", "credit"),
  amount: whole,
  /** After it. */
  balance: whole,
  /** Null for a credit whose payer's block the archive lacks. */
  transfer: orNull(ArchivedTransfer),
});
/** One change of a balance. */
export type Movement = ReturnType<typeof Movement>;

export interface Page<T> {
  items: T[];
  /** The cursor from which to go on. Null after the last page. */
  next: string | null;
  /** The list lacks nothing from before this time... */
  asOf: bigint;
  /** ...except, if the archive has a gap, from before this one. */
  wholeSince: bigint | null;
  /** Whether `asOf` is over ten seconds ago. */
  behind: boolean;
  /** Whether its newest movement could not be held against a proven balance. */
  unchecked: boolean;
}

const listOf =
  <T>(item: Shape<T>): Shape<T[]> =>
  (json) => {
    ensure(Array.isArray(json), "Malformed", ODD);
    return json.map(item);
  };

export function pageOf<T>(item: Shape<T>): Shape<Page<T>> {
  const items = listOf(item);
  return fields({ items, next: orNull(text), asOf: time, wholeSince: orNull(time), behind: flag, unchecked: flag });
}

const ArchivedEvent = fields({
  shard: count,
  height: whole,
  /** It has this or `operation`, whatever its outcome was. */
  transfer: orNull(ArchivedTransfer),
  operation: orNull(
    fields({
      id: text,
      account: text,
      action: text,
      outcome: among("paid", "done", "declined", "denied", "expired"),
      denial: orNull(text),
      /** The one that it uses or closes. */
      authorization: orNull(text),
      /** They were paid only if its outcome is `paid`. */
      legs: listOf(fields({ payee: text, amount: whole, reference: text })),
      time,
    }),
  ),
});
export type ArchivedEvent = ReturnType<typeof ArchivedEvent>;

export const EventPage = fields({
  items: listOf(ArchivedEvent),
  /** The cursor from which to go on. */
  next: text,
  /** Whether the archive has more already. */
  more: flag,
  asOf: time,
  behind: flag,
});
export type EventPage = ReturnType<typeof EventPage>;

export const StatementLine = fields({
  time,
  kind: among("opening", "debit", "credit", "closing", "so far"),
  debit: orNull(whole),
  credit: orNull(whole),
  balance: orNull(whole),
  counterparty: orNull(text),
  reference: orNull(text),
  transfer: orNull(text),
  paidAt: orNull(time),
});
/** Only lines of the kinds `closing` and `so far` have these. */
interface Caveats {
  /** As in a page. */
  unchecked?: boolean;
  /** When a recovered network opened, if the days began before that. They then lack the earlier network's movements. */
  wholeSince?: bigint;
}
export type StatementLine = ReturnType<typeof StatementLine> & Caveats;
export type CsvLine = { kind: string; text: string } & Caveats;

export const Total = fields({
  day: text,
  kind: among("prefix", "unknown", "closing", "so far"),
  prefix: orNull(text),
  debitCount: count,
  debit: whole,
  creditCount: count,
  credit: whole,
  openingBalance: orNull(whole),
  balance: orNull(whole),
});
export type Total = ReturnType<typeof Total> & Caveats;
