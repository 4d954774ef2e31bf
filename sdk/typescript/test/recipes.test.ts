// The README's recipes, compiled and run as one program before a real network.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { DEADLINE_MS } from "./processes.js";
import { ROOT } from "./repository.js";
import { transit } from "./transit.js";

test("the recipes compile, and print what they say", async (context) => {
  const { network, url, pinned, bearer } = await transit(context);
  const [, recipes = ""] =
    /\n## Recipes\n(.*?)\n## /s.exec(readFileSync(join(ROOT, "sdk/typescript/README.md"), "utf8")) ?? [];
  const code = [...recipes.matchAll(/```ts\n(.*?)```/gs)].map(([, block]) => block).join("\n");
  const shown = [...code.matchAll(/\/\/ prints: (.*)/g)].map(([, line]) => line);
  assert.ok(shown.length >= 10);

  writeFileSync(join(network.folder, "recipes.mts"), code);
  symlinkSync(join(ROOT, "node_modules"), join(network.folder, "node_modules"));
  const env = { ...process.env, GENESIS_HASH: pinned, GATEWAY: url, RIDGELINE_TOKEN: bearer, FORCE_COLOR: "0" };
  const run = (program: string, line: string) =>
    promisify(execFile)(program, line.split(" "), { cwd: network.folder, env, timeout: DEADLINE_MS }).catch((error) =>
      assert.fail(error.stdout + error.message),
    );
  await run(join(ROOT, "node_modules/.bin/tsc"), "--strict --target es2023 --module nodenext --types node recipes.mts");
  assert.deepEqual((await run(process.execPath, "recipes.mjs")).stdout.trim().split("\n"), shown);
});
