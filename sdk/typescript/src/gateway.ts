// The way to the gateways, and what to do when one lets us down. Nothing that comes back is believed here.

import { base64 } from "@scure/base";
import { ensure, Invalid, parsing, type Reason, Unknown } from "./errors.js";

/** How long one gateway may take over a request, before another has its turn. */
const TURN_MS = 2_000;
/** For its answer to reach us, beyond that. */
const SLACK_MS = 1_000;
const FIRST_PAUSE_MS = 50;
const LONGEST_PAUSE_MS = 1_000;
/** A page of warrants or a large network's directory is a small part of this. */
const MOST_ANSWER_BYTES = 16 << 20;
/** Decoding takes the caller's thread. A receipt is a few kilobytes, and a reading a few more. */
const MOST_PROOF_BYTES = 128 << 10;
/** A directory of 2,000 shards, or a warrant after 1,600 changes of governance's keys. */
const MOST_LISTING_BYTES = 2 << 20;
const LISTINGS = /^\/v1\/(genesis|directory|shards\/\w+\/committees)\b/;
/** Once one gateway has answered a question that all were asked, the others have this long. */
const STRAGGLERS_MS = 250;

/** One validator can choose among these. Whether a transfer is past its grace, our own clock says. */
const GATEWAY_REASONS: Reason[] = ["busy", "too-early", "unreachable", "timed-out", "stalled", "awaiting-credit"];
/** Asking again would change nothing. */
const LASTING_REASONS: Reason[] = ["unauthorized", "not-in-archive"];
const REFUSALS = [400, 401, 403, 404, 405, 413, 422];

export interface GatewayOptions {
  /** One URL, or several of the same network. When one fails, stalls or lies, the next is tried. */
  gateways: string | string[];
  /**
   * The URL of a gateway whose word is taken that a transfer was never executed, which nothing can prove. If it lies, a
   * rider pays twice. There is none unless given. It is asked in turn with the others, and trusted for nothing else.
   */
  trustedGateway?: string;
  /** From `ridgeline token add`, or `ridgeline credential issue`. */
  bearer?: string;
  fetch?: typeof fetch;
}

export interface Patience {
  /** How long to go on trying: 10 s unless given. */
  patienceMs?: number;
  /** Ends the trying sooner. It does not call a transfer back. */
  signal?: AbortSignal;
}

const canonical = (url: string) => new URL(url).href.replace(/\/$/, "");

export class Gateways {
  readonly #urls: string[];
  readonly #options: GatewayOptions;
  #turn = 0;

  constructor(options: GatewayOptions) {
    this.#urls = [...new Set([options.gateways, options.trustedGateway ?? []].flat().map(canonical))];
    if (this.#urls.length === 0) throw new TypeError("give the URL of at least one gateway");
    this.#options = options;
  }

  /** Runs `attempt` with one gateway after another, until it succeeds. Throws `Unknown` when patience is over. */
  async persist<T>({ patienceMs = 10_000, signal }: Patience, attempt: (gateway: Gateway) => Promise<T>): Promise<T> {
    const deadline = performance.now() + patienceMs;
    for (let failures = 1; ; failures++) {
      const turn = this.#turn;
      try {
        return await attempt(new Gateway(this.#urls[turn] as string, this.#options, deadline, signal));
      } catch (error) {
        const unknown = error instanceof Invalid ? new Unknown("bad-answer", `a bad answer: ${error.message}`) : error;
        if (!(unknown instanceof Unknown)) throw error;
        this.#turn = (turn + 1) % this.#urls.length;

        const rounds = Math.floor(failures / this.#urls.length);
        if (rounds > 0 && LASTING_REASONS.includes(unknown.reason)) throw unknown;
        // At random, so that a thousand gates do not come back to a busy shard at once.
        const longest = Math.min(FIRST_PAUSE_MS * (2 ** rounds - 1), LONGEST_PAUSE_MS);
        const pause = longest * (0.5 + Math.random() / 2);
        if (signal?.aborted || performance.now() + pause >= deadline) throw unknown;
        await new Promise((resolve) => setTimeout(resolve, pause));
      }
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
}

/** One gateway, for the length of one attempt. */
export class Gateway {
  constructor(
    private readonly url: string,
    private readonly options: GatewayOptions,
    private readonly deadline: number,
    private readonly signal: AbortSignal | undefined,
  ) {}

  /** What is left of the attempt's. */
  get patience(): Patience {
    return { patienceMs: this.deadline - performance.now(), ...(this.signal && { signal: this.signal }) };
  }

  get isTrusted(): boolean {
    return this.options.trustedGateway !== undefined && canonical(this.options.trustedGateway) === this.url;
  }

  /** A GET, or a POST of `body`. */
  async ask(path: string, { body, readToken, signature }: Details = {}): Promise<Answer> {
    const waitMs = Math.max(0, Math.min(TURN_MS, Math.ceil(this.deadline - performance.now())));
    const { bearer, fetch = globalThis.fetch } = this.options;
    const headers = {
      ...(bearer && { authorization: `Bearer ${bearer}` }),
      // The client keeps its own token, and never takes the gateway's. So only a read, or a fare after a top-up, sends it.
      "read-token": readToken ?? "none",
      ...(signature && { "transfer-signature": signature }),
      ...(body && { "content-type": "application/json" }),
    };
    // A gateway that hands out committee after committee, ever so slowly, must not hold us past the deadline either.
    const limitMs = Math.min(waitMs, this.deadline - performance.now()) + SLACK_MS;
    const stop = new AbortController();
    const abort = () => stop.abort();
    const timer = setTimeout(abort, Math.max(0, limitMs));
    this.signal?.addEventListener("abort", abort);
    try {
      this.signal?.throwIfAborted();
      const response = await fetch(`${this.url}${path}${path.includes("?") ? "&" : "?"}wait_ms=${waitMs}`, {
        headers,
        signal: stop.signal,
        ...(body && { method: "POST", body: JSON.stringify({ bytes: base64.encode(body) }) }),
      });
      const [mostBytes, mostJson] = LISTINGS.test(path)
        ? [MOST_LISTING_BYTES, MOST_ANSWER_BYTES]
        : [MOST_PROOF_BYTES, 8 * MOST_PROOF_BYTES];
      return new Answer(response.status, await jsonOf(response, mostJson), mostBytes);
    } catch (error) {
      if (stop.signal.aborted) throw new Unknown("timed-out", `${this.url} did not answer in time`);
      throw new Unknown("unreachable", `no answer from ${this.url}: ${error}`);
    } finally {
      clearTimeout(timer);
      this.signal?.removeEventListener("abort", abort);
    }
  }
}

async function jsonOf({ body }: Response, most: number): Promise<unknown> {
  const [reader, decoder] = [body?.getReader(), new TextDecoder()];
  let text = "";
  for (let chunk = await reader?.read(); chunk?.value; chunk = await reader?.read()) {
    text += decoder.decode(chunk.value, { stream: true });
    if (text.length > most) {
      await reader?.cancel();
      throw new RangeError("its answer is too long");
    }
  }
  return JSON.parse(text);
}

/** Any JSON at all, from someone who may be lying. */
export class Answer {
  constructor(
    private readonly status: number,
    private readonly json: unknown,
    private readonly mostBytes: number,
  ) {}

  #at(path: string[]): unknown {
    return path.reduce((value, name) => (value as Record<string, unknown> | null | undefined)?.[name], this.json);
  }

  /** The canonical bytes at `path`, or of the object there. If there are none, throws why. */
  bytes(...path: string[]): Uint8Array {
    const text = this.#at([...path, "bytes"]) ?? this.#at(path);
    if (typeof text !== "string") throw this.#problem();
    ensure(text.length <= (this.mostBytes / 3) * 4, "Malformed", "it is longer than any true one");
    return parsing("its bytes are not base64", () => base64.decode(text));
  }

  /** The same for each object of a list, as it is needed. */
  *listOfBytes(name: string): Iterable<Uint8Array> {
    const items = this.#at([name]);
    if (!Array.isArray(items)) throw this.#problem();
    for (const index of items.keys()) yield this.bytes(name, String(index));
  }

  isProblem(name: string): boolean {
    return this.#at(["type"]) === `urn:ridgeline:problem:${name}`;
  }

  /** Whether the gateway lays the fault with whoever submitted this. `isLive`: it has not expired, by our clock. */
  blamesSender(isLive: boolean): boolean {
    const isOfClocks = ["too-early", "past-grace"].some((it) => it === this.#at(["reason"]));
    return REFUSALS.some((it) => it === this.#at(["status"])) || (isLive && isOfClocks);
  }

  get reason(): Reason {
    if (this.status === 401 || this.status === 403) return "unauthorized";
    if (this.status < 300) return "bad-answer";
    return GATEWAY_REASONS.find((reason) => reason === this.#at(["reason"])) ?? "other";
  }

  #problem(): Unknown {
    const detail = this.#at(["detail"]);
    const said = typeof detail === "string" ? JSON.stringify(detail.slice(0, 300)) : "no more";
    return new Unknown(this.reason, `the gateway gave no proof. It says ${this.status}, and ${said}`);
  }
}
