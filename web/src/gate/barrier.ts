// The SDK's gate, with the screen as its barrier.

import * as sdk from "@ridgeline/sdk";
import { useLayoutEffect, useState } from "preact/hooks";
import type { Access } from "../token.js";
import type { Kept } from "./kept.js";

export const PATIENCE = { patienceMs: 3_000 };

export type Words = [headline: string, meaning: string];

/** What every gate on the page stands on. */
export interface Station extends Access {
  client: sdk.Client;
  kept: Kept;
  /** Where it comes from, in words. */
  genesis: string;
}

type Answer = sdk.Payment | sdk.Submission;

/** What became of the last thing that the visitor did. */
export interface Shown {
  charge: sdk.Charge;
  words?: Words;
  receipt?: sdk.AnyReceipt;
  /** Why there is no receipt. */
  detail?: string;
  needsToken?: boolean;
  /** The key that was tapped, if the gate stayed closed. */
  card?: string;
}

export function evidenceIn(answer: Answer): Omit<Shown, "charge"> {
  if ("receipt" in answer) return { receipt: answer.receipt };
  return { detail: answer.detail, needsToken: answer.outcome === "unknown" && answer.reason === "unauthorized" };
}

export class PageGate extends sdk.BaseGate {
  /** The last for each card. */
  readonly answers = new Map<string, Answer>();

  constructor({ client, kept }: Pick<Station, "client" | "kept">, hold?: sdk.GateTerms["hold"]) {
    super(client, kept, { ...PATIENCE, merchant: merchantOf(client), reference: "console", hold, warn: console.warn });
  }

  protected override async ask(fare: sdk.Transaction): Promise<Answer> {
    const answer = await super.ask(fare);
    this.answers.set("transfer" in fare ? fare.transfer.payer : fare.operation.signer, answer);
    return answer;
  }
}

export const merchantOf = ({ genesis }: sdk.Client) => sdk.Wallet.demo(genesis, "merchant", 0).address;

/** `after` runs at the end of each step, before the next may begin. */
export function useBarrier({ client, kept }: Station, gate: PageGate, after: () => Promise<void>) {
  const [shown, setShown] = useState<Shown & { ms: number; onDrawn(): void }>();
  const [isBusy, setBusy] = useState(false);
  useLayoutEffect(() => {
    if (shown) requestAnimationFrame(() => requestAnimationFrame(shown.onDrawn));
  }, [shown]);

  /** Its `show` returns once that is on the screen. */
  const run = async (step: (show: (shown: Shown) => Promise<void>) => Promise<void>) => {
    const began = performance.now();
    const show = async (shown: Shown) => {
      const ms = performance.now() - began;
      await kept.share(client.readToken);
      await new Promise<void>((onDrawn) => setShown({ ...shown, ms, onDrawn }));
    };
    setBusy(true);
    setShown(undefined);
    await step(show)
      .then(after)
      .finally(() => setBusy(false));
  };

  const tap = (card: sdk.Signer | sdk.Authority, price: bigint, words: Partial<Record<sdk.Charge, Words>> = {}) =>
    run(async (show) => {
      const { address } = "signer" in card ? card.signer : card;
      gate.answers.delete(address);
      // Rule 2: the ride stays owed until "Open" has been drawn.
      const charge = await gate.tap(card, price, async (id) => {
        const file = await gate.receiptOf(id);
        if (!file) return show({ charge: "honoured", detail: "no gateway has proved what became of the fare" });
        const { receipt } = sdk.parseAnyReceipt(file);
        client.readToken.observeReceipt(receipt);
        await show({ charge: "paid", words: words.paid, receipt });
      });
      if (charge === "paid" || charge === "honoured") return;
      const answer = gate.answers.get(address);
      const unsent = { detail: "nothing was sent", needsToken: charge === "refused" };
      await show({ charge, card: address, words: words[charge], ...(answer ? evidenceIn(answer) : unsent) });
    });

  return { shown, isBusy, run, tap };
}

export type Barrier = ReturnType<typeof useBarrier>;

/** Q2: the read starts from the kept token, and is in it before it is shown. */
export async function provenBalance(
  { client, kept }: Pick<Station, "client" | "kept">,
  account: string,
  patience?: sdk.Patience,
) {
  await kept.share(client.readToken);
  return client.balance(account, patience).finally(() => kept.share(client.readToken));
}
