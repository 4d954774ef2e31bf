// A gate's rules, on the gate page of a browser that is killed.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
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

test("a browser that is killed in mid-fare charges once, and keeps its token", NEEDS_CHROMIUM, async (context) => {
  const network = new Network();
  let close = async () => {};
  context.after(() => close().finally(() => network.close()));
  await network.init("--shards 1");
  await network.up();
  const { url, genesis } = await network.gateway("--anonymous pay,balance:all,operate --console", CONSOLE);
  const launch = async () => {
    const options = { executablePath: process.env.CHROMIUM ?? "", args: ["--no-proxy-server"] };
    const browser = await chromium.launchPersistentContext(join(network.folder, "profile"), options);
    close = () => browser.close();
    const page = await browser.newPage();
    page.setDefaultTimeout(DEADLINE_MS);
    const session = await browser.browser()?.newBrowserCDPSession();
    const processes = (await session?.send("SystemInfo.getProcessInfo"))?.processInfo ?? [];
    const leader = processes.find(({ type }) => type === "browser") ?? assert.fail("the browser has no process");
    // Playwright gives it a process group of its own.
    const kill = () => new Promise((done) => browser.on("close", done) && process.kill(-leader.id, "SIGKILL"));
    return { page, kill };
  };
  const link = `${url}/?genesis=${genesis}#gate`;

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
  // After another payment in the one shard, so that it includes all that is final by now.
  await network.run("pay --from w99 --to m1 --amount 1 --timeout 100");
  const { balance } = await network.run<{ balance: number }>("balance w0 --timeout 100");
  assert.deepEqual({ debited: 10_000 - balance, hasToken }, { debited: 250, hasToken: true });
});

test("a tap does not wipe out an outcome that has not been drawn", NEEDS_CHROMIUM, async (context) => {
  const network = new Network();
  let close = async () => {};
  context.after(() => close().finally(() => network.close()));
  await network.init("--shards 1");
  await network.up();
  const { url, genesis } = await network.gateway("--anonymous pay,balance:all,operate --console", CONSOLE);
  const browser = await Window.open();
  close = () => browser.close();
  const { page } = browser;
  await page.addInitScript("window.requestAnimationFrame = () => 0");
  await page.goto(`${url}/?genesis=${genesis}#gate`);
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
    const network = new Network();
    let close = async () => {};
    context.after(() => close().finally(() => network.close()));
    await network.init("--shards 1");
    await network.up();
    const { url, genesis } = await network.gateway("--anonymous pay,balance:all,operate --console", CONSOLE);
    const browser = await Window.open();
    close = () => browser.close();
    const [hidden, other] = [browser.page, await browser.page.context().newPage()];
    // A headless browser hides no tab.
    await hidden.addInitScript("window.requestAnimationFrame = () => 0");
    await hidden.goto(`${url}/?genesis=${genesis}#gate`);
    await ride(hidden);
    await hidden.evaluate(`Object.defineProperty(document, "hidden", { value: true });
    document.dispatchEvent(new Event("visibilitychange"))`);

    await other.goto(`${url}/?genesis=${genesis}#gate`);
    await ride(other);
    assert.doesNotMatch(await hidden.getByRole("status").innerText(), /^Open/);
    await network.run("pay --from w99 --to m1 --amount 1 --timeout 100");
    assert.equal((await network.run<{ balance: number }>("balance w0 --timeout 100")).balance, 9_750);
  },
);

test(
  "a ride that is paid behind another page of the console waits for the next tap",
  NEEDS_CHROMIUM,
  async (context) => {
    const network = new Network();
    let close = async () => {};
    context.after(() => close().finally(() => network.close()));
    await network.init("--shards 1");
    await network.up();
    const { url, genesis } = await network.gateway("--anonymous pay,balance:all,operate --console", CONSOLE);
    const browser = await Window.open();
    close = () => browser.close();
    const { page } = browser;
    await page.goto(`${url}/?genesis=${genesis}#gate`);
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
    await network.run("pay --from w99 --to m1 --amount 1 --timeout 100");
    assert.equal((await network.run<{ balance: number }>("balance w0 --timeout 100")).balance, 9_750);
  },
);
