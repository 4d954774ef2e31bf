// The console at rush hour's size. 343 validators are too many for a test, so the gateway's answers are made up here.

import assert from "node:assert/strict";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import type { Audit, Overview, SeatState, Shard } from "../src/api.js";
import { CONSOLE, NEEDS_CHROMIUM, Window } from "./browser.js";

const NOW = Date.UTC(2027, 0, 4, 8, 15);
const ago = (seconds: number) => new Date(NOW - 1000 * seconds).toISOString();
const TROUBLES: Record<string, [Shard["pace"], ...SeatState[]]> = {
  12: ["slow", "down", "leader", "catching-up"],
  40: ["stalled", "down", "down", "down", "halted", "halted", "halted", "halted"],
};

function shard(name: string): Shard {
  const [pace, ...states] = TROUBLES[name] ?? ["fast", "leader"];
  const seats = [0, 1, 2, 3, 4, 5, 6].map((seat) => {
    const endpoint = `validator-${name}-${seat}.ledger.example:7000`;
    return { state: states[seat] ?? "following", key: `${seat}`.repeat(64), endpoint, height: "123456789" };
  });
  const figures = { fast_share: 0.9, buckets: 341, height: "123456789", epoch: "3", view: "1", transfers_per_s: 1250 };
  const fault = name === "3" ? "wrong-time" : null;
  return { shard: name, pace, fault, role: "serving", verdict: "well", seats, ...figures };
}

const OVERVIEW: Overview = {
  time: ago(0),
  shards: ["gov", ...Array(48).keys()].map((name) => shard(String(name))),
  governance: {
    answering: true,
    paused: false,
    spares: 5,
    decisions: Array.from({ length: 50 }, (_, age) => ({
      number: String(50 - age),
      time: ago(20 * age),
      reason: "<b>shard 40</b> has been stalled for 30 s",
      acts: Array.from({ length: age % 2 ? 47 : 1 }, (_, to) => `move 7 buckets from shard 40 to shard ${to}`),
      refused: null,
    })),
  },
  samples: Array.from({ length: 300 }, (_, second) => {
    const wait = second === 200 ? 2_500 : 60 + (second % 7);
    const rates = { transfers_per_s: second % 100 === 50 ? null : 60_000 - 40 * (second % 9), fares_per_s: 9_000 };
    return { time: ago(299 - second), unknown: 0, p50_ms: 21, p99_ms: wait, max_ms: 1.5 * wait, ...rates };
  }),
};

const SUMS = { supply: "18446744073709551615", balances: "18446744073709551614", in_flight: "0", counted_twice: "0" };
const AUDIT: Audit = {
  running: null,
  last: {
    verdict: "unbalanced",
    time: ago(5),
    remarks: ["shard 7 holds 1 less than it should"],
    books: { ...SUMS, accounts: "30009000", streams: 2256 },
  },
};

async function show(overview: Overview, context: TestContext): Promise<Window> {
  const window = await Window.open();
  context.after(() => window.close());
  await window.page.route("**/*", (route) => {
    const { pathname } = new URL(route.request().url());
    const json = { "/v1/overview": overview, "/v1/audit": AUDIT }[pathname];
    if (pathname.startsWith("/v1/")) return json ? route.fulfill({ json }) : route.abort();
    return route.fulfill({ path: join(CONSOLE, pathname === "/" ? "index.html" : pathname) });
  });
  await window.page.goto("http://console.invalid/");
  return window;
}

for (const [fault, headline, word] of [
  ["wrong-time", "Shard 7 has the wrong time", "wrong time"],
  ["refusing", "Shard 7 refuses transfers", "refusing"],
] as const) {
  test(`a shard that finalizes blocks is not shown as well if it is ${fault}`, NEEDS_CHROMIUM, async (context) => {
    const shards = [shard("gov"), shard("0"), { ...shard("7"), fault }];
    const { page } = await show({ ...OVERVIEW, shards }, context);
    await page.getByRole("heading", { name: headline }).waitFor();
    await page.locator('.shard.stalled[data-shard="7"]').getByText(word).waitFor();
  });
}

test("49 shards fit a laptop's screen, and a phone's width", NEEDS_CHROMIUM, async (context) => {
  const window = await show(OVERVIEW, context);
  const { page } = window;
  await page.getByRole("heading", { name: "Shard 40 has stalled" }).waitFor();
  await page.getByRole("heading", { name: "The books do not balance" }).waitFor();
  await page.getByText("18,446,744,073,709,551,615").waitFor();
  await page.getByText("<b>shard 40</b>").first().waitFor();
  assert.equal(await page.locator(".shards .seat").count(), 343);

  const overflow = () =>
    page.evaluate(() => {
      const { scrollWidth, scrollHeight } = document.documentElement;
      const clipped = [...document.querySelectorAll(".shard, .panel")].filter((it) => it.scrollWidth > it.clientWidth);
      return { wide: scrollWidth > innerWidth, tall: scrollHeight > innerHeight, clipped: clipped.length };
    });
  await window.photograph("49-shards");
  assert.deepEqual(await overflow(), { wide: false, tall: false, clipped: 0 });
  await page.emulateMedia({ colorScheme: "dark" });
  await window.photograph("49-shards-dark");
  await page.setViewportSize({ width: 390, height: 844 });
  await window.photograph("49-shards-phone");
  assert.deepEqual(await overflow(), { wide: false, tall: true, clipped: 0 });
});

const twoShards = (): Overview => ({ ...OVERVIEW, shards: ["gov", "0", "1"].map(shard) });
const seatsOfShard1 = (overview: Overview) => overview.shards[2]?.seats ?? [];

test("a shard with three validators down is not said to be finalizing", NEEDS_CHROMIUM, async (context) => {
  const overview = twoShards();
  for (const seat of seatsOfShard1(overview).slice(4)) seat.state = "down";
  const { page } = await show(overview, context);
  assert.equal(
    await page.getByRole("heading", { level: 1 }).innerText(),
    "Shard 1 has fewer than five validators serving",
  );
  assert.equal(await page.locator('[data-shard="1"] .pace').innerText(), "no quorum");
});

test("the table of a shard that has got well stays", NEEDS_CHROMIUM, async (context) => {
  const overview = twoShards();
  const seat = seatsOfShard1(overview)[6] ?? assert.fail();
  seat.state = "down";
  const { page } = await show(overview, context);
  await page.getByRole("heading", { name: "short of validators" }).waitFor();
  seat.state = "following";
  await page.getByRole("heading", { name: "All shards are well" }).waitFor();
  assert.equal(await page.locator(".detail h3").innerText(), "Shard 1");
});

test("a gateway that has frozen is named before its request is given up", NEEDS_CHROMIUM, async (context) => {
  const { page } = await show(twoShards(), context);
  await page.getByRole("heading", { name: "All shards are well" }).waitFor();
  await page.evaluate("AbortSignal.timeout = () => new AbortController().signal");
  await page.route("**/v1/overview", () => {});
  await page.getByRole("heading", { name: "The gateway does not answer" }).waitFor();
});
