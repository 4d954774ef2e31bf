// Follows a page of the manual in one shell, outside the repository, with the SDKs installed from their packages.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { text } from "node:stream/consumers";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { BINARY, DEADLINE_MS, privateLoopback } from "./processes.js";
import { ROOT } from "./repository.js";

const SHOWN = "--- the tutorial shows the output here ---";

/** The lines that are shown come in this order, among others. An ellipsis stands for anything. */
function patternOf(shown: string): RegExp {
  const literal = shown.trim().replace(/[.*+?^${}()|[\]\\]/g, "\\$&");
  const lines = literal.split("\n").map((line) => line.trim().replace(/ *… */g, ".*").replace(/ +/g, " +"));
  return new RegExp(lines.join("[^]*"));
}

test("the tutorial's code runs, and prints what it shows", (t) => follow("docs/tutorial.md", t));

test("a day's scheme runs, and prints what its page shows", async (t) => {
  // The cap and the trial balance begin anew at the feed's midnight.
  const dayIn = (ms: number) => new Date(Date.now() + ms).toLocaleDateString("en", { timeZone: "Europe/Lisbon" });
  while (dayIn(0) !== dayIn(2 * DEADLINE_MS)) await sleep(1_000);
  await follow("docs/scheme.md", t);
});

async function follow(path: string, t: TestContext): Promise<void> {
  const folder = mkdtempSync(join(tmpdir(), "tollway-"));
  t.after(() => rmSync(folder, { recursive: true, maxRetries: 5 }));
  const page = readFileSync(join(ROOT, path), "utf8").replaceAll("127.0.0.1", privateLoopback());
  const script = ["set -e", "trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT"];
  const shown: RegExp[] = [];
  for (const [, file, language, code = ""] of page.matchAll(/(?:Save this as `(\S+)`:\n\n)?```(\w+)\n(.*?)```/gs)) {
    if (file) writeFileSync(join(folder, file), code);
    else if (language === "sh") script.push(code);
    else {
      assert.equal(language, "text");
      script.push(`echo '${SHOWN}'`);
      shown.push(patternOf(code));
    }
  }
  assert.ok(shown.length >= 6);

  // `npm test --workspace` hands its own project down to every npm that it starts.
  const inherited = Object.entries(process.env).filter(([name]) => !/^npm_config_(workspace|local_prefix)/.test(name));
  const env = {
    ...Object.fromEntries(inherited),
    REPO: ROOT,
    WHEELS: join(ROOT, "target/python/wheels"),
    PATH: `${dirname(BINARY)}:${process.env.PATH}`,
  };
  const shell = spawn("bash", ["-c", script.join("\n")], { cwd: folder, env, timeout: 5 * DEADLINE_MS });
  const [output, errors, [code]] = await Promise.all([text(shell.stdout), text(shell.stderr), once(shell, "exit")]);

  assert.equal(code, 0, output + errors);
  const steps = output.split(SHOWN);
  for (const [step, pattern] of shown.entries()) assert.match(steps[step] ?? "", pattern);
}
