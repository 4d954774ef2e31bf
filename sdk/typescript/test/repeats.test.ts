// Q2: whatever shows a payment without saying where its credit went, before real validators.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { bucketOf } from "../src/account.js";
import { routeOf } from "../src/directory.js";
import * as sdk from "../src/index.js";
import { PATIENT } from "./processes.js";
import { newKey, rider, transit } from "./transit.js";

const { network, access, client, submit, grant } = await transit({ after });
const inShard = (shard: number) =>
  [...Array(40).keys()]
    .map(rider)
    .find((it) => routeOf(client.genesis.directory, bucketOf(it.address)).shard === shard);

test("every answer that shows an earlier payment has the token demand its credit", async () => {
  const [payer, payee] = [inShard(0), inShard(1)];
  assert.ok(payer && payee);
  const before = (await client.balance(payee.address, PATIENT)).reading;
  const order = { to: payee.address, amount: 250n, idempotencyKey: "invoice", lifetimeMs: 110_000 };
  const first = await client.sign(payer, order);
  assert.equal((await client.pay(first, PATIENT)).outcome, "paid");
  const repeat = await client.pay(await client.sign(payer, order), PATIENT);
  assert.ok(repeat.outcome === "repeated");
  await client.archive.history(payer.address, PATIENT);

  const answers: Record<string, (at: sdk.Client) => Promise<unknown>> = {
    pay: async (at) => at.pay(await at.sign(payer, order), PATIENT),
    keyReused: async (at) => at.pay(await at.sign(payer, { ...order, amount: 1n }), PATIENT),
    payAll: async (at) => at.payAll([await at.sign(payer, order)], () => {}, PATIENT),
    topUp: (at) => at.topUp(payer, order, PATIENT),
    lookUp: (at) => at.lookUp(sdk.idOf(repeat.receipt), PATIENT),
    verify: (at) => at.verifyAny(client.save(repeat.receipt), PATIENT),
    attestedPayment: (at) => at.attestedPayment(first, PATIENT),
  };
  const bearer = await network.token("gate", "pay");
  const onlyPays = { gateways: (await network.gateway("--archive network/archive.sqlite")).url, bearer };
  for (const [name, ask] of Object.entries(answers)) {
    const fresh = new sdk.Client(client.genesis, onlyPays);
    assert.ok(fresh.readToken.isCoveredBy(before));
    await ask(fresh);
    assert.ok(!fresh.readToken.isCoveredBy(before), `a read after ${name} may lack the payment`);
    const reader = new sdk.Client(client.genesis, { ...access, readToken: fresh.readToken });
    assert.equal((await reader.balance(payee.address, PATIENT)).balance, 10_250n);
  }
});

test("the receipt of each change of control passes to the command and back, also with the word `control`", async () => {
  const [owner, issuer, shop] = [rider(50), newKey(), newKey().address];
  const controller = { account: owner.address, signer: issuer };
  const { authorization: mandate } = await grant(owner, (key) => ({ kind: "mandate", key, payees: [shop], limit: 9n }));
  for (const [by, intent] of [
    [owner, { kind: "set-controller", key: issuer.address }],
    [controller, { kind: "set-mandate-key", mandate, key: newKey().address }],
    [controller, { kind: "freeze" }],
    [controller, { kind: "unfreeze" }],
    [controller, { kind: "set-key", key: newKey().address }],
  ] as const) {
    const ended = await submit(by, intent);
    assert.ok(ended.outcome === "done", intent.kind);
    const file = client.save(ended.receipt);
    assert.equal(JSON.parse(file).summary.action, intent.kind);
    for (const text of [file, file.replace(`"${intent.kind}"`, '"control"')]) {
      writeFileSync(join(network.folder, "change.json"), text);
      assert.equal((await network.run<{ outcome: string }>("verify change.json --offline")).outcome, "done");
      await client.verifyAny(text, PATIENT);
    }
    const altered = file.replace(`"${intent.kind}"`, '"close"');
    writeFileSync(join(network.folder, "change.json"), altered);
    await assert.rejects(network.run("verify change.json --offline"), { code: 5 });
    await assert.rejects(client.verifyAny(altered, PATIENT), sdk.Invalid);
  }
});
