// M6: one signature rule everywhere, ZIP-215. The platform's Ed25519 is ten times as fast as JavaScript's, but stricter:
// what it accepts, ZIP-215 accepts. So its yes is taken, and the library judges all else (journal/decisions/typescript-sdk.md).

import type { KeyObject } from "node:crypto";
import { ed25519 } from "@noble/curves/ed25519.js";
import { abytes, bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { base64urlnopad } from "@scure/base";
import { type Hex, hex } from "./borsh.js";
import { ensure } from "./errors.js";
import { memoized } from "./memo.js";
import { builtin } from "./node.js";

export const Key = hex(32);
export const Signature = hex(64);

const native = builtin?.("node:crypto");

const jwkOf = (key: Uint8Array) => ({ kty: "OKP", crv: "Ed25519", x: base64urlnopad.encode(key) });
const nativeKey = memoized((key) => native?.createPublicKey({ format: "jwk", key: jwkOf(hexToBytes(key)) }));
const webKey = memoized((key) => crypto.subtle.importKey("raw", hexToBytes(key), "Ed25519", false, ["verify"]));

/** PKCS #8, up to the 32 bytes of an Ed25519 seed. */
const BEFORE_SEED = hexToBytes("302e020100300506032b657004220420");

export class SecretKey {
  readonly publicKey: Uint8Array;
  readonly sign: (message: Uint8Array) => Uint8Array;

  constructor(given: Uint8Array) {
    const seed = Uint8Array.from(abytes(given, 32));
    if (native === undefined) {
      [this.publicKey, this.sign] = [ed25519.getPublicKey(seed), (message) => ed25519.sign(message, seed)];
      return;
    }
    const key = native.createPrivateKey({ format: "der", type: "pkcs8", key: Buffer.concat([BEFORE_SEED, seed]) });
    this.publicKey = base64urlnopad.decode(key.export({ format: "jwk" }).x ?? "");
    this.sign = (message) => native.sign(null, message, key);
  }
}

export function sign(digest: Hex, secret: SecretKey | Uint8Array): Hex {
  const key = secret instanceof SecretKey ? secret : new SecretKey(secret);
  const signature = bytesToHex(key.sign(hexToBytes(digest)));
  // So that `pay` need not check what this program has just signed.
  findingOf(bytesToHex(key.publicKey), digest, signature).isGood = true;
  return signature;
}

interface Finding {
  signature: Hex;
  isGood?: boolean;
  ahead?: Promise<unknown>;
}

/** Of a digest, each key's last signature. All the receipts of a block bear the same. */
const findings = memoized(() => new Map<Hex, Finding>());

function findingOf(key: Hex, digest: Hex, signature: Hex): Finding {
  const known = findings(digest).get(key);
  if (known !== undefined && known.signature === signature) return known;
  const finding = { signature };
  findings(digest).set(key, finding);
  return finding;
}

export function verifySignature(key: Hex, digest: Hex, signature: Hex): void {
  const finding = findingOf(key, digest, signature);
  finding.isGood ||=
    nodeAccepts(key, digest, signature) ||
    ed25519.verify(hexToBytes(signature), hexToBytes(digest), hexToBytes(key), { zip215: true });
  ensure(finding.isGood, "BadSignature");
}

/** Does the work of `verifySignature` on another thread, if it can. It refuses nothing. */
export function prepareSignature(key: Hex, digest: Hex, signature: Hex): Promise<unknown> {
  const finding = findingOf(key, digest, signature);
  const accepts = native ? nodesPoolAccepts : webCryptoAccepts;
  finding.ahead ??= accepts(key, digest, signature).then((isGood) => (finding.isGood ||= isGood));
  return finding.ahead;
}

export function nodeAccepts(key: Hex, digest: Hex, signature: Hex): boolean {
  try {
    const known = nativeKey(key);
    return known !== undefined && native?.verify(null, hexToBytes(digest), known, hexToBytes(signature)) === true;
  } catch {
    return false;
  }
}

/** WebCrypto has the same threads, but takes a rider a millisecond more to reach them. */
export function nodesPoolAccepts(key: Hex, digest: Hex, signature: Hex): Promise<boolean> {
  return new Promise<boolean>((done) => {
    if (!native) return done(false);
    const known = nativeKey(key) as KeyObject;
    native.verify(null, hexToBytes(digest), known, hexToBytes(signature), (error, isGood) => done(!error && isGood));
  }).catch(() => false);
}

export async function webCryptoAccepts(key: Hex, digest: Hex, signature: Hex): Promise<boolean> {
  try {
    return await crypto.subtle.verify("Ed25519", await webKey(key), hexToBytes(signature), hexToBytes(digest));
  } catch {
    return false;
  }
}
