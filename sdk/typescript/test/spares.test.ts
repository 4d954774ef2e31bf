// A client that stays connected, as a gate's does.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import { type Gateway, Gateways } from "../src/gateway.js";
import * as sdk from "../src/index.js";
import { Declined, Spares, type Turn } from "../src/spares.js";
import { eventually, PATIENT } from "./processes.js";
import { CASES } from "./repository.js";
import { FARE, json, problem, receipt, stage } from "./stage.js";

const PAID = { receipt: json(sdk.Receipt, receipt("7 votes")) };

/** Each gateway answers a fare as `answer` does. `fares()` gives the hosts that were sent one. */
async function connected(answer: (host: string) => unknown) {
  const { client, calls } = stage(({ host, body }) => (body ? answer(host) : problem(504, "unknown")), {
    gateways: ["http://a", "http://b"],
    staysConnected: true,
  });
  await eventually("each gateway is asked for news", async () => calls.length >= 2);
  client.close();
  const pay = async (patience = PATIENT) => (await client.pay(FARE, patience)).outcome;
  return { pay, fares: () => calls.flatMap((it) => (it.body ? it.host : [])).join("") };
}

test("a silent gateway is passed over", async () => {
  let release = (_: unknown) => {};
  const held = new Promise((resolve) => {
    release = resolve;
  });
  const { pay, fares } = await connected((host) => (host === "a" ? held : PAID));
  assert.deepEqual([await pay(), await pay(), fares().slice(0, 3)], ["paid", "paid", "abb"]);
  release(PAID);
});

test("a hedge says how long it has waited, and is sent again when the spare would take it", async () => {
  const [waits, never] = [[] as number[], new Promise<Response>(() => {})];
  const fetch: typeof globalThis.fetch = async (url, init) => {
    if (String(url).startsWith("http://a")) return never;
    waits.push(Number(new Headers(init?.headers).get("hedged-after")));
    return waits.length > 1
      ? Response.json({})
      : new Response("{}", { status: 504, headers: { "hedge-after": "400" } });
  };
  const gateways = new Gateways({ gateways: ["http://a", "http://b"], staysConnected: true, fetch });
  const pay = async (it: Gateway) => (await it.ask("/", { body: new Uint8Array(1) })).archived();
  await gateways.persist({ patienceMs: 3_000, topic: 0 }, pay);
  assert.ok(waits.length === 2 && Number(waits[0]) > 0 && Number(waits[1]) >= 400, `${waits}`);
});

test("a gateway that says that it stalls is passed over", async () => {
  const fetch = async () => Response.json({}, { headers: { stalled: "30" } });
  const gateways = new Gateways({ gateways: ["http://a", "http://b"], staysConnected: true, fetch });
  const asked = () => gateways.persist(PATIENT, (it) => it.ask("/").then(() => it.url));
  await gateways.persist({ ...PATIENT, topic: 0 }, (it) => it.ask("/"));
  assert.equal(await asked(), "http://b");
});

test("a gate goes home when it has asked for news, within 15 s, and not on a late receipt", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  const pass = async (ms: number) => {
    for (let passed = 0; passed < ms; passed += 50) {
      t.mock.timers.tick(50);
      await setImmediate();
    }
  };
  const [spares, asked] = [new Spares(2), [] as number[]];
  t.after(spares.keepWarm(async (nth) => asked.push(nth)));
  await pass(50);
  const won = spares.race(({ nth }) => new Promise((done) => setTimeout(done, nth === 0 ? 1_000 : 50, nth)));
  await pass(2_000);
  assert.deepEqual([await won, spares.inTurn], [1, [1, 0]]);
  await pass(13_000);
  assert.deepEqual(spares.inTurn, [0, 1]);
  assert.deepEqual(asked, [0, 1, 0]);
  await pass(47_000);
  assert.equal(asked.filter((nth) => nth === 1).length, 2);
});

for (const {
  name,
  gateways = 2,
  apart_ms,
  taps,
  hedges,
  declined = 0,
  last_from = 0,
  last_within_ms,
} of CASES.hedges) {
  test(name, async (t) => {
    t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
    t.mock.method(performance, "now", () => Date.now());
    const [spares, owed] = [new Spares(gateways), new Set<number>()];
    let [copies, declines, from, tookMs] = [0, 0, 0, 0];
    const pass = async (ms: number) => {
      t.mock.timers.tick(ms);
      await setImmediate();
    };
    for (const { times, answers_after_ms, usual_ms = 0, stalled = [], fails, after_news } of taps) {
      const lane = async ({ nth, hedgedAfterMs = Number.POSITIVE_INFINITY, failed }: Turn) => {
        if (hedgedAfterMs < usual_ms) {
          declines++;
          throw new Declined(usual_ms);
        }
        const line = gateways === 1 ? owed.size : nth;
        copies++;
        assert.ok(!owed.has(line), "it has dialled");
        owed.add(line);
        await new Promise((done) => answers_after_ms[line] && setTimeout(done, answers_after_ms[line]));
        owed.delete(line);
        spares.setStalled(nth, stalled[line] ?? 0);
        if (line !== fails) return line;
        failed(false);
        throw new sdk.Unknown("timed-out", "no receipt");
      };
      for (let tap = 0; tap < times; tap++, copies--) {
        let isPaid = false;
        if (after_news) spares.setWell(0, true);
        const paid = spares.race(lane).finally(() => {
          isPaid = true;
        });
        for (tookMs = 0; !isPaid && tookMs < 10_000; tookMs += 5) await pass(5);
        from = await paid;
        for (let ms = 0; ms < apart_ms; ms += 10) await pass(10);
      }
    }
    assert.deepEqual([copies, declines, from, tookMs <= last_within_ms], [hedges, declined, last_from, true]);
  });
}

test("a fare that has had all its time at one gateway goes to no other", async () => {
  const { pay, fares } = await connected(() => problem(504, "unknown"));
  assert.deepEqual([await pay({ patienceMs: 0 }), fares().length], ["unknown", 1]);
});

test("a gateway that lies, refuses or is gone costs no fare", async () => {
  for (const bad of [() => ({ outcome: "paid" }), () => problem(401, "unauthorized"), () => Promise.reject("down")]) {
    const { pay } = await connected((host) => (host === "a" ? bad() : PAID));
    assert.equal(await pay(), "paid");
  }
});

test("an overloaded shard's fare is not sent again", async () => {
  const body = JSON.stringify({ type: "urn:ridgeline:problem:unknown", code: "busy", reason: "busy" });
  const busy = () => new Response(body, { status: 504, headers: { "retry-after": "1" } });
  const { pay, fares } = await connected(busy);
  assert.equal(await pay(), "unknown");
  assert.match(fares(), /^ab?$/);
});

test("its connection outlasts Node's own limits, behind a proxy that says nothing of that", async (t) => {
  let connections = 0;
  const server = createServer((_, response) => response.setHeader("connection", "keep-alive").end("{}"));
  server.on("connection", () => connections++).keepAliveTimeout = 0;
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const gateways = new Gateways({ gateways: url, staysConnected: true });
  const ask = () => gateways.persist(PATIENT, (it) => it.ask("/", { turnMs: 30_000 }));
  await ask();
  await sleep(5_500);
  await ask();
  assert.equal(connections, 1);
});
