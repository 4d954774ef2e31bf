// P16 to P18, in networks that continue another.

import assert from "node:assert/strict";
import { test } from "node:test";
import * as sdk from "../src/index.js";
import { eventually, type Network, PATIENT, privateLoopback } from "./processes.js";
import { inAnHour, merchant, rider, transit } from "./transit.js";

/** From the export `last`. */
async function openAnew(network: Network): Promise<sdk.Client> {
  await network.run(`init --dir new --balances last --shards 1 --ignore-size --host ${privateLoopback()}`);
  const { token: bearer } = await network.run<{ token: string }>(
    "token add office --scope pay,balance:all,history:all --dir new",
  );
  await network.start("up --ignore-size --dir new").event("ready");
  network.start("archive --dir new");
  const { url, genesis } = await network.gateway("--dir new --archive new/archive.sqlite");
  return sdk.Client.connect(genesis, { gateways: url, bearer }, PATIENT);
}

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
  const later = await openAnew(network);
  const office = new sdk.Office(later, PATIENT);

  const gap = { name: "Unknown", code: "gap" };
  await assert.rejects(office.preparePayout(lines, funding), { reason: "seen-before" });
  await assert.rejects(office.recoverPlan(lines, funding), gap);
  assert.deepEqual(await office.runPayout(lines, plan, shop), []);
  await assert.rejects(collect(office), gap);
  await assert.rejects(refund(office), gap);
  const next = await office.preparePayout(lines, { ...funding, name: "next" });
  assert.deepEqual(await office.runPayout(lines, next, shop), []);
  assert.equal((await later.balance(worker.address, PATIENT)).balance, 10_000n + 2n * 1_200n - 500n);
});

test("a wage that was spent before its debit was lost cannot be spent again, and repays the bearer", async (context) => {
  const { network, client, submit } = await transit(context);
  const riders = Array.from({ length: 40 }, (_, at) => rider(at));
  const read = await Promise.all(riders.map((it) => client.balance(it.address, PATIENT)));
  const inShard = (shard: number) => riders.filter((_, at) => read[at]?.reading.at.header.shard === shard);
  const [[boss, bearer], [worker, shop]] = [inShard(0), inShard(1)];
  assert.ok(boss && bearer && worker && shop);
  const whole = network.start("archive --database offsite.sqlite");
  const archived = (id = "") =>
    eventually("it is archived", () =>
      network.run(`lookup ${id} --database offsite.sqlite`).then(Boolean, () => false),
    );
  const [old, lines] = [new sdk.Office(client, PATIENT), [{ to: worker.address, amount: 1_200n }]];
  const plan = await old.preparePayout(lines, { from: boss, until: inAnHour() });
  await archived(plan.holds[0]);
  await whole.stop();
  network.start("archive --database offsite.sqlite --share 2/2");
  await old.runPayout(lines, plan, boss);
  const spent = await submit(worker, { kind: "debit", to: shop.address, amount: 10_700n });
  assert.ok(spent.outcome === "paid");
  await archived(sdk.settlementOf(spent.receipt).id);
  await network.run(`export last --archive offsite.sqlite --shortfalls-from ${bearer.address}`);

  const later = await openAnew(network);
  const office = new sdk.Office(later, PATIENT);
  assert.deepEqual(await office.runPayout(lines, plan, boss), []);
  assert.equal((await later.balance(worker.address, PATIENT)).available, 495n);
  assert.deepEqual([await office.releaseHolds(), await office.releaseHolds()], [1, 0]);
  const ends = await Promise.all([boss, worker, bearer].map((it) => later.balance(it.address, PATIENT)));
  assert.deepEqual(
    ends.map((it) => it.balance),
    [8_800n, 500n, 10_000n],
  );
});
