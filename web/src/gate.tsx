// A fare gate in the browser. The SDK signs here and verifies here: the gateway only carries bytes.

import { Client, decode, encode, type Payment, SignedTransfer, Wallet } from "@ridgeline/sdk";
import { useEffect, useMemo, useState } from "preact/hooks";
import { call, GATEWAY } from "./api.js";
import { Proof } from "./proof.js";
import { type Access, TokenForm } from "./token.js";
import { grouped, millis, sentence, shortened } from "./words.js";

const PATIENCE = { patienceMs: 3_000 };
const FARES = { Bus: 175n, Metro: 250n, "Private train": 1_000_000n };

const HEADLINES: Record<Payment["outcome"], [headline: string, meaning: string]> = {
  paid: ["Open", "Paid, and final."],
  declined: ["Closed: declined", "The card has too little. That is final, and no money moved."],
  expired: ["Closed: expired", "The fare reached its shard too late. That is final, and no money moved."],
  invalid: ["Closed: invalid", "This fare can never be paid."],
  unknown: ["Closed: unknown", "It may yet be paid. The next tap sends the same bytes, so it cannot be paid twice."],
};

export function GatePage(access: Access) {
  const linked = new URLSearchParams(location.search).get("genesis");
  const [state, setState] = useState<{ client: Client; pinned: string } | Error>();
  useEffect(() => {
    const connect = async () => {
      const pinned = linked ?? (await call<{ hash: string }>("GET", "v1/genesis", "")).hash;
      return { pinned, client: await Client.connect(pinned, { gateways: GATEWAY, bearer: access.bearer }, PATIENCE) };
    };
    connect().then(setState, setState);
  }, [linked, access.bearer]);

  if (!state) return <p class="note">Fetching the genesis…</p>;
  if (state instanceof Error) return <p class="panel">The gate cannot start: {state.message}.</p>;
  if (!state.client.genesis.derivedKeys) {
    return <p class="panel">This page taps a demo card, and this is not a demo network.</p>;
  }
  const source = linked
    ? "pinned by the link that you opened"
    : "taken on the gateway's word, since your link pins none";
  return <Gate {...access} client={state.client} genesis={`${shortened(state.pinned)}, ${source}`} />;
}

/** A signed fare is kept from before it is sent until its outcome is final, so that it outlasts a reload. */
function unsettledOf({ genesis }: Client) {
  const name = `unsettled fare on ${genesis.network}`;
  return {
    get() {
      const text = localStorage.getItem(name);
      return text === null ? null : decode(SignedTransfer, Uint8Array.from(JSON.parse(text)));
    },
    keep: (fare: SignedTransfer) => localStorage.setItem(name, JSON.stringify([...encode(SignedTransfer, fare)])),
    forget: () => localStorage.removeItem(name),
  };
}

function useDemoAccounts({ genesis }: Client) {
  const derive = () => ({
    card: Wallet.demo(genesis, "wallet", 0),
    merchant: Wallet.demo(genesis, "merchant", 0).address,
  });
  return useMemo(derive, [genesis]);
}

function Gate({ client, genesis, ...access }: Access & { client: Client; genesis: string }) {
  const unsettled = unsettledOf(client);
  const { card, merchant } = useDemoAccounts(client);
  const [amount, setAmount] = useState(FARES.Metro);
  const [isBusy, setBusy] = useState(false);
  const [last, setLast] = useState<{ payment: Payment; ms: number; bearer: string }>();

  const tap = async () => {
    setBusy(true);
    const began = performance.now();
    const fare = unsettled.get() ?? (await client.sign(card, { to: merchant, amount, reference: "console" }));
    unsettled.keep(fare);
    const payment = await client.pay(fare, PATIENCE);
    if (payment.outcome !== "unknown" || isBeyondAsking(payment)) unsettled.forget();
    setLast({ payment, ms: performance.now() - began, bearer: access.bearer });
    setBusy(false);
  };

  const [payment, waiting] = [last?.payment, !isBusy && unsettled.get()];
  if (payment?.outcome === "unknown" && payment.reason === "unauthorized" && last?.bearer === access.bearer) {
    return <TokenForm scopes="pay,balance:all,operate" {...access} />;
  }
  return (
    <div class="gate">
      <section class="panel barrier" aria-label="Barrier">
        <fieldset disabled={isBusy || !!waiting} aria-label="Fare">
          {Object.entries(FARES).map(([name, price]) => (
            <label key={name}>
              <input type="radio" name="fare" checked={price === amount} onChange={() => setAmount(price)} />
              {name} <b>{grouped(price)}</b>
            </label>
          ))}
        </fieldset>
        <button type="button" class="reader" disabled={isBusy} onClick={tap}>
          {waiting ? "Tap again" : "Tap"}
        </button>
        <Outcome payment={isBusy ? undefined : payment} idle={isBusy ? "Waiting for a receipt…" : "Ready"} />
        <Balances client={client} after={payment} />
      </section>
      <section class="panel" aria-label="Receipt">
        <div class="heading">
          <h2>Receipt</h2>
          {last && "receipt" in last.payment && (
            <span class="note">signed, settled and verified in {millis(last.ms)}</span>
          )}
        </div>
        {payment && "receipt" in payment ? (
          <Proof key={payment.receipt.settlement.id} receipt={payment.receipt} client={client} genesis={genesis} />
        ) : (
          <p class="note">
            {payment
              ? `There is none. ${sentence(payment.detail)}.`
              : "Tap the card. This page signs the fare, and opens the gate only for a receipt that it has verified."}
          </p>
        )}
      </section>
    </div>
  );
}

/** M3: no shard can execute it any more. A real gate would hand it to the back office; a demo card just goes on. */
function isBeyondAsking(payment: Payment): boolean {
  return payment.outcome === "unknown" && ["past-grace", "not-in-archive"].includes(payment.reason);
}

function Outcome({ payment, idle }: { payment?: Payment; idle: string }) {
  const [headline, meaning] = payment ? HEADLINES[payment.outcome] : [idle, ""];
  const isOver = payment && isBeyondAsking(payment);
  return (
    <output class={payment?.outcome}>
      <b>{headline}</b>
      <span class="note">{isOver ? "It is too old to be paid now. The next tap is a new fare." : meaning}</span>
    </output>
  );
}

function Balances({ client, after }: { client: Client; after?: Payment }) {
  const { card, merchant } = useDemoAccounts(client);
  return (
    <table aria-label="Balances">
      <tbody>
        <Balance name="The card" account={card.address} client={client} after={after} />
        <Balance name="The merchant" account={merchant} client={client} after={after} />
      </tbody>
    </table>
  );
}

/** Read anew after each tap. The client's read token makes it include that fare, whichever shard the account is on. */
function Balance({ name, account, client, after }: { name: string; account: string; client: Client; after?: Payment }) {
  const [shown, show] = useState({ where: "", amount: "…" });
  useEffect(() => {
    const stop = new AbortController();
    show((shown) => ({ ...shown, amount: "…" }));
    client
      .balance(account, { signal: stop.signal })
      .then(({ balance, reading }) => ({
        where: `proven by shard ${reading.at.header.shard}`,
        amount: grouped(balance),
      }))
      .catch(() => ({ where: "no proof came", amount: "unknown" }))
      .then((read) => stop.signal.aborted || show(read));
    return () => stop.abort();
  }, [client, account, after]);
  return (
    <tr class="balance">
      <td title={account}>{name}</td>
      <td class="note">{shown.where}</td>
      <td class="number">{shown.amount}</td>
    </tr>
  );
}
