// Q2, Q5: all that a client has seen final, in brief, so that no later read can leave any of it out.

import { base64urlnopad } from "@scure/base";
import { converted, decode, encode, list, pair, struct, u64 } from "./borsh.js";
import { type Header, Shard, shardAt, slotOf } from "./certificate.js";
import type { Directory } from "./directory.js";
import { ensure, parsing } from "./errors.js";
import type { Reading } from "./reading.js";
import { anchoredHeader, type Receipt } from "./receipt.js";

const PREFIX = "seen1.";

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
const TABLES = ["heights", "sent", "received"] as const;

/** Lower bounds, with zeros left out. */
class Least extends Map<number, bigint> {
  at(key: number): bigint {
    return this.get(key) ?? 0n;
  }

  raise(key: number, value: bigint): void {
    if (value > this.at(key)) this.set(key, value);
  }

  sorted(): [number, bigint][] {
    return [...this].sort(([a], [b]) => a - b);
  }
}

/** It holds nothing secret, and needs no signature: a false token can only hold up its own reader. */
export class ReadToken {
  readonly #least = { heights: new Least(), sent: new Least(), received: new Least() };
  #directoryVersion = 0n;

  static parse(text: string): ReadToken {
    const damaged = `not a read token, or only part of one: those start with ${PREFIX} Copy it again from its source`;
    ensure(text.startsWith(PREFIX), "Malformed", damaged);
    const encoded = parsing(damaged, () => decode(Encoded, base64urlnopad.decode(text.slice(PREFIX.length))));
    const token = new ReadToken();
    token.#raiseAll(encoded, encoded.directoryVersion);
    return token;
  }

  toString(): string {
    const { heights, sent, received } = this.#least;
    const bytes = encode(Encoded, {
      heights: heights.sorted(),
      sent: sent.sorted(),
      received: received.sorted(),
      directoryVersion: this.#directoryVersion,
    });
    return PREFIX + base64urlnopad.encode(bytes);
  }

  toJSON(): string {
    return this.toString();
  }

  /** Adds all that `other` has seen. */
  merge(other: ReadToken): this {
    this.#raiseAll(other.#least, other.#directoryVersion);
    return this;
  }

  /** It must be verified. From now on, reads show its debit and its credit. */
  observeReceipt(receipt: Receipt): void {
    const { position, outcome } = receipt.settlement;
    this.#least.heights.raise(position.shard, position.height);
    this.observeCauses(anchoredHeader(receipt));
    if (outcome.kind === "paid" && outcome.position !== null)
      this.#least.received.raise(link(outcome.shard, position.shard), outcome.position + 1n);
  }

  /** It must be verified. From now on, reads show the other half of every debit and credit that it reflects. */
  observeReading({ at: { header }, counts }: Reading): void {
    const { heights, sent, received } = this.#least;
    heights.raise(header.shard, header.height);
    this.observeCauses(header);

    for (const [slot, reached] of counts.entries()) {
      const [ours, theirs] = [link(header.shard, shardAt(slot)), link(shardAt(slot), header.shard)];
      // Counts only grow, so the height now implies those that the shard had reached by then.
      if (reached.sent >= sent.at(ours)) sent.delete(ours);
      if (reached.received >= received.at(ours)) received.delete(ours);
      received.raise(theirs, reached.sent);
      sent.raise(theirs, reached.received);
    }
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

  #observeDirectory(version: bigint): void {
    if (version > this.#directoryVersion) this.#directoryVersion = version;
  }

  #raiseAll(tables: Record<(typeof TABLES)[number], Iterable<[number, bigint]>>, directoryVersion: bigint): void {
    for (const table of TABLES) {
      for (const [key, value] of tables[table]) this.#least[table].raise(key, value);
    }
    this.#observeDirectory(directoryVersion);
  }
}
