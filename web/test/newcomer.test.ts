// `ridgeline demo` in an empty folder, as a newcomer starts it: what it prints, the look-up page, and the fault buttons.

import assert from "node:assert/strict";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { request } from "node:http";
import { after, before, describe, test } from "node:test";
import { Client, idOf, Wallet } from "@ridgeline/sdk";
import type { Page } from "playwright-core";
import { Network, PATIENT, type Process } from "../../sdk/typescript/test/processes.js";
import { CONSOLE, NEEDS_CHROMIUM, Window } from "./browser.js";

type Named = { name: string; address: string };
type Ready = Record<"url" | "console" | "dir" | "genesis" | "token", string> & { accounts: [Named, Named, Named] };

describe("the demo from nothing", NEEDS_CHROMIUM, () => {
  let [network, demo, window, page, ready, id] = [] as unknown as [Network, Process, Window, Page, Ready, string];
  before(async () => {
    network = new Network();
    demo = network.start("demo --port 0 --rate 50 --console", CONSOLE);
    ready = await demo.event("ready");
    window = await Window.open();
    page = window.page;
  });
  after(() => Promise.all([window?.close(), network?.close()]));

  const panel = (name: string) => page.getByRole("region", { name, exact: true });
  const lookUp = async (text: string) => {
    await page.getByLabel("Account or transfer").fill(text);
    await page.getByRole("button", { name: "Look up" }).click();
  };
  const useToken = async (where: string, token: string) => {
    await panel(where).getByLabel("Token").fill(token);
    await panel(where).getByRole("button", { name: "Use this token" }).click();
  };

  test("its token and accounts pay, and the fare is found by account and by id", async () => {
    const client = await Client.connect(ready.genesis, { gateways: ready.url, bearer: ready.token }, PATIENT);
    const fare = { to: ready.accounts[1].address, amount: 250n, reference: "<b>Tromsø</b>" };
    const signed = await client.sign(Wallet.demo(client.genesis, "wallet", 5), fare);
    assert.equal((await client.pay(signed, PATIENT)).outcome, "paid");
    id = idOf(signed);
    assert.ok(await client.lookUp(id, PATIENT));

    await page.goto(`${ready.console}#look-up`);
    await lookUp(ready.accounts[0].name);
    await panel("Account").getByText("9,750").first().waitFor();
    await useToken("History", ready.token);
    await page.getByRole("row", { name: "<b>Tromsø</b> −250 9,750" }).waitFor();
    await window.photograph("look-up-account");
    await panel("History").getByTitle(id).click();
    await panel("Transfer").getByText("paid", { exact: true }).waitFor();
    await window.photograph("look-up-transfer");
    await page.setViewportSize({ width: 390, height: 844 });
    await window.photograph("look-up-phone");
    assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
    await page.setViewportSize({ width: 1440, height: 900 });

    await panel("Transfer").getByTitle(ready.accounts[0].address).click();
    await panel("History").getByTitle(id).waitFor();
    await page.getByRole("button", { name: "Forget the token" }).click();
    await panel("History").getByLabel("Token").waitFor();
    assert.equal(await page.getByTitle(id).count(), 0);
    await window.photograph("look-up-without-token");
  });

  test("a typo and an unknown id are explained", async () => {
    for (const [text, said] of [
      ["alice", "Expected an address"],
      [ready.accounts[0].address.slice(0, -1), "one with a typo"],
      ["0".repeat(64), "nothing with this id"],
    ] as const) {
      await lookUp(text);
      await page.getByText(said).waitFor();
    }
  });

  test("another gateway has no buttons, and shows a token only what its scopes allow", async (context) => {
    const { address } = ready.accounts[2];
    const token = await network.token(`shop --dir ${ready.dir}`, `operate,balance:${address},history:${address}`);
    const line = `gateway --listen 127.0.0.1:0 --dir ${ready.dir} --archive ${ready.dir}/archive.sqlite --console`;
    const gateway = network.start(line, CONSOLE);
    // Left running, it would save a checkpoint, and so make the demo's folder again.
    context.after(() => gateway.stop());
    const { url } = await gateway.event<{ url: string }>("listening");
    await page.goto(`${url}/#look-up`);
    await lookUp(address);
    for (const where of ["Account", "History"]) await panel(where).getByText("This gateway needs a token").waitFor();
    assert.equal(await page.getByRole("button", { name: "Use this token" }).count(), 1);
    await useToken("Account", token);
    await panel("Account").getByText("Verified in this browser").waitFor();
    await panel("History").getByText("on the archive's word").waitFor();
    for (const [text, where] of [
      ["w5", "Account"],
      ["w5", "History"],
      [id, "Transfer"],
    ] as const) {
      await lookUp(text);
      await panel(where).getByText("That token does not allow this").waitFor();
    }

    await page.getByRole("link", { name: "Network" }).click();
    await panel("Shards").getByRole("row", { name: "leader" }).waitFor();
    assert.equal(await page.getByRole("button", { name: "Kill" }).count(), 0);
    assert.equal((await fetch(`${url}/v1/demo/faults`)).status, 404);
  });

  test("another web site cannot press a button", async () => {
    const statusOf = async (headers: Record<string, string>) => {
      const body = JSON.stringify({ validator: "0".repeat(64), button: "kill" });
      const sent = request(`${ready.url}/v1/demo/faults`, { method: "POST", headers, agent: false }).end(body);
      return (await once(sent, "response"))[0].resume().statusCode;
    };
    assert.equal(await statusOf({ "content-type": "text/plain" }), 415);
    assert.equal(await statusOf({ "content-type": "application/json", host: "site.example" }), 403);
    assert.equal(await statusOf({ "content-type": "application/json" }), 409);
  });

  test("a click pauses or kills the leader, another leads, the plot marks it, and a click brings it back", async () => {
    await page.goto(ready.console);
    for (const [shard, harm, mend] of [
      ["0", "Pause", "Resume"],
      ["1", "Kill", "Restart"],
    ] as const) {
      await page.locator(`[data-shard="${shard}"]`).click();
      await page.getByRole("heading", { name: `Shard ${shard}`, exact: true }).waitFor();
      const row = (name: string) => panel("Shards").getByRole("row", { name: new RegExp(`^${name}`) });
      const seat = await row(". leader").getByRole("cell").first().innerText();
      await row(seat).getByRole("button", { name: harm }).click();
      await row(`${seat} down`).waitFor();
      await row(`[^${seat}] leader`).waitFor();
      const marks = panel("Wait at this gateway").locator(".mark");
      await marks.filter({ hasText: `was ${harm}` }).waitFor({ state: "attached" });
      await window.photograph(`button-${harm.toLowerCase()}`);
      await row(`${seat} down`).getByRole("button", { name: mend }).click();
      await row(`${seat} (following|leader)`).waitFor();
    }
    for (const event of ["paused", "resumed", "killed", "started"]) await demo.event(event);
  });

  test("a decision names the dead validator by shard, seat and host", async () => {
    const row = panel("Shards").getByRole("row", { name: /^5 / });
    const endpoint = await row.getByRole("cell").nth(2).innerText();
    await row.getByRole("button", { name: "Kill" }).click();
    await row.filter({ hasNotText: endpoint }).waitFor();
    await panel("Decisions").getByText(`shard 1 seat 5 at ${endpoint} is absent`).click();
    assert.doesNotMatch(await panel("Decisions").innerText(), /[0-9a-f]{8}/);
    await window.photograph("decision");
  });

  test("q leaves no folder behind", async () => {
    demo.type("q");
    assert.deepEqual(await once(demo.child, "exit"), [0, null]);
    assert.ok(!existsSync(ready.dir));
  });
});
