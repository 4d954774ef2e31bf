// A gate's rules, on the gate page of a browser that is killed.

import assert from "node:assert/strict";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { ReadToken } from "@ridgeline/sdk";
import { chromium, type Page } from "playwright-core";
import { DEADLINE_MS, eventually, Network } from "../../sdk/typescript/test/processes.js";
import { CONSOLE, NEEDS_CHROMIUM, Window } from "./browser.js";

const tap = (page: Page) => page.getByRole("button", { name: /^Tap/ }).click();
const ride = (page: Page) =>
  eventually("it opens", async () => {
    await tap(page);
    const status = page.getByRole("status").filter({ hasText: /Open|Closed/ });
    return (await status.innerText()).startsWith("Open");
  });

/** A network, and the link to its gate page. Whatever `browser.close` has become is called before the network ends. */
async function openNetwork(context: TestContext) {
  const [network, browser] = [new Network(), { close: async () => {} }];
  context.after(() => browser.close().finally(() => network.close()));
  await network.init("--shards 1");
  await network.up();
  const { url, genesis } = await network.gateway("--anonymous pay,balance:all,operate --console", CONSOLE);
  const debited = async () => {
    // After another payment in the one shard, so that it includes all that is final by now.
    await network.run("pay --from w99 --to m1 --amount 1 --timeout 100");
    return 10_000 - (await network.run<{ balance: number }>("balance w0 --timeout 100")).balance;
  };
  return { browser, debited, link: `${url}/?genesis=${genesis}#gate`, profile: join(network.folder, "profile") };
}

async function openWindow(context: TestContext) {
  const { browser, debited, link } = await openNetwork(context);
  const window = await Window.open();
  browser.close = () => window.close();
  return { debited, link, page: window.page };
}

test("a browser that is killed in mid-fare charges once, and keeps its token", NEEDS_CHROMIUM, async (context) => {
  const { browser: last, debited, link, profile } = await openNetwork(context);
  const launch = async () => {
    const options = { executablePath: process.env.CHROMIUM ?? "", args: ["--no-proxy-server"] };
    const browser = await chromium.launchPersistentContext(profile, options);
    last.close = () => browser.close();
    const page = await browser.newPage();
    page.setDefaultTimeout(DEADLINE_MS);
    const session = await browser.browser()?.newBrowserCDPSession();
    const processes = (await session?.send("SystemInfo.getProcessInfo"))?.processInfo ?? [];
    const leader = processes.find(({ type }) => type === "browser") ?? assert.fail("the browser has no process");
    // Playwright gives it a process group of its own.
    const kill = () => new Promise((done) => browser.on("close", done) && process.kill(-leader.id, "SIGKILL"));
    return { page, kill };
  };

  // It is killed as the fare is sent.
  const first = await launch();
  await first.page.route("**/v1/transfers?*", () => {});
  await first.page.goto(link);
  const [request] = await Promise.all([first.page.waitForRequest("**/v1/transfers?*"), tap(first.page)]);
  const sent = { method: "POST", body: request.postData(), headers: { "read-token": "none" } };
  await first.kill();
  await eventually("it is settled", async () => "receipt" in (await (await fetch(request.url(), sent)).json()));

  // And before the frame that says "Open" is drawn.
  const second = await launch();
  await second.page.addInitScript("window.requestAnimationFrame = () => 0");
  await second.page.goto(link);
  await ride(second.page);
  await second.page.getByRole("row", { name: /^The card .* (9,[0-9]+|unknown)$/ }).waitFor();
  await second.kill();

  const third = await launch();
  const [read] = await Promise.all([third.page.waitForRequest("**/balance?*"), third.page.goto(link)]);
  const hasToken = read.headers()["read-token"] !== new ReadToken().toString();
  await ride(third.page);
  assert.deepEqual({ debited: await debited(), hasToken }, { debited: 250, hasToken: true });
});

test("a tap does not wipe out an outcome that has not been drawn", NEEDS_CHROMIUM, async (context) => {
  const { link, page } = await openWindow(context);
  await page.addInitScript("window.requestAnimationFrame = () => 0");
  await page.goto(link);
  await ride(page);
  // The click is handled, and the page rendered, before the next call.
  await page.evaluate("document.querySelector('button.reader').click()");
  await page.evaluate("new Promise((done) => setTimeout(done))");
  assert.match(await page.getByRole("status").innerText(), /^Open/);
});

test(
  "a tab that is hidden in mid-tap holds up no other, and its ride is given once",
  NEEDS_CHROMIUM,
  async (context) => {
    const { debited, link, page: hidden } = await openWindow(context);
    const other = await hidden.context().newPage();
    // A headless browser hides no tab.
    await hidden.addInitScript("window.requestAnimationFrame = () => 0");
    await hidden.goto(link);
    await ride(hidden);
    await hidden.evaluate(`Object.defineProperty(document, "hidden", { value: true });
    document.dispatchEvent(new Event("visibilitychange"))`);

    await other.goto(link);
    await ride(other);
    assert.doesNotMatch(await hidden.getByRole("status").innerText(), /^Open/);
    assert.equal(await debited(), 250);
  },
);

test(
  "a ride that is paid behind another page of the console waits for the next tap",
  NEEDS_CHROMIUM,
  async (context) => {
    const { debited, link, page } = await openWindow(context);
    await page.goto(link);
    let hasLeft = false;
    await page.route("**/v1/transfers?*", async (route) => {
      await page.evaluate(`location.hash = "#look-up"`);
      hasLeft = true;
      await route.continue();
    });
    await eventually("a fare is sent", async () => {
      await page.evaluate(
        `[...document.querySelectorAll("button")].find((it) => /^Tap/.test(it.textContent))?.click()`,
      );
      return hasLeft || (await page.waitForRequest("**/v1/transfers?*", { timeout: 5_000 }).then(Boolean, () => false));
    });
    const hiddenButton = page.getByRole("button", { name: /^Tap/, includeHidden: true });
    await eventually("the tap has ended", async () => hasLeft && (await hiddenButton.isEnabled()));
    await page.unrouteAll({ behavior: "wait" });

    await page.reload();
    await page.getByRole("link", { name: "Gate" }).click();
    await ride(page);
    assert.equal(await debited(), 250);
  },
);
