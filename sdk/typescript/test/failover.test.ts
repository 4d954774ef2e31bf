// Which gateway a client asks, and when it gives up.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bucketOf } from "../src/account.js";
import { routeOf } from "../src/directory.js";
import * as sdk from "../src/index.js";
import { eventually, PATIENT } from "./processes.js";
import { FARE, GENESIS, json, problem, receipt, stage } from "./stage.js";

const gateways = ["http://a", "http://b"];
const PAID = { receipt: json(sdk.Receipt, receipt("7 votes")) };
/** Time for one gateway, as a rider has if that one is slow. */
const ONE_TRY = { patienceMs: 0 };

test("fares that get no receipt do not move later ones to a gateway that hangs, until it answers again", async () => {
  const world = { isStalled: true, hangs: true };
  const { client } = stage(
    ({ host }) => {
      if (host === "b") return world.hangs ? new Promise(() => {}) : PAID;
      return world.isStalled ? problem(504, "unknown", { reason: "stalled" }) : PAID;
    },
    { gateways },
  );
  const pay = async () => (await client.pay(FARE, ONE_TRY)).outcome;
  assert.deepEqual([await pay(), await pay()], ["unknown", "unknown"]);
  for (let fares = 0; fares < 3; fares++) {
    world.isStalled = true;
    assert.equal(await pay(), "unknown");
    world.isStalled = false;
    assert.equal(await pay(), "paid");
  }
  Object.assign(world, { isStalled: true, hangs: false });
  await eventually("the other gateway has its turn", async () => (await pay()) === "paid");
});

test("one gateway's lasting refusal does not end a call while another may come back", async () => {
  const restarting = (refusal: () => Response, answer: unknown) =>
    stage(({ host }, turn) => (host === "b" ? refusal() : turn < 3 ? Promise.reject("down") : answer), { gateways });
  const payer = restarting(() => problem(401, "unauthorized"), PAID).client;
  assert.equal((await payer.pay(FARE, PATIENT)).outcome, "paid");
  const reader = restarting(() => problem(501, "no-archive"), PAID).client;
  assert.notEqual(await reader.lookUp(sdk.idOf(FARE), PATIENT), null);
});

test("an archive's not-found is an answer, though another gateway is down", async () => {
  for (const down of ["a", "b"]) {
    const answer = ({ host }: { host: string }) => (host === down ? Promise.reject("down") : problem(404, "not-found"));
    const { client, calls } = stage(answer, { gateways });
    assert.deepEqual([await client.lookUp(sdk.idOf(FARE), PATIENT), calls.length], [null, 2]);
  }
});

test("a stalled shard's fare moves no other shard's to a gateway that is cut off", async () => {
  const paid = json(sdk.SignedTransfer, FARE).bytes;
  const { client, calls } = stage(
    ({ host, body }) => (host === "a" && String(body).includes(paid) ? PAID : problem(504, "unknown")),
    { gateways },
  );
  const shardOf = (address: string) => routeOf(GENESIS.directory, bucketOf(address)).shard;
  const wallets = Array.from({ length: 20 }, (_, number) => sdk.Wallet.demo(GENESIS, "wallet", number));
  const stuck = wallets.find((it) => shardOf(it.address) !== shardOf(FARE.transfer.payer)) as sdk.Wallet;
  const unsettled = await client.sign(stuck, { to: new sdk.Wallet(sdk.Wallet.newSeed()).address, amount: 1n });
  for (let rounds = 0; rounds < 3; rounds++) {
    assert.equal((await client.pay(unsettled, ONE_TRY)).outcome, "unknown");
    assert.equal((await client.pay(FARE, ONE_TRY)).outcome, "paid");
  }
  assert.equal(calls.map((it) => it.host).join(""), "aabaaa");
});
