// A tap out. Its capture is kept, and sent again as it is: one that was signed anew would be denied if the first was paid.

import * as sdk from "@ridgeline/sdk";
import { merchantOf, PATIENCE, provenBalance, type Station } from "./barrier.js";
import type { Kept } from "./kept.js";

/** The latest capture, until its outcome has been shown, and after that. */
const [UNSETTLED, SETTLED] = ["journey/capture", "journey/settled-capture"];

async function captureAt(kept: Kept, path: string) {
  const bytes = await kept.read(path);
  return bytes && sdk.decode(sdk.SignedOperation, bytes);
}

export const unsettledCapture = (kept: Kept) => captureAt(kept, UNSETTLED);

export const holdOf = ({ operation: { action } }: sdk.SignedOperation) =>
  (action.kind === "debit" && action.authorization) || "";

/** `show` is told whether the hold is gone though no receipt can be had any more. */
export async function capture(
  { client, kept }: Station,
  hold: sdk.Authority,
  amount: bigint,
  show: (answer: sdk.Submission, isGone: boolean) => Promise<void>,
): Promise<void> {
  const send = async (signed: sdk.SignedOperation) => {
    await kept.write(UNSETTLED, sdk.encode(sdk.SignedOperation, signed));
    return client.submit(signed, PATIENCE);
  };
  const sendNew = async () =>
    send(await client.signOperation(hold, { kind: "capture", to: merchantOf(client), amount, reference: "console" }));

  const all = [await unsettledCapture(kept), await captureAt(kept, SETTLED)];
  const earlier = all.find((it) => it && holdOf(it) === hold.authorization);
  let [answer, isGone] = [await (earlier ? send(earlier) : sendNew()), false];
  if (earlier && answer.outcome === "unknown" && sdk.isPastGrace(earlier.operation, Date.now())) {
    const read = await provenBalance({ client, kept }, hold.account, PATIENCE).catch(() => undefined);
    isGone = read?.authorizations.every(({ id }) => id !== hold.authorization) ?? false;
    if (read && !isGone) answer = await sendNew();
  } else if (earlier && answer.outcome === "expired") answer = await sendNew();
  await show(answer, isGone);
  if (answer.outcome !== "unknown" || isGone) await kept.rename(UNSETTLED, SETTLED);
}
