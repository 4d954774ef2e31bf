// Q2: an answer that says that something was paid, but not where its credit went, adds all that the payer's shard has sent.

import { type Address, bucketOf } from "./account.js";
import { GOVERNANCE, shardName } from "./certificate.js";
import { routeOf } from "./directory.js";
import { ensure, Unknown } from "./errors.js";
import type { Gateway } from "./gateway.js";
import type { Reading } from "./reading.js";
import { type AnyReceipt, settlementOf } from "./receipt.js";
import { ReadToken } from "./token.js";
import { millisOf } from "./transfer.js";
import type { Trust } from "./trust.js";

/** All that a verified receipt shows. That takes a read only if it tells of an earlier payment. */
export async function shownBy(receipt: AnyReceipt, trust: Trust, gateway: Gateway): Promise<ReadToken> {
  const [seen, { position, generation }] = [new ReadToken(), settlementOf(receipt)];
  seen.observeReceipt(receipt);
  return showsAPayment(receipt) ? withAllSent(seen, { shard: position.shard, generation }, trust, gateway) : seen;
}

export function showsAPayment(receipt: AnyReceipt): boolean {
  const { outcome } = settlementOf(receipt);
  return (
    isRepeat(receipt) || (outcome.kind === "denied" && (outcome.denial === "key-reused" || Boolean(outcome.refunded)))
  );
}

export function isRepeat(receipt: AnyReceipt): boolean {
  const { outcome } = settlementOf(receipt);
  return outcome.kind === "denied" && outcome.denial === "repeated";
}

/** The same for a payment that validators have attested, which names no block. It was final by `paidByMs`. */
export async function shownByAttestation(
  account: Address,
  paidByMs: number,
  trust: Trust,
  gateway: Gateway,
): Promise<ReadToken> {
  const [seen, owner] = [new ReadToken(), routeOf(trust.governancesDirectory, bucketOf(account))];
  const { header } = (await readShard(owner.shard, seen, trust, gateway)).at;
  if (millisOf(header.time) <= paidByMs) throw new Unknown("stale", "its shard has shown no block since the payment");
  seen.observeCauses({ ...header, dependencies: [[header.shard, header.height]] });
  return withAllSent(seen, owner, trust, gateway);
}

/**
 * Adds all that was paid by an account with this owner. It reads only counts, and so needs no scope. `seen` must demand no
 * counts, so that a stalled shard holds this up only if the payer may have been there.
 */
async function withAllSent(
  seen: ReadToken,
  owner: { shard: number; generation: number },
  trust: Trust,
  gateway: Gateway,
): Promise<ReadToken> {
  const sits = (shard: number) =>
    shard !== GOVERNANCE && !trust.governancesDirectory.retired.some((it) => it.shard === shard);
  const read = (shards: number[]) => Promise.all(shards.filter(sits).map((it) => readShard(it, seen, trust, gateway)));
  const own = await read([owner.shard]);
  // Q5: until a move has settled, the earlier owners are among those that the new one's header depends on.
  const movedAt = owner.generation > 0 ? own.map((it) => it.at.header) : [];
  for (const header of movedAt) seen.observeCauses(header);
  const earlier = await read(movedAt.flatMap((it) => it.dependencies.map(([shard]) => shard)));
  for (const reading of [...own, ...earlier]) seen.observeReading(reading);
  seen.forgetRetired(trust.governancesDirectory);
  return seen;
}

/** A verified reading of a shard's counts that covers `seen`. */
export async function readShard(shard: number, seen: ReadToken, trust: Trust, gateway: Gateway): Promise<Reading> {
  const answer = await gateway.ask(`/v1/shards/${shardName(shard)}/reading`, { readToken: `${seen.partFor(shard)}` });
  const reading = await trust.reading(answer.bytes("reading"), gateway);
  ensure(reading.at.header.shard === shard && seen.isCoveredBy(reading), "WrongSubject", "the reading is too old");
  return reading;
}
