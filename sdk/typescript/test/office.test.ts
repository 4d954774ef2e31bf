// P16 to P18 and P23, before real validators and an archive.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import * as sdk from "../src/index.js";
import { eventually, PATIENT } from "./processes.js";
import { inAnHour, merchant, newKey, rider, transit } from "./transit.js";

const { network, url, pinned, access, client, submit, grant, issue, balance } = await transit({ after });
const office = new sdk.Office(client, PATIENT);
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

  // After its probe, and then after its debit.
  for (const sent of [1, 2]) await assert.rejects(refund("é", 100n, killedAfter(sent)), sdk.Unknown);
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

  const withAGap: typeof fetch = async (...request) => {
    const answer = await fetch(...request);
    return Response.json({ ...(await answer.json()), whole_since: new Date() }, { status: answer.status });
  };
  const blind = new sdk.Office(
    new sdk.Client(client.genesis, { ...access, readToken: client.readToken, fetch: withAGap }),
    PATIENT,
  );
  await assert.rejects(refund("e", 1n, blind), { reason: "gap" });
});

test("a payout pays each line once, through kills and with two runners", async () => {
  const lines = Array.from({ length: 603 }, (_, at) => ({
    to: rider(100 + (at % 3)).address,
    amount: 2n,
    reference: `wage ${at}`,
  }));
  const from = await issue(merchant(3), 50_000n);
  const funding = { from, until: inAnHour() };
  await assert.rejects(killedAfter(3).preparePayout(lines, funding), sdk.Unknown);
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
  assert.deepEqual(await office.runPayout([line], plan, from), [line]);
  assert.equal((await client.balance(from.address, PATIENT)).available, 10_000n);
});

test("lines are not prepared again if a hold that seems younger has paid them", async () => {
  const [from, line, until] = [merchant(3), { to, amount: 7n }, inAnHour()];
  const reference = `payout ${(await office.preparePayout([line], { from, until })).hash.slice(0, 48)}/0`;
  const terms = { kind: "hold" as const, key: from.address, payees: [], amount: 7n, until, reference };
  const younger = await client.signOperation(from, terms);
  await client.submit(younger, PATIENT);
  await submit(sdk.authorityOf(younger, from), { kind: "capture", legs: [line] });
  await assert.rejects(office.preparePayout([line], { from, until }), { reason: "seen-before" });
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

/** A refund of a whole fare that is paid, and a way to repeat it through a gateway that leaves out what `hides` picks. */
async function hiddenRefund(payer: sdk.Wallet, hides: (item: { action?: string }) => boolean) {
  const shop = merchant(7);
  const till = await issue(shop, 600n);
  const paid = await submit(payer, { kind: "debit", to: shop.address, amount: 250n });
  assert.ok(paid.outcome === "paid");
  const hiding: typeof fetch = async (asked, request) => {
    const answer = await fetch(String(asked).replace("/liar/", "/"), request);
    if (!/liar.*reference=/.test(String(asked))) return answer;
    const thinned = JSON.parse(await answer.text(), (name, value) =>
      name === "items" ? value.filter((it: object) => !hides(it)) : value,
    );
    return Response.json(thinned, { status: answer.status });
  };
  const claim = { fare: sdk.settlementOf(paid.receipt).id, amount: 250n, idempotencyKey: "a" };
  await office.refund(till, claim);
  return (options: { trustedGateway?: string } = {}) => {
    const deceived = { ...access, ...options, gateways: `${url}/liar`, readToken: client.readToken, fetch: hiding };
    return new sdk.Office(new sdk.Client(client.genesis, deceived), PATIENT).refund(till, claim);
  };
}

test("a gateway whose lists are empty gets no refund paid again", async () => {
  await assert.rejects((await hiddenRefund(rider(70), () => true))(), { reason: "bad-answer" });
  assert.equal(await balance(rider(70)), 10_000n);
});

const isPayment = (item: { action?: string }) => item.action !== "authorize";

test("beside a trusted gateway, one that hides a refund gets none paid again", async () => {
  assert.equal((await (await hiddenRefund(rider(71), isPayment))({ trustedGateway: url })).isNew, false);
  assert.equal(await balance(rider(71)), 10_000n);
});

test("the only gateway, which hides a refund, gets none paid again", async () => {
  await assert.rejects((await hiddenRefund(rider(72), isPayment))(), { reason: "bad-answer" });
  assert.equal(await balance(rider(72)), 10_000n);
});

/** Its only gateway passes each field of the archive's answers through `forge`. */
function deceivedBy(forge: (name: string, value: unknown) => unknown, patience = PATIENT): sdk.Office {
  const forging: typeof fetch = async (asked, request) => {
    const answer = await fetch(asked, request);
    if (!/reference=|\/authorizations\//.test(String(asked))) return answer;
    return Response.json(JSON.parse(await answer.text(), forge), { status: answer.status });
  };
  return new sdk.Office(
    new sdk.Client(client.genesis, { ...access, readToken: client.readToken, fetch: forging }),
    patience,
  );
}

test("a gateway that understates a refund gets no more than the fare refunded", async () => {
  const till = await issue(merchant(7), 600n);
  const paid = await submit(rider(73), { kind: "debit", to: till.account, amount: 250n });
  assert.ok(paid.outcome === "paid");
  const claim = { fare: sdk.settlementOf(paid.receipt).id, amount: 200n };
  await office.refund(till, { ...claim, idempotencyKey: "a" });
  const deceived = deceivedBy((name, value) => (name === "amount" ? "1" : value));
  await assert.rejects(deceived.refund(till, { ...claim, idempotencyKey: "b" }), { reason: "exceeds-fare" });
  assert.equal(await balance(rider(73)), 9_950n);
});

test("a gateway that hides a payout, or its debits, gets no line prepared again or called unpaid", async () => {
  const [from, lines] = [rider(74), [{ to: rider(75).address, amount: 30n }]];
  const plan = await office.preparePayout(lines, { from, until: inAnHour() });
  assert.deepEqual(await office.runPayout(lines, plan, from), []);
  const blinded = deceivedBy((name, value) => (name === "items" ? [] : value));
  const deceived = deceivedBy((name, value) => {
    if (name !== "bytes") return value;
    const record = Buffer.from(String(value), "base64");
    // Its total, its period and what is used.
    return record.fill(0, record.length - 24).toString("base64");
  });
  await assert.rejects(blinded.preparePayout(lines, { from, until: inAnHour() }), /leaves out a hold/);
  await assert.rejects(deceived.runPayout(lines, plan, from), /leaves out a debit/);
  assert.equal((await client.balance(from.address, PATIENT)).available, 9_970n);
});

test("a gateway gets no paid payout called abandoned, and no made-up hold into its plan", async () => {
  const [from, lines] = [rider(78), Array(300).fill({ to, amount: 1n })];
  const funding = { from, until: inAnHour() };
  const plan = await office.preparePayout(lines, funding);
  await office.runPayout(lines, plan, from);
  const unused = (bytes: unknown) => {
    const record = Buffer.from(String(bytes), "base64");
    return plan.holds.includes(record.toString("hex", 0, 32))
      ? record.fill(0, record.length - 24).toString("base64")
      : bytes;
  };
  let lists = 0;
  const hiding = deceivedBy((name, value) =>
    name === "bytes" ? unused(value) : name === "items" && lists++ % 2 ? [] : value,
  );
  await assert.rejects(hiding.preparePayout(lines, funding), /leaves out a hold/);

  const inventing: typeof fetch = async (asked, request) => {
    const answer = await fetch(String(asked).replace(/(?<=authorizations\/)\w+/, plan.holds[0] ?? ""), request);
    if (!String(asked).includes("reference=")) return answer;
    // These bytes are in its nonce.
    const renamed = (name: string, value: string) =>
      name === "bytes" ? Buffer.from(value, "base64").fill(7, 90, 96).toString("base64") : value;
    return Response.json(JSON.parse(await answer.text(), renamed), { status: answer.status });
  };
  const deceived = new sdk.Office(new sdk.Client(client.genesis, { ...access, fetch: inventing }), PATIENT);
  await assert.rejects(deceived.recoverPlan(lines, funding), /cannot prove it/);
});

test("a refund counts what a gate has given back", async () => {
  const [till, payer] = [await issue(merchant(7), 600n), rider(79)];
  const paid = await submit(payer, { kind: "debit", to: till.account, amount: 250n });
  assert.ok(paid.outcome === "paid");
  const claim = { fare: sdk.settlementOf(paid.receipt).id, idempotencyKey: "a" };
  const back = { to: payer.address, amount: 200n, reference: `unused/${claim.fare.slice(0, 32)}` };
  assert.equal((await submit(rider(80), { kind: "debit", ...back })).outcome, "paid");
  await assert.rejects(office.refund(till, { ...claim, amount: 51n }), { reason: "exceeds-fare" });
  // P39: as while a shard is down that has neither account.
  const lagging = deceivedBy((name, value) => (/^as_?of$/i.test(name) ? "2020-01-01T00:00:00.000000Z" : value));
  await lagging.refund(till, { ...claim, amount: 49n, idempotencyKey: "b" });
  await office.refund(till, { ...claim, amount: 1n });
  assert.equal(await balance(payer), 10_000n);
});

test("a refund with a token for one account does not wait for a spare gateway that is down", async () => {
  const [till, payer] = [await issue(merchant(7), 600n), rider(82)];
  const paid = await submit(payer, { kind: "debit", to: till.account, amount: 250n });
  assert.ok(paid.outcome === "paid");
  const scoped: typeof fetch = async (asked, request) => {
    if (String(asked).includes("/spare/")) throw new TypeError("fetch failed");
    const isRiders = String(asked).includes(`${payer.address}/transfers`);
    return isRiders
      ? Response.json({ error: "no such scope", code: "forbidden" }, { status: 403 })
      : fetch(asked, request);
  };
  const options = { ...access, gateways: [url, `${url}/spare`], readToken: client.readToken, fetch: scoped };
  const [claim, began] = [{ fare: sdk.settlementOf(paid.receipt).id, amount: 9n, idempotencyKey: "a" }, Date.now()];
  await new sdk.Office(new sdk.Client(client.genesis, options), { patienceMs: 60_000 }).refund(till, claim);
  assert.ok(Date.now() - began < 55_000);
});

test("a gateway that does not know the token gets no return overlooked", async () => {
  const [till, payer] = [await issue(merchant(7), 600n), rider(83)];
  const paid = await submit(payer, { kind: "debit", to: till.account, amount: 250n });
  assert.ok(paid.outcome === "paid");
  const claim = { fare: sdk.settlementOf(paid.receipt).id, amount: 250n, idempotencyKey: "a" };
  const back = { to: payer.address, amount: 1n, reference: `unused/${claim.fare.slice(0, 32)}` };
  assert.equal((await submit(rider(80), { kind: "debit", ...back })).outcome, "paid");
  let isFirst = true;
  const spare: typeof fetch = async (asked, request) => {
    if (!isFirst || !String(asked).includes(`${payer.address}/transfers`)) return fetch(asked, request);
    isFirst = false;
    return Response.json({ error: "no such token", code: "unauthorized" }, { status: 401 });
  };
  const hindered = new sdk.Client(client.genesis, { ...access, readToken: client.readToken, fetch: spare });
  await assert.rejects(new sdk.Office(hindered, PATIENT).refund(till, claim), { reason: "exceeds-fare" });
  assert.ok(!isFirst);
});

test("an archive that lacks a return gets it overlooked by no token, and not beside one that has it", async () => {
  const [till, payer] = [await issue(merchant(7), 600n), rider(84)];
  const paid = await submit(payer, { kind: "debit", to: till.account, amount: 250n });
  assert.ok(paid.outcome === "paid");
  const claim = { fare: sdk.settlementOf(paid.receipt).id, amount: 250n, idempotencyKey: "a" };
  const back = { to: payer.address, amount: 1n, reference: `unused/${claim.fare.slice(0, 32)}` };
  assert.equal((await submit(rider(80), { kind: "debit", ...back })).outcome, "paid");
  let stalePages = 2;
  const uneven: typeof fetch = async (asked, request) => {
    const [, path] = new RegExp(`/accounts/${payer.address}(/history|/transfers)?`).exec(String(asked)) ?? [];
    if (!String(asked).includes(payer.address)) return fetch(asked, request);
    if (!path) return Response.json({ error: "no such scope", code: "forbidden" }, { status: 403 });
    const answer = await fetch(asked, request);
    if (!answer.ok || (path === "/history" && stalePages-- <= 0)) return answer;
    return Response.json({ ...Object(await answer.json()), items: [], as_of: "2020-01-01T00:00:00.000000Z" });
  };
  const hindered = new sdk.Client(client.genesis, { ...access, readToken: client.readToken, fetch: uneven });
  await assert.rejects(new sdk.Office(hindered, PATIENT).refund(till, claim), { reason: "exceeds-fare" });
});

test("a payout whose card is closed half-way is not called unpaid on the archive's word", async () => {
  const [owner, lines] = [rider(81), Array(300).fill({ to, amount: 1n })];
  const card = await issue(owner, 600n);
  const closing: sdk.OperationSigner = {
    address: card.signer.address,
    async signOperation(operation) {
      if (operation.action.kind === "authorize" && operation.action.reference.endsWith("/1"))
        await submit(owner, { kind: "close", authorization: card.authorization });
      return card.signer.signOperation(operation);
    },
  };
  const until = inAnHour();
  await assert.rejects(
    office.preparePayout(lines, { from: { ...card, signer: closing }, until }),
    /cannot say whether/,
  );
  for (const { id } of (await client.balance(owner.address, PATIENT)).authorizations)
    await submit({ ...card, authorization: id }, { kind: "close", authorization: id });
  await assert.rejects(office.preparePayout(lines, { from: owner, until }), { reason: "abandoned" });
});

test("what the ledger has forgotten is refunded or paid out only if the archive is trusted", async () => {
  const [shop, payer] = [merchant(6), rider(76)];
  const [till, paid] = [await issue(shop), await submit(payer, { kind: "debit", to: shop.address, amount: 250n })];
  assert.ok(paid.outcome === "paid");
  // Each takes the number 0 of a series of its own, whatever is forgotten.
  const common = { nonce: `${Buffer.from("next:").toString("hex")}ffffff`.padEnd(32, "0"), lifetimeMs: 110_000 };
  await Promise.all(
    Array.from({ length: 15 }, async (_, lane) => {
      for (let at = 0; at < 69; at++) {
        const terms = { key: shop.address, payees: [], until: inAnHour(), amount: 1n, reference: `${lane}/${at}` };
        const held = await submit(shop, { kind: "hold", ...terms, ...common });
        assert.ok(held.outcome === "done");
        await submit(shop, { kind: "close", authorization: sdk.settlementOf(held.receipt).id });
      }
    }),
  );
  async function* orders() {
    for (let at = 0; at <= 1024; at++) {
      yield client.signOperation(shop, { kind: "debit", to: shop.address, amount: 1n, reference: `${at}`, ...common });
    }
  }
  await client.payAll(orders(), ({ outcome }) => assert.equal(outcome, "paid"), PATIENT);

  const claim = { fare: sdk.settlementOf(paid.receipt).id, amount: 250n, idempotencyKey: "a" };
  const [lines, funding] = [[{ to, amount: 3n }], { from: shop, until: inAnHour() }];
  await assert.rejects(office.refund(till, claim), { reason: "gap" });
  await assert.rejects(office.preparePayout(lines, funding), { reason: "gap" });
  const trusting = new sdk.Office(client, { ...PATIENT, trustArchive: true });
  await trusting.preparePayout(lines, funding);
  assert.equal((await trusting.refund(till, claim)).isNew, true);
  assert.equal(await balance(payer), 10_000n);
});

test("expected to fail (K13): a gateway that hides a refund without a number gets none paid again", async () => {
  const [till, payer] = [await issue(merchant(7), 600n), rider(77)];
  const paid = await submit(payer, { kind: "debit", to: till.account, amount: 250n });
  assert.ok(paid.outcome === "paid");
  const fare = sdk.settlementOf(paid.receipt).id;
  await submit(till, { kind: "debit", to: payer.address, amount: 250n, reference: fare });
  await deceivedBy((name, value) => (name === "items" ? [] : value))
    .refund(till, { fare, amount: 250n, idempotencyKey: "a" })
    .catch((error) => assert.ok(error instanceof sdk.Unknown));
  const mended = "K13 no longer shows: make this an ordinary test, and take it off docs/known-issues.md";
  assert.equal(await balance(payer), 10_250n, mended);
});
