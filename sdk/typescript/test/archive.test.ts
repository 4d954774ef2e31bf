// Batches, and what a merchant then reads from a real archive; and archives that fail.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { after, test } from "node:test";
import * as sdk from "../src/index.js";
import { PATIENT } from "./processes.js";
import { json, problem, receipt, stage } from "./stage.js";
import { merchant, rider, transit } from "./transit.js";

const { client, access, submit } = await transit({ after });
const ONCE = { patienceMs: 0 };
const dayOf = (millis: number) => new Date(millis).toISOString().slice(0, 10);
/** Two days, in case midnight comes between. */
const [day, period] = [dayOf(Date.now()), { ...PATIENT, lastDay: dayOf(Date.now() + 3_600_000) }];

async function* fares(to: string, count: number) {
  for (let at = 0; at < count; at++) {
    yield client.sign(rider(at), {
      to,
      amount: BigInt(at + 1),
      reference: `${at % 2 ? "bus" : 'é" &'}/${at}`,
      lifetimeMs: 110_000,
    });
  }
}

async function all<T>(items: AsyncIterable<T>, most = Infinity): Promise<T[]> {
  const taken: T[] = [];
  for await (const item of items) if (taken.push(item) === most) break;
  return taken;
}

test("a batch is paid whole, and history, the statement and the totals agree on it", async () => {
  const [to, ids] = [merchant(0).address, [] as string[]];
  await client.payAll(fares(to, 150), (it, fare) => it.outcome === "paid" && ids.push(sdk.idOf(fare)), {
    ...PATIENT,
    concurrency: 32,
  });

  const first = await client.archive.history(to, PATIENT);
  const second = await client.archive.history(to, { ...PATIENT, cursor: first.next });
  assert.deepEqual([first.items.length, first.items[0]?.balance, second.next], [100, 100_011_325n, null]);
  assert.deepEqual([...first.items, ...second.items].map((it) => it.transfer?.id).sort(), ids.sort());

  const lines = await all(client.archive.statement(to, day, period));
  assert.deepEqual([lines.length, lines.at(-1)?.credit, lines.at(-2)?.time], [152, 11_325n, first.items[0]?.time]);
  const totals = await client.archive.totals(to, day, { ...period, delimiter: "/" });
  const sum = (prefix: string | null) => totals.reduce((sum, it) => (it.prefix === prefix ? sum + it.credit : sum), 0n);
  assert.deepEqual(['é" &/', "bus/", null].map(sum), [5_625n, 5_700n, 11_325n]);
  const { items } = await client.archive.search(to, 'é" &/4', PATIENT);
  assert.deepEqual(
    items.map((it) => [it.payer, it.amount]),
    [[rider(4).address, 5n]],
  );
});

test("a batch whose source fails still tells of all that it has sent", async () => {
  async function* failing() {
    yield* fares(merchant(3).address, 5);
    throw new Error("the disk is full");
  }
  const outcomes: string[] = [];
  await assert.rejects(
    client.payAll(failing(), (it) => outcomes.push(it.outcome), PATIENT),
    /the disk is full/,
  );
  assert.deepEqual(outcomes, Array(5).fill("paid"));

  let told = 0;
  const batch = client.payAll(fares(merchant(3).address, 50), () => assert.fail(`call ${++told}`), {
    ...PATIENT,
    concurrency: 2,
  });
  await assert.rejects(batch, /call 1/);
  assert.equal(told, 2);
});

test("a batch tells of a payment that it has sent, though the next attempt throws", async () => {
  let isSent = false;
  const bearer = () => (isSent ? assert.fail("the vault is locked") : access.bearer);
  const losing: typeof fetch = async (url, request) => {
    const answer = await fetch(url, request);
    isSent ||= Boolean(request?.body);
    return isSent ? problem(503, "busy") : answer;
  };
  const [payer, outcomes] = [new sdk.Client(client.genesis, { ...access, bearer, fetch: losing }), [] as string[]];
  const batch = payer.payAll(fares(merchant(3).address, 1), (it) => outcomes.push(it.outcome), PATIENT);
  await assert.rejects(batch, /the vault is locked/);
  assert.deepEqual(outcomes, ["unknown"]);
});

test("a batch leaves a gateway that is silent, stops half-way or hangs up, and is paid at the next", async (context) => {
  const ways = [
    () => {},
    (it: ServerResponse) => it.write("{"),
    (it: ServerResponse) => it.write("{", () => it.destroy()),
  ];
  let calls = 0;
  const server = createServer((_, answer) => ways[calls++ % ways.length]?.(answer));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const gateways = [`http://127.0.0.1:${(server.address() as AddressInfo).port}`, access.gateways];
  const [payer, outcomes] = [
    new sdk.Client(client.genesis, { bearer: `${access.bearer}\n`, gateways, trustGenesis: true }),
    [] as string[],
  ];
  await payer.payAll(fares(merchant(4).address, 3), (it) => outcomes.push(it.outcome), PATIENT);
  assert.deepEqual([outcomes, calls >= 3], [Array(3).fill("paid"), true]);
});

test("the feed of all events goes on from a page's cursor, with transfers and operations", async () => {
  const to = merchant(8).address;
  await client.payAll(fares(to, 5), () => {}, PATIENT);
  await submit(rider(0), { kind: "debit", to, amount: 6n });
  const amounts: bigint[] = [];
  for (let cursor: string | undefined; amounts.length < 6; ) {
    const [page] = await all(client.archive.events({ ...PATIENT, cursor, limit: 50 }), 1);
    const paid = page?.items.flatMap((it) => (it.transfer ? [it.transfer] : (it.operation?.legs ?? []))) ?? [];
    amounts.push(...paid.filter((it) => it.payee === to).map((it) => it.amount));
    cursor = page?.next;
  }
  assert.deepEqual(amounts.sort(), [1n, 2n, 3n, 4n, 5n, 6n]);
});

test("another client goes on from the feed's cursor, and hears news", async () => {
  const [to, stop] = [merchant(1).address, new AbortController()];
  await client.payAll(fares(to, 7), () => {}, PATIENT);
  const before = await all(client.archive.feed(to, { ...PATIENT, limit: 2 }), 3);
  const feed = new sdk.Client(client.genesis, access).archive.feed(to, {
    ...PATIENT,
    cursor: before[2]?.cursor,
    signal: stop.signal,
  });
  const amounts = before.map((it) => it.amount);
  for await (const { amount } of feed) {
    if (amounts.push(amount) === 7) await submit(rider(0), { kind: "debit", to, amount: 8n });
    if (amount === 8n) setTimeout(() => stop.abort(), 50);
  }
  assert.deepEqual(amounts.sort(), [1n, 2n, 3n, 4n, 5n, 6n, 7n, 8n]);
});

test("a look-up proves a transfer or an operation, and takes no other's receipt", async () => {
  const fare = { to: merchant(2).address, amount: 20_000n };
  for (const ended of [
    await client.pay(await client.sign(rider(1), fare), PATIENT),
    await submit(rider(1), { kind: "debit", ...fare, amount: 3n }),
  ]) {
    assert.ok("receipt" in ended);
    const found = await client.lookUp(sdk.settlementOf(ended.receipt).id.toUpperCase(), PATIENT);
    assert.deepEqual(found && [sdk.settlementOf(found).outcome.kind, sdk.legsOf(found)], [
      ended.outcome,
      sdk.legsOf(ended.receipt),
    ]);
  }
  assert.equal(await client.lookUp("17".repeat(32), PATIENT), null);
  const liar = stage(() => ({ receipt: json(sdk.Receipt, receipt("7 votes")) })).client;
  await assert.rejects(liar.lookUp("17".repeat(32), ONCE), { reason: "bad-answer" });
});

test("a wrong argument is named at once", async () => {
  const to = merchant(0).address;
  await assert.rejects(client.lookUp("../genesis"), /64 hexadecimal digits/);
  await assert.rejects(client.archive.history("m0"), /not an address/);
  await assert.rejects(client.archive.history(to, { ...PATIENT, limit: 0 }), { name: "RangeError", message: /limit/ });
  await assert.rejects(client.archive.totals(to, day, { ...PATIENT, zone: "Mars" }), { name: "RangeError" });
});

test("an archive that cannot tell says why, and a statement that breaks off is no statement", async () => {
  const to = merchant(0).address;
  for (const [answer, reason] of [
    [problem(503, "behind"), "behind"],
    [problem(409, "gap"), "gap"],
    [problem(501, "no-archive"), "no-archive"],
    [problem(403, "forbidden"), "unauthorized"],
    [{ items: [{}] }, "bad-answer"],
  ] as const) {
    await assert.rejects(stage(() => answer).client.archive.history(to, ONCE), { reason });
  }
  const line = (kind: string) => `{"time":"2027-01-01T00:00:00.000001Z","kind":"${kind}","balance":9007199254740993}\n`;
  const statement = (text: string) => {
    const answer = new Response(text, { headers: { "read-token": `${new sdk.ReadToken()}`, unchecked: "true" } });
    return all(stage(() => answer).client.archive.statement(to, "2027-01-01", { acceptUnchecked: true }));
  };
  const [, last] = await statement(line("opening") + line("closing"));
  assert.deepEqual(
    [last?.time, last?.balance, last?.unchecked],
    [1_798_761_600_000_001n, 9_007_199_254_740_993n, true],
  );
  await assert.rejects(statement(line("opening") + line("closing").slice(0, -5)), /broke off/);
});

test("a statement or totals end in an error unless the gateway says that it has checked their ends", async () => {
  const counts = { debit_count: 0, debit: 0, credit_count: 0, credit: 0 };
  const text = `${JSON.stringify({ time: "2027-01-01T00:00:00Z", day: "2027-01-01", kind: "closing", ...counts })}\n`;
  for (const said of [{}, { unchecked: "true" }, { unchecked: "false" }] as Record<string, string>[]) {
    const headers = { "read-token": `${new sdk.ReadToken()}`, ...said };
    const { archive } = stage(() => new Response(text, { headers })).client;
    const [account, unchecked] = [merchant(0).address, said.unchecked !== "false"];
    for (const ask of [
      (period = {}) => all(archive.statement(account, "2027-01-01", period)),
      (period = {}) => archive.totals(account, "2027-01-01", period),
    ]) {
      assert.equal((await ask({ acceptUnchecked: unchecked }))[0]?.unchecked, unchecked);
      if (unchecked) await assert.rejects(ask(), /could not check/);
    }
  }
});

test("totals that a proxy ends after one day, or within the next, are not taken for all days", async () => {
  const counts = { debit_count: 0, debit: 0, credit_count: 0, credit: 0 };
  const line = (day: number, kind: string) => `${JSON.stringify({ day: `2027-01-0${day}`, kind, ...counts })}\n`;
  const totals = (text: string) => {
    const answer = new Response(text, { headers: { "read-token": `${new sdk.ReadToken()}`, unchecked: "false" } });
    return stage(() => answer).client.archive.totals(merchant(0).address, "2027-01-01", { lastDay: "2027-01-03" });
  };
  assert.equal((await totals(line(1, "closing") + line(2, "so far"))).length, 2);
  assert.equal((await totals(line(1, "closing") + line(2, "closing") + line(3, "closing"))).length, 3);
  await assert.rejects(totals(line(1, "closing")), /broke off/);
  await assert.rejects(totals(line(1, "so far") + line(2, "so far").slice(0, 9)), /broke off/);
});

test("a feed passes no gap unless it is told to", async () => {
  const opened = stage(() => null).client.genesis.time;
  const [before, ended] = [opened + 1_000_000n, opened + 2_000_000n];
  const dateOf = (time: bigint) => new Date(Number(time / 1000n));
  const first = (wholeSince: bigint, paging: object) => {
    const time = dateOf(wholeSince).toISOString().replace("Z", "000Z");
    const items = [{ cursor: `${ended}-1-9-1`, time, kind: "credit", amount: "5", balance: "5", transfer: null }];
    const freshness = { as_of: time, whole_since: time, behind: false, unchecked: false };
    const page = { items, next: null, read_token: `${new sdk.ReadToken()}`, ...freshness };
    return all(stage(() => page).client.archive.feed(merchant(0).address, paging), 1);
  };
  for (const paging of [{}, { cursor: "0-0-0-0" }, { cursor: `${before}-1-9-0` }, { from: dateOf(before) }]) {
    await assert.rejects(first(ended, paging), { reason: "gap" });
    assert.equal((await first(ended, { ...paging, acceptGaps: true })).length, 1);
    assert.equal((await first(opened, paging)).length, 1, "a recovered network is whole from its opening");
  }
  assert.equal((await first(ended, { cursor: `${ended}-1-9-0` })).length, 1);
});

test("a page that is unchecked, or reaches back to a gap, is an error unless that is accepted", async () => {
  const opened = stage(() => null).client.genesis.time;
  const show = (time: bigint) => new Date(Number(time / 1000n)).toISOString();
  const ask = (said: object, paging = {}) => {
    const sound = { items: [], next: null, read_token: `${new sdk.ReadToken()}`, behind: false, unchecked: false };
    const { archive } = stage(() => ({ ...sound, as_of: show(opened), ...said })).client;
    return archive.history(merchant(0).address, { ...ONCE, ...paging });
  };
  const gap = { whole_since: show(opened + 2_000n) };
  await assert.rejects(ask({ unchecked: true }), /could not check/);
  for (const next of [null, `${opened + 1_000n}-1-9-0`]) await assert.rejects(ask({ ...gap, next }), { code: "gap" });
  await ask({ ...gap, next: `${opened + 3_000n}-1-9-0` });
  await ask({ whole_since: show(opened) });
  await ask({ ...gap, unchecked: true }, { acceptGaps: true, acceptUnchecked: true });
});

test("a feed leaves an archive that is behind or has a gap, and says so if all are", async () => {
  const time = "2099-01-01T00:00:00.000000Z";
  const items = [{ cursor: "1-1-9-1", time, kind: "credit", amount: "5", balance: "5", transfer: null }];
  const freshness = { as_of: time, whole_since: null, behind: false, unchecked: false };
  const sound = { items, next: null, read_token: `${new sdk.ReadToken()}`, ...freshness };
  for (const [reason, fault] of Object.entries({ behind: { behind: true }, gap: { whole_since: time } })) {
    const first = (gateways: string[], patienceMs: number) => {
      const { client } = stage(({ host }) => (host === "a" ? { ...sound, ...fault, items: [] } : sound), { gateways });
      return all(client.archive.feed(merchant(0).address, { patienceMs, signal: AbortSignal.timeout(30_000) }), 1);
    };
    assert.equal((await first(["http://a", "http://b"], 30_000)).length, 1);
    await assert.rejects(first(["http://a"], 0), { reason });
  }
});

test("a job's list comes from the gateway whose archive has no gap", async () => {
  const time = "2099-01-01T00:00:00.000000Z";
  const page = {
    items: [],
    next: null,
    read_token: `${new sdk.ReadToken()}`,
    as_of: time,
    behind: false,
    unchecked: false,
  };
  const list = (gateways: string[]) => {
    const { client } = stage(({ host }) => ({ ...page, whole_since: host === "a" ? time : null }), { gateways });
    return client.archive.operations(merchant(0).address, "refund", { wholeSince: 1n });
  };
  assert.equal((await list(["http://a", "http://b"])).wholeSince, null);
  await assert.rejects(list(["http://a"]), { reason: "gap" });
});

test("totals and statements say when their days began before a recovery", async (context) => {
  const recovered = createServer(async (request, reply) => {
    const answer = await fetch(`${access.gateways}${request.url}`, {
      headers: request.headers as Record<string, string>,
    });
    const headers = {
      "read-token": answer.headers.get("read-token") ?? "",
      unchecked: "false",
      "whole-since": "1970-01-01T00:00:07.000000Z",
    };
    reply.writeHead(answer.status, headers).end(await answer.text());
  });
  await once(recovered.listen(0, "127.0.0.1"), "listening");
  context.after(() => recovered.close().closeAllConnections());
  const caveatsAt = async (gateways: string) => {
    const { archive } = new sdk.Client(client.genesis, { ...access, gateways });
    const account = merchant(0).address;
    const lists = [await archive.totals(account, day, PATIENT), await all(archive.statement(account, day, PATIENT))];
    return lists.map((lines) => lines.at(-1)?.wholeSince);
  };
  const port = (recovered.address() as AddressInfo).port;
  assert.deepEqual(await caveatsAt(`http://127.0.0.1:${port}`), [7_000_000n, 7_000_000n]);
  assert.deepEqual(await caveatsAt(`${access.gateways}`), [undefined, undefined]);
});
