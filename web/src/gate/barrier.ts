// The SDK's gate, with the screen as its barrier.

import * as sdk from "@ridgeline/sdk";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Access } from "../token.js";
import type { Kept } from "./kept.js";
import { pause, useRepeat } from "./repeat.js";

export const PATIENCE = { patienceMs: 3_000 };

/** A step takes at least this long, so that the second click of a double-click finds its button off. */
const LEAST_STEP_MS = 600;
/** Between two looks at what other tabs, and the asking in the background, have made of a card's fare. */
export const LOOK_MS = 500;
/** Between two rounds of asking the gateway in the background. */
export const ASK_MS = 2_000;

export type Words = [headline: string, meaning: string];

/** What a gate says of a fare that went through: at its tap, if the tab was hidden just then, and if another tab gave the ride. */
type Successes = Record<"open" | "late" | "elsewhere", Words>;

const PAID: Successes = {
  open: ["Open", "Paid, and final."],
  late: ["Paid: tap again", "A tap within half a minute gives the ride. Otherwise the fare is refunded."],
  elsewhere: ["Paid, in another tab", "That tab gave the ride for this fare."],
};
const HELD: Successes = {
  open: ["Open: tapped in", "The card holds the highest fare, until the exit is known."],
  late: ["Held: tap in again", "A tap in within half a minute gives the ride. Otherwise the hold is released."],
  elsewhere: ["Tapped in, in another tab", "That tab gave the ride for this hold."],
};
const UNSETTLED: Words = ["A fare is unsettled", "It may yet go through. A tap before it expires pays nothing more."];
const UNKNOWN: Words = ["Unknown", "No receipt came. It is safe to try again."];
const UNUSED: Words = ["Too late for a ride", "The last fare has expired. If it went through, it is being undone."];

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
}

function evidenceIn(answer: Answer): Omit<Shown, "charge"> {
  if ("receipt" in answer) return { receipt: answer.receipt };
  const detail = answer.code === "unreachable" ? "the gateway does not answer" : answer.detail;
  return { detail, needsToken: answer.outcome === "unknown" && answer.reason === "unauthorized" };
}

/** `words` are those for success. */
export function shownFor(answer: sdk.Submission, words?: Words): Shown {
  const charge = answer.outcome === "done" || answer.outcome === "repeated" ? "paid" : answer.outcome;
  return {
    charge,
    ...evidenceIn(answer),
    words: charge === "paid" ? words : charge === "unknown" ? UNKNOWN : undefined,
  };
}

/** The page plays the merchant's refund service too. The back office's key releases holds, and the merchant's refunds fares. */
function refundServiceOf(client: sdk.Client): sdk.Refunds {
  const [owner, signer] = [sdk.Wallet.demo(client.genesis, "merchant", 0), officeOf(client)];
  return (report) => {
    const hold = { account: owner.address, authorization: sdk.idOf(report.fare), signer };
    const till = "operation" in report.fare ? hold : owner;
    return new sdk.Till(client, till, { ...PATIENCE, merchant: owner.address }).reverse(report);
  };
}

export class PageGate extends sdk.BaseGate {
  /** The last for each card. */
  readonly answers = new Map<string, Answer>();
  readonly words: Successes;
  readonly #kept: Kept;

  constructor({ client, kept }: Pick<Station, "client" | "kept">, hold?: sdk.GateTerms["hold"]) {
    const [merchant, refunds] = [merchantOf(client), refundServiceOf(client)];
    super(client, kept, { ...PATIENCE, merchant, refunds, reference: "console", hold, warn: console.warn });
    this.words = hold ? HELD : PAID;
    this.#kept = kept;
  }

  /**
   * The card's latest fare, whichever tab it was tapped in. `pending` is its price, while a tap would send it again.
   * It `isOpen` until it has had its ride, or is known to have cost nothing.
   */
  async latestOf(card: string) {
    const pending = await this.pendingPrice(card);
    const id = await this.#textAt(`latest/${card}`);
    const file = id && (await this.receiptOf(id));
    const receipt = file ? sdk.parseAnyReceipt(file).receipt : undefined;
    if (receipt) this.client.readToken.observeReceipt(receipt);
    const ended = pending === undefined && ((await this.#textAt(`ended/${id}`)) as sdk.Charge | "");
    const words = ended === "paid" ? this.words.elsewhere : ended === "" ? UNUSED : ended ? undefined : UNSETTLED;
    const kept = [...(await this.#kept.list("unsettled")), ...(await this.#kept.list("unused"))];
    const isOpen = pending !== undefined || (ended === "" && kept.some((path) => path.includes(card)));
    return { id, pending, isOpen, receipt, charge: ended || ("unknown" as const), words };
  }

  /** For the other tabs. A fare ends as `paid` only by its ride. */
  noteEnd(id: string, charge: sdk.Charge): Promise<void> {
    return this.#kept.write(`ended/${id}`, new TextEncoder().encode(charge)).catch(console.warn);
  }

  protected override async ask(fare: sdk.Transaction): Promise<Answer> {
    const card = "transfer" in fare ? fare.transfer.payer : fare.operation.signer;
    const id = sdk.idOf(fare);
    if (id !== (await this.#textAt(`latest/${card}`)))
      await this.#kept.write(`latest/${card}`, new TextEncoder().encode(id));
    const answer = await super.ask(fare);
    this.answers.set(card, answer);
    return answer;
  }

  async #textAt(path: string): Promise<string> {
    return new TextDecoder().decode(await this.#kept.read(path));
  }
}

type Latest = Awaited<ReturnType<PageGate["latestOf"]>>;

const HIDDEN = new Error("the tab is hidden, so its barrier has not opened");
/** The gate stays alive behind the console's other pages. */
export const isGatePage = (hash: string): boolean => hash.startsWith("#gate");

export const officeOf = ({ genesis }: sdk.Client) => sdk.Wallet.demo(genesis, "wallet", 2);
export const merchantOf = ({ genesis }: sdk.Client) => sdk.Wallet.demo(genesis, "merchant", 0).address;

/**
 * A tab has a card sign anew only once it has shown how the card's latest fare ended. It follows that of `watched`.
 * `after` runs at the end of each step, before the next may begin, and when there is news of that fare.
 */
export function useBarrier({ client, kept }: Station, gate: PageGate, after: () => Promise<void>, watched?: string) {
  const [shown, setShown] = useState<Shown & { ms?: number; onDrawn?(): void }>();
  const [isBusy, setBusy] = useState(false);
  /** By card, the fare whose end needs no more showing. And the fare for which this tab has said to tap again. */
  const { current: told } = useRef({ ended: new Map<string, string>(), unknown: "", news: "" });
  useLayoutEffect(() => {
    const onDrawn = shown?.onDrawn;
    if (onDrawn) requestAnimationFrame(() => requestAnimationFrame(onDrawn));
  }, [shown]);

  /** Aborted once the barrier has left the page, and nothing of it is drawn any more. */
  const [left] = useState(() => new AbortController());
  useLayoutEffect(() => () => left.abort(), []);

  const untold = async (card: string) => {
    const latest = await gate.latestOf(card);
    if (!told.ended.has(card)) told.ended.set(card, latest.isOpen ? "" : latest.id);
    return latest.id === told.ended.get(card) ? undefined : latest;
  };

  const tell = (card: string, { id, pending, receipt, charge, words }: Latest) => {
    const isOver = charge !== "unknown";
    if (isOver && (id !== told.unknown || charge !== "paid")) told.ended.set(card, id);
    if (pending === undefined) setShown({ charge, words, receipt, detail: "no gateway has shown one" });
    else if (id !== told.unknown) setShown({ charge, words });
  };

  useRepeat(LOOK_MS, !isBusy, [gate, watched], async (signal) => {
    if (!watched) return;
    const latest = await untold(watched);
    const news = `${latest?.id} ${latest?.charge} ${latest?.pending}`;
    if (signal.aborted || !latest || news === told.news) return;
    told.news = news;
    tell(watched, latest);
    await after();
  });

  /** Its `show` returns once that is on the screen. A hidden tab draws nothing, and must not hold up the others. */
  const run = async (step: (show: (shown: Shown, ifHidden?: () => void) => Promise<void>) => Promise<void>) => {
    const [began, least] = [performance.now(), pause(LEAST_STEP_MS)];
    const show = async (shown: Shown, ifHidden?: () => void) => {
      const ms = performance.now() - began;
      await kept.share(client.readToken);
      left.signal.throwIfAborted();
      const waiting = new AbortController();
      const isDrawn = await new Promise<boolean>((done, fail) => {
        left.signal.onabort = () => fail(left.signal.reason);
        const look = () => (document.hidden || !isGatePage(location.hash)) && done(false);
        document.addEventListener("visibilitychange", look, { signal: waiting.signal });
        addEventListener("hashchange", look, { signal: waiting.signal });
        setShown({ ...shown, ms, onDrawn: () => done(true) });
        look();
      }).finally(() => waiting.abort());
      if (!isDrawn) ifHidden?.();
    };
    setBusy(true);
    setShown(undefined);
    await kept
      .oneTabAtATime(() => step(show))
      .catch((why) => {
        if (why === left.signal.reason || why === HIDDEN) return;
        setShown({ charge: "unknown", words: ["Unknown", `This step broke off, and may have taken effect. ${why}`] });
      })
      .then(() => (left.signal.aborted ? undefined : after()))
      .catch(console.warn)
      .finally(() => least.then(() => setBusy(false)));
  };

  const tap = (card: sdk.Signer | sdk.Authority, price: bigint, words: Partial<Record<sdk.Charge, Words>> = {}) =>
    run(async (show) => {
      const { address } = "signer" in card ? card.signer : card;
      const earlier = await untold(address);
      if (earlier?.charge === "paid") {
        told.ended.set(address, earlier.id);
        return show({ charge: earlier.charge, words: earlier.words, receipt: earlier.receipt });
      }
      gate.answers.delete(address);
      // Rule 2: the fare is kept until "Open" has been drawn.
      const charge = await gate.tap(card, earlier?.pending ?? price, async (id, receipt) => {
        await show({ charge: "paid", words: gate.words.open, receipt }, () => {
          [told.unknown, told.news] = [id, ""];
          setShown({ charge: "paid", words: gate.words.late });
          throw HIDDEN;
        });
        told.ended.set(address, id);
        await gate.noteEnd(id, "paid");
      });
      if (charge === "paid" || charge === "honoured") return;
      const [answer, { id, pending }] = [gate.answers.get(address), await gate.latestOf(address)];
      if (pending !== undefined) told.unknown = id;
      if (answer && "receipt" in answer && charge !== "unknown") {
        told.ended.set(address, id);
        await gate.noteEnd(id, charge);
      }
      const unsent = { detail: "nothing was sent", needsToken: charge === "refused" };
      await show({ charge, words: words[charge], ...(answer ? evidenceIn(answer) : unsent) });
    });

  /** Whether the next tap only repeats one of this tab's, which another has settled. */
  const isRepeat =
    shown?.words === gate.words.elsewhere &&
    told.ended.get(watched ?? "") !== (shown.receipt && sdk.settlementOf(shown.receipt).id);
  /** Shows news that came between two steps. */
  const notice = (news?: Shown) => setShown(news);
  return { shown, isBusy, isRepeat, run, tap, notice };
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

export const isUnauthorized = (why: unknown): boolean => why instanceof sdk.Unknown && why.reason === "unauthorized";
