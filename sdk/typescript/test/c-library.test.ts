// The library of sdk/c, and its examples, before real networks. `make c-examples` builds them.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { eventually, Network, PATIENT } from "./processes.js";
import { AGAIN, example, faresIn, GATES_OVER_C, openStation, type Station, TILL } from "./station.js";

describe("the C library", { concurrency: true }, () => {
  const network = new Network();
  let [station, settings] = [{} as Station, {}];
  before(async () => {
    station = await openStation(network, "--shards 1");
    settings = { ...station.tokens, RIDGELINE_REFUNDS: (await station.startService()).url };
  });
  after(() => network.close());

  /** Returns what `payer` has paid beyond the rides of that story of calls.c. */
  async function play(story: string, wallet: number, payer = wallet, more = {}): Promise<number> {
    const args = [story, station.url, "network/genesis.json", `gate-${wallet}`, station.merchant, `${wallet}`];
    const due = await network.spawn(example("calls-c"), args, { ...settings, ...more }).line();
    assert.match(due, /^\d+$/);
    // After another payment in the one shard, so that the balance includes all that is final by now.
    await network.run(`pay --from w${100 + wallet} --to m1 --amount 1 --timeout 100`);
    return (await station.debited(payer)) - Number(due);
  }

  const stories = ["bad input", "failing callbacks", "a slow callback", "threads", "panics", "a late turn"];
  for (const [wallet, story] of stories.entries()) {
    test(`charges only for rides, with ${story}`, async () => assert.equal(await play(story, wallet), 0));
  }

  test("debits a card, and releases a hold that opened nothing", async () => {
    const [holder, owner, address] = [10, 11, (it: number) => station.wallet(it).address];
    const { id } = await network.run<{ id: string }>(
      `card issue --owner w${owner} --key ${address(holder)} --limit 5000 --timeout 100`,
    );
    const card = { ACCOUNT: address(owner), CARD: id, HOLD_KEY: address(TILL) };
    assert.equal(await play("cards and holds", holder, owner, card), 0);
    // Less one ride, and the card's deposit.
    assert.equal((await station.client.balance(address(owner), PATIENT)).available, 9_992n);
  });

  test("debits an account whose key has been changed", async () => {
    const [heir, owner, address] = [12, 13, (it: number) => station.wallet(it).address];
    await network.run(`account set-key w${owner} ${address(heir)} --signer w${owner} --timeout 100`);
    assert.equal(await play("a changed key", heir, owner, { ACCOUNT: address(owner) }), 0);
  });

  test("has the Java gate keep the fares of its rides after its barrier's driver has restarted", async (context) => {
    execFileSync("mkfifo", [join(network.folder, "barrier")]);
    const args = [example("gate-java"), station.url, "network/genesis.json", "driven", station.merchant];
    const gate = network.spawn("sh", ["-c", 'exec "$@" >barrier', "sh", ...args], settings);
    context.after(() => gate.stop());
    const kept = (wallet: number) =>
      faresIn(join(network.folder, "driven"), "unsettled", "unused").some((it) =>
        it.startsWith(station.wallet(wallet).address),
      );
    let driver = network.spawn("cat", ["barrier"]);
    const ride = (wallet: number) =>
      eventually("it opens", async () => {
        gate.type(`${wallet} 250`);
        return (await driver.line()) === "open";
      });
    await ride(20);
    await driver.stop();
    await eventually("it takes a fare that opens nothing", async () => {
      gate.type("21 250");
      return (await station.debited(21)) > 0 && kept(21);
    });
    // It takes its taps in turn, so those have ended by the time of this one.
    await eventually("it takes another", async () => {
      gate.type("23 250");
      return kept(23);
    });
    driver = network.spawn("cat", ["barrier"]);
    await eventually("it forgets the fare of a ride", async () => {
      await ride(22);
      return faresIn(join(network.folder, "driven"), "receipts").length > 1 && !kept(22);
    });
  });

  test("has gates in C, Go and Java ride on through a replaced validator and a lost gateway", async (context) => {
    const network = new Network();
    context.after(() => network.close());
    const station = await openStation(network, "--shards 1 --standbys 1 --policy paused=true");
    const settings = { ...station.tokens, RIDGELINE_REFUNDS: (await station.startService()).url };
    const own = network.start("gateway --listen 127.0.0.1:0");
    const urls = `${(await own.event<{ url: string }>("listening")).url},${station.url}`;
    const gates = Object.entries(GATES_OVER_C).map(([name, [program = ""]], nth) => {
      const gate = network.spawn(program, [urls, "network/genesis.json", name, station.merchant], settings);
      const tap = async (price: number) => {
        let said = "";
        await eventually(`the ${name} gate has an outcome`, async () => {
          gate.type(`${nth} ${price}`);
          said = await gate.line();
          return said !== `closed: ${AGAIN}`;
        });
        return said;
      };
      return { name, tap, rides: 0 };
    });

    /** Riders tap without a pause while it happens, and ten more at each gate afterwards. */
    async function rideThrough(fault: () => Promise<unknown>): Promise<void> {
      let isOver = false;
      const riding = gates.map(async (gate) => {
        for (let left = 10; left > 0; left -= Number(isOver), gate.rides++) assert.equal(await gate.tap(1), "open");
      });
      await Promise.all([...riding, fault().finally(() => (isOver = true))]);
    }
    for (const gate of gates) assert.equal(await gate.tap(20_000), "closed: declined");
    // Governance goes by reports, which may be from before the last validators took part.
    const isPlanned = () => network.run("admin replace 0/3 --dry-run").then(Boolean, () => false);
    await eventually("governance would replace it", isPlanned);
    await rideThrough(() => network.run("admin replace 0/3 --timeout 100"));
    await rideThrough(async () => own.child.kill("SIGSTOP"));
    await rideThrough(() => own.stop("SIGKILL"));

    await network.run("pay --from w100 --to m1 --amount 1 --timeout 100");
    for (const [nth, { name, rides }] of gates.entries()) {
      assert.equal(await station.debited(nth), rides, name);
      const receipts = () => faresIn(join(network.folder, name), "receipts");
      await eventually(`the ${name} gate has each receipt`, () => receipts().length === rides + 1);
      const summaryOf = (id: string) => JSON.parse(readFileSync(join(network.folder, name, "receipts", id), "utf8"));
      const epochs = new Set(receipts().map((id) => summaryOf(id).summary.epoch));
      assert.deepEqual([...epochs].sort(), [0, 1], name);
    }
  });
});
