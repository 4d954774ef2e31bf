// Q2, Q5: all that a client has seen final, in brief, so that no later read can leave any of it out.

import { base64urlnopad } from "@scure/base";
import type { Address } from "./account.js";
import { converted, decode, encode, list, pair, struct, u64, type Value } from "./borsh.js";
import { GOVERNANCE, type Header, Shard, shardAt, slotOf } from "./certificate.js";
import { ANYBODY, Credit, Credits } from "./credits.js";
import type { Directory } from "./directory.js";
import { ensure, parsing } from "./errors.js";
import type { Reading } from "./reading.js";
import { type AnyReceipt, anchoredHeader, legsOf, settlementsOf } from "./receipt.js";
import { millisOf } from "./transfer.js";

/** Of a token that remembers no credit, and of one that does. */
const PREFIX = "seen1.";
const PREFIX_WITH_CREDITS = "seen2.";
/** Q8: proxies take headers of 8 KB in all. */
const SHORT_LENGTH = 4_000;
/** Q6: a credit whose payee is not known costs every fare a read, so it counts only for this long. */
const UNNAMED_FOR_MS = 600_000;

/** A shard and its peer as one number, which sorts as the pair does. */
const link = (shard: number, peer: number) => shard * 0x10000 + peer;
const ends = (link: number): [number, number] => [Math.floor(link / 0x10000), link % 0x10000];
const Link = converted(pair(Shard, Shard), (both) => link(...both), ends);

const Encoded = struct({
  heights: list(pair(Shard, u64)),
  sent: list(pair(Link, u64)),
  received: list(pair(Link, u64)),
  directoryVersion: u64,
});
const WithCredits = pair(Encoded, list(Credit));
const WAYS = ["sent", "received"] as const;
const TABLES = ["heights", ...WAYS] as const;

/** Lower bounds, with zeros left out. */
class Least extends Map<number, bigint> {
  /** Once any are only a gateway's word: what they would be without that. */
  #firm: Least | undefined;

  at(key: number): bigint {
    return this.get(key) ?? 0n;
  }

  raise(key: number, value: bigint): void {
    this.#firm?.raise(key, value);
    if (value > this.at(key)) this.set(key, value);
  }

  hear(other: Least): void {
    this.#firm ??= new Least(this);
    for (const [key, value] of other) if (value > this.at(key)) this.set(key, value);
  }

  forgetHearsay(): void {
    if (!this.#firm) return;
    this.clear();
    this.hear(this.#firm);
  }

  sorted(): [number, bigint][] {
    return [...this].sort(([a], [b]) => a - b);
  }

  /** A bound that is only a gateway's word comes twice: first as far as it is proven, and then in full. */
  listed(): [number, bigint][] {
    return this.sorted().flatMap(([key, value]): [number, bigint][] => {
      const proven = this.#firm?.at(key) ?? value;
      return [...(proven < value ? [proven] : []), value].map((it) => [key, it]);
    });
  }

  /** Adds what `listed` gave. The least of a key's values is proven. */
  add(listed: [number, bigint][]): void {
    const [lowest, highest] = [new Map<number, bigint>(), new Least()];
    for (const [key, value] of listed) {
      if (value <= (lowest.get(key) ?? value)) lowest.set(key, value);
      highest.raise(key, value);
    }
    for (const [key, value] of lowest) this.raise(key, value);
    if (lowest.size < listed.length) this.hear(highest);
  }
}

/** It needs no signature: a false token can only hold up its own holder. It names the payees of its latest credits. */
export class ReadToken {
  readonly #least = { heights: new Least(), sent: new Least(), received: new Least() };
  #directoryVersion = 0n;
  #firmVersion = 0n;
  #credits = new Credits();

  static parse(text: string): ReadToken {
    const damaged = `not a read token, or only part of one: those start with ${PREFIX} or ${PREFIX_WITH_CREDITS} Copy it again from its source`;
    ensure(text.startsWith(PREFIX) || text.startsWith(PREFIX_WITH_CREDITS), "Malformed", damaged);
    const [bounds, credits] = parsing(damaged, (): Value<typeof WithCredits> => {
      const bytes = base64urlnopad.decode(text.slice(PREFIX.length));
      return text.startsWith(PREFIX) ? [decode(Encoded, bytes), []] : decode(WithCredits, bytes);
    });
    const token = new ReadToken();
    for (const table of TABLES) token.#least[table].add(bounds[table]);
    const proven = credits.find((it) => it.payee === ANYBODY && it.time === 0n)?.position ?? bounds.directoryVersion;
    token.#observeDirectory(proven);
    token.#hearDirectory(bounds.directoryVersion);
    token.#addCredits(credits);
    return token;
  }

  /** What is only a gateway's word is marked, so that the client which is given the text can still take it back. */
  toString(): string {
    const { heights, sent, received } = this.#least;
    const bounds = {
      heights: heights.listed(),
      sent: sent.listed(),
      received: received.listed(),
      directoryVersion: this.#directoryVersion,
    };
    const credits = this.#credits.forText();
    if (this.#firmVersion < this.#directoryVersion) {
      credits.push({ payee: ANYBODY, from: 0, to: 0, position: this.#firmVersion, time: 0n, hasLanded: false });
    }
    return credits.length === 0
      ? PREFIX + base64urlnopad.encode(encode(Encoded, bounds))
      : PREFIX_WITH_CREDITS + base64urlnopad.encode(encode(WithCredits, [bounds, credits]));
  }

  toJSON(): string {
    return this.toString();
  }

  /** Adds all that `other` has seen. */
  merge(other: ReadToken): this {
    for (const table of TABLES) this.#least[table].add(other.#least[table].listed());
    this.#observeDirectory(other.#firmVersion);
    this.#hearDirectory(other.#directoryVersion);
    this.#addCredits([...other.#credits.all(), ...other.#credits.rest()]);
    return this;
  }

  /** As `merge`, for a gateway's word. No header could refute that a credit has landed, so that is not believed. */
  hear(other: ReadToken): void {
    for (const table of TABLES) this.#least[table].hear(other.#least[table]);
    this.#hearDirectory(other.#directoryVersion);
    this.#addCreditsWithinBounds(other.#credits.all().map((it) => ({ ...it, hasLanded: false })));
    this.#addCredits(other.#credits.rest());
  }

  /** Drops the bounds that `other` has too. */
  beyond(other: ReadToken): this {
    for (const table of TABLES) {
      for (const [key, least] of this.#least[table])
        if (least <= other.#least[table].at(key)) this.#least[table].delete(key);
    }
    if (this.#directoryVersion <= other.#directoryVersion) this.#directoryVersion = this.#firmVersion = 0n;
    return this;
  }

  /** All of it that is only a gateway's word. */
  hearsay(): ReadToken {
    const [all, proven] = [new ReadToken().merge(this), new ReadToken().merge(this)];
    proven.forgetHearsay();
    all.#credits = new Credits();
    return all.beyond(proven);
  }

  /** Takes back all that only `hear` has added. */
  forgetHearsay(): void {
    for (const table of TABLES) this.#least[table].forgetHearsay();
    const credits = this.#credits;
    [this.#credits, this.#directoryVersion] = [new Credits(), this.#firmVersion];
    this.#addCreditsWithinBounds(credits.all());
    this.#addCredits(credits.rest());
  }

  /** Whether it claims more than the reading's shard had done. That must be verified, and from after the token was made. */
  isRefutedBy({ at: { header }, counts }: Reading): boolean {
    const { heights, sent, received } = this.#least;
    const streams = [
      ...[...sent].map(([key, least]) => ({ shards: ends(key), least })),
      ...[...received].map(([key, least]) => ({ shards: ends(key).reverse(), least })),
    ];
    const isUnsent = ({ shards: [from, to = 0], least }: (typeof streams)[number]) =>
      from === header.shard && least > (counts[slotOf(to)]?.sent ?? 0n);
    if (heights.at(header.shard) > header.height || streams.some(isUnsent)) return true;
    const named = [...heights.keys(), ...streams.flatMap((it) => it.shards)];
    const isUnheardOf =
      this.#directoryVersion > header.directoryVersion || named.some((it) => slotOf(it) >= counts.length);
    return header.shard === GOVERNANCE && isUnheardOf;
  }

  /** It must be verified. From now on, reads show its debit and its credit, and the payee's fares wait for the credit. */
  observeReceipt(receipt: AnyReceipt): void {
    const [header, legs] = [anchoredHeader(receipt), legsOf(receipt)];
    this.observeCauses(header);
    for (const [leg, [{ position, outcome }]] of settlementsOf(receipt).entries()) {
      this.#least.heights.raise(position.shard, position.height);
      const payee = legs[leg]?.payee;
      if (outcome.kind !== "paid" || outcome.position === null || payee === undefined) continue;
      const [from, to] = [position.shard, outcome.shard];
      this.#least.received.raise(link(to, from), outcome.position + 1n);
      this.#addCredits([{ payee, from, to, position: outcome.position, time: header.time, hasLanded: false }]);
    }
  }

  /** Q6: the token that goes with a fare of this payer's, or none if the fare need not wait. It names nobody else. */
  awaitedBy(payer: Address, now = Date.now()): ReadToken | undefined {
    const credits = this.#credits.to(payer).filter((it) => !it.hasLanded);
    const unnamed = this.#credits.rest().filter(({ time }) => now - millisOf(time) < UNNAMED_FOR_MS);
    if (credits.length + unnamed.length === 0) return undefined;
    const token = new ReadToken();
    const received = credits.map(({ from, to, position }): [number, bigint] => [link(to, from), position + 1n]);
    if (unnamed.length > 0) received.push(...this.#least.received);
    token.#raiseAll({ heights: this.#least.heights, sent: [], received }, this.#directoryVersion);
    token.#addCredits([...credits, ...unnamed]);
    return token;
  }

  /** A copy that demands as much of this account's fares and of any read, and stays small however many were paid. */
  forAccount(account: Address): ReadToken {
    const copy = new ReadToken();
    copy.#raiseAll(this.#least, this.#directoryVersion);
    copy.#addCredits([...this.#credits.latest, ...this.#credits.to(account), ...this.#credits.rest()]);
    return copy;
  }

  /** Q6: the account has received all the credits to it that `earlier` had seen. */
  markLanded(account: Address, earlier: ReadToken): void {
    this.#addCredits(earlier.#credits.to(account).map((it) => ({ ...it, hasLanded: true })));
  }

  /** It must be verified. From now on, reads show the other half of every debit and credit that it reflects. */
  observeReading(reading: Reading): void {
    const [{ heights, sent, received }, { header }] = [this.#least, reading.at];
    heights.raise(header.shard, header.height);
    this.observeCauses(header);
    this.replaceCounts(reading);

    for (const [slot, reached] of reading.counts.entries()) {
      const theirs = link(shardAt(slot), header.shard);
      received.raise(theirs, reached.sent);
      sent.raise(theirs, reached.received);
    }
  }

  /** It must be verified. Counts only grow, so its height stands for those that its shard had reached by then. */
  replaceCounts({ at: { header }, counts }: Reading): void {
    for (const [slot, reached] of counts.entries()) {
      const ours = link(header.shard, shardAt(slot));
      for (const way of WAYS) {
        const isDropped = reached[way] >= this.#least[way].at(ours) && this.#least[way].delete(ours);
        if (isDropped) this.#least.heights.raise(header.shard, header.height);
      }
    }
  }

  /** Q8: whether its text is too long for an HTTP header. */
  get isLong(): boolean {
    return this.toString().length >= SHORT_LENGTH;
  }

  /** The shards of which it demands any counts. */
  get shardsWithCounts(): number[] {
    return [...new Set(WAYS.flatMap((way) => [...this.#least[way].keys()].map((key) => ends(key)[0])))];
  }

  /** All that it demands of one shard. */
  partFor(shard: number): ReadToken {
    const own = (way: (typeof WAYS)[number]) => [...this.#least[way]].filter(([key]) => ends(key)[0] === shard);
    const [part, height] = [new ReadToken(), this.#least.heights.at(shard)];
    part.#raiseAll(
      { heights: [[shard, height]], sent: own("sent"), received: own("received") },
      this.#directoryVersion,
    );
    return part;
  }

  /** Q5: a verified header follows these in other shards. So no earlier owner's word on a bucket is taken any more. */
  observeCauses({ dependencies, directoryVersion }: Header): void {
    for (const [shard, height] of dependencies) this.#least.heights.raise(shard, height);
    this.#observeDirectory(directoryVersion);
  }

  /** Q5: drops all that it says of retired shards. The directory that retired a shard implies those bounds. */
  forgetRetired({ retired }: Directory): void {
    const retiredAt = new Map(retired.map(({ shard, version }) => [shard, version]));
    for (const table of TABLES) {
      for (const key of this.#least[table].keys()) {
        const shards = table === "heights" ? [key] : ends(key);
        const version = shards.map((shard) => retiredAt.get(shard)).find((it) => it !== undefined);
        if (version === undefined) continue;
        this.#least[table].delete(key);
        this.#observeDirectory(version);
      }
    }
  }

  /** Q2: whether the reading's shard had come far enough to include all that this token has seen. */
  isCoveredBy({ at: { header }, counts }: Reading): boolean {
    const reaches = (way: "sent" | "received") =>
      [...this.#least[way]].every(([key, least]) => {
        const [shard, peer] = ends(key);
        return shard !== header.shard || (counts[slotOf(peer)]?.[way] ?? 0n) >= least;
      });
    return header.height >= this.#least.heights.at(header.shard) && reaches("sent") && reaches("received");
  }

  get directoryVersion(): bigint {
    return this.#directoryVersion;
  }

  #hearDirectory(version: bigint): void {
    if (version > this.#directoryVersion) this.#directoryVersion = version;
  }

  #observeDirectory(version: bigint): void {
    this.#hearDirectory(version);
    if (version > this.#firmVersion) this.#firmVersion = version;
  }

  #addCredits(credits: Credit[]): void {
    for (const credit of credits) this.#credits.add(credit);
  }

  /** A credit that lay beyond the counts of its token could hold up a fare, and never be refuted. */
  #addCreditsWithinBounds(credits: Credit[]): void {
    for (const credit of credits) {
      const last = this.#least.received.at(link(credit.to, credit.from)) - 1n;
      if (last >= 0n) this.#credits.add(credit.position > last ? { ...credit, position: last } : credit);
    }
  }

  #raiseAll(tables: Record<(typeof TABLES)[number], Iterable<[number, bigint]>>, directoryVersion: bigint): void {
    for (const table of TABLES) {
      for (const [key, value] of tables[table]) this.#least[table].raise(key, value);
    }
    this.#observeDirectory(directoryVersion);
  }
}
