// Q1 to Q5: accepts a reading only if it is proven, covers the token, and is recent.

import { type Address, bucketOf } from "./account.js";
import type { Answer } from "./answer.js";
import type { AttestedBalance } from "./attested.js";
import { type Authorization, availableOf } from "./authorization.js";
import { type Header, shardName, slotOf } from "./certificate.js";
import { retirementOf, routeOf } from "./directory.js";
import { ensure, Unknown } from "./errors.js";
import type { Gateway } from "./gateway.js";
import { balanceIn, type Owners, type Reading } from "./reading.js";
import type { ReadToken } from "./token.js";
import { millisOf } from "./transfer.js";
import type { Trust } from "./trust.js";

export interface Balance {
  /** In minor units. An account that does not exist has 0. */
  balance: bigint;
  /** P14: what it can spend. The rest is in holds and deposits. */
  available: bigint;
  /** All its open cards, mandates and holds, oldest first. */
  authorizations: Authorization[];
  /** The proof. */
  reading: Reading;
  /** Q7: unless the bearer token may read all balances, the reading has no account, and this stands for it. */
  attestation?: AttestedBalance;
}

/** Q8. The readings are shown to nobody, so they add no counts. */
export async function shorten(token: ReadToken, trust: Trust, gateway: Gateway): Promise<void> {
  const ask = async (shard: number) => {
    const answer = await gateway.ask(`/v1/shards/${shardName(shard)}/reading`);
    token.replaceCounts(await trust.reading(answer.bytes("reading"), gateway));
    if (token.isLong) throw new Unknown("stale", "credits that the read token has seen are still on their way");
  };
  await Promise.any(token.shardsWithCounts.map(ask)).catch((all: AggregateError) => {
    throw all.errors[0] ?? new Unknown("stale", "the read token names too many shards to be short");
  });
}

/** One read of one balance. It keeps its progress from one attempt to the next. */
export class BalanceRead {
  /** A copy: what the client sees meanwhile is no reason to refuse an answer. */
  readonly #token: ReadToken;
  /** Q3: the generation of the last earlier owner that has been visited. */
  #visited = 0;
  /** The shard that last answered for the account. */
  #owner: number | undefined;

  constructor(
    private readonly account: Address,
    private readonly seen: ReadToken,
    private readonly trust: Trust,
    private readonly isStale: (millis: number) => boolean,
  ) {
    this.#token = seen.forAccount(account);
  }

  async attempt(gateway: Gateway): Promise<Balance> {
    for (;;) {
      const { reading, answer } = await this.#freshReading(
        `/v1/accounts/${this.account}/balance`,
        this.#owner ?? routeOf(this.trust.directory, bucketOf(this.account)).shard,
        gateway,
        this.account,
      );
      const [{ at }, { account, owners, ...shown }] = [reading, this.#accountIn(reading, answer)];
      ensure(account === this.account, "WrongSubject");
      await this.#checkAgainstDirectory(at.header, gateway);
      const bucket = bucketOf(this.account);
      if (this.trust.directories.some((it) => owners.generation < routeOf(it, bucket).generation)) {
        throw new Unknown("stale", "the account has moved since that shard held it");
      }
      this.#token.observeCauses(at.header);
      if (await this.#visitEarlierOwners(owners, gateway)) continue;

      // Only a shard that is added lengthens a token, so that is when to find out which others have retired.
      if (reading.counts.length > this.trust.directory.committees.length) await this.trust.fetchDirectory(gateway);
      this.seen.observeReading(reading);
      this.seen.markLanded(this.account, this.#token);
      this.seen.forgetRetired(this.trust.governancesDirectory);
      return { ...shown, available: availableOf(shown.balance, shown.authorizations), reading };
    }
  }

  #accountIn(reading: Reading, answer: Answer) {
    const proof = reading.account;
    if (proof !== null) {
      const { account, owners, records } = proof;
      return { account, owners, balance: balanceIn(proof), authorizations: records?.own ?? [] };
    }
    const attestation = this.trust.attestedBalance(answer.bytes("attestation"), reading);
    const { account, owners, balance, authorizations = [] } = attestation.claim;
    return { account, owners, balance, authorizations, attestation };
  }

  /** Q8: of a long token the gateway gets only the part for `shard`. The answer is held to all of it. */
  async #freshReading(path: string, shard: number, gateway: Gateway, account?: Address) {
    const sent = this.#token.isLong ? this.#token.partFor(shard) : this.#token;
    const answer = await gateway.ask(path, { readToken: sent.toString() });
    const reading = await this.trust.reading(answer.bytes("reading"), gateway, account);
    if (account !== undefined) this.#owner = reading.at.header.shard;
    if (this.isStale(millisOf(reading.at.header.time))) {
      throw new Unknown(
        "stale",
        "the reading is too old, or this machine's clock or the shard's is wrong",
        "wrong-clock",
      );
    }
    if (!this.#token.isCoveredBy(reading)) throw new Unknown("stale", "the reading lacks what the read token has seen");
    return { reading, answer };
  }

  /**
   * Q5: what the token has seen of moves that have settled, it holds only as a version of the directory. So either the
   * header is from after that version, or we hold as new a one, and the header is from after the flush that it lists.
   * A ledger shard's copy can claim any version (G1). So it can refuse a reading, but never make up for governance's own.
   */
  async #checkAgainstDirectory({ shard, height, directoryVersion }: Header, gateway: Gateway): Promise<void> {
    const isInformed = () =>
      [directoryVersion, this.trust.governancesDirectory.version].some((it) => it >= this.#token.directoryVersion);
    if (!isInformed()) await this.trust.fetchDirectory(gateway);
    if (!isInformed() || this.trust.directories.some((it) => height < (it.flushed[slotOf(shard)] ?? 0n))) {
      throw new Unknown("stale", "the reading may be from before a move that the read token has seen");
    }
  }

  /**
   * Q3: until a move has settled, a credit may be on its way through an earlier owner, and the balance may reflect
   * transfers of which only that owner's counts tell. Reading them waits until the owner has dealt with the credits
   * that the token knows of, and tells the token how much the next owner must have applied.
   */
  async #visitEarlierOwners({ generation, shards }: Owners, gateway: Gateway): Promise<boolean> {
    const before = this.#visited;
    for (const [index, owner] of shards.slice(0, -1).entries()) {
      const itsGeneration = generation - shards.length + index + 1;
      if (itsGeneration <= this.#visited) continue;
      if (retirementOf(this.trust.directory, owner) !== undefined) {
        throw new Unknown("stale", "the reading is from before an earlier owner of the account retired");
      }
      await this.#visit(owner, gateway);
      this.#visited = itsGeneration;
    }
    return this.#visited > before;
  }

  async #visit(owner: number, gateway: Gateway): Promise<void> {
    const { reading } = await this.#freshReading(`/v1/shards/${shardName(owner)}/reading`, owner, gateway);
    ensure(reading.at.header.shard === owner, "WrongSubject");
    await this.#checkAgainstDirectory(reading.at.header, gateway);
    this.#token.observeReading(reading);
    this.seen.observeReading(reading);
  }
}
