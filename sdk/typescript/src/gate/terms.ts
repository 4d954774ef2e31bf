// A gate's settings, and the fares that follow from them.

import type { Address } from "../account.js";
import type { Client } from "../client.js";
import { type Authority, MAX_LIFETIME_MS } from "../signing.js";
import type { Transaction } from "../transaction.js";
import { type OperationSigner, type Signer, Wallet } from "../wallet.js";

export const MAX_HOLD_MS = 48 * 3_600_000;

export interface GateTerms {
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
  /** Rule 8: a card or a hold of the merchant's, or its own key. With it the gate gives back fares that got no ride. */
  till?: Authority | OperationSigner;
  /** How long a rider is kept waiting for one fare: 1 s unless given. */
  patienceMs?: number;
  /** Rule 5: how many fares in 24 hours get their ride without a receipt: 1,000 unless given. Later ones bar their cards. */
  honoursADay?: number;
  /** Hears what the operator should know. `console.error` unless given. */
  warn?: (line: string) => void;
  now?: () => number;
}

export type FullTerms = GateTerms & Required<Pick<GateTerms, "patienceMs" | "honoursADay" | "warn" | "now">>;

/** An account's own key, or a card. */
export type Payer = Signer | Authority;

/** The same payer, under an address that cannot change in mid-tap. */
export function pinned(card: Payer, address: Address): Payer {
  if (!("authorization" in card)) return { address, sign: (it) => card.sign(it) };
  const { account, authorization, signer } = card;
  return { account, authorization, signer: { address, signOperation: (it) => signer.signOperation(it) } };
}

/** One of the same kind, whose account nobody has ever paid. */
export function penniless(like: Payer): Payer {
  const signer = new Wallet(Wallet.newSeed());
  return "authorization" in like ? { account: signer.address, authorization: like.authorization, signer } : signer;
}

export function signFare(
  client: Client,
  { merchant: to, reference, hold, now = Date.now }: GateTerms,
  by: Payer,
  fare: { amount: bigint; lifetimeMs?: number },
): Promise<Transaction> {
  if (!("authorization" in by)) return client.sign(by, { ...fare, to, reference });
  if (!hold) return client.signOperation(by, { ...fare, kind: "debit", to, reference });
  // P9's limit goes by the shard's clock, which takes no fare from one that is further ahead than this leeway.
  const until = new Date(now() + Math.min(hold.lastsMs, MAX_HOLD_MS - MAX_LIFETIME_MS));
  const payees = [to, ...(hold.otherPayees ?? [])];
  return client.signOperation(by, { ...fare, kind: "hold", key: hold.key, payees, until, reference });
}
