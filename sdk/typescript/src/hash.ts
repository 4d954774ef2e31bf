// SHA-256, always behind a byte that says what is being hashed, and the Merkle logs that are built of it.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { type Codec, type Hex, hex, list, pair, struct, u8, u64, type Value, withEncoded } from "./borsh.js";
import { ensure } from "./errors.js";
import { builtin } from "./node.js";

export const Hash = hex(32);
const ZERO = "00".repeat(32);

const DOMAINS = {
  node: 0,
  header: 2,
  record: 4,
  state: 5,
  committee: 6,
  directory: 7,
  place: 8,
  page: 9,
  bucket: 10,
  counts: 13,
  charter: 16,
  signers: 17,
  pad: 20,
  pageWithRecords: 21,
  authorizations: 22,
  payees: 23,
  leg: 24,
  transfer: 32,
  statement: 33,
  balance: 41,
  operation: 43,
  absence: 48,
  payment: 52,
  derived: 64,
} as const;

const native = builtin?.("node:crypto");
const digestOf = (bytes: Uint8Array) => (native ? native.hash("sha256", bytes) : bytesToHex(sha256(bytes)));

export function hashOf<T>(domain: keyof typeof DOMAINS, codec: Codec<T>, value: T): Hex {
  return withEncoded(pair(u8, codec), [DOMAINS[domain], value], digestOf);
}

/** For an id from a caller. */
export function parseId(text: string): Hex {
  ensure(/^[0-9a-f]{64}$/i.test(text), "Malformed", "an id has 64 hexadecimal digits. Copy it again from its source");
  return text.toLowerCase();
}

export function node(left: Hex, right: Hex): Hex {
  return hashOf("node", pair(Hash, Hash), [left, right]);
}

export const Proof = struct({ len: u64, start: u64, outside: list(Hash) });
export type Proof = Value<typeof Proof>;

/** The largest power of two that leaves something over. */
function leftHalf(width: bigint): bigint {
  return 1n << BigInt((width - 1n).toString(2).length - 1);
}

export function rootOf(leaves: Hex[]): Hex {
  if (leaves.length <= 1) return leaves[0] ?? ZERO;
  const half = Number(leftHalf(BigInt(leaves.length)));
  return node(rootOf(leaves.slice(0, half)), rootOf(leaves.slice(half)));
}

export function verifyProof({ len, start, outside }: Proof, leaf: Hex, root: Hex): void {
  ensure(start < len, "BadProof");
  let taken = 0;
  const fold = (from: bigint, to: bigint): Hex => {
    if (start < from || start >= to) {
      const subtree = outside[taken++];
      ensure(subtree !== undefined, "BadProof");
      return subtree;
    }
    if (to - from === 1n) return leaf;
    const middle = from + leftHalf(to - from);
    return node(fold(from, middle), fold(middle, to));
  };
  ensure(fold(0n, len) === root && taken === outside.length, "BadProof");
}
