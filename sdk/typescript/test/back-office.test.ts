// P16: the example back office for offline buses, before real validators and an archive.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { ed25519 } from "@noble/curves/ed25519.js";
import { BackOffice, check, type Signed, sign } from "../examples/back-office.js";
import * as sdk from "../src/index.js";
import { eventually, PATIENT } from "./processes.js";
import { newKey, rider, transit } from "./transit.js";

const { access, client, submit, grant, balance } = await transit({ after });
const office = new sdk.Office(client, PATIENT);
const HOUR_MS = 3_600_000;
const keyOf = (seed: Uint8Array) => Buffer.from(ed25519.getPublicKey(seed)).toString("hex");
const issuer = sdk.Wallet.newSeed();
const scheme = { network: client.genesis.network, issuerKey: keyOf(issuer) };

/** A rider with a mandate for an operator of the test's own. */
async function enrol(owner: sdk.Wallet) {
  const operator = newKey();
  const terms = { kind: "mandate" as const, payees: [operator.address], limit: 5_000n };
  const { account, authorization: mandate, signer } = await grant(owner, (key) => ({ ...terms, key }));
  const certify = (card: string, chip: Uint8Array, untilMs = Date.now() + HOUR_MS) => {
    const certificate = { network: scheme.network, account, mandate, card, cardKey: keyOf(chip), untilMs };
    return (timeMs: number, certifier = issuer, by = chip) =>
      sign({ certificate: sign(certificate, certifier), device: "bus-7", timeMs, nonce: `${timeMs}` }, by);
  };
  const issue = async (until?: Date, chip = sdk.Wallet.newSeed()) => {
    const card = await grant(owner, (key) => ({ kind: "card", key, limit: 1n, until }), new sdk.Wallet(chip));
    return { id: card.authorization, chip, tap: certify(card.authorization, chip) };
  };
  const close = async (authorization: string) => {
    const closed = await submit(owner, { kind: "close", authorization });
    assert.ok(closed.outcome === "done");
    return Number(sdk.anchoredHeader(closed.receipt).time / 1000n);
  };
  const settle = async (books: BackOffice, taps: Signed[], by = office) => {
    for (const tap of taps) books.upload(tap);
    return [[...(await books.settle(by, signer, operator.address))], await balance(operator)];
  };
  return { account, mandate, signer, certify, issue, close, settle };
}

test("it caps each day, charges each tap once, and bars who cannot pay", async () => {
  const owner = newKey();
  await submit(rider(777), { kind: "debit", to: owner.address, amount: 1_110n });
  const { account, certify, issue, settle } = await enrol(owner);
  const { id, chip } = await issue();
  const tap = certify(id, chip, 48 * HOUR_MS);
  const at = (...hours: number[]) => hours.map((hour) => tap(hour * HOUR_MS));

  const books = new BackOffice(scheme);
  assert.deepEqual(await settle(books, at(8, 9, 9)), [[], 500n]);
  const restored = new BackOffice(scheme, new Map(books.taps));
  assert.deepEqual(await settle(books, at(30, 7, 10, 11)), [[], 1_000n]);
  assert.deepEqual(await settle(restored, at(30)), [[], 1_000n]);
  assert.deepEqual(await settle(books, at(31)), [[account], 1_100n]);

  assert.throws(() => check(scheme, tap(32), new Set([account])), /owes/);
  assert.throws(() => books.upload(tap(49 * HOUR_MS)), /not valid/);
  for (const forged of [tap(32, chip), tap(32, issuer, issuer)]) assert.throws(() => books.upload(forged), /false/);
});

test("a closed card is denied, and only its taps from before the close are charged, however late they come", async () => {
  const [{ issue, close, settle }, books] = [await enrol(rider(0)), new BackOffice(scheme)];
  const lost = await issue();
  const closedMs = await close(lost.id);
  assert.deepEqual(await settle(books, [lost.tap(closedMs), lost.tap(closedMs + 1)]), [[lost.id], 0n]);
  assert.deepEqual(await settle(books, [lost.tap(closedMs - 1)]), [[lost.id], 250n]);
  assert.throws(() => check(scheme, lost.tap(closedMs + 2), new Set([lost.id])), /closed/);
});

test("a card's replacement rides and pays, and does not bring back the old one, even with its key", async () => {
  const [{ issue, close, settle }, books] = [await enrol(rider(1)), new BackOffice(scheme)];
  const old = await issue();
  const closedMs = await close(old.id);
  const next = await issue(undefined, old.chip);
  assert.deepEqual(await settle(books, [old.tap(closedMs), next.tap(closedMs)]), [[old.id], 250n]);
  check(scheme, next.tap(closedMs), new Set([old.id]));
});

test("a card that has lapsed costs nothing from then on, whether it is still open or was closed later", async () => {
  const { account, issue, close, settle } = await enrol(rider(2));
  const untilMs = Date.now() + 15_000;
  const card = await issue(new Date(untilMs));
  const now = async () => (await client.balance(account, PATIENT)).reading.at.header.time / 1000n;
  await eventually("it has lapsed", async () => (await now()) > untilMs + 1);
  const taps = [card.tap(untilMs - 1), card.tap(untilMs + 1)];
  assert.deepEqual(await settle(new BackOffice(scheme), taps), [[card.id], 250n]);
  await close(card.id);
  assert.deepEqual(await settle(new BackOffice(scheme), taps), [[card.id], 250n]);
});

test("a card that was never the account's costs it nothing", async () => {
  const [{ mandate, certify, issue, settle }, stranger] = [await enrol(rider(3)), await enrol(rider(4))];
  const [own, theirs] = [await issue(), await stranger.issue()];
  for (const id of [theirs.id, own.id, mandate, "17".repeat(32)]) {
    assert.deepEqual(await settle(new BackOffice(scheme), [certify(id, theirs.chip)(1)]), [[id], 0n]);
  }
});

test("a tap is not charged on a reading from before it, since the card may have been closed between them", async () => {
  const [{ issue, close, settle }, books] = [await enrol(rider(5)), new BackOffice(scheme)];
  const card = await issue();
  assert.deepEqual(await settle(books, [card.tap(Date.now() + HOUR_MS / 2)]), [[], 0n]);
  await close(card.id);
  assert.deepEqual(await settle(books, []), [[card.id], 0n]);
});

test("a card whose close no archive can prove is denied, and what it was charged still counts", async () => {
  const [{ issue, close, settle }, books] = [await enrol(rider(6)), new BackOffice(scheme)];
  const [lost, other] = [await issue(), await issue()];
  assert.deepEqual(await settle(books, [lost.tap(1)]), [[], 250n]);
  const closedMs = await close(lost.id);
  const hiding: typeof fetch = async (url, request) => {
    const answer = await fetch(url, request);
    if (!String(url).includes(`${lost.id}/operations`)) return answer;
    return Response.json({ ...Object(await answer.json()), items: [] }, { status: answer.status });
  };
  const blind = new sdk.Client(client.genesis, { ...access, readToken: client.readToken, fetch: hiding });
  const taps = [lost.tap(closedMs), other.tap(2)];
  assert.deepEqual(await settle(books, taps, new sdk.Office(blind, PATIENT)), [[lost.id], 500n]);
});
