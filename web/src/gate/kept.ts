// What the gate page keeps across a reload or a kill, and shares with its other tabs. It is in IndexedDB, since
// `localStorage` reaches the disk only seconds later.

import { decode, type GateStore, idOf, ReadToken, SignedTransfer } from "@ridgeline/sdk";

const STORE = "kept";

interface Entry {
  bytes: Uint8Array;
}

function resultOf<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((done, fail) => {
    request.onsuccess = () => done(request.result);
    request.onerror = () => fail(request.error);
  });
}

export class Kept implements GateStore {
  private constructor(private readonly database: IDBDatabase) {}

  static async open(network: string): Promise<Kept> {
    if (!isSecureContext) throw new Error("a browser keeps tabs from charging twice only over HTTPS, or on localhost");
    const request = indexedDB.open(`gate on ${network}`);
    request.onupgradeneeded = () => request.result.createObjectStore(STORE);
    const kept = new Kept(await resultOf(request));
    await kept.#change(migrate);
    return kept;
  }

  /** Q2: afterwards both `token` and the kept one have seen all that either had. */
  share(token: ReadToken): Promise<void> {
    return this.#change(async (store) => {
      const text = await resultOf<string | undefined>(store.get("token"));
      store.put((text ? token.merge(ReadToken.parse(text)) : token).toString(), "token");
    });
  }

  async read(path: string): Promise<Uint8Array | undefined> {
    return (await this.#entry(path))?.bytes;
  }

  write(path: string, bytes: Uint8Array): Promise<void> {
    return this.#change((store) => store.put({ bytes }, path));
  }

  rename(from: string, to: string): Promise<void> {
    return this.#change(async (store) => {
      store.put(await resultOf(store.get(from)), to);
      store.delete(from);
    });
  }

  remove(path: string): Promise<void> {
    return this.#change((store) => store.delete(path));
  }

  async list(part: string): Promise<string[]> {
    return (await resultOf(this.#reader.getAllKeys(IDBKeyRange.bound(`${part}/`, `${part}/\uffff`)))).map(String);
  }

  async inTurn<T>(work: () => Promise<T>): Promise<T> {
    return await navigator.locks.request(this.database.name, work);
  }

  /** For all of a visitor's step, within which the gate takes its own turns. */
  async oneTabAtATime(step: () => Promise<void>): Promise<void> {
    await navigator.locks.request(`step at the ${this.database.name}`, step);
  }

  get #reader(): IDBObjectStore {
    return this.database.transaction(STORE).objectStore(STORE);
  }

  #entry(path: string): Promise<Entry | undefined> {
    return resultOf(this.#reader.get(path));
  }

  /** In one step, whatever other tabs do, and on disk when it returns. */
  async #change(change: (store: IDBObjectStore) => unknown): Promise<void> {
    const transaction = this.database.transaction(STORE, "readwrite", { durability: "strict" });
    const ended = new Promise((done, fail) => {
      transaction.oncomplete = done;
      transaction.onabort = () => fail(transaction.error);
    });
    await Promise.all([change(transaction.objectStore(STORE)), ended]);
  }
}

/** The console of format 4 kept its one fare and its token in one entry. */
async function migrate(store: IDBObjectStore): Promise<void> {
  const { fare, token }: { fare?: Uint8Array; token?: string } = (await resultOf(store.get("card"))) ?? {};
  if (fare) {
    const signed = decode(SignedTransfer, fare);
    store.put({ bytes: fare }, `unsettled/${signed.transfer.payer}`);
    store.put({ bytes: new TextEncoder().encode(idOf(signed)) }, `latest/${signed.transfer.payer}`);
  }
  if (token) store.put(token, "token");
  store.delete("card");
}
