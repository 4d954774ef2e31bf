// The files that the Rust crates are tested against, too.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { addressOf, bucketOf, isWeak, keyOf } from "../src/account.js";
import { Authorization, availableOf } from "../src/authorization.js";
import type { Codec } from "../src/borsh.js";
import { Directory, directoryHash } from "../src/directory.js";
import { ensure } from "../src/errors.js";
import { isLive, mayOpenFor } from "../src/gate/fare.js";
import { rootOf, verifyProof } from "../src/hash.js";
import { keyOfText } from "../src/idempotency.js";
import * as sdk from "../src/index.js";
import { parseExactly } from "../src/json.js";
import { balanceIn } from "../src/reading.js";
import { Settlement } from "../src/settlement.js";
import { verifySignature } from "../src/signature.js";
import { VECTORS, VERDICTS } from "./repository.js";
import { GENESIS } from "./stage.js";

const genesis = sdk.genesisFromBytes(hexToBytes(VERDICTS.genesis));

type Fields = "name" | "verdict" | "bytes" | "key" | "message" | "signature" | "text" | "reading" | "file";
type Case = Record<Fields, string> & {
  after?: string[];
  balance?: string | null;
  id?: string;
  now_ms?: number;
  shows?: unknown;
};

/** Also checks that the value has no other encoding than the one that it came in. */
function read<T>(codec: Codec<T>, hex: string): T {
  const value = sdk.decode(codec, hexToBytes(hex));
  assert.equal(bytesToHex(sdk.encode(codec, value)), hex);
  return value;
}

function committeesAfter(names: string[] = []): sdk.Committees {
  const committees = new sdk.Committees(genesis.directory.committees);
  for (const name of names) committees.admit(read(sdk.Introduction, VERDICTS.introductions[name]));
  return committees;
}

function verdictOf(verify: () => void): string {
  try {
    verify();
    return "ok";
  } catch (error) {
    if (error instanceof sdk.Invalid) return error.verdict;
    throw error;
  }
}

const shown = (balance: bigint, records: sdk.Authorization[] = []) => ({
  balance: String(balance),
  available: String(availableOf(balance, records)),
  authorizations: records.map(({ id, total }) => ({ id, total: String(total) })),
});

const JUDGES: Record<string, (it: Case) => void> = {
  signatures: (it) => verifySignature(it.key, it.message, it.signature),
  addresses: (it) => assert.equal(bytesToHex(keyOf(sdk.parseAddress(it.text))), it.key),
  transfers: (it) => sdk.verifyTransfer(read(sdk.SignedTransfer, it.bytes), genesis.network),
  receipts(it) {
    const committees = committeesAfter(it.after);
    sdk.verifyReceipt(read(sdk.Receipt, it.bytes), genesis.network, committees);
  },
  sealed_receipts(it) {
    const [committees, receipt] = [committeesAfter(), read(sdk.Receipt, it.bytes)];
    const opened = sdk.openReceipt(receipt, it.signature);
    sdk.verifyReceipt(opened, genesis.network, committees);
    assert.equal(opened.settlement.balance?.toString() ?? null, it.balance);
    // Its file shows no more than its bytes do.
    assert.deepEqual(sdk.parseReceipt(sdk.formatReceipt(opened, committees)).receipt, receipt);
    assert.equal(sdk.formatReceipt(opened, committees), sdk.formatReceipt(receipt, committees));
  },
  readings(it) {
    const [committees, reading] = [committeesAfter(it.after), read(sdk.Reading, it.bytes)];
    sdk.verifyReading(reading, committees);
    assert.equal(reading.account && String(balanceIn(reading.account)), it.balance);
  },
  attested_balances(it) {
    const [committees, reading] = [committeesAfter(it.after), read(sdk.Reading, it.reading)];
    const attested = read(sdk.AttestedBalance, it.bytes);
    sdk.verifyReading(reading, committees);
    sdk.verifyAttestedBalance(attested, reading, committees);
    assert.equal(String(attested.claim.balance), it.balance);
  },
  operations(it) {
    const signed = read(sdk.SignedOperation, it.bytes);
    sdk.verifyOperation(signed, genesis.network);
    assert.equal(sdk.idOf(signed), it.id);
  },
  operation_receipts(it) {
    const [committees, receipt, token] = [committeesAfter(), read(sdk.OperationReceipt, it.bytes), new sdk.ReadToken()];
    const opened = sdk.openReceipt(receipt, it.signature);
    sdk.verifyReceipt(opened, genesis.network, committees);
    token.observeReceipt(opened);
    const { outcome, balance } = sdk.settlementOf(opened);
    const denial = outcome.kind === "denied" ? outcome.denial : null;
    assert.deepEqual(
      { outcome: outcome.kind, denial, balance: balance?.toString() ?? null, token: `${token}` },
      it.shows,
    );
    assert.deepEqual(parseExactly(sdk.formatReceipt(opened, committees)), parseExactly(it.file), it.name);
    for (const file of [sdk.formatReceipt(opened, committees), it.file, hexToBytes(it.bytes)]) {
      assert.deepEqual(sdk.parseAnyReceipt(file).receipt, receipt);
      assert.throws(() => sdk.parseReceipt(file), /an operation's receipt/);
    }
  },
  deadlines({ name, bytes, now_ms: now = 0, shows }) {
    const fare = read(sdk.SignedTransfer, bytes);
    const [is_live, is_past_grace] = [isLive(fare, now), sdk.isPastGrace(fare.transfer, now)];
    assert.deepEqual({ is_live, is_past_grace, may_open_ms: mayOpenFor(fare.transfer, now) }, shows, name);
  },
  readings_with_records(it) {
    const reading = read(sdk.Reading, it.bytes);
    sdk.verifyReading(reading, committeesAfter());
    assert.deepEqual(reading.account && shown(balanceIn(reading.account), reading.account.records?.own), it.shows);
  },
  attested_balances_with_records(it) {
    const [reading, attested] = [read(sdk.Reading, it.reading), read(sdk.AttestedBalance, it.bytes)];
    sdk.verifyReading(reading, committeesAfter());
    sdk.verifyAttestedBalance(attested, reading, committeesAfter());
    assert.deepEqual(shown(attested.claim.balance, attested.claim.authorizations), it.shows);
  },
  directories(it) {
    const [directory, reading] = [read(Directory, it.bytes), read(sdk.Reading, it.reading)];
    sdk.verifyReading(reading, committeesAfter());
    ensure(directoryHash(directory) === reading.roots.directory, "BadProof");
  },
};

for (const [section, judge] of Object.entries(JUDGES)) {
  const cases: Case[] = VERDICTS[section];
  test(`all ${cases.length} ${section} get their verdicts`, () => {
    assert.deepEqual(
      cases.map((it) => [it.name, verdictOf(() => judge(it))]),
      cases.map((it) => [it.name, it.verdict]),
    );
  });
}

test("no section of the verdicts goes unjudged", () => {
  assert.deepEqual(
    Object.keys(VERDICTS).filter((it) => !(it in JUDGES)),
    ["about", "genesis", "introductions", "tokens"],
  );
});

test("a token grows as Rust's does", () => {
  const token = new sdk.ReadToken();
  for (const step of VERDICTS.tokens) {
    if (step.receipt) token.observeReceipt(read(sdk.Receipt, step.receipt));
    else token.observeReading(read(sdk.Reading, step.reading));
    assert.equal(token.toString(), step.token, step.name);
    assert.equal(sdk.ReadToken.parse(step.token).toString(), step.token);
    assert.throws(() => sdk.ReadToken.parse(step.token.slice(0, -4)), sdk.Invalid);
  }
});

test("all 196 small-order cases of ZIP-215 are good signatures, and their keys are weak", () => {
  const points: string[] = VECTORS.small_order_keys;
  assert.equal(points.length, 14);
  for (const key of points) {
    assert.ok(isWeak(hexToBytes(key)));
    for (const r of points) verifySignature(key, "07".repeat(32), r + "00".repeat(32));
  }
});

test("seeds give the pinned addresses, buckets and signatures", () => {
  for (const [number, { seed, key, address, bucket }] of VECTORS.accounts.entries()) {
    const ways = [new sdk.Wallet(hexToBytes(seed)).address, sdk.Wallet.demo(GENESIS, "wallet", number).address];
    assert.deepEqual([...ways, addressOf(hexToBytes(key)), bucketOf(address)], [address, address, address, bucket]);
  }
  const { id, amount, expiry, ...rest } = VECTORS.transfer;
  const transfer = { ...rest, amount: BigInt(amount), expiry: BigInt(expiry) };
  assert.equal(sdk.transferId(transfer), id);
  assert.equal(sdk.Wallet.demo(GENESIS, "wallet", 0).sign(transfer), VECTORS.signatures.transfer.signature);
});

test("a genesis is the same from JSON and from bytes, and its receipts verify", () => {
  const fromJson = sdk.genesisFromJson(JSON.stringify(VECTORS.genesis));
  assert.deepEqual(fromJson, sdk.genesisFromBytes(hexToBytes(VECTORS.hashes.origin_of_shard_0.bytes.slice(0, -4))));
  assert.equal(directoryHash(fromJson.directory), VECTORS.hashes.directory_with_its_charters);
  for (const hex of Object.values<string>(VECTORS.receipts)) {
    sdk.verifyReceipt(read(sdk.Receipt, hex), fromJson.network, new sdk.Committees(fromJson.directory.committees));
  }
  assert.throws(() => sdk.genesisFromJson(JSON.stringify({ ...VECTORS.genesis, version: 1 })), /version 1/);
  assert.throws(() => sdk.genesisFromBytes(hexToBytes(`01${VERDICTS.genesis.slice(2)}`)), /version 1/);
  assert.throws(() => sdk.genesisFromJson(JSON.stringify({ ...VECTORS.genesis, version: 2 })), /version 2/);
  assert.throws(() => sdk.genesisFromBytes(hexToBytes(`02${VERDICTS.genesis.slice(2)}`)), /version 2/);
  assert.throws(() => sdk.genesisFromJson(JSON.stringify({ ...VECTORS.genesis, version: 3 })), /version 3/);
  assert.throws(() => sdk.genesisFromBytes(hexToBytes(`03${VERDICTS.genesis.slice(2)}`)), /version 3/);
  assert.throws(() => sdk.genesisFromJson(JSON.stringify({ ...VECTORS.genesis, version: 10 })), /version 10/);
  assert.throws(() => sdk.genesisFromBytes(hexToBytes(`0a${VERDICTS.genesis.slice(2)}`)), /version 10/);
});

test("the operations of rules 8 have the pinned bytes and ids", () => {
  const { operations, keys, authorizations } = VECTORS.format_8;
  for (const { bytes, hash, signature } of Object.values<Case & { hash: string }>(operations)) {
    const operation = read(sdk.Operation, bytes);
    assert.equal(sdk.operationId(operation), hash);
    sdk.verifyOperation({ operation, signature }, operation.network);
  }
  const { action } = read(sdk.Operation, operations.pay.bytes);
  assert.equal("idempotency" in action && action.idempotency?.key, keyOfText(keys.of_text.text));
  assert.ok(sdk.isKeyDeposit(read(Authorization, authorizations.key_deposit_of_12_rows)));
  const [key, controller] = [3, 4].map((it) => sdk.Wallet.demo({ derivedKeys: true }, "wallet", it).address);
  const control = sdk.controlOf("", [read(Authorization, authorizations.control)]);
  assert.deepEqual(control, { key, controller, isFrozen: true });
});

test("a refund pays back its fare's account, and holds no other refund", () => {
  const { bytes, signature } = VECTORS.format_8.operations.refund_of_a_debit;
  const operation = read(sdk.Operation, bytes);
  const { action, account, network } = operation;
  assert.ok(action.kind === "debit" && action.refund && action.legs[0]);
  const [leg] = action.legs;
  for (const change of [
    { account: leg.payee },
    ...[[{ ...leg, payee: account }], [{ ...leg, reference: "" }], [leg, leg]].map((legs) => ({
      action: { ...action, legs },
    })),
  ]) {
    const verify = () => sdk.verifyOperation({ operation: { ...operation, ...change }, signature }, network);
    assert.equal(verdictOf(verify), "BadTerms");
  }
  const fare = "operation" in action.refund.fare && bytesToHex(sdk.encode(sdk.Operation, action.refund.fare.operation));
  assert.throws(() => read(sdk.Operation, bytes.replace(fare, bytes)), /no refund/);
});

test("a denial of rules 8 names the first payment, or the sum that was refunded", () => {
  const { settlements, operations } = VECTORS.format_8;
  const due: Record<string, object> = {
    repeat_of_pay: { denial: "repeated", first: operations.pay.hash },
    exceeds_fare_130: { denial: "exceeds-fare", refunded: 130n },
  };
  for (const [name, bytes] of Object.entries<string>(settlements)) {
    const why = due[name] ?? { denial: name.replaceAll("_", "-") };
    assert.deepEqual(read(Settlement, bytes).outcome, { kind: "denied", ...why });
  }
});

test("Merkle logs have the pinned shape", () => {
  const { leaves, roots_by_length: roots, proofs } = VECTORS.merkle;
  for (const [length, root] of roots.entries()) assert.equal(rootOf(leaves.slice(0, length)), root);
  for (const { start, outside } of proofs.slice(0, 2)) {
    verifyProof({ len: 7n, start: BigInt(start), outside }, leaves[start], roots[7]);
  }
});

test("no bit of a receipt can be flipped to say something else", () => {
  const [bytes, committees] = [hexToBytes(VECTORS.receipts.commit_of_a_later_block), committeesAfter()];
  const said = ({ transfer, settlement, anchor }: sdk.Receipt) => [transfer, settlement, anchor.certified];
  for (const [index, byte] of bytes.entries()) {
    verdictOf(() => {
      const receipt = sdk.decode(sdk.Receipt, bytes.with(index, byte ^ (1 << (index % 8))));
      sdk.verifyReceipt(receipt, genesis.network, committees);
      assert.deepEqual(said(receipt), said(sdk.decode(sdk.Receipt, bytes)), `byte ${index}`);
    });
  }
});
