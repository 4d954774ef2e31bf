// A fare gate, in full. It trusts the genesis and nothing else: not the gateway, and not any one validator.
//
//     export RIDGELINE_TOKEN=rlt_… RIDGELINE_REFUNDS=http://127.0.0.1:8090 RIDGELINE_REFUNDS_TOKEN=rlt_…
//     echo "0 250" | node dist/examples/gate.js http://127.0.0.1:8080 genesis.json gate-state toll1…
//
// Each line of input is a tap: a demo wallet's number, and the fare. Each line of output is what the gate does. The
// rules of docs/gates.md are in the SDK's `Gate`. Give a spare gateway's URL too, after a comma.
//
// RIDGELINE_REFUNDS is the merchant's `ridgeline refund-service`, with a token of its own. In their place, RIDGELINE_TILL
// has the gate sign refunds itself. That is a demo wallet's number, a colon, and the id of the merchant's card for that key.

import fs from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { type Authority, genesisFromJson, Wallet } from "@ridgeline/sdk";
import { Gate } from "@ridgeline/sdk/gate";

/** Between two rounds of asking after the unsettled fares. */
const PAUSE_MS = 1_000;

// The log's disk may be full.
process.stderr.on("error", () => {});

const [url, genesisFile, folder, merchant] = process.argv.slice(2);
const bearer = process.env.RIDGELINE_TOKEN;
if (!url || !genesisFile || !folder || !merchant || !bearer) {
  console.error("usage: RIDGELINE_TOKEN=… gate GATEWAY_URL[,SPARE_URL] GENESIS_FILE STATE_FOLDER MERCHANT_ADDRESS");
  process.exit(2);
}
const { RIDGELINE_REFUNDS: refunds, RIDGELINE_REFUNDS_TOKEN: refundsBearer, RIDGELINE_TILL: till } = process.env;
if (!(refunds && refundsBearer) && !till) {
  console.error(
    "set RIDGELINE_REFUNDS to the URL of the merchant's `ridgeline refund-service`, and RIDGELINE_REFUNDS_TOKEN",
  );
  process.exit(2);
}
const genesis = genesisFromJson(fs.readFileSync(genesisFile, "utf8"));
const gate = new Gate(genesis, {
  gateways: url.split(","),
  refunds: refunds || undefined,
  refundsBearer,
  till: till ? tillOf(merchant, till) : undefined,
  bearer,
  folder,
  merchant,
  reference: "gate-17",
});

void askAfterUnsettled();
for await (const line of createInterface({ input: process.stdin })) {
  const [wallet = "", fare = ""] = line.split(" ");
  // A real card signs for itself, and the gate never sees its key.
  const card = Wallet.demo(genesis, "wallet", Number(wallet));
  let isOpen = false;
  const open = async () => {
    await say("open");
    isOpen = true;
  };
  const charge = await gate.tap(card, BigInt(fare), open).catch((error) => {
    // A fare that cannot be forgotten would open the barrier again, and then be refunded.
    if (isOpen) throw error;
    // As on a full disk. The gate goes on, since it may have fares to report.
    console.error(`${error}`);
    return "refused" as const;
  });
  if (!isOpen) await say(`closed: ${await gate.advice(card.address, charge)}`);
}
process.exit();

function tillOf(account: string, setting: string): Authority {
  const [wallet, authorization] = setting.split(":");
  if (!authorization) throw new Error("RIDGELINE_TILL must be WALLET:CARD");
  return { account, authorization, signer: Wallet.demo(genesis, "wallet", Number(wallet)) };
}

/** It runs beside the taps, so that no rider waits for another's fare. */
async function askAfterUnsettled(): Promise<void> {
  for (;;) {
    await sleep(PAUSE_MS);
    try {
      for await (const { charge } of gate.askAfterUnsettled()) await say(`late: ${charge.replace("-", " ")}`);
    } catch (error) {
      console.error(`${error}`);
    }
  }
}

/** Unlike `console.log`, it fails if the barrier was not told. */
function say(line: string): Promise<void> {
  return new Promise((done, fail) => process.stdout.write(`${line}\n`, (error) => (error ? fail(error) : done())));
}
