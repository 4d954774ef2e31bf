// Q2: what a list adds to the read token is its gateway's word. If that is false, no true answer ever covers the token.
//
// So when an attempt fails, that word is held against headers from well after it was given. If one refutes it, it is taken back.

import { shardName } from "./certificate.js";
import { ensure } from "./errors.js";
import type { Gateways } from "./gateway.js";
import { ReadToken } from "./token.js";
import { millisOf } from "./transfer.js";
import type { Clock, Trust } from "./trust.js";

const PATIENCE = { patienceMs: 2_000 };
/** In place of a URL, for a word that came in another client's token. */
const INHERITED = "";

export class Hearsay {
  /** How often a word was taken back. A copy of the token from before that may still hold it. */
  retractions = 0;
  /** By the gateway's URL. */
  readonly #words = new Map<string, ReadToken>();
  readonly #liars = new Set<string>();
  /** All that had been said by a time at which an attempt failed. */
  #doubted: { at: number; words: [string, ReadToken][] } | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly token: ReadToken,
    private readonly gateways: Gateways,
    private readonly trust: Trust,
    private readonly clock: Clock,
  ) {}

  /** An answer repeats the token that was `sent`, with any other gateway's lies. Only the rest is this one's word. */
  hear(url: string, sent: string, text: string): void {
    ensure(!this.#liars.has(url), "BadProof", `${url} has given a false read token, so its lists are not taken`);
    const word = ReadToken.parse(text).beyond(ReadToken.parse(sent));
    this.#words.set(url, (this.#words.get(url) ?? new ReadToken()).merge(word));
    this.token.hear(word);
  }

  /** An attempt has failed. Nobody waits for this. */
  doubt(): void {
    const [now, waitMs] = [this.clock.now(), 1.5 * this.clock.maxHeaderAgeMs];
    if (this.#doubted && Math.abs(now - this.#doubted.at) < waitMs) return;
    this.#checkDoubted();
    const inherited = this.token.hearsay();
    for (const [url, word] of this.#words) if (url !== INHERITED) inherited.beyond(word);
    if (`${inherited}` !== `${new ReadToken()}`) this.#words.set(INHERITED, inherited);
    if (this.#words.size === 0) return;
    this.#doubted = { at: now, words: [...this.#words].map(([url, word]) => [url, ReadToken.parse(`${word}`)]) };
    // It keeps no program from ending.
    this.#timer = setTimeout(() => this.#checkDoubted(), Math.min(waitMs, 2 ** 31 - 1));
    Object(this.#timer).unref?.();
    this.token.forgetRetired(this.trust.governancesDirectory);
  }

  #checkDoubted(): void {
    const { at = 0, words = [] } = this.#doubted ?? {};
    this.#doubted = undefined;
    clearTimeout(this.#timer);
    for (const [url, word] of words) {
      for (const shard of this.trust.directory.committees.map((it) => it.scope.shard)) {
        // A shard that cannot be read refutes nothing.
        this.#check(url, word, shard, at).catch(() => {});
      }
    }
  }

  async #check(url: string, word: ReadToken, shard: number, heardBy: number): Promise<void> {
    const reading = await this.gateways.persist({ ...PATIENCE, topic: shard }, async (gateway) => {
      const answer = await gateway.ask(`/v1/shards/${shardName(shard)}/reading`);
      return this.trust.reading(answer.bytes("reading"), gateway);
    });
    const isLater = millisOf(reading.at.header.time) > heardBy + this.clock.maxHeaderAgeMs;
    if (!isLater || !word.isRefutedBy(reading)) return;
    this.#liars.add(url);
    this.#words.delete(url);
    this.token.forgetHearsay();
    this.retractions++;
    for (const other of this.#words.values()) this.token.hear(other);
  }
}
