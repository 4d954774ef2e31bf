// What the gate page keeps across a reload or a kill: its card's one fare, and its read token. They are in IndexedDB,
// since `localStorage` reaches the disk only seconds later.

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
  /** This page has verified it. */
  receipt?: Receipt;
}

interface Stored {
  fare?: Uint8Array | undefined;
  receipt?: Uint8Array | undefined;
  token?: string;
}

const [STORE, KEY] = ["kept", "card"];

/** Another tab may have gone on to the next. */
const holds = (kept: Kept | null, fare: SignedTransfer) => kept?.fare.signature === fare.signature;

export class Keeper {
  private constructor(
    private readonly client: Client,
    private readonly database: IDBDatabase,
  ) {}

  static open(client: Client): Promise<Keeper> {
    return new Promise((done, fail) => {
      const request = indexedDB.open(`gate on ${client.genesis.network}`);
      request.onupgradeneeded = () => request.result.createObjectStore(STORE);
      request.onsuccess = () => done(new Keeper(client, request.result));
      request.onerror = () => fail(request.error);
    });
  }

  /** Like every call here, it shares the read token with the other tabs, and with this one after a reload. */
  get(): Promise<Kept | null> {
    return this.#change((kept) => kept);
  }

  /** Returns the card's fare, which is another tab's if that came first. */
  keep(fare: SignedTransfer): Promise<Kept> {
    return this.#change((kept) => kept ?? { fare });
  }

  /** Its receipt is kept with it, so that no gateway is needed to open for it later. */
  async pay({ fare, receipt }: Kept, patience: Patience): Promise<Payment> {
    if (receipt) return { outcome: receipt.settlement.outcome.kind, receipt };
    const payment = await this.client.pay(fare, patience);
    if ("receipt" in payment) {
      await this.#change((kept) => (holds(kept, fare) ? { fare, receipt: payment.receipt } : kept));
    }
    return payment;
  }

  forget(fare: SignedTransfer): Promise<Kept | null> {
    return this.#change((kept) => (holds(kept, fare) ? null : kept));
  }

  /** In one step, whatever other tabs do, and on disk when it returns. */
  #change<T extends Kept | null>(change: (kept: Kept | null) => T): Promise<T> {
    return new Promise((done, fail) => {
      const transaction = this.database.transaction(STORE, "readwrite", { durability: "strict" });
      const request = transaction.objectStore(STORE).get(KEY);
      transaction.onabort = () => fail(transaction.error);
      request.onsuccess = () => {
        const { fare, receipt, token }: Stored = request.result ?? {};
        if (token) this.client.readToken.merge(ReadToken.parse(token));
        const proven = receipt && { receipt: decode(Receipt, receipt) };
        const kept = change(fare ? { fare: decode(SignedTransfer, fare), ...proven } : null);
        const stored: Stored = {
          fare: kept ? encode(SignedTransfer, kept.fare) : undefined,
          receipt: kept?.receipt && encode(Receipt, kept.receipt),
          token: this.client.readToken.toString(),
        };
        transaction.objectStore(STORE).put(stored, KEY);
        transaction.oncomplete = () => done(kept);
      };
    });
  }
}
