// I6: what was refunded or paid out before rules 8 is not paid again after `admin upgrade`.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import * as sdk from "../src/index.js";
import { Payout } from "../src/office/plan.js";
import { eventually, PATIENT } from "./processes.js";
import { inAnHour, merchant, rider, transit } from "./transit.js";

/** The nonce with which earlier releases numbered a refund, a hold or a payout's debit. It ends as the key's hash does. */
const numbered = (number: number, key = "") =>
  `${Buffer.from("next:").toString("hex")}ffffff0${number}00${createHash("sha256").update(key).digest("hex").slice(20, 32)}`;

async function before(rules: number, context: Parameters<typeof transit>[0]) {
  const { network, url, access, client, submit, grant, balance } = await transit(context, rules);
  const [shop, payer] = [merchant(0), rider(0)];
  const paid = await submit(payer, { kind: "debit", to: shop.address, amount: 250n });
  assert.ok(paid.outcome === "paid");
  const fare = sdk.idOf(paid.receipt);
  const payBack = async (by: sdk.Wallet, amount: bigint, terms: { reference?: string; nonce?: string }) => {
    const back = await submit(by, { kind: "debit", to: payer.address, amount, reference: fare, ...terms });
    assert.ok(back.outcome === "paid");
    return sdk.idOf(back.receipt);
  };
  const officeWith = (options: Partial<sdk.Options> = {}) =>
    new sdk.Office(new sdk.Client(client.genesis, { ...access, readToken: client.readToken, ...options }), PATIENT);
  const refund = (by: sdk.Office, idempotencyKey: string, amount: bigint) =>
    by.refund(shop, { fare, amount, idempotencyKey });
  const upgrade = async () => {
    const early = new sdk.Office(client, { patienceMs: 2_000 });
    const line = { to: rider(2).address, amount: 1n };
    const why = () => early.preparePayout([line], { from: merchant(1), until: inAnHour() }).catch((it) => it.reason);
    await eventually("a job says what it needs", async () => (await why()) === "needs-upgrade");
    await network.run("admin upgrade --timeout 100");
  };
  return { network, url, shop, payer, fare, submit, grant, balance, payBack, officeWith, refund, upgrade };
}

/** Its lists leave out their newest `count` items. */
const hiding =
  (count: number): typeof fetch =>
  async (asked, request) => {
    const answer = await fetch(asked, request);
    if (!String(asked).includes("reference=")) return answer;
    const thin = (name: string, value: unknown[]) => (name === "items" ? value.slice(count) : value);
    return Response.json(JSON.parse(await answer.text(), thin), { status: answer.status });
  };

test("refunds and a half-paid plan of rules 7 are counted, whatever a gateway hides", async (context) => {
  const { url, shop, payer, submit, grant, balance, payBack, officeWith, refund, upgrade } = await before(7, context);
  const first = await payBack(shop, 100n, { nonce: numbered(0, "a") });
  await payBack(shop, 50n, { nonce: numbered(1, "b") });
  const [lines, until] = [Array(20).fill({ to: rider(1).address, amount: 3n }), inAnHour()];
  const planOf = async (name: string, close: boolean) => {
    const [payout, paid] = [new Payout(lines, name), close ? [0, 1, 2] : [0]];
    const terms = { payees: [], amount: 60n, until, reference: payout.parts[0]?.reference, nonce: numbered(0) };
    const hold = await grant(shop, (key) => ({ kind: "hold", key, ...terms }), shop);
    for (const at of paid) {
      const debit = { legs: lines.slice(8 * at, 8 * at + 8), expected: 24n * BigInt(at), nonce: numbered(at) };
      assert.equal((await submit(hold, { kind: at === 2 ? "capture" : "debit", ...debit })).outcome, "paid");
    }
    return payout.planWith(shop.address, [hold.authorization]);
  };
  const plans = [await planOf("half", false), await planOf("whole", true)];
  await upgrade();

  const [office, blinded] = [officeWith(), officeWith({ fetch: hiding(9) })];
  await assert.rejects(refund(blinded, "a", 100n), /leaves out a refund/);
  await assert.rejects(refund(officeWith({ fetch: hiding(9), trustedGateway: url }), "a", 100n), /leaves out a refund/);
  const withAGap: typeof fetch = async (...request) => {
    const answer = await fetch(...request);
    return Response.json({ ...(await answer.json()), whole_since: new Date() }, { status: answer.status });
  };
  await assert.rejects(refund(officeWith({ fetch: withAGap }), "e", 1n), { reason: "gap" });
  await assert.rejects(refund(officeWith({ fetch: hiding(1) }), "b", 50n), /leaves out a refund/);
  assert.deepEqual(await refund(office, "a", 100n), { id: first, isNew: false });
  await assert.rejects(refund(office, "a", 99n), { reason: "key-reused" });
  for (const isNew of [true, false]) assert.equal((await refund(office, "c", 60n)).isNew, isNew);
  await assert.rejects(refund(office, "d", 41n), /of which 210 was refunded/);
  // By hand, or by a program of rules 5, which leaves the ledger nothing to remember.
  await payBack(shop, 30n, {});
  await assert.rejects(refund(office, "d", 11n), /of which 240 was refunded/);
  // Its archive lags, until a reading has told it how far to come.
  let hasRead = false;
  const lagging = officeWith({
    fetch: (asked, request) => {
      hasRead ||= String(asked).includes("/balance");
      return (hasRead ? fetch : hiding(1))(asked, request);
    },
  });
  await assert.rejects(refund(lagging, "d", 11n), /of which 240 was refunded/);
  await refund(office, "d", 10n);
  assert.equal(await balance(payer), 10_000n);

  for (const plan of plans) {
    const funding = { from: shop, until, name: plan.name };
    await assert.rejects(blinded.preparePayout(lines, funding), /leaves out a hold/);
    await assert.rejects(office.preparePayout(lines, funding), { reason: "seen-before" });
    assert.deepEqual(await office.recoverPlan(lines, funding), plan);
    for (const _ of [1, 2]) assert.deepEqual(await office.runPayout(lines, plan, shop), []);
  }
  assert.equal(await balance(rider(1)), 10_120n);
  await blinded.preparePayout(lines, { from: shop, until, name: "new" });
});

test("of a network that began before rules 6, no gateway's word gets an older fare refunded", async (context) => {
  const { network, url, shop, payer, fare, balance, payBack, officeWith, refund, upgrade } = await before(5, context);
  await payBack(shop, 100n, {});
  await payBack(rider(9), 100n, { reference: `unused/${fare.slice(0, 32)}` });
  await eventually("the rider has both", async () => (await balance(payer)) === 9_950n);
  await upgrade();

  const [office, own] = [officeWith(), officeWith({ trustedGateway: url })];
  await assert.rejects(refund(office, "a", 50n), { reason: "gap" });
  await assert.rejects(refund(own, "a", 50n), { reason: "gap" });
  await assert.rejects(refund(officeWith({ fetch: hiding(9), trustedGateway: url }), "a", 250n), { reason: "gap" });

  const [lines, funding] = [[{ to: payer.address, amount: 3n }], { from: shop, until: inAnHour() }];
  await assert.rejects(office.preparePayout(lines, funding), { reason: "gap" });
  assert.deepEqual(await office.runPayout(lines, await own.preparePayout(lines, funding), shop), []);

  // Its word only spares it the wait for what was signed under rules 5.
  const { open } = await network.run<{ open: string[] }>("reconcile --owner m0 --timeout 100 --nothing-else");
  assert.deepEqual(open, []);
  await assert.rejects(refund(own, "a", 51n), { reason: "exceeds-fare" });
  const beside = officeWith({
    gateways: `${url}/liar`,
    trustedGateway: url,
    fetch: (asked, request) =>
      (String(asked).includes("/liar/") ? hiding(9) : fetch)(String(asked).replace("/liar/", "/"), request),
  });
  await assert.rejects(refund(beside, "a", 51n), { reason: "exceeds-fare" });
  await refund(own, "a", 50n);
  assert.equal(await balance(payer), 10_003n);
});

test("a till's return counts in any upgraded network, and only a 403 narrows the search for it", async (context) => {
  const { url, payer, fare, balance, payBack, officeWith, refund, upgrade } = await before(7, context);
  await payBack(rider(9), 1n, { reference: `unused/${fare.slice(0, 32)}` });
  await eventually("the rider has it", async () => (await balance(payer)) === 9_751n);
  await upgrade();
  const isRiders = (asked: unknown) => String(asked).includes(`${payer.address}/transfers`);

  let refusals = 0;
  const unaware: typeof fetch = async (asked, request) =>
    isRiders(asked) && refusals++ === 0
      ? Response.json({ error: "no such token", code: "unauthorized" }, { status: 401 })
      : fetch(asked, request);
  await assert.rejects(refund(officeWith({ fetch: unaware }), "a", 250n), { reason: "exceeds-fare" });
  assert.ok(refusals > 1);

  const scoped: typeof fetch = async (asked, request) => {
    if (String(asked).includes("/spare/")) throw new TypeError("fetch failed");
    return isRiders(asked)
      ? Response.json({ error: "no such scope", code: "forbidden" }, { status: 403 })
      : fetch(asked, request);
  };
  const began = Date.now();
  await refund(officeWith({ gateways: [url, `${url}/spare`], fetch: scoped }), "a", 9n);
  assert.ok(Date.now() - began < 55_000, "it has waited for the spare gateway");
});

test("expected to fail (K13): a gateway that hides a refund by hand from before rules 8 gets none paid again", async (context) => {
  const { shop, payer, balance, payBack, officeWith, refund, upgrade } = await before(7, context);
  await payBack(shop, 250n, {});
  await upgrade();
  await refund(officeWith({ fetch: hiding(9) }), "a", 250n).catch((error) => assert.ok(error instanceof sdk.Unknown));
  const mended = "K13 no longer shows: make this an ordinary test, and take it off journal/bugs/open.md";
  assert.equal(await balance(payer), 10_250n, mended);
});
