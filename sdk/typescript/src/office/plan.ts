// P17: how a payout's lines are ordered, named and divided among holds. The command line does the same, so each knows the
// other's payouts.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { Address } from "../account.js";
import { MOST_HOLDS_OF_A_CARD } from "../authorization.js";
import { encode, type Hex, list, string, struct, u64 } from "../borsh.js";
import { ensure, Invalid } from "../errors.js";
import { Hash } from "../hash.js";
import { sumOf } from "../operation.js";
import type { Share } from "../signing.js";
import { Reference } from "../transfer.js";

const LEAST_LINES_OF_A_PART = 256;

/** It holds no secret, and no progress. */
export interface Plan {
  account: Address;
  name: string;
  /** Of the name and the lines. */
  hash: Hex;
  holds: Hex[];
  /** Holds that changed places would pay some lines twice. */
  checksum: Hex;
}

const Checked = struct({ account: Address, hash: Hash, holds: list(Hash) });
/** What is sorted and hashed, with its text in NFC. The reference is paid as it was written. */
const Canonical = struct({ payee: Address, amount: u64, reference: string });

export interface Line extends Share {
  /** Among those that the caller gave. */
  index: number;
  encoded: Hex;
}

/** The lines of one hold. */
export interface Part {
  lines: Line[];
  amount: bigint;
  /** What the hold bears, which is also its idempotency key. */
  reference: string;
  /** With which the idempotency keys of its debits begin. */
  keyPrefix: string;
}

export class Payout {
  readonly hash: Hex;
  readonly parts: Part[];

  constructor(
    shares: Share[],
    readonly name = "",
    check: (share: Share) => void = () => {},
  ) {
    const lines = shares.map((share, index) => lineOf(share, index, check));
    ensure(lines.length > 0, "ZeroAmount", "the payout has no line to pay");
    ensure(sumOf(lines) < 1n << 64n, "Overflow");
    lines.sort((a, b) => Number(a.encoded > b.encoded) - Number(a.encoded < b.encoded));
    const hasher = sha256.create().update(encode(string, name.normalize()));
    for (const { encoded } of lines) hasher.update(hexToBytes(encoded));
    this.hash = bytesToHex(hasher.digest());
    const size = Math.max(Math.ceil(lines.length / MOST_HOLDS_OF_A_CARD), LEAST_LINES_OF_A_PART);
    this.parts = Array.from({ length: Math.ceil(lines.length / size) }, (_, part) => {
      const own = lines.slice(part * size, (part + 1) * size);
      const [reference, keyPrefix] = [`payout ${this.hash.slice(0, 48)}/${part}`, `payout ${this.hash}/${part}`];
      return { lines: own, amount: sumOf(own), reference, keyPrefix };
    });
  }

  planWith(account: Address, holds: Hex[]): Plan {
    const { name, hash } = this;
    return { account, name, hash, holds, checksum: bytesToHex(sha256(encode(Checked, { account, hash, holds }))) };
  }
}

function lineOf(share: Share, index: number, check: (share: Share) => void): Line {
  try {
    check(share);
    const { to, amount, reference = "" } = share;
    ensure(amount > 0n, "ZeroAmount", "an amount must be above zero");
    // It throws for a reference that no debit could bear.
    encode(Reference, reference);
    const encoded = bytesToHex(encode(Canonical, { payee: to, amount, reference: reference.normalize() }));
    return { to, amount, reference, index, encoded };
  } catch (error) {
    throw error instanceof Invalid ? new Invalid(error.verdict, `lines[${index}]: ${error.message}`) : error;
  }
}
