// A part of make.py: node fares.mjs SDK_FOLDER GATEWAY_URL SKEW_SECONDS WALLETS MERCHANTS
// Each wallet pays each merchant. It prints the fares, and keeps in sdk/ all that the SDK lets a program keep.

import assert from "node:assert/strict";
import { appendFileSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";

const [sdk, url, skewS, wallets, merchants] = process.argv.slice(2);
const { Client, encode, genesisFromJson, Receipt, Wallet } = await import(join(sdk, "dist/src/index.js"));

const genesis = genesisFromJson(readFileSync("network/genesis.json", "utf8"));
const bearer = readFileSync("gate.token", "utf8");
const client = new Client(genesis, { gateways: [url], bearer, now: () => Date.now() + 1000 * skewS });
mkdirSync("sdk", { recursive: true });

for (let wallet = 0; wallet < wallets; wallet++) {
  for (let merchant = 0; merchant < merchants; merchant++) {
    const [to, amount] = [Wallet.demo(genesis, "merchant", merchant).address, BigInt(1 + wallet + merchant)];
    const payment = await client.pay(await client.sign(Wallet.demo(genesis, "wallet", wallet), { to, amount }));
    assert.equal(payment.outcome, "paid");
    console.log(`w${wallet} m${merchant} ${amount}`);
    const receipt = Buffer.from(encode(Receipt, payment.receipt)).toString("base64");
    if (merchant === 0) appendFileSync("sdk/receipts", `${amount} ${receipt}\n`);
  }
}
await client.directory();
writeFileSync("sdk/checkpoint", client.checkpoint());
writeFileSync("sdk/read-token", client.readToken.toString());
