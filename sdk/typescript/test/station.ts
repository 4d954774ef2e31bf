// The example gates as processes, before a real network, a gateway and the merchant's refund service.

import { once } from "node:events";
import { existsSync, readdirSync } from "node:fs";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { dirname, join } from "node:path";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { fileURLToPath } from "node:url";
import * as sdk from "../src/index.js";
import { decodeTransaction } from "../src/transaction.js";
import { BINARY, type Network, PATIENT } from "./processes.js";

export const example = (name: string) => join(dirname(BINARY), "examples", name);
export const GATES_OVER_C = { C: [example("gate-c")], Go: [example("gate-go")], Java: [example("gate-java")] };
export const GATES = {
  Rust: [example("gate")],
  TypeScript: [process.execPath, fileURLToPath(new URL("../examples/gate.js", import.meta.url))],
};
export const AGAIN = "unknown, tap again";
/** The wallet whose key has a card of the merchant's. */
export const TILL = 999;

export interface Reply {
  status: number;
  body: unknown;
}
export const LOST: Reply = { status: 502, body: "" };

/** Returns the URL of a server that answers as `answer` does. */
export async function proxy(
  context: TestContext,
  answer: (request: IncomingMessage, sent: string) => Promise<Reply>,
): Promise<string> {
  const server = createServer(async (request, reply) => {
    const { status, body } = await text(request)
      .then((sent) => answer(request, sent))
      .catch(() => LOST);
    reply.writeHead(status).end(typeof body === "string" ? body : JSON.stringify(body));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

export async function passOn(
  url: string,
  { method, headers, url: path }: IncomingMessage,
  sent: string,
): Promise<Reply> {
  const passed = await fetch(url + path, {
    method,
    headers: headers as Record<string, string>,
    body: sent || undefined,
  });
  return { status: passed.status, body: await passed.text() };
}

/** In the body of a request. */
export const fareIn = (sent: string) =>
  decodeTransaction(new Uint8Array(Buffer.from(JSON.parse(sent).bytes, "base64")));

/** The names of the fares in those parts of a gate's folder. */
export function faresIn(folder: string, ...parts: string[]): string[] {
  const names = parts.flatMap((part) => (existsSync(join(folder, part)) ? readdirSync(join(folder, part)) : []));
  return names.filter((name) => !name.includes("."));
}

export async function openStation(network: Network, shape: string) {
  await network.init(shape);
  const genesis = sdk.genesisFromJson(network.genesisJson);
  const [merchant, wallet] = [
    sdk.Wallet.demo(genesis, "merchant", 0),
    (it: number) => sdk.Wallet.demo(genesis, "wallet", it),
  ];
  const token = await network.token("gate", "pay");
  const refundsBearer = await network.token("gate-refunds", `refund:${merchant.address}`);
  const tokens = { RIDGELINE_TOKEN: token, RIDGELINE_REFUNDS_TOKEN: refundsBearer };
  const bearer = await network.token("test", "pay,balance:all");
  await network.up();
  const { url } = await network.gateway("--dir network");
  const client = new sdk.Client(genesis, { gateways: url, bearer });
  const issued = await network.run<{ id: string }>(
    `card issue --owner m0 --key ${wallet(TILL).address} --limit 9000000 --timeout 100`,
  );
  const till: sdk.Authority = { account: merchant.address, authorization: issued.id, signer: wallet(TILL) };
  const startService = async (options = "--dir network") => {
    const process = network.start(
      `refund-service --listen 127.0.0.1:0 --account m0 --under ${issued.id} --till w${TILL} ${options}`,
    );
    return { process, url: (await process.event<{ url: string }>("listening")).url };
  };
  const debited = async (number: number) =>
    10_000 - Number((await client.balance(wallet(number).address, PATIENT)).balance);
  return { url, token, refundsBearer, tokens, client, merchant: merchant.address, wallet, till, startService, debited };
}

export type Station = Awaited<ReturnType<typeof openStation>>;
