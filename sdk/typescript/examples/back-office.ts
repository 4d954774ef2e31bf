// P16: buses without a signal, and the back office that charges their taps later, under a daily cap.
// Taps and card certificates are this example's own. No shard sees them.

import { createHash } from "node:crypto";
import { ed25519 } from "@noble/curves/ed25519.js";
import { type Address, addressOf, type Hex, type Office, type OperationSigner, Stopped, Unknown } from "@ridgeline/sdk";

const [FARE, DAILY_CAP, DAY_MS] = [250n, 750n, 86_400_000];

export interface Signed {
  json: string;
  signature: Hex;
}

/** The issuer's word. It names the rider's mandate, so even a tap that comes late is charged under the right one. */
export interface Certificate {
  network: Hex;
  account: Address;
  mandate: Hex;
  /** The id of the card on the ledger, which its owner closes when it is lost. */
  card: Hex;
  cardKey: Hex;
  untilMs: number;
}

/** What the card signs. The bus chooses the time and the nonce. */
export interface Tap {
  certificate: Signed;
  device: string;
  timeMs: number;
  nonce: string;
}

/** The prefix keeps it from passing for anything that the ledger executes. */
const message = (json: string) => Buffer.from(`a statement for offline buses, and no payment: ${json}`);

export function sign(value: Certificate | Tap, seed: Uint8Array): Signed {
  const json = JSON.stringify(value);
  return { json, signature: Buffer.from(ed25519.sign(message(json), seed)).toString("hex") };
}

function open<T>({ json, signature }: Signed, key: Hex): T {
  if (!ed25519.verify(Buffer.from(signature, "hex"), message(json), Buffer.from(key, "hex"))) {
    throw new Error("a signature is false");
  }
  return JSON.parse(json);
}

export interface Scheme {
  network: Hex;
  issuerKey: Hex;
}

/** All that a bus needs. It throws unless the rider may board. */
export function check(
  scheme: Scheme,
  signed: Signed,
  denied: ReadonlySet<Address | Hex> = new Set(),
): Certificate & Tap {
  const card = open<Certificate>(JSON.parse(signed.json).certificate, scheme.issuerKey);
  const tap = open<Tap>(signed, card.cardKey);
  if (card.network !== scheme.network || !(tap.timeMs <= card.untilMs))
    throw new Error("the card is not valid here and now");
  if (denied.has(card.account)) throw new Error("the account owes for earlier rides");
  if (denied.has(card.card)) throw new Error("the card is closed");
  return { ...tap, ...card };
}

/** Of an error that says nothing against a rider, and must not stop the others' collection. */
function passOver(what: Hex, error: unknown): void {
  if (!(error instanceof Unknown && error.code === "gap")) throw error;
  console.warn(`${what} was passed over, since a gap or a recovery hides it: ${error.message}`);
}

const cardOf = ({ account, card, cardKey }: Certificate) => `${account} ${card} ${cardKey}`;

export class BackOffice {
  /**
   * The maps stand for tables of yours. A mandate's `taps` stay, by hash, for as long as the mandate is open. `goodBeforeMs`
   * has what the ledger has shown of each card, so that taps which were charged are still priced after a recovery.
   */
  constructor(
    readonly scheme: Scheme,
    readonly taps = new Map<Hex, Certificate & Tap>(),
    readonly goodBeforeMs = new Map<string, number>(),
  ) {}

  upload(tap: Signed): void {
    this.taps.set(createHash("sha256").update(tap.json).digest("hex"), check(this.scheme, tap));
  }

  /** Charges what has not been charged yet, and returns the buses' deny list of accounts and cards. Run it as often as you like. */
  async settle(office: Office, signer: OperationSigner, to: Address): Promise<Set<Address | Hex>> {
    const denied = await this.#checkCards(office);
    for (const [authorization, { account, days }] of this.#price()) {
      const owed = [...days.values()].reduce((sum, price) => sum + price);
      try {
        const { outstanding } = await office.collect({ account, authorization, signer }, { to, owed });
        if (outstanding > 0n) denied.add(account);
      } catch (error) {
        if (error instanceof Stopped && error.reason !== "expired") denied.add(account);
        else passOver(authorization, error);
      }
    }
    return denied;
  }

  /** Returns those that may ride no more. Their accounts' other cards still may. */
  async #checkCards(office: Office): Promise<Set<Hex>> {
    const ended = new Set<Hex>();
    for (const [name, { account, card, cardKey }] of new Map([...this.taps.values()].map((it) => [cardOf(it), it]))) {
      const key = addressOf(Buffer.from(cardKey, "hex"));
      const status = await office.cardStatus({ account, authorization: card, key }).catch((it) => passOver(card, it));
      if (!status?.isGood) ended.add(card);
      if (status) this.goodBeforeMs.set(name, Math.max(status.goodBeforeMs, this.goodBeforeMs.get(name) ?? 0));
    }
    return ended;
  }

  /** A tap counts by its own time, however late it was uploaded. One that a card made after its end is the operator's loss. */
  #price() {
    const mandates = new Map<Hex, { account: Address; days: Map<number, bigint> }>();
    for (const tap of this.taps.values()) {
      const { account, mandate, timeMs } = tap;
      if (timeMs >= (this.goodBeforeMs.get(cardOf(tap)) ?? 0)) continue;
      const [day, days] = [Math.floor(timeMs / DAY_MS), mandates.get(mandate)?.days ?? new Map<number, bigint>()];
      const price = (days.get(day) ?? 0n) + FARE;
      mandates.set(mandate, { account, days: days.set(day, price < DAILY_CAP ? price : DAILY_CAP) });
    }
    return mandates;
  }
}
