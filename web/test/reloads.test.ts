// What the console says after a reload, an outage or a change of token.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { eventually } from "../../sdk/typescript/test/processes.js";
import { CONSOLE, NEEDS_CHROMIUM } from "./browser.js";
import { gatePage } from "./gate-page.js";

const status = (page: Page, text: RegExp) => page.getByRole("status").filter({ hasText: text }).waitFor();

/** Its tap in gets no receipt, and nothing is sent on. */
async function tapInUnheard(page: Page) {
  await page.getByRole("link", { name: "lost card" }).click();
  await eventually("it has a card", async () => {
    await page.getByRole("button", { name: /Issue a card|Report the card lost/ }).click();
    const said = page.getByRole("status").filter({ hasNotText: /Waiting|Ready/ });
    return /^Card (issued|replaced)/.test(await said.innerText());
  });
  await page.route("**/v1/operations?*", (route) => route.abort());
  await page.getByRole("button", { name: "Tap in" }).click();
  await status(page, /^Closed: unknown/);
}

test("a tap in is shown as unsettled after a reload, though no balance is proven", NEEDS_CHROMIUM, async (context) => {
  const { page } = await gatePage(context);
  await tapInUnheard(page);
  await page.route("**/balance*", (route) => route.abort());
  await page.reload();
  await status(page, /A fare is unsettled|Too late for a ride/);
});

test("a gate that is offline stops asking for a tap once the fare has expired", NEEDS_CHROMIUM, async (context) => {
  const { page } = await gatePage(context);
  let isOffline = false;
  await page.route("**/balance*", (route) => (isOffline ? route.abort() : route.continue()));
  page.on("requestfailed", (request) => (isOffline ||= request.url().includes("/v1/operations")));
  await tapInUnheard(page);
  await page.context().setOffline(true);
  await status(page, /^Too late for a ride/);
});

test("a fare that had no ride is shown after a reload, until it is refunded", NEEDS_CHROMIUM, async (context) => {
  const { page, tap, debited } = await gatePage(context);
  await page.route("**/v1/operations**", (route) => route.abort());
  await page.route("**/v1/transfers?*", (route) => route.fetch().then(() => route.abort()));
  assert.match(await tap(), /^Closed: unknown/);
  await status(page, /^Too late for a ride/);
  await page.reload();
  await status(page, /^Too late for a ride/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await status(page, /^Refunded/);
  assert.equal(await debited(), 0);
  await page.reload();
  await page.getByRole("row", { name: /^The card proven/ }).waitFor();
  assert.match(await page.getByRole("status").innerText(), /^Ready/);
});

test(
  "a gate with no token asks for one, and a new token is not blamed for the last",
  NEEDS_CHROMIUM,
  async (context) => {
    const { network, page, ride } = await gatePage(context);
    const token = await network.token("desk", "pay,balance:all,operate");
    const { url } = await network.gateway("--console", CONSOLE);
    await page.goto(`${url}/#gate`);
    await page.getByRole("heading", { name: "This gateway needs a token" }).waitFor();
    assert.equal(await page.getByRole("button", { name: "Tap" }).count(), 0);

    await page.getByRole("link", { name: "Network" }).click();
    await page.getByText("--scope operate").waitFor();
    await page.route("**/v1/overview", () => {});
    await page.getByLabel("Token").fill(token);
    await page.getByRole("button", { name: "Use this token" }).click();
    await page.getByText("Asking every validator").waitFor();
    await page.getByRole("link", { name: "Gate" }).click();
    await ride();
  },
);

test("word that the gateway does not answer goes once it does", NEEDS_CHROMIUM, async (context) => {
  const { page } = await gatePage(context);
  const throughAnOutage = async (act: () => Promise<unknown>, message: string) => {
    await page.route("**/v1/**", (route) => route.abort());
    await act();
    await page.getByText(message).filter({ visible: true }).waitFor();
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.getByText(message).filter({ visible: true }).waitFor({ state: "detached" });
  };
  await page.goto(page.url().replace(/\?.*/, "#network"));
  const audit = page.getByRole("button", { name: "Audit now" });
  await audit.waitFor();
  await throughAnOutage(() => audit.click(), "No audit was started: the gateway does not answer");

  await page.getByRole("link", { name: "Look up" }).click();
  await page.getByLabel("Account or transfer").fill("w0");
  await throughAnOutage(() => page.getByRole("button", { name: "Look up" }).click(), "The gateway does not answer");
  await page.getByText("Verified in this browser").waitFor();

  await page.getByRole("link", { name: "Gate" }).click();
  await throughAnOutage(() => page.reload(), "The gate cannot start: the gateway does not answer");
  await status(page, /^Ready/);
});
