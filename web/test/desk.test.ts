// The support desk, before a real network with an archive.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before, describe, test } from "node:test";

import type { Page } from "playwright-core";
import { idOf, type Wallet } from "../../sdk/typescript/src/index.js";
import { PATIENT } from "../../sdk/typescript/test/processes.js";
import { merchant, newKey, rider, transit } from "../../sdk/typescript/test/transit.js";
import { CONSOLE, NEEDS_CHROMIUM, Window } from "./browser.js";

const MARKUP = '=<img src=x onerror="alert(1)">&q=#?';
const [DESK, PHONE] = [
  { width: 1440, height: 900 },
  { width: 360, height: 800 },
];

describe("the support desk", NEEDS_CHROMIUM, () => {
  const ends: (() => unknown)[] = [];
  let [scheme, window, page, url, fare] = [] as unknown as [
    Awaited<ReturnType<typeof transit>>,
    Window,
    Page,
    string,
    string,
  ];
  const [ada, metro] = [rider(7), merchant(0)];
  before(async () => {
    scheme = await transit({ after: (end) => ends.push(end) });
    ({ url } = await scheme.network.gateway("--archive network/archive.index --console", CONSOLE));
    for (let amount = 1n; amount <= 44n; amount++) await pay(ada, amount, `ride-${amount}`);
    fare = await pay(ada, 250n, MARKUP);
    await scheme.client.archive.history(metro.address, PATIENT);
    window = await Window.open();
    ends.push(() => window.close());
    page = window.page;
    await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
    await page.addInitScript(`sessionStorage.setItem("bearer", "${scheme.bearer}")`);
    await page.goto(`${url}/#look-up`);
  });
  afterEach(() => Promise.all([page.unrouteAll({ behavior: "ignoreErrors" }), page.setViewportSize(DESK)]));
  after(() => Promise.all(ends.map((end) => end())));

  async function pay(from: Wallet, amount: bigint, reference: string): Promise<string> {
    const signed = await scheme.client.sign(from, { to: metro.address, amount, reference });
    assert.equal((await scheme.client.pay(signed, PATIENT)).outcome, "paid");
    return idOf(signed);
  }
  const panel = (name: string) => page.getByRole("region", { name, exact: true });
  const lookUp = async (text: string, reference = "") => {
    await page.getByLabel("Account or transfer").fill(text);
    await page.getByLabel("Reference", { exact: true }).fill(reference);
    await page.getByRole("button", { name: "Look up" }).click();
  };
  const saved = async (button: string) => {
    const [file] = await Promise.all([
      page.waitForEvent("download"),
      page.getByRole("button", { name: button }).click(),
    ]);
    return readFileSync(await file.path(), "utf8");
  };
  /** At both widths, nothing reaches beyond its panel or the screen. */
  const photograph = async (name: string) => {
    for (const [size, suffix] of [[PHONE, "-phone"] as const, [DESK, ""] as const]) {
      await page.setViewportSize(size);
      await window.photograph(`desk-${name}${suffix}`);
      const spilt = () =>
        [...document.querySelectorAll("html, .panel")].filter((it) => it.scrollWidth > it.clientWidth);
      assert.deepEqual(await page.evaluate(spilt), []);
    }
  };

  test("a fare is found by its reference, which stays text, and the search survives Back and a reload", async () => {
    await lookUp(metro.address, MARKUP);
    const row = panel("Received").getByRole("row", { name: `${MARKUP} 250 paid` });
    await panel("Sent").getByText("no payment with exactly that reference").waitFor();
    await row.getByRole("button", { name: "Copy" }).click();
    await row.getByText("Copied").waitFor();
    assert.equal(await page.evaluate(() => navigator.clipboard.readText()), fare);
    await photograph("reference");

    await row.getByTitle(fare).click();
    await panel("Transfer").getByText(MARKUP).waitFor();
    await page.goBack();
    await row.waitFor();
    await page.reload();
    await row.waitFor();
    assert.equal(await page.getByLabel("Reference", { exact: true }).inputValue(), MARKUP);
    assert.equal(await page.locator("main img").count(), 0);
  });

  test("a reference is found with a space that was pasted after it, and with one that is its own", async () => {
    const [plain, spaced] = [await pay(rider(20), 1n, "seat 4"), await pay(rider(20), 2n, "seat 5 ")];
    for (const [typed, id] of [
      ["seat 4 ", plain],
      ["seat 5 ", spaced],
    ] as const) {
      await lookUp(rider(20).address, typed);
      await panel("Sent").getByTitle(id).waitFor();
    }
  });

  test("a history calls a refund so, and no payment whose reference only looks like an id", async () => {
    const paid = await scheme.client.pay(
      await scheme.client.sign(rider(21), { to: metro.address, amount: 100n }),
      PATIENT,
    );
    assert.ok(paid.outcome === "paid");
    const back = await scheme.submit(metro, {
      kind: "refund",
      fare: paid.receipt,
      amount: 100n,
      idempotencyKey: "late",
    });
    assert.equal(back.outcome, "paid");
    await pay(rider(21), 7n, "ab".repeat(32));
    await lookUp(rider(21).address);
    await panel("History")
      .getByRole("row", { name: /refund of .* \+100/ })
      .waitFor();
    assert.doesNotMatch(await panel("History").getByRole("row", { name: /−7/ }).innerText(), /refund/);
  });

  test("a history's pages have each movement once, and Back turns them back", async () => {
    await lookUp(ada.address);
    const amounts = async (first: number) => {
      await panel("History")
        .getByRole("cell", { name: `−${first}`, exact: true })
        .waitFor();
      return (await panel("History").locator("td b").allInnerTexts()).map((it) => Number(it.slice(1)));
    };
    const seen = await amounts(250);
    for (const first of [25, 5]) {
      await panel("History").getByRole("link", { name: "Older" }).click();
      seen.push(...(await amounts(first)));
    }
    assert.deepEqual(seen, [250, ...Array.from({ length: 44 }, (_, at) => 44 - at)]);
    assert.equal(await page.getByRole("link", { name: "Older" }).count(), 0);
    await page.goBack();
    assert.equal((await amounts(25)).length, 20);

    await page.getByLabel("Up to").fill("2001-01-01");
    await page.getByRole("button", { name: "Go" }).click();
    await panel("History").getByText("no earlier debit or credit").waitFor();
    await page.getByRole("link", { name: "Newest" }).click();
    await amounts(250);
  });

  test("a statement is the gateway's own CSV, and one that breaks off is not saved", async () => {
    await lookUp(ada.address);
    await page
      .getByLabel("From", { exact: true })
      .fill(new Date(Number(scheme.client.genesis.time / 1000n)).toISOString().slice(0, 10));
    await page.getByLabel("To", { exact: true }).fill(new Date().toISOString().slice(0, 10));
    await page.getByLabel("Time zone").fill("UTC");
    const lines = (await saved("Download CSV")).split("\n");
    assert.equal(lines.length, 49);
    assert.match(lines[0] ?? "", /^time,kind,debit/);
    assert.ok(lines[46]?.includes(`,"'=<img src=x onerror=""alert(1)"">&q=#?",${fare},`), lines[46]);
    assert.match(lines[47] ?? "", /,1240,0,8760,/);
    await panel("Statement").getByText("with 45 movements").waitFor();

    let downloads = 0;
    page.on("download", () => downloads++);
    await page.route("**/statements/**", async (route) =>
      route.fulfill({ response: await route.fetch(), body: `${lines.slice(0, 40).join("\n")}\n` }),
    );
    await page.getByRole("button", { name: "Download CSV" }).click();
    await panel("Statement").getByText("broke off").waitFor();
    assert.equal(downloads, 0);
  });

  test("a saved receipt is one that the command verifies, and an altered one proves nothing", async () => {
    await lookUp(fare);
    const text = await saved("Save the receipt");
    writeFileSync(join(scheme.network.folder, "saved.json"), text);
    assert.equal((await scheme.network.run<{ id: string }>("verify saved.json")).id, fare);
    await photograph("transfer");

    const check = (text: string, encoding?: BufferEncoding) =>
      page
        .getByLabel("saved receipt")
        .first()
        .setInputFiles({ name: "<i>.json", mimeType: "", buffer: Buffer.from(text, encoding) });
    await check(`\ufeff${text.replaceAll("\n", "\r\n")}`, "utf16le");
    await panel("Saved receipt").getByTitle(fare).waitFor();
    await photograph("receipt");
    for (const [bad, why] of [
      [text.replace(/"amount": ?250/, '"amount": 2500'), "proves nothing: the receipt's summary has been altered"],
      ["<html>", "proves nothing: this is not a receipt file"],
      [text.padEnd(5 << 20), "too large"],
    ] as const) {
      await check(bad);
      await panel("Saved receipt").getByText(why).waitFor();
      assert.equal(await page.getByText("verified in this browser").count(), 0);
    }
  });

  test("it shows each card and hold, a freeze, and why a debit was denied", async () => {
    const [{ grant, submit }, owner, issuer] = [scheme, rider(8), newKey()];
    const until = new Date(Date.now() + 3_600_000);
    const card = await grant(owner, (key) => ({ kind: "card", key, limit: 2_000n, periodS: 7 * 86_400 * 520 }));
    await grant(owner, (key) => ({
      kind: "mandate",
      key,
      payees: [metro.address],
      limit: 2n ** 64n - 1n,
      periodS: 86_400,
    }));
    await submit(card, { kind: "debit", to: metro.address, amount: 250n });
    await grant(card, (key) => ({ kind: "hold", key, payees: [metro.address], amount: 900n, until }));
    const denied = await submit(card, { kind: "debit", to: metro.address, amount: 1_000n });
    await submit(owner, { kind: "set-controller", key: issuer.address });
    await submit({ account: owner.address, signer: issuer }, { kind: "freeze" });
    await scheme.network.untilAllAreCurrent("0");
    await scheme.network.untilAllAreCurrent("1");

    await lookUp(owner.address);
    await panel("Account").getByText("Yes. It receives").waitFor();
    await panel("Account").getByTitle(issuer.address).waitFor();
    const rows = await page.getByRole("table", { name: "Cards and holds" }).locator("tbody tr").allInnerTexts();
    assert.deepEqual(
      rows.map((row) => row.split("\t").toSpliced(1, 1).join(" | ")),
      [
        "card | 2,000 per 3,640 days | 1,150 | 850 | never",
        "mandate | 18,446,744,073,709,551,615 per day | 0 | 18,446,744,073,709,551,615 | never",
        `hold | 900 | 0 | 900 | ${until.toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "long" })}`,
      ],
    );
    await panel("History").getByText("−250").waitFor();
    await photograph("account");

    assert.ok(denied.outcome === "denied");
    await lookUp(idOf(denied.receipt));
    await panel("Transfer").getByText("denied, as over-limit").waitFor();
    await panel("Transfer").getByTitle(card.authorization).click();
    await panel("Transfer").getByText("A card of 2,000").waitFor();
  });

  test("a slow archive holds up no balance, and its late answer is not shown for another account", async () => {
    let answer = () => {};
    await page.route(`**/${ada.address}/history?*`, async (route) => {
      await new Promise<void>((resolve) => (answer = resolve));
      await route.continue().catch(() => {});
    });
    await lookUp(ada.address);
    await panel("Account").getByText("8,760").first().waitFor();
    await panel("History").getByText("Asking…").waitFor();
    await lookUp(rider(9).address);
    await panel("Account").getByText("10,000").first().waitFor();
    answer();
    await panel("History").getByText("no debit or credit").waitFor();
  });

  test("an archive that is down or absent is named, and can be asked again", async () => {
    const json = { type: "urn:ridgeline:problem:archive-down", code: "archive-down" };
    await page.route("**/history?*", (route) => route.fulfill({ status: 503, json }));
    await lookUp(ada.address);
    await panel("History").getByText("The archive does not answer").waitFor();
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.getByRole("button", { name: "Ask again" }).click();
    await panel("History").getByText("−250").waitFor();

    await page.goto(`${(await scheme.network.gateway("--console", CONSOLE)).url}/#look-up?q=${ada.address}`);
    await panel("Account").getByText("8,760").first().waitFor();
    await panel("History").getByText("this gateway has none").waitFor();
  });
});
