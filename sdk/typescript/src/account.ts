// M1: an account is a public key, written in bech32m so that a typo cannot lose money.

import { ED25519_TORSION_SUBGROUP, ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { bech32m } from "@scure/base";
import { bytes, type Codec, converted } from "./borsh.js";
import { ensure, parsing } from "./errors.js";
import { hashOf } from "./hash.js";
import { memoized } from "./memo.js";

const PREFIX = "toll";
export const BUCKET_BITS = 14;

/** `toll1…`, in lower case. */
export type Address = string;

// Both ways are remembered, since a fare's addresses are read and written a dozen times.
const addressOfHex = memoized((key): Address => bech32m.encode(PREFIX, bech32m.toWords(hexToBytes(key))));

export const addressOf = (key: Uint8Array) => addressOfHex(bytesToHex(key));

export const keyOf = memoized((address: Address): Uint8Array => {
  const typo = "not an address, or one with a typo. Copy it again from its source";
  const { prefix, bytes } = parsing(typo, () => bech32m.decodeToBytes(address));
  ensure(prefix === PREFIX && bytes.length === 32, "Malformed", "addresses start with toll1, and have 63 characters");
  return bytes;
});

export const Address: Codec<Address> = converted(bytes(32), addressOf, keyOf);

/** For text from a person. Throws `Invalid` unless somebody can hold its key. */
export function parseAddress(text: string): Address {
  const key = keyOf(text);
  const lost = "nobody can hold the key of this address, or anybody can; money sent to it would be lost";
  ensure(isUsable(text), "Malformed", lost);
  return addressOf(key);
}

const yOf = (key: Uint8Array) => BigInt.asUintN(255, bytesToNumberLE(key));
const SMALL_ORDER = new Set(ED25519_TORSION_SUBGROUP.map((point) => yOf(hexToBytes(point))));

/** Non-canonical or of small order, in which case ZIP-215 could let anyone sign for it. */
export function isWeak(key: Uint8Array): boolean {
  const y = yOf(key);
  return y >= ed25519.Point.Fp.ORDER || SMALL_ORDER.has(y);
}

/** Not weak, and a point of the curve, so that a secret key for it can exist. */
export const isUsable = memoized(
  (address: Address) => !isWeak(keyOf(address)) && ed25519.utils.isValidPublicKey(keyOf(address)),
);

/** 256 bits, which lead from the root of all accounts down to this one. */
export function placeOf(account: Address): bigint {
  return BigInt(`0x${hashOf("place", Address, account)}`);
}

export function bucketOf(account: Address): number {
  return Number(placeOf(account) >> BigInt(256 - BUCKET_BITS));
}
