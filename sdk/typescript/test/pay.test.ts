// M4 against gateways that fail and lie.

import assert from "node:assert/strict";
import { test } from "node:test";
import { hexToBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import { addressOf } from "../src/account.js";
import { Client, DemoAccount, encode, genesisHash, type Payment, ReadToken, Receipt, Wallet } from "../src/index.js";
import { PATIENT } from "./processes.js";
import { VERDICTS } from "./repository.js";
import { FARE, GENESIS, json, listed, NOW, problem, receipt, stage } from "./stage.js";

const ONCE = { patienceMs: 0 };
const settled = (name: string) => ({ outcome: "paid", receipt: json(Receipt, receipt(name)) });
const word = (payment: Payment) => ("reason" in payment ? `${payment.outcome}: ${payment.reason}` : payment.outcome);
const bytes = (hex: string) => ({ bytes: base64.encode(hexToBytes(hex)) });

test("the same bytes go to one gateway after another, until a receipt verifies", async () => {
  const turns = [
    () => Promise.reject(new TypeError("connection refused")),
    () => problem(504, "unknown", { outcome: "unknown", reason: "busy" }),
    () => settled("6 votes"),
    () => new Response("<html>Bad gateway</html>", { status: 502 }),
    () => new Promise(() => {}),
    () => settled("7 votes"),
  ];
  const { client, calls } = stage((_, turn) => turns[turn]?.(), { gateways: ["http://a", "http://b/"] });
  assert.equal(word(await client.pay(FARE, PATIENT)), "paid");
  assert.equal(calls.map((call) => call.host).join(""), "ababab");
  assert.equal(new Set(calls.map((call) => call.body)).size, 1);
  assert.equal(client.readToken.toString(), VERDICTS.tokens[0].token);
});

test("only a receipt says what happened, whatever the gateway calls it", async () => {
  const answers: [unknown, string][] = [
    [settled("declined"), "declined"],
    [settled("expired"), "expired"],
    [problem(402, "declined", { ...settled("5 commits"), outcome: "declined" }), "paid"],
    [settled("declined, passed off as paid"), "unknown: bad-answer"],
    [{ outcome: "paid" }, "unknown: bad-answer"],
    [{ outcome: "paid", receipt: { bytes: "?" } }, "unknown: bad-answer"],
    [null, "unknown: bad-answer"],
    [problem(402, "declined", { outcome: "declined" }), "unknown: other"],
    [problem(422, "invalid", { outcome: "invalid" }), "unknown: other"],
    [problem(404, "not-found", { reason: "not-in-archive" }), "unknown: other"],
    [problem(504, "unknown", { reason: "stalled" }), "unknown: stalled"],
    [problem(504, "unknown", { reason: "past-grace" }), "unknown: other"],
    [problem(401, "unauthorized"), "unknown: unauthorized"],
    [new Response(new ReadableStream({ pull: (it) => it.enqueue(new Uint8Array(1 << 20)) })), "unknown: unreachable"],
  ];
  for (const [answer, expected] of answers) {
    assert.equal(word(await stage(() => answer).client.pay(FARE, ONCE)), expected, JSON.stringify(answer));
  }
});

test("a true receipt of another fare opens nothing, and leaves the token alone", async () => {
  const { client } = stage(() => settled("7 votes"));
  const [before, { payee, amount }] = [client.readToken.toString(), FARE.transfer];
  const another = await client.sign(Wallet.demo(GENESIS, "wallet", 0), { to: payee, amount });
  assert.equal(word(await client.pay(another, ONCE)), "unknown: bad-answer");
  assert.equal(client.readToken.toString(), before);
});

test("a fare carries the credits to its payer that the token has seen, and no other fare does", async () => {
  const topUp = ReadToken.parse(VERDICTS.tokens[0].token);
  const { payer, payee } = FARE.transfer;
  const held = () => problem(504, "unknown", { outcome: "unknown", reason: "awaiting-credit" });
  const { client, calls } = stage(held, { readToken: topUp });
  const wallets = [0, 1, 2, 3].map((number) => Wallet.demo(GENESIS, "wallet", number));
  const tap = await client.sign(wallets.find((it) => it.address === payee) as Wallet, { to: payer, amount: 1n });
  assert.equal(word(await client.pay(tap, ONCE)), "unknown: awaiting-credit");
  await client.pay(FARE, ONCE);
  assert.deepEqual(
    calls.map((call) => call.token.toString()),
    [topUp.toString(), new ReadToken().toString()],
  );
});

test("a transfer or receipt of the network before a recovery is never called invalid", async () => {
  const fetch = () => assert.fail("nothing is sent");
  for (const recovered of [{ version: 6, continues: [GENESIS.network] }, { version: 5 }]) {
    const client = new Client({ ...GENESIS, network: "07".repeat(16), ...recovered }, { gateways: "http://a", fetch });
    assert.equal(word(await client.pay(FARE, ONCE)), "unknown: other-network");
    await assert.rejects(client.verify(encode(Receipt, receipt("7 votes")), ONCE), { code: "other-network" });
  }
});

test("what is invalid is never sent", async () => {
  const { client, calls } = stage(() => settled("7 votes"));
  const raised = { ...FARE, transfer: { ...FARE.transfer, amount: 251n } };
  assert.equal(word(await client.pay(raised)), "invalid: BadSignature");
  assert.deepEqual(calls, []);
  for (const fare of [{ amount: -1n }, { amount: 1n << 64n }, { reference: "a\nb" }, { lifetimeMs: 120_001 }]) {
    await assert.rejects(
      client.sign(Wallet.demo(GENESIS, "wallet", 0), { to: FARE.transfer.payee, amount: 1n, ...fare }),
    );
  }
});

test("later committees are fetched page by page, and must be vouched for", async () => {
  const outcome = async (pages: string[][]) => {
    const introductions = () => pages.shift()?.map((name) => bytes(VERDICTS.introductions[name])) ?? [];
    const { client } = stage(({ body }) =>
      body ? settled("the third committee") : { introductions: introductions() },
    );
    return word(await client.pay(FARE, ONCE));
  };
  assert.equal(await outcome([["epoch 1"], ["epoch 2"]]), "paid");
  assert.equal(await outcome([["epoch 1"], ["epoch 1"], ["epoch 2"]]), "unknown: bad-answer");
  assert.equal(await outcome([["self-made", "epoch 2"]]), "unknown: bad-answer");
});

test("past its grace a transfer is looked up, and the archive's no is no proof", async () => {
  const outcome = async (answer: unknown) => {
    const { client, calls } = stage((_, turn) => (turn === 0 ? problem(504, "unknown") : answer), {
      now: () => NOW + 90_001,
    });
    const payment = await client.pay(FARE, ONCE);
    assert.equal(calls[1]?.path, `/v1/transfers/${receipt("7 votes").settlement.id}`);
    return word(payment);
  };
  assert.equal(await outcome(settled("7 votes")), "paid");
  assert.equal(await outcome(problem(404, "not-found")), "unknown: not-in-archive");
  assert.equal(await outcome(problem(501, "no-archive")), "unknown: past-grace");
  assert.equal(await outcome(problem(503, "behind")), "unknown: other");
});

test("not even a trusted gateway is believed that a transfer never ran", async () => {
  const outcome = async (ofTrusted: () => unknown, ageMs = 90_001) => {
    const answer = ({ host }: { host: string }) => (host === "b" ? ofTrusted() : problem(404, "not-found"));
    const { client } = stage(answer, { trustedGateway: "http://b/", now: () => NOW + ageMs });
    return [word(await client.pay(FARE, ONCE)), word(await client.pay(FARE, ONCE))];
  };
  assert.deepEqual(await outcome(() => problem(404, "not-found")), Array(2).fill("unknown: not-in-archive"));
  assert.deepEqual(await outcome(() => problem(503, "behind")), ["unknown: not-in-archive", "unknown: other"]);
  assert.deepEqual(await outcome(() => problem(404, "not-found"), 0), ["unknown: other", "unknown: other"]);
});

test("a caller can give up, and the outcome is unknown", async () => {
  const stop = new AbortController();
  const { client, calls } = stage(() => new Promise(() => setTimeout(() => stop.abort())));
  assert.equal(word(await client.pay(FARE, { ...PATIENT, signal: stop.signal })), "unknown: timed-out");
  assert.equal(calls.length, 1);
});

test("a genesis other than the pinned one is refused", async () => {
  const [pinned, other] = [genesisHash(hexToBytes(VERDICTS.genesis)), `0100ff${VERDICTS.genesis.slice(6)}`];
  const serving = (hex: string) => ({
    gateways: "http://a",
    fetch: async () => Response.json({ ...bytes(hex), hash: pinned }),
  });
  assert.equal((await Client.connect(pinned, serving(VERDICTS.genesis))).genesis.network, FARE.transfer.network);
  await assert.rejects(Client.connect(pinned, serving(other), ONCE), /not the one that is pinned/);
});

test("nothing is signed for a payee that is off the curve", async () => {
  const { client } = stage(() => assert.fail("it was sent"));
  const card = { address: Wallet.demo(GENESIS, "wallet", 0).address, sign: () => assert.fail("it was signed") };
  const to = addressOf(Uint8Array.from({ length: 32 }, (_, at) => (at === 0 ? 2 : 0)));
  await assert.rejects(client.sign(card, { to, amount: 1n }), /nobody can hold the key/);
});

test("on a real network no demo account is handed out, and nothing is signed for one's address", async () => {
  const real = new Client({ ...GENESIS, derivedKeys: false }, { gateways: "http://a" });
  assert.throws(() => Wallet.demo(real.genesis, "merchant", 5_000), DemoAccount);

  const card = new Wallet(Wallet.newSeed());
  for (const { address } of [Wallet.demo(GENESIS, "merchant", 0), Wallet.demo(GENESIS, "wallet", 99)]) {
    for (const to of [address, address.toUpperCase()]) {
      await assert.rejects(real.sign(card, { to, amount: 1n }), DemoAccount);
    }
  }
  await real.sign(card, { to: new Wallet(Wallet.newSeed()).address, amount: 1n });
});

test("every top-up of a batch is awaited, though the token's text stays short", () => {
  const [token, paid] = [new ReadToken(), receipt("7 votes")];
  const riders = Array.from({ length: 100 }, (_, number) => Wallet.demo(GENESIS, "wallet", number).address);
  for (const payee of riders) token.observeReceipt({ ...paid, transfer: { ...paid.transfer, payee } });
  const awaiting = (it: ReadToken) => riders.filter((rider) => it.awaitedBy(rider, NOW)).length;
  assert.deepEqual([token, new ReadToken().merge(token), ReadToken.parse(`${token}`)].map(awaiting), [100, 100, 100]);
  assert.equal(riders.filter((it) => ReadToken.parse(`${token}`).awaitedBy(it, NOW + 601_000)).length, 16);
  for (const rider of riders) token.markLanded(rider, token.forAccount(rider));
  assert.equal(awaiting(token), 0);
});

test("a batch whose signal has aborted already takes nothing", async () => {
  const { client, calls } = stage(() => settled("7 votes"));
  await assert.rejects(
    client.payAll([FARE], () => {}, { signal: AbortSignal.abort() }),
    { name: "AbortError" },
  );
  assert.deepEqual(calls, []);
});

test("a new client's batch hears governance once", async () => {
  const answer = ({ body }: { body: unknown }) => (body ? settled("7 votes") : listed(GENESIS.directory));
  const [{ client, calls }, ended] = [stage(answer, { trustGenesis: false }), [] as string[]];
  await client.payAll(Array<typeof FARE>(50).fill(FARE), (it) => ended.push(it.outcome), PATIENT);
  assert.deepEqual([ended, calls.filter((it) => it.path === "/v1/directory").length], [Array(50).fill("paid"), 1]);
});

test("a top-up that a text does not name is awaited by the gateway too, also if a list gave that text", () => {
  const [token, paid, reader] = [new ReadToken(), receipt("7 votes"), new ReadToken()];
  const riders = Array.from({ length: 20 }, (_, number) => Wallet.demo(GENESIS, "wallet", number).address);
  for (const payee of riders) token.observeReceipt({ ...paid, transfer: { ...paid.transfer, payee } });
  reader.hear(ReadToken.parse(`${token}`));
  const sent = (it: ReadToken, rider: string) => ReadToken.parse(`${it.awaitedBy(rider, NOW) ?? new ReadToken()}`);
  const awaiting = (it: ReadToken) => riders.filter((rider) => sent(it, rider).awaitedBy(rider, NOW)).length;
  assert.deepEqual([ReadToken.parse(`${token}`), reader].map(awaiting), [20, 20]);
});
