// What a program kept with an earlier release's SDK. crates/cli/tests/stored/fares.mjs wrote it.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { Client, Committees, decode, genesisFromJson, ReadToken, Receipt, verifyReceipt } from "../src/index.js";
import { Checkpoint } from "../src/trust.js";
import { ROOT } from "./repository.js";

const stored = (name: string) =>
  execFileSync("tar", ["-xOf", join(ROOT, "crates/cli/tests/stored/format-4.tar.xz"), name]);
const genesis = genesisFromJson(stored("network/genesis.json").toString());
const checkpoint = new Uint8Array(stored("sdk/checkpoint"));

test("stored receipts verify, from before and after a change of keys", () => {
  const committees = new Committees(genesis.directory.committees);
  for (const introduction of decode(Checkpoint, checkpoint).introductions) committees.admit(introduction);
  const epochs = new Set<bigint>();

  for (const line of stored("sdk/receipts").toString().trim().split("\n")) {
    const [amount = "", bytes = ""] = line.split(" ");
    const receipt = decode(Receipt, new Uint8Array(Buffer.from(bytes, "base64")));
    verifyReceipt(receipt, genesis.network, committees);
    assert.deepEqual([receipt.settlement.outcome.kind, receipt.transfer.amount], ["paid", BigInt(amount)]);
    epochs.add(receipt.anchor.certified.header.epoch);
  }

  assert.deepEqual([...epochs].sort(), [0n, 1n]);
});

test("a client takes over all of a stored checkpoint and read token", () => {
  const token = stored("sdk/read-token").toString();

  const client = new Client(genesis, {
    gateways: ["http://127.0.0.1:1"],
    checkpoint,
    readToken: ReadToken.parse(token),
  });

  assert.deepEqual(decode(Checkpoint, client.checkpoint()), decode(Checkpoint, checkpoint));
  assert.equal(client.readToken.toString(), token);
});
