// Gates in different languages, and an office, under lost answers and kills. RIDGELINE_SEED chooses other faults.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { describe, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { idOf } from "../src/index.js";
import { eventually, Network, PATIENT } from "./processes.js";
import { fareIn, faresIn, GATES, GATES_OVER_C, LOST, openStation, passOn, proxy, TILL } from "./station.js";

const SEED = process.env.RIDGELINE_SEED ?? "1";
/** Fares expire, and are reported, while later riders tap. */
const [RIDERS, VISITS, PAUSE_MS] = [12, 150, 300];
/** A rider takes under 100 of each, so a sum says how many it is of. */
const [CHEAP, DEAR] = [1, 100];
const LINKS = ["sound", "sound", "sound", "loses answers", "loses requests", "is flaky"] as const;

/** Each party draws from a sequence of its own, so that timing changes no choice of another's. */
function dice(party: string) {
  let count = 0;
  const roll = () => createHash("sha256").update(`${SEED} ${party} ${count++}`).digest().readUInt32LE() / 2 ** 32;
  return { roll, pick: <T>(all: readonly T[]) => all[Math.floor(roll() * all.length)] as T };
}

describe("no rider pays for more than the rides that opened, and a kill gives at most one away", {
  concurrency: true,
}, () => {
  for (const gates of [GATES, GATES_OVER_C])
    test(`${Object.keys(gates).join(", ")} (seed ${SEED})`, (it) => play(it, gates));
});

async function play(context: TestContext, gates: Record<string, string[]>): Promise<void> {
  const network = new Network();
  context.after(() => network.close());
  const station = await openStation(network, "--shards 2 --archive");
  network.start("archive");
  const startService = () => station.startService("--archive network/archive.sqlite");
  let [service, isCalm, isOver] = [await startService(), false, false];
  /** By rider and price: the rides that opened, and those whose gate was killed before it had answered another tap. */
  const [opened, mayBeFree] = [[] as string[], [] as string[]];
  const seen = { kills: 0, refunded: 0, byOffice: 0 };

  /** The reports of a paid fare are lost until the office begins to refund it too, so that the two race. */
  const [complaints, heard] = [[] as string[], new Set<string>()];
  function awaitsOffice(report: string): boolean {
    const id = idOf(fareIn(report));
    if (JSON.parse(report).receipt && !heard.has(id)) {
      heard.add(id);
      complaints.push(id);
    }
    return complaints.includes(id);
  }

  async function barrier(name: string, [program = "", ...args]: string[]) {
    const [{ roll, pick }, flakes] = [dice(name), dice(`${name}'s link`)];
    let link: (typeof LINKS)[number] = "sound";
    const through = (url: () => string) =>
      proxy(context, async (request, sent) => {
        if (request.url === "/v1/unused-fares" && awaitsOffice(sent)) return LOST;
        const now = isCalm ? "sound" : link === "is flaky" ? flakes.pick(LINKS) : link;
        const passed = now === "loses requests" ? LOST : await passOn(url(), request, sent);
        return now === "loses answers" ? LOST : passed;
      });
    const line = [...args, await through(() => station.url), "network/genesis.json", name, station.merchant];
    const settings = { ...station.tokens, RIDGELINE_REFUNDS: await through(() => service.url) };
    let lastRide: string | undefined;
    let hear = (_: string) => {};
    const start = () => {
      const { child } = network.spawn(program, line, settings);
      child.stdin.on("error", () => {});
      createInterface({ input: child.stdout }).on("line", (said) => {
        seen.refunded += Number(said === "late: refunded");
        if (!said.startsWith("late: ")) hear(said);
      });
      return { child, ended: once(child, "close") };
    };
    let [gate, turn] = [start(), Promise.resolve(false)];

    /** Whether it opened. A kill comes as the barrier opens, or at any moment of the tap. */
    const tap = async (rider: number, price: number): Promise<boolean> => {
      const [kill, afterMs] = [pick([...Array(14).fill(undefined), "at once", "as it opens"]), 30 * roll()];
      let isOpen = false;
      link = pick(LINKS);
      const answered = new Promise<void>((done) => {
        hear = (said) => {
          isOpen = said === "open";
          lastRide = isOpen ? `${rider} ${price}` : undefined;
          if (lastRide) opened.push(lastRide);
          if (isOpen && kill) gate.child.kill("SIGKILL");
          done();
        };
      });
      gate.child.stdin.write(`${rider} ${price}\n`);
      const died = gate.ended.then(() => kill ?? assert.fail(`the ${name} gate has ended by itself`));
      await Promise.race([kill === "at once" ? sleep(afterMs) : answered, died]);
      if (kill) {
        gate.child.kill("SIGKILL");
        await gate.ended;
        if (lastRide) mayBeFree.push(lastRide);
        [gate, lastRide, seen.kills] = [start(), undefined, seen.kills + 1];
      }
      return isOpen;
    };
    return (rider: number, price: number) => {
      turn = turn.then(() => tap(rider, price));
      return turn;
    };
  }
  const barriers = await Promise.all(Object.entries(gates).map(([name, program]) => barrier(name, program)));
  const faresLeft = (...parts: string[]) =>
    Object.keys(gates).flatMap((it) => faresIn(join(network.folder, it), ...parts));

  /** At a closed barrier a rider taps again, tries the other gate, or leaves. */
  async function crowd(name: string): Promise<void> {
    const { roll, pick } = dice(name);
    for (let visit = 0; visit < VISITS / 2; visit++, await sleep(PAUSE_MS)) {
      const [rider, price] = [Math.floor(roll() * RIDERS), pick([CHEAP, DEAR])];
      for (const tap of [0, 1, 2].map(() => pick(barriers)).slice(pick([0, 1, 2]))) if (await tap(rider, price)) break;
    }
  }

  /** It refunds, in part or whole, fares that the gates are reporting too. It and the service are killed now and then. */
  async function office(): Promise<void> {
    const { roll, pick } = dice("office");
    const by = `--account m0 --under ${station.till.authorization} --signer w${TILL} --timeout 5`;
    for (let key = 0; !isOver; key++, await sleep(100)) {
      const fare = complaints.shift();
      if (!fare) continue;
      const { child } = network.start(
        `refund ${fare} ${by} --amount ${pick([CHEAP, CHEAP, 40, DEAR])} --idempotency-key ${key}`,
      );
      const ended = once(child, "close");
      if (roll() < 0.2) await sleep(100 * roll()).then(() => child.kill("SIGKILL"));
      seen.byOffice += Number((await ended)[0] === 0);
      if (roll() < 0.1 && !isCalm) service = await service.process.stop("SIGKILL").then(startService);
    }
  }

  const refunding = office();
  try {
    await Promise.all([crowd("one crowd"), crowd("another")]);
    isCalm = true;
    await eventually("the gates have no fare left", () => faresLeft("unsettled", "unused").length === 0);
  } finally {
    isOver = true;
    await refunding;
  }
  // A refund is a credit from the merchant's shard, so the riders' balances must include all that it has sent.
  await network.run("pay --from m0 --to m1 --amount 1 --receipt last.json --timeout 100");
  await station.client.verify(await readFile(join(network.folder, "last.json")), PATIENT);
  await station.client.balance(station.merchant, PATIENT);

  let free = 0;
  for (let rider = 0; rider < RIDERS; rider++) {
    const sum = await station.debited(rider);
    for (const price of [CHEAP, DEAR]) {
      const count = (all: string[]) => all.filter((it) => it === `${rider} ${price}`).length;
      const [paid, rides, kills] = [
        price === DEAR ? Math.floor(sum / DEAR) : sum % DEAR,
        count(opened),
        count(mayBeFree),
      ];
      const story = `rider ${rider} paid ${sum}, with ${rides} rides of ${price}, and ${kills} kills just after one`;
      assert.ok(paid <= rides && rides - paid <= kills, story);
      free += rides - paid;
    }
  }
  context.diagnostic(JSON.stringify({ ...seen, free, opened: opened.length }));
  assert.ok(seen.kills > 0 && seen.refunded > 0);
}
