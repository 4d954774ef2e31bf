// Every shard and seat at a glance. What is well stays quiet, and each state has a shape as well as a colour.

import { useRef, useState } from "preact/hooks";
import type { Fault, Pace, SeatState, Shard } from "./api.js";
import { FaultButtons, type Faults } from "./faults.js";
import { counted, grouped, shortened, titleOf } from "./words.js";

const STATES: Record<SeatState, string> = {
  leader: "leader",
  following: "following",
  "catching-up": "catching up",
  halted: "halted",
  down: "down",
};

const PACES: Record<Pace, string> = {
  fast: "Most blocks are final in one round, with all seven votes",
  slow: "Most blocks are final in two rounds, with five commits",
  stalled: "No block has been final for three seconds",
};

const FAULTS: Record<Fault, [word: string, meaning: string]> = {
  "wrong-time": ["wrong time", "Its blocks are dated more than ten seconds from the gateway's clock"],
  refusing: ["refusing", "Five of its validators would turn a fresh transfer away"],
};

const NO_QUORUM = ["no quorum", "Fewer than five of its validators are serving, as far as this gateway can tell"];

/** With no more than these there is room to show one in full, even if none was chosen. */
const FEW_SHARDS = 21;

export const isServing = ({ state }: { state: SeatState }) => state === "leader" || state === "following";

export const lacksQuorum = ({ seats }: Shard) => seats.filter(isServing).length < 5;

export function Shards({ shards, faults }: { shards: Shard[]; faults?: Faults }) {
  const [chosen, choose] = useState<string | null>(null);
  // Its buttons stop validators, so one table never takes another's place under the pointer, or for no reason.
  const { current: last } = useRef({ shard: "", isPointedAt: false });
  const [kept, isTroubled] = [
    shards.find((it) => it.shard === last.shard),
    (it: Shard) => it.fault || !it.seats.every(isServing),
  ];
  const obvious =
    kept && (last.isPointedAt || isTroubled(kept)) ? kept : (shards.find(isTroubled) ?? kept ?? shards[1]);
  const shown = shards.find((it) => it.shard === chosen) ?? (shards.length <= FEW_SHARDS ? obvious : undefined);
  last.shard = shown?.shard ?? "";
  const point = (isPointedAt: boolean) => () => Object.assign(last, { isPointedAt });
  return (
    <section class="panel" aria-label="Shards" onPointerEnter={point(true)} onPointerLeave={point(false)}>
      <div class="heading">
        <h2>Shards</h2>
        <ul class="legend">
          {Object.entries(STATES).map(([state, name]) => (
            <li key={state}>
              <i class={`seat ${state}`} /> {name}
            </li>
          ))}
        </ul>
      </div>
      <div class="shards">
        {shards.map((it) => (
          <Tile
            key={it.shard}
            shard={it}
            isChosen={it === shown}
            toggle={() => choose(it.shard === chosen ? null : it.shard)}
          />
        ))}
      </div>
      {shown && <Detail key={shown.shard} shard={shown} isChosen={shown.shard === chosen} faults={faults} />}
    </section>
  );
}

function Tile({ shard, isChosen, toggle }: { shard: Shard; isChosen: boolean; toggle(): void }) {
  const fault = shard.fault ? FAULTS[shard.fault] : shard.pace !== "stalled" && lacksQuorum(shard) && NO_QUORUM;
  const tone = fault ? "stalled" : shard.pace;
  const [word, meaning] = fault || [shard.pace, PACES[shard.pace]];
  const rate = shard.shard === "gov" || tone === "stalled" ? null : shard.transfers_per_s;
  // On a busy machine a whole shard may be on the slow path with nothing wrong. Only a missing seat calls for a look.
  const trouble = tone === "stalled" ? "stalled" : shard.seats.every(isServing) ? "" : "short";
  return (
    <button type="button" class={`shard ${trouble}`} data-shard={shard.shard} aria-pressed={isChosen} onClick={toggle}>
      <b title={titleOf(shard.shard)}>{shard.shard}</b>
      <span class={`pace ${tone}`} title={meaning}>
        {word}
      </span>
      <span class="rate">{rate !== null && `${grouped(rate)}/s`}</span>
      <span class="seats">
        {shard.seats.map(({ state, key }, seat) => (
          <i key={key} class={`seat ${state}`} role="img" title={`Seat ${seat}: ${STATES[state]}`} />
        ))}
      </span>
    </button>
  );
}

const reveal = (element: Element | null) => element?.scrollIntoView({ block: "nearest", behavior: "smooth" });

function Detail({ shard, isChosen, faults }: { shard: Shard; isChosen: boolean; faults?: Faults }) {
  const facts = [
    `epoch ${shard.epoch}, view ${shard.view}`,
    shard.shard !== "gov" && counted(shard.buckets, "bucket"),
    shard.fast_share !== null && `${Math.round(100 * shard.fast_share)}% of certificates are fast`,
    shard.role && shard.verdict && `to governance it is ${shard.role}, and ${shard.verdict}`,
  ];
  return (
    <div class="detail" ref={isChosen ? reveal : null}>
      <h3>{titleOf(shard.shard)}</h3>
      <p class="note">{facts.filter(Boolean).join(" · ")}</p>
      <table>
        <thead>
          <tr>
            <th>Seat</th>
            <th>State</th>
            <th>Endpoint</th>
            <th>Key</th>
            <th class="number">Final height</th>
            {faults && <th class="faults">Try a fault</th>}
          </tr>
        </thead>
        <tbody>
          {shard.seats.map(({ state, endpoint, key, height }, seat) => (
            <tr key={key}>
              <td>{seat}</td>
              <td>
                <i class={`seat ${state}`} /> {STATES[state]}
              </td>
              <td>{endpoint}</td>
              <td>
                <code title={key}>{shortened(key, 8)}</code>
              </td>
              <td class="number">{height === null ? "–" : grouped(height)}</td>
              {faults && <FaultButtons faults={faults} validator={key} />}
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}
