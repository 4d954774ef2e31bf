// A fare gate, in full. It trusts the genesis and nothing else: not the gateway, and not any one validator.
//
//     echo "0 250" | RIDGELINE_TOKEN=rlt_… node dist/examples/gate.js http://127.0.0.1:8080 genesis.json gate-state toll1…
//
// Each line of input is a tap: a demo wallet's number, and the fare. Each line of output is what the gate does. The
// rules of "One ride, one charge" (docs/gateway.md) are in the SDK's `Gate`.
//
// RIDGELINE_TILL is a demo wallet's number, a colon, and the id of the merchant's card for that key; or `none`. Under it the
// gate gives back fares that got no ride. By default a demo merchant signs those itself. A real gate never has that key.
// RIDGELINE_HONOURS_A_DAY is how many rides it may give for fares that nobody can settle.

import fs from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { type Authority, genesisFromJson, Wallet } from "@ridgeline/sdk";
import { Gate } from "@ridgeline/sdk/gate";

/** Between two rounds of asking after the unsettled fares. */
const PAUSE_MS = 1_000;
/** So many are known by their addresses. */
const DEMO_MERCHANTS = 100;

// The log's disk may be full.
process.stderr.on("error", () => {});

const [url, genesisFile, folder, merchant] = process.argv.slice(2);
const bearer = process.env.RIDGELINE_TOKEN;
if (!url || !genesisFile || !folder || !merchant || !bearer) {
  console.error("usage: RIDGELINE_TOKEN=… gate GATEWAY_URL GENESIS_FILE STATE_FOLDER MERCHANT_ADDRESS");
  process.exit(2);
}
const { RIDGELINE_HONOURS_A_DAY: honours, RIDGELINE_TILL: till } = process.env;
const genesis = genesisFromJson(fs.readFileSync(genesisFile, "utf8"));
const gate = new Gate(genesis, {
  gateways: url,
  honoursADay: honours ? Number(honours) : undefined,
  till: chooseTill(merchant),
  bearer,
  folder,
  merchant,
  reference: "gate-17",
});

void askAfterUnsettled();
// Ahead of the first rider. If it fails, the first fare asks again.
gate.client.directory().catch(() => {});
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
    // A ride that cannot be struck off would be given at every tap.
    if (isOpen) throw error;
    // As on a full disk. The next rider may have paid already, and the gate must be there to open.
    console.error(`${error}`);
    return "refused" as const;
  });
  if (!isOpen) await say(`closed: ${await gate.advice(card.address, charge)}`);
}
process.exit();

function chooseTill(merchant: string): Authority | Wallet | undefined {
  if (till && till !== "none") {
    const [wallet, authorization] = till.split(":");
    if (!authorization) throw new Error("RIDGELINE_TILL must be WALLET:CARD, or none");
    return { account: merchant, authorization, signer: Wallet.demo(genesis, "wallet", Number(wallet)) };
  }
  for (let number = 0; !till && genesis.derivedKeys && number < DEMO_MERCHANTS; number++) {
    const own = Wallet.demo(genesis, "merchant", number);
    if (own.address === merchant.toLowerCase()) return own;
  }
  console.error("this gate has no till: set RIDGELINE_TILL, or run `ridgeline give-back` on its folder");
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
