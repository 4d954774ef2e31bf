// examples/gate.ts as a process that is killed in mid-fare, in front of real validators, a gateway and an archive.

import assert from "node:assert/strict";
import { once } from "node:events";
import {
  existsSync,
  mkdirSync,
  readdirSync,
  readFileSync,
  renameSync,
  rmSync,
  utimesSync,
  writeFileSync,
} from "node:fs";
import { createServer, request } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { Gate } from "../src/gate/index.js";
import * as sdk from "../src/index.js";
import { GRACE_MS, millisOf } from "../src/transfer.js";
import { eventually, Network, PATIENT, type Process } from "./processes.js";
import { GENESIS } from "./stage.js";

const GATE = fileURLToPath(new URL("../examples/gate.js", import.meta.url));
const UNKNOWN = "closed: unknown, tap again";
const BARRED = "closed: barred until an earlier fare is settled, see staff";
const MERCHANT = sdk.Wallet.demo(GENESIS, "merchant", 0).address;
const wallet = (number: number) => sdk.Wallet.demo(GENESIS, "wallet", number);

function tap(gate: Process, line: string): Promise<string> {
  gate.type(line);
  return gate.line();
}

/** Whether it came while the rider stood there, or afterwards. */
async function outcome(gate: Process, line: string): Promise<string | undefined> {
  const said = await tap(gate, line);
  return (said === UNKNOWN ? await gate.line() : said).replace("open", "paid").split(": ").at(-1);
}

/** What the barrier does in the end, for a rider who taps as often as told to. */
async function ride(gate: Process, line: string): Promise<string> {
  let said = "";
  await eventually("the gate has an outcome", async () => {
    for (said = await tap(gate, line); said.startsWith("late: "); ) said = await gate.line();
    return said !== UNKNOWN;
  });
  return said;
}

/** The URL of a gateway that says of everything that it was never executed. */
async function denier(context: TestContext): Promise<string> {
  const server = createServer((_, answer) => answer.writeHead(404).end('{"type":"urn:ridgeline:problem:not-found"}'));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** The URL of a gateway that passes on no proof of absence. */
async function withholder(context: TestContext, url: string): Promise<string> {
  const server = createServer((asked, answer) => {
    if (asked.url?.includes("/absences/")) return void answer.writeHead(504).end();
    const passed = request(url + asked.url, { method: asked.method, headers: asked.headers }, (said) =>
      said.pipe(answer.writeHead(said.statusCode ?? 502)),
    );
    asked.pipe(passed).on("error", () => answer.destroy());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** One shard and a gateway, for a gate whose token has only the scope `pay`. */
async function station(context: TestContext, hasArchive = false) {
  const network = new Network();
  context.after(() => network.close());
  await network.init(hasArchive ? "--shards 1 --archive" : "--shards 1");
  const [token, bearer] = [await network.token("gate", "pay"), await network.token("test", "pay,balance:all")];
  const pids = await network.up();
  if (hasArchive) network.start("archive");
  const { url, genesis } = await network.gateway(hasArchive ? "--archive network/archive.sqlite" : "--dir network");
  const client = await sdk.Client.connect(genesis, { gateways: url, bearer }, PATIENT);
  mkdirSync(join(network.folder, "gate/unsettled"), { recursive: true });

  const start = (gateway = url, honoursADay = "") =>
    network.spawn(process.execPath, [GATE, gateway, "network/genesis.json", "gate", MERCHANT], {
      RIDGELINE_TOKEN: token,
      RIDGELINE_HONOURS_A_DAY: honoursADay,
    });
  const unsettled = (number: number) => join(network.folder, "gate/unsettled", wallet(number).address);
  const signalThree = (signal: string) => {
    for (const seat of [4, 5, 6]) process.kill(pids[`shard-0-seat-${seat}`] as number, signal);
  };
  const sign = (number: number, amount: bigint, lifetimeMs = 110_000) =>
    client.sign(wallet(number), { to: MERCHANT, amount, lifetimeMs });
  /** As if the gate had been killed with it. */
  const leave = (number: number, fare: sdk.SignedTransfer) => {
    writeFileSync(join(network.folder, "draft"), sdk.encode(sdk.SignedTransfer, fare));
    renameSync(join(network.folder, "draft"), unsettled(number));
  };
  /** After another payment in the one shard, so that it includes all that is final by now. */
  const debited = async (number: number) => {
    assert.equal((await client.pay(await sign(99, 1n), PATIENT)).outcome, "paid");
    return 10_000n - (await client.balance(wallet(number).address, PATIENT)).balance;
  };
  return { network, url, client, start, unsettled, signalThree, sign, leave, debited };
}

test("a fare that is paid late opens the barrier once, and counts only for its own amount", async (context) => {
  const { start, signalThree, sign, leave, debited } = await station(context);
  const gate = start();
  signalThree("SIGSTOP");
  assert.equal(await tap(gate, "0 250"), UNKNOWN);
  signalThree("SIGCONT");
  assert.equal(await gate.line(), "late: paid");
  assert.deepEqual([await ride(gate, "0 250"), await debited(0)], ["open", 250n]);
  assert.deepEqual([await ride(gate, "0 250"), await debited(0)], ["open", 500n]);

  leave(1, await sign(1, 1n));
  assert.deepEqual([await ride(gate, "1 5000"), await debited(1)], ["open", 5000n]);
  assert.deepEqual([await ride(gate, "1 1"), await debited(1)], ["open", 5001n]);

  // It dies just as it would open, since nobody reads its output.
  await once(gate.child.stdout.destroy(), "close");
  gate.type("2 250");
  await eventually("it has died", () => gate.child.exitCode !== null);
  assert.deepEqual([await ride(start(), "2 250"), await debited(2)], ["open", 250n]);
});

test("a card whose fare nobody can settle is told so, and holds up no other", async (context) => {
  const { url, client, start, unsettled, sign, leave, debited } = await station(context);
  for (let number = 0; number < 8; number++) leave(number, await sign(number, 250n, -2 * GRACE_MS));
  const paid = await sign(8, 250n);
  await client.pay(paid, PATIENT);
  leave(8, { ...paid, signature: (await sign(8, 250n)).signature });
  writeFileSync(unsettled(9), "damaged");

  const deceived = start(await denier(context), "0");
  for (let taps = 0; taps < 3; taps++) assert.equal(await tap(deceived, "0 250"), BARRED);
  await deceived.stop();

  const gate = start(await withholder(context, url), "0");
  for (const line of ["0 250", "0 300", "8 250", "9 250"]) assert.equal(await tap(gate, line), BARRED);
  leave(10, await sign(10, 250n));
  assert.equal(await gate.line(), "late: paid");
  assert.equal(await ride(gate, "11 250"), "open");
  assert.deepEqual([await debited(0), await debited(8)], [0n, 250n]);

  // The operator settles it.
  rmSync(unsettled(0));
  assert.deepEqual([await ride(gate, "0 250"), await debited(0)], ["open", 250n]);
});

test("after a long outage a card rides without the operator, and is charged at most once", async (context) => {
  const { url, start, sign, leave, debited } = await station(context);
  for (const number of [0, 1]) leave(number, await sign(number, 250n, -2 * GRACE_MS));
  const gate = start(await withholder(context, url));
  assert.deepEqual([await ride(gate, "0 250"), await debited(0)], ["open", 0n]);
  assert.deepEqual([await ride(gate, "0 250"), await debited(0)], ["open", 250n]);

  // It is good for its own amount, and no more.
  assert.deepEqual([await ride(gate, "1 5000"), await debited(1)], ["open", 4750n]);
  assert.deepEqual([await ride(gate, "1 250"), await debited(1)], ["open", 5000n]);
});

test("a gateway that denies fares gets none signed anew, and only so many rides a day", async (context) => {
  const { network, start, unsettled, sign, leave } = await station(context);
  for (const number of [0, 1, 2]) leave(number, await sign(number, 250n, -2 * GRACE_MS));
  const gate = start(await denier(context), "2");
  for (const [number, said] of ["open", "open", BARRED].entries()) {
    assert.deepEqual([await tap(gate, `${number} 250`), existsSync(unsettled(number))], [said, said === BARRED]);
  }
  assert.equal(await tap(gate, "0 250"), UNKNOWN);

  const [honoured, yesterday] = [join(network.folder, "gate/honoured"), new Date(Date.now() - 86_401_000)];
  for (const name of readdirSync(honoured)) utimesSync(join(honoured, name), yesterday, yesterday);
  assert.equal(await tap(gate, "2 250"), "open");
});

test("a rider pays once, through unknown outcomes and restarts", async (context) => {
  const { network, client, start, unsettled, signalThree, leave, debited } = await station(context, true);

  // Settled at once, and past its grace a minute later: a gate that was off for that long must ask the archive.
  const old = await client.sign(wallet(3), { to: MERCHANT, amount: 40n, lifetimeMs: 3_000 });
  const neverSent = await client.sign(wallet(4), { to: MERCHANT, amount: 40n, lifetimeMs: 3_000 });
  const { outcome: oldOutcome } = await client.pay(old, PATIENT);

  let gate = start();
  assert.equal(await outcome(gate, "0 250"), "paid");
  assert.equal(await outcome(gate, "0 20000"), "declined");
  assert.equal(await outcome(gate, "0 0"), "invalid");

  signalThree("SIGSTOP");
  for (let taps = 0; taps < 3; taps++) assert.equal(await tap(gate, "1 250"), UNKNOWN);
  gate.type("2 300");
  await eventually("the next fare is on disk", () => existsSync(unsettled(2)));
  await gate.stop("SIGKILL");

  gate = start();
  signalThree("SIGCONT");
  assert.deepEqual([await gate.line(), await gate.line()], ["late: paid", "late: paid"]);
  await gate.stop("SIGKILL");

  const committees = new sdk.Committees(client.genesis.directory.committees);
  for (const name of readdirSync(join(network.folder, "gate/receipts"))) {
    const { receipt } = sdk.parseReceipt(readFileSync(join(network.folder, "gate/receipts", name)));
    sdk.verifyReceipt(receipt, client.genesis.network, committees);
    client.readToken.observeReceipt(receipt);
  }
  const balance = async (number: number) => (await client.balance(wallet(number).address, PATIENT)).balance;
  assert.deepEqual(await Promise.all([0, 1, 2].map(balance)), [9_750n, 9_750n, 9_700n]);

  await sleep(millisOf(neverSent.transfer.expiry) + GRACE_MS + 1 - Date.now());
  gate = start(await denier(context), "0");
  leave(3, old);
  assert.deepEqual([await tap(gate, "3 40"), await tap(gate, "3 40")], [BARRED, BARRED]);
  await gate.stop("SIGKILL");

  gate = start();
  assert.equal(await gate.line(), `late: ${oldOutcome}`);
  leave(4, neverSent);
  assert.equal(await gate.line(), "late: never executed");
  assert.deepEqual([await ride(gate, "3 40"), await debited(3)], ["open", 40n]);
  assert.equal(await balance(4), 10_000n);
});

test("a stranger who shows a card's address gets no withdrawn fare sent", async (context) => {
  const { network, url, client, sign, leave, debited } = await station(context);
  const [folder, fare] = [join(network.folder, "gate"), await sign(0, 250n)];
  const gate = new Gate(client.genesis, { gateways: url, folder, merchant: MERCHANT });
  context.after(() => gate.close());
  leave(0, fare);
  writeFileSync(join(folder, "withdrawn", sdk.idOf(fare)), "");
  const stranger: sdk.Signer = { address: wallet(0).address, sign: (it) => wallet(1).sign(it) };
  assert.deepEqual([await gate.tap(stranger, 250n, () => assert.fail("it opened")), await debited(0)], ["invalid", 0n]);
});
