// A fare gate, in full. It trusts the genesis and nothing else: not the gateway, and not any one validator.
//
//     echo "0 250" | RIDGELINE_TOKEN=rlt_… node dist/examples/gate.js http://127.0.0.1:8080 genesis.json gate-state toll1…
//
// Each line of input is a tap: a demo wallet's number, and the fare. Each line of output is what the gate does. It
// follows the rules of "One ride, one charge" in docs/gateway.md, which the comments cite by number. Its folder has:
//
//     unsettled/CARD        the card's signed fare, from before it is sent until it is settled
//     owed/CARD-PRICE-ID    a paid fare, until the barrier has opened for it
//     receipts/ID           every receipt, as `ridgeline verify` and `client.verify` read it
//     checkpoint            who sits where, so that the gate can start while governance is down
//
// RIDGELINE_TRUSTED_GATEWAY is the URL of a gateway whose "never executed" settles a fare. By default there is none.

import fs from "node:fs";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import {
  Client,
  decode,
  encode,
  expiryOf,
  genesisFromJson,
  isPastGrace,
  SignedTransfer,
  type Signer,
  transferId,
  verifyTransfer,
  Wallet,
} from "@ridgeline/sdk";

/** How long a rider is kept waiting. */
const PATIENCE_MS = 1_000;
/** Between two rounds of asking after the unsettled fares. */
const PAUSE_MS = 1_000;
const UNKNOWN = "unknown, tap again";
const BARRED = "barred until an earlier fare is settled, see staff";

const [url, genesisFile, state, merchant] = process.argv.slice(2);
const bearer = process.env.RIDGELINE_TOKEN;
if (!url || !genesisFile || !state || !merchant || !bearer) {
  console.error("usage: RIDGELINE_TOKEN=… gate GATEWAY_URL GENESIS_FILE STATE_FOLDER MERCHANT_ADDRESS");
  process.exit(2);
}
const trustedGateway = process.env.RIDGELINE_TRUSTED_GATEWAY || undefined;
const checkpointFile = join(state, "checkpoint");
let checkpoint: Uint8Array | undefined = fs.existsSync(checkpointFile) ? fs.readFileSync(checkpointFile) : undefined;
const client = new Client(genesisFromJson(fs.readFileSync(genesisFile, "utf8")), {
  gateways: url,
  trustedGateway,
  bearer,
  checkpoint,
});
const [unsettled, owed, receipts] = [join(state, "unsettled"), join(state, "owed"), join(state, "receipts")];
for (const folder of [unsettled, owed, receipts]) fs.mkdirSync(folder, { recursive: true });
/** The card that is being served. Its tap settles its fare. */
let atTheGate: string | undefined;

// A restart needs no code of its own: what was in mid-fare is in `unsettled` or in `owed`.
void askAfterUnsettled();
// Ahead of the first rider. If it fails, the first fare asks again.
client.directory().catch(() => {});
for await (const line of createInterface({ input: process.stdin })) {
  const [wallet = "", fare = ""] = line.split(" ");
  const card = Wallet.demo(client.genesis, "wallet", Number(wallet));
  atTheGate = card.address;
  await tap(card, merchant, BigInt(fare));
  atTheGate = undefined;
}
keepCheckpoint();
process.exit();

async function tap(card: Signer, to: string, amount: bigint): Promise<void> {
  const owedRide = () => fs.readdirSync(owed).find((name) => name.startsWith(`${card.address}-${amount}-`));
  const outcome = owedRide() ? "paid" : await charge(card, to, amount);
  const ride = owedRide();
  if (ride === undefined) return say(`closed: ${outcome}`);
  // Rule 2: in this order, a kill may give a ride away, and never charges twice.
  await say("open");
  fs.rmSync(join(owed, ride));
  sync(owed);
}

/** Returns what the rider is told. A real card signs for itself, and the gate never sees its key. */
async function charge(card: Signer, to: string, amount: bigint): Promise<string> {
  const file = join(unsettled, card.address);
  // Rule 3: nothing new is signed until the card's earlier fare is settled.
  if (fs.existsSync(file)) {
    const earlier = load(file);
    if (earlier === null) {
      console.error(`${file} is damaged, or of another network`);
      return BARRED;
    }
    const outcome = await settle(file, earlier);
    if (outcome === null) return isPastGrace(earlier.transfer) ? BARRED : UNKNOWN;
    if (earlier.transfer.amount === amount) return outcome;
    await say(`late: ${outcome}`);
  }

  const fare = await client.sign(card, { to, amount, reference: "gate-17" });
  if (!isValid(fare)) return "invalid";
  save(file, encode(SignedTransfer, fare));
  return (await settle(file, fare)) ?? UNKNOWN;
}

/**
 * Rule 5. It runs beside the taps, so that no rider waits for another's fare. Those past their grace take turns, one in
 * each round, since the others must be asked after while their shards still remember them.
 */
async function askAfterUnsettled(): Promise<void> {
  for (let round = 0; ; round++) {
    await sleep(PAUSE_MS);
    keepCheckpoint();
    const fares = fs.readdirSync(unsettled).flatMap((card) => {
      const fare = card.endsWith(".new") ? null : read(join(unsettled, card));
      return fare === null ? [] : [{ card, fare, isOld: isPastGrace(fare.transfer) }];
    });
    const old = fares.filter(({ isOld }) => isOld);
    for (const { card, fare } of fares.filter((it) => !it.isOld || it === old[round % old.length])) {
      const outcome = await settle(join(unsettled, card), fare, () => card !== atTheGate);
      if (outcome !== null) await say(`late: ${outcome}`);
    }
  }
}

/** Rule 4: asks after the fare in `file`, and returns its outcome if that settles it. */
async function settle(file: string, fare: SignedTransfer, isOurs = () => true): Promise<string | null> {
  const [{ payer, amount }, id] = [fare.transfer, transferId(fare.transfer)];
  const payment = await client.pay(fare, { patienceMs: PATIENCE_MS });
  if (payment.outcome === "unknown" || payment.outcome === "invalid") {
    console.error(`${file} is unsettled (id ${id}, expiry ${expiryOf(fare.transfer)}): ${payment.detail}`);
    return null;
  }
  if ("receipt" in payment) save(join(receipts, id), client.save(payment.receipt));
  // A tap or the operator may have settled it while the answer was on its way.
  if (!isOurs() || read(file)?.signature !== fare.signature) return null;
  if (payment.outcome === "paid") {
    fs.renameSync(file, join(owed, `${payer}-${amount}-${id}`));
    sync(owed);
  } else fs.rmSync(file);
  sync(unsettled);
  return payment.outcome.replace("-", " ");
}

function keepCheckpoint(): void {
  const latest = client.checkpoint();
  if (checkpoint === undefined || Buffer.compare(latest, checkpoint) !== 0) save(checkpointFile, latest);
  checkpoint = latest;
}

/** Null for a file that is damaged, or another network's. What was in it may have been paid all the same. */
function load(file: string): SignedTransfer | null {
  const fare = read(file);
  return fare !== null && isValid(fare) ? fare : null;
}

function read(file: string): SignedTransfer | null {
  try {
    return decode(SignedTransfer, fs.readFileSync(file));
  } catch {
    return null;
  }
}

/** A gateway's "invalid" proves nothing, but the gate can see that for itself. */
function isValid(fare: SignedTransfer): boolean {
  try {
    verifyTransfer(fare, client.genesis.network);
    return true;
  } catch {
    return false;
  }
}

/** Unlike `console.log`, it fails if the barrier was not told. */
function say(line: string): Promise<void> {
  return new Promise((done, fail) => process.stdout.write(`${line}\n`, (error) => (error ? fail(error) : done())));
}

/** Whole or not at all, and safe from a power cut when it returns. */
function save(file: string, bytes: Uint8Array | string): void {
  fs.writeFileSync(`${file}.new`, bytes, { flush: true });
  fs.renameSync(`${file}.new`, file);
  sync(dirname(file));
}

function sync(folder: string): void {
  const handle = fs.openSync(folder, "r");
  fs.fsyncSync(handle);
  fs.closeSync(handle);
}
