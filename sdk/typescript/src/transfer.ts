// M2: a transfer has no sequence number. A nonce makes it unique, and an expiry bounds how long it is remembered.

import { bytesToHex, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { Address, isUsable, isWeak, keyOf, parseAddress } from "./account.js";
import { type Hex, hex, limited, string, struct, u64, type Value } from "./borsh.js";
import { DemoAccount, ensure } from "./errors.js";
import type { Genesis } from "./genesis.js";
import { hashOf } from "./hash.js";
import { Signature, verifySignature } from "./signature.js";
import { knownDemoAddresses, type Signer } from "./wallet.js";

const DEFAULT_LIFETIME_MS = 30_000;
const MAX_LIFETIME_MS = 120_000;
/** M3: how long after its expiry a transfer is still remembered, or executed as expired. */
export const GRACE_MS = 60_000;

const UNPRINTABLE = /[\p{Cc}\p{Cs}\u2028-\u202e\u2066-\u2069]/u;
const Reference = limited(
  string,
  (text) => utf8ToBytes(text).length <= 64 && !UNPRINTABLE.test(text),
  "a reference has at most 64 bytes, and no control characters",
);

export const Network = hex(16);

/** Amounts are whole minor units. Times are microseconds since 1970. */
export const Transfer = struct({
  network: Network,
  payer: Address,
  payee: Address,
  amount: u64,
  nonce: hex(16),
  reference: Reference,
  expiry: u64,
});
export type Transfer = Value<typeof Transfer>;

export const SignedTransfer = struct({ transfer: Transfer, signature: Signature });
export type SignedTransfer = Value<typeof SignedTransfer>;

export function transferId(transfer: Transfer): Hex {
  return hashOf("transfer", Transfer, transfer);
}

export function millisOf(time: bigint): number {
  return Number(time / 1000n);
}

/** M3: whether its shard has forgotten it, and can no longer execute it, by this machine's clock. */
export function isPastGrace({ expiry }: Transfer, now = Date.now()): boolean {
  return now > millisOf(expiry) + GRACE_MS;
}

/** In RFC 3339, to the microsecond, as a look-up takes it. */
export function expiryOf({ expiry }: Transfer): string {
  return new Date(millisOf(expiry)).toISOString().replace("Z", `${String(expiry % 1000n).padStart(3, "0")}Z`);
}

export interface Fare {
  to: Address;
  amount: bigint;
  /** A note for the payee's books, of up to 64 bytes. */
  reference?: string;
  /** 30 s unless given, and two minutes at most. */
  lifetimeMs?: number;
}

/** Each call makes a new transfer. Never call it again for a fare whose outcome is unknown: resend the first. */
export async function signTransfer(
  genesis: Genesis,
  payer: Signer,
  fare: Fare,
  now = Date.now(),
): Promise<SignedTransfer> {
  const { to, amount, reference = "", lifetimeMs = DEFAULT_LIFETIME_MS } = fare;
  ensure(lifetimeMs <= MAX_LIFETIME_MS, "TooLong", "a transfer's lifetime is two minutes at most");
  const [nonce, expiry] = [bytesToHex(randomBytes(16)), BigInt(Math.floor(now + lifetimeMs)) * 1000n];
  const payee = parseAddress(to);
  if (!genesis.derivedKeys && knownDemoAddresses().has(payee)) throw new DemoAccount(`the payee ${payee}`);
  const transfer = { network: genesis.network, payer: payer.address, payee, amount, nonce, reference, expiry };
  return { transfer, signature: await payer.sign(transfer) };
}

/** M4: throws `Invalid` if it can never be paid. */
export function verifyTransfer({ transfer, signature }: SignedTransfer, network: Hex): void {
  const payer = keyOf(transfer.payer);
  ensure(transfer.network === network, "WrongNetwork");
  ensure(transfer.amount > 0n, "ZeroAmount");
  ensure(!isWeak(payer) && isUsable(keyOf(transfer.payee)), "WeakKey");
  verifySignature(bytesToHex(payer), transferId(transfer), signature);
}
