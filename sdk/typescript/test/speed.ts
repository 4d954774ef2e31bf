// The README's figures: `node dist/test/speed.js [SHARDS] [FARES]`. It is no test, since it goes by the clock.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { forEachAtOnce } from "../src/batch.js";
import * as sdk from "../src/index.js";
import { Network, PATIENT } from "./processes.js";

const [shards = 4, count = 10_000] = process.argv.slice(2).map(Number);
const network = new Network();
try {
  await network.init(`--shards ${shards}`);
  await network.up();
  const { url, genesis } = await network.gateway("--anonymous pay,balance:all --cores 1");
  const client = await sdk.Client.connect(genesis, { gateways: url }, PATIENT);
  const riders = Array.from({ length: 1000 }, (_, number) => sdk.Wallet.demo(client.genesis, "wallet", number));
  const shop = sdk.Wallet.demo(client.genesis, "merchant", 0);
  const rider = (at: number) => riders[at % riders.length] as sdk.Wallet;
  const sign = (at: number) => client.sign(rider(at), { to: shop.address, amount: 1n });

  // Each is of a block of its own, which this process has not seen.
  const receipts: Uint8Array[] = [];
  for (let at = 0; at < 200; at++) {
    const body = JSON.stringify({
      bytes: Buffer.from(sdk.encode(sdk.SignedTransfer, await sign(at))).toString("base64"),
    });
    const answer = await fetch(`${url}/v1/transfers`, { method: "POST", body, headers: { "read-token": "none" } });
    receipts.push(Buffer.from((await answer.json()).receipt.bytes, "base64"));
  }
  const committees = new sdk.Committees(client.genesis.directory.committees);
  const times = receipts.flatMap((bytes) => {
    const [began, receipt] = [performance.now(), sdk.decode(sdk.Receipt, bytes)];
    sdk.verifyReceipt(receipt, client.genesis.network, committees);
    return receipt.anchor.certified.certificate.signatures.length === 7 ? performance.now() - began : [];
  });
  const [median, p90] = [0.5, 0.9].map((it) => times.sort((a, b) => a - b)[Math.floor(it * times.length)]?.toFixed(2));
  console.log(`a receipt with 7 signatures: ${median} ms at the median of ${times.length}, and ${p90} at p90`);

  const [office, fares] = [new sdk.Office(client, PATIENT), [] as sdk.Receipt[]];
  const paid = (it: sdk.Payment | sdk.Submission) => (it.outcome === "paid" ? it : assert.fail(it.outcome));
  const order = (at: number) => ({ to: rider(at).address, amount: 1n, idempotencyKey: randomUUID() });
  const refund = () => office.refund(shop, { fare: fares.pop() as sdk.Receipt, amount: 1n, idempotencyKey: "a" });
  function* upTo<T>(end: number, make: (at: number) => T) {
    for (let at = 0; at < end; at++) yield make(at);
  }
  const payAll = (size: number, make: (at: number) => Promise<sdk.Transaction>, batching = {}) => {
    const keep = (it: sdk.Payment | sdk.Submission) => "transfer" in paid(it).receipt && fares.push(Object(it).receipt);
    return client.payAll(upTo(size, make) as unknown as AsyncIterable<sdk.Transaction>, keep, batching);
  };
  const keyed = (at: number) => client.sign(shop, order(at));
  const payOut = async (size: number) => {
    const [lines, until] = [[...upTo(size, order)], new Date(Date.now() + 3_600_000)];
    const plan = await office.preparePayout(lines, { from: shop, until, name: randomUUID() });
    assert.deepEqual(await office.runPayout(lines, plan, shop), []);
  };
  const jobs: Record<string, [one: (at: number) => Promise<unknown>, many: () => Promise<unknown>]> = {
    pay: [
      async (at) => fares.push(paid(await client.pay(await sign(at))).receipt as sdk.Receipt),
      () => payAll(count, sign),
    ],
    "keyed pay": [async (at) => paid(await client.pay(await keyed(at))), () => payAll(count, keyed)],
    topUp: [
      async (at) => paid(await client.topUp(shop, order(at))),
      () => forEachAtOnce(upTo(count, order), {}, async (it) => paid(await client.topUp(shop, it, PATIENT))),
    ],
    refund: [refund, () => forEachAtOnce(upTo(count, Number), {}, refund)],
    payout: [() => payOut(1), () => payOut(count)],
  };
  for (const [name, [one, many]] of Object.entries(jobs)) {
    const waits: number[] = [];
    for (let at = 0, began = performance.now(); at < 100; at++, began = performance.now()) {
      await one(at);
      waits.push(performance.now() - began);
    }
    const [began, before] = [performance.now(), process.cpuUsage()];
    await many();
    const [rate, { user, system }] = [(1000 * count) / (performance.now() - began), process.cpuUsage(before)];
    const alone = waits.sort((a, b) => a - b)[50]?.toFixed(1);
    console.log(
      `${name}: ${alone} ms alone; ${Math.round(rate)} a second, ${Math.round((user + system) / count)} µs each`,
    );
  }
} finally {
  await network.close();
}
