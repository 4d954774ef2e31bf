// The gate page's card in Chromium: it taps in and out, and is lost.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { eventually, Network } from "../../sdk/typescript/test/processes.js";
import { CONSOLE, NEEDS_CHROMIUM, Window } from "./browser.js";

async function journeyPage(context: TestContext) {
  const [network, window] = [new Network(), await Window.open()];
  context.after(() => Promise.all([window.close(), network.close()]));
  await network.init("--shards 1");
  const pids = await network.up();
  const { url, genesis } = await network.gateway("--anonymous pay,balance:all,operate --console", CONSOLE);
  const { page } = window;
  const once = async (name: string) => {
    await page.getByRole("button", { name }).click();
    return page
      .getByRole("status")
      .filter({ hasNotText: /Waiting|Ready/ })
      .locator("b")
      .innerText();
  };
  /** A loaded machine may take longer than the gate waits. */
  const press = async (name: string) => {
    let said = "";
    await eventually("there is an outcome", async () => {
      said = await once(name);
      return !/unknown/i.test(said);
    });
    return said;
  };
  const shows = async (rows: Record<string, string>, tab = page) => {
    for (const [name, amount] of Object.entries(rows)) {
      await tab.getByRole("row", { name: new RegExp(`^${name}.* ${amount}$`) }).waitFor();
    }
  };
  await page.goto(`${url}/?genesis=${genesis}#gate`);
  await page.getByRole("link", { name: "lost card" }).click();
  assert.equal(await press("Issue a card"), "Card issued");
  const signalThree = (signal: NodeJS.Signals) => {
    for (const seat of [4, 5, 6]) process.kill(pids[`shard-0-seat-${seat}`] as number, signal);
  };
  const secondTab = async () => {
    const tab = await page.context().newPage();
    await tab.goto(page.url());
    await tab.getByRole("row", { name: /^Balance/ }).waitFor();
    return tab;
  };
  return { window, page, once, press, shows, signalThree, secondTab };
}

test("a card taps in and out, and once it is lost only its successor does", NEEDS_CHROMIUM, async (context) => {
  const { window, page, press, shows } = await journeyPage(context);
  assert.equal(await press("Tap in"), "Open: tapped in");
  await shows({ Held: "900", Balance: "10,000", Available: "9,090" });
  await page.getByRole("button", { name: "Try to forge it" }).click();
  await page.getByText("is refused: a Merkle proof does not lead").waitFor();
  await window.photograph("tap-in");

  await page.reload();
  assert.equal(await press("Tap out"), "Open: tapped out");
  await shows({ Held: "0", Balance: "9,580", Available: "9,575" });
  await window.photograph("tap-out");

  assert.equal(await press("Report the card lost"), "Card replaced");
  assert.equal(await press("Try the lost card"), "Closed: denied");
  await page.getByText("not-authorized").waitFor();
  await shows({ Held: "0", Balance: "9,580", "The card's limit": "9,000" });
  await page.getByRole("button", { name: "Tap in", disabled: false }).waitFor();
  await window.photograph("lost-card");
  await page.setViewportSize({ width: 390, height: 844 });
  await page.emulateMedia({ colorScheme: "dark" });
  assert.equal(await press("Tap in"), "Open: tapped in");
  await shows({ Held: "900" });
  await window.photograph("tap-in-phone");
});

test("a tap in whose receipt is withheld makes one hold, through a reload", NEEDS_CHROMIUM, async (context) => {
  const { page, once, press, shows } = await journeyPage(context);
  await page.route("**/v1/operations?*", async (route) => {
    await route.fetch();
    await route.fulfill({ status: 504, json: {} });
  });
  assert.deepEqual([await once("Tap in"), await once("Tap in")], ["Closed: unknown", "Closed: unknown"]);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.reload();
  assert.equal(await press("Tap in"), "Open: tapped in");
  await shows({ Available: "9,090", "The card's limit": "8,100" });
  assert.equal(await press("Tap out"), "Open: tapped out");
  await shows({ Available: "9,575", "The card's limit": "8,580" });
});

test("a tap out whose receipt is withheld ends as paid, and not as denied", NEEDS_CHROMIUM, async (context) => {
  const { page, once, press, shows } = await journeyPage(context);
  assert.equal(await press("Tap in"), "Open: tapped in");
  await page.route("**/v1/operations?*", (route) => route.fulfill({ status: 504, json: {} }));
  const [request, said] = await Promise.all([page.waitForRequest("**/v1/operations?*"), once("Tap out")]);
  assert.equal(said, "Unknown");
  await page.getByLabel("Airport").check();
  // It reaches the shard only now, when the page has read that the hold is still open.
  const sent = { method: "POST", body: request.postData(), headers: { "read-token": "none" } };
  await eventually("it is settled", async () => "receipt" in (await (await fetch(request.url(), sent)).json()));
  await page.unrouteAll({ behavior: "ignoreErrors" });
  assert.equal(await press("Tap out"), "Open: tapped out");
  await page.getByText("The back office took 420").waitFor();
  await shows({ Held: "0", Balance: "9,580" });
});

test("a hold that had no ride is released, and is not said to have had one", NEEDS_CHROMIUM, async (context) => {
  const { page, once, shows } = await journeyPage(context);
  await page.route("**/v1/operations?*", (route) => route.fetch().then(() => route.abort()));
  assert.equal(await once("Tap in"), "Closed: unknown");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await shows({ Held: "900" });
  await page.getByRole("status").getByText("Released", { exact: true }).waitFor();
  await shows({ Held: "0", Balance: "10,000" });
});

test("a hold that had no ride cannot be tapped out while it waits for its release", NEEDS_CHROMIUM, async (context) => {
  const { page, once, shows } = await journeyPage(context);
  await page.route("**/v1/operations?*", (route) => route.fetch().then(() => route.abort()));
  assert.equal(await once("Tap in"), "Closed: unknown");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.route("**/v1/operations?*", (route) => route.abort());
  await page.getByText("Too late for a ride").waitFor();
  await page.reload();
  await shows({ Held: "900" });
  assert.ok(await page.getByRole("button", { name: "Tap out" }).isDisabled());
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await shows({ Held: "0", Balance: "10,000" });
});

test("a tap out that a stall and a reload interrupt is shown as it ends", NEEDS_CHROMIUM, async (context) => {
  const { page, once, press, shows, signalThree } = await journeyPage(context);
  assert.equal(await press("Tap in"), "Open: tapped in");
  await shows({ Held: "900" });
  signalThree("SIGSTOP");
  try {
    assert.equal(await once("Tap out"), "Unknown");
    await page.reload();
    await page.getByText("A tap out is unsettled").waitFor();
  } finally {
    signalThree("SIGCONT");
  }
  // On a busy machine the stall may outlast the capture's life.
  const end = page.getByRole("status").filter({ hasText: /Fare taken: tap out again|Closed: expired/ });
  const isTaken = (await end.innerText()).startsWith("Fare taken");
  await shows(isTaken ? { Held: "0", Balance: "9,580" } : { Held: "900", Balance: "10,000" });
  assert.equal(await press("Tap out"), "Open: tapped out");
  await shows({ Held: "0", Balance: "9,580" });
});

test("a second tab learns of each step, and calls no hold paid", NEEDS_CHROMIUM, async (context) => {
  const { press, shows, secondTab } = await journeyPage(context);
  const tab = await secondTab();
  assert.equal(await press("Tap in"), "Open: tapped in");
  await tab.getByRole("status").filter({ hasText: "another tab" }).waitFor();
  assert.match(await tab.getByRole("status").innerText(), /^Tapped in, in another tab/);
  await shows({ Held: "900" }, tab);
  assert.equal(await press("Tap out"), "Open: tapped out");
  await tab.getByText("Tapped out, in another tab").waitFor();
  await shows({ Held: "0", Balance: "9,580", "The card's limit": "8,580" }, tab);
  assert.equal(await press("Report the card lost"), "Card replaced");
  await shows({ "The card's limit": "9,000" }, tab);
  await tab.getByRole("button", { name: "Try the lost card", disabled: false }).waitFor();
});

test("a failure of the browser's storage is shown, and stops no asking", NEEDS_CHROMIUM, async (context) => {
  const { page, once, press, shows } = await journeyPage(context);
  await page.route("**/v1/operations?*", (route) => route.fulfill({ status: 504, json: {} }));
  assert.equal(await once("Tap in"), "Closed: unknown");
  // It lasts until the list of unsettled fares has been refused twice, which a loop that had died would never do.
  // It begins with the click, since a page that cannot read its card has no button on.
  await page.evaluate(`addEventListener("click", () => {
    const [{ get, getAllKeys }, fail] = [IDBObjectStore.prototype, () => { throw new Error("no disk"); }];
    window.lists = 0;
    Object.assign(IDBObjectStore.prototype, {
      get(key) { return key === "checkpoint" ? get.call(this, key) : fail(); },
      getAllKeys() { window.lists++; fail(); },
    });
    window.mend = () => Object.assign(IDBObjectStore.prototype, { get, getAllKeys });
  }, { capture: true, once: true })`);
  assert.equal(await once("Tap in"), "Unknown");
  await page.getByText(/This step broke off.*no disk/).waitFor();
  await eventually("it has asked twice", async () => Number(await page.evaluate("window.lists")) >= 2);
  await page.evaluate("void window.mend()");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.getByText("Closed: expired").waitFor();
  assert.equal(await press("Tap in"), "Open: tapped in");
  await shows({ Held: "900" });
});
