// M10: the nonce of an operation that is denied unless its number is above all that have succeeded in its series.

import { bytesToHex, hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { decode, encode, type Hex, u16, u32 } from "../borsh.js";

const PREFIX = bytesToHex(utf8ToBytes("next:"));
const MICROS_OF_AN_HOUR = 3_600_000_000n;
const LAST_HOUR = 0xff_ffff;

/** No authorization has this id. */
export const NOTHING = "00".repeat(32);
/** By so much, the merchant's shard may be behind the clock of the fare's. */
export const SKEW_MICROS = 300_000_000n;
/** Under rules 6, this number is always denied as repeated. */
export const PROBE = 0xffff;

/** The last six bytes of a nonce, which are the signer's own. */
export const tagOf = (nonce: Hex): Hex => nonce.slice(20);

/** The series did not begin before `since`. With null, it runs whatever the ledger has forgotten. */
export function serial(number: number, since: bigint | null, tag: Hex = bytesToHex(randomBytes(6))): Hex {
  const hour = encode(u32, since === null ? LAST_HOUR : Number(since / MICROS_OF_AN_HOUR)).subarray(0, 3);
  return PREFIX + bytesToHex(hour) + bytesToHex(encode(u16, number)) + tag;
}

/** Under rules 7, a debit with this nonce under the id of all zeros is denied as repeated. */
export const probeOfOrders = (): Hex => `${bytesToHex(utf8ToBytes("once:since"))}ffffffff${bytesToHex(randomBytes(2))}`;

export function numberOf(nonce: Hex): number | null {
  return nonce.startsWith(PREFIX) ? decode(u16, hexToBytes(nonce.slice(16, 20))) : null;
}
