// The package as a stranger gets it: packed where nothing has been built, and installed outside the checkout.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { cpSync, mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { DEADLINE_MS, Network } from "./processes.js";
import { ROOT } from "./repository.js";

const SOURCES = ["Makefile", ".npmrc", "package.json", "package-lock.json", "web/package.json", "sdk/typescript"];
const PROGRAM = `
  import { Client, genesisFromJson, Wallet } from "@ridgeline/sdk";
  import { Gate } from "@ridgeline/sdk/gate";

  const genesis = genesisFromJson(process.argv[2]);
  const client = new Client(genesis, { gateways: [process.argv[3]] });
  const fare = { to: Wallet.demo(genesis, "merchant", 0).address, amount: 250n };
  const signed = await client.sign(Wallet.demo(genesis, "wallet", 0), fare);
  const { outcome, receipt } = await client.pay(signed, { patienceMs: ${DEADLINE_MS} });
  console.log([outcome, receipt.settlement.balance, Gate.name].join(" "));
`;

async function run(cwd: string, program: string, ...args: string[]): Promise<string> {
  return (await promisify(execFile)(program, args, { cwd })).stdout.trim();
}

test("npm pack in a fresh clone gives a package that pays and verifies a fare", async (t) => {
  const [outside, network] = [mkdtempSync(join(tmpdir(), "ridgeline-pack.")), new Network()];
  t.after(() => network.close().finally(() => rmSync(outside, { recursive: true })));
  const [clone, app] = [join(outside, "clone"), join(outside, "app")];
  const filter = (path: string) => !["dist", "node_modules"].includes(basename(path));
  for (const source of SOURCES) cpSync(join(ROOT, source), join(clone, source), { recursive: true, filter });

  const packed = await run(clone, "npm", "pack", "--workspace", "sdk/typescript", "--silent", "--prefer-offline");
  mkdirSync(app);
  writeFileSync(join(app, "package.json"), "{}");
  writeFileSync(join(app, "fare.mjs"), PROGRAM);
  // The locked versions of what it declares, since a registry's newest change from day to day.
  const { dependencies } = JSON.parse(readFileSync(join(clone, "sdk/typescript/package.json"), "utf8"));
  const locked = Object.keys(dependencies).map((name) => join(clone, "node_modules", name));
  const install = ["install", "--offline", "--install-links", "--no-audit", "--ignore-scripts"];
  await run(app, "npm", ...install, ...locked, join(clone, packed));

  await network.init("--shards 1");
  await network.up();
  const { url } = await network.gateway("--anonymous pay");
  assert.equal(await run(app, process.execPath, "fare.mjs", network.genesisJson, url), "paid 9750 Gate");
});

test("every dependency that has an install script is denied it", () => {
  const read = (file: string) => JSON.parse(readFileSync(join(ROOT, file), "utf8"));
  const { packages } = read("package-lock.json");
  const scripted = Object.keys(packages).filter((path) => packages[path].hasInstallScript);
  const denials = scripted.map((path) => [path.replace(/.*node_modules\//, ""), false]);
  assert.deepEqual(read("package.json").allowScripts, Object.fromEntries(denials));
});
