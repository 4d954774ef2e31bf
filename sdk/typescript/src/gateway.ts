// The way to the gateways, and what to do when one lets us down. Nothing that comes back is believed here.

import { base64 } from "@scure/base";
import { Absent, Answer } from "./answer.js";
import type { Hex } from "./borsh.js";
import { ensure, Invalid, type Reason, Unknown } from "./errors.js";
import { Declined, Spares } from "./spares.js";
import {
  describe,
  type Exchange,
  overFetch,
  overKeptConnections,
  overNode,
  type Reply,
  redialling,
  retryAfterMs,
  type Transport,
} from "./transport.js";

/** How long one gateway may take over a request, before another has its turn. */
const TURN_MS = 2_000;
/** The most that a gateway takes as `wait_ms`. */
const LONGEST_WAIT_MS = 30_000;
/** For its answer to reach us, beyond that. */
const SLACK_MS = 1_000;
const FIRST_PAUSE_MS = 50;
const LONGEST_PAUSE_MS = 1_000;
/** A page of 10,000 events runs on to the end of a block of 8,192 more, and an event of eight legs takes under 5 KB. */
const MOST_ANSWER_BYTES = 128 << 20;
/** An answer that arrives more slowly does not earn its gateway more time. */
const LEAST_BYTES_PER_MS = 4;
/** Decoding takes the caller's thread. A receipt is a few kilobytes, and a reading a few more. */
const MOST_PROOF_BYTES = 128 << 10;
/** A directory of 2,000 shards, or a warrant after 1,600 changes of governance's keys. */
const MOST_LISTING_BYTES = 2 << 20;
const LISTINGS =
  /^\/v1\/(genesis|directory|shards\/\w+\/committees|holds|events|accounts\/\w+\/(history|feed|transfers|operations|authorizations))\b/;
/** Once one gateway has answered a question that all were asked, the others have this long. */
const STRAGGLERS_MS = 250;

/** Asking again would change nothing. */
const LASTING_REASONS: Reason[] = ["unauthorized", "not-in-archive", "gap", "no-archive"];
const isLasting = ({ reason }: Unknown) => LASTING_REASONS.includes(reason);

/** Only after this may a caller go on without what it has asked for. One gateway's refusal says nothing of the others. */
export class RefusedByAll extends Unknown {
  constructor(
    { reason, message, code }: Unknown,
    readonly refusals: Unknown[],
  ) {
    super(reason, message, code);
  }
}

/** `no-archive` is said only if each of the `count` gateways has said it. */
function verdictAmong(latest: Unknown[], count: number): Unknown | undefined {
  const [heard, others] = [latest.flat(), latest.filter((it) => it.reason !== "no-archive")];
  const worst = others.find((it) => it.reason === "unauthorized") ?? others.find(isLasting) ?? others.at(-1);
  if (heard.length === count && heard.every(isLasting)) return new RefusedByAll(worst ?? (heard[0] as Unknown), heard);
  return worst ?? new Unknown("timed-out", "there was no time to ask every gateway");
}

export interface GatewayOptions {
  /** One URL, or several of the same network. When one fails, stalls or lies, the next is tried. */
  gateways: string | string[];
  /**
   * The URL of a gateway of your own. It is asked in turn with the others. An `Office` takes the word of no other gateway
   * where the ledger cannot check it: on a closed authorization's total, and on what was paid before rules 8.
   */
  trustedGateway?: string;
  /** From `ridgeline token add`, or `ridgeline credential issue`. A function, such as `asRider` gives, is called for each request but the genesis's. */
  bearer?: string | ((network: Hex) => string);
  /** Unless it is given, a batch in Node.js goes by `node:https` and its global agent, which is quicker. */
  fetch?: typeof fetch;
  /**
   * Keeps a connection to each gateway, and sends a fare to the next one as well if the first is silent. A `Gate` does so
   * unless this is false. Other clients do not, since it costs each gateway a connection and a request a minute
   * (journal/decisions/a-quick-gate.md). Turn it on where a person waits for each payment, and `close` the client in the end.
   */
  staysConnected?: boolean;
}

export interface Patience {
  /** How long to go on trying: 10 s unless given. */
  patienceMs?: number;
  /** Ends the trying sooner. It does not call a transfer back. */
  signal?: AbortSignal;
}

/** What may fail at every gateway, while all else works: a shard's fares, or those that are past their grace. */
type Topic = number | "forgotten";
export type Errand = Patience & { isBatch?: boolean; needsTrust?: boolean; topic?: Topic };

type Settings = Omit<GatewayOptions, "bearer"> & { bearer(): string | undefined; transport: Transport };

export function sleep(ms: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", wake);
      resolve();
    };
    const timer = setTimeout(wake, Math.min(ms, 2 ** 31 - 1));
    signal?.addEventListener("abort", wake);
  });
}

/** At random, so that a thousand gates do not come back to a busy shard at once. */
const pauseAfter = (rounds: number) =>
  Math.min(FIRST_PAUSE_MS * (2 ** rounds - 1), LONGEST_PAUSE_MS) * (0.5 + Math.random() / 2);

const canonical = (url: string) => new URL(url).href.replace(/\/$/, "");

/** What a gateway sent may be forged, and the truth still be anything. */
export function asUnknown(error: unknown): unknown {
  return error instanceof Invalid ? new Unknown("bad-answer", `a bad answer: ${error.message}`) : error;
}

/** A gateway has kept the connection, and said nothing. Asking it again would take all of a rider's patience. */
export class Hung extends Unknown {}

export class Gateways {
  readonly #urls: string[];
  readonly #options: Settings;
  readonly #forBatches: Settings;
  /** The trusted one alone, if there are others. */
  readonly #trusted: Gateways | undefined;
  /** The one that a call begins with. */
  #turn = 0;
  /** By topic: the one to begin with, since the last call failed. That may be no fault of its gateway's. */
  readonly #detours = new Map<Topic, number>();
  /** Those that hung at their last attempt, each with whether it is being checked on. */
  readonly #hung = new Map<number, boolean>();
  readonly #spares: Spares | undefined;

  constructor(options: GatewayOptions, network?: Hex) {
    this.#urls = [...new Set([options.gateways, options.trustedGateway ?? []].flat().map(canonical))];
    if (this.#urls.length === 0) throw new TypeError("give the URL of at least one gateway");
    const bearer = () => (typeof options.bearer === "function" ? network && options.bearer(network) : options.bearer);
    const kept = options.staysConnected && !options.fetch ? overKeptConnections() : undefined;
    this.#options = { ...options, bearer, transport: redialling(kept ?? overFetch(options.fetch)) };
    this.#spares = options.staysConnected ? new Spares(this.#urls.length) : undefined;
    this.#forBatches =
      overNode && !options.fetch ? { ...this.#options, transport: redialling(overNode) } : this.#options;
    const own = this.#urls.length > 1 && options.trustedGateway;
    this.#trusted = own ? new Gateways({ ...options, gateways: own }, network) : undefined;
  }

  /** Runs `attempt` with one gateway after another, until it succeeds. Throws `Unknown` when patience is over. */
  async persist<T>(
    { patienceMs = 10_000, signal, isBatch, needsTrust, topic }: Errand,
    attempt: (gateway: Gateway) => Promise<T>,
  ): Promise<T> {
    if (needsTrust && this.#trusted) {
      const errand = { patienceMs, ...(signal && { signal }) };
      return this.#trusted.persist(errand, attempt).catch(async (error) => {
        if (!(error instanceof RefusedByAll && ["no-archive", "unauthorized"].includes(error.reason))) throw error;
        // The others' answer would not be believed, but it shows that there is one to be had.
        const ofAll = await this.persist(errand, attempt).catch((it: unknown) => it);
        throw ofAll instanceof RefusedByAll ? ofAll : new Unknown(error.reason, error.message, error.code);
      });
    }
    const deadline = performance.now() + patienceMs;
    if (this.#spares && typeof topic === "number" && !isBatch)
      return this.#race(this.#spares, deadline, signal, attempt);
    const options = isBatch ? this.#forBatches : this.#options;
    const detour = topic === undefined ? undefined : this.#detours.get(topic);
    const [first, count] = [detour ?? this.#spares?.inTurn[0] ?? this.#turn, this.#urls.length];
    const latest: Unknown[] = [];
    /** For each gateway, the end of the rest that it has asked for. */
    const resting = this.#urls.map(() => 0);
    for (let tries = 1; ; tries++) {
      const turn = (first + tries - 1) % count;
      if ((resting[turn] as number) > Math.max(performance.now(), Math.min(...resting))) continue;
      const gateway = new Gateway(this.#urls[turn] as string, options, deadline, signal);
      try {
        const result = await attempt(gateway);
        if (topic !== undefined) this.#detours.delete(topic);
        if (tries > 1 || detour !== undefined) {
          this.#turn = turn;
          this.#hung.delete(turn);
        }
        return result;
      } catch (error) {
        const unknown = asUnknown(error);
        if (!(unknown instanceof Unknown)) throw error;
        latest[turn] = unknown;
        resting[turn] = gateway.restsUntil;
        if (!(unknown instanceof Hung)) this.#hung.delete(turn);
        else if (!signal?.aborted && !this.#hung.has(turn)) this.#hung.set(turn, false);

        const [rounds, lasting] = [Math.floor(tries / count), latest.filter(isLasting)];
        const absent = latest.find((it) => it instanceof Absent);
        const pause = Math.max(pauseAfter(rounds), Math.min(...resting) - performance.now());
        const isAnswered = lasting.length === count || (rounds > 0 && absent !== undefined);
        if (isAnswered || signal?.aborted || performance.now() + pause >= deadline) {
          const next = this.#nextAfter(turn) ?? first;
          if (topic !== undefined) this.#detours.set(topic, next);
          if (this.#turn === first && (topic === undefined || this.#hung.has(first))) this.#turn = next;
          throw absent ?? (lasting.length > 0 ? verdictAmong(latest, count) : unknown);
        }
        await sleep(pause, signal);
      }
    }
  }

  #race<T>(spares: Spares, deadline: number, signal: AbortSignal | undefined, attempt: (it: Gateway) => Promise<T>) {
    return spares.race(async (turn) => {
      const { nth, failed, isOver } = turn;
      for (let tries = 1; ; tries++) {
        const gateway = this.#watched(nth, deadline, signal);
        gateway.hedgedAfterMs = turn.hedgedAfterMs;
        try {
          return await attempt(gateway);
        } catch (error) {
          const [unknown, restMs] = [asUnknown(error), gateway.restsUntil - performance.now()];
          if (!(unknown instanceof Unknown)) throw error;
          if (gateway.hedgedAfterMs !== undefined && gateway.hedgeAfterMs) throw new Declined(gateway.hedgeAfterMs);
          // That is how a gateway says that the fare's shard is overloaded.
          failed(unknown.code === "busy" && restMs > 0);
          const pause = Math.max(pauseAfter(tries), restMs);
          if (isOver() || isLasting(unknown) || performance.now() + pause >= deadline) throw unknown;
          await sleep(pause, signal);
          if (isOver() || signal?.aborted) throw unknown;
        }
      }
    }, deadline);
  }

  /** If it stays connected, it runs `errand` with each gateway once a minute, until the function that it returns is called. */
  keepWarm(errand: (gateway: Gateway) => Promise<unknown>): (() => void) | undefined {
    return this.#spares?.keepWarm((nth) => errand(this.#watched(nth, performance.now() + TURN_MS)));
  }

  #watched(nth: number, deadline: number, signal?: AbortSignal): Gateway {
    const hearStalled = (percent: number) => this.#spares?.setStalled(nth, percent);
    return new Gateway(this.#urls[nth] as string, this.#options, deadline, signal, hearStalled);
  }

  /** It passes over one that has hung, until that answers a question for which nobody waits. */
  #nextAfter(last: number): number | undefined {
    for (let step = 1; step < this.#urls.length; step++) {
      const next = (last + step) % this.#urls.length;
      if (!this.#hung.has(next) || this.#hung.size === this.#urls.length) return next;
      if (this.#hung.get(next)) continue;
      this.#hung.set(next, true);
      new Gateway(this.#urls[next] as string, this.#options, performance.now()).ask("/v1/genesis").then(
        () => this.#hung.delete(next),
        () => this.#hung.set(next, false),
      );
    }
  }

  /** Runs `attempt` with every gateway at once, so that none can hide what another knows. Fails only if all do. */
  async askAll({ patienceMs = 10_000, signal }: Patience, attempt: (gateway: Gateway) => Promise<unknown>) {
    const deadline = performance.now() + patienceMs;
    const attempts = this.#urls.map((url) => attempt(new Gateway(url, this.#options, deadline, signal)));
    await Promise.any(attempts).catch(({ errors }: AggregateError) => Promise.reject(errors[this.#turn]));
    let timer: ReturnType<typeof setTimeout> | undefined;
    await Promise.race([
      Promise.allSettled(attempts),
      new Promise((resolve) => {
        timer = setTimeout(resolve, STRAGGLERS_MS);
      }),
    ]);
    clearTimeout(timer);
  }
}

interface Details {
  body?: Uint8Array;
  readToken?: string;
  /** Of the transfer that is looked up. Its receipt is only for those who have it. */
  signature?: string;
  /** The transfer or operation that is to be proven paid. Nothing else shows who paid. */
  signedBytes?: Uint8Array;
  /** The hash of the directory that need not be sent. */
  knownDirectory?: Hex | undefined;
  turnMs?: number;
}

/** One gateway, for the length of one attempt. */
export class Gateway {
  /** By `performance.now()`: when its last answer's `Retry-After` is over. */
  restsUntil = 0;
  /** If this attempt is a hedge: how long its fare has waited. */
  hedgedAfterMs: number | undefined;
  /** If its last answer has declined that hedge: after what wait it would take it. */
  hedgeAfterMs = 0;

  constructor(
    readonly url: string,
    private readonly options: Settings,
    private readonly deadline: number,
    private readonly signal?: AbortSignal,
    private readonly hearStalled?: (percent: number) => void,
  ) {}

  /** What is left of the attempt's. */
  get patience(): Patience {
    return { patienceMs: this.deadline - performance.now(), ...(this.signal && { signal: this.signal }) };
  }

  /** A GET, or a POST of `body`. */
  async ask(path: string, details: Details = {}): Promise<Answer> {
    // A gateway that hands out committee after committee, ever so slowly, must not hold us past the deadline either.
    const waitMs = Math.min(details.turnMs ?? TURN_MS, this.deadline - performance.now());
    const exchange = this.#send(path, waitMs, details);
    return this.#within(waitMs + SLACK_MS, exchange, async (arrived) => answerTo(path, await exchange.reply, arrived));
  }

  /** A GET of any number of lines. All that is left of the patience goes to the first, and as much to each later piece. */
  async download(path: string, details: Details): Promise<{ header: Reply["header"]; lines: AsyncIterable<string> }> {
    const waitMs = this.deadline - performance.now();
    const exchange = this.#send(path, Math.min(waitMs, LONGEST_WAIT_MS), details);
    const within = <T>(step: () => Promise<T>) => this.#within(waitMs + SLACK_MS, exchange, step);
    const reply = await within(() => exchange.reply);
    if (reply.status !== 200) (await within(() => answerTo(path, reply))).archived();
    const { header, next } = reply;
    async function* lines() {
      try {
        let rest = "";
        for (let piece = await within(next); piece !== undefined; piece = await within(next)) {
          const whole = (rest + piece).split("\n");
          rest = whole.pop() ?? "";
          ensure(rest.length <= MOST_PROOF_BYTES, "TooLong", "a line is longer than any true one");
          yield* whole;
        }
        if (rest !== "") throw new Unknown("unreachable", "the answer broke off within a line. Ask again");
      } finally {
        exchange.cancel();
      }
    }
    return { header, lines: lines() };
  }

  #send(path: string, waitMs: number, { body, readToken, signature, signedBytes, knownDirectory }: Details): Exchange {
    if (this.signal?.aborted) throw new Unknown("unreachable", "the caller has given up");
    const bearer = this.options.bearer();
    const headers = {
      ...(bearer && { authorization: `Bearer ${bearer.trim()}` }),
      "read-token": readToken ?? "none",
      ...(signature && { "transfer-signature": signature }),
      ...(signedBytes && { "signed-bytes": base64.encode(signedBytes) }),
      ...(knownDirectory && { "known-directory": knownDirectory }),
      ...(body && { "content-type": "application/json" }),
      ...(body && this.options.staysConnected && { prefer: "return=minimal" }),
      ...(body && this.hedgedAfterMs !== undefined && { "hedged-after": `${Math.round(this.hedgedAfterMs)}` }),
    };
    const url = `${this.url}${path}${path.includes("?") ? "&" : "?"}wait_ms=${Math.max(0, Math.ceil(waitMs))}`;
    const post = body && { method: "POST", body: JSON.stringify({ bytes: base64.encode(body) }) };
    const { reply, cancel } = this.options.transport(url, { headers, ...post });
    const heed = (it: Reply) => {
      this.restsUntil = performance.now() + retryAfterMs(it);
      const number = (name: string) => Number(/^\d+$/.exec(it.header(name) ?? "") ?? 0);
      this.hedgeAfterMs = number("hedge-after");
      this.hearStalled?.(Math.min(number("stalled"), 100));
      return it;
    };
    return { reply: reply.then(heed), cancel };
  }

  /** Ends at its limit whatever the transport does. Bytes that have `arrived` put the limit off, up to the end of the patience. */
  async #within<T>(
    limitMs: number,
    exchange: Exchange,
    step: (arrived: (bytes: number) => void) => Promise<T>,
  ): Promise<T> {
    let [limit, isLate, abort] = [performance.now() + limitMs, false, () => {}];
    let timer: ReturnType<typeof setTimeout> | undefined;
    const late = new Promise<never>((_, fail) => {
      abort = () => {
        isLate = true;
        fail();
      };
    });
    const watch = (until: number) => {
      const leftMs = Math.min(Math.max(0, until - performance.now()), 2 ** 31 - 1);
      timer = setTimeout(() => (limit > until ? watch(limit) : abort()), leftMs);
    };
    const arrived = (bytes: number) => {
      const latest = Math.min(performance.now() + TURN_MS, this.deadline) + SLACK_MS;
      limit = Math.max(limit, Math.min(limit + bytes / LEAST_BYTES_PER_MS, latest));
    };
    watch(limit);
    this.signal?.addEventListener("abort", abort);
    try {
      this.signal?.throwIfAborted();
      return await Promise.race([step(arrived), late]);
    } catch (error) {
      exchange.cancel();
      if (isLate) throw new Hung("timed-out", `${this.url} did not answer in time`);
      throw new Unknown("unreachable", `no answer from ${this.url}: ${describe(error)}`);
    } finally {
      clearTimeout(timer);
      this.signal?.removeEventListener("abort", abort);
    }
  }
}

async function answerTo(path: string, { status, next }: Reply, arrived?: (bytes: number) => void): Promise<Answer> {
  const [mostBytes, mostJson] = LISTINGS.test(path)
    ? [MOST_LISTING_BYTES, MOST_ANSWER_BYTES]
    : [MOST_PROOF_BYTES, 8 * MOST_PROOF_BYTES];
  let text = "";
  for (let piece = await next(); piece !== undefined; piece = await next()) {
    text += piece;
    arrived?.(piece.length);
    if (text.length > mostJson) throw new RangeError("its answer is too long");
  }
  try {
    return new Answer(status, JSON.parse(text), mostBytes);
  } catch {
    return new Answer(status, undefined, mostBytes);
  }
}
