// What the page's gates look like.

import type { Charge } from "@ridgeline/sdk";
import type { ComponentChildren } from "preact";
import { type Access, TokenForm } from "../token.js";
import { grouped, millis, sentence } from "../words.js";
import { type Barrier, isGatePage, type Station, type Words } from "./barrier.js";
import { Proof } from "./proof.js";

const WORDS: Record<Charge, Words> = {
  paid: ["Open", "That is final."],
  declined: ["Closed: declined", "Too little is available. That is final, and no money moved."],
  denied: ["Closed: denied", "The ledger does not let this key do that. That is final, and no money moved."],
  expired: ["Closed: expired", "The fare came too late. That is final, and no money moved."],
  "never-executed": ["Closed: never executed", "No money moved, and none will."],
  invalid: ["Closed: invalid", "What the card signed can never go through, so it was not sent."],
  unknown: [
    "Closed: unknown",
    "It may yet go through. Tap again: that sends the same bytes. If you leave, it is undone.",
  ],
  refunded: ["Refunded", "That fare was paid and had no ride, so the merchant has paid it back."],
  released: ["Released", "That hold had no ride, so it was let go. Nothing was charged."],
  refused: [
    "Closed: out of service",
    "The gateway refuses this gate's fares. Check its token and this machine's clock.",
  ],
};

export function Outcome({ shown, isBusy, idle = "Ready" }: Barrier & { idle?: string }) {
  const [headline, meaning] = shown
    ? (shown.words ?? WORDS[shown.charge])
    : [isBusy ? "Waiting for a receipt…" : idle, ""];
  return (
    <output class={shown?.charge}>
      <b>{headline}</b>
      <span class="note">{meaning}</span>
    </output>
  );
}

/** A fare that is still open is shown all the same. Behind another page it draws nothing, since that has its own form. */
export function NeedsToken({ barrier, ...access }: Access & { barrier?: Barrier }) {
  if (!isGatePage(location.hash)) return null;
  return (
    <>
      <TokenForm scopes="pay,balance:all,operate" {...access} />
      {barrier?.shown?.charge === "unknown" && !barrier.shown.needsToken && (
        <section class="panel barrier" aria-label="Barrier">
          <Outcome {...barrier} />
        </section>
      )}
    </>
  );
}

interface Choice {
  name: string;
  fares: Record<string, bigint>;
  chosen: bigint;
  choose(fare: bigint): void;
  disabled: boolean;
}

export function Fares({ name, fares, chosen, choose, disabled }: Choice) {
  return (
    <fieldset disabled={disabled} aria-label={name}>
      {Object.entries(fares).map(([label, fare]) => (
        <label key={label}>
          <input type="radio" name={name} checked={fare === chosen} onChange={() => choose(fare)} />
          {label} <b>{grouped(fare)}</b>
        </label>
      ))}
    </fieldset>
  );
}

/** The barrier's controls, beside the receipt. */
export function Panels({
  station,
  shown,
  children,
}: {
  station: Station;
  shown: Barrier["shown"];
  children: ComponentChildren;
}) {
  if (shown?.needsToken) return <NeedsToken {...station} />;
  return (
    <div class="gate">
      <section class="panel barrier" aria-label="Barrier">
        {children}
      </section>
      <section class="panel" aria-label="Receipt">
        <div class="heading">
          <h2>Receipt</h2>
          {shown?.receipt && shown.ms && <span class="note">signed, settled and verified in {millis(shown.ms)}</span>}
        </div>
        {shown?.receipt ? (
          <Proof receipt={shown.receipt} client={station.client} genesis={station.genesis} />
        ) : (
          <p class="note">
            {shown?.detail
              ? `There is none. ${sentence(shown.detail)}.`
              : "This page signs each fare, and opens the gate only for a receipt that it has verified."}
          </p>
        )}
      </section>
    </div>
  );
}

export function Row({ name, note, amount }: Record<"name" | "note" | "amount", string>) {
  return (
    <tr class="balance">
      <td>{name}</td>
      <td class="note">{note}</td>
      <td class="number">{amount}</td>
    </tr>
  );
}
