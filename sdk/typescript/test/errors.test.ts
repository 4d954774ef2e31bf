// The codes of docs/errors.md.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { ERROR_CODES } from "../src/index.js";
import { CASES, ROOT } from "./repository.js";
import { FARE, problem, stage } from "./stage.js";

test("the SDK's codes are the catalogue's", () => {
  const listed = readFileSync(join(ROOT, "docs/errors.md"), "utf8").match(/(?<=^\| `)[a-z-]+/gm);
  assert.deepEqual(listed, ERROR_CODES);
});

test("a payment has the gateway's code, unless that claims an end which nothing proves", async () => {
  const answers: [unknown, string][] = [
    [problem(401, "unauthorized"), "unauthorized"],
    [problem(403, "forbidden", { code: "forbidden" }), "forbidden"],
    [problem(504, "unknown", { reason: "too-early" }), "wrong-clock"],
    [problem(504, "unknown", { reason: "other", code: "suspended" }), "suspended"],
    [problem(402, "declined", { code: "declined" }), "other"],
    [problem(404, "not-found", { code: "never-executed" }), "other"],
  ];
  for (const [answer, code] of answers) {
    const payment = await stage(() => answer).client.pay(FARE, { patienceMs: 0 });
    assert.equal("code" in payment && payment.code, code);
  }
});

test("each answer of the table of cases leaves a payment unknown, with that code", async () => {
  for (const { name, status, body, code, refusal } of CASES.answers) {
    const answer = new Response(typeof body === "string" ? body : JSON.stringify(body), { status });
    const payment = await stage(() => answer).client.pay(FARE, { patienceMs: 0 });
    assert.ok(payment.outcome === "unknown", name);
    assert.deepEqual([name, payment.code, payment.isRefused === true], [name, code, refusal]);
  }
});
