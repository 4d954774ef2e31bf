// P16 to P18 and P23, before real validators and an archive.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { nonceOfAGate } from "../src/gate/fare.js";
import * as sdk from "../src/index.js";
import { eventually, PATIENT } from "./processes.js";
import { inAnHour, merchant, newKey, rider, transit } from "./transit.js";

const { network, url, pinned, access, client, submit, grant, issue, balance } = await transit({ after });
const office = new sdk.Office(client, PATIENT);
/** Only one's own gateway is believed on what a closed hold has left unpaid. */
const trusting = new sdk.Office(
  new sdk.Client(client.genesis, { ...access, trustedGateway: access.gateways, readToken: client.readToken }),
  PATIENT,
);
const to = merchant(0).address;
const mandateOf = (owner: sdk.Wallet, limit: bigint) =>
  grant(owner, (key) => ({ kind: "mandate", key, payees: [to], limit }));

/** One that dies when it has sent so many operations, without the last one's receipt. */
function killedAfter(operations: number): sdk.Office {
  const kill = new AbortController();
  const dying: typeof fetch = async (url, request) => {
    const answer = await fetch(url, request);
    if (request?.body && --operations === 0) kill.abort();
    kill.signal.throwIfAborted();
    return answer;
  };
  const readToken = new sdk.ReadToken().merge(client.readToken);
  return new sdk.Office(new sdk.Client(client.genesis, { ...access, readToken, fetch: dying }), {
    ...PATIENT,
    signal: kill.signal,
  });
}

test("taps are charged once through a kill, two collectors and a restored database", async () => {
  const mandate = await mandateOf(rider(0), 1_000n);
  const collect = (owed: bigint, by = office) => by.collect(mandate, { to, owed });
  await assert.rejects(collect(250n, killedAfter(1)), sdk.Unknown);
  await Promise.all([collect(500n), collect(500n), collect(500n)]);
  assert.deepEqual(await collect(250n), { debited: 0n, total: 500n, outstanding: 0n, isOpen: true });
  assert.deepEqual(await collect(1_200n), { debited: 500n, total: 1_000n, outstanding: 200n, isOpen: true });
  await submit(rider(0), { kind: "close", authorization: mandate.authorization });
  assert.deepEqual(await collect(1_300n), { debited: 0n, total: 1_000n, outstanding: 300n, isOpen: false });
  assert.equal(await balance(rider(0)), 9_000n);
});

test("what a balance cannot pay stays owed, and a wrong key, id or payee moves nothing", async () => {
  const mandate = await mandateOf(rider(1), 50_000n);
  const claim = { to, owed: 12_000n };
  await assert.rejects(office.collect({ ...mandate, signer: newKey() }, claim), { reason: "wrong-key" });
  await assert.rejects(office.collect({ ...mandate, authorization: "17".repeat(32) }, claim), {
    reason: "no-such-authorization",
  });
  await assert.rejects(office.collect(mandate, { ...claim, to: merchant(1).address }), { reason: "wrong-payees" });
  assert.deepEqual(await office.collect(mandate, claim), {
    debited: 9_995n,
    total: 9_995n,
    outstanding: 2_005n,
    isOpen: true,
  });
});

test("refunds are paid once for each key, and never exceed the merchant's leg", async () => {
  const [shop, chip] = [merchant(2), rider(900)];
  const till = await issue(shop, 50_000n, chip);
  const paid = await submit(rider(2), {
    kind: "debit",
    legs: [
      { to, amount: 500n },
      { to: shop.address, amount: 250n },
    ],
  });
  assert.ok(paid.outcome === "paid");
  const fare = sdk.settlementOf(paid.receipt).id;
  const refund = (idempotencyKey: string, amount = 100n, by = office) =>
    by.refund(till, { fare, amount, idempotencyKey });

  await assert.rejects(refund("é", 100n, killedAfter(1)), sdk.Unknown);
  const { id } = await refund("é");
  assert.deepEqual(await refund("é"), { id, isNew: false });
  await assert.rejects(refund("é", 99n), { reason: "key-reused" });
  const raced = await Promise.all(
    ["b", "c", "d"].map((key) =>
      refund(key).then(
        () => "paid",
        ({ reason }) => reason,
      ),
    ),
  );
  assert.deepEqual(raced.sort(), ["exceeds-fare", "exceeds-fare", "paid"]);
  await assert.rejects(office.refund(till, { fare: "17".repeat(32), amount: 1n, idempotencyKey: "" }), {
    reason: "no-such-fare",
  });

  const same = `refund ${fare} --account m2 --under ${till.authorization} --signer w900 --amount 100 --idempotency-key é`;
  assert.equal((await network.run<{ id: string }>(`${same} --timeout 100`)).id, id);
  assert.equal(await balance(rider(2)), 9_450n);
  await assert.rejects(office.refund(till, { fare: id, amount: 1n, idempotencyKey: "e" }), { reason: "no-such-fare" });
});

test("refunds-x1: what was paid back by hand from another client is not refunded again", async () => {
  const [shop, payer, desk] = [merchant(6), rider(77), new sdk.Client(client.genesis, access)];
  const fare = await client.pay(await client.sign(payer, { to: shop.address, amount: 250n }), PATIENT);
  assert.ok(fare.outcome === "paid");
  const back = { to: payer.address, amount: 200n, reference: sdk.idOf(fare.receipt) };
  assert.equal((await desk.pay(await desk.sign(shop, back), PATIENT)).outcome, "paid");
  const refund = (amount: bigint) => office.refund(shop, { fare: fare.receipt, amount, idempotencyKey: "a" });
  await assert.rejects(refund(51n), /of which 200 was refunded/);
  await refund(50n);
  assert.equal(await balance(payer), 10_000n);
});

test("f8-turnkeys-1 and 2: a refund goes without the archive only if its client has none at all", async () => {
  const [shop, payer] = [merchant(6), rider(80)];
  const fare = await client.pay(await client.sign(payer, { to: shop.address, amount: 250n }), PATIENT);
  assert.ok(fare.outcome === "paid");
  const back = { to: payer.address, amount: 250n, reference: sdk.idOf(fare.receipt) };
  assert.equal((await client.pay(await client.sign(shop, back), PATIENT)).outcome, "paid");
  const bearer = await network.token("blind", "pay,history:all");
  const spare = await network.gateway("--riders");
  const [own, away] = [await network.gateway("--archive network/archive.sqlite"), "http://127.0.0.1:1"];
  for (const options of [
    { ...access, gateways: [away, spare.url] },
    { ...access, gateways: [spare.url, away] },
    { bearer, gateways: own.url },
    { ...access, gateways: own.url, trustedGateway: spare.url },
    {
      bearer: await network.token("deaf", "pay,balance:all"),
      gateways: [away, (await network.gateway("--archive network/archive.sqlite")).url],
    },
  ]) {
    const office = new sdk.Office(new sdk.Client(client.genesis, options), { patienceMs: 4_000 });
    await assert.rejects(office.refund(shop, { fare: fare.receipt, amount: 250n, idempotencyKey: "a" }), sdk.Unknown);
  }
  assert.equal(await balance(payer), 10_000n);
});

test("booths-7: a gate's fare is refunded only once it can open the gate no more", async () => {
  const [shop, nonce] = [merchant(6), nonceOfAGate()];
  const signed = await client.sign(rider(78), { to: shop.address, amount: 250n, nonce });
  const fare = await client.pay(signed, PATIENT);
  assert.ok(fare.outcome === "paid");
  await office.refund(shop, { fare: fare.receipt, amount: 250n, idempotencyKey: "a" });
  assert.ok(Date.now() >= Number(signed.transfer.expiry / 1000n) + 14_900);
});

const unproven = { isPaid: true, receipt: undefined, attested: undefined };

test("f8-gateway-11: a till's report of a part brings the fare's refunds up to that part", async () => {
  const [shop, payer] = [merchant(6), rider(79)];
  const fare = await client.sign(payer, { to: shop.address, amount: 250n });
  const paid = await client.pay(fare, PATIENT);
  assert.ok(paid.outcome === "paid");
  await office.refund(shop, { fare: paid.receipt, amount: 100n, idempotencyKey: "a" });
  const till = new sdk.Till(client, shop, { ...PATIENT, merchant: shop.address });
  for (const amount of [100n, 120n, 200n]) {
    assert.equal(await till.reverse({ ...unproven, fare, amount }), "refunded");
    assert.equal(await balance(payer), 9_750n + amount);
  }
});

test("U4: a till calls no hold released that may have been captured", async () => {
  const [shop, payer] = [merchant(6), rider(80)];
  const terms = { key: shop.address, payees: [shop.address], amount: 900n, until: inAnHour(), lifetimeMs: 10_000 };
  const fare = await client.signOperation(payer, { kind: "hold", ...terms });
  assert.equal((await client.submit(fare, PATIENT)).outcome, "done");
  const hold = { account: payer.address, authorization: sdk.idOf(fare), signer: shop };
  await submit(hold, { kind: "capture", to: shop.address, amount: 900n });
  await eventually("it has expired", async () => Date.now() > Number(fare.operation.expiry / 1000n) + 1_000);
  const till = new sdk.Till(client, shop, { ...PATIENT, merchant: shop.address });
  await assert.rejects(till.reverse({ ...unproven, fare, amount: undefined }), /may have been captured/);
});

test("a fare that was not paid, or not to this account, or whose receipt is forged, is not refunded", async () => {
  const [shop, payer] = [merchant(6), rider(76)];
  const pay = async (amount: bigint) => {
    const ended = await client.pay(await client.sign(payer, { to: shop.address, amount }), PATIENT);
    assert.ok("receipt" in ended);
    return ended.receipt;
  };
  const [declined, paid] = [await pay(20_000n), await pay(250n)];
  const refund = (by: sdk.Wallet, fare: sdk.Receipt) => office.refund(by, { fare, amount: 9n, idempotencyKey: "a" });
  await assert.rejects(refund(shop, declined), { reason: "exceeds-fare" });
  await assert.rejects(refund(merchant(5), paid), { reason: "exceeds-fare" });
  await assert.rejects(refund(shop, { ...paid, transfer: declined.transfer }), sdk.Invalid);
  assert.equal(await balance(payer), 9_750n);
});

test("a payout pays each line once, through kills and with two runners", async () => {
  const lines = Array.from({ length: 603 }, (_, at) => ({
    to: rider(100 + (at % 3)).address,
    amount: 2n,
    reference: `wage ${at}`,
  }));
  const from = await issue(merchant(3), 50_000n);
  const funding = { from, until: inAnHour() };
  await assert.rejects(killedAfter(2).preparePayout(lines, funding), sdk.Unknown);
  const plan = await office.preparePayout(lines, funding);
  for (const sent of [1, 20]) await assert.rejects(killedAfter(sent).runPayout(lines, plan, from.signer), sdk.Unknown);
  const run = (order: typeof lines) => office.runPayout(order, plan, from.signer);
  assert.deepEqual([await Promise.all([run(lines), run(lines.toReversed())]), await run(lines)], [[[], []], []]);

  assert.deepEqual(await Promise.all([100, 101, 102].map((it) => balance(rider(it)))), Array(3).fill(10_402n));
  assert.equal((await client.balance(from.account, PATIENT)).available, 100_000_000n - 1_206n - 5n);
  assert.deepEqual(await office.recoverPlan(lines, { from }), plan);
  await assert.rejects(office.preparePayout(lines, funding), { reason: "seen-before" });
  await assert.rejects(run(lines.slice(1)), { reason: "edited" });
  await assert.rejects(office.runPayout(lines, { ...plan, holds: plan.holds.toReversed() }, from.signer), {
    reason: "edited",
  });
  await assert.rejects(
    office.preparePayout(lines.with(7, { to: "m0", amount: 1n, reference: "" }), funding),
    /lines\[7\]: not an address/,
  );
});

test("a payout that is too large locks nothing, and one whose hold was closed names its unpaid lines", async () => {
  const [from, line] = [rider(4), { to, amount: 20n }];
  await assert.rejects(office.preparePayout(Array(600).fill(line), { from, until: inAnHour() }), {
    reason: "declined",
  });
  const plan = await office.preparePayout([line], { from, until: inAnHour() });
  await submit(from, { kind: "close", authorization: plan.holds[0] ?? "" });
  assert.deepEqual(await trusting.runPayout([line], plan, from), [line]);
  assert.equal((await client.balance(from.address, PATIENT)).available, 10_000n);
});

test("a payout that has taken all the money is seen before, and one that is too large to key is still paid", async () => {
  const [from, lines] = [newKey(), Array.from({ length: 17_000 }, (_, at) => ({ to, amount: 1n, reference: `${at}` }))];
  await submit(merchant(3), { kind: "debit", to: from.address, amount: 17_000n + 8n * 5n });
  const funding = { from, until: inAnHour() };
  const plan = await office.preparePayout(lines, funding);
  assert.deepEqual(await office.preparePayout(lines, funding), plan);
  for (const _ of [1, 2]) assert.deepEqual(await office.runPayout(lines, plan, from), []);
  await assert.rejects(office.preparePayout(lines, funding), { reason: "seen-before" });
  assert.equal(await balance(from), 40n);
});

test("the SDK runs the plan of the command line, and neither pays those lines again", async () => {
  const lines = Array.from({ length: 300 }, (_, at) => ({
    to: rider(200 + at).address,
    amount: BigInt(at + 1),
    reference: `é${at}`,
  }));
  writeFileSync(
    join(network.folder, "wages.csv"),
    lines.map((it) => `${it.to},${it.amount},${it.reference}\n`).join(""),
  );
  await network.run("payout prepare wages.csv --account m4 --signer m4 --plan wages.plan --timeout 100");
  const [plan, from] = [JSON.parse(readFileSync(join(network.folder, "wages.plan"), "utf8")), merchant(4)];
  assert.deepEqual(await office.runPayout(lines, plan, from), []);
  await network.run("payout run wages.csv --signer m4 --plan wages.plan --timeout 100");
  await assert.rejects(office.preparePayout(lines, { from, until: inAnHour() }), { reason: "seen-before" });
  const decomposed = lines.map((it) => ({ ...it, reference: it.reference.normalize("NFD") }));
  await assert.rejects(office.preparePayout(decomposed, { from, until: inAnHour() }), { reason: "seen-before" });
  assert.equal(await balance(from), 100_000_000n - 45_150n);
});

test("a changed key refunds, finishes the old key's payout, and makes one of its own", async () => {
  const [old, signer, shop] = [rider(60), newKey(), rider(60).address];
  const [heir, lines] = [{ account: shop, signer }, [{ to: rider(61).address, amount: 7n }]];
  const fare = await client.pay(await client.sign(rider(62), { to: shop, amount: 250n }), PATIENT);
  assert.ok(fare.outcome === "paid");
  const begun = await office.preparePayout(lines, { from: old, until: inAnHour(), name: "old" });
  await submit(old, { kind: "set-key", key: signer.address });

  assert.ok((await office.refund(heir, { fare: fare.receipt, amount: 100n, idempotencyKey: "a" })).isNew);
  await assert.rejects(office.runPayout(lines, begun, old), { reason: "wrong-key" });
  const own = await office.preparePayout(lines, { from: heir, until: inAnHour(), name: "new" });
  for (const plan of [begun, own]) assert.deepEqual(await office.runPayout(lines, plan, signer), []);
  assert.deepEqual([await balance(rider(61)), await balance(rider(62))], [10_014n, 9_850n]);
});

test("only overdue holds are released", async () => {
  const hold = (until: Date) => grant(rider(5), (key) => ({ kind: "hold", key, payees: [to], amount: 100n, until }));
  await Promise.all([hold(new Date(Date.now() + 8_000)), hold(inAnHour())]);
  await eventually("one is released", async () => (await office.releaseHolds()) === 1);
  assert.equal((await client.balance(rider(5).address, PATIENT)).available, 9_895n);
});

test("a rider's own key or card reads and pays for that account alone, with no token", async (context) => {
  const [owner, chip] = [rider(6), newKey()];
  const card = await issue(owner, 2_000n, chip);
  const connect = (bearer: sdk.Options["bearer"]) =>
    sdk.Client.connect(pinned, { gateways: url, bearer, readToken: client.readToken }, PATIENT);
  const phone = await connect(sdk.asRider(chip, owner.address));
  assert.equal(
    (await phone.submit(await phone.signOperation(card, { kind: "debit", to, amount: 9n }), PATIENT)).outcome,
    "paid",
  );
  await eventually("the gateway has seen the card", () => phone.balance(owner.address).then(Boolean, () => false));
  for (const app of [phone, await connect(sdk.asRider(owner))]) {
    assert.equal((await app.archive.history(owner.address, PATIENT)).items[0]?.amount, 9n);
    assert.equal((await app.balance(owner.address, PATIENT)).balance, 9_991n);
    await assert.rejects(app.balance(to, PATIENT), { reason: "unauthorized" });
  }
  await assert.rejects((await connect(sdk.asRider(newKey(), owner.address))).balance(owner.address, PATIENT), {
    reason: "unauthorized",
  });

  const bearer = sdk.asRider(owner);
  for (const nowS of [1_800_000_000, 1_800_000_059, 1_800_003_600]) {
    context.mock.method(Date, "now", () => 1000 * nowS, { times: 1 });
    const { exp } = JSON.parse(Buffer.from(bearer(client.genesis.network).split(".")[1] ?? "", "base64url").toString());
    assert.ok(exp > nowS + 120 && exp <= nowS + 180);
  }
});

/** Its only gateway passes each field of the archive's lists and authorizations through `forge`. */
function deceivedBy(forge: (name: string, value: unknown) => unknown): sdk.Office {
  const forging: typeof fetch = async (asked, request) => {
    const answer = await fetch(asked, request);
    if (!/reference=|\/authorizations\//.test(String(asked))) return answer;
    return Response.json(JSON.parse(await answer.text(), forge), { status: answer.status });
  };
  return new sdk.Office(
    new sdk.Client(client.genesis, { ...access, readToken: client.readToken, fetch: forging }),
    PATIENT,
  );
}

const blinded = deceivedBy((name, value) => (name === "items" ? [] : value));
const claiming = (total: bigint) =>
  deceivedBy((name, value) => {
    const record = Buffer.from(String(value), "base64");
    if (name !== "bytes" || record.toString("hex", 0, 16) === client.genesis.network) return value;
    // Its period and what is used come after it.
    record.writeBigUInt64LE(total, record.length - 24);
    return record.toString("base64");
  });

test("K13: a gateway that hides a refund gets none paid again, and no more than the fare", async () => {
  const [till, payer] = [await issue(merchant(7), 600n), rider(70)];
  const paid = await submit(payer, { kind: "debit", to: till.account, amount: 250n });
  assert.ok(paid.outcome === "paid");
  const claim = { fare: sdk.idOf(paid.receipt), amount: 200n, idempotencyKey: "a" };
  const { id } = await office.refund(till, claim);
  assert.deepEqual(await blinded.refund(till, claim), { id, isNew: false });
  await assert.rejects(blinded.refund(till, { ...claim, idempotencyKey: "b" }), /of which 200 was refunded/);
  const back = await submit(till, { kind: "refund", fare: paid.receipt, amount: 50n, idempotencyKey: sdk.UNUSED });
  assert.equal(back.outcome, "paid");
  await assert.rejects(blinded.refund(till, { ...claim, amount: 1n, idempotencyKey: "c" }), { reason: "exceeds-fare" });
  assert.equal(await balance(payer), 10_000n);
});

test("a gateway that hides a payout, or its debits, gets no line prepared again or called unpaid", async () => {
  const [from, lines] = [rider(74), [{ to: rider(75).address, amount: 30n }]];
  const plan = await office.preparePayout(lines, { from, until: inAnHour() });
  assert.deepEqual(await office.runPayout(lines, plan, from), []);
  await assert.rejects(blinded.preparePayout(lines, { from, until: inAnHour() }), { reason: "seen-before" });
  assert.deepEqual(await claiming(0n).runPayout(lines, plan, from), []);
  assert.equal((await client.balance(from.address, PATIENT)).available, 9_970n);
});

test("a hold that was closed half-way has its unpaid lines named rightly, or not at all", async () => {
  const [from, lines] = [rider(77), Array(24).fill({ to, amount: 1n })];
  const plan = await office.preparePayout(lines, { from, until: inAnHour() });
  await assert.rejects(killedAfter(1).runPayout(lines, plan, from), sdk.Unknown);
  await submit(from, { kind: "close", authorization: plan.holds[0] ?? "" });
  for (const signer of [from, newKey()]) assert.equal((await trusting.runPayout(lines, plan, signer)).length, 16);
  await assert.rejects(claiming(0n).runPayout(lines, plan, from), /leaves out a debit/);
  for (const total of [16n, 24n])
    await assert.rejects(claiming(total).runPayout(lines, plan, from), { unknown: lines.slice(8) });
});

test("a gateway changes neither the key nor the end of a closed card", async () => {
  const [owner, until] = [rider(79), inAnHour()];
  const { authorization, signer } = await grant(owner, (key) => ({ kind: "card", key, limit: 9n, until }));
  await submit(owner, { kind: "close", authorization });
  const card = { account: owner.address, authorization, key: signer.address };
  const status = await office.cardStatus(card);
  assert.ok(status.goodBeforeMs > 0);
  // Its key, and its end.
  for (const forge of [(it: Buffer) => it.fill(7, 32, 64), (it: Buffer) => it.fill(0, 77, 85)]) {
    const forging = deceivedBy((name, value) => {
      const record = Buffer.from(String(value), "base64");
      const isRecord = name === "bytes" && record.toString("hex", 0, 32) === authorization;
      return isRecord ? forge(record).toString("base64") : value;
    });
    assert.deepEqual(await forging.cardStatus(card), status);
  }
});

test("a gateway gets no made-up hold into a plan", async () => {
  const [from, lines] = [rider(78), [{ to, amount: 1n }]];
  await office.preparePayout(lines, { from, until: inAnHour() });
  // These bytes are in its nonce.
  const inventing = deceivedBy((name, value) =>
    name === "bytes" ? Buffer.from(String(value), "base64").fill(7, 90, 96).toString("base64") : value,
  );
  await assert.rejects(inventing.recoverPlan(lines, { from }), /cannot prove it/);
});

test("a payout whose card is closed half-way names the holds that stay, and is not called unpaid", async () => {
  const [owner, lines, until] = [rider(81), Array(300).fill({ to, amount: 1n }), inAnHour()];
  const card = await issue(owner, 600n);
  const closing: sdk.OperationSigner = {
    address: card.signer.address,
    async signOperation(operation) {
      if (operation.action.kind === "authorize" && operation.action.reference.endsWith("/1"))
        await submit(owner, { kind: "close", authorization: card.authorization });
      return card.signer.signOperation(operation);
    },
  };
  const error = await office.preparePayout(lines, { from: { ...card, signer: closing }, until }).catch((it) => it);
  const [hold, ...others] = (await client.balance(owner.address, PATIENT)).authorizations;
  assert.ok(hold && others.length === 0 && error.message.endsWith(`close these holds: ${hold.id}`), error);
  await assert.rejects(office.preparePayout(lines, { from: owner, until }), { reason: "wrong-key" });
  await submit({ ...card, authorization: hold.id }, { kind: "close", authorization: hold.id });
  await assert.rejects(office.preparePayout(lines, { from: owner, until }), { reason: "seen-before" });
  await assert.rejects(office.recoverPlan(lines, { from: owner }), { reason: "never-prepared" });
});
