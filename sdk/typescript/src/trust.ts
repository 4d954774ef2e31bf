// M5, G1: follows the committees and the directory from the genesis, by certificates alone.

import { decode, type Hex } from "./borsh.js";
import { type Header, shardName } from "./certificate.js";
import { Committees, Introduction } from "./committees.js";
import { Directory, directoryHash, retirementOf } from "./directory.js";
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

  async receipt(bytes: Uint8Array, gateway: Gateway): Promise<Receipt> {
    const receipt = decode(Receipt, bytes);
    await this.meetSigners(receipt.anchor.certified.header, gateway);
    this.verifyReceipt(receipt);
    await this.checkRetirement(receipt, gateway);
    return receipt;
  }

  verifyReceipt(receipt: Receipt): void {
    verifyReceipt(receipt, this.#network, this.#committees);
  }

  /**
   * Whoever has gathered a retired shard's keys can sign a header of any height and time. So its receipts count only
   * with a proof from an archive that their block is in the history which governance recorded.
   */
  async checkRetirement(receipt: Receipt, gateway: Gateway): Promise<void> {
    const { shard } = receipt.anchor.certified.header;
    const retirement = retirementOf(this.#directory, shard);
    if (retirement === undefined) return;
    const span = `height=${anchoredHeader(receipt).height}&until=${retirement.history.height}`;
    try {
      const answer = await gateway.ask(`/v1/shards/${shardName(shard)}/history-proof?${span}`);
      verifyInHistory(receipt, retirement, decode(Proof, answer.bytes()));
    } catch (error) {
      if (!(error instanceof Invalid || error instanceof Unknown)) throw error;
      const detail = `shard ${shard} has retired, and nothing ties the receipt to its history: ${error.message}`;
      throw new Unknown("retired-keys", detail);
    }
  }

  async reading(bytes: Uint8Array, gateway: Gateway): Promise<Reading> {
    const reading = decode(Reading, bytes);
    await this.meetSigners(reading.at.header, gateway);
    verifyReading(reading, this.#committees);
    ensure(retirementOf(this.#directory, reading.at.header.shard) === undefined, "RetiredKeys");
    return reading;
  }

  async fetchDirectory(gateway: Gateway): Promise<Directory> {
    const answer = await gateway.ask("/v1/directory");
    const directory = decode(Directory, answer.bytes());
    const { roots } = await this.reading(answer.bytes("reading"), gateway);
    ensure(directoryHash(directory) === roots.directory, "BadProof");
    if (directory.version > this.#directory.version) this.#directory = directory;
    return this.#directory;
  }

  /** Fetches the shard's later committees, for as long as there are more and the signers of `header` are unknown. */
  async meetSigners(header: Header, gateway: Gateway): Promise<void> {
    const { shard } = header;
    let known = -1n;
    while (known < this.#committees.latestEpoch(shard) && this.#committees.lacksSigners(header)) {
      known = this.#committees.latestEpoch(shard);
      const answer = await gateway.ask(`/v1/shards/${shardName(shard)}/committees?after=${known}`);
      for (const bytes of answer.listOfBytes("introductions")) this.#committees.admit(decode(Introduction, bytes));
    }
  }
}
