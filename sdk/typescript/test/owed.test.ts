// I9, C3, C5: a rider's word settles nothing that it owes, and a thief's holds keep no new key out.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import * as sdk from "../src/index.js";
import { eventually, PATIENT, privateLoopback } from "./processes.js";
import { inAnHour, merchant, newKey, rider, transit } from "./transit.js";

const { network, access, client, submit, grant, balance } = await transit({ after });
const word = (ended: sdk.Submission) => (ended.outcome === "unknown" ? ended.code : ended.outcome);

test("a capture is paid once, though the rider has reconciled its key", async () => {
  const [to, until] = [merchant(0).address, inAnHour()];
  const hold = await grant(rider(0), (key) => ({ kind: "hold", key, payees: [to], amount: 900n, until }));
  await network.run(`reconcile --owner w0 --paid ${hold.authorization} m0 300 --nothing-else --timeout 100`);
  const capture = () => submit(hold, { kind: "capture", to, amount: 300n, idempotencyKey: hold.authorization });
  assert.deepEqual([word(await capture()), word(await capture())], ["paid", "repeated"]);
  assert.equal(await balance(rider(0)), 9_700n);
});

test("collect counts an earlier key's collections, and not an invoice that the rider paid under the mandate", async () => {
  const [owner, to, office] = [rider(1), merchant(1).address, new sdk.Office(client, PATIENT)];
  const old = await grant(owner, (key) => ({ kind: "mandate", key, payees: [to], limit: 3_000n }));
  const handTo = async (signer: sdk.Wallet) => {
    await submit(owner, { kind: "set-mandate-key", mandate: old.authorization, key: signer.address });
    return { ...old, signer };
  };
  const [next, reference] = [newKey(), "bus"];
  await office.collect(old, { to, owed: 100n, reference });
  assert.equal((await office.collect(await handTo(next), { to, owed: 300n, reference })).debited, 200n);
  await submit(await handTo(newKey()), { kind: "debit", to, amount: 750n, reference: "invoice-7" });

  const [under, taps] = [await handTo(next), { to, owed: 1_050n, reference }];
  await assert.rejects(office.collect(under, taps), { name: "Unknown", code: "gap" });
  const collect = async () => (await office.collect(under, { ...taps, ownKeys: [old.signer.address] })).debited;
  assert.deepEqual([await collect(), await collect(), await balance(owner)], [750n, 0n, 8_200n]);
});

test("collect counts nothing that another payee got", async () => {
  const [owner, to, friend] = [rider(3), merchant(3).address, rider(4).address];
  const [signer, taps, office] = [newKey(), { to, owed: 750n }, new sdk.Office(client, PATIENT)];
  const spent = async () => {
    const own = await grant(owner, (key) => ({ kind: "mandate", key, payees: [to, friend], limit: 3_000n }));
    const legs = [
      { to, amount: 0n },
      { to: friend, amount: 750n },
    ];
    await submit(own, { kind: "debit", legs, expected: 0n });
    return { ...own, signer };
  };
  const [handed, closed] = [await spent(), await spent()];
  await submit(owner, { kind: "set-mandate-key", mandate: handed.authorization, key: signer.address });
  await assert.rejects(office.collect(handed, taps), { reason: "wrong-payees" });
  await submit(owner, { kind: "close", authorization: closed.authorization });
  assert.equal((await office.collect(closed, taps)).outstanding, 750n);
});

test("a card is not good while its account is frozen", async () => {
  const [owner, issuer, office] = [rider(7), newKey(), new sdk.Office(client, PATIENT)];
  const { account, authorization, signer } = await grant(owner, (key) => ({ kind: "card", key, limit: 900n }));
  const status = () => office.cardStatus({ account, authorization, key: signer.address });
  await submit(owner, { kind: "set-controller", key: issuer.address });
  await submit({ account, signer: issuer }, { kind: "freeze" });
  assert.deepEqual(await status(), { isGood: false, goodBeforeMs: 0 });
  await submit({ account, signer: issuer }, { kind: "unfreeze" });
  assert.equal((await status()).isGood, true);
});

test("a new key prepares a payout beside sixteen holds of a thief", async () => {
  const [owner, signer, until] = [rider(2), newKey(), new Date(Date.now() + 100 * 365 * 86_400_000)];
  for (let count = 0; count < 16; count += 1)
    await grant(owner, (key) => ({ kind: "hold", key, payees: [], amount: 1n, until }));
  await submit(owner, { kind: "set-key", key: signer.address });
  const [lines, from] = [[{ to: merchant(2).address, amount: 1_200n }], { account: owner.address, signer }];
  const prepare = new sdk.Office(client, PATIENT).preparePayout(lines, { from, until: inAnHour() });
  assert.equal((await prepare).holds.length, 1);
});

test("after a recovery, a key that the rider says was paid is neither repeated nor paid", async () => {
  const riders = Array.from({ length: 40 }, (_, at) => at + 10);
  const read = await Promise.all(riders.map((it) => client.balance(rider(it).address, PATIENT)));
  const [payer, payee] = [0, 1].map((shard) => riders.find((_, at) => read[at]?.reading.at.header.shard === shard));
  assert.ok(payer && payee);
  const [to, whole] = [rider(payee).address, network.start("archive --database offsite.sqlite --record shares.record")];
  const archived = (id: string) =>
    eventually("it is archived", () =>
      network.run(`lookup ${id} --database offsite.sqlite`).then(Boolean, () => false),
    );
  const mandate = await grant(rider(payer), (key) => ({ kind: "mandate", key, payees: [to], limit: 900n }));
  await archived(mandate.authorization);
  await whole.stop();
  network.start("archive --database offsite.sqlite --record shares.record --share 2/2");
  await submit(rider(payer), { kind: "debit", to, amount: 32n });
  const spent = await submit(rider(payee), { kind: "debit", to, amount: 10_032n });
  assert.ok(spent.outcome === "paid");
  await archived(sdk.idOf(spent.receipt));
  await network.run(`export last --archive offsite.sqlite --shortfalls-from ${merchant(9).address}`);
  await network.run(
    `init --dir new --balances last --shards 1 --lose-history --ignore-size --host ${privateLoopback()}`,
  );
  const { token: bearer } = await network.run<{ token: string }>("token add office --scope pay --dir new");
  await network.start("up --ignore-size --dir new").event("ready");
  const { url, genesis } = await network.gateway("--dir new");
  const later = await sdk.Client.connect(genesis, { gateways: url, bearer }, PATIENT);
  await network.run(`reconcile --owner w${payer} --paid ride-1 ${to} 300 --nothing-else --dir new --timeout 100`);

  const debit = async (idempotencyKey: string) =>
    word(await later.pay(await later.sign(mandate, { to, amount: 300n, idempotencyKey }), PATIENT));
  assert.deepEqual([await debit("ride-1"), await debit("ride-2")], ["gap", "paid"]);
});

test("f8-clerks-1: collect counts nothing that the account's earlier key paid another payee", async () => {
  const [owner, to, friend, signer] = [rider(20), merchant(3).address, rider(4).address, newKey()];
  const own = await grant(owner, (key) => ({ kind: "mandate", key, payees: [to, friend], limit: 3_000n }), owner);
  const legs = [
    { to, amount: 0n },
    { to: friend, amount: 750n },
  ];
  await submit(own, { kind: "debit", legs });
  await submit(owner, { kind: "set-key", key: signer.address, keeps: true });
  const collecting = new sdk.Office(client, PATIENT).collect({ ...own, signer }, { to, owed: 750n });
  await assert.rejects(collecting, { reason: "wrong-payees" });
});

test("f8-auditors-3: a refund that the ledger does not answer takes no reading for the present", async () => {
  const [shop, payer] = [merchant(5), rider(21)];
  const fare = await client.pay(await client.sign(payer, { to: shop.address, amount: 250n }), PATIENT);
  assert.ok(fare.outcome === "paid");
  // Readings come, as from a validator that is cut off, and no block does.
  const sent: string[] = [];
  const cutOff: typeof fetch = async (url, request) => {
    if (!request?.body) return fetch(url, request);
    const bytes = Buffer.from(JSON.parse(request.body as string).bytes, "base64");
    sent.push(sdk.decode(sdk.SignedOperation, bytes).operation.action.kind);
    throw new TypeError("fetch failed");
  };
  const office = new sdk.Office(new sdk.Client(client.genesis, { ...access, fetch: cutOff }), { patienceMs: 3_000 });
  await assert.rejects(office.refund(shop, { fare: fare.receipt, amount: 250n, idempotencyKey: "a" }), sdk.Unknown);
  assert.ok(!sent.includes("debit"));
  await assert.rejects(office.recoverPlan([{ to: payer.address, amount: 1n }], { from: shop }), sdk.Unknown);
});

test("f8-tellers-2: a merchant's own token is enough for a refund", async () => {
  const [shop, payer] = [merchant(5), rider(22)];
  const fare = await client.pay(await client.sign(payer, { to: shop.address, amount: 250n }), PATIENT);
  assert.ok(fare.outcome === "paid");
  const office = new sdk.Office(new sdk.Client(client.genesis, { ...access, bearer: sdk.asRider(shop) }), PATIENT);
  assert.ok((await office.refund(shop, { fare: fare.receipt, amount: 250n, idempotencyKey: "a" })).isNew);
});
