// P8 to P15 through the SDK and its gate, before real validators.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";
import { Gate, type GateOptions } from "../src/gate/index.js";
import * as sdk from "../src/index.js";
import { eventually, PATIENT } from "./processes.js";
import { problem } from "./stage.js";
import { faresIn } from "./station.js";
import { inAnHour, merchant, newKey, rider, transit } from "./transit.js";

const { network, access, client, submit, grant, issue, balance } = await transit({ after });
const [to, other] = [merchant(0).address, merchant(1).address];
const word = (it: sdk.Submission) => ("denial" in it ? it.denial : "reason" in it ? it.reason : it.outcome);

test("each outcome of an operation is told apart", async () => {
  const card = await issue(rider(0), 20_000n);
  const debits = [
    [{ amount: 250n, reference: "é".repeat(32) }, "paid"],
    [{ amount: 1n, expected: 0n }, "unexpected-total"],
    [{ amount: 19_751n }, "over-limit"],
    [{ amount: 9_746n }, "declined"],
    [{ amount: 1n, lifetimeMs: -5_000 }, "expired"],
    [{ amount: 0n }, "ZeroAmount"],
  ] as const;
  for (const [debit, expected] of debits)
    assert.equal(word(await submit(card, { kind: "debit", to, ...debit })), expected);
  assert.equal(await balance(rider(0)), 9_750n);
});

test("a resend pays once, and the receipt of another operation settles nothing", async () => {
  const card = await issue(rider(1));
  const sign = () => client.signOperation(card, { kind: "debit", to, amount: 100n });
  const signed = await sign();
  const [first, again] = [await client.submit(signed, PATIENT), await client.submit(signed, PATIENT)];
  assert.ok(first.outcome === "paid" && again.outcome === "paid");
  assert.deepEqual([sdk.settlementOf(again.receipt).balance, await balance(rider(1))], [9_900n, 9_900n]);

  const bytes = Buffer.from(sdk.encode(sdk.OperationReceipt, first.receipt)).toString("base64");
  const fetch = async () => Response.json({ receipt: { bytes } });
  const deceived = new sdk.Client(client.genesis, { ...access, fetch, trustGenesis: true });
  assert.equal(word(await deceived.submit(await sign(), { patienceMs: 0 })), "bad-answer");

  // Past its grace, it is looked up.
  const later = new sdk.Client(client.genesis, { ...access, now: () => Date.now() + 100_000, trustGenesis: true });
  assert.equal(word(await later.submit(signed, PATIENT)), "paid");
});

test("terms that would grant more than was meant are never signed", async () => {
  const owner = { address: rider(2).address, signOperation: () => assert.fail("it was signed") };
  const key = newKey().address;
  for (const intent of [
    { kind: "mandate", key, limit: 1n, payees: [] },
    { kind: "card", key, limit: 1n, payees: [to] },
    { kind: "card", key, limit: 1n, until: new Date("never") },
    { kind: "hold", key, amount: 1n, payees: [to] },
    { kind: "close", authorization: "17" },
    { kind: "debit", legs: Array(9).fill({ to, amount: 1n }) },
    { kind: "debit", to, amount: 1n, reference: "x".repeat(65) },
  ]) {
    await assert.rejects(client.signOperation(owner, intent as sdk.Intent), sdk.Invalid);
  }
});

test("a page and an attestation both prove an account's records", async () => {
  const card = await issue(rider(3));
  await grant(card, (key) => ({ kind: "hold", key, payees: [to], amount: 900n, until: inAnHour() }));
  const bearer = await network.token("app", `balance:${card.account}`);
  const narrow = new sdk.Client(client.genesis, { ...access, bearer, readToken: client.readToken });
  await eventually("the gateway knows its token", () => narrow.balance(card.account).then(Boolean, () => false));
  for (const reader of [client, narrow]) {
    const { available, authorizations, attestation, reading } = await reader.balance(card.account, PATIENT);
    const left = authorizations.map((it) => `${sdk.kindOf(it)} ${sdk.remainingOf(it, reading.at.header.time)}`);
    assert.deepEqual([available, left, !!attestation], [9_090n, ["card 1100", "hold 900"], reader === narrow]);
  }
});

/** A gate whose clock and whose gateway's answers a test can change. */
function gateIn(name: string, options: Partial<GateOptions> = {}) {
  const world = { aheadMs: 0, fetch, opened: [] as string[] };
  const folder = join(network.folder, name);
  const gate = new Gate(client.genesis, {
    ...{
      ...access,
      folder,
      merchant: to,
      till: merchant(0),
      readToken: client.readToken,
      trustGenesis: true,
      warn: () => {},
    },
    ...{ now: () => Date.now() + world.aheadMs, fetch: (...request) => world.fetch(...request), ...options },
  });
  const tap = (card: sdk.Signer | sdk.Authority | sdk.ForAccount, price: bigint) =>
    gate.tap(card, price, (id) => void world.opened.push(id));
  const ride = async (card: sdk.Signer | sdk.Authority | sdk.ForAccount, price: bigint) => {
    let charge = "";
    await eventually("the gate has an outcome", async () => {
      charge = await tap(card, price);
      return charge !== "unknown";
    });
    return charge;
  };
  return { gate, world, folder, tap, ride };
}

/** It passes the request on, and withholds the receipt. */
const withholding: typeof fetch = async (...request) => {
  await eventually("it is executed", async () => (await fetch(...request)).ok);
  return problem(504, "unknown");
};

test("a changed key taps for its account, and the old one is denied", async () => {
  const [owner, next, { ride }] = [rider(60), newKey(), gateIn("heirs")];
  await submit(owner, { kind: "set-key", key: next.address });
  assert.equal(await ride({ account: owner.address, signer: next }, 250n), "paid");
  assert.equal(await ride({ account: owner.address, signer: owner }, 250n), "denied");
  assert.equal(await balance(owner), 9_750n);
});

test("a card whose debit was unknown at a restart pays once, and a closed card is denied", async () => {
  const [card, first] = [await issue(rider(5)), gateIn("flat")];
  first.world.fetch = withholding;
  assert.deepEqual([await first.tap(card, 250n), await first.tap(card, 250n)], ["unknown", "unknown"]);
  assert.throws(() => gateIn("flat"), /another gate has locked/);
  await first.gate.close();
  await assert.rejects(first.tap(card, 250n), /closed/);

  const { ride, world } = gateIn("flat");
  assert.deepEqual([await ride(card, 250n), await balance(rider(5))], ["paid", 9_750n]);
  await submit(rider(5), { kind: "close", authorization: card.authorization });
  assert.deepEqual([await ride(card, 250n), first.world.opened.length, world.opened.length], ["denied", 0, 1]);
});

test("an entry gate makes one hold for a ride, and one that has expired opens nothing", async () => {
  const [card, office] = [await issue(rider(6)), newKey()];
  const { tap, ride, world } = gateIn("entry", {
    hold: { key: office.address, otherPayees: [other], lastsMs: 600_000 },
  });
  world.fetch = withholding;
  assert.equal(await tap(card, 900n), "unknown");
  world.fetch = fetch;
  assert.equal(await ride(card, 900n), "paid");
  const hold = { account: card.account, authorization: world.opened[0] ?? "", signer: office };
  const capture = {
    kind: "capture" as const,
    legs: [
      { to, amount: 300n },
      { to: other, amount: 0n },
    ],
  };
  assert.deepEqual([word(await submit(hold, capture)), word(await submit(hold, capture))], ["paid", "not-authorized"]);
  assert.equal((await client.balance(card.account, PATIENT)).available, 9_695n);

  world.fetch = withholding;
  assert.equal(await tap(card, 900n), "unknown");
  Object.assign(world, { fetch, aheadMs: 601_000 });
  assert.deepEqual([await ride(card, 900n), world.opened.length], ["refused", 1]);
  await assert.rejects(tap(rider(6), 900n), /makes holds/);
});

test("a gate that is refused opens for nobody until it is mended", async () => {
  const { tap, ride, world } = gateIn("refused");
  world.fetch = async (_, request) => (request?.body ? problem(403, "forbidden") : problem(503, "behind"));
  assert.deepEqual([await tap(rider(7), 250n), await tap(rider(8), 250n)], ["refused", "refused"]);
  world.aheadMs = 100_000;
  assert.deepEqual([await tap(rider(7), 250n), world.opened], ["refused", []]);

  Object.assign(world, { fetch, aheadMs: 0 });
  assert.deepEqual([await ride(rider(7), 250n), await ride(rider(8), 250n)], ["paid", "paid"]);
  assert.deepEqual([await balance(rider(7)), await balance(rider(8))], [9_750n, 9_750n]);
});

test("a gate whose clock is wrong is refused, and one that has never heard governance has no card sign", async () => {
  const late = gateIn("late");
  late.world.aheadMs = -3_600_000;
  assert.equal(await late.ride(rider(9), 250n), "refused");

  const deaf = gateIn("deaf", { trustGenesis: false });
  deaf.world.fetch = async () => problem(504, "unknown");
  assert.deepEqual([await deaf.tap(rider(9), 250n), faresIn(deaf.folder, "unsettled")], ["unknown", []]);
});

test("a kept fare opens only for whoever has the key, and showing that costs nothing", async () => {
  const { gate, tap, world } = gateIn("kept", PATIENT);
  const jam = () => Promise.reject(new Error("jammed"));
  await eventually("it jams", async () => (await gate.tap(rider(20), 250n, jam).catch(String)) === "Error: jammed");
  const shown: sdk.SignedTransfer[] = [];
  const signedBy = (key: sdk.Wallet): sdk.Signer => ({
    address: rider(20).address,
    sign(transfer) {
      shown.push({ transfer, signature: key.sign(transfer) });
      return key.sign(transfer);
    },
  });
  assert.deepEqual([await tap(signedBy(newKey()), 250n), world.opened], ["invalid", []]);
  assert.equal(await tap(signedBy(rider(20)), 250n), "paid");
  assert.equal((await client.pay(shown[1] as sdk.SignedTransfer, PATIENT)).outcome, "never-executed");
  assert.equal(await balance(rider(20)), 9_750n);
});

test("a card that takes 91 s to sign gets no ride for that", async () => {
  const [{ tap, world }, key] = [gateIn("slow"), newKey()];
  const sign = (transfer: sdk.Transfer) => {
    world.aheadMs = 91_000;
    world.fetch = async () => problem(504, "unknown");
    return key.sign(transfer);
  };
  await eventually("it has signed", async () => (await tap({ address: key.address, sign }, 250n)) && world.aheadMs > 0);
  assert.deepEqual([await tap(key, 250n), world.opened], ["unknown", []]);
});

test("a receipt that comes after its rider has left opens nothing, until the card taps again", async () => {
  const { tap, ride, world } = gateIn("paused");
  world.fetch = async (...request) => {
    const answer = await fetch(...request);
    const body = await answer.text();
    // The whole process stands still, as it does in a slow sync.
    if (request[1]?.body) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 5_500);
    return new Response(body, { status: answer.status });
  };
  assert.deepEqual([await tap(rider(27), 250n), world.opened], ["unknown", []]);
  world.fetch = fetch;
  assert.deepEqual([await ride(rider(27), 250n), await balance(rider(27))], ["paid", 9_750n]);
});

test("a signature in upper case opens the barrier at once", async () => {
  const { tap } = gateIn("upper", PATIENT);
  assert.equal(await tap({ address: rider(21).address, sign: (it) => rider(21).sign(it).toUpperCase() }, 250n), "paid");
});

test("a hold of 48 hours is made though the gate's clock is ahead", async () => {
  const { ride, world } = gateIn("longest", { hold: { key: newKey().address, lastsMs: 48 * 3_600_000 } });
  world.aheadMs = 60_000;
  assert.equal(await ride(await issue(rider(22)), 900n), "paid");
});

test("where only cards are refused, paid transfers get no card a free ride", async () => {
  const [card, { tap, ride, world }] = [await issue(rider(23)), gateIn("mixed")];
  const needsUpgrade = () => problem(504, "unknown", { code: "needs-upgrade" });
  world.fetch = async (url, request) => (String(url).includes("/operations") ? needsUpgrade() : fetch(url, request));
  assert.deepEqual([await tap(card, 250n), await ride(rider(24), 250n)], ["refused", "paid"]);
  world.aheadMs = 100_000;
  assert.deepEqual([await tap(card, 250n), world.opened.length], ["refused", 1]);
});

test("a kept hold opens only while it is fresh, and only for its own account", async () => {
  const { gate, ride, world } = gateIn("stale", { hold: { key: newKey().address, lastsMs: 40_000 } });
  const card = await issue(rider(25));
  const jam = (id: string) => Promise.reject(id);
  let owed = "";
  await eventually("it jams", async () => {
    owed = await gate.tap(card, 900n, jam).then(() => "", String);
    return owed !== "";
  });
  assert.equal(await ride({ ...card, account: rider(26).address }, 900n), "denied");
  world.aheadMs = 20_001;
  assert.equal(await ride(card, 900n), "paid");
  assert.notEqual(world.opened[0], owed);
});

test("a gate that cannot lock its folder does not start", (context) => {
  const { PATH } = process.env;
  context.after(() => Object.assign(process.env, { PATH }));
  process.env.PATH = network.folder;
  assert.throws(() => gateIn("unlocked"), /`flock` did not run/);
});
