// A fare gate, in full. It trusts the genesis and nothing else: not the gateway, and not any one validator.
//
//     echo "0 250" | RIDGELINE_TOKEN=rlt_… node dist/examples/gate.js http://127.0.0.1:8080 genesis.json gate-state toll1…
//
// Each line of input is a tap: a demo wallet's number, and the fare. Each line of output is what the gate does. Three
// rules keep a rider from paying twice, or riding free:
//
// 1. A signed fare is on disk before it is sent, and stays there until its outcome is final.
// 2. While a card has such a fare, its next tap sends those same bytes again. It never signs anew.
// 3. Only a receipt that the gate has verified itself opens the barrier.

import fs from "node:fs";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, decode, encode, genesisFromJson, Receipt, SignedTransfer, type Signer, Wallet } from "@ridgeline/sdk";

/** How long a rider is kept waiting. */
const PATIENCE_MS = 1_000;
/** With no rider for this long, the gate turns to the fares whose outcome it does not know. */
const LULL_MS = 1_000;

const [url, genesisFile, state, merchant] = process.argv.slice(2);
const bearer = process.env.RIDGELINE_TOKEN;
if (!url || !genesisFile || !state || !merchant || !bearer) {
  console.error("usage: RIDGELINE_TOKEN=… gate GATEWAY_URL GENESIS_FILE STATE_FOLDER MERCHANT_ADDRESS");
  process.exit(2);
}
const client = new Client(genesisFromJson(fs.readFileSync(genesisFile, "utf8")), { gateways: url, bearer });
const [unsettled, receipts] = [join(state, "unsettled"), join(state, "receipts")];
for (const folder of [unsettled, receipts]) fs.mkdirSync(folder, { recursive: true });

// A restart needs no code of its own: what was in mid-fare is in `unsettled`, like any unknown outcome.
const taps = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
let next = taps.next();
for (;;) {
  const line = await Promise.race([next, sleep(LULL_MS, null)]);
  if (line === null || line.done) {
    await settleOldFares();
    if (line?.done) break;
  } else {
    const [wallet = "", fare = ""] = line.value.split(" ");
    await tap(Wallet.demo(client.genesis, "wallet", Number(wallet)), merchant, BigInt(fare));
    next = taps.next();
  }
}

/** A real card signs for itself, and the gate never sees its key. */
async function tap(card: Signer, to: string, amount: bigint): Promise<void> {
  const file = join(unsettled, card.address);
  if (!fs.existsSync(file)) {
    save(file, encode(SignedTransfer, await client.sign(card, { to, amount, reference: "gate-17" })));
  }
  // To let the rider through on an unknown outcome is a business decision. The fare may yet be paid either way.
  const outcome = (await settle(file)) ?? "unknown, tap again";
  console.log(outcome === "paid" ? "open" : `closed: ${outcome}`);
}

/** The rider has gone. A fare that turns out paid is owed a ride or a refund. */
async function settleOldFares(): Promise<void> {
  for (const name of fs.readdirSync(unsettled).filter((name) => !name.endsWith(".new"))) {
    const outcome = await settle(join(unsettled, name));
    // The next would fare no better, and a rider may be waiting.
    if (outcome === null) return;
    console.log(`late: ${outcome}`);
  }
}

/** What became of the fare in `file`, or null while that is unknown. */
async function settle(file: string): Promise<string | null> {
  const payment = await client.pay(decode(SignedTransfer, fs.readFileSync(file)), { patienceMs: PATIENCE_MS });
  if (payment.outcome === "unknown" && payment.reason !== "not-in-archive") {
    console.error(payment.detail);
    return null;
  }
  if ("receipt" in payment) save(join(receipts, payment.receipt.settlement.id), encode(Receipt, payment.receipt));
  fs.rmSync(file);
  sync(unsettled);
  // Past its grace no shard can execute it. That none did is the one thing that the gate takes on the archive's word.
  return payment.outcome === "unknown" ? "never executed" : payment.outcome;
}

/** Whole or not at all, and safe from a power cut when it returns. */
function save(file: string, bytes: Uint8Array): void {
  fs.writeFileSync(`${file}.new`, bytes, { flush: true });
  fs.renameSync(`${file}.new`, file);
  sync(dirname(file));
}

function sync(folder: string): void {
  const handle = fs.openSync(folder, "r");
  fs.fsyncSync(handle);
  fs.closeSync(handle);
}
