// Q10: a top-up is done only once its rider's shard shows the credit. No other shard can count one that is stuck in a dead one.

import { bucketOf } from "./account.js";
import { routeOf } from "./directory.js";
import { Unknown } from "./errors.js";
import type { Gateway } from "./gateway.js";
import { isRepeat, readShard, shownBy } from "./observing.js";
import { type AnyReceipt, anchoredHeader, legsOf, settlementOf } from "./receipt.js";
import type { ReadToken } from "./token.js";
import type { Trust } from "./trust.js";

/**
 * For the verified receipt of a debit with one leg. It returns what it has seen, and needs no scope, since it reads only
 * shards' counts. Those do not show whether the rider's account is moving just now: of that, the gateway's word is taken.
 */
export async function proveLanding(receipt: AnyReceipt, trust: Trust, gateway: Gateway): Promise<ReadToken> {
  const [{ outcome }, [leg]] = [settlementOf(receipt), legsOf(receipt)];
  try {
    const seen = await shownBy(receipt, trust, gateway);
    if (outcome.kind === "paid" && outcome.position !== null) await readShard(outcome.shard, seen, trust, gateway);
    const riders = leg && routeOf(trust.directory, bucketOf(leg.payee)).shard;
    if (isRepeat(receipt) && riders !== undefined && riders !== anchoredHeader(receipt).shard) {
      seen.observeReading(await readShard(riders, seen, trust, gateway));
    }
    if (leg) seen.markLanded(leg.payee, seen);
    return seen;
  } catch (error) {
    if (!(error instanceof Unknown)) throw error;
    const why = "the top-up has left the paying account, and no proof came that its rider's shard has the credit";
    throw new Unknown("awaiting-credit", `${why}: ${error.message}`);
  }
}
