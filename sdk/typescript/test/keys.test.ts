// I1 and Q10: idempotency keys and top-ups, before real validators.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import * as sdk from "../src/index.js";
import { eventually, PATIENT } from "./processes.js";
import { merchant, newKey, rider, transit } from "./transit.js";

const { network, pids, access, client, submit, issue, balance } = await transit({ after });
const elsewhere = () => new sdk.Client(client.genesis, access);
const idIn = (ended: sdk.Submission) =>
  ended.outcome === "paid" ? sdk.idOf(ended.receipt) : assert.fail(ended.outcome);
const firstIn = (ended: sdk.Submission) => (ended.outcome === "repeated" ? ended.first : assert.fail(ended.outcome));

test("an invoice is paid once, whoever signs it and in whichever language", async () => {
  const [owner, invoice] = [rider(0), { to: merchant(0).address, amount: 1_200n, idempotencyKey: "invoice-é-17" }];
  const pay = async (by: sdk.Wallet | sdk.Authority, change = {}, at = elsewhere()) =>
    at.pay(await at.sign(by, { ...invoice, ...change }), PATIENT);
  const id = idIn(await pay(owner));
  for (const by of [owner, await issue(owner)]) assert.equal(firstIn(await pay(by, { reference: "a note" })), id);
  const reused = await pay(owner, { amount: 1n });
  assert.equal(reused.outcome === "denied" && reused.denial, "key-reused");
  idIn(await pay(rider(1)));
  const line = `pay --from w0 --to m0 --amount 1200 --timeout 100 --idempotency-key`;
  assert.match(JSON.stringify(await network.run(`${line} ${invoice.idempotencyKey}`)), new RegExp(id));
  const theirs = await network.run<{ id: string }>(`${line} invoice-18`);
  assert.equal(firstIn(await pay(owner, { idempotencyKey: "invoice-18" }, client)), theirs.id);
  assert.equal(await balance(owner), 7_600n);
});

test("a controller freezes an account, and gives it a key that alone pays", async () => {
  const [owner, issuer, next] = [rider(40), newKey(), newKey()];
  const [controller, heir] = [issuer, next].map((signer) => ({ account: owner.address, signer }));
  assert.ok(controller && heir);
  const word = async (...sent: Parameters<typeof submit>) => {
    const ended = await submit(...sent);
    return ended.outcome === "denied" ? ended.denial : ended.outcome;
  };
  const [card, fare] = [await issue(owner), { kind: "debit", to: merchant(0).address, amount: 1n } as const];
  assert.equal(await word(owner, { kind: "set-controller", key: issuer.address }), "done");
  assert.equal(await word(controller, { kind: "freeze", reference: "case-1" }), "done");
  const declined = await submit(card, fare);
  assert.equal(declined.outcome === "declined" && declined.denial, "frozen");
  assert.equal(await word(owner, { ...fare, idempotencyKey: "a" }), "frozen");
  assert.equal(await word(owner, { kind: "unfreeze" }), "not-controller");
  assert.equal(await word(controller, { kind: "set-key", key: next.address }), "done");
  assert.equal(await word(controller, { kind: "unfreeze" }), "done");
  for (const by of [owner, card]) assert.equal(await word(by, fare), "not-authorized");
  assert.equal(await word(heir, fare), "paid");
  const daily = { kind: "card", key: issuer.address, limit: 9n, periodS: 86_400, shiftMinutes: 480 } as const;
  assert.equal(await word(heir, daily), "done");
  const { authorizations } = await client.balance(owner.address, PATIENT);
  const due = { key: next.address, controller: issuer.address, isFrozen: false };
  assert.deepEqual([sdk.controlOf(owner.address, authorizations), authorizations[1]?.period], [due, 480n << 48n]);
});

test("the saved receipt of a change of control, or of a shifted card, asks for a reader of rules 8", async () => {
  const committees = new sdk.Committees(client.genesis.directory.committees);
  const card = { kind: "card", key: newKey().address, limit: 9n, periodS: 86_400, shiftMinutes: 480 } as const;
  for (const action of [card, { kind: "set-controller", key: newKey().address } as const]) {
    const ended = await submit(rider(41), action);
    assert.ok(ended.outcome === "done");
    assert.equal(JSON.parse(sdk.formatReceipt(ended.receipt, committees)).version, 8);
  }
});

test("a reference stays a note", async () => {
  const fare = { to: merchant(0).address, amount: 5n, reference: "coffee" };
  for (const _ of [1, 2]) idIn(await submit(rider(2), { kind: "debit", ...fare }));
});

test("a cash-out empties an account, and its retry is a repeat", async () => {
  const cashOut = (amount: bigint) =>
    submit(rider(3), { kind: "cash-out", to: merchant(0).address, amount, idempotencyKey: "leaving" });
  assert.deepEqual([idIn(await cashOut(10_000n)), await balance(rider(3))], [firstIn(await cashOut(0n)), 0n]);
});

test("a key that would protect nothing is refused before anything is signed", async () => {
  const fare = { to: merchant(0).address, amount: 1n };
  const bad = [{ idempotencyKey: "" }, { idempotencyKey: null }, { idempotencyKey: 17 }, { idempotencyKey: "\ud800" }];
  for (const key of [...bad, { keyDays: 3 }, ...[0, 401, 1.5].map((keyDays) => ({ idempotencyKey: "a", keyDays }))]) {
    await assert.rejects(client.sign(rider(4), { ...fare, ...key } as sdk.TopUp), sdk.Invalid);
    await assert.rejects(client.topUp(rider(4), { ...fare, ...key } as sdk.TopUp), sdk.Invalid);
  }
  await assert.rejects(client.topUp(rider(4), fare as sdk.TopUp), /needs an `idempotencyKey`/);
  await assert.rejects(sdk.signTransfer(client.genesis, rider(4), { ...fare, ...{ idempotencyKey: "a" } }), /no idem/);
});

test("a top-up that is handled twice is paid once, also after thousands of others", async () => {
  const [issuer, to] = [merchant(1), newKey().address];
  const topUp = () => elsewhere().topUp(issuer, { to, amount: 500n, idempotencyKey: "psp-1" }, PATIENT);
  const raced = (await Promise.all([topUp(), topUp()])).sort((a, b) => a.outcome.localeCompare(b.outcome));
  const id = idIn(raced[0] as sdk.Submission);
  assert.equal(firstIn(raced[1] as sdk.Submission), id);

  async function* others() {
    for (let at = 0; at < 2_200; at++) {
      const other = { to: rider(5).address, amount: 1n, idempotencyKey: `other-${at % 2_100}`, lifetimeMs: 110_000 };
      yield client.sign(issuer, other);
    }
  }
  const counts: Record<string, number> = {};
  await client.payAll(
    others(),
    ({ outcome }) => Object.assign(counts, { [outcome]: (counts[outcome] ?? 0) + 1 }),
    PATIENT,
  );
  assert.deepEqual(counts, { paid: 2_100, repeated: 100 });
  assert.equal(firstIn(await topUp()), id);
  assert.deepEqual([await balance({ address: to }), await balance(rider(5))], [500n, 12_100n]);
});

test("a top-up is unknown while its rider's shard lacks the credit, and so is its repeat", async () => {
  const riders = Array.from({ length: 40 }, (_, at) => rider(100 + at));
  const read = await Promise.all(riders.map((it) => client.balance(it.address, PATIENT)));
  const [issuer, far] = [0, 1].map((shard) => riders.find((_, at) => read[at]?.reading.at.header.shard === shard));
  assert.ok(issuer && far);
  const order = { to: far.address, amount: 500n, idempotencyKey: "psp-2" };
  const signal = (name: string) => {
    for (const [folder, pid] of Object.entries(pids)) if (folder.startsWith("shard-1-")) process.kill(pid, name);
  };
  const { url } = await network.gateway("--anonymous pay");
  const payer = new sdk.Client(client.genesis, { gateways: url });
  // Its gateway does not wait for the credit.
  const hasty = new sdk.Client(client.genesis, {
    gateways: url,
    fetch: (asked, request) => fetch(String(asked).replace("top-ups", "operations"), request),
  });
  signal("SIGSTOP");
  try {
    for (const by of [hasty, payer, hasty]) {
      await eventually("it is seen to be stuck", async () => {
        const ended = await by.topUp(issuer, order, { patienceMs: 3_000 });
        return ended.outcome === "unknown" ? ended.code === "awaiting-credit" : assert.fail(ended.outcome);
      });
    }
  } finally {
    signal("SIGCONT");
  }
  firstIn(await payer.topUp(issuer, order, PATIENT));
  const gate = elsewhere();
  const tap = await gate.pay(await gate.sign(far, { to: merchant(0).address, amount: 10_500n }), PATIENT);
  assert.equal(tap.outcome, "paid");
});
