// M5: what the keys of an earlier committee are worth to a client that knows a later one.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Committee, type Header, StateRoots, signersOf, slotOf } from "../src/certificate.js";
import { Charter, Committees } from "../src/committees.js";
import { Directory } from "../src/directory.js";
import { hashOf, node } from "../src/hash.js";
import { anchoredHeader, encode, GOVERNANCE, headerHash, Introduction, Proof, Reading, Receipt } from "../src/index.js";
import { PATIENT } from "./processes.js";
import { type Call, FARE, finalize, GENESIS, json, listed, NOW, reading, receipt, shown, stage } from "./stage.js";

const ONCE = { patienceMs: 0 };

/** A newcomer takes seat 6, which `finalize` does not need. */
function later(shard: number, newcomer: string, epoch = 1n): Committee {
  const first = GENESIS.directory.committees[slotOf(shard)] as Committee;
  const members = first.members.map((it, seat) => (seat === 6 ? { ...it, key: newcomer.repeat(32) } : it));
  return { ...first, epoch, members };
}

const NEXT = later(0, "aa");
const by = (committee: Committee, header: Header) =>
  finalize({ ...header, epoch: committee.epoch, signers: signersOf(committee) });
const under = (committee: Committee, it: Receipt): Receipt => ({
  ...it,
  anchor: { certified: by(committee, anchoredHeader(it)), ancestor: null },
});
const naming = (next: Committee): Directory => ({
  ...GENESIS.directory,
  version: 1n,
  committees: GENESIS.directory.committees.map((it) => (it.scope.shard === next.scope.shard ? next : it)),
});

/** By the keys of the genesis. */
function succession(next: Committee): Introduction {
  const header = { ...reading({ shard: 0, height: 6n }).at.header, successor: hashOf("committee", Committee, next) };
  return { kind: "succession", end: finalize(header), next };
}

// Both are by the keys of the genesis, at height 5.
const [TRUE, FORGED] = [receipt("declined"), receipt("7 votes")];

/** A client that has the directory, and a gateway that otherwise says what it is told to. */
async function knowing(directory: Directory, introduction: Introduction, say: (call: Call) => unknown, now = NOW) {
  const proof = shown({ shard: GOVERNANCE, ageMs: NOW - now, directory });
  const answer = (call: Call) => {
    if (call.path === "/v1/directory") return { ...json(Directory, directory), ...proof };
    return call.path.endsWith("/committees") ? { introductions: [json(Introduction, introduction)] } : say(call);
  };
  const { client } = stage(answer, { now: () => now });
  await client.directory(ONCE);
  return client;
}

const settled = (it: Receipt) => ({ receipt: json(Receipt, it) });

test("a fare is not settled by old keys, and the client asks again", async () => {
  const answers = [FORGED, under(NEXT, TRUE)];
  const client = await knowing(naming(NEXT), succession(NEXT), () => settled(answers.shift() as Receipt));
  assert.equal((await client.pay(FARE, PATIENT)).outcome, "declined");
});

test("old keys prove no balance and no directory", async () => {
  const account = { address: FARE.transfer.payer, balance: 1n << 60n, owners: [0] };
  const client = await knowing(naming(NEXT), succession(NEXT), () => shown({ shard: 0, height: 5n, account }));
  await assert.rejects(client.balance(account.address, ONCE), /keys that have been retired/);

  const directories = [naming(later(GOVERNANCE, "aa")), { ...GENESIS.directory, version: 99n }];
  const other = stage(() => listed(directories.shift() as Directory)).client;
  await other.directory(ONCE);
  await assert.rejects(other.directory(ONCE), /keys that have been retired/);
});

test("old keys cannot name successors of their own", async () => {
  const impostors = later(0, "bb");
  const client = await knowing(naming(NEXT), succession(impostors), () => settled(under(impostors, FORGED)));
  assert.equal((await client.pay(FARE, ONCE)).outcome, "unknown");
});

test("old keys of governance rescue a shard only if the directory lists that rescue", async () => {
  const start = { height: 4n, hash: "cc".repeat(32) };
  const charter = { number: 1n, committee: later(0, "bb", 2n), start, author: later(GOVERNANCE, "aa") };
  const halves: [string, string] = ["dd".repeat(32), hashOf("charter", Charter, charter)];
  const old = reading({ shard: GOVERNANCE });
  const roots = { ...old.roots, directory: node(...halves) };
  const at = finalize({ ...old.at.header, state: hashOf("state", StateRoots, roots) });
  const proof = { len: 1n, start: 0n, outside: [] };
  const warrant: Introduction = { kind: "warrant", charter, successions: [], at, roots, directory: halves, proof };
  const outcome = async (charters: (typeof charter)[]) => {
    const directory = { ...naming(later(GOVERNANCE, "aa")), charters };
    const client = await knowing(directory, warrant, () => settled(under(charter.committee, FORGED)));
    return (await client.pay(FARE, ONCE)).outcome;
  };
  assert.deepEqual([await outcome([]), await outcome([charter])], ["unknown", "paid"]);
});

test("a false rescue that was believed is dropped once governance is heard", async () => {
  const [start, author] = [{ height: 4n, hash: "cc".repeat(32) }, later(GOVERNANCE, "aa", 0n)];
  const charter = { number: 9n, committee: later(0, "bb", 2n), start, author };
  const halves: [string, string] = ["dd".repeat(32), hashOf("charter", Charter, charter)];
  const old = reading({ shard: GOVERNANCE });
  const roots = { ...old.roots, directory: node(...halves) };
  const at = finalize({ ...old.at.header, state: hashOf("state", StateRoots, roots) });
  const proof = { len: 1n, start: 0n, outside: [] };
  const warrant: Introduction = { kind: "warrant", charter, successions: [], at, roots, directory: halves, proof };
  const outcomeAfter = async (directory: Directory) => {
    const { client } = stage(({ path }) => {
      if (path === "/v1/directory") return listed(directory);
      if (path.endsWith("/committees")) return { introductions: [json(Introduction, warrant)] };
      return settled(under(charter.committee, FORGED));
    });
    assert.equal((await client.pay(FARE, ONCE)).outcome, "paid", "it cannot know better yet");
    await client.directory(ONCE);
    return (await client.pay(FARE, ONCE)).outcome;
  };
  assert.equal(await outcomeAfter(naming(later(GOVERNANCE, "aa"))), "unknown", "its signers have left");
  assert.equal(await outcomeAfter({ ...GENESIS.directory, version: 9n }), "unknown", "it would be listed by now");
  assert.equal(await outcomeAfter({ ...GENESIS.directory, version: 8n }), "paid", "it may be later");
});

test("a committee of governance that ended before a charter was made cannot warrant it", () => {
  const start = { height: 4n, hash: "cc".repeat(32) };
  const charter = { number: 5n, committee: later(0, "bb", 2n), start, author: later(GOVERNANCE, "aa") };
  const halves: [string, string] = ["dd".repeat(32), hashOf("charter", Charter, charter)];
  const old = reading({ shard: GOVERNANCE, height: 6n });
  const roots = { ...old.roots, directory: node(...halves) };
  const at = finalize({ ...old.at.header, state: hashOf("state", StateRoots, roots) });
  const proof = { len: 1n, start: 0n, outside: [] };
  const admitAfterEndIn = (directoryVersion: bigint) => {
    const [committees, next] = [new Committees(GENESIS.directory.committees), later(GOVERNANCE, "aa")];
    const end = finalize({ ...old.at.header, directoryVersion, successor: hashOf("committee", Committee, next) });
    committees.admit({ kind: "succession", end, next });
    committees.admit({ kind: "warrant", charter, successions: [], at, roots, directory: halves, proof });
    return committees.latestEpoch(0);
  };
  assert.equal(admitAfterEndIn(5n), 2n);
  assert.throws(() => admitAfterEndIn(4n), /keys that have been retired/);
});

test("an old receipt counts if its block is in the history that the present keys sign", async () => {
  const [firstFour, fifth] = ["aa".repeat(32), "bb".repeat(32)];
  const history = node(firstFour, node(fifth, headerHash(anchoredHeader(TRUE))));
  const present = reading({ shard: 0, height: 6n });
  const archive =
    (found: Receipt) =>
    ({ path }: Call) => {
      if (path.endsWith("/history-proof")) return json(Proof, { len: 6n, start: 5n, outside: [firstFour, fifth] });
      const at = by(NEXT, { ...present.at.header, history });
      return path.endsWith("/reading") ? { reading: json(Reading, { ...present, at }) } : settled(found);
    };
  const nextDay = (found: Receipt) => knowing(naming(NEXT), succession(NEXT), archive(found), NOW + 86_400_000);

  const [honest, lying] = [await nextDay(TRUE), await nextDay(FORGED)];
  assert.equal((await honest.pay(FARE, ONCE)).outcome, "declined");
  assert.deepEqual(await honest.verify(encode(Receipt, TRUE), ONCE), TRUE);
  assert.equal((await lying.pay(FARE, ONCE)).outcome, "unknown");
  await assert.rejects(lying.verify(encode(Receipt, FORGED), ONCE), { reason: "retired-keys" });
});

test("a receipt by keys that a gateway has not heard of yet is not called a forgery", async () => {
  const bytes = encode(Receipt, under(NEXT, TRUE));
  const answer = ({ host, path }: Call) => {
    if (path === "/v1/directory") return listed(GENESIS.directory);
    return { introductions: host === "lagging" ? [] : [json(Introduction, succession(NEXT))] };
  };
  const asking = (...hosts: string[]) => stage(answer, { gateways: hosts.map((host) => `http://${host}`) }).client;
  await assert.rejects(asking("lagging").verify(bytes, ONCE), { name: "Unknown" });
  assert.deepEqual(await asking("lagging", "current").verify(bytes, PATIENT), under(NEXT, TRUE));

  const unsigned = under(later(0, "bb"), FORGED);
  await assert.rejects(asking("current").verify(encode(Receipt, unsigned), ONCE), { name: "Invalid" });
});
