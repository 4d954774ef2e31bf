// Q10: a top-up is done only once its rider's shard shows the credit. No other shard can count one that is stuck in a dead one.

import { bucketOf } from "./account.js";
import { shardName } from "./certificate.js";
import { routeOf } from "./directory.js";
import { ensure, Unknown } from "./errors.js";
import type { Gateway } from "./gateway.js";
import { type AnyReceipt, anchoredHeader, legsOf, settlementOf } from "./receipt.js";
import { ReadToken } from "./token.js";
import type { Trust } from "./trust.js";

/**
 * For the verified receipt of a debit with one leg. It returns what it has seen, and needs no scope, since it reads only
 * shards' counts. Those do not show whether the rider's account is moving just now: of that, the gateway's word is taken.
 */
export async function proveLanding(receipt: AnyReceipt, trust: Trust, gateway: Gateway): Promise<ReadToken> {
  const [seen, { outcome }, [leg]] = [new ReadToken(), settlementOf(receipt), legsOf(receipt)];
  seen.observeReceipt(receipt);
  const read = async (shard: number) => {
    const answer = await gateway.ask(`/v1/shards/${shardName(shard)}/reading`, { readToken: `${seen.partFor(shard)}` });
    const reading = await trust.reading(answer.bytes("reading"), gateway);
    ensure(reading.at.header.shard === shard && seen.isCoveredBy(reading), "WrongSubject", "the reading is too old");
    return reading;
  };
  try {
    if (outcome.kind === "paid" && outcome.position !== null) await read(outcome.shard);
    if (outcome.kind === "denied" && outcome.denial === "repeated" && leg) {
      // A repeat does not say where the first credit went. So the rider's shard must have all that the payer's has sent.
      const [payers, riders] = [anchoredHeader(receipt).shard, routeOf(trust.directory, bucketOf(leg.payee)).shard];
      if (payers !== riders) {
        seen.observeReading(await read(payers));
        seen.observeReading(await read(riders));
      }
    }
  } catch (error) {
    if (!(error instanceof Unknown)) throw error;
    const why = "the top-up has left the paying account, and no proof came that its rider's shard has the credit";
    throw new Unknown("awaiting-credit", `${why}: ${error.message}`);
  }
  if (leg) seen.markLanded(leg.payee, seen);
  return seen;
}
