// A tap out. Its capture is kept, and sent again as it is: one that was signed anew would be denied if the first was paid.

import * as sdk from "@ridgeline/sdk";
import { useRef } from "preact/hooks";
import {
  ASK_MS,
  type Barrier,
  LOOK_MS,
  merchantOf,
  PATIENCE,
  provenBalance,
  type Shown,
  type Station,
  shownFor,
  type Words,
} from "./barrier.js";
import type { Kept } from "./kept.js";
import { useRepeat } from "./repeat.js";

/** The latest capture, until a tap has shown its outcome, and after that. */
const [UNSETTLED, SETTLED] = ["journey/capture", "journey/settled-capture"];

const WAITING: Words = ["A tap out is unsettled", "Its fare may yet be taken. The next tap out signs nothing new."];
const GONE: Words = ["The hold is closed", "Its fare may have been paid. Only an archive has the receipt now."];
const [OPEN, LATE, ELSEWHERE] = ["Open: tapped out", "Fare taken: tap out again", "Tapped out, in another tab"];

async function captureAt(kept: Kept, path: string) {
  const bytes = await kept.read(path);
  return bytes && sdk.decode(sdk.SignedOperation, bytes);
}

export const unsettledCapture = (kept: Kept) => captureAt(kept, UNSETTLED);

export const holdOf = ({ operation: { action } }: sdk.SignedOperation) =>
  (action.kind === "debit" && action.authorization) || "";

const receiptPathOf = (signed: sdk.SignedOperation) => `journey/receipts/${sdk.idOf(signed)}`;

/** The latest capture, whichever tab made it, with its receipt if one has come. */
async function latestCapture({ client, kept }: Station) {
  const unsettled = await unsettledCapture(kept);
  const signed = unsettled ?? (await captureAt(kept, SETTLED));
  const file = signed && (await kept.read(receiptPathOf(signed)));
  const receipt = file && sdk.parseAnyReceipt(file).receipt;
  if (receipt) client.readToken.observeReceipt(receipt);
  return signed && { signed, isSettled: !unsettled, receipt };
}

async function send({ client, kept }: Station, signed: sdk.SignedOperation): Promise<Shown> {
  const answer = await client.submit(signed, PATIENCE);
  if ("receipt" in answer)
    await kept.write(receiptPathOf(signed), new TextEncoder().encode(client.save(answer.receipt)));
  return shownFor(answer);
}

/** `headline` is that for success. */
function shownBy(receipt: sdk.AnyReceipt, headline: string): Shown {
  const { kind } = sdk.settlementOf(receipt).outcome;
  if (kind !== "paid") return { charge: kind === "done" ? "paid" : kind, receipt };
  const meaning = `The back office took ${sdk.legsOf(receipt)[0]?.amount} of the hold, and let the rest go.`;
  return { charge: kind, receipt, words: [headline, meaning] };
}

/** Settles the hold's capture, and signs one only if no earlier one can have run, or can still. */
async function capture(station: Station, hold: sdk.Authority, amount: bigint) {
  const { client, kept } = station;
  const latest = await latestCapture(station);
  if (latest && holdOf(latest.signed) === hold.authorization) {
    const { signed, receipt, isSettled } = latest;
    const answer = receipt ? shownBy(receipt, OPEN) : await send(station, signed);
    const shown = answer.receipt ? shownBy(answer.receipt, isSettled ? ELSEWHERE : OPEN) : answer;
    let isLost = shown.charge === "expired" || shown.charge === "never-executed";
    if (shown.charge === "unknown" && sdk.isPastGrace(signed.operation, Date.now())) {
      const read = await provenBalance(station, hold.account, PATIENCE).catch(() => undefined);
      isLost = read?.authorizations.some(({ id }) => id === hold.authorization) ?? false;
      if (read && !isLost) return { signed, shown: { ...shown, words: GONE } };
    }
    if (!isLost) return { signed, shown };
  }
  const intent: sdk.Intent = { kind: "capture", to: merchantOf(client), amount, reference: "console" };
  const signed = await client.signOperation(hold, intent);
  await kept.write(UNSETTLED, sdk.encode(sdk.SignedOperation, signed));
  const answer = await send(station, signed);
  return { signed, shown: answer.receipt ? shownBy(answer.receipt, OPEN) : answer };
}

/**
 * Returns the tap out. Between steps it asks after an unsettled capture, and shows what has become of the latest,
 * whichever tab or visit made it. `after` runs when there is such news.
 */
export function useTapOut(station: Station, barrier: Barrier, after: () => Promise<void>) {
  const { client, kept } = station;
  /** What this tab has shown of the latest capture. One that was settled before the tab opened is no news. */
  const told = useRef<string | undefined>(undefined);
  const newsOf = (signed: sdk.SignedOperation, isSettled: boolean, receipt?: sdk.AnyReceipt) =>
    `${sdk.idOf(signed)} ${isSettled} ${!!receipt}`;

  useRepeat(ASK_MS, !barrier.isBusy, [client, kept], async () => {
    const latest = await latestCapture(station);
    if (latest && !latest.isSettled && !latest.receipt) await send(station, latest.signed);
  });

  useRepeat(LOOK_MS, !barrier.isBusy, [client, kept], async (signal) => {
    const latest = await latestCapture(station);
    const news = latest ? newsOf(latest.signed, latest.isSettled, latest.receipt) : "";
    told.current ??= latest?.isSettled ? news : "";
    if (signal.aborted || !latest || news === told.current) return;
    told.current = news;
    if (latest.receipt) barrier.notice(shownBy(latest.receipt, latest.isSettled ? ELSEWHERE : LATE));
    else barrier.notice(latest.isSettled ? undefined : { charge: "unknown", words: WAITING });
    await after();
  });

  return (hold: sdk.Authority, amount: bigint) =>
    barrier.run(async (show) => {
      const { signed, shown } = await capture(station, hold, amount);
      const isSettled = shown.charge !== "unknown" || shown.words === GONE;
      await show(shown);
      told.current = newsOf(signed, isSettled, shown.receipt);
      if (isSettled && (await unsettledCapture(kept))) await kept.rename(UNSETTLED, SETTLED);
    });
}
