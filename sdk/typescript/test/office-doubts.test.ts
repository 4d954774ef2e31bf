// P16 to P18: jobs that meet other keys, old answers and an archive that is down.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import * as sdk from "../src/index.js";
import { PATIENT } from "./processes.js";
import { inAnHour, merchant, rider, transit } from "./transit.js";

const { network, access, client, submit, grant, issue, balance } = await transit({ after });
const office = new sdk.Office(client, PATIENT);
/** Only one's own gateway is believed on what a closed hold has left unpaid. */
const trusting = new sdk.Office(
  new sdk.Client(client.genesis, { ...access, trustedGateway: access.gateways, readToken: client.readToken }),
  PATIENT,
);
const to = merchant(0).address;

/** On another machine, which has seen nothing. */
const elsewhere = (through = fetch, patience: sdk.Patience = PATIENT) =>
  new sdk.Office(new sdk.Client(client.genesis, { ...access, fetch: through }), patience);

async function fareTo(shop: sdk.Wallet, payer: sdk.Wallet) {
  const paid = await submit(payer, { kind: "debit", to: shop.address, amount: 250n });
  assert.ok(paid.outcome === "paid");
  return sdk.settlementOf(paid.receipt).id;
}

/** With all that other clients have done to it. */
async function openIn(owner: sdk.Wallet) {
  await submit(owner, { kind: "debit", to, amount: 1n << 60n });
  return (await client.balance(owner.address, PATIENT)).authorizations;
}

test("tills with cards of their own refund a fare once for each key, and never beyond it", async () => {
  const shop = merchant(1);
  const tills = [await issue(shop), await issue(shop), await issue(shop)];
  for (const [keys, payer, due] of [
    ["aaa", rider(0), 100n],
    ["abc", rider(1), 200n],
  ] as const) {
    const fare = await fareTo(shop, payer);
    const refunds = tills.map((till, at) =>
      elsewhere().refund(till, { fare, amount: 100n, idempotencyKey: keys.charAt(at) }),
    );
    await Promise.all(refunds.map((it) => it.catch(({ reason }) => assert.equal(reason, "exceeds-fare"))));
    assert.deepEqual([(await openIn(shop)).length, await balance(payer)], [3, 9_750n + due]);
  }
});

test("no mandate is denied, and nothing is called owed, on answers that are a moment old", async () => {
  const [owner, key] = [rider(2), rider(902)];
  const signed = await client.signOperation(owner, {
    kind: "mandate",
    key: key.address,
    payees: [to],
    limit: 50_000n,
    lifetimeMs: 110_000,
  });
  const mandate = sdk.authorityOf(signed, key);
  const kept = new Map<string, Response>();
  /** Until it has sent an operation, it is given each of the last collector's answers once more. */
  const collect = (owed: bigint) => {
    const old = new Map(kept);
    return elsewhere(async (url, request) => {
      const path = new URL(String(url)).pathname;
      if (request?.body) old.clear();
      const answer = old.get(path)?.clone() ?? (await fetch(url, request));
      old.delete(path);
      const copy = new Response(await answer.arrayBuffer(), answer);
      if (path.includes("/accounts/")) kept.set(path, copy.clone());
      return copy;
    }).collect(mandate, { to, owed });
  };
  await assert.rejects(collect(1n), { reason: "no-such-authorization" });
  await client.submit(signed, PATIENT);
  assert.equal((await collect(10_000n)).outstanding, 5n);
  assert.equal((await collect(10_000n)).outstanding, 5n);
  await submit(rider(3), { kind: "debit", to: owner.address, amount: 5n });
  assert.equal(await balance(owner), 10n);
  assert.equal((await collect(10_000n)).outstanding, 0n);
});

test("a payout that its card cannot bear locks nothing, and two that are prepared at once use the limit once", async () => {
  const [shop, lines, until] = [merchant(2), Array(2_048).fill({ to, amount: 1n }), inAnHour()];
  await assert.rejects(office.preparePayout(lines, { from: await issue(shop, 2_047n), until }), {
    reason: "over-limit",
  });
  assert.equal((await openIn(shop)).length, 1);
  const from = await issue(shop, 2_048n + 256n);
  const [first, second] = await Promise.all([0, 1].map(() => elsewhere().preparePayout(lines, { from, until })));
  assert.deepEqual([first, (await openIn(shop)).length], [second, 10]);
});

test("any key learns what became of a payout, and one spoiled hold hides no other's lines", async () => {
  const [shop, lines, until] = [merchant(3), Array(600).fill({ to, amount: 1n }), inAnHour()];
  const from = await issue(shop);
  const plan = await office.preparePayout(lines, { from, until });
  const [, spoiled = "", closed = ""] = plan.holds;
  await submit({ ...from, authorization: spoiled }, { kind: "capture", to, amount: 3n });
  await submit(from, { kind: "close", authorization: closed });
  for (const signer of [from.signer, shop]) {
    const due = { reason: "tampered", unknown: lines.slice(0, 256), unpaid: lines.slice(512) };
    await assert.rejects(trusting.runPayout(lines, plan, signer), due);
  }
  await assert.rejects(office.preparePayout(lines, { from: shop, until }), { reason: "seen-before" });
});

test("a refund by a receipt, and a payout, need no archive", async () => {
  const [from, payer] = [merchant(4), rider(5)];
  const { url } = await network.gateway("--anonymous pay,balance:all");
  const alone = new sdk.Office(new sdk.Client(client.genesis, { gateways: url }), PATIENT);
  const paid = await submit(payer, { kind: "debit", to: from.address, amount: 250n });
  assert.ok(paid.outcome === "paid");
  const [lines, funding] = [Array(9).fill({ to: payer.address, amount: 7n }), { from, until: inAnHour() }];
  const plan = await alone.preparePayout(lines, funding);
  for (const isNew of [true, false]) {
    assert.equal((await alone.refund(from, { fare: paid.receipt, amount: 100n, idempotencyKey: "a" })).isNew, isNew);
    assert.deepEqual(await alone.runPayout(lines, plan, from), []);
  }
  await assert.rejects(alone.preparePayout(lines, funding), { reason: "seen-before" });
  await openIn(from);
  assert.equal(await balance(payer), 9_850n + 63n);
});

test("holds are not called released by a list from before the call", async () => {
  const asOf = new Date(Date.now() - 1);
  const stuck: typeof fetch = async (url, request) => {
    const answer = await fetch(url, request);
    return String(url).includes("/holds/")
      ? Response.json({ ...(await answer.json()), as_of: asOf }, { status: answer.status })
      : answer;
  };
  await assert.rejects(elsewhere(stuck, { patienceMs: 10_000 }).releaseHolds(), { code: "behind" });
});

test("a job's error keeps the code of the submission that failed", async () => {
  const mandate = await grant(rider(4), (key) => ({ kind: "mandate", key, payees: [to], limit: 9n }));
  const bearer = await network.token("reader", "balance:all,history:all");
  const { url } = await network.gateway("--archive network/archive.sqlite");
  const reader = new sdk.Client(client.genesis, { gateways: url, bearer, readToken: client.readToken });
  await assert.rejects(new sdk.Office(reader, PATIENT).collect(mandate, { to, owed: 1n }), { code: "forbidden" });
});
