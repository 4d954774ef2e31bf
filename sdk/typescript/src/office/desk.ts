// The steps that a back office's jobs share. None keeps a journal: each reads an authorization's `total`, and debits with
// that as `expected` (P11). An account's lists are given only for a `Proven` reading, and reach at least as far.

import { type Address, parseAddress } from "../account.js";
import type { Paging } from "../archive/index.js";
import type { ArchivedTransfer, Movement, Page } from "../archive/shapes.js";
import { type Authorization, isLien, remainingOf, repayableOf } from "../authorization.js";
import type { Balance } from "../balance.js";
import type { Hex } from "../borsh.js";
import type { Client } from "../client.js";
import { Invalid, Unknown } from "../errors.js";
import type { Patience } from "../gateway.js";
import { parseId } from "../hash.js";
import type { Operation, SignedOperation } from "../operation.js";
import type { Denial } from "../settlement.js";
import type { Authority, Intent } from "../signing.js";
import { idOf } from "../transaction.js";
import type { OperationSigner } from "../wallet.js";
import { NOTHING, PROBE, probeOfOrders, serial } from "./serial.js";

const PAUSE_MS = 100;
const GLANCE_MS = 500;
const DEFAULT_PATIENCE_MS = 10_000;

export type Why =
  | Denial
  | "declined"
  | "expired"
  | "no-such-authorization"
  | "wrong-key"
  | "no-such-fare"
  | "exceeds-fare"
  | "key-reused"
  | "needs-upgrade"
  | "seen-before"
  | "never-prepared"
  | "abandoned"
  | "edited"
  | "tampered";

/** A job cannot go on. After this, as after `Unknown`, it is safe to run the same job again. */
export class Stopped extends Error {
  override readonly name = "Stopped";

  constructor(
    readonly reason: Why,
    detail: string,
  ) {
    super(detail);
  }
}

/** The authorization has changed since it was read. */
export const OVERTAKEN: Why[] = ["unexpected-total", "not-authorized"];

export const least = (a: bigint, b: bigint) => (a < b ? a : b);

/** A reading of an account that the client's token has seen. */
export interface Proven extends Balance {
  account: Address;
  time: bigint;
}

export interface Standing extends Authorization {
  isOpen: boolean;
  /** The most that one debit could take. */
  spendable: bigint;
}

/** Any key may learn what became of one that is closed, and repay a lien. */
export function requireKey({ id, key, card, isOpen }: Standing, { signer }: Pick<Authority, "signer">): void {
  if (isOpen && !isLien({ id, card }) && key !== signer.address)
    throw new Stopped("wrong-key", `the authorization ${id} is another key's`);
}

/** M10. */
export const hidden = (what: string): Unknown =>
  new Unknown("bad-answer", `the archive leaves out ${what} that the ledger remembers`);

const forgotten = (): Unknown =>
  new Unknown(
    "gap",
    "the ledger does not remember all the time in which this may have been paid. If the archive is your own, give `trustArchive`",
  );

export const isGap = (error: unknown): error is Unknown => error instanceof Unknown && error.reason === "gap";

/** A 401 is not: it may come from a spare gateway that has yet to get the token. */
export const lacksScope = (error: unknown): boolean => error instanceof Unknown && error.code === "forbidden";

export class Desk {
  constructor(
    readonly client: Client,
    readonly patience: Patience,
    readonly trustsArchive: boolean,
  ) {}

  /** M10: the nonce for that number of a series which did not begin before `since`. */
  numbered(number: number, since: bigint | null, tag?: Hex): Hex {
    return serial(number, this.trustsArchive ? null : since, tag);
  }

  /** For an answer that has no proof, and on which money moves. */
  get unproven(): Patience & { needsTrust: true } {
    return { ...this.patience, needsTrust: true };
  }

  /** Gives what pauses before another look at an obstacle, and throws that once the patience from now on is over. */
  waiter(): (obstacle: Error) => Promise<void> {
    const { patienceMs = DEFAULT_PATIENCE_MS, signal } = this.patience;
    const deadline = performance.now() + patienceMs;
    return async (obstacle) => {
      if (signal?.aborted || performance.now() + PAUSE_MS > deadline) throw obstacle;
      await new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
    };
  }

  /** It may be seconds old, unless something was submitted before it. */
  async read(account: Address): Promise<Proven> {
    const balance = await this.client.balance(account, this.patience);
    return { ...balance, account: parseAddress(account), time: balance.reading.at.header.time };
  }

  /**
   * Later readings of the account include all that is final now, whatever the clocks show. It sends a debit under an id that
   * nothing has, and the token takes the height at which that is denied. A credential must allow payments `to` that payee.
   */
  async barrier({ account, signer }: Omit<Authority, "authorization">, to: Address = account): Promise<void> {
    await this.submit({ account, signer, authorization: NOTHING }, { kind: "debit", to, amount: 1n }, OVERTAKEN);
  }

  /** M10: a shard of rules 5 would ignore an operation's number. It is a barrier too. */
  async heedsNumbers({ account, signer }: Authority, to: Address): Promise<boolean> {
    const probe = { kind: "debit", to, amount: 1n, nonce: serial(PROBE, null) } as const;
    const signed = await this.client.signOperation({ account, signer, authorization: NOTHING }, probe);
    return (await this.attempt(signed, ["repeated", "not-authorized"])) === "repeated";
  }

  /**
   * M10: a network that began before rules 6 knows nothing of that time, so only the user's own gateway is believed of it.
   * The first probe shows rules 7, under which the second tells whether `since` is after the switch.
   */
  async requireMemorySince(
    since: bigint,
    by: Omit<Authority, "authorization">,
    to: Address = by.account,
  ): Promise<void> {
    if (this.trustsArchive || this.client.hasTrustedGateway || this.client.genesis.version >= 6) return;
    for (const nonce of [probeOfOrders(), serial(PROBE, since)]) {
      const under = { account: by.account, signer: by.signer, authorization: NOTHING };
      const signed = await this.client.signOperation(under, { kind: "debit", to, amount: 1n, nonce });
      if ((await this.attempt(signed, ["repeated", "forgotten", "not-authorized"])) === "repeated") continue;
      throw new Unknown(
        "gap",
        "this may have been paid before the ledger checked that. If the gateway is your own, name it as `trustedGateway`",
      );
    }
  }

  /** Null if it succeeds. Otherwise, which of the `borne` ways it failed in. */
  async attempt(signed: SignedOperation, borne: Why[]): Promise<Why | null> {
    return this.send(signed, []).then(
      () => null,
      (error) => (error instanceof Stopped && borne.includes(error.reason) ? error.reason : Promise.reject(error)),
    );
  }

  /**
   * An open one's may be seconds old. A debit that expects an old total is denied, and that makes the next reading newer.
   * `payee` is for the barrier.
   */
  async standing(under: Authority, payee?: Address): Promise<Standing> {
    const [{ account }, id] = [under, parseId(under.authorization)];
    // Each of two readings may be older than the authorization: that before the barrier, and that before the archive's word.
    for (const isAfterBarrier of [false, true, true]) {
      const { authorizations, available, balance, time } = await this.read(account);
      const record = authorizations.find((it) => it.id === id);
      if (record && isLien(record))
        return { ...record, isOpen: true, spendable: repayableOf(record, balance, authorizations) };
      if (record) {
        const funds = time > record.until ? 0n : available;
        const remaining = remainingOf(record, time);
        return { ...record, isOpen: true, spendable: record.reserve ? remaining : least(remaining, funds) };
      }
      const found = await this.client.archive
        .authorization(account, id, this.unproven)
        .catch((error) => (isGap(error) && !isAfterBarrier ? null : Promise.reject(error)));
      if (found?.isOpen) continue;
      if (found) return { ...found, spendable: 0n };
      if (isAfterBarrier) throw new Stopped("no-such-authorization", `${account} has had no authorization ${id}`);
      await this.barrier(under, payee);
    }
    throw new Unknown("stale", `the archive says that ${id} is open, and no balance shows it`);
  }

  /** Returns its id, or null if it failed in one of the ways that are `borne`. */
  async submit(by: Authority | OperationSigner, intent: Intent, borne: Why[] = []): Promise<Hex | null> {
    return this.send(await this.client.signOperation(by, intent), borne);
  }

  async send(signed: SignedOperation, borne: Why[]): Promise<Hex | null> {
    const ended = await this.client.submit(signed, this.patience);
    if (ended.outcome === "paid" || ended.outcome === "done") return idOf(signed);
    if (ended.outcome === "invalid") throw new Invalid(ended.reason, ended.detail);
    if (ended.outcome === "unknown") throw new Unknown(ended.reason, ended.detail, ended.code);
    const why =
      ended.outcome === "denied" ? ended.denial : ended.outcome === "never-executed" ? "expired" : ended.outcome;
    if (borne.includes(why)) return null;
    if (why === "forgotten") throw forgotten();
    throw new Stopped(why, `the ${signed.operation.action.kind} ${idOf(signed)} changed nothing: ${why}`);
  }

  /** False if it was closed already, or is not overdue. */
  async close(hold: Authority): Promise<boolean> {
    return (
      (await this.submit(hold, { kind: "close", authorization: hold.authorization }, [
        "not-authorized",
        "not-overdue",
      ])) !== null
    );
  }

  /** The account's paid debits, and the authorizations that it has made, with this reference. Newest first. */
  operations({ account }: Proven, reference: string, since: bigint): Promise<Operation[]> {
    return this.#wholeList(since, (it) => this.client.archive.operations(account, reference, it));
  }

  /** The transfers and legs that the account has sent with this reference, whatever their outcomes. */
  sent({ account }: Proven, reference: string, since: bigint): Promise<ArchivedTransfer[]> {
    return this.#wholeList(since, (it) => this.client.archive.search(account, reference, { ...it, outgoing: true }));
  }

  /** False if the token lacks the scope. It asks briefly, since a refusal is otherwise tried again while any gateway is down. */
  mayList(account: Address, reference: string): Promise<boolean> {
    return this.client.archive
      .search(account, reference, { ...this.unproven, soFar: true, limit: 1, patienceMs: GLANCE_MS })
      .then(
        () => true,
        (error) => !lacksScope(error),
      );
  }

  /**
   * The same for what was sent to an account. It has all that the account's balance shows, unless its shard is silent for half of
   * the patience. A token that may not read that balance waits for its shard as far as `proven`. P39: no other is waited for.
   */
  async received(proven: Proven, account: Address, reference: string, since: bigint): Promise<ArchivedTransfer[]> {
    const half = { ...this.patience, patienceMs: (this.patience.patienceMs ?? DEFAULT_PATIENCE_MS) / 2 };
    const until = await this.client.balance(account, half).then(
      (it) => it.reading.at.header.time,
      (error) => {
        if (!(error instanceof Unknown)) throw error;
        return error.reason === "unauthorized" ? least(proven.time, BigInt(Date.now()) * 1000n) : 0n;
      },
    );
    const demand = ({ items, asOf }: Page<Movement>) => {
      if (asOf < until || items.some((it) => it.kind === "credit" && it.transfer === null && it.time >= since))
        throw new Unknown("behind", "the archive lacks a credit of the rider's, which may give this back");
    };
    const paging = { ...this.unproven, soFar: true, limit: 1000, wholeSince: since, demand };
    const latest = until > 0n ? (await this.client.archive.history(account, paging)).items : [];
    // Another archive may answer the search, so the page that was checked counts too.
    const credits = latest.flatMap((it) => (it.transfer?.reference === reference ? it.transfer : []));
    const search = (it: Paging) => this.client.archive.search(account, reference, { ...it, soFar: true });
    return [...credits, ...(await this.#wholeList(since, search))];
  }

  /** Every page of a list that goes back in time. It fails if the archive may lack an item from after `since`. */
  async #wholeList<T>(since: bigint, list: (paging: Paging) => Promise<Page<T>>): Promise<T[]> {
    const items: T[] = [];
    let cursor: string | null = null;
    do {
      const page = await list({ ...this.unproven, cursor, limit: 1000, wholeSince: since });
      items.push(...page.items);
      cursor = page.next;
    } while (cursor !== null);
    return items;
  }
}
