// M5, G1: follows the committees and the directory from the genesis, by certificates alone.

import { decode, type Hex } from "./borsh.js";
import { type Header, shardName } from "./certificate.js";
import { Committees, Introduction } from "./committees.js";
import { Directory, directoryHash, type Retirement, retirementOf } from "./directory.js";
import { ensure, Invalid, Unknown } from "./errors.js";
import type { Gateway } from "./gateway.js";
import type { Genesis } from "./genesis.js";
import { Proof } from "./hash.js";
import { Reading, verifyReading } from "./reading.js";
import { anchoredHeader, Receipt, verifyInHistory, verifyReceipt } from "./receipt.js";

export class Trust {
  readonly #network: Hex;
  readonly #committees: Committees;
  #directory: Directory;

  constructor({ network, directory }: Genesis) {
    this.#network = network;
    this.#committees = new Committees(directory.committees);
    this.#directory = directory;
  }

  /** The newest that has been proven. */
  get directory(): Directory {
    return this.#directory;
  }

  /** `isOld`: only an archive has it. Otherwise its shard can prove it again, under the keys that sit now. */
  async receipt(bytes: Uint8Array, gateway: Gateway, isOld: boolean): Promise<Receipt> {
    const receipt = decode(Receipt, bytes);
    const { header } = receipt.anchor.certified;
    await this.meetSigners(header, gateway);
    this.verifyReceipt(receipt);
    ensure(isOld || !this.#committees.isSuperseded(header, this.#directory), "RetiredKeys");
    await this.checkOldKeys(receipt, gateway);
    return receipt;
  }

  verifyReceipt(receipt: Receipt): void {
    verifyReceipt(receipt, this.#network, this.#committees);
  }

  /**
   * Whoever has gathered keys that no longer sit can sign a header of any height and time. So their receipts count only
   * with a proof from an archive that the block is in the shard's true history.
   */
  async checkOldKeys(receipt: Receipt, gateway: Gateway): Promise<void> {
    const { header } = receipt.anchor.certified;
    if (!this.#hasRetiredKeys(header)) return;
    try {
      const { height, root } = await this.#historyOf(header.shard, gateway);
      const span = `height=${anchoredHeader(receipt).height}&until=${height}`;
      const answer = await gateway.ask(`/v1/shards/${shardName(header.shard)}/history-proof?${span}`);
      verifyInHistory(receipt, root, decode(Proof, answer.bytes()));
    } catch (error) {
      if (!(error instanceof Invalid || error instanceof Unknown)) throw error;
      const detail = `its keys have retired, and nothing ties it to shard ${header.shard}'s history: ${error.message}`;
      throw new Unknown("retired-keys", detail);
    }
  }

  async reading(bytes: Uint8Array, gateway: Gateway): Promise<Reading> {
    const reading = decode(Reading, bytes);
    await this.meetSigners(reading.at.header, gateway);
    this.#verifyReading(reading);
    return reading;
  }

  /** Returns the header that proved the gateway's copy, which may be of any age. */
  async fetchDirectory(gateway: Gateway): Promise<Header> {
    const answer = await gateway.ask("/v1/directory");
    const [directory, reading] = [decode(Directory, answer.bytes()), decode(Reading, answer.bytes("reading"))];
    await this.#fetchCommittees(reading.at.header, gateway);
    this.#verifyReading(reading);
    ensure(directoryHash(directory) === reading.roots.directory, "BadProof");
    if (directory.version > this.#directory.version) this.#directory = directory;
    return reading.at.header;
  }

  /** Learns the committee that signed `header`, if the gateway can show it. */
  async meetSigners(header: Header, gateway: Gateway): Promise<void> {
    try {
      await this.#fetchCommittees(header, gateway);
    } catch (error) {
      if (!(error instanceof Invalid && error.verdict === "RetiredKeys")) throw error;
      // A warrant by old keys is true if a newer directory lists it.
      await this.fetchDirectory(gateway);
      await this.#fetchCommittees(header, gateway);
    }
    // A rescue may have passed over the committee that our directory names (G5).
    const isNewer = header.directoryVersion > this.#directory.version;
    if (isNewer && this.#committees.isSuperseded(header, this.#directory)) await this.fetchDirectory(gateway);
  }

  /** A gateway that lags has not heard of the newest keys, so its silence about them proves no forgery. */
  async requireSigners(header: Header, gateway: Gateway): Promise<void> {
    await this.meetSigners(header, gateway);
    if (this.#committees.lacksSigners(header)) {
      throw new Unknown("stale", `no gateway has shown which keys sit in epoch ${header.epoch} of its shard`);
    }
  }

  /** Fetches the shard's later committees, for as long as there are more and the signers of `header` are unknown. */
  async #fetchCommittees(header: Header, gateway: Gateway): Promise<void> {
    const { shard } = header;
    let known = -1n;
    while (known < this.#committees.latestEpoch(shard) && this.#committees.lacksSigners(header)) {
      known = this.#committees.latestEpoch(shard);
      const answer = await gateway.ask(`/v1/shards/${shardName(shard)}/committees?after=${known}`);
      for (const bytes of answer.listOfBytes("introductions")) {
        this.#committees.admit(decode(Introduction, bytes), this.#directory);
      }
    }
  }

  #verifyReading(reading: Reading): void {
    verifyReading(reading, this.#committees);
    ensure(!this.#hasRetiredKeys(reading.at.header), "RetiredKeys");
  }

  #hasRetiredKeys(header: Header): boolean {
    const hasRetired = retirementOf(this.#directory, header.shard) !== undefined;
    return hasRetired || this.#committees.isSuperseded(header, this.#directory);
  }

  /** As governance recorded it when the shard retired, or else as the shard's present keys sign it. */
  async #historyOf(shard: number, gateway: Gateway): Promise<Retirement["history"]> {
    const retirement = retirementOf(this.#directory, shard);
    if (retirement !== undefined) return retirement.history;
    const answer = await gateway.ask(`/v1/shards/${shardName(shard)}/reading`);
    const { header } = (await this.reading(answer.bytes("reading"), gateway)).at;
    ensure(header.shard === shard, "WrongSubject");
    return { height: header.height - 1n, root: header.history };
  }
}
