// The questions of docs/history.md. Their answers are the gateway's word: `Client.lookUp` proves whatever is in dispute.

import { type Address, parseAddress } from "../account.js";
import { bytesOf } from "../answer.js";
import { Authorization } from "../authorization.js";
import { decode, type Hex } from "../borsh.js";
import { parsing, Unknown } from "../errors.js";
import { asUnknown, type Gateway, type Patience } from "../gateway.js";
import { parseId } from "../hash.js";
import type { Hearsay } from "../hearsay.js";
import { parseExactly } from "../json.js";
import { Operation } from "../operation.js";
import {
  ArchivedTransfer,
  type CsvLine,
  EventPage,
  flag,
  Movement,
  type Page,
  pageOf,
  type Shape,
  StatementLine,
  Total,
  time,
} from "./shapes.js";

/** A gateway that is stopping answers a poll at once. */
const IDLE_PAUSE_MS = 100;

export interface Asking extends Patience {
  /** Without it, it is an error that the gateway could not hold an answer's ends against proven balances. */
  acceptUnchecked?: boolean;
}

export interface Steps extends Asking {
  /** The `next` of the page before; for the feed, that of the last movement that you have handled. */
  cursor?: string | null;
  /** Of a page: 100 unless given, and at most 1,000. For events, ten times those. */
  limit?: number;
}

export interface Paging extends Steps {
  /** Without a cursor, start at this time. */
  from?: Date;
  /** Pass over an archive that may lack items from after this time, and throw `gap` if all may. */
  wholeSince?: bigint;
  /** Without it, a page that reaches back to a gap in the archive is an error. */
  acceptGaps?: boolean;
}

/** Its patience is for the first line, and then for each piece. */
export interface Period extends Asking {
  /** Go on up to and with this day. */
  lastDay?: string;
  /** Such as `Europe/Oslo`. UTC unless given. */
  zone?: string;
  /** When the business day starts, such as `04:00`. */
  dayStarts?: string;
}

export interface ArchivedAuthorization extends Authorization {
  account: Address;
  /** Once it is closed, its `total` is final. */
  isOpen: boolean;
}

type Query = Record<string, string | number | boolean | null | undefined>;
/** It runs `attempt` with a read token that fits a header. */
type Persist = <T>(patience: Patience, attempt: (gateway: Gateway, readToken: string) => Promise<T>) => Promise<T>;

const operationIn: Shape<Operation> = (json) => decode(Operation, bytesOf(Object(json).bytes));
const authorizationIn: Shape<ArchivedAuthorization> = (json) => {
  const { bytes, account, open } = Object(json);
  return { ...decode(Authorization, bytesOf(bytes)), account: parseAddress(account), isOpen: flag(open) };
};

const JSONL = { format: "jsonl" };
const inJson =
  <T>(shape: Shape<T>) =>
  (text: string) =>
    shape(parsing("a line is not JSON", () => parseExactly(text)));

const brokenOff = () => new Unknown("unreachable", "the answer broke off before its last line. Ask again");

function notChecked(): Unknown {
  const why = "the gateway could not check its ends against proven balances, so it may lack movements";
  return new Unknown("behind", `${why}. Ask again, or set \`acceptUnchecked\``);
}

const under = (account: Address, rest: string) => `/v1/accounts/${parseAddress(account)}/${rest}`;

/** The gateway refuses one that is malformed. */
const timeOf = (cursor: string) => BigInt(/^\d+/.exec(cursor)?.[0] ?? 0);

function withQuery(path: string, query: Query): string {
  const given = Object.entries(query).filter(([, value]) => value !== undefined && value !== null);
  return given.length > 0
    ? `${path}?${new URLSearchParams(given.map(([name, value]) => [name, String(value)]))}`
    : path;
}

/**
 * Each answer includes all that the client's read token has seen, and is added to that. A call throws `Unknown` if no
 * archive can tell, and `RangeError` if the gateway refuses an argument.
 */
export class Archive {
  constructor(
    private readonly persist: Persist,
    private readonly hearsay: Hearsay,
    private readonly openedAt: bigint,
  ) {}

  /** Debits and credits, newest first. */
  async history(account: Address, paging: Paging = {}): Promise<Page<Movement>> {
    return this.#page(Movement, under(account, "history"), {}, paging);
  }

  /**
   * Each debit and credit once, oldest first, until `signal` aborts. Store each one's `cursor` as you handle it. It throws
   * `behind` if no gateway's archive is up to date, and `gap` if each may lack some of them. `acceptGaps` goes on without those.
   */
  async *feed(account: Address, paging: Paging = {}): AsyncGenerator<Movement> {
    for (let { cursor } = paging; !paging.signal?.aborted; ) {
      // The cursor of a feed that has given nothing yet has the time 0, which stands for the opening.
      const start = (cursor ? timeOf(cursor) : BigInt(paging.from?.getTime() ?? 0) * 1000n) || this.openedAt;
      const next = { limit: 1000, ...paging, cursor, ...(!paging.acceptGaps && { wholeSince: start }) };
      const asked = this.#page(Movement, under(account, "feed"), {}, next, true);
      const page = await asked.catch((error) => (paging.signal?.aborted ? null : Promise.reject(error)));
      if (page === null) return;
      yield* page.items;
      cursor = page.next ?? cursor;
      if (page.items.length === 0) await new Promise((resolve) => setTimeout(resolve, IDLE_PAUSE_MS));
    }
  }

  /**
   * Every account's transfers and operations once, in pages, until `signal` aborts. Store each page's `next` as you handle it;
   * the cursor `now` leaves out the past. It takes `history:all`, and throws as `feed` does.
   */
  async *events(steps: Steps & { acceptGaps?: boolean } = {}): AsyncGenerator<EventPage> {
    const current: Shape<EventPage> = (json) => {
      const page = EventPage(json);
      if (page.items.length > 0 || page.more || !page.behind) return page;
      throw new Unknown("behind", "the archive may lack newer events. Go on from the last cursor later");
    };
    for (let { cursor } = steps; !steps.signal?.aborted; ) {
      const query = { cursor, limit: steps.limit, accept_gaps: steps.acceptGaps };
      const asked = this.#get(current, withQuery("/v1/events", query), steps);
      const page = await asked.catch((error) => (steps.signal?.aborted ? null : Promise.reject(error)));
      if (page === null) return;
      if (page.items.length > 0) yield page;
      else if (!page.more) await new Promise((resolve) => setTimeout(resolve, IDLE_PAUSE_MS));
      cursor = page.next;
    }
  }

  /** What was sent to the account with a reference, or by it. Anyone can use any: look at the outcome and the amount. */
  async search(
    account: Address,
    reference: string,
    paging: Paging & { outgoing?: boolean } = {},
  ): Promise<Page<ArchivedTransfer>> {
    return this.#page(ArchivedTransfer, under(account, "transfers"), { reference, outgoing: paging.outgoing }, paging);
  }

  /** The account's paid debits, and the authorizations that it made, that bear a reference. Newest first. */
  async operations(account: Address, reference: string, paging: Paging = {}): Promise<Page<Operation>> {
    return this.#page(operationIn, under(account, "operations"), { reference }, paging);
  }

  /** The operations that have used or closed an authorization, last first. */
  async operationsUnder(account: Address, id: Hex, steps: Omit<Paging, "from"> = {}): Promise<Page<Operation>> {
    return this.#page(operationIn, under(account, `authorizations/${parseId(id)}/operations`), {}, steps);
  }

  /** Its last state, also if it is closed. Null if the account has had none with this id. */
  async authorization(account: Address, id: Hex, patience: Patience = {}): Promise<ArchivedAuthorization | null> {
    return nullIfAbsent(this.#get(authorizationIn, under(account, `authorizations/${parseId(id)}`), patience));
  }

  /** The holds that anyone may close. Go on until `next` is null, past empty pages too. It lacks any that were made in a gap. */
  async overdueHolds(steps: Steps = {}): Promise<Page<ArchivedAuthorization>> {
    return this.#page(authorizationIn, "/v1/holds/overdue", {}, { ...steps, acceptGaps: true });
  }

  /** The lines of a day, `YYYY-MM-DD`, as they arrive. It is whole and checked once the loop ends without an error. */
  statement(account: Address, day: string, period: Period = {}): AsyncGenerator<StatementLine> {
    return this.#lines(inJson(StatementLine), account, `statements/${encodeURIComponent(day)}`, JSONL, period);
  }

  /** The same, with each line's `text` as the gateway writes it for a spreadsheet. The first is the heading. */
  statementCsv(account: Address, day: string, period: Period = {}): AsyncGenerator<CsvLine> {
    const line = (text: string) => ({ kind: text.split(",", 2)[1] ?? "", text });
    return this.#lines(line, account, `statements/${encodeURIComponent(day)}`, {}, period);
  }

  /** By day; and by reference, for those that start with `prefix`, up to the next `delimiter`. */
  async totals(
    account: Address,
    day: string,
    period: Period & { prefix?: string; delimiter?: string } = {},
  ): Promise<Total[]> {
    const [{ prefix, delimiter }, rest] = [period, `totals/${encodeURIComponent(day)}`];
    const totals: Total[] = [];
    const lines = this.#lines(inJson(Total), account, rest, { ...JSONL, prefix, delimiter }, period);
    for await (const total of lines) totals.push(total);
    // Each day ends as the whole does, but the day after a closed one has begun.
    const last = totals.at(-1);
    if (last?.kind === "closing" && last.day < (period.lastDay ?? day)) throw brokenOff();
    return totals;
  }

  #page<T>(item: Shape<T>, path: string, query: Query, paging: Paging, isFeed = false): Promise<Page<T>> {
    const { cursor, limit, from, acceptGaps, acceptUnchecked } = paging;
    // What this throws fails only one attempt, so the next gateway is asked.
    const usable: Shape<Page<T>> = (json) => {
      const page = pageOf(item)(json);
      const reach = page.next === null ? this.openedAt : timeOf(page.next);
      const since = paging.wholeSince ?? (acceptGaps ? null : reach);
      if (since !== null && page.wholeSince !== null && page.wholeSince > since) {
        const end = new Date(Math.ceil(Number(page.wholeSince) / 1000)).toISOString();
        const advice = isFeed || paging.wholeSince === undefined ? ". Ask another archive, or set `acceptGaps`" : "";
        throw new Unknown("gap", `a gap or a recovery hides the time before ${end}${advice}`);
      }
      // A feed does not hold up news for that check, and has no end that could pass for the account's.
      if (page.unchecked && !acceptUnchecked && !isFeed) throw notChecked();
      if (isFeed && page.behind && page.items.length === 0) {
        throw new Unknown("behind", "the archive may lack newer movements. Go on from the last cursor later");
      }
      return page;
    };
    return this.#get(usable, withQuery(path, { ...query, cursor, limit, from: from?.toISOString() }), paging);
  }

  #get<T>(shape: Shape<T>, path: string, patience: Patience): Promise<T> {
    return this.persist(patience, async (gateway, readToken) => {
      const json = (await gateway.ask(path, { readToken })).archived();
      const value = shape(json);
      this.hearsay.hear(gateway.url, readToken, String(Object(json).read_token));
      return value;
    });
  }

  async *#lines<T extends { kind: string }>(
    parse: (text: string) => T,
    account: Address,
    rest: string,
    query: Query,
    period: Period,
  ) {
    const { lastDay, zone, dayStarts } = period;
    const path = withQuery(under(account, rest), {
      ...query,
      last_day: lastDay,
      zone,
      day_starts: dayStarts,
    });
    const { header, lines, url, sent } = await this.persist(period, async (gateway, readToken) => {
      const download = await gateway.download(path, { readToken });
      return { ...download, url: gateway.url, sent: readToken };
    });
    let isWhole = false;
    const unchecked = header("unchecked") !== "false";
    try {
      this.hearsay.hear(url, sent, header("read-token") ?? "");
      const since = header("whole-since");
      const caveats = { unchecked, ...(since && { wholeSince: time(since) }) };
      for await (const text of lines) {
        const line = parse(text);
        isWhole = line.kind === "closing" || line.kind === "so far";
        yield isWhole ? { ...line, ...caveats } : line;
      }
    } catch (error) {
      throw asUnknown(error);
    }
    if (!isWhole) throw brokenOff();
    if (unchecked && !period.acceptUnchecked) throw notChecked();
  }
}

export function nullIfAbsent<T>(asked: Promise<T>): Promise<T | null> {
  return asked.catch((error) =>
    error instanceof Unknown && error.reason === "not-in-archive" ? null : Promise.reject(error),
  );
}
