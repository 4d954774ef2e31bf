// What the gate page keeps across a reload: its card's one fare, and its read token.

import {
  type Client,
  decode,
  encode,
  type Patience,
  type Payment,
  ReadToken,
  Receipt,
  SignedTransfer,
} from "@ridgeline/sdk";

export interface Kept {
  fare: SignedTransfer;
  /** With a receipt that this page has verified. */
  settled?: Payment;
}

export class Keeper {
  readonly #fareKey: string;
  readonly #tokenKey: string;

  constructor(private readonly client: Client) {
    this.#fareKey = `fare on ${client.genesis.network}`;
    this.#tokenKey = `read token on ${client.genesis.network}`;
    this.shareToken();
  }

  get(): Kept | null {
    const stored: { fare: number[]; receipt?: number[] } | null = JSON.parse(
      localStorage.getItem(this.#fareKey) ?? "null",
    );
    if (stored === null) return null;
    const fare = decode(SignedTransfer, Uint8Array.from(stored.fare));
    if (!stored.receipt) return { fare };
    const receipt = decode(Receipt, Uint8Array.from(stored.receipt));
    this.client.readToken.observeReceipt(receipt);
    return { fare, settled: { outcome: receipt.settlement.outcome.kind, receipt } };
  }

  keep(fare: SignedTransfer, receipt?: Receipt): void {
    const stored = { fare: [...encode(SignedTransfer, fare)], receipt: receipt && [...encode(Receipt, receipt)] };
    localStorage.setItem(this.#fareKey, JSON.stringify(stored));
  }

  /** Its receipt is kept with it, so that no gateway is needed to open for it later. */
  async pay(fare: SignedTransfer, patience: Patience): Promise<Payment> {
    const payment = await this.client.pay(fare, patience);
    if ("receipt" in payment && this.#holds(fare)) this.keep(fare, payment.receipt);
    this.shareToken();
    return payment;
  }

  forget(fare: SignedTransfer): void {
    if (this.#holds(fare)) localStorage.removeItem(this.#fareKey);
  }

  /** Another tab may have gone on to the next. */
  #holds(fare: SignedTransfer): boolean {
    return this.get()?.fare.signature === fare.signature;
  }

  /** With the other tabs, and with this one after a reload. */
  shareToken(): void {
    const stored = localStorage.getItem(this.#tokenKey);
    if (stored !== null) this.client.readToken.merge(ReadToken.parse(stored));
    localStorage.setItem(this.#tokenKey, this.client.readToken.toString());
  }
}
