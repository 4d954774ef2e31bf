// A client before a gateway that is gone, closes connections, or stands behind a proxy.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { Gateways } from "../src/gateway.js";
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
