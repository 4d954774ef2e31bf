// A card that taps in and out, and is lost. The page plays the card, both gates, the back office and the issuer.

import * as sdk from "@ridgeline/sdk";
import { useCallback, useEffect, useMemo, useRef, useState } from "preact/hooks";
import { grouped, provenBy, shortened } from "../words.js";
import {
  ASK_MS,
  isUnauthorized,
  officeOf,
  PATIENCE,
  PageGate,
  provenBalance,
  type Station,
  shownFor,
  useBarrier,
  type Words,
} from "./barrier.js";
import { holdOf, unsettledCapture, useTapOut } from "./capture.js";
import { Fares, NeedsToken, Outcome, Panels, Row } from "./panels.js";
import { useRepeat } from "./repeat.js";

const EXITS = { "1 zone": 180n, "3 zones": 420n, Airport: 900n };
const HIGHEST = EXITS.Airport;
const DAILY_LIMIT = 9_000n;
const HOLD_MS = 4 * 3_600_000;
/** Where the page keeps the secret of the card, and of the last that was lost, with its authorization. */
const [SEED, LOST_SEED, LOST_ID] = ["journey/seed", "journey/lost-seed", "journey/lost-id"];

const STOPPED: Words = ["Closed: denied", "That card is closed. Whoever found it can spend nothing."];

function castOf(station: Pick<Station, "client" | "kept">) {
  const [owner, office] = [sdk.Wallet.demo(station.client.genesis, "wallet", 1), officeOf(station.client)];
  return { owner, office, gate: new PageGate(station, { key: office.address, lastsMs: HOLD_MS }) };
}

/** The ledger says which card is open and whether it has tapped in, so a reload loses nothing. */
async function look(station: Pick<Station, "client" | "kept">, { owner, office, gate }: ReturnType<typeof castOf>) {
  const read = await provenBalance(station, owner.address);
  const [seed, lostSeed, lostId] = await Promise.all([SEED, LOST_SEED, LOST_ID].map((it) => station.kept.read(it)));
  const openFor = (signer: sdk.Wallet) => {
    const record = read.authorizations.find(({ key }) => key === signer.address);
    return record && { account: owner.address, authorization: record.id, signer, record };
  };
  const card = seed && openFor(new sdk.Wallet(seed));
  const authorization = new TextDecoder().decode(lostId);
  const isLost = lostSeed && lostId && authorization !== card?.authorization;
  const lost = isLost ? { account: owner.address, authorization, signer: new sdk.Wallet(lostSeed) } : undefined;
  const isPending = !!card && (await gate.pendingPrice(card.signer.address)) !== undefined;
  const hold = openFor(office);
  // Rule 2: the gate forgets a hold once it has opened for it. In this order, none is missed as it expires.
  const kept = [...(await station.kept.list("unsettled")), ...(await station.kept.list("unused"))];
  const hasEntered = !!hold && !kept.some((path) => path.endsWith(hold.authorization));
  return { read, seed, card, lost, hold, isPending, hasEntered };
}

type Sight = Awaited<ReturnType<typeof look>>;

export function Journey({ isInView, ...station }: Station & { isInView: boolean }) {
  const { client, kept } = station;
  const cast = useMemo(() => castOf({ client, kept }), [client, kept]);
  const [sight, setSight] = useState<Sight | Error>();
  const [fare, setFare] = useState(EXITS["3 zones"]);
  /** The hold of a tap out whose outcome has not been shown. The ledger may have closed it already. */
  const [leaving, setLeaving] = useState<sdk.Authority>();
  /** The key of the latest card. Its fares are followed even while no proof of the account comes. */
  const [cardKey, setCardKey] = useState<string>();
  const { current: looks } = useRef({ begun: 0, shown: 0 });
  /** If it fails after news, the last sight is outdated. Otherwise that stays, with the time of its proof. */
  const refresh = useCallback(
    async (isAfterNews = true) => {
      const number = ++looks.begun;
      const [signed, seed] = await Promise.all([unsettledCapture(kept), kept.read(SEED)]);
      setCardKey(seed && new sdk.Wallet(seed).address);
      setLeaving(signed && { account: cast.owner.address, authorization: holdOf(signed), signer: cast.office });
      const sight = await look({ client, kept }, cast).catch((why: Error) => why);
      if (number < looks.shown || (sight instanceof Error && !isAfterNews)) return;
      looks.shown = number;
      setSight(sight);
    },
    [client, kept, cast],
  );
  useEffect(() => void refresh().catch(setSight), [refresh]);
  const seen = sight instanceof Error ? undefined : sight;
  const { card, lost, hold, isPending, hasEntered } = seen ?? {};
  const barrier = useBarrier(station, cast.gate, refresh, cardKey);
  const tapOut = useTapOut(station, barrier, refresh);
  // Another tab or browser may change the account, and so may a step whose receipt never came.
  useRepeat(ASK_MS, isInView && !barrier.isBusy, [refresh], () => refresh(false));

  const submit = async (by: sdk.Wallet | sdk.Authority, intent: sdk.Intent, words?: Words) =>
    shownFor(await client.submit(await client.signOperation(by, intent), PATIENCE), words);

  // It closes every card, so also one that was issued in another browser, or with no receipt.
  const issue = ({ read, seed, card }: Sight) =>
    barrier.run(async (show) => {
      if (card && seed) {
        await kept.write(LOST_SEED, seed);
        await kept.write(LOST_ID, new TextEncoder().encode(card.authorization));
      }
      for (const { id } of read.authorizations.filter((it) => sdk.kindOf(it) === "card")) {
        const closed = await submit(cast.owner, { kind: "close", authorization: id });
        if (closed.charge !== "paid" && closed.charge !== "denied") return show(closed);
      }
      const next = sdk.Wallet.newSeed();
      await kept.write(SEED, next);
      const words: Words = card
        ? ["Card replaced", "The owner closed the lost card, and authorized a new key. The money stays."]
        : ["Card issued", `The owner authorized its key for ${grouped(DAILY_LIMIT)} a day.`];
      const key = new sdk.Wallet(next).address;
      await show(await submit(cast.owner, { kind: "card", key, limit: DAILY_LIMIT, periodS: 86_400 }, words));
    });

  if (isUnauthorized(sight)) return <NeedsToken {...station} barrier={barrier} />;
  /** A button's properties. It is off while `subject` is missing. */
  const acts = <T,>(subject: T | undefined | false, act: (subject: T) => unknown) => ({
    disabled: barrier.isBusy || !subject,
    onClick: () => subject && act(subject),
  });
  return (
    <Panels station={station} shown={barrier.shown}>
      <Fares name="Exit" fares={EXITS} chosen={fare} choose={setFare} disabled={barrier.isBusy} />
      <div class="choices">
        <button
          type="button"
          class="reader"
          {...acts(!leaving && (isPending || !hold) && card, (it) => barrier.tap(it, HIGHEST))}
        >
          Tap in
        </button>
        <button type="button" class="reader" {...acts(leaving ?? (hasEntered && hold), (it) => tapOut(it, fare))}>
          Tap out
        </button>
      </div>
      <Outcome {...barrier} idle={seen ? undefined : "Waiting for a proof of the account…"} />
      <div class="choices">
        <button type="button" class="quiet" {...acts(!isPending && seen, issue)}>
          {card ? "Report the card lost" : "Issue a card"}
        </button>
        <button type="button" class="quiet" {...acts(lost, (it) => barrier.tap(it, HIGHEST, { denied: STOPPED }))}>
          Try the lost card
        </button>
      </div>
      {seen && <Account {...seen} />}
      {sight instanceof Error && (
        <p class="note" title={sight.message}>
          No proof of the account has come yet.
        </p>
      )}
    </Panels>
  );
}

function Account({ read: { balance, available, reading }, card, hold, hasEntered }: Sight) {
  const { time } = reading.at.header;
  const heldFor = hasEntered ? "until the exit" : "it has had no ride";
  return (
    <table aria-label="Account">
      <tbody>
        <Row name="Balance" note={provenBy(reading.at.header)} amount={grouped(balance)} />
        <Row name="Held" note={hold ? heldFor : ""} amount={grouped(hold?.record.limit ?? 0)} />
        <Row name="Available" note="less holds and deposits" amount={grouped(available)} />
        <Row
          name="The card's limit"
          note={card ? `left today for ${shortened(card.signer.address)}` : "no card yet"}
          amount={grouped(card ? sdk.remainingOf(card.record, time) : 0)}
        />
      </tbody>
    </table>
  );
}
