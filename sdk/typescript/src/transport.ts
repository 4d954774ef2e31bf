// One HTTP exchange, by `fetch` or by Node's own client.

import type { IncomingMessage } from "node:http";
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

/** It halves a fare's processor time, against Node's `fetch`. A browser has none. */
export const overNode: Transport | undefined = builtin && exchangeInNode;

function exchangeInNode(url: string, { headers, method, body }: Request): Exchange {
  const { request } = process.getBuiltinModule(url.startsWith("https:") ? "node:https" : "node:http");
  const sent = request(url, { headers, method });
  const received = new Promise<IncomingMessage>((done, fail) => sent.on("response", done).on("error", fail).end(body));
  const reply = received.then((message): Reply => {
    const pieces = message.setEncoding("utf8")[Symbol.asyncIterator]();
    const header = (name: string) => message.headers[name]?.toString();
    return { status: message.statusCode ?? 0, header, next: async () => (await pieces.next()).value };
  });
  return { reply, cancel: () => sent.destroy() };
}
