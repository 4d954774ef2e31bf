// The steps that a back office's jobs share. None keeps a journal: each reads an authorization's `total`, and debits with
// that as `expected` (P11).

import type { Paging } from "../archive/index.js";
import type { Page } from "../archive/shapes.js";
import { type Authorization, remainingOf } from "../authorization.js";
import type { Hex } from "../borsh.js";
import type { Client } from "../client.js";
import { Invalid, Unknown } from "../errors.js";
import type { Patience } from "../gateway.js";
import { parseId } from "../hash.js";
import type { Denial } from "../settlement.js";
import type { Authority, Intent } from "../signing.js";
import { idOf } from "../transaction.js";
import type { OperationSigner } from "../wallet.js";

type Why =
  | Denial
  | "declined"
  | "expired"
  | "no-such-authorization"
  | "wrong-key"
  | "no-such-fare"
  | "exceeds-fare"
  | "key-reused"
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

interface Standing extends Authorization {
  isOpen: boolean;
  /** The most that one debit could take. */
  spendable: bigint;
}

export class Desk {
  constructor(
    readonly client: Client,
    readonly patience: Patience,
  ) {}

  /** It may be seconds old. A debit that expects an old total is denied, and its receipt makes the next reading newer. */
  async standing({ account, authorization, signer }: Authority): Promise<Standing> {
    const id = parseId(authorization);
    const own = (standing: Standing) => {
      if (standing.key !== signer.address) throw new Stopped("wrong-key", `the authorization ${id} is another key's`);
      return standing;
    };
    // The first reading may be older than the authorization, and the second is not.
    for (let readings = 0; readings < 2; readings++) {
      const { authorizations, available, reading } = await this.client.balance(account, this.patience);
      const [record, { time }] = [authorizations.find((it) => it.id === id), reading.at.header];
      if (record) {
        const funds = time > record.until ? 0n : available;
        const remaining = remainingOf(record, time);
        return own({ ...record, isOpen: true, spendable: record.reserve ? remaining : least(remaining, funds) });
      }
      const found = await this.client.archive.authorization(account, id, this.patience);
      if (found === null) throw new Stopped("no-such-authorization", `${account} has had no authorization ${id}`);
      if (!found.isOpen) return own({ ...found, spendable: 0n });
    }
    throw new Unknown("stale", `the archive says that ${id} is open, and no balance shows it`);
  }

  /** Returns its id, or null if it failed in one of the ways that are `borne`. */
  async submit(by: Authority | OperationSigner, intent: Intent, borne: Why[] = []): Promise<Hex | null> {
    const signed = await this.client.signOperation(by, intent);
    const ended = await this.client.submit(signed, this.patience);
    if (ended.outcome === "paid" || ended.outcome === "done") return idOf(signed);
    if (ended.outcome === "invalid") throw new Invalid(ended.reason, ended.detail);
    if (ended.outcome === "unknown") throw new Unknown(ended.reason, ended.detail);
    const why = ended.outcome === "denied" ? ended.denial : ended.outcome === "declined" ? "declined" : "expired";
    if (borne.includes(why)) return null;
    throw new Stopped(why, `the ${intent.kind} ${idOf(signed)} changed nothing: ${why}`);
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

  /** Every page of a list that goes back in time. It fails if the archive may lack an item from after `since`. */
  async wholeList<T>(since: bigint, list: (paging: Paging) => Promise<Page<T>>): Promise<T[]> {
    const items: T[] = [];
    let cursor: string | null = null;
    do {
      const page = await list({ ...this.patience, cursor, limit: 1000 });
      if (page.wholeSince !== null && page.wholeSince > since) {
        throw new Unknown("gap", "the archive lacks blocks, so it cannot tell whether this was paid already");
      }
      items.push(...page.items);
      cursor = page.next;
    } while (cursor !== null);
    return items;
  }
}
