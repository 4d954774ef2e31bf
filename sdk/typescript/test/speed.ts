// The README's figures: `node dist/test/speed.js [SHARDS] [FARES]`. It is no test, since it goes by the clock.

import assert from "node:assert/strict";
import * as sdk from "../src/index.js";
import { Network, PATIENT } from "./processes.js";

const [shards = 4, count = 10_000] = process.argv.slice(2).map(Number);
const network = new Network();
try {
  await network.init(`--shards ${shards}`);
  await network.up();
  const { url, genesis } = await network.gateway("--anonymous pay --cores 1");
  const client = await sdk.Client.connect(genesis, { gateways: url }, PATIENT);
  const riders = Array.from({ length: 1000 }, (_, number) => sdk.Wallet.demo(client.genesis, "wallet", number));
  const to = sdk.Wallet.demo(client.genesis, "merchant", 0).address;
  const sign = (at: number) => client.sign(riders[at % riders.length] as sdk.Wallet, { to, amount: 1n });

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

  async function* fares() {
    for (let at = 0; at < count; at++) yield sign(at);
  }
  const [began, before, blocks] = [performance.now(), process.cpuUsage(), new Set<string>()];
  await client.payAll(fares(), (payment) => {
    assert.ok(payment.outcome === "paid", payment.outcome);
    blocks.add(payment.receipt.anchor.certified.certificate.statement.block.hash);
  });
  const [rate, { user, system }] = [(1000 * count) / (performance.now() - began), process.cpuUsage(before)];
  console.log(
    `${Math.round(rate)} fares a second, ${Math.round((user + system) / count)} µs each, in ${blocks.size} blocks`,
  );
} finally {
  await network.close();
}
