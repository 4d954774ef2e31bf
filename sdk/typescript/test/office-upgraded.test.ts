// M10, in a network that began before rules 6.

import assert from "node:assert/strict";
import { test } from "node:test";
import * as sdk from "../src/index.js";
import { PATIENT } from "./processes.js";
import { inAnHour, merchant, rider, transit } from "./transit.js";

test("only one's own gateway is believed that nothing was refunded or paid out before the switch", async (context) => {
  const { network, url, access, client, submit, issue } = await transit(context, 5);
  const own = new sdk.Client(client.genesis, { ...access, readToken: client.readToken, trustedGateway: url });
  const needsTrust = async (job: (office: sdk.Office) => Promise<unknown>) => {
    await assert.rejects(job(new sdk.Office(client, PATIENT)), { reason: "gap" });
    await job(new sdk.Office(own, PATIENT));
  };
  const [from, lines] = [merchant(0), [{ to: rider(1).address, amount: 3n }]];
  const [till, paid] = [await issue(from), await submit(rider(0), { kind: "debit", to: from.address, amount: 250n })];
  assert.ok(paid.outcome === "paid");
  await needsTrust((office) => office.preparePayout(lines, { from, until: inAnHour() }));

  await network.run("admin upgrade --timeout 100");
  await needsTrust((office) => office.preparePayout(lines, { from, until: inAnHour(), name: "second" }));
  const claim = { fare: sdk.settlementOf(paid.receipt).id, amount: 250n, idempotencyKey: "a" };
  await needsTrust((office) => office.refund(till, claim));
  const later = { from, until: inAnHour(), name: "third", notBefore: new Date(Date.now() + 7_200_000) };
  await new sdk.Office(client, PATIENT).preparePayout(lines, later);
});
