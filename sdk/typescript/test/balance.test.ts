// Q2 to Q5 against a gateway whose proofs are all true, and chosen to mislead.

import assert from "node:assert/strict";
import crypto from "node:crypto";
import { test } from "node:test";
import { bucketOf } from "../src/account.js";
import { routeOf } from "../src/directory.js";
import { type Directory, GOVERNANCE, Reading, ReadToken, Wallet } from "../src/index.js";
import { eventually } from "./processes.js";
import {
  attested,
  type Call,
  FARE,
  GENESIS,
  json,
  listed,
  NOW,
  reading,
  receipt,
  type Scene,
  shown,
  stage,
} from "./stage.js";

/** By the genesis its bucket is shard 0's. */
const PAYEE = FARE.transfer.payee;
const holding = (balance: bigint, ...owners: number[]) => ({ address: PAYEE, balance, owners });

/** All buckets have gone to `shard`. */
function movedTo(shard: number, more: Partial<Directory> = {}): Directory {
  return { ...GENESIS.directory, version: 5n, placement: [[0, { shard, generation: 2 }]], ...more };
}

/** It has seen a credit go to shard 1, as the fifth entry from shard 0. */
function afterFare(): ReadToken {
  const token = new ReadToken();
  token.observeReceipt(receipt("7 votes"));
  return token;
}

function afterReading(scene: Scene): ReadToken {
  const token = new ReadToken();
  token.observeReading(reading(scene));
  return token;
}

/** The balance, or why there is none after one attempt. */
async function read(readToken: ReadToken, answer: (call: Call, turn: number) => unknown) {
  return stage(answer, { readToken })
    .client.balance(PAYEE, { patienceMs: 0 })
    .then(
      ({ balance }) => balance,
      (error) => error.reason,
    );
}

test("a balance must be the account's, recent, and as far on as the token", async () => {
  const scene = { shard: 1, account: holding(250n, 1), counts: { 0: [0n, 5n] } } satisfies Scene;
  const after = (change: Partial<Scene>, token = afterFare()) => read(token, () => shown({ ...scene, ...change }));
  assert.equal(await after({}), 250n);
  assert.equal(await after({ counts: { 0: [9n, 4n] } }), "stale");
  assert.equal(await after({ ageMs: 10_001 }), "stale");
  assert.equal(await after({ ageMs: -10_001 }), "stale");
  assert.equal(await after({ height: 99n }, afterReading({ shard: 1, height: 100n })), "stale");
  assert.equal(await after({}, afterReading({ shard: 0, counts: { 1: [0n, 1n] } })), "stale");
  assert.equal(
    await after({ account: { ...scene.account, address: Wallet.demo(GENESIS, "wallet", 7).address } }),
    "bad-answer",
  );
  assert.equal(await after({ account: undefined }), "bad-answer");
});

test("a balance that its proof does not show is refused", async () => {
  const forged = reading({ shard: 0, account: holding(1n, 0) });
  forged.account?.page.fill([PAYEE, 2n]);
  assert.equal(await read(new ReadToken(), () => ({ reading: json(Reading, forged) })), "bad-answer");
});

test("an attested balance is held to all that a proven one is", async () => {
  const scene = { shard: 1, account: holding(250n, 1), counts: { 0: [0n, 5n] } } satisfies Scene;
  const after = (answer: unknown) => read(afterFare(), () => answer);
  assert.equal(await after(attested(scene)), 250n);
  assert.equal(await after(attested({ ...scene, account: holding(0n, 1) })), 0n);
  assert.equal(await after(attested(scene, { balance: 251n })), "bad-answer");
  assert.equal(
    await after({ ...attested(scene), reading: attested({ ...scene, height: 101n }).reading }),
    "bad-answer",
  );
  const stranger = { ...scene.account, address: Wallet.demo(GENESIS, "wallet", 7).address };
  assert.equal(await after(attested({ ...scene, account: stranger })), "bad-answer");
  assert.equal(await after(attested({ ...scene, counts: { 0: [0n, 4n] } })), "stale");
  assert.equal(await after(attested({ ...scene, ageMs: 10_001 })), "stale");

  // The account has moved to shard 0, which lacks the credit that its earlier owner has sent on.
  const moved = (received: bigint) => (call: Call) =>
    call.path.endsWith("/reading")
      ? shown({ shard: 1, counts: { 0: [3n, 5n] } })
      : attested({ shard: 0, account: holding(250n, 1, 0), counts: { 1: [5n, received] } });
  assert.equal(await read(afterFare(), moved(2n)), "stale");
  assert.equal(await read(afterFare(), moved(3n)), 250n);
});

/** It has read 96 busy shards, each of which had sent shard 1 five credits, and applied three of its. */
function afterManyReadings(): ReadToken {
  const [token, model] = [new ReadToken(), reading({ shard: 0, counts: { 0: [5n, 3n], 1: [5n, 3n] } })];
  for (let shard = 2; shard < 98; shard++) {
    token.observeReading({ ...model, at: { ...model.at, header: { ...model.at.header, shard } } });
  }
  return token;
}

const withAll = (received: bigint): Partial<Scene> => ({
  shards: 98,
  counts: Object.fromEntries(Array.from({ length: 98 }, (_, shard) => [shard, [3n, received]])),
});

test("a long token is sent in part, follows the account to another shard, and still refuses a stale balance", async () => {
  const answer = (received: bigint) => shown({ shard: 1, account: holding(250n, 1), ...withAll(received) });
  assert.ok(afterManyReadings().toString().length > 7_000);
  assert.equal(await read(afterManyReadings(), () => answer(4n)), "stale");

  const asLateAsAllowed = (call: Call) =>
    call.path === "/v1/directory"
      ? listed(GENESIS.directory)
      : answer(call.token.shardsWithCounts.includes(1) ? 5n : 4n);
  const { client, calls } = stage(asLateAsAllowed, { readToken: afterManyReadings() });
  assert.equal((await client.balance(PAYEE)).balance, 250n);
  assert.ok(calls.every((call) => call.token.toString().length < 4_000));
});

test("a shortened token refuses the readings from before its counts were reached", async () => {
  const at = (shard: number, height: bigint) => ({ shard, height, ...withAll(height < 100n ? 4n : 5n) });
  const gateway = (height: bigint) => (call: Call) => shown(at(Number(call.path.split("/")[3]), height));
  const shortened = (height: bigint) =>
    stage(gateway(height), { readToken: afterManyReadings() }).client.shortenReadToken({ patienceMs: 0 });

  await assert.rejects(shortened(99n), { reason: "stale" });
  const token = await shortened(100n);
  assert.ok(token.toString().length < 4_000);
  assert.deepEqual(
    [99n, 100n].map((height) => token.isCoveredBy(reading(at(1, height)))),
    [false, true],
  );
});

test("a read is remembered, so that the next cannot go back", async () => {
  const token = new ReadToken();
  assert.equal(await read(token, () => shown({ shard: 0, height: 100n, account: holding(2n, 0) })), 2n);
  assert.equal(await read(token, () => shown({ shard: 0, height: 99n, account: holding(1n, 0) })), "stale");
});

test("an old owner's last word is refused, once the token has seen the move or a directory that may hold it", async () => {
  const oldOwner = (directory: unknown) => (call: Call) =>
    call.path === "/v1/directory" ? directory : shown({ shard: 0, account: holding(1n, 0) });
  const sawDirectory = () => afterReading({ shard: 1, directory: movedTo(1) });
  const unmoved = { ...GENESIS.directory, version: 5n };

  assert.equal(await read(afterReading({ shard: 1, dependencies: [[0, 101n]] }), oldOwner(null)), "stale");
  assert.equal(await read(sawDirectory(), oldOwner(listed(movedTo(1)))), "stale");
  assert.equal(await read(sawDirectory(), oldOwner(listed(GENESIS.directory))), "stale");
  assert.equal(await read(sawDirectory(), oldOwner(listed(unmoved, movedTo(1)))), "bad-answer");
  assert.equal(await read(sawDirectory(), oldOwner(listed(unmoved))), 1n);
});

test("a credit on its way through an old owner is waited for", async () => {
  const forwarded: Scene = { shard: 1, counts: { 0: [8n, 5n] } };
  const gateway = (oldOwner: Scene, applied: bigint) => (call: Call, turn: number) => {
    if (call.path === "/v1/shards/1/reading") return shown(oldOwner);
    const received = turn === 0 ? 7n : applied;
    return shown({ shard: 0, counts: { 1: [5n, received] }, account: holding(received === 8n ? 250n : 0n, 1, 0) });
  };
  assert.equal(await read(afterFare(), gateway(forwarded, 8n)), 250n);
  assert.equal(await read(afterFare(), gateway(forwarded, 7n)), "stale");
  assert.equal(await read(afterFare(), gateway({ shard: 1, counts: { 0: [7n, 4n] } }, 7n)), "stale");
  assert.equal(await read(afterFare(), gateway({ shard: 0 }, 7n)), "bad-answer");
});

test("an earlier owner is heard only from after the handover, and its debits join the token", async () => {
  const gateway = (height: bigint) => (call: Call) =>
    call.path === "/v1/shards/1/reading"
      ? shown({ shard: 1, height, counts: { [GOVERNANCE]: [8n, 0n] } })
      : shown({ shard: 0, dependencies: [[1, 20n]], account: holding(750n, 1, 0) });
  const token = new ReadToken();
  assert.equal(await read(token, gateway(19n)), "stale");
  assert.equal(await read(token, gateway(20n)), 750n);
  assert.ok(!token.isCoveredBy(reading({ shard: GOVERNANCE, counts: { 1: [0n, 7n] } })));
});

test("once a move has settled no earlier owner is visited, and a reading that lists a retired one is refused", async () => {
  const history = { height: 70n, root: "b0".repeat(32) };
  const retired = movedTo(0, { version: 9n, retired: [{ shard: 1, version: 9n, history }] });
  const gateway = (account: Scene["account"]) => (call: Call) => {
    assert.ok(!call.path.startsWith("/v1/shards"));
    return call.path === "/v1/directory" ? listed(retired) : shown({ shard: 0, account });
  };
  const token = () => afterFare().merge(afterReading({ shard: GOVERNANCE, directory: retired }));
  assert.equal(await read(token(), gateway({ ...holding(250n, 0), generation: 2 })), 250n);
  assert.equal(await read(token(), gateway(holding(0n, 1, 0))), "stale");
});

test("a header from before the flush that the directory lists is refused", async () => {
  const flushed = { ...GENESIS.directory, version: 5n, flushed: [0n, 20n, 0n] };
  const gateway = (height: bigint) => (call: Call) =>
    call.path === "/v1/directory" ? listed(flushed) : shown({ shard: 0, height, account: holding(1n, 0) });
  assert.equal(await read(afterReading({ shard: 1, directory: flushed }), gateway(19n)), "stale");
  assert.equal(await read(afterReading({ shard: 1, directory: flushed }), gateway(20n)), 1n);
});

test("a read drops a retired shard from the token, which still demands the directory that retired it", async () => {
  const history = { height: 70n, root: "b0".repeat(32) };
  const retired = { ...GENESIS.directory, version: 9n, retired: [{ shard: 1, version: 9n, history }] };
  const gateway = (call: Call) =>
    call.path === "/v1/directory"
      ? listed(retired)
      : shown({ shard: 0, counts: { 1: [4n, 6n] }, account: holding(1n, 0) });
  const readToken = afterReading({ shard: 1, counts: { 0: [6n, 4n] } });
  const { client } = stage(gateway, { readToken });
  await client.directory();
  await client.balance(PAYEE);
  assert.equal(readToken.toString(), afterReading({ shard: 0, directory: retired }).toString());
});

test("a retirement that only a ledger shard's copy lists takes nothing out of the token", async () => {
  const history = { height: 70n, root: "b0".repeat(32) };
  const copy = { ...GENESIS.directory, version: 9n, retired: [{ shard: 1, version: 1n, history }] };
  const gateway = (call: Call) =>
    call.path === "/v1/directory"
      ? { ...listed(copy), ...shown({ shard: 0, directory: copy }) }
      : shown({ shard: 0, account: holding(1n, 0) });
  const readToken = afterReading({ shard: 1, height: 100n });
  const { client } = stage(gateway, { readToken });
  assert.equal((await client.directory()).version, 9n);
  await client.balance(PAYEE);
  assert.ok(!readToken.isCoveredBy(reading({ shard: 1, height: 99n })));
});

test("a ledger shard's copy does not stand in for the directory that the token has seen", async () => {
  const copy = { ...GENESIS.directory, version: 99n };
  const gateway = (call: Call) =>
    call.path === "/v1/directory"
      ? { ...listed(copy), ...shown({ shard: 1, directory: copy }) }
      : shown({ shard: 0, account: holding(1n, 0) });
  assert.equal(await read(afterReading({ shard: 1, directory: movedTo(1) }), gateway), "stale");
});

test("nor does it hide a flush or a move that governance's directory lists", async () => {
  const copy = { ...GENESIS.directory, version: 99n };
  for (const governed of [{ ...GENESIS.directory, version: 5n, flushed: [0n, 20n, 0n] }, movedTo(0)]) {
    let directory: unknown = listed(governed);
    const gateway = (call: Call) =>
      call.path === "/v1/directory" ? directory : shown({ shard: 0, height: 19n, account: holding(1n, 0) });
    const { client } = stage(gateway);
    await client.directory();
    directory = { ...listed(copy), ...shown({ shard: 1, directory: copy }) };
    assert.equal((await client.directory()).version, 99n);
    await assert.rejects(client.balance(PAYEE, { patienceMs: 0 }), { reason: "stale" });
  }
});

test("a list's false read token is taken back once a later header refutes it, and what was proven stays", async () => {
  const address = Wallet.demo(GENESIS, "wallet", 0).address;
  const shard = routeOf(GENESIS.directory, bucketOf(address)).shard;
  const boast = new ReadToken();
  boast.observeReading(reading({ shard, height: 1n << 40n }));
  const page = {
    items: [],
    next: null,
    as_of: new Date(NOW).toISOString(),
    behind: false,
    whole_since: null,
    unchecked: false,
    read_token: `${boast}`,
  };
  const world = { laterMs: 0, height: 100n };
  const proven = () =>
    shown({ shard, height: world.height, ageMs: -world.laterMs, account: { address, balance: 7n, owners: [shard] } });
  const { client } = stage(({ path }) => (path.endsWith("/history") ? page : proven()), {
    now: () => NOW + world.laterMs,
  });
  const read = () => client.balance(address, { patienceMs: 0 });
  const list = () => client.archive.history(address, { patienceMs: 0 });
  assert.equal((await read()).balance, 7n);
  await list();
  await assert.rejects(read(), /lacks what the read token has seen/);
  world.laterMs = 16_000;
  await assert.rejects(read(), /lacks what the read token has seen/);
  await eventually("the token is taken back", () => client.readToken.isCoveredBy(reading({ shard })));
  assert.ok(!client.readToken.isCoveredBy(reading({ shard, height: 99n })));
  assert.equal((await read()).balance, 7n);
  await assert.rejects(list(), { code: "bad-answer" });
});

// f8-clients-13.
test("a false read token is taken back 15 s after a read has first failed, however patient that is", async (t) => {
  const address = Wallet.demo(GENESIS, "wallet", 0).address;
  const [shard, boast] = [routeOf(GENESIS.directory, bucketOf(address)).shard, new ReadToken()];
  boast.observeReading(reading({ shard, height: 1n << 40n }));
  const stored = await afterHearing(`${boast}`, new ReadToken());
  t.mock.timers.enable({ apis: ["setTimeout", "Date"], now: NOW });
  t.mock.method(performance, "now", () => Date.now() - NOW);
  // On another thread, a signature would take real time, which this clock does not wait for.
  const { verify } = crypto;
  type Checked = [null, Buffer, crypto.KeyObject, Buffer, ((error: null, isGood: boolean) => void)?];
  t.mock.method(crypto, "verify", (...[none, digest, key, signature, done]: Checked) => {
    const isGood = verify(none, digest, key, signature);
    done?.(null, isGood);
    return isGood;
  });
  const answer = () => shown({ shard, ageMs: NOW - Date.now(), account: { address, balance: 7n, owners: [shard] } });
  const { client } = stage(answer, { now: () => Date.now() });
  client.readToken.merge(ReadToken.parse(`${stored}`));
  let hasEnded = false;
  const read = client.balance(address, { patienceMs: 60_000 }).finally(() => {
    hasEnded = true;
  });
  while (!hasEnded && Date.now() < NOW + 20_000) {
    await new Promise((done) => setImmediate(done));
    t.mock.timers.tick(10);
  }
  assert.ok(hasEnded);
  assert.equal((await read).balance, 7n);
});

test("a token is refuted by what was never sent, and not by a credit that is still on its way", () => {
  const token = new ReadToken();
  token.observeReading(reading({ shard: 0, counts: { 1: [5n, 0n] } }));
  const scenes = [
    { shard: 1 },
    { shard: 0xffff },
    ...[5n, 4n].map((it) => ({ shard: 0, counts: { 1: [it, 0n] as [bigint, bigint] } })),
  ];
  assert.deepEqual(
    scenes.map((it) => token.isRefutedBy(reading(it))),
    [false, false, false, true],
  );
});

/** A client's token after a page that claims `lie`. */
async function afterHearing(lie: string, readToken: ReadToken): Promise<ReadToken> {
  const page = { items: [], next: null, as_of: new Date(NOW).toISOString(), behind: false, whole_since: null };
  const { client } = stage(() => ({ ...page, unchecked: false, read_token: lie }), { readToken });
  await client.archive.history(FARE.transfer.payee, { patienceMs: 0 });
  return client.readToken;
}

test("a list's false read token is taken back by a client that was given it as a text", async () => {
  const address = Wallet.demo(GENESIS, "wallet", 0).address;
  const shard = routeOf(GENESIS.directory, bucketOf(address)).shard;
  const [boast, seen, world] = [new ReadToken(), new ReadToken(), { laterMs: 0 }];
  const { at, ...rest } = reading({ shard, height: 1n << 40n });
  boast.observeReading({ ...rest, at: { ...at, header: { ...at.header, directoryVersion: 1n << 40n } } });
  seen.observeReading(reading({ shard }));
  const [proven, stored] = [`${seen}`, `${await afterHearing(`${boast}`, seen)}`];
  const { client } = stage(
    () => shown({ shard, ageMs: -world.laterMs, account: { address, balance: 7n, owners: [shard] } }),
    { now: () => NOW + world.laterMs },
  );
  client.readToken.merge(ReadToken.parse(stored));
  for (const laterMs of [0, 16_000]) {
    world.laterMs = laterMs;
    await assert.rejects(client.balance(address, { patienceMs: 0 }), /lacks what the read token has seen/);
  }
  await eventually("the token is taken back", () => `${client.readToken}` === proven);
  assert.equal((await client.balance(address, { patienceMs: 0 })).balance, 7n);
});

test("a list cannot say that a top-up has landed", async () => {
  const [seen, lie, paid] = [new ReadToken(), new ReadToken(), receipt("7 votes")];
  for (const token of [seen, lie]) token.observeReceipt(paid);
  lie.markLanded(paid.transfer.payee, lie);
  assert.ok((await afterHearing(`${lie}`, seen)).awaitedBy(paid.transfer.payee, NOW));
});

test("a gateway that only repeats another's false read token is still believed", async () => {
  const [address, boast] = [Wallet.demo(GENESIS, "wallet", 0).address, new ReadToken()];
  boast.observeReading(reading({ shard: 0, height: 1n << 40n }));
  const page = {
    items: [],
    next: null,
    as_of: new Date(NOW).toISOString(),
    behind: false,
    whole_since: null,
    unchecked: false,
  };
  const world = { laterMs: 0 };
  const { client } = stage(
    ({ host, path, token }, turn) => {
      if (host === "a") return turn === 0 ? { ...page, read_token: `${boast}` } : Promise.reject("down");
      return path.endsWith("/history")
        ? { ...page, read_token: `${token}` }
        : shown({ shard: 0, ageMs: -world.laterMs });
    },
    { gateways: ["http://a", "http://b"], now: () => NOW + world.laterMs },
  );
  const list = () => client.archive.history(address, { patienceMs: 20_000 });
  await list().then(list);
  for (const laterMs of [0, 16_000]) {
    world.laterMs = laterMs;
    await assert.rejects(client.balance(address, { patienceMs: 0 }));
  }
  await eventually("the token is taken back", () => client.readToken.isCoveredBy(reading({ shard: 0 })));
  assert.deepEqual((await list()).items, []);
});
