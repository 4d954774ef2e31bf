// A gate's settings, and the fares that follow from them.

import { type Address, parseAddress } from "../account.js";
import type { Hex } from "../borsh.js";
import type { Client } from "../client.js";
import type { GatewayOptions } from "../gateway.js";
import { type Authority, type ForAccount, MAX_LIFETIME_MS, type Signatory } from "../signing.js";
import { headOf, type Transaction } from "../transaction.js";
import type { Signer } from "../wallet.js";
import { holdOf, nonceOfAGate, paidTo } from "./fare.js";
import type { Refunds } from "./reports.js";

export const MAX_HOLD_MS = 48 * 3_600_000;

export interface GateTerms extends Pick<GatewayOptions, "bearer" | "fetch"> {
  merchant: Address;
  reference?: string;
  /** With these, a card holds the price, and does not pay it. */
  hold?: {
    /** The back office's, which captures it. */
    key: Address;
    /** Those who may share the fare, after the merchant. */
    otherPayees?: Address[];
    /** At most 48 hours, of which the last two minutes are left as leeway for the gate's clock. */
    lastsMs: number;
  };
  /**
   * Rule 4: the URL of the merchant's `ridgeline refund-service`, or a function that does its work. A gate needs this or a
   * `till`.
   */
  refunds?: string | Refunds;
  /** For that URL alone, with the scope `refund:MERCHANT`. A gateway that saw it could have every ride refunded. */
  refundsBearer?: string;
  /** A card or a hold of the merchant's, or its own key, to sign those refunds with. Whoever steals the gate can spend it. */
  till?: Signatory;
  /** How long a rider is kept waiting for one fare: 1 s unless given. */
  patienceMs?: number;
  /** Hears what the operator should know. `console.error` unless given. */
  warn?: (line: string) => void;
  now?: () => number;
}

export type FullTerms = GateTerms & Required<Pick<GateTerms, "patienceMs" | "warn" | "now">>;

/** An account's first key, a card, or a key that has replaced the first. */
export type Payer = Signer | Authority | ForAccount;

export const isForAccount = (by: Payer): by is Authority | ForAccount => "authorization" in by || !("sign" in by);

/** The same payer, under an address that cannot change in mid-tap. */
export function pinned(card: Payer, address: Address): Payer {
  if (!isForAccount(card)) return { address, sign: (it) => card.sign(it) };
  const [{ account, signer }, under] = [card, "authorization" in card && { authorization: card.authorization }];
  return { account, ...under, signer: { address, signOperation: (it) => signer.signOperation(it) } };
}

/** Rule 3: whether a fare of this card's is what it would sign now for that price. */
export function isSameRide(fare: Transaction, network: Hex, terms: GateTerms, by: Payer, price: bigint): boolean {
  const account = isForAccount(by) ? parseAddress(by.account) : by.address;
  const isSameAccount = headOf(fare).network === network && headOf(fare).account === account;
  const holdKey = terms.hold && parseAddress(terms.hold.key);
  return isSameAccount && paidTo(terms.merchant, fare) === price && holdOf(fare)?.key === holdKey;
}

export function signFare(
  client: Client,
  { merchant: to, reference, hold, now = Date.now }: GateTerms,
  by: Payer,
  price: { amount: bigint; lifetimeMs?: number },
): Promise<Transaction> {
  const fare = { ...price, nonce: nonceOfAGate() };
  if (!isForAccount(by)) return client.sign(by, { ...fare, to, reference });
  if (!hold) return client.signOperation(by, { ...fare, kind: "debit", to, reference });
  // P9's limit goes by the shard's clock, which takes no fare from one that is further ahead than this leeway.
  const until = new Date(now() + Math.min(hold.lastsMs, MAX_HOLD_MS - MAX_LIFETIME_MS));
  const payees = [to, ...(hold.otherPayees ?? [])];
  return client.signOperation(by, { ...fare, kind: "hold", key: hold.key, payees, until, reference });
}
