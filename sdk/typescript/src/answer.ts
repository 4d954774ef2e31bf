// What a gateway sends back. Nothing of it is believed here.

import { base64 } from "@scure/base";
import { codeOf, type ErrorCode, ensure, parsing, type Reason, Unknown } from "./errors.js";

/** One validator can choose among these. Whether a transfer is past its grace, our own clock says. */
const GATEWAY_REASONS: Reason[] = ["busy", "too-early", "unreachable", "timed-out", "stalled", "awaiting-credit"];
/** What a status says by itself, as on a proxy's own page. */
const REFUSALS: Record<number, ErrorCode> = {
  400: "malformed",
  401: "unauthorized",
  403: "forbidden",
  404: "no-such-route",
  405: "wrong-method",
  413: "too-large",
  422: "malformed",
};
const ARCHIVE_REASONS: Reason[] = ["behind", "gap", "no-archive"];
/** Those that say more than a reason does. None of them claims that a transfer has ended. */
const GATEWAY_CODES: ErrorCode[] = [
  "forbidden",
  "wrong-clock",
  "malformed",
  "too-large",
  "no-such-route",
  "wrong-method",
  "needs-upgrade",
  "other-network",
  "busy",
  "suspended",
  "past-grace",
  "stale",
  "bad-answer",
  "behind",
  "gap",
  "archive-down",
];

/** Whether a gateway or a proxy has refused the request itself. */
export const isTurnedAway = ({ code }: Unknown): boolean => Object.values(REFUSALS).includes(code);

/** An archive has no such thing. Unlike a refusal, that answers the question. */
export class Absent extends Unknown {}

export const bytesOf = (text: string) => parsing("its bytes are not base64", () => base64.decode(text));

/** Any JSON at all, from someone who may be lying. It is undefined for a proxy's own page, or half an answer. */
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
    return bytesOf(text);
  }

  /** The same for each object of a list, as it is needed. */
  *listOfBytes(name: string): Iterable<Uint8Array> {
    const items = this.#at([name]);
    if (!Array.isArray(items)) throw this.#problem();
    for (const index of items.keys()) yield this.bytes(name, String(index));
  }

  /** An archive's answer. If there is none, throws why. */
  archived(): unknown {
    if (this.status === 200 && this.json !== undefined) return this.json;
    if (this.isProblem("malformed")) {
      throw Object.assign(new RangeError(`the gateway refuses the question: ${this.#detail}`), { code: "malformed" });
    }
    const detail = `the gateway says ${this.status}, and ${this.#detail}`;
    if (this.isProblem("not-found")) throw new Absent("not-in-archive", detail);
    const reason = ARCHIVE_REASONS.find((it) => this.isProblem(it));
    throw new Unknown(reason ?? this.reason, detail, this.#code(reason));
  }

  isProblem(name: string): boolean {
    return this.#at(["type"]) === `urn:ridgeline:problem:${name}`;
  }

  /** Whether the gateway lays the fault with whoever submitted this. `isLive`: it has not expired, by our clock. */
  blamesSender(isLive: boolean): boolean {
    const isOfClocks = ["too-early", "past-grace"].some((it) => it === this.#at(["reason"]));
    const isOfSettings = ["needs-upgrade", "other-network"].some((it) => it === this.#at(["code"]));
    return this.#refusal !== undefined || isOfSettings || (isLive && isOfClocks);
  }

  get #refusal(): ErrorCode | undefined {
    return this.isProblem("not-found") ? undefined : REFUSALS[this.status];
  }

  get reason(): Reason {
    if (this.status === 401 || this.status === 403) return "unauthorized";
    if (this.json === undefined && !this.#refusal) return "unreachable";
    if (this.status < 300) return "bad-answer";
    return GATEWAY_REASONS.find((reason) => reason === this.#at(["reason"])) ?? "other";
  }

  #code(reason = this.reason): ErrorCode {
    return GATEWAY_CODES.find((code) => code === this.#at(["code"])) ?? this.#refusal ?? codeOf(reason);
  }

  get #detail(): string {
    const detail = this.#at(["detail"]);
    return typeof detail === "string" ? JSON.stringify(detail.slice(0, 300)) : "no more";
  }

  #problem(): Unknown {
    return new Unknown(
      this.reason,
      `the gateway gave no proof. It says ${this.status}, and ${this.#detail}`,
      this.#code(),
    );
  }
}
