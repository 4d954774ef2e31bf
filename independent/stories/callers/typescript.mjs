// typescript.mjs GATEWAY KIND ACCOUNT SIGNER[:CARD] TO_OR_FARE AMOUNT KEY: one keyed payment by the TypeScript SDK.

import fs from "node:fs";
import { Client, genesisFromJson, idOf, Office, Wallet } from "@ridgeline/sdk";

const [gateways, kind, account, signer, to, units, idempotencyKey] = process.argv.slice(2);
const genesis = genesisFromJson(fs.readFileSync("network/genesis.json", "utf8"));
const client = new Client(genesis, { gateways });
const [wallet, authorization] = signer.slice(1).split(":");
const by = { account, signer: Wallet.demo(genesis, "wallet", Number(wallet)), ...(authorization && { authorization }) };
const order = { to, amount: BigInt(units), idempotencyKey };

async function ended() {
  if (kind === "refund") {
    const { id, isNew } = await new Office(client).refund(by, { fare: to, amount: order.amount, idempotencyKey });
    return { outcome: isNew ? "paid" : "repeated", id };
  }
  const it = await (kind === "pay" ? client.pay(await client.sign(by, order)) : client.topUp(by, order));
  return { outcome: it.outcome, id: it.first ?? (it.receipt && idOf(it.receipt)) };
}

console.log(JSON.stringify(await ended().catch((why) => ({ denial: why.reason, error: `${why}` }))));
process.exit();
