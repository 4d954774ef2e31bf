// The console in Chromium, in front of `ridgeline demo`: real validators, a real gateway, and riders.

import assert from "node:assert/strict";
import { once } from "node:events";
import { after, before, describe, test } from "node:test";
import { decode, encode, Receipt } from "@ridgeline/sdk";
import type { Page } from "playwright-core";
import { eventually, Network, type Process } from "../../sdk/typescript/test/processes.js";
import { CONSOLE, NEEDS_CHROMIUM, Window } from "./browser.js";

describe("the demo", NEEDS_CHROMIUM, () => {
  let [network, demo, window, page, link] = [] as unknown as [Network, Process, Window, Page, string];
  before(async () => {
    network = new Network();
    await network.init("--shards 2 --standbys 1 --policy dead_after_ms=10000");
    demo = network.start("demo --port 0 --rate 50 --console", CONSOLE);
    link = (await demo.event<{ console: string }>("ready")).console;
    window = await Window.open();
    page = window.page;
  });
  after(() => Promise.all([window?.close(), network?.close()]));

  const panel = (name: string) => page.getByRole("region", { name, exact: true });
  const seat = (shard: string, title: string | RegExp) => page.locator(`[data-shard="${shard}"]`).getByTitle(title);
  const outcome = () =>
    page
      .getByRole("status")
      .filter({ hasText: /Open|Closed/ })
      .locator("b")
      .innerText();
  const tap = async (name = "Tap") => {
    await page.getByRole("button", { name, exact: true }).click();
    return outcome();
  };
  /** A loaded machine may take longer than the gate waits. */
  const tapUntilFinal = async (name = "Tap") => {
    let said = await tap(name);
    await eventually("the fare is final", async () => {
      if (said === "Closed: unknown") said = await tap("Tap again");
      return said !== "Closed: unknown";
    });
    return said;
  };
  const cardHolds = (amount: string) =>
    page.getByRole("row", { name: new RegExp(`^The card proven .* ${amount}$`) }).waitFor();

  test("shows every shard with its leader, the riders' rate and waits, and books that balance", async () => {
    await page.goto(link);
    await page.getByRole("heading", { name: "All shards are well" }).waitFor();
    for (const shard of ["gov", "0", "1"]) await seat(shard, /leader/).waitFor();
    assert.equal(await page.locator(".shards .seat").count(), 21);
    for (const chart of ["Transfers a second", "Wait at this gateway"]) {
      const isLive = (value: string) => Number.parseFloat(value) > 0;
      await eventually(chart, async () => (await panel(chart).locator("dd").allInnerTexts()).every(isLive));
    }

    const [audit, verdict] = [panel("Audit"), panel("Audit").getByRole("heading", { name: "The books balance" })];
    const first = await verdict.locator("time").getAttribute("datetime");
    await audit.getByRole("button", { name: "Audit now" }).click();
    await eventually(
      "it is audited again",
      async () => (await verdict.locator("time").getAttribute("datetime")) !== first,
    );
    await audit.getByRole("row", { name: "The supply 1,010,000,000" }).waitFor();
  });

  test("a tap opens the gate only for a receipt that the browser has verified", async () => {
    await page.getByRole("link", { name: "Gate" }).click();
    await cardHolds("10,000");
    assert.equal(await tapUntilFinal(), "Open");
    await panel("Receipt").getByText("pinned by the link that you opened").waitFor();
    await cardHolds("9,750");
    await page.getByRole("button", { name: "Try to forge it" }).click();
    await page.getByText("is refused: a Merkle proof does not lead").waitFor();
    await page.getByRole("row", { name: /^The merchant proven .* 100,/ }).waitFor();
    await window.photograph("gate");

    await page.getByLabel("Private train").check();
    assert.equal(await tapUntilFinal(), "Closed: declined");
  });

  test("a gateway that spoils the receipt leaves it unknown, and after a reload it is paid once", async () => {
    await page.route("**/v1/transfers?*", async (route) => {
      const answer = await (await route.fetch()).json();
      if (answer.receipt) {
        const receipt = decode(Receipt, Buffer.from(answer.receipt.bytes, "base64"));
        receipt.anchor.certified.certificate.statement.view += 1n;
        answer.receipt.bytes = Buffer.from(encode(Receipt, receipt)).toString("base64");
      }
      await route.fulfill({ json: answer });
    });
    await page.getByLabel("Bus").check();
    assert.equal(await tap(), "Closed: unknown");
    await eventually("the forgery is named", async () => {
      assert.equal(await tap("Tap again"), "Closed: unknown");
      return page.getByText("a signature does not match").isVisible();
    });
    await window.photograph("gate-unknown");

    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.reload();
    assert.equal(await tapUntilFinal("Tap again"), "Open");
    await cardHolds("9,575");
  });

  test("a link that pins another genesis gets no gate", async () => {
    await page.goto(`${new URL(link).origin}/?genesis=${"0".repeat(64)}#gate`);
    await page.getByText("its genesis is not the one that is pinned").waitFor();
  });

  test("a killed leader shows as down, another leads on the slow path, and governance replaces it", async () => {
    await page.goto(link);
    await page.locator('[data-shard="1"]').click();
    demo.type("1");
    const killed = await demo.event<{ seat: number }>("killed");
    await seat("1", `Seat ${killed.seat}: down`).waitFor();
    await seat("1", /leader/).waitFor();
    await page.locator('[data-shard="1"] .pace.slow').waitFor();
    await window.photograph("leader-killed");

    await panel("Decisions").getByText(`seat ${killed.seat} of shard 1`).waitFor();
    await seat("1", new RegExp(`Seat ${killed.seat}: (following|leader)`)).waitFor();
    await page.getByRole("heading", { name: "are well" }).waitFor();
    await window.photograph("replaced");
  });

  test("a gateway that is not a demo's asks for a token with the scope", async () => {
    const [operator, gate] = [await network.token("operator", "operate"), await network.token("gate", "pay")];
    const { url } = await network.gateway("--console", CONSOLE);
    for (const [method, path] of [
      ["GET", "overview"],
      ["GET", "audit"],
      ["POST", "audit"],
    ]) {
      const answer = await fetch(`${url}/v1/${path}`, { method, headers: { authorization: `Bearer ${gate}` } });
      assert.equal(answer.status, 403);
    }
    await page.goto(url);
    for (const [token, heading] of [
      [gate, "That token does not allow this"],
      [operator, "Shards"],
    ] as const) {
      await page.getByLabel("Token").fill(token);
      await page.getByRole("button", { name: "Use this token" }).click();
      await page.getByRole("heading", { name: heading, exact: true }).waitFor();
    }
  });

  test("q stops it, and the console says that what it shows is old", async () => {
    await page.goto(link);
    await panel("Shards").waitFor();
    demo.type("q");
    assert.deepEqual(await once(demo.child, "exit"), [0, null]);
    await page.getByRole("heading", { name: "The gateway does not answer" }).waitFor();
  });
});

test("unattended and without the console, the demo kills a leader, says how to get it, and ends", async (context) => {
  const network = new Network();
  context.after(() => network.close());
  await network.init("--shards 1");
  const demo = network.start("demo --port 0 --rate 20 --unattended");
  const exit = once(demo.child, "exit");
  const { url } = await demo.event<{ url: string }>("ready");
  assert.match(await (await fetch(url)).text(), /make console/);
  await demo.event("killed");
  await demo.event("stopped");
  assert.deepEqual(await exit, [0, null]);
});
