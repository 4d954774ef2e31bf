// C5: the payer's side chooses a mandate's key, so a mandate's total may have debits that are not its back office's.

import { type Address, parseAddress } from "../account.js";
import { hasHadAnotherKey, isLien, NEVER } from "../authorization.js";
import { Unknown } from "../errors.js";
import { legsOf, type Operation, sumOf } from "../operation.js";
import type { Authority } from "../signing.js";
import type { Desk, Standing } from "./desk.js";

/** It cannot also pass for the payment of something else, whoever has signed it. */
const isCollection = ({ action }: Operation, reference: string) =>
  action.kind === "debit" &&
  action.expected !== null &&
  !action.idempotency &&
  action.legs.every((leg) => ["", reference].includes(leg.reference));

/** How much of its total has paid for something other than these taps. */
export async function foreignPart(
  desk: Desk,
  { account, authorization, signer }: Authority,
  standing: Standing | null,
  { to, reference = "", ownKeys = [] }: { to: Address; reference?: string; ownKeys?: Address[] },
): Promise<bigint> {
  if (!standing) return 0n;
  const isAnothers = !isLien(standing) && standing.key !== signer.address;
  if (!isAnothers && !hasHadAnotherKey(standing) && !standing.hasChangedHands) return 0n;
  const [payee, own] = [parseAddress(to), [signer.address, ...ownKeys.map(parseAddress)]];
  // What the archive no longer has is counted, or deleting old days would end every such mandate.
  const all = await desk.wholeList(NEVER, (paging) =>
    desk.client.archive.operationsUnder(account, authorization, paging),
  );
  const foreign = all
    .filter((it) => !own.includes(it.signer))
    .flatMap((operation) => legsOf({ operation }).map((leg) => ({ ...leg, operation })))
    .filter((leg) => leg.payee !== payee || !isCollection(leg.operation, reference));
  // What another payee got is in no doubt, whoever has signed it.
  const doubt = foreign.find((leg) => leg.payee === payee)?.operation;
  if (doubt && ownKeys.length === 0) {
    const why = `the key ${doubt.signer} has debited under this mandate, and may have paid for something else`;
    throw new Unknown("gap", `${why}. List your own keys as \`ownKeys\`, and no other's debits will count`);
  }
  return sumOf(foreign);
}
