// The table of cases (docs/testing.md), played at the example gates: real processes, with proxies before their servers.

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { mkdirSync, mkdtempSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, type TestContext, test } from "node:test";
import { AttestedAbsence } from "../src/absence.js";
import { Gate } from "../src/gate/index.js";
import * as sdk from "../src/index.js";
import { decodeTransaction } from "../src/transaction.js";
import { expiryOf, isPastGrace } from "../src/transfer.js";
import { eventually, Network, PATIENT } from "./processes.js";
import { CASES, ROOT } from "./repository.js";
import {
  AGAIN,
  fareIn,
  faresIn,
  GATES,
  GATES_OVER_C,
  LOST,
  openStation,
  passOn,
  proxy,
  type Reply,
  type Station,
  TILL,
} from "./station.js";

/** A fare of a card's that the gate finds in its folder. */
interface Kept {
  keeps: number;
  price: number;
  expires_in_s: number;
  paid?: true;
  past_grace?: true;
  refunded?: number;
  /** As an earlier release wrote it: so much of it is owed, or has been honoured. */
  owed?: number;
  honoured?: number;
  damaged?: true;
  earlier_network?: true;
}
type Fault = { answer: string | null; passes_on?: boolean; only_above?: number };
type Tap = { tap: number; price: number; told: string };
type Service = "up" | "down" | "loses its answers" | "says 200 to anything" | "says that it is paid";
type Step =
  | Fault
  | Tap
  | Kept
  | { service: Service }
  | { pays_elsewhere: number; price: number }
  /** In this order. The last shows that an attempt has ended, and that the gate has kept its fare. */
  | { asks: string[] }
  | { until_left: number }
  | { restart: true; disk_is_full?: boolean | "to the last byte"; clock_s?: number };
type Ride = { absences?: string; payments?: string; till?: true; steps: Step[]; charged: number[] };

const STORED = join(ROOT, "crates/cli/tests/stored");
const network = new Network();
let [station, service, wallets] = [{} as Station, "", 0];
before(async () => {
  station = await openStation(network, "--shards 1");
  service = (await station.startService()).url;
  execFileSync("cc", ["-shared", "-fPIC", join(STORED, "elsewhere.c"), "-o", join(network.folder, "clock.so")]);
});
after(() => network.close());

/** What a gateway of that `kind` answers when it is asked to prove that a fare never ran. */
async function absence(kind: string | undefined, path: string, id: string, signed = ""): Promise<Reply> {
  const asked = kind === "another fare's" || kind === "rewritten" ? path.replace(id, "ab".repeat(32)) : path;
  const headers = { authorization: `Bearer ${station.token}`, "signed-bytes": signed };
  const answer = await fetch(station.url + asked, { headers }).catch(() => undefined);
  if (!kind || !answer?.ok) return { status: 504, body: {} };
  const { bytes } = (await answer.json()) as { bytes: string };
  const proof = sdk.decode(AttestedAbsence, Buffer.from(bytes, "base64"));
  if (kind === "rewritten") proof.claim.id = id;
  if (kind === "signed by four") proof.signatures.pop();
  if (kind === "signed five times by one") proof.signatures = Array(5).fill(proof.signatures[0]);
  return { status: 200, body: { bytes: Buffer.from(sdk.encode(AttestedAbsence, proof)).toString("base64") } };
}

/** The same, when it is asked to prove that a fare was paid. */
async function payment(kind: string | undefined, path: string, id: string, signed: string): Promise<Reply> {
  if (kind === "an absence") return absence("true", path.replace("/payments/", "/absences/"), id);
  if (kind !== "another fare's" && kind !== "rewritten") return absence(kind, path, id, signed);
  const { client } = station;
  const [payer, payee] = [
    sdk.Wallet.demo(client.genesis, "merchant", 1),
    sdk.Wallet.demo(client.genesis, "merchant", 2),
  ];
  const other = await client.sign(payer, { to: payee.address, amount: 1n });
  await client.pay(other, PATIENT);
  const asked = `/v1/accounts/${payer.address}/payments/${sdk.idOf(other)}?expiry=${expiryOf(other.transfer)}`;
  const bytes = Buffer.from(sdk.encode(sdk.SignedTransfer, other)).toString("base64");
  return absence(kind, asked, id, bytes);
}

async function play(context: TestContext, program: string[], { absences = "true", payments = "true", ...ride }: Ride) {
  const [{ client, merchant: to, till }, first, bystander] = [station, wallets, 3];
  wallets += bystander + 1;
  const [wallet, state] = [(card: number) => station.wallet(first + card), join(network.folder, `gate-${first}`)];
  let [fault, serviceIs, asked]: [Fault, Service, string[]] = [{ answer: null }, "up", []];
  const gateway = await proxy(context, async (request, sent) => {
    asked.push(request.url ?? "");
    const [{ answer, passes_on, only_above }, fare] = [fault, sent ? fareIn(sent) : undefined];
    const isHit = answer && (!only_above || (fare && "transfer" in fare && fare.transfer.amount > only_above));
    const given = isHit && CASES.answers.find((it: { name: string }) => it.name === answer);
    if (given && !passes_on) return given;
    const [path = "", fate, id = ""] = /^.*\/(absences|payments)\/(\w+).*$/.exec(request.url ?? "") ?? [];
    const passed = await (fate === "absences"
      ? absence(absences, path, id)
      : fate === "payments"
        ? payment(payments, path, id, `${request.headers["signed-bytes"]}`)
        : passOn(station.url, request, sent));
    return given || passed;
  });
  const refunds = await proxy(context, async (request, sent) => {
    const mode = serviceIs;
    const passed = mode === "up" || mode === "loses its answers" ? await passOn(service, request, sent) : LOST;
    asked.push(request.url ?? "");
    if (mode === "says 200 to anything") return { status: 200, body: { outcome: "refunded" } };
    if (mode === "says that it is paid")
      return { status: 200, body: { fare: sdk.idOf(fareIn(sent)), outcome: "paid" } };
    return mode === "up" ? passed : LOST;
  });
  const command = [...program, gateway, "network/genesis.json", state, to];
  const logFor = (blocks: string) => (blocks === "0" ? `2>gate-${first}.log` : "");
  // A fare fits in one block of the disk, and its receipt does not.
  const start = (blocks = "unlimited", clock_s = 0) =>
    network.spawn("sh", ["-c", `trap "" XFSZ; ulimit -f ${blocks}; exec "$0" "$@" ${logFor(blocks)}`, ...command], {
      ...station.tokens,
      ...(ride.till ? { RIDGELINE_TILL: `${TILL}:${till.authorization}` } : { RIDGELINE_REFUNDS: refunds }),
      ...(clock_s && { LD_PRELOAD: join(network.folder, "clock.so"), STORED_SKEW_S: `${clock_s}` }),
    });
  let gate = start();
  context.after(() => gate.stop());

  /** A busy machine may have any rider tap again. */
  const tap = async ({ tap: card, price, told }: Tap) => {
    let said = "";
    await eventually(`card ${card} is told "${told}"`, async () => {
      gate.type(`${first + card} ${price}`);
      do said = (await gate.line()).replace("closed: ", "");
      while (said.startsWith("late: "));
      return said !== AGAIN || told === AGAIN;
    });
    assert.equal(said, told, `to card ${card}`);
  };
  const keep = async (kept: Kept): Promise<void> => {
    const [payer, expiry] = [wallet(kept.keeps), BigInt(Date.now() + 1000 * kept.expires_in_s) * 1000n];
    const signed = await client.sign(payer, { to, amount: BigInt(kept.price) });
    const transfer = { ...signed.transfer, expiry, ...(kept.earlier_network && { network: "ab".repeat(16) }) };
    const fare = { transfer, signature: payer.sign(transfer) };
    if (kept.paid && (await client.pay(fare, PATIENT)).outcome === "expired") return keep(kept);
    if (kept.past_grace) await eventually("its grace is over", () => isPastGrace(transfer, Date.now() - 5_000));
    if (kept.refunded) {
      const refund = { kind: "refund", fare, amount: BigInt(kept.refunded), idempotencyKey: "case-1" } as const;
      assert.equal((await client.submit(await client.signOperation(till, refund), PATIENT)).outcome, "paid");
    }
    const put = (part: string, name: string) => {
      mkdirSync(join(state, part), { recursive: true });
      writeFileSync(join(state, "draft"), sdk.encode(sdk.SignedTransfer, fare));
      renameSync(join(state, "draft"), join(state, part, name));
    };
    if (kept.honoured) put("honoured", `${sdk.idOf(fare)}-${kept.honoured}`);
    if (kept.damaged) transfer.expiry ^= 1n;
    if (kept.owed) put("owed", `${payer.address}-${kept.owed}-${sdk.idOf(fare)}`);
    else put("unsettled", payer.address);
  };
  const pay = async (card: number, price: number) => {
    const fare = await client.sign(wallet(card), { to, amount: BigInt(price), lifetimeMs: 110_000 });
    assert.equal((await client.pay(fare, PATIENT)).outcome, "paid");
  };

  await tap({ tap: bystander, price: 1, told: "open" });
  await eventually("it has forgotten that fare", () => faresIn(state, "receipts").length > 0);
  for (const step of ride.steps) {
    if ("answer" in step) fault = step;
    else if ("tap" in step) await tap(step);
    else if ("keeps" in step) await keep(step);
    else if ("service" in step) serviceIs = step.service;
    else if ("pays_elsewhere" in step) await pay(step.pays_elsewhere, step.price);
    else if ("asks" in step) {
      asked = [];
      const inOrder = RegExp(step.asks.join("[^]*"));
      await eventually("it asks again", () => inOrder.test(asked.join()));
    } else if ("until_left" in step) {
      const isLeft = () => faresIn(state, "owed", "unsettled").length === 0 && faresIn(state, "unused").length;
      await eventually(`${step.until_left} fares are left`, () => isLeft() === step.until_left);
    } else {
      await gate.stop("SIGKILL");
      gate = start(step.disk_is_full ? (step.disk_is_full === true ? "1" : "0") : undefined, step.clock_s);
    }
  }
  await gate.stop();
  // After another payment in the one shard, so that the balances include all that is final by now.
  await pay(bystander, 1);
  assert.deepEqual(await Promise.all(ride.charged.map((_, card) => station.debited(first + card))), ride.charged);
}

function oneRider({ name, refusal }: { name: string; refusal: boolean }): Ride {
  const tap = { tap: 0, price: 250, told: refusal ? "out of service, use another gate" : AGAIN };
  return { steps: [{ answer: name }, tap, tap], charged: [0] };
}

const startAlone = (on: Network, [program = "", ...args]: string[], url: string, state: string, refunds: string) =>
  on.spawn(program, [...args, url, "network/genesis.json", state, station.merchant], {
    ...station.tokens,
    RIDGELINE_REFUNDS: refunds,
  });

/** It reports each fare of that folder with the amount that had no ride, and the receipt if there is one. */
async function goOnFromStored(context: TestContext, program: string[], format: number, writer: string) {
  const [stored, reports] = [new Network(), new Map<string, string>()];
  context.after(() => stored.close());
  execFileSync("tar", ["-xf", join(STORED, `gates-${format}.tar.xz`), "-C", stored.folder]);
  const state = join(stored.folder, writer);
  const idAt = (name: string) =>
    sdk.idOf(decodeTransaction(new Uint8Array(readFileSync(join(state, "unsettled", name)))));
  const owed = faresIn(state, "owed").map((name) => name.split("-"));
  const due = new Map(owed.map(([, amount, id]) => [id, `${amount} paid`]));
  for (const name of faresIn(state, "unsettled")) due.set(idAt(name), "all unproven");
  const refunds = await proxy(context, async (_, sent) => {
    const [{ amount, receipt }, fare] = [JSON.parse(sent), sdk.idOf(fareIn(sent))];
    reports.set(fare, `${amount ?? "all"} ${receipt?.summary.outcome ?? "unproven"}`);
    return { status: 200, body: { fare, outcome: "refunded" } };
  });
  startAlone(stored, program, "http://127.0.0.1:1", writer, refunds);
  await eventually("its folder has no fare", () => faresIn(state, "owed", "unsettled", "unused").length === 0);
  assert.deepEqual([reports, due.size], [due, format === 5 ? 3 : 7]);
}

/** Its refund service answers nothing, as if the merchant's shard were stalled. */
async function reportMany(context: TestContext, program: string[]): Promise<void> {
  const [count, state, open] = [4, mkdtempSync(join(network.folder, "gate-")), new Set<object>()];
  const refunds = await proxy(context, ({ socket }) => {
    open.add(socket.on("close", () => open.delete(socket)));
    return new Promise(() => {});
  });
  mkdirSync(join(state, "unused"));
  for (let card = 0; card < count; card++) {
    const payer = new sdk.Wallet(sdk.Wallet.newSeed());
    const fare = await station.client.sign(payer, { to: station.merchant, amount: 1n, lifetimeMs: -1 });
    writeFileSync(join(state, "unused", payer.address), sdk.encode(sdk.SignedTransfer, fare));
  }
  const gate = startAlone(network, program, "http://127.0.0.1:1", state, refunds);
  context.after(() => gate.stop());
  await eventually("it reports them all at once", () => open.size >= count);
}

/** A folder in the place of the fare's file stands for a disk that has become read-only. */
async function rideOnWhatStays(context: TestContext, program: string[]): Promise<void> {
  const [card, state] = [wallets++, mkdtempSync(join(network.folder, "gate-"))];
  const gateway = await proxy(context, async (request, sent) => {
    for (const name of sent ? faresIn(state, "unsettled") : []) {
      rmSync(join(state, "unsettled", name), { recursive: true });
      mkdirSync(join(state, "unsettled", name));
    }
    return passOn(station.url, request, sent);
  });
  const gate = startAlone(network, program, gateway, state, service);
  context.after(() => gate.stop());
  await eventually("it opens", async () => {
    gate.type(`${card} 250`);
    return (await gate.line()) === "open";
  });
  await assert.rejects(gate.line(), /has ended/);
}

/** A folder in the place of the spare file stands for a disk on which nothing can be removed. */
async function tapAgainOnWhatStays(context: TestContext, program: string[]): Promise<void> {
  const [card, state] = [wallets++, mkdtempSync(join(network.folder, "gate-"))];
  let isLosing = true;
  const gateway = await proxy(context, async (request, sent) => {
    const passed = await passOn(station.url, request, sent);
    return sent && isLosing ? LOST : passed;
  });
  const gate = startAlone(network, program, gateway, state, service);
  context.after(() => gate.stop());
  await eventually("it keeps a fare", async () => {
    gate.type(`${card} 250`);
    await gate.line();
    return faresIn(state, "unsettled").length > 0;
  });
  await eventually("the spare file is a folder", () => {
    rmSync(join(state, "unsettled/.spare"), { force: true });
    return spawnSync("mkdir", [join(state, "unsettled/.spare")]).status === 0;
  });
  isLosing = false;
  gate.type(`${card} 250`);
  assert.notEqual(await gate.line().catch(() => "it has ended"), "open");
}

async function startWithAWrongClock(context: TestContext, [program = "", ...args]: string[]): Promise<void> {
  const state = mkdtempSync(join(network.folder, "gate-"));
  const clock = { LD_PRELOAD: join(network.folder, "clock.so"), STORED_SKEW_S: "3600" };
  const environment = { ...station.tokens, ...clock, RIDGELINE_REFUNDS: service };
  const gate = network.spawn(
    program,
    [...args, station.url, "network/genesis.json", state, station.merchant],
    environment,
  );
  context.after(() => gate.stop());
  await eventually("it is out of service", async () => {
    gate.type("0 250");
    return (await gate.line()).includes("out of service");
  });
}

describe("the example gates", { concurrency: 18 }, () => {
  for (const [language, program] of Object.entries({ ...GATES, C: GATES_OVER_C.C })) {
    const each = (name: string, run: (context: TestContext) => Promise<void>) => test(`${language}: ${name}`, run);
    for (const ride of CASES.rides) each(ride.name, (context) => play(context, program, ride));
    for (const [format, writer] of [5, 7].flatMap((it) => Object.keys(GATES).map((by) => [it, by] as const))) {
      each(`it goes on from the ${writer} gate's folder of format ${format}`, (context) =>
        goOnFromStored(context, program, format, writer),
      );
    }
    each("a fare that gets no answer keeps no other waiting", (context) => reportMany(context, program));
    each("a fare that cannot be forgotten stops the gate", (context) => rideOnWhatStays(context, program));
    each("a kept fare opens nothing while it could not be forgotten", (context) =>
      tapAgainOnWhatStays(context, program),
    );
    each("a new gate with a wrong clock is out of service", (context) => startWithAWrongClock(context, program));
    for (const answer of CASES.answers) each(answer.name, (context) => play(context, program, oneRider(answer)));
  }
});

describe("the SDK's gate", { concurrency: true }, () => {
  const open = (context: TestContext, terms: Partial<sdk.GateTerms>) => {
    const [{ client, url, token, merchant }, folder] = [station, mkdtempSync(join(network.folder, "gate-"))];
    const gate = new Gate(client.genesis, { gateways: url, bearer: token, folder, merchant, ...PATIENT, ...terms });
    context.after(() => gate.close());
    return gate;
  };
  const jam = () => Promise.reject(new Error("jammed"));

  test("does not start without a way to refund", (context) => {
    assert.throws(() => open(context, {}), /refund-service/);
    assert.throws(() => open(context, { refunds: "127.0.0.1:8090" }), /http or https/);
    for (const refundsBearer of [undefined, station.token])
      assert.throws(() => open(context, { refunds: service, refundsBearer }), /service alone/);
  });

  test("does not start with more payees than a hold can have", (context) => {
    const otherPayees = Array.from({ length: 8 }, (_, nth) => station.wallet(nth).address);
    const hold = { key: station.merchant, otherPayees, lastsMs: 3_600_000 };
    assert.throws(() => open(context, { hold, till: station.till }), /up to 8 payees/);
    open(context, { hold: { ...hold, otherPayees: otherPayees.slice(1) }, till: station.till });
  });

  test("opens for no rider who tapped over 5 s ago, however patient it is", async (context) => {
    const stall = new Promise((resolve) => setTimeout(resolve, 6_000));
    const slow: typeof fetch = async (url, request) =>
      (request?.body ? stall : Promise.resolve()).then(() => fetch(url, request));
    const gate = open(context, { till: station.till, fetch: slow, warn: () => {} });
    const taps = [0, 1].map(() => gate.tap(station.wallet(wallets++), 250n, () => assert.fail("it opened")));
    assert.deepEqual(await Promise.all(taps), ["unknown", "unknown"]);
  });

  test("yields nothing of a report that fails, whatever its logger returns", async (context) => {
    let warnings = 0;
    const folder = mkdtempSync(join(network.folder, "gate-"));
    const gate = open(context, { till: station.till, warn: () => ++warnings, ...{ folder } });
    writeFileSync(join(folder, "unused/damaged"), "damaged");
    for await (const ended of gate.askAfterUnsettled()) assert.fail(`it yields ${ended}`);
    assert.equal(warnings, 1);
  });

  for (const by of ["refunds", "till"]) {
    test(`has its ${by} release a hold that opened nothing`, async (context) => {
      const [{ client, till }, owner, key] = [station, station.wallet(wallets++), new sdk.Wallet(sdk.Wallet.newSeed())];
      const issue = await client.signOperation(owner, { kind: "card", key: key.address, limit: 5_000n });
      assert.equal((await client.submit(issue, PATIENT)).outcome, "done");
      const hold = { key: till.signer.address, lastsMs: 3_600_000 };
      const gate = open(context, {
        hold,
        ...(by === "till" ? { till } : { refunds: service, refundsBearer: station.refundsBearer }),
      });
      await assert.rejects(gate.tap(sdk.authorityOf(issue, key), 900n, jam), /jammed/);
      await eventually("it is released", async () => {
        for await (const { charge } of gate.askAfterUnsettled()) return charge === "released";
        return false;
      });
      // Less the card's deposit.
      await eventually(
        "nothing is held",
        async () => (await client.balance(owner.address, PATIENT)).available === 9_995n,
      );
    });
  }
});
