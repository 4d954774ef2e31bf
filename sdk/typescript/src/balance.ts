// Q1 to Q4: accepts a reading only if it is proven, covers the token, and is recent.

import { type Address, bucketOf } from "./account.js";
import { shardName } from "./certificate.js";
import { retirementOf, routeOf } from "./directory.js";
import { ensure, Unknown } from "./errors.js";
import type { Gateway } from "./gateway.js";
import { balanceIn, type Reading } from "./reading.js";
import { ReadToken } from "./token.js";
import { millisOf } from "./transfer.js";
import type { Trust } from "./trust.js";

export interface Balance {
  /** In minor units. An account that does not exist has 0. */
  balance: bigint;
  /** The proof. */
  reading: Reading;
}

/** One read of one balance. It keeps its progress from one attempt to the next. */
export class BalanceRead {
  /** A copy: what the client sees meanwhile is no reason to refuse an answer. */
  readonly #token: ReadToken;
  /** Q3: how many of the bucket's owners have been dealt with. */
  #ownersPassed = 0;
  /** Q3: the answer must hold this version of the directory, in which the retired owners' credits have all landed. */
  #settledIn = 0n;

  constructor(
    private readonly account: Address,
    private readonly seen: ReadToken,
    private readonly trust: Trust,
    private readonly isStale: (millis: number) => boolean,
  ) {
    this.#token = new ReadToken().merge(seen);
  }

  async attempt(gateway: Gateway): Promise<Balance> {
    for (;;) {
      const reading = await this.#freshReading(`/v1/accounts/${this.account}/balance`, gateway);
      const { account: proof, at } = reading;
      ensure(proof?.account === this.account, "WrongSubject");
      await this.#checkOwnership(proof.owners.length, at.header.directoryVersion, gateway);
      if (await this.#visitEarlierOwners(proof.owners, gateway)) continue;

      if (at.header.directoryVersion < this.#settledIn) {
        throw new Unknown("stale", "the reading may lack credits that went through a shard that has retired");
      }
      this.seen.observeReading(reading);
      return { balance: balanceIn(proof), reading };
    }
  }

  async #freshReading(path: string, gateway: Gateway): Promise<Reading> {
    const answer = await gateway.ask(path, { readToken: this.#token.toString() });
    const reading = await this.trust.reading(answer.bytes("reading"), gateway);
    if (this.isStale(millisOf(reading.at.header.time))) {
      throw new Unknown("stale", "the reading is too old, or this machine's clock or the shard's is wrong");
    }
    if (!this.#token.isCoveredBy(reading)) throw new Unknown("stale", "the reading lacks what the read token has seen");
    return reading;
  }

  /** Q3: an old owner's last headers still prove the account as it was before the bucket moved. */
  async #checkOwnership(generation: number, itsDirectory: bigint, gateway: Gateway): Promise<void> {
    const bucket = bucketOf(this.account);
    // The token may have seen the bucket's new owner at work without having seen the bucket. Either the shard or we
    // must therefore hold a directory as new as the token's, which would name that owner.
    const isInformed = () =>
      [itsDirectory, this.trust.directory.version].some((it) => it >= this.#token.directoryVersion);
    const mayHaveRetiredOwners = generation > 1 && itsDirectory > this.trust.directory.version;
    if (!isInformed() || mayHaveRetiredOwners) await this.trust.fetchDirectory(gateway);

    const least = Math.max(routeOf(this.trust.directory, bucket).generation, this.#token.generation(bucket));
    if (generation < least || !isInformed()) {
      throw new Unknown("stale", "the account has moved, or may have, since that shard held it");
    }
    this.#token.observeGeneration(bucket, generation);
  }

  /**
   * Q3: a credit that the token knows of may still be on its way through an earlier owner. Reading that owner's counts
   * waits until it has dealt with the credit, and tells the token how much the next owner must have applied.
   */
  async #visitEarlierOwners(owners: number[], gateway: Gateway): Promise<boolean> {
    let visited = false;
    for (const owner of owners.slice(this.#ownersPassed, -1)) {
      if (this.#token.awaitsCredits(owner)) {
        const retiredIn = retirementOf(this.trust.directory, owner)?.version;
        if (retiredIn === undefined) {
          await this.#visit(owner, gateway);
          visited = true;
        } else if (retiredIn > this.#settledIn) {
          this.#settledIn = retiredIn;
        }
      }
      this.#ownersPassed++;
    }
    return visited;
  }

  async #visit(owner: number, gateway: Gateway): Promise<void> {
    const reading = await this.#freshReading(`/v1/shards/${shardName(owner)}/reading`, gateway);
    ensure(reading.at.header.shard === owner, "WrongSubject");
    this.#token.observeReading(reading);
    this.seen.observeReading(reading);
  }
}
