// A client before a gateway that is gone, closes connections, or stands behind a proxy.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { type Gateway, Gateways } from "../src/gateway.js";
import * as sdk from "../src/index.js";
import { PATIENT } from "./processes.js";
import { FARE, json, problem, receipt, stage } from "./stage.js";

const PAID = { receipt: json(sdk.Receipt, receipt("7 votes")) };
const later = (seconds: number) => new Response("", { status: 503, headers: { "retry-after": `${seconds}` } });

test("a failure names its cause", async () => {
  const asked = new Gateways({ gateways: "http://127.0.0.1:2" }).persist({ patienceMs: 300 }, (it) => it.ask("/"));
  await assert.rejects(asked, /ECONNREFUSED/);
});

for (const isBatch of [false, true]) {
  test(`a connection that closes under a request costs no try${isBatch ? " of a batch" : ""}`, async (t) => {
    let requests = 0;
    const server = createServer((request, response) => (++requests === 2 ? request.socket.end() : response.end("{}")));
    await once(server.listen(0, "127.0.0.1"), "listening");
    t.after(() => server.close().closeAllConnections());
    const gateways = new Gateways({ gateways: `http://127.0.0.1:${(server.address() as AddressInfo).port}` });
    let tries = 0;
    for (let calls = 0; calls < 2; calls++) {
      await gateways.persist({ ...PATIENT, isBatch }, (gateway) => {
        tries++;
        return gateway.ask("/", { body: new Uint8Array(1), turnMs: 30_000 });
      });
    }
    assert.deepEqual([tries, requests], [2, 3]);
  });
}

test("a gateway is left alone for as long as it asks, and another is asked meanwhile", async () => {
  const alone = stage((_, turn) => (turn === 0 ? later(1) : PAID)).client;
  const began = performance.now();
  assert.equal((await alone.pay(FARE, PATIENT)).outcome, "paid");
  assert.ok(performance.now() - began > 990);

  const { client, calls } = stage(
    ({ host }, turn) => (host === "a" ? later(3600) : turn < 3 ? problem(504, "unknown") : PAID),
    { gateways: ["http://a", "http://b"] },
  );
  assert.equal((await client.pay(FARE, PATIENT)).outcome, "paid");
  assert.equal(calls.map((it) => it.host).join(""), "abbb");
});

test("so is one that a client asks for its first directory", async () => {
  const { client, calls } = stage(() => later(3600), { trustGenesis: false });
  assert.equal((await client.pay(FARE, { patienceMs: 2_000 })).outcome, "unknown");
  assert.deepEqual(
    calls.map((it) => it.path),
    ["/v1/directory"],
  );
});

async function serving(t: TestContext, listener: RequestListener): Promise<string> {
  const server = createServer(listener);
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

// f8-clients-1.
test("an answer that switches protocols is a failure, and the next try follows", { timeout: 60_000 }, async (t) => {
  let requests = 0;
  const url = await serving(t, ({ socket }, response) => {
    if (++requests > 1) response.end("{}");
    else socket.write("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: other\r\n\r\n");
  });
  const gateways = new Gateways({ gateways: url, staysConnected: true });
  await gateways.persist(PATIENT, (it) => it.ask("/", { turnMs: 600_000 }));
  assert.equal(requests, 2);
});

test("a call ends in time though its `fetch` ignores the signal", { timeout: 60_000 }, async (t) => {
  const awake = setInterval(() => {}, 1_000);
  t.after(() => clearInterval(awake));
  const gateways = new Gateways({ gateways: "http://a", fetch: () => new Promise(() => {}) });
  await assert.rejects(
    gateways.persist({ patienceMs: 0 }, (it) => it.ask("/")),
    { reason: "timed-out" },
  );
});

// f8-clients-4.
test("the largest pages of events and of operations are taken", async () => {
  const page = JSON.stringify({ items: "x".repeat(40 << 20) });
  const gateways = new Gateways({ gateways: "http://a", fetch: async () => new Response(page) });
  for (const path of ["/v1/events?limit=10000", "/v1/accounts/a/authorizations/b/operations"]) {
    await gateways.persist({ patienceMs: 0 }, async (it) => (await it.ask(path)).archived());
  }
});

/** A gateway that sends so many bytes each 100 ms, for 5 s. Time passes only as the test says. */
async function arriving(t: TestContext, bytes: number, patienceMs: number) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  let pieces = 0;
  const pull = async (body: ReadableStreamDefaultController) => {
    await new Promise((done) => setImmediate(done));
    t.mock.timers.tick(100);
    body.enqueue(new TextEncoder().encode(++pieces < 50 ? " ".repeat(bytes) : "{}"));
    if (pieces === 50) body.close();
  };
  const fetch: typeof globalThis.fetch = async (_, init) => {
    const start = (body: ReadableStreamDefaultController) =>
      init?.signal?.addEventListener("abort", () => body.error());
    return new Response(new ReadableStream({ start, pull }, { highWaterMark: 0 }));
  };
  const ask = (it: Gateway) => it.ask("/v1/events").then(Boolean, () => false);
  const hasArrived = await new Gateways({ gateways: "http://a", fetch }).persist({ patienceMs }, ask);
  return { hasArrived, pieces };
}

// f8-clients-12.
test("an answer that is still arriving may use the whole patience", async (t) => {
  assert.equal((await arriving(t, 10_000, 10_000)).hasArrived, true);
});

test("it may use no more", async (t) => {
  assert.equal((await arriving(t, 10_000, 3_000)).hasArrived, false);
});

test("one that only drips leaves the patience to other gateways", async (t) => {
  const { hasArrived, pieces } = await arriving(t, 1, 10_000);
  assert.ok(!hasArrived && pieces < 35, `${pieces}`);
});
