// One HTTP exchange, by `fetch` or by Node's own client.

import type { Agent, IncomingMessage } from "node:http";
import { builtin } from "./node.js";

export interface Request {
  headers: Record<string, string>;
  method?: string;
  body?: string;
}

export interface Reply {
  status: number;
  header(name: string): string | undefined;
  /** The next piece of its text, or undefined at the end. */
  next(): Promise<string | undefined>;
}

export interface Exchange {
  reply: Promise<Reply>;
  /** Makes whatever waits for it fail. */
  cancel(): void;
}

export type Transport = (url: string, request: Request) => Exchange;

/** The error, and all that lies behind it. `fetch` says only that it failed, and keeps the reason in `cause`. */
function causesOf(error: unknown, depth = 4): unknown[] {
  const { cause, errors } = Object(error) as { cause?: unknown; errors?: unknown };
  const behind = depth > 0 ? [cause ?? [], errors ?? []].flat() : [];
  return [error, ...behind.flatMap((it) => causesOf(it, depth - 1))];
}

export const describe = (error: unknown) => causesOf(error).map(String).join(", since ");

/** As when the other side closes an idle connection just as we use it. */
const wasHungUpOn = (error: unknown) =>
  causesOf(error).some((it) => ["ECONNRESET", "EPIPE", "UND_ERR_SOCKET"].includes(Object(it).code));

/** Sends a request once more if the connection closed before any answer. Every request to a gateway is idempotent. */
export const redialling =
  (transport: Transport): Transport =>
  (url, request) => {
    let [exchange, isCancelled] = [transport(url, request), false];
    const reply = exchange.reply.catch((error) => {
      if (isCancelled || !wasHungUpOn(error)) throw error;
      exchange = transport(url, request);
      return exchange.reply;
    });
    const cancel = () => {
      isCancelled = true;
      exchange.cancel();
    };
    return { reply, cancel };
  };

/** What its `Retry-After` asks for, in seconds or as a date. */
export function retryAfterMs({ header }: Reply): number {
  const asked = header("retry-after")?.trim() ?? "";
  return Math.max(0, /^\d+$/.test(asked) ? Number(asked) * 1000 : Date.parse(asked) - Date.now()) || 0;
}

export const overFetch =
  (given?: typeof fetch): Transport =>
  (url, request) => {
    const stop = new AbortController();
    const send = async (): Promise<Reply> => {
      const { status, headers, body } = await (given ?? fetch)(url, { ...request, signal: stop.signal });
      const [reader, decoder] = [body?.getReader(), new TextDecoder()];
      const next = async () => {
        const bytes = (await reader?.read())?.value;
        return bytes && decoder.decode(bytes, { stream: true });
      };
      return { status, header: (name) => headers.get(name) ?? undefined, next };
    };
    return { reply: send(), cancel: () => stop.abort() };
  };

/** A gateway closes a connection after 120 s, and Node's global agent after 5. */
const LONGEST_IDLE_MS = 110_000;

const moduleOf = (url: string) => process.getBuiltinModule(url.startsWith("https:") ? "node:https" : "node:http");

/** It halves a fare's processor time, against Node's `fetch`. A browser has none. */
export const overNode: Transport | undefined = builtin && ((url, request) => exchangeInNode(url, request));

/** The same, on connections of its own, which stay open however little a proxy says of that. */
export function overKeptConnections(): Transport | undefined {
  const agents = new Map<unknown, Agent>();
  const exchange: Transport = (url, request) => {
    const module = moduleOf(url);
    if (!agents.has(module)) agents.set(module, new module.Agent({ keepAlive: true, timeout: LONGEST_IDLE_MS }));
    return exchangeInNode(url, request, agents.get(module));
  };
  return builtin && exchange;
}

function exchangeInNode(url: string, { headers, method, body }: Request, agent?: Agent): Exchange {
  const sent = moduleOf(url).request(url, { headers, method, agent });
  const received = new Promise<IncomingMessage>((done, fail) => {
    // After the status 101 there is neither a response nor an error.
    sent.on("close", () => fail(new Error("the connection has closed without an answer")));
    sent.on("response", done).on("error", fail).end(body);
  });
  const reply = received.then((message): Reply => {
    const pieces = message.setEncoding("utf8")[Symbol.asyncIterator]();
    const header = (name: string) => message.headers[name]?.toString();
    return { status: message.statusCode ?? 0, header, next: async () => (await pieces.next()).value };
  });
  return { reply, cancel: () => sent.destroy() };
}
