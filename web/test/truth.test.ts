// What the console says stays true while tabs, clicks and late receipts change the facts.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, Wallet } from "@ridgeline/sdk";
import { eventually, PATIENT } from "../../sdk/typescript/test/processes.js";
import { NEEDS_CHROMIUM } from "./browser.js";
import { gatePage } from "./gate-page.js";

test("tapping again pays nothing once another tab has settled the fare", NEEDS_CHROMIUM, async (context) => {
  const { page, tap, ride, debited } = await gatePage(context);
  await page.route("**/v1/transfers**", (route) => route.abort());
  assert.match(await tap(), /^Closed: unknown/);
  const other = await page.context().newPage();
  await other.goto(page.url());
  await ride(other);
  await other.getByRole("button", { name: "Tap", exact: true, disabled: false }).waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.getByRole("button", { name: "Tap again" }).click();
  await page.getByRole("button", { name: "Tap", exact: true, disabled: false }).waitFor();
  assert.equal(await debited(), 250);
  assert.match(await page.getByRole("status").innerText(), /^Paid, in another tab/);
  await ride();
  assert.equal(await debited(), 500);
});

test("a tab that taps while another waits for its receipt pays no second fare", NEEDS_CHROMIUM, async (context) => {
  const { page, debited } = await gatePage(context);
  const other = await page.context().newPage();
  await other.goto(page.url());
  await other.getByText("Ready").waitFor();
  let release = () => {};
  const released = new Promise<void>((done) => (release = done));
  await page.route("**/v1/transfers**", (route) => released.then(() => route.continue()));
  await Promise.all([page.waitForRequest("**/v1/transfers**"), page.getByRole("button", { name: "Tap" }).click()]);
  await other.getByRole("button", { name: "Tap" }).click();
  release();
  for (const tab of [page, other]) await tab.getByRole("button", { name: "Tap", disabled: false }).waitFor();
  await eventually("it is paid", async () => (await debited()) > 0);
  assert.equal(await debited(), 250);
});

test("a double-click is one tap", NEEDS_CHROMIUM, async (context) => {
  const { page, ride, debited } = await gatePage(context);
  await ride();
  await page.getByRole("button", { name: "Tap", disabled: false }).evaluate(async (button: HTMLElement) => {
    const click = (ms: number) => new Promise((done) => setTimeout(() => done(button.click()), ms));
    await Promise.all([0, 100, 200, 300, 400, 500].map(click));
  });
  await page.getByRole("button", { name: "Tap", disabled: false }).waitFor();
  await eventually("it is paid", async () => (await debited()) > 250);
  assert.equal(await debited(), 500);
});

test("a refund is shown with the new balance, and its time", NEEDS_CHROMIUM, async (context) => {
  const { page, tap, debited } = await gatePage(context);
  await page.route("**/v1/transfers**", (route) => route.fetch().then(() => route.abort()));
  assert.match(await tap(), /^Closed: unknown/);
  assert.match(await page.getByRole("region", { name: "Receipt" }).innerText(), /The gateway does not answer/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.getByRole("status").getByText("Refunded", { exact: true }).waitFor();
  await page
    .getByRole("row", { name: /^The card (proven by shard 0 at [0-9:]{8} 10,000|no proof came unknown)$/ })
    .waitFor();
  assert.match(await tap(), /^Open/);
  assert.equal(await debited(), 250);
});

test("a refused fare is not paid in silence once the token is mended", NEEDS_CHROMIUM, async (context) => {
  const { page, ride, debited } = await gatePage(context);
  await page.getByText("Ready").waitFor();
  await page.addInitScript("sessionStorage.setItem('bearer', 'rlt_wrong')");
  // So that the page learns of the wrong token only from the tap.
  await page.route("**/balance*", (route) => {
    const { authorization: _, ...headers } = route.request().headers();
    return route.continue({ headers });
  });
  await page.reload();
  await page.getByRole("button", { name: "Tap" }).click();
  await page.getByText(/That token does not allow this|Closed: unknown/).waitFor();
  await page.getByRole("button", { name: "Forget the token" }).click();
  await page.getByText(/A fare is unsettled/).waitFor();
  await ride();
  assert.equal(await debited(), 250);
});

test("a token that is forgotten in mid-step holds up no later tap", NEEDS_CHROMIUM, async (context) => {
  const { page, ride, debited } = await gatePage(context);
  await page.evaluate("sessionStorage.setItem('bearer', 'rlt_any')");
  let release = () => {};
  const released = new Promise<void>((done) => (release = done));
  await page.route("**/v1/**", async (route) => {
    const { authorization: _, ...headers } = route.request().headers();
    if (route.request().url().includes("/operations")) await released;
    await route.continue({ headers });
  });
  await page.reload();
  await page.getByText("In and out, and a lost card").click();
  const issue = page.getByRole("button", { name: "Issue a card", exact: true, disabled: false });
  const old = await issue.elementHandle();
  await Promise.all([page.waitForRequest("**/v1/operations**"), issue.click()]);
  await page.getByRole("button", { name: "Forget the token" }).click();
  await old?.waitForElementState("hidden");
  release();
  await page.getByRole("link", { name: "A flat fare" }).click();
  await ride();
  assert.equal(await debited(), 250);
});

test("an archive that is behind is not taken to have no movements", NEEDS_CHROMIUM, async (context) => {
  const { page } = await gatePage(context);
  const freshness = { as_of: "2027-01-04T08:15:00.000000Z", whole_since: null, behind: true, unchecked: false };
  await page.route("**/history?*", (route) => {
    const read_token = route.request().headers()["read-token"];
    return route.fulfill({ json: { items: [], next: null, read_token, ...freshness } });
  });
  await page.getByRole("link", { name: "Look up" }).click();
  await page.getByLabel("Account or transfer").fill("w0");
  await page.getByRole("button", { name: "Look up" }).click();
  const history = page.getByRole("region", { name: "History" }).filter({ hasText: "no debit or credit" });
  assert.match(await history.innerText(), /The archive is behind. It may lack anything after . Jan 2027/);
});

test("a look-up works in a browser that keeps no site's data", NEEDS_CHROMIUM, async (context) => {
  const { url, genesis, page } = await gatePage(context);
  const account = Wallet.demo((await Client.connect(genesis, { gateways: url }, PATIENT)).genesis, "wallet", 5).address;
  await page.addInitScript(`indexedDB.open = () => { throw new DOMException("denied", "SecurityError"); }`);
  await page.reload();
  await page.getByRole("link", { name: "Look up" }).click();
  await page.getByLabel("Account or transfer").fill(account);
  await page.getByRole("button", { name: "Look up" }).click();
  await page.getByText("Verified in this browser").waitFor();
});

test("a look-up demands all that an earlier one has shown, also after a reload", NEEDS_CHROMIUM, async (context) => {
  const { url, genesis, page } = await gatePage(context);
  const account = Wallet.demo((await Client.connect(genesis, { gateways: url }, PATIENT)).genesis, "wallet", 5).address;
  // The gate page reads balances too, out of sight, and shares its token.
  await page.route("**/balance*", (it) => (it.request().url().includes(account) ? it.continue() : it.abort()));
  await page.reload();
  await page.getByRole("link", { name: "Look up" }).click();
  const tokenSent = async () => {
    await page.getByLabel("Account or transfer").fill(account);
    const asked = page.waitForRequest(`**/${account}/balance*`);
    await page.getByRole("button", { name: "Look up" }).click();
    const token = await (await asked).headerValue("read-token");
    await page.getByText("Verified in this browser").waitFor();
    return token;
  };
  const first = await tokenSent();
  await eventually("a look-up has shown a later block", async () => (await tokenSent()) !== first);
  await page.reload();
  assert.notEqual(await tokenSent(), first);
});
