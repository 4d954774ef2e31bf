// P17: a line is paid only by proof of its own debit, and unpaid only by the word of one's own gateway.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import * as sdk from "../src/index.js";
import { Payout } from "../src/office/plan.js";
import { PATIENT } from "./processes.js";
import { inAnHour, merchant, newKey, rider, transit } from "./transit.js";

const { network, url, access, client, submit, grant, balance } = await transit({ after });
const officeWith = (options = {}) =>
  new sdk.Office(new sdk.Client(client.genesis, { ...access, readToken: client.readToken, ...options }), PATIENT);
const office = officeWith({ trustedGateway: url });

async function prepared(from: sdk.Wallet, payee: sdk.Wallet) {
  const lines = Array.from({ length: 24 }, (_, at) => ({ to: payee.address, amount: 10n, reference: `${10 + at}` }));
  const plan = await office.preparePayout(lines, { from, until: inAnHour() });
  return { lines, plan, hold: { account: from.address, authorization: plan.holds[0] ?? "", signer: from } };
}

test("what something else has taken from a hold counts as no line paid", async () => {
  const [from, to] = [merchant(1), rider(9).address];
  const whole = await prepared(from, rider(1));
  await submit(whole.hold, { kind: "capture", to, amount: 240n });
  await assert.rejects(office.runPayout(whole.lines, whole.plan, from), { reason: "tampered", unknown: whole.lines });

  const { lines, plan, hold } = await prepared(from, rider(2));
  await submit(hold, { kind: "debit", to, amount: 80n });
  // The second run finds the key of the last debit, which says nothing of the first.
  for (const _ of [1, 2])
    await assert.rejects(office.runPayout(lines, plan, from), { reason: "tampered", unknown: lines.slice(0, 8) });
  assert.deepEqual([await balance(rider(1)), await balance(rider(2))], [10_000n, 10_160n]);
});

test("a stranger's gateway that hides a debit which had no key gets no paid line called unpaid", async () => {
  const from = merchant(2);
  const { lines, plan, hold } = await prepared(from, rider(3));
  await submit(hold, { kind: "debit", legs: lines.slice(0, 8), expected: 0n });
  await submit(hold, { kind: "close", authorization: hold.authorization });
  const hiding: typeof fetch = async (asked, request) => {
    const answer = await fetch(asked, request);
    if (!String(asked).includes(`/authorizations/${hold.authorization}`)) return answer;
    const withNoTotal = (name: string, value: unknown) => {
      const record = Buffer.from(String(value), "base64");
      if (name !== "bytes" || record.toString("hex", 0, 16) === client.genesis.network) return value;
      // Its period and what is used come after it.
      record.writeBigUInt64LE(0n, record.length - 24);
      return record.toString("base64");
    };
    return Response.json(JSON.parse(await answer.text(), withNoTotal), { status: answer.status });
  };
  const doubt = { reason: "gap", message: /trustedGateway/, unpaid: [], unknown: lines };
  await assert.rejects(officeWith({ fetch: hiding }).runPayout(lines, plan, from), doubt);
  for (const signer of [from, newKey()]) assert.deepEqual(await office.runPayout(lines, plan, signer), lines.slice(8));
});

test("a lost plan is that of the payout's last holds, though an older one has borne their reference", async () => {
  const [from, lines, until] = [merchant(3), [{ to: rider(4).address, amount: 10n }], inAnHour()];
  const reference = new Payout(lines).parts[0]?.reference ?? "";
  const old = await grant(from, (key) => ({ kind: "hold", key, payees: [], amount: 10n, until, reference }));
  await submit(old, { kind: "capture", legs: lines });
  const plan = await office.preparePayout(lines, { from, until });
  assert.deepEqual(await office.recoverPlan(lines, { from }), plan);
});

test("a payout that cannot pay for the keys of its holds locks nothing", async () => {
  const [from, to] = [rider(5), rider(5).address];
  const keyed = (at: number) => client.signOperation(from, { kind: "debit", to, amount: 1n, idempotencyKey: `${at}` });
  const batch = async function* () {
    for (let at = 0; at < 1_030; at++) yield await keyed(at);
  };
  await client.payAll(batch(), () => {}, PATIENT);
  const { available } = await client.balance(to, PATIENT);
  const lines = Array(2_048).fill({ to, amount: 1n });
  lines[0] = { to, amount: available - 2_047n - 8n * 5n - 2n };
  await assert.rejects(office.preparePayout(lines, { from, until: inAnHour() }), { reason: "declined" });
  assert.equal((await client.balance(to, PATIENT)).available, available);
});

test("f8-auditors-1: a payout that has taken the account's money is not called declined, with no archive", async () => {
  const [from, lines] = [rider(6), [{ to: rider(7).address, amount: 6_000n }]];
  await office.runPayout(lines, await office.preparePayout(lines, { from, until: inAnHour() }), from);
  const blind = officeWith({ gateways: (await network.gateway("--riders")).url });
  await assert.rejects(blind.preparePayout(lines, { from, until: inAnHour() }), { reason: "seen-before" });
  await assert.rejects(blind.preparePayout(lines, { from, until: inAnHour(), name: "june" }), { reason: "declined" });
});
