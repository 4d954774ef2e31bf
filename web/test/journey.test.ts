// The gate page's card in Chromium: it taps in and out, and is lost.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { eventually, Network } from "../../sdk/typescript/test/processes.js";
import { CONSOLE, NEEDS_CHROMIUM, Window } from "./browser.js";

async function journeyPage(context: TestContext) {
  const [network, window] = [new Network(), await Window.open()];
  context.after(() => Promise.all([window.close(), network.close()]));
  await network.init("--shards 1");
  await network.up();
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
  const shows = async (rows: Record<string, string>) => {
    for (const [name, amount] of Object.entries(rows)) {
      await page.getByRole("row", { name: new RegExp(`^${name}.* ${amount}$`) }).waitFor();
    }
  };
  await page.goto(`${url}/?genesis=${genesis}#gate`);
  await page.getByRole("link", { name: "lost card" }).click();
  assert.equal(await press("Issue a card"), "Card issued");
  return { window, page, once, press, shows };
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
  assert.equal(await press("Tap out"), "Open: tapped out");
  await shows({ Available: "9,575", "The card's limit": "8,100" });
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

test("a hold that grew too old for its ride is not said to have had one", NEEDS_CHROMIUM, async (context) => {
  const { page, once } = await journeyPage(context);
  await page.route("**/v1/operations?*", (route) => route.fulfill({ status: 504, json: {} }));
  assert.equal(await once("Tap in"), "Closed: unknown");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.getByText("Paid: tap again").waitFor();
  await page.clock.setFixedTime(Date.now() + 11 * 60_000);
  const status = page.getByRole("status").filter({ hasNotText: "Paid: tap again" });
  assert.match(await status.innerText(), /^Held, and too old/);
});
