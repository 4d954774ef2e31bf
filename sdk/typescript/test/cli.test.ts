// What the SDK and the command line hand to each other.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import * as sdk from "../src/index.js";
import { PATIENT } from "./processes.js";
import { inAnHour, merchant, rider, transit } from "./transit.js";

const { network, client, submit, issue } = await transit({ after });
const [to, other] = [merchant(0).address, merchant(1).address];

test("the command line verifies the SDK's files of operations, and both write the same", async () => {
  const [card, file] = [await issue(rider(4)), join(network.folder, "receipt.json")];
  const legs = [
    { to, amount: 7n, reference: '"é": 1' },
    { to: other, amount: 0n },
    { to: other, amount: 8n },
  ];
  for (const [by, intent] of [
    [card, { kind: "debit", legs }],
    [card, { kind: "hold", key: to, payees: [to, other], amount: 9n, until: inAnHour() }],
    [card, { kind: "card", key: to, limit: 1n }],
    [rider(4), { kind: "close", authorization: card.authorization }],
  ] as Parameters<typeof submit>[]) {
    const ended = await submit(by, intent);
    assert.ok("receipt" in ended);
    const text = client.save(ended.receipt);
    writeFileSync(file, text);
    // It exits with 3 for a true receipt that says `denied`.
    const verified = await network.run<{ id: string }>("verify receipt.json").catch(({ stdout }) => JSON.parse(stdout));
    assert.equal(verified.id, sdk.settlementOf(ended.receipt).id);
    await client.verifyAny(text, PATIENT);
    await assert.rejects(client.verifyAny(text.replace(/"(amount|limit|height)": /, "$&1"), PATIENT), /altered/);
  }
  for (const line of [
    "debit --account w40 --signer w40 --to m0=5 --to m1=6",
    `card issue --owner w40 --key ${to} --limit 9`,
  ]) {
    await network.run(`${line} --receipt ${line.slice(0, 4)}.json --timeout 100`);
    const text = readFileSync(join(network.folder, `${line.slice(0, 4)}.json`), "utf8");
    assert.equal(client.save(await client.verifyAny(text, PATIENT)), text);
  }
});
