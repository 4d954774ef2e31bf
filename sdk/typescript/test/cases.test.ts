// The table of cases (docs/testing.md), played at both example gates: real processes, with a proxy before the gateway.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, readdirSync, renameSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { dirname, join } from "node:path";
import { text } from "node:stream/consumers";
import { after, before, describe, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { isDeepStrictEqual } from "node:util";
import { AttestedAbsence } from "../src/absence.js";
import * as sdk from "../src/index.js";
import { serial } from "../src/office/serial.js";
import { encodeTransaction } from "../src/transaction.js";
import { expiryOf, isPastGrace } from "../src/transfer.js";
import { BINARY, eventually, Network, PATIENT } from "./processes.js";
import { CASES, ROOT } from "./repository.js";

const GATES = {
  Rust: [join(dirname(BINARY), "examples/gate")],
  TypeScript: [process.execPath, fileURLToPath(new URL("../examples/gate.js", import.meta.url))],
};
const AGAIN = "unknown, tap again";

interface Kept {
  in: string;
  amount: number;
  card?: number;
  expires_in_s?: number;
  damaged?: boolean;
  earlier_network?: boolean;
}
type Fault = { answer: string | null; passes_on?: boolean; only_above?: number; only_from?: number };
type Tap = { tap: number; price: number; told: string };
type Lost = { loses_return: "paid" | "unsent"; by?: number; damaged?: true; as_transfer_in?: string; provably?: true };
type Step =
  | Fault
  | Tap
  | { idle: true }
  | { late: string }
  | { pays_elsewhere: number; price: number }
  | { paid_unseen: number; price: number }
  | { until_charged: number[] }
  | Lost
  | { refunds: number }
  | { operator_gives_back_from: number }
  | { takes_till: number; doubted_is_damaged?: true }
  | { waits_s: number }
  | { until_receipts: number }
  | { restart: true; disk_is_full?: boolean | "to the last byte"; honours_a_day?: number };
type Ride = {
  absences?: string;
  payments?: string;
  till?: number | "none";
  till_limit?: number;
  folder: Kept[];
  steps: Step[];
  charged: number[];
};

const network = new Network();
let [url, token, wallets] = ["", "", 0];
let client: sdk.Client;
before(async () => {
  await network.init("--shards 1");
  token = await network.token("gate", "pay");
  const bearer = await network.token("test", "pay,balance:all");
  await network.up();
  const gateway = await network.gateway("--dir network");
  url = gateway.url;
  client = await sdk.Client.connect(gateway.genesis, { gateways: url, bearer }, PATIENT);
});
after(() => network.close());

type Shown = { status: number; body: object };

/** What a gateway of that `kind` answers when it is asked to prove that a fare never ran. */
async function absence(kind: string | undefined, path: string, id: string, signed = ""): Promise<Shown> {
  const asked = kind === "another fare's" || kind === "rewritten" ? path.replace(id, "ab".repeat(32)) : path;
  const headers = { authorization: `Bearer ${token}`, "signed-bytes": signed };
  const answer = await fetch(url + asked, { headers }).catch(() => undefined);
  if (!kind || !answer?.ok) return { status: 504, body: {} };
  const { bytes } = (await answer.json()) as { bytes: string };
  const proof = sdk.decode(AttestedAbsence, Buffer.from(bytes, "base64"));
  if (kind === "rewritten") proof.claim.id = id;
  if (kind === "signed by four") proof.signatures.pop();
  if (kind === "signed five times by one") proof.signatures = Array(5).fill(proof.signatures[0]);
  return { status: 200, body: { bytes: Buffer.from(sdk.encode(AttestedAbsence, proof)).toString("base64") } };
}

/** The same, when it is asked to prove that a fare was paid. */
async function payment(kind: string | undefined, path: string, id: string, signed: string): Promise<Shown> {
  if (kind === "an absence") return absence("true", path.replace("/payments/", "/absences/"), id);
  if (kind !== "another fare's" && kind !== "rewritten") return absence(kind, path, id, signed);
  const [payer, payee] = [
    sdk.Wallet.demo(client.genesis, "merchant", 1),
    sdk.Wallet.demo(client.genesis, "merchant", 2),
  ];
  const other = await client.sign(payer, { to: payee.address, amount: 1n });
  await client.pay(other, PATIENT);
  const asked = `/v1/accounts/${payer.address}/payments/${sdk.idOf(other)}?expiry=${expiryOf(other.transfer)}`;
  const bytes = Buffer.from(sdk.encode(sdk.SignedTransfer, other)).toString("base64");
  return absence(kind, asked, id, bytes);
}

/** While there is a fault, it gives that answer to every request, or to each fare above an amount. */
async function proxy(
  context: TestContext,
  fault: () => Fault & { payer?: string },
  absences?: string,
  payments?: string,
): Promise<string> {
  const server = createServer(async (request, reply) => {
    const [{ passes_on, only_above = 0, ...given }, sent] = [fault(), await text(request).catch(() => "")];
    const fare =
      sent && request.url?.startsWith("/v1/transfers")
        ? sdk.decode(sdk.SignedTransfer, Buffer.from(JSON.parse(sent).bytes, "base64")).transfer
        : undefined;
    const operation =
      sent && request.url?.startsWith("/v1/operations")
        ? sdk.decode(sdk.SignedOperation, Buffer.from(JSON.parse(sent).bytes, "base64")).operation
        : undefined;
    const isCheap = only_above > 0 && Number(fare?.amount ?? 0) <= only_above;
    const answer = isCheap || (given.payer && given.payer !== (fare?.payer ?? operation?.signer)) ? null : given.answer;
    const passOn = async () => {
      const [path, fate, id] = /^.*\/(absences|payments)\/(\w+).*$/.exec(request.url ?? "") ?? [];
      if (path && id && fate === "absences") return absence(absences, path, id);
      if (path && id) return payment(payments, path, id, `${request.headers["signed-bytes"]}`);
      const [body, headers] = [sent || undefined, request.headers as Record<string, string>];
      const passed = await fetch(url + request.url, { method: request.method, headers, body });
      return { status: passed.status, body: await passed.text() };
    };
    const passed = answer === null || passes_on ? await passOn().catch(() => ({ status: 502, body: "" })) : undefined;
    const { status, body } =
      answer === null ? passed : CASES.answers.find((it: { name: string }) => it.name === answer);
    reply.writeHead(status).end(typeof body === "string" ? body : JSON.stringify(body));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

async function play(
  context: TestContext,
  program: string[],
  { absences, payments, till, till_limit = 10_000, folder, steps, charged }: Ride,
): Promise<void> {
  const [first, bystander] = [wallets, 3];
  wallets += bystander + 1;
  const wallet = (card: number) => sdk.Wallet.demo(client.genesis, "wallet", first + card);
  const merchant = sdk.Wallet.demo(client.genesis, "merchant", 0);
  const [to, state] = [merchant.address, join(network.folder, `gate-${first}`)];
  /** The merchant's cards, by the wallet whose key each names. */
  const tills = new Map<number, sdk.Authority>();
  const submit = async (by: sdk.Wallet | sdk.Authority, intent: sdk.Intent) => {
    const signed = await client.signOperation(by, { ...intent, lifetimeMs: 110_000 });
    assert.match((await client.submit(signed, PATIENT)).outcome, /paid|done/);
    return signed;
  };
  const tillOf = async (card: number): Promise<sdk.Authority> => {
    const terms = { kind: "card", key: wallet(card).address, limit: BigInt(till_limit) } as const;
    const known = tills.get(card) ?? sdk.authorityOf(await submit(merchant, terms), wallet(card));
    tills.set(card, known);
    return known;
  };
  context.after(async () => {
    for (const { authorization } of tills.values()) await submit(merchant, { kind: "close", authorization });
  });
  if (typeof till === "number") await tillOf(till);
  let fault: Fault = { answer: null };
  const payer = () => (fault.only_from === undefined ? undefined : wallet(fault.only_from).address);
  const command = [
    ...program,
    await proxy(context, () => ({ ...fault, payer: payer() }), absences, payments),
    "network/genesis.json",
    state,
    to,
  ];
  const logFor = (blocks: string) => (blocks === "0" ? `2>gate-${first}.log` : "");
  // A fare fits in one block of the disk, and its receipt does not.
  const start = (blocks = "unlimited", honours = 1000) =>
    network.spawn("sh", ["-c", `trap "" XFSZ; ulimit -f ${blocks}; exec "$0" "$@" ${logFor(blocks)}`, ...command], {
      RIDGELINE_TOKEN: token,
      RIDGELINE_TILL: typeof till === "number" ? `${first + till}:${tills.get(till)?.authorization}` : (till ?? ""),
      RIDGELINE_HONOURS_A_DAY: `${honours}`,
    });
  let gate = start();
  context.after(() => gate.stop());

  /** A busy machine may have any rider tap again. */
  const tap = async ({ tap: card, price, told }: Tap) => {
    let said = "";
    await eventually(`card ${card} is told "${told}"`, async () => {
      gate.type(`${first + card} ${price}`);
      do said = (await gate.line()).replace("closed: ", "");
      while (said.startsWith("late: "));
      return said !== AGAIN || told === AGAIN;
    });
    assert.ok(said.startsWith(told), `card ${card} was told "${said}", and not "${told}"`);
  };
  const keep = async ({ in: part, amount, card = 0, expires_in_s = 110, damaged, earlier_network }: Kept) => {
    if (part === "refused") return writeFileSync(join(state, part, `${amount}`), "");
    const [payer, expiry] = [wallet(card), BigInt(Date.now() + 1000 * expires_in_s) * 1000n];
    const signed = await client.sign(payer, { to, amount: BigInt(amount) });
    const transfer = { ...signed.transfer, expiry, ...(earlier_network && { network: "ab".repeat(16) }) };
    const fare = { transfer, signature: payer.sign(transfer) };
    const name = part === "owed" ? `${payer.address}-${amount}-${sdk.idOf(fare)}` : payer.address;
    if (damaged) transfer.expiry ^= 1n << 63n;
    writeFileSync(join(state, "draft"), sdk.encode(sdk.SignedTransfer, fare));
    renameSync(join(state, "draft"), join(state, part, name));
  };
  /** Between two late answers, the gate has ended one round of asking and begun another. */
  const idle = async () => {
    for (let round = 0; round < 2; round++) {
      await keep({ in: "unsettled", card: bystander, amount: 20_000 });
      while ((await gate.line()) !== "late: declined");
    }
  };
  const pay = async (card: number, price: number) => {
    const fare = await client.sign(wallet(card), { to, amount: BigInt(price), lifetimeMs: 110_000 });
    assert.equal((await client.pay(fare, PATIENT)).outcome, "paid");
  };
  /** With what its key has given back as a till. */
  const debited = async (card: number) => {
    const isItsTill = ({ id }: { id: string }) => id === tills.get(card)?.authorization;
    const given = tills.has(card) ? (await client.balance(to, PATIENT)).authorizations.find(isItsTill)?.total : 0n;
    return 10_000 - Number((await client.balance(wallet(card).address, PATIENT)).balance) + Number(given);
  };
  const charges = () => Promise.all(charged.map((_, card) => debited(card)));
  /** The first refund of what card 0 is owed. */
  const refundOfOwed = () => {
    const [, amount = "", reference = ""] = readdirSync(join(state, "owed"))[0]?.split("-") ?? [];
    return { kind: "debit", to: wallet(0).address, amount: BigInt(amount), reference, nonce: serial(0, null) } as const;
  };
  /** As if the gate had signed card 0's return long ago, and heard no more of it. */
  const loseReturn = async ({ loses_return, by = Number(till), damaged, as_transfer_in, provably }: Lost) => {
    const refund = refundOfOwed();
    const nonce = Buffer.from("once:").toString("hex").padEnd(32, "0");
    const transfer = { ...refund, reference: `unused/${refund.reference.slice(0, 32)}`, nonce };
    const sign = async (lifetimeMs: number) =>
      as_transfer_in
        ? client.sign(wallet(by), { ...transfer, lifetimeMs })
        : client.signOperation(await tillOf(by), { ...refund, lifetimeMs });
    const [lost, sent] = [await sign(-120_000), await sign(110_000)];
    if (damaged) ("transfer" in lost ? lost.transfer : lost.operation).expiry ^= 1n << 55n;
    const part = provably ? "doubted" : (as_transfer_in ?? "returning");
    writeFileSync(join(state, part, refund.reference), encodeTransaction(provably ? sent : lost));
    if (loses_return === "paid") await ("transfer" in sent ? client.pay(sent, PATIENT) : client.submit(sent, PATIENT));
  };
  /** As if the gate had been cut off from just after it sent the fare until its grace was over. */
  const payUnseen = async (card: number, price: number): Promise<void> => {
    const fare = await client.sign(wallet(card), { to, amount: BigInt(price), lifetimeMs: 3_000 });
    if ((await client.pay(fare, PATIENT)).outcome === "expired") return payUnseen(card, price);
    await eventually("its grace is over", () => isPastGrace(fare.transfer, Date.now() - 5_000));
    writeFileSync(join(state, "draft"), sdk.encode(sdk.SignedTransfer, fare));
    renameSync(join(state, "draft"), join(state, "unsettled", wallet(card).address));
  };
  const receipts = () => readdirSync(join(state, "receipts")).length;

  await tap({ tap: bystander, price: 1, told: "open" });
  for (const kept of folder) await keep(kept);
  for (const step of steps) {
    if ("answer" in step) fault = step;
    else if ("tap" in step) await tap(step);
    else if ("idle" in step) await idle();
    else if ("late" in step) while ((await gate.line()) !== `late: ${step.late}`);
    else if ("pays_elsewhere" in step) await pay(step.pays_elsewhere, step.price);
    else if ("paid_unseen" in step) await payUnseen(step.paid_unseen, step.price);
    else if ("waits_s" in step) await sleep(1000 * step.waits_s);
    else if ("loses_return" in step) await loseReturn(step);
    else if ("refunds" in step) await submit(merchant, { ...refundOfOwed(), amount: BigInt(step.refunds) });
    else if ("until_receipts" in step) await eventually("it has the receipts", () => receipts() >= step.until_receipts);
    else if ("until_charged" in step) {
      await eventually("it is given back", async () => isDeepStrictEqual(await charges(), step.until_charged));
    } else if ("takes_till" in step) {
      await eventually("it has given its return up", () => readdirSync(join(state, "returning")).length === 0);
      await gate.stop();
      const damaged = step.doubted_is_damaged ? readdirSync(join(state, "doubted")) : [];
      for (const name of damaged) writeFileSync(join(state, "doubted", name), "");
      till = step.takes_till;
      await tillOf(till);
      gate = start();
    } else if ("operator_gives_back_from" in step) {
      await gate.stop();
      const under = `--account m0 --under ${(await tillOf(step.operator_gives_back_from)).authorization}`;
      await network.run(`give-back ${state} ${under} --till w${first + step.operator_gives_back_from} --timeout 110`);
      gate = start();
    } else {
      await gate.stop("SIGKILL");
      gate = start(step.disk_is_full ? (step.disk_is_full === true ? "1" : "0") : undefined, step.honours_a_day);
    }
  }
  await gate.stop();
  // After another payment in the one shard, so that the balances include all that is final by now.
  await pay(bystander, 1);
  assert.deepEqual(await charges(), charged);
}

/** The first rider has signed when the answer comes. After a refusal, the second signs nothing. */
function twoRiders({ name, refusal }: { name: string; refusal: boolean }): Ride {
  const told = refusal ? ["out of service, see staff", "out of service, use another gate"] : [AGAIN, AGAIN];
  const taps = told.map((told, tap) => ({ tap, price: 250, told }));
  return { folder: [], steps: [{ answer: name }, ...taps], charged: [0, 0] };
}

/** In the folder that `writer` left: card 1 is owed a ride, card 2 was refused at 300, and card 3's fare is unsettled. */
async function goOnFromStored(context: TestContext, [program = "", ...args]: string[], writer: string) {
  const stored = new Network();
  context.after(() => stored.close());
  execFileSync("tar", ["-xf", join(ROOT, "crates/cli/tests/stored/gates-5.tar.xz"), "-C", stored.folder]);
  const to = sdk.Wallet.demo(client.genesis, "merchant", 0).address;
  const gate = stored.spawn(program, [...args, "http://127.0.0.1:1", "network/genesis.json", writer, to], {
    RIDGELINE_TOKEN: "any",
  });
  const said: string[] = [];
  for (const line of ["1 250", "1 250", "2 300", "3 250", "3 250"]) {
    gate.type(line);
    said.push((await gate.line()).replace("closed: ", ""));
  }
  assert.deepEqual(said, ["open", AGAIN, AGAIN, "open", AGAIN]);
}

/** Its gateway answers no fare, as if their shard were stalled. */
async function askAfterMany(context: TestContext, [program = "", ...args]: string[]): Promise<void> {
  const [count, open] = [4, new Set<object>()];
  let most = 0;
  const server = createServer((request, reply) => {
    if (request.method !== "POST") return void reply.writeHead(504).end();
    most = Math.max(most, open.add(reply).size);
    reply.on("close", () => open.delete(reply));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const to = sdk.Wallet.demo(client.genesis, "merchant", 0).address;
  const state = mkdtempSync(join(network.folder, "gate-"));
  mkdirSync(join(state, "unsettled"));
  for (let card = 0; card < count; card++) {
    const fare = await client.sign(new sdk.Wallet(sdk.Wallet.newSeed()), { to, amount: 1n, lifetimeMs: 110_000 });
    writeFileSync(join(state, "unsettled", fare.transfer.payer), sdk.encode(sdk.SignedTransfer, fare));
  }
  writeFileSync(join(state, "checkpoint"), client.checkpoint());
  const gateway = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const gate = network.spawn(program, [...args, gateway, "network/genesis.json", state, to], {
    RIDGELINE_TOKEN: token,
  });
  context.after(() => gate.stop());
  await eventually("it asks after them all at once", () => most >= count);
}

/** A folder in the place of the owed fare's file stands for a disk that has become read-only. */
async function rideOnWhatStays(context: TestContext, [program = "", ...args]: string[]): Promise<void> {
  const [card, state] = [sdk.Wallet.demo(client.genesis, "wallet", 0), mkdtempSync(join(network.folder, "gate-"))];
  mkdirSync(join(state, "owed", `${card.address}-250-${"ab".repeat(32)}`), { recursive: true });
  const to = sdk.Wallet.demo(client.genesis, "merchant", 0).address;
  const gate = network.spawn(program, [...args, url, "network/genesis.json", state, to], { RIDGELINE_TOKEN: token });
  context.after(() => gate.stop());
  gate.type("0 250\n0 250");
  assert.equal(await gate.line(), "open");
  await assert.rejects(gate.line(), /has ended/);
}

for (const [language, program] of Object.entries(GATES)) {
  describe(`the ${language} example gate`, { concurrency: 4 }, () => {
    for (const ride of CASES.rides) test(ride.name, (context) => play(context, program, ride));
    for (const writer of Object.keys(GATES)) {
      test(`it goes on from the ${writer} gate's folder of format 5`, (context) =>
        goOnFromStored(context, program, writer));
    }
    test("a fare that gets no answer keeps no other waiting", (context) => askAfterMany(context, program));
    test("a ride that cannot be struck off stops the gate", (context) => rideOnWhatStays(context, program));
    for (const answer of CASES.answers) test(answer.name, (context) => play(context, program, twoRiders(answer)));
  });
}
