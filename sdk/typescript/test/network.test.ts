// The SDK against real validators and a real gateway, while the network changes under it.

import assert from "node:assert/strict";
import { copyFileSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { bucketOf } from "../src/account.js";
import { routeOf } from "../src/directory.js";
import {
  Client,
  encode,
  genesisFromJson,
  type Options,
  type Reading,
  ReadToken,
  Receipt,
  Wallet,
} from "../src/index.js";
import { eventually, Network, PATIENT } from "./processes.js";
import { GENESIS } from "./stage.js";

const network = new Network();
let options: Options;
let client: Client;

before(async () => {
  // Governance is not to refuse a move because this machine has made a shard seem slow.
  await network.init("--shards 2 --standbys 8 --archive --policy paused=true --policy slow_ms=4294967295");
  const bearer = await network.token("app", "pay,balance:all");
  await network.up();
  network.start("archive");
  const { url, genesis } = await network.gateway("--allow-origin * --archive network/archive.sqlite");
  options = { gateways: url, bearer };
  client = await Client.connect(genesis, options, PATIENT);
});
after(() => network.close());

const wallets = Array.from({ length: 100 }, (_, number) => Wallet.demo(GENESIS, "wallet", number));
const beganOn = ({ address }: Wallet) => routeOf(client.genesis.directory, bucketOf(address)).shard;
/** One that no other test has used, and that began on `shard`. */
function walletOf(shard: number): Wallet {
  const index = wallets.findIndex((it) => beganOn(it) === shard);
  return wallets.splice(index, 1)[0] as Wallet;
}

async function pay(from: Wallet, to: string, amount: bigint): Promise<Receipt> {
  const payment = await client.pay(await client.sign(from, { to, amount, lifetimeMs: 110_000 }), PATIENT);
  assert.ok(payment.outcome === "paid", payment.outcome);
  return payment.receipt;
}

const balance = async (account: string, reader = client) => (await reader.balance(account, PATIENT)).balance;

/** Governance goes by reports, which may be from before the last validators took part. So the plan is awaited first. */
async function admin(line: string): Promise<void> {
  const isPlanned = () => network.run(`admin ${line} --dry-run`).then(Boolean, () => false);
  await eventually(`governance would ${line}`, isPlanned);
  await network.run(`admin ${line} --timeout 100`);
}

test("the pinned genesis is the one in the network's folder", () => {
  assert.deepEqual(client.genesis, genesisFromJson(network.genesisJson));
});

test("each outcome is told apart, and a resend gets the same settlement", async () => {
  const [rider, to] = [walletOf(0), walletOf(1).address];
  const fares = [{ amount: 250n }, { amount: (1n << 64n) - 1n }, { amount: 1n, lifetimeMs: -5_000 }, { amount: 0n }];
  const signed = await Promise.all(fares.map((fare) => client.sign(rider, { to, lifetimeMs: 110_000, ...fare })));
  const settle = async () => {
    const payments = await Promise.all(signed.map((transfer) => client.pay(transfer, PATIENT)));
    return payments.map((payment) => ("receipt" in payment ? payment.receipt.settlement : payment));
  };
  const first = await settle();
  const outcomes = first.map(({ outcome }) => (typeof outcome === "string" ? outcome : outcome.kind));
  assert.deepEqual(outcomes, ["paid", "declined", "expired", "invalid"]);
  assert.deepEqual(await settle(), first);
  assert.equal(await balance(rider.address), 9_750n);

  const stranger = new Client(client.genesis, { ...options, bearer: "rlt_wrong" });
  await assert.rejects(stranger.balance(to, PATIENT), { reason: "unauthorized", code: "unauthorized" });
  const misdated = new Client(client.genesis, { ...options, now: () => Date.now() + 3_600_000 });
  const failure = () => misdated.balance(to, { patienceMs: 500 }).catch((error) => error.code);
  await eventually("a wrong clock is named", async () => (await failure()) === "wrong-clock");
});

test("the command line and the SDK write the same receipt file, and read each other's", async () => {
  const file = (name: string) => join(network.folder, name);
  // It is declined, and its amount does not fit a double.
  await network
    .run('pay --from w999 --to m0 --amount 18446744073709551615 --reference "é":1 --receipt cli.json --timeout 100')
    .catch(String);
  const text = readFileSync(file("cli.json"), "utf8");
  const receipt = await client.verify(readFileSync(file("cli.json")), PATIENT);
  assert.equal(client.save(receipt), text);
  assert.deepEqual(await client.verify(`\ufeff${text.replaceAll("\n", "\r\n")}`, PATIENT), receipt);
  for (const altered of [text.replace("551615", "551614"), text.replace('"outcome"', '"outcome": "paid", "outcome"')]) {
    await assert.rejects(client.verify(altered, PATIENT), /altered/);
  }
  await assert.rejects(client.verify(network.genesisJson, PATIENT), /not a receipt file/);

  const paid = await pay(Wallet.demo(GENESIS, "wallet", 998), receipt.transfer.payee, 5n);
  for (const saved of [client.save(paid), encode(Receipt, paid)]) {
    writeFileSync(file("sdk.json"), saved);
    assert.equal((await network.run<{ id: string }>("verify sdk.json")).id, paid.settlement.id);
  }
});

test("whoever holds the token sees the credit on the other shard at once", async () => {
  const fresh = new Wallet(Wallet.newSeed()).address;
  assert.equal(await balance(fresh), 0n);
  await Promise.all([0, 1].map((shard) => pay(walletOf(shard), fresh, 100n)));
  const readToken = ReadToken.parse(client.readToken.toString());
  assert.equal(await balance(fresh, new Client(client.genesis, { ...options, readToken })), 200n);
});

test("a tap right after a top-up from another shard is never declined", async () => {
  const rider = new Wallet(Wallet.newSeed());
  const treasuries = [walletOf(0), walletOf(1)];
  for (let round = 0; round < 10; round++) {
    for (const treasury of treasuries) {
      await pay(treasury, rider.address, 250n);
      await pay(rider, treasury.address, 250n);
    }
  }
  assert.equal(client.readToken.awaitedBy(rider.address), undefined);
});

test("a close, for which no gateway waits, leaves a top-up awaited", async () => {
  const [treasury, rider] = [0, 1].map((shard) => [...wallets].reverse().find((it) => beganOn(it) === shard));
  assert.ok(treasury && rider);
  await pay(treasury, rider.address, 250n);
  const close = await client.signOperation(rider, {
    kind: "close",
    authorization: "00".repeat(32),
    lifetimeMs: 110_000,
  });
  assert.equal((await client.submit(close, PATIENT)).outcome, "denied");
  assert.notEqual(client.readToken.awaitedBy(rider.address), undefined);
});

test("fares and balances stay exact while a seat changes hands, a shard is founded and another retires", async () => {
  const [riders, merchant] = [[walletOf(0), walletOf(1)], walletOf(0).address];
  const early = await pay(walletOf(0), riders[0]?.address ?? "", 1n);
  const byOldKeys = await pay(walletOf(1), riders[0]?.address ?? "", 1n);
  const signers = new Set<string>();
  // It may read this one balance, so it gets five signatures in place of the page.
  const narrow = new Client(client.genesis, { ...options, bearer: await network.token("shop", `balance:${merchant}`) });
  await eventually("the gateway knows its token", () => narrow.balance(merchant).then(Boolean, () => false));
  let expected = 10_000n;
  const ride = async () => {
    for (const { anchor } of await Promise.all(riders.map((rider) => pay(rider, merchant, 1n)))) {
      signers.add(`shard ${anchor.certified.header.shard}, epoch ${anchor.certified.header.epoch}`);
    }
    expected += 2n;
    narrow.readToken.merge(client.readToken);
    const [whole, attested] = await Promise.all([balance(merchant), narrow.balance(merchant, PATIENT)]);
    assert.deepEqual([whole, attested.balance, attested.reading.account], [expected, expected, null]);
  };

  for (const command of [
    "replace 1/3",
    "add-shard",
    `place ${bucketOf(riders[1]?.address ?? "")} --to 2`,
    "retire 0",
  ]) {
    let isDone = false;
    const riding = async () => {
      while (!isDone) await ride();
      await ride();
    };
    await Promise.all([riding(), admin(command).finally(() => (isDone = true))]);
  }
  assert.ok(signers.has("shard 1, epoch 1") && signers.has("shard 2, epoch 1"), [...signers].join("; "));

  await network.untilAllAreCurrent("gov");
  const directory = await client.directory(PATIENT);
  assert.equal(directory.retired[0]?.shard, 0);

  // The merchant's shard hears of the retirement after governance has decided it.
  let reading!: Reading;
  await eventually("its shard has that directory", async () => {
    ({ reading } = await new Client(client.genesis, options).balance(merchant, PATIENT));
    return reading.at.header.directoryVersion >= directory.version;
  });
  assert.ok(reading.account?.owners.generation !== 1 && !reading.account?.owners.shards.includes(0));
  assert.notEqual(reading.at.header.shard, 0);
  assert.equal(early.anchor.certified.header.shard, 0);
  for (const old of [early, byOldKeys]) {
    // V1: `pay` has opened the balance, and the receipt's bytes do not.
    const sealed = { ...old, settlement: { ...old.settlement, balance: null } };
    assert.deepEqual(await client.verify(encode(Receipt, old), PATIENT), sealed);
  }
  assert.equal(early.settlement.balance, 9_999n);

  // Shard 2 was founded by a warrant. A file carries that, and bare bytes need the network or a checkpoint.
  const late = await pay(riders[1] as Wallet, merchant, 1n);
  const stranger = join(network.folder, "stranger");
  mkdirSync(stranger);
  for (const name of ["genesis.json", "access.key"])
    copyFileSync(join(network.folder, "network", name), join(stranger, name));
  writeFileSync(join(stranger, "late.json"), client.save(late));
  writeFileSync(join(stranger, "late.bin"), encode(Receipt, late));
  await network.run("verify stranger/late.json --dir stranger --offline");
  await assert.rejects(network.run("verify stranger/late.bin --dir stranger --offline"), { code: 6 });
  await network.run("verify stranger/late.bin --dir stranger --online --timeout 100");
});
