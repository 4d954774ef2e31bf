// M2: a transfer has no sequence number. A nonce makes it unique, and an expiry bounds how long it is remembered.

import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { Address, isUsable, isWeak, keyOf } from "./account.js";
import { type Hex, hex, limited, string, struct, u64, type Value } from "./borsh.js";
import { ensure } from "./errors.js";
import { hashOf } from "./hash.js";
import { Signature, verifySignature } from "./signature.js";

/** M3: how long after its expiry a transfer is still remembered, or executed as expired. */
export const GRACE_MS = 60_000;

const UNPRINTABLE = /[\p{Cc}\p{Cs}\u2028-\u202e\u2066-\u2069]/u;
export const Reference = limited(
  string,
  (text) => utf8ToBytes(text).length <= 64 && !UNPRINTABLE.test(text),
  "a reference has at most 64 bytes, and no control characters",
);

export const Network = hex(16);
export const Nonce = hex(16);

/** Amounts are whole minor units. Times are microseconds since 1970. */
export const Transfer = struct({
  network: Network,
  payer: Address,
  payee: Address,
  amount: u64,
  nonce: Nonce,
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
export function isPastGrace({ expiry }: Pick<Transfer, "expiry">, now = Date.now()): boolean {
  return now > millisOf(expiry) + GRACE_MS;
}

/** In RFC 3339, to the microsecond, as a look-up takes it. */
export function expiryOf({ expiry }: Pick<Transfer, "expiry">): string {
  return new Date(millisOf(expiry)).toISOString().replace("Z", `${String(expiry % 1000n).padStart(3, "0")}Z`);
}

/** M4: throws `Invalid` if it can never be paid. */
export function verifyTransfer({ transfer, signature }: SignedTransfer, network: Hex): void {
  const payer = keyOf(transfer.payer);
  ensure(transfer.network === network, "WrongNetwork");
  ensure(transfer.amount > 0n, "ZeroAmount");
  ensure(!isWeak(payer) && isUsable(transfer.payee), "WeakKey");
  verifySignature(bytesToHex(payer), transferId(transfer), signature);
}
