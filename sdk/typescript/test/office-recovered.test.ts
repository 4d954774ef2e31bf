// P16 to P18, in networks that continue another.

import assert from "node:assert/strict";
import { test } from "node:test";
import * as sdk from "../src/index.js";
import { eventually, PATIENT, privateLoopback } from "./processes.js";
import { inAnHour, merchant, rider, transit } from "./transit.js";

test("a payout, a collection and a refund that are repeated after a recovery pay nothing again", async (context) => {
  const { network, client, submit, grant, issue } = await transit(context);
  const [shop, worker] = [merchant(0), rider(0)];
  const [lines, funding] = [[{ to: worker.address, amount: 1_200n }], { from: shop, until: inAnHour() }];
  const mandate = await grant(worker, (key) => ({ kind: "mandate", key, payees: [shop.address], limit: 900n }));
  const [till, fare] = [await issue(shop), await submit(worker, { kind: "debit", to: shop.address, amount: 250n })];
  assert.ok(fare.outcome === "paid");
  const collect = (by: sdk.Office) => by.collect(mandate, { to: shop.address, owed: 500n });
  const refund = (by: sdk.Office) =>
    by.refund(till, { fare: sdk.settlementOf(fare.receipt).id, amount: 250n, idempotencyKey: "a" });
  const old = new sdk.Office(client, PATIENT);
  const plan = await old.preparePayout(lines, funding);
  await Promise.all([old.runPayout(lines, plan, shop), collect(old), refund(old)]);
  await submit(worker, { kind: "close", authorization: mandate.authorization });

  await network.run("admin suspend");
  await eventually("it is exported", () => network.run("export last").then(Boolean, () => false));
  await network.run(`init --dir new --balances last --shards 1 --ignore-size --host ${privateLoopback()}`);
  const { token: bearer } = await network.run<{ token: string }>(
    "token add office --scope pay,balance:all,history:all --dir new",
  );
  await network.start("up --ignore-size --dir new").event("ready");
  network.start("archive --dir new");
  const { url, genesis } = await network.gateway("--dir new --archive new/archive.sqlite");
  const later = await sdk.Client.connect(genesis, { gateways: url, bearer }, PATIENT);
  const office = new sdk.Office(later, PATIENT);

  const gap = { name: "Unknown", code: "gap" };
  await assert.rejects(office.preparePayout(lines, funding), gap);
  await assert.rejects(office.recoverPlan(lines, funding), gap);
  await assert.rejects(office.runPayout(lines, plan, shop), { ...gap, unknown: lines, unpaid: [] });
  await assert.rejects(collect(office), gap);
  await assert.rejects(refund(office), gap);
  const next = await office.preparePayout(lines, { ...funding, name: "next", notBefore: new Date() });
  assert.deepEqual(await office.runPayout(lines, next, shop), []);
  assert.equal((await later.balance(worker.address, PATIENT)).balance, 10_000n + 2n * 1_200n - 500n);
});
