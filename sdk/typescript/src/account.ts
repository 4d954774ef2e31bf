// M1: an account is a public key, written in bech32m so that a typo cannot lose money.

import { ED25519_TORSION_SUBGROUP, ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { bech32m } from "@scure/base";
import { bytes, type Codec, converted, type Hex, pair, string, u64 } from "./borsh.js";
import { DemoAccount, ensure, parsing } from "./errors.js";
import { hashOf } from "./hash.js";
import { sign } from "./signature.js";

const PREFIX = "toll";
export const BUCKET_BITS = 14;

/** `toll1…`, in lower case. */
export type Address = string;

export const Address: Codec<Address> = converted(bytes(32), addressOf, keyOf);

export function addressOf(key: Uint8Array): Address {
  return bech32m.encode(PREFIX, bech32m.toWords(key));
}

export function keyOf(address: Address): Uint8Array {
  const typo = "not an address, or one with a typo. Copy it again from its source";
  const { prefix, bytes } = parsing(typo, () => bech32m.decodeToBytes(address));
  ensure(prefix === PREFIX && bytes.length === 32, "Malformed", "addresses start with toll1, and have 63 characters");
  return bytes;
}

/** For text from a person. Throws `Invalid` unless somebody can hold its key. */
export function parseAddress(text: string): Address {
  const key = keyOf(text);
  const lost = "nobody can hold the key of this address, or anybody can; money sent to it would be lost";
  ensure(isUsable(key), "Malformed", lost);
  return addressOf(key);
}

const yOf = (key: Uint8Array) => BigInt.asUintN(255, bytesToNumberLE(key));
const SMALL_ORDER = new Set(ED25519_TORSION_SUBGROUP.map((point) => yOf(hexToBytes(point))));

/** Non-canonical or of small order, in which case ZIP-215 could let anyone sign for it. */
export function isWeak(key: Uint8Array): boolean {
  return yOf(key) >= ed25519.Point.Fp.ORDER || SMALL_ORDER.has(yOf(key));
}

/** Not weak, and a point of the curve, so that a secret key for it can exist. */
export function isUsable(key: Uint8Array): boolean {
  return !isWeak(key) && ed25519.utils.isValidPublicKey(key);
}

/** 256 bits, which lead from the root of all accounts down to this one. */
export function placeOf(account: Address): bigint {
  return BigInt(`0x${hashOf("place", Address, account)}`);
}

export function bucketOf(account: Address): number {
  return Number(placeOf(account) >> BigInt(256 - BUCKET_BITS));
}

/** Whatever holds an account's key: a `Wallet`, a card, a secure element. */
export interface Signer {
  readonly address: Address;
  /** The Ed25519 signature of these 32 bytes. */
  sign(digest: Hex): Hex | Promise<Hex>;
}

/** A key in this program's memory. */
export class Wallet implements Signer {
  readonly address: Address;
  readonly #seed: Uint8Array;

  /** From the 32 secret bytes of an Ed25519 key. */
  constructor(seed: Uint8Array) {
    this.#seed = Uint8Array.from(seed);
    this.address = addressOf(ed25519.getPublicKey(seed));
  }

  /** The secret of a new wallet. Keep it: nothing else can spend from the account. */
  static newSeed(): Uint8Array {
    return randomBytes(32);
  }

  /** An account whose key anyone can work out. Throws unless `genesis` is that of a demo network. */
  static demo(genesis: { derivedKeys: boolean }, label: DemoLabel, number: number): Wallet {
    if (genesis.derivedKeys !== true) throw new DemoAccount(`demo ${label} ${number}`);
    return new Wallet(hexToBytes(hashOf("derived", pair(string, u64), [label, BigInt(number)])));
  }

  sign(digest: Hex): Hex {
    return sign(digest, this.#seed);
  }
}

const DEMO_LABELS = ["wallet", "merchant"] as const;
type DemoLabel = (typeof DEMO_LABELS)[number];
/** Of each label. There is no end to the demo accounts, so not all can be known by their addresses. */
const DEMO_ACCOUNTS_RECOGNIZED = 100;
let demoAddresses: ReadonlySet<Address> | undefined;

/** Those of the first demo accounts, which are the ones that get copied from a rehearsal into a real configuration. */
export function knownDemoAddresses(): ReadonlySet<Address> {
  const first = (label: DemoLabel) =>
    Array.from({ length: DEMO_ACCOUNTS_RECOGNIZED }, (_, at) => Wallet.demo({ derivedKeys: true }, label, at).address);
  demoAddresses ??= new Set(DEMO_LABELS.flatMap(first));
  return demoAddresses;
}
