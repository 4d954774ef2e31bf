// The steps that a back office's jobs share. None keeps a journal: the ledger knows each payment by its idempotency key (I1),
// or by the `total` that it expects of an authorization (P11).

import { type Address, parseAddress } from "../account.js";
import type { Paging } from "../archive/index.js";
import type { Page } from "../archive/shapes.js";
import { type Authorization, controlOf, isLien, remainingOf, repayableOf } from "../authorization.js";
import type { Balance } from "../balance.js";
import type { Hex } from "../borsh.js";
import type { Client } from "../client.js";
import { Invalid, Unknown } from "../errors.js";
import type { Patience } from "../gateway.js";
import { parseId } from "../hash.js";
import { accountOf, idOf, type SignedOperation } from "../operation.js";
import { type AnyReceipt, settlementOf } from "../receipt.js";
import { type Denial, type Denied, verdictOf } from "../settlement.js";
import { type Authority, holderOf, type Intent, type Signatory } from "../signing.js";

const PAUSE_MS = 100;
export const DEFAULT_PATIENCE_MS = 10_000;

export type Why =
  | Denial
  | "declined"
  | "expired"
  | "no-such-authorization"
  | "wrong-key"
  | "no-such-fare"
  | "needs-upgrade"
  | "seen-before"
  | "never-prepared"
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
  /** C3: it was made for the account's address, under which an earlier key of the account could sign. */
  hasChangedHands?: boolean;
  isOpen: boolean;
  /** The most that one debit could take. */
  spendable: bigint;
}

/** What the ledger has made of an operation. `failure` is null if it succeeded. */
export interface Ruling extends Omit<Denied, "denial"> {
  id: Hex;
  failure: Why | null;
}

/** Any key may learn what became of one that is closed, and repay a lien. */
export function requireKey({ id, key, card, isOpen }: Standing, { signer }: Pick<Authority, "signer">): void {
  if (isOpen && !isLien({ id, card }) && key !== signer.address)
    throw new Stopped("wrong-key", `the authorization ${id} is another key's`);
}

export const hidden = (what: string): Unknown =>
  new Unknown("bad-answer", `the archive leaves out ${what} that the ledger remembers`);

export const isGap = (error: unknown): error is Unknown => error instanceof Unknown && error.reason === "gap";

export class Desk {
  constructor(
    readonly client: Client,
    readonly patience: Patience,
  ) {}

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
    const owner = parseAddress(account);
    // C3: what is granted to the account's own key follows that key.
    const { key } = controlOf(owner, balance.authorizations);
    const follow = (it: Authorization) =>
      it.key === owner && key !== owner ? { ...it, key, hasChangedHands: true } : it;
    const authorizations = balance.authorizations.map(follow);
    return { ...balance, authorizations, account: owner, time: balance.reading.at.header.time };
  }

  /** One with all that was final when this call began. An operation that can only be denied gets it a younger block. */
  async readAnew(by: Signatory): Promise<Proven> {
    const { account, signer } = holderOf(by);
    await this.submit({ account, signer }, { kind: "close", authorization: "00".repeat(32) }, ["not-authorized"]);
    return this.read(account);
  }

  /** Null unless a proven reading shows it open. It is as old as that. */
  async open({ account, authorization }: Omit<Authority, "signer">): Promise<Standing | null> {
    const [id, { authorizations, available, balance, time }] = [parseId(authorization), await this.read(account)];
    const record = authorizations.find((it) => it.id === id);
    if (!record) return null;
    if (isLien(record)) return { ...record, isOpen: true, spendable: repayableOf(record, balance, authorizations) };
    const [remaining, funds] = [remainingOf(record, time), time > record.until ? 0n : available];
    return { ...record, isOpen: true, spendable: record.reserve ? remaining : least(remaining, funds) };
  }

  /** Open or closed. A closed one's total is the archive's word. */
  async standing(under: Omit<Authority, "signer">): Promise<Standing> {
    const { account, authorization: id } = under;
    const open = await this.open(under);
    if (open) return open;
    const found = await this.client.archive.authorization(account, id, this.unproven);
    if (!found) throw new Stopped("no-such-authorization", `${account} has had no authorization ${id}`);
    // The first reading was older than the archive's word.
    const standing = found.isOpen ? await this.open(under) : { ...found, spendable: 0n };
    if (standing) return standing;
    throw new Unknown("stale", `the archive says that ${id} is open, and no balance shows it`);
  }

  /** It throws if the operation fails in a way that is not `borne`. */
  async submit(by: Signatory, intent: Intent, borne: Why[] = []): Promise<Ruling> {
    return this.send(await this.client.signOperation(by, intent), borne);
  }

  async send(signed: SignedOperation, borne: Why[]): Promise<Ruling> {
    const ended = await this.client.submit(signed, this.patience);
    if (ended.outcome === "invalid") throw new Invalid(ended.reason, ended.detail);
    if (ended.outcome === "unknown" && ended.code === "needs-upgrade")
      throw new Stopped("needs-upgrade", "this job needs rules 8. Ask the operator to run `ridgeline admin upgrade`");
    if (ended.outcome === "unknown") throw new Unknown(ended.reason, ended.detail, ended.code);
    const id = idOf(signed);
    if (ended.outcome === "paid" || ended.outcome === "done") return { id, failure: null };
    const { kind, ...why } =
      "receipt" in ended ? verdictOf(settlementOf(ended.receipt)) : ({ kind: "expired" } as const);
    const failure = "denial" in why ? why.denial : kind === "declined" ? "declined" : "expired";
    if (borne.includes(failure)) return { ...why, id, failure };
    throw new Stopped(failure, `the ${signed.operation.action.kind} ${id} changed nothing: ${failure}`);
  }

  /** False if it was closed already, or is not overdue. */
  async close(hold: Authority): Promise<boolean> {
    const close = { kind: "close", authorization: hold.authorization } as const;
    return (await this.submit(hold, close, ["not-authorized", "not-overdue"])).failure === null;
  }

  /** The receipt of something that the archive has listed as a success, of that account if one is named. */
  async prove(id: Hex, account?: Address): Promise<AnyReceipt> {
    const receipt = await this.client.lookUp(id, this.patience);
    const isSuccess = receipt && ["paid", "done"].includes(settlementOf(receipt).outcome.kind);
    if (isSuccess && (account ?? accountOf(receipt)) === accountOf(receipt)) return receipt;
    throw new Unknown("bad-answer", `the archive lists ${id}, and cannot prove it`);
  }

  /** I6: where the ledger cannot contradict an archive on the time before rules 8, only the user's own is believed. */
  requireOwnGateway(): void {
    if (this.client.hasTrustedGateway) return;
    const why = "this may have been paid before rules 8, and the ledger does not remember";
    throw new Unknown("gap", `${why}. If the gateway is your own, name it as \`trustedGateway\``);
  }

  /** Every page of a list that goes back in time. It fails if the archive may lack an item from after `since`. */
  async wholeList<T>(since: bigint, list: (paging: Paging) => Promise<Page<T>>): Promise<T[]> {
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
