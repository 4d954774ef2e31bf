// A flat fare, which the account's own key pays by a transfer.

import { type Client, Wallet } from "@ridgeline/sdk";
import { useEffect, useMemo, useState } from "preact/hooks";
import { grouped, provenBy } from "../words.js";
import { isUnauthorized, merchantOf, type PageGate, provenBalance, type Station, useBarrier } from "./barrier.js";
import { Fares, NeedsToken, Outcome, Panels, Row } from "./panels.js";

const FARES = { Bus: 175n, Metro: 250n, "Private train": 1_000_000n };

export const flatCardOf = ({ genesis }: Client) => Wallet.demo(genesis, "wallet", 0);

/** `left` is the price of a fare that an earlier visit has left. */
export function FlatFare({ gate, left, ...station }: Station & { gate: PageGate; left?: bigint }) {
  const { client } = station;
  const [card, merchant] = useMemo(() => [flatCardOf(client), merchantOf(client)] as const, [client]);
  const [pending, setPending] = useState(left);
  const [chosen, choose] = useState(left ?? FARES.Metro);
  const refresh = () => gate.pendingPrice(card.address).then(setPending);
  const barrier = useBarrier(station, gate, refresh, card.address);
  const [{ shown, isBusy }, price] = [barrier, pending ?? chosen];
  const [needsToken, setNeedsToken] = useState(false);
  if (needsToken) return <NeedsToken {...station} barrier={barrier} />;
  return (
    <Panels station={station} shown={shown}>
      <Fares name="Fare" fares={FARES} chosen={price} choose={choose} disabled={isBusy || pending !== undefined} />
      <button type="button" class="reader" disabled={isBusy} onClick={() => barrier.tap(card, price)}>
        {barrier.isRepeat || pending !== undefined ? "Tap again" : "Tap"}
      </button>
      <Outcome {...barrier} />
      <table aria-label="Balances">
        <tbody>
          <Balance
            name="The card"
            account={card.address}
            station={station}
            after={shown}
            onUnauthorized={setNeedsToken}
          />
          <Balance name="The merchant" account={merchant} station={station} after={shown} />
        </tbody>
      </table>
    </Panels>
  );
}

/** Read anew after each tap, and at each visit. The client's read token makes it include that fare, whichever shard the account is on. */
function Balance({
  name,
  account,
  station,
  after,
  onUnauthorized,
}: {
  name: string;
  account: string;
  station: Station;
  after: unknown;
  onUnauthorized?(is: true): void;
}) {
  const [shown, show] = useState({ note: "", amount: "…" });
  const { client, kept } = station;
  const visit = location.hash;
  useEffect(() => {
    const stop = new AbortController();
    show((shown) => ({ ...shown, amount: "…" }));
    provenBalance({ client, kept }, account, { signal: stop.signal })
      .then(({ balance, reading }) => ({
        note: provenBy(reading.at.header),
        amount: grouped(balance),
      }))
      .catch((why) => {
        if (isUnauthorized(why)) onUnauthorized?.(true);
        return { note: "no proof came", amount: "unknown" };
      })
      .then((read) => stop.signal.aborted || show(read));
    return () => stop.abort();
  }, [client, kept, account, after, visit, onUnauthorized]);
  return <Row name={name} {...shown} />;
}
