// examples/gate.ts as a process that is killed in mid-fare, in front of real validators, a gateway and an archive.

import assert from "node:assert/strict";
import { existsSync, readdirSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import * as sdk from "../src/index.js";
import { GRACE_MS, millisOf } from "../src/transfer.js";
import { eventually, Network, PATIENT, type Process } from "./processes.js";
import { GENESIS } from "./stage.js";

const GATE = fileURLToPath(new URL("../examples/gate.js", import.meta.url));
const UNKNOWN = "closed: unknown, tap again";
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

test("a rider pays once, through unknown outcomes and restarts", async (context) => {
  const network = new Network();
  context.after(() => network.close());
  await network.init("--shards 1 --archive");
  const bearer = await network.token("gate", `pay,balance:all,history:${MERCHANT}`);
  const pids = await network.up();
  network.start("archive");
  const { url, genesis } = await network.gateway("--archive network/archive.sqlite");
  const client = await sdk.Client.connect(genesis, { gateways: url, bearer }, PATIENT);

  const start = () =>
    network.spawn(process.execPath, [GATE, url, "network/genesis.json", "gate", MERCHANT], { RIDGELINE_TOKEN: bearer });
  const unsettled = (number: number) => join(network.folder, "gate/unsettled", wallet(number).address);
  const signalThree = (signal: string) => {
    for (const seat of [4, 5, 6]) process.kill(pids[`shard-0-seat-${seat}`] as number, signal);
  };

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
    const receipt = sdk.decode(sdk.Receipt, readFileSync(join(network.folder, "gate/receipts", name)));
    sdk.verifyReceipt(receipt, client.genesis.network, committees);
    client.readToken.observeReceipt(receipt);
  }
  const balance = async (number: number) => (await client.balance(wallet(number).address, PATIENT)).balance;
  assert.deepEqual(await Promise.all([0, 1, 2].map(balance)), [9_750n, 9_750n, 9_700n]);

  await sleep(millisOf(neverSent.transfer.expiry) + GRACE_MS + 1 - Date.now());
  gate = start();
  const leave = (number: number, fare: sdk.SignedTransfer) => {
    writeFileSync(join(network.folder, "draft"), sdk.encode(sdk.SignedTransfer, fare));
    renameSync(join(network.folder, "draft"), unsettled(number));
    return gate.line();
  };
  assert.equal(await leave(3, old), `late: ${oldOutcome}`);
  assert.equal(await leave(4, neverSent), "late: never executed");
  assert.equal(await balance(4), 10_000n);
});
