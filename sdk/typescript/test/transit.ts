// A real network of two shards with an archive, for the tests of cards and of back offices.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import * as sdk from "../src/index.js";
import { Network, PATIENT } from "./processes.js";
import { GENESIS } from "./stage.js";

export const rider = (number: number) => sdk.Wallet.demo(GENESIS, "wallet", number);
export const merchant = (number: number) => sdk.Wallet.demo(GENESIS, "merchant", number);
export const newKey = () => new sdk.Wallet(sdk.Wallet.newSeed());
export const inAnHour = () => new Date(Date.now() + 3_600_000);

export async function transit(scope: { after(end: () => unknown): void }, rules?: number) {
  const network = new Network();
  scope.after(() => network.close());
  await network.init("--shards 2 --archive");
  if (rules) {
    const genesis = network.genesisJson.replace(/"version": ?\d+/, `"version": ${rules}`);
    writeFileSync(join(network.folder, "network/genesis.json"), genesis);
  }
  const bearer = await network.token("office", "pay,balance:all,history:all");
  const pids = await network.up();
  network.start("archive");
  const { url, genesis: pinned } = await network.gateway("--riders --archive network/archive.sqlite");
  const access = { gateways: url, bearer };
  const client = await sdk.Client.connect(pinned, access, PATIENT);

  const submit = async (by: sdk.Wallet | sdk.Authority | sdk.ForAccount, intent: sdk.Intent) =>
    client.submit(await client.signOperation(by, { lifetimeMs: 110_000, ...intent }), PATIENT);
  const grant = async (by: sdk.Wallet | sdk.Authority, intent: (key: string) => sdk.Intent, key = newKey()) => {
    const made = await submit(by, intent(key.address));
    assert.ok(made.outcome === "done", made.outcome);
    return sdk.authorityOf(made.receipt, key);
  };
  const issue = (owner: sdk.Wallet, limit = 2_000n, chip = newKey()) =>
    grant(owner, (key) => ({ kind: "card", key, limit }), chip);
  const balance = async ({ address }: { address: string }) => (await client.balance(address, PATIENT)).balance;
  return { network, pids, url, pinned, bearer, access, client, submit, grant, issue, balance };
}
