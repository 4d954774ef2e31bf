// What a gate keeps on disk. Every change is whole, and safe from a power cut when it returns.
//
//     unsettled/CARD        the card's signed fare, from before it is sent until it is settled
//     owed/CARD-PRICE-ID    a fare that is good for a ride, until the barrier has opened for it
//     honoured/ID           a fare that got its ride without a receipt, for the operator's books
//     receipts/ID           every receipt, as `ridgeline verify` and `client.verify` read it
//     checkpoint            who sits where, so that the gate can start while governance is down

import fs from "node:fs";
import { dirname, join } from "node:path";
import type { Address } from "../account.js";
import { decode, encode, type Hex } from "../borsh.js";
import { SignedTransfer, transferId } from "../transfer.js";

const DAY_MS = 86_400_000;
const PARTS = ["unsettled", "owed", "honoured", "receipts"] as const;

export class Folder {
  checkpoint: Uint8Array | undefined;

  constructor(private readonly path: string) {
    for (const part of PARTS) fs.mkdirSync(join(path, part), { recursive: true });
    sync(path);
    if (fs.existsSync(join(path, "checkpoint"))) this.checkpoint = fs.readFileSync(join(path, "checkpoint"));
  }

  fileOf(card: Address): string {
    return join(this.path, "unsettled", card);
  }

  hasFare(card: Address): boolean {
    return fs.statSync(this.fileOf(card), { throwIfNoEntry: false }) !== undefined;
  }

  /** Null also if its file is damaged. */
  fareOf(card: Address): SignedTransfer | null {
    try {
      const fare = decode(SignedTransfer, fs.readFileSync(this.fileOf(card)));
      return fare.transfer.payer === card ? fare : null;
    } catch {
      return null;
    }
  }

  unsettled(): SignedTransfer[] {
    return this.#namesIn("unsettled").flatMap((card) => this.fareOf(card) ?? []);
  }

  keep(fare: SignedTransfer): void {
    save(this.fileOf(fare.transfer.payer), encode(SignedTransfer, fare));
  }

  keepReceipt(id: Hex, text: string): void {
    save(join(this.path, "receipts", id), text);
  }

  keepCheckpoint(latest: Uint8Array): void {
    if (!this.checkpoint || Buffer.compare(latest, this.checkpoint) !== 0) save(join(this.path, "checkpoint"), latest);
    this.checkpoint = latest;
  }

  forget(fare: SignedTransfer): void {
    remove(this.fileOf(fare.transfer.payer));
  }

  owe({ transfer }: SignedTransfer): void {
    const name = `${transfer.payer}-${transfer.amount}-${transferId(transfer)}`;
    fs.renameSync(this.fileOf(transfer.payer), join(this.path, "owed", name));
    for (const part of ["owed", "unsettled"]) sync(join(this.path, part));
  }

  honour(fare: SignedTransfer): void {
    save(join(this.path, "honoured", transferId(fare.transfer)), encode(SignedTransfer, fare));
    this.owe(fare);
  }

  honouredInADay(): number {
    const ageMs = (name: string) => Date.now() - fs.statSync(join(this.path, "honoured", name)).mtimeMs;
    return this.#namesIn("honoured").filter((name) => ageMs(name) <= DAY_MS).length;
  }

  owedRide(card: Address, price: bigint): string | undefined {
    return this.#namesIn("owed").find((name) => name.startsWith(`${card}-${price}-`));
  }

  endRide(name: string): void {
    remove(join(this.path, "owed", name));
  }

  /** Without the drafts that `save` was cut short in. */
  #namesIn(part: (typeof PARTS)[number]): string[] {
    return fs.readdirSync(join(this.path, part)).filter((name) => !name.endsWith(".new"));
  }
}

function save(file: string, bytes: Uint8Array | string): void {
  fs.writeFileSync(`${file}.new`, bytes, { flush: true });
  fs.renameSync(`${file}.new`, file);
  sync(dirname(file));
}

function remove(file: string): void {
  fs.rmSync(file);
  sync(dirname(file));
}

function sync(folder: string): void {
  const handle = fs.openSync(folder, "r");
  fs.fsyncSync(handle);
  fs.closeSync(handle);
}
