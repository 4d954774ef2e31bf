// The gateway's `operate` endpoints, as /openapi.json describes them. None of this carries a proof.

import { Unknown } from "@ridgeline/sdk";
import { useEffect, useState } from "preact/hooks";

export type Pace = "fast" | "slow" | "stalled";
export type Fault = "wrong-time" | "refusing";
export type SeatState = "leader" | "following" | "catching-up" | "halted" | "down";

export interface Shard {
  shard: string;
  pace: Pace;
  fault: Fault | null;
  fast_share: number | null;
  buckets: number;
  height: string;
  epoch: string;
  view: string;
  transfers_per_s: number | null;
  role: string | null;
  verdict: string | null;
  seats: { state: SeatState; key: string; endpoint: string; height: string | null }[];
}

export interface Sample {
  time: string;
  transfers_per_s: number | null;
  fares_per_s: number;
  unknown: number;
  p50_ms: number | null;
  p99_ms: number | null;
  max_ms: number | null;
}

export interface Governance {
  answering: boolean;
  paused: boolean;
  spares: number;
  decisions: { number: string; time: string; reason: string; acts: string[]; refused: string | null }[];
}

export interface Overview {
  time: string;
  shards: Shard[];
  governance: Governance | null;
  samples: Sample[];
}

export type Books = Record<"supply" | "balances" | "in_flight" | "counted_twice" | "accounts", string> & {
  streams: number;
};

export interface Audit {
  running: { step: string; done: number; total: number } | null;
  last: { verdict: "balanced" | "unbalanced" | "unknown"; time: string; remarks: string[]; books: Books | null } | null;
}

const INTERVAL_MS = 1_000;
const PATIENCE_MS = 8_000;
/** While a request has waited this long, the last answer counts as outdated. */
const OVERDUE_MS = 1_500;
const SILENCE = "the gateway does not answer";

/** Relative, so that the console works under any prefix that a proxy gives it. */
export const GATEWAY = new URL(".", location.href).href;

export class Refused extends Error {
  constructor(
    readonly status: number,
    detail: string,
  ) {
    super(detail);
  }
}

export const needsToken = (error?: Error) => error instanceof Refused && [401, 403].includes(error.status);

export async function call<T>(method: "GET" | "POST", path: string, bearer: string, sent?: object): Promise<T> {
  const headers = {
    ...(bearer && { authorization: `Bearer ${bearer}` }),
    ...(sent && { "content-type": "application/json" }),
  };
  const signal = AbortSignal.timeout(PATIENCE_MS);
  const response = await fetch(GATEWAY + path, { method, headers, body: JSON.stringify(sent), signal }).catch((cause) =>
    Promise.reject(Object.assign(new Unknown("unreachable", SILENCE), { cause })),
  );
  const body = await response.json();
  if (!response.ok) throw new Refused(response.status, body.detail);
  return body;
}

export const isSilence = (error: unknown): error is Unknown => error instanceof Unknown && error.code === "unreachable";

/** Asks again for as long as the gateway does not answer, and tells `onSilence` of that each time. */
export async function onceHeard<T>(
  ask: () => Promise<T>,
  onSilence: (error: Error) => void,
  signal: AbortSignal,
): Promise<T> {
  for (;;) {
    try {
      return await ask();
    } catch (error) {
      if (!isSilence(error)) throw error;
      onSilence(error);
    }
    await new Promise((done) => setTimeout(done, INTERVAL_MS));
    signal.throwIfAborted();
  }
}

/** The last answer, and why the latest request failed if it did. */
export function usePolled<T>(path: string, bearer: string): { value?: T; error?: Error } {
  const [state, setState] = useState<{ value?: T; error?: Error }>({});
  useEffect(() => {
    let isWanted = true;
    setState({});
    const poll = async () => {
      const overdue = setTimeout(
        () => isWanted && setState((state) => (state.value ? { ...state, error: new Error(SILENCE) } : state)),
        OVERDUE_MS,
      );
      const news = await call<T>("GET", path, bearer).then(
        (value) => ({ value, error: undefined }),
        (error: Error) => ({ error }),
      );
      clearTimeout(overdue);
      if (!isWanted) return;
      setState((state) => ({ ...state, ...news }));
      const isAbsent = news.error instanceof Refused && news.error.status === 404;
      if (!needsToken(news.error) && !isAbsent) setTimeout(() => isWanted && poll(), INTERVAL_MS);
    };
    poll();
    return () => {
      isWanted = false;
    };
  }, [path, bearer]);
  return state;
}
