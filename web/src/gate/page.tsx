// Fare gates in the browser. The SDK signs here and verifies here: the gateway only carries bytes.

import { idOf } from "@ridgeline/sdk";
import { useEffect, useRef, useState } from "preact/hooks";
import { onceHeard } from "../api.js";
import { connect } from "../connection.js";
import type { Access } from "../token.js";
import { ASK_MS, PATIENCE, PageGate } from "./barrier.js";
import { FlatFare, flatCardOf } from "./flat.js";
import { Journey } from "./journey.js";
import { Kept } from "./kept.js";
import { pause, repeat } from "./repeat.js";

async function start(bearer: string) {
  const { client, genesis } = await connect(bearer, PATIENCE);
  if (!client.genesis.derivedKeys) throw new Error("it taps demo cards, and this is not a demo network");
  const kept = await Kept.open(client.genesis.network);
  await kept.share(client.readToken);
  const gate = new PageGate({ client, kept });
  const left = await gate.pendingPrice(flatCardOf(client).address);
  return { client, kept, gate, left, bearer, genesis };
}

/** Rule 4, for both gates. `tell` hears after each round why it has failed, or nothing. */
async function keepAsking(gate: PageGate, signal: AbortSignal, tell: (trouble?: Error) => void): Promise<void> {
  const round = async () => {
    for await (const { fare, charge } of gate.askAfterUnsettled()) await gate.noteEnd(idOf(fare), charge);
  };
  await pause(ASK_MS);
  await repeat(ASK_MS, signal, () => round().then(() => tell(), tell));
}

export function GatePage({ isJourney, bearer, onToken }: Access & { isJourney: boolean }) {
  const [state, setState] = useState<Awaited<ReturnType<typeof start>> | Error>();
  const [trouble, setTrouble] = useState<Error>();
  const wasJourneySeen = useRef(false);
  wasJourneySeen.current ||= isJourney;
  useEffect(() => {
    const stop = new AbortController();
    const onSilence = (error: Error) => stop.signal.aborted || setState(error);
    onceHeard(() => start(bearer), onSilence, stop.signal)
      .then((started) => {
        if (!stop.signal.aborted) setState(started);
        return keepAsking(started.gate, stop.signal, setTrouble);
      })
      .catch((error) => stop.signal.aborted || setState(error));
    return () => stop.abort();
  }, [bearer]);

  if (!state) return <p class="note">Fetching the genesis…</p>;
  if (state instanceof Error) return <p class="panel">The gate cannot start: {state.message}.</p>;
  return (
    <div key={state.bearer}>
      <nav class="kinds" aria-label="Kind of fare">
        <a href="#gate" aria-current={!isJourney && "page"}>
          A flat fare
        </a>
        <a href="#gate/card" aria-current={isJourney && "page"}>
          In and out, and a lost card
        </a>
      </nav>
      {trouble && <p role="alert">Fares that had no ride are not being refunded: {trouble.message}. It tries again.</p>}
      <div hidden={isJourney}>
        <FlatFare {...state} onToken={onToken} />
      </div>
      <div hidden={!isJourney}>
        {wasJourneySeen.current && <Journey {...state} isInView={isJourney} onToken={onToken} />}
      </div>
    </div>
  );
}
