// A fare gate in the browser. The SDK signs here and verifies here: the gateway only carries bytes. It follows the rules
// of "One ride, one charge" in docs/gateway.md, and trusts no gateway to say that a fare was never executed.

import { Client, isPastGrace, type Payment, Wallet } from "@ridgeline/sdk";
import { useEffect, useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import { call, GATEWAY } from "./api.js";
import { Keeper, type Kept } from "./kept.js";
import { Proof } from "./proof.js";
import { type Access, TokenForm } from "./token.js";
import { grouped, millis, sentence, shortened } from "./words.js";

const PATIENCE = { patienceMs: 3_000 };
/** Between two questions after a fare that is unsettled. */
const PAUSE_MS = 2_000;
const FARES = { Bus: 175n, Metro: 250n, "Private train": 1_000_000n };

const HEADLINES: Record<Payment["outcome"] | "honoured", [headline: string, meaning: string]> = {
  paid: ["Open", "Paid, and final."],
  declined: ["Closed: declined", "The card has too little. That is final, and no money moved."],
  expired: ["Closed: expired", "The fare reached its shard too late. That is final, and no money moved."],
  "never-executed": ["Closed: never executed", "No money moved, and none will."],
  invalid: ["Closed: barred", "The fare that this page kept is damaged, and may have been paid."],
  honoured: ["Open: honoured", "Nobody can tell whether this fare was paid. It gets its ride, at the operator's risk."],
  unknown: ["Closed: unknown", "It may yet be paid. The next tap sends the same bytes, so it cannot be paid twice."],
};

interface Start {
  client: Client;
  keeper: Keeper;
  /** What an earlier visit has left. */
  left: Kept | null;
}

interface Tap {
  fare: Kept["fare"];
  payment: Payment;
  /** Its fare is settled, or honoured. */
  isOver: boolean;
  ms: number;
  bearer: string;
}

export function GatePage(access: Access) {
  const linked = new URLSearchParams(location.search).get("genesis");
  const [state, setState] = useState<(Start & { pinned: string }) | Error>();
  useEffect(() => {
    const connect = async () => {
      const pinned = linked ?? (await call<{ hash: string }>("GET", "v1/genesis", "")).hash;
      const client = await Client.connect(pinned, { gateways: GATEWAY, bearer: access.bearer }, PATIENCE);
      const keeper = await Keeper.open(client);
      return { pinned, client, keeper, left: await keeper.get() };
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
  return <Gate {...access} {...state} genesis={`${shortened(state.pinned)}, ${source}`} />;
}

function useDemoAccounts({ genesis }: Client) {
  const derive = () => ({
    card: Wallet.demo(genesis, "wallet", 0),
    merchant: Wallet.demo(genesis, "merchant", 0).address,
  });
  return useMemo(derive, [genesis]);
}

function Gate({ client, keeper, left, genesis, ...access }: Access & Start & { genesis: string }) {
  const { card, merchant } = useDemoAccounts(client);
  const [kept, setKept] = useState(left);
  const [amount, setAmount] = useState(kept?.fare.transfer.amount ?? FARES.Metro);
  const [isBusy, setBusy] = useState(false);
  const [last, setLast] = useState<Tap>();
  const [lastDrawn, setLastDrawn] = useState<typeof last>();
  const forgetting = useRef(Promise.resolve());

  const tap = async () => {
    setBusy(true);
    await forgetting.current;
    const began = performance.now();
    const sign = () => client.sign(card, { to: merchant, amount, reference: "console" });
    const held = (await keeper.get()) ?? (await keeper.keep(await sign()));
    // Another tab may have left it. It stands only for a ride at its own price.
    const payment = held.fare.transfer.amount === amount ? await keeper.pay(held, PATIENCE) : undefined;
    setAmount(held.fare.transfer.amount);
    // Rule 5. For want of a token, the page shows no barrier to open.
    const isInDoubt = payment?.outcome === "unknown" && payment.reason !== "unauthorized";
    const isOver = isInDoubt ? isPastGrace(held.fare.transfer) : !!payment && "receipt" in payment;
    setKept(isOver ? null : held);
    setLast(payment && { fare: held.fare, payment, isOver, ms: performance.now() - began, bearer: access.bearer });
    setBusy(false);
  };

  // Rule 2: a settled fare is forgotten only once its outcome is on the screen. Until then no tap may replace that.
  useLayoutEffect(() => {
    if (!last?.isOver) return;
    const drawn = new Promise((done) => requestAnimationFrame(() => requestAnimationFrame(done)));
    forgetting.current = drawn.then(() => keeper.forget(last.fare)).then(setKept);
    drawn.then(() => setLastDrawn(last));
  }, [keeper, last]);
  const isUndrawn = !!last?.isOver && last !== lastDrawn;

  // What it learns is kept for the next tap.
  useEffect(() => {
    if (!kept || isBusy) return;
    const stop = new AbortController();
    const ask = async () => {
      const held = await keeper.get();
      if (held) await keeper.pay(held, { ...PATIENCE, signal: stop.signal });
      if (!stop.signal.aborted) timer = setTimeout(ask, PAUSE_MS);
    };
    let timer = setTimeout(ask, PAUSE_MS);
    return () => {
      stop.abort();
      clearTimeout(timer);
    };
  }, [keeper, kept, isBusy]);

  const settleAsOperator = () => {
    if (last) keeper.forget(last.fare).then(setKept);
    setLast(undefined);
  };

  const [payment, waiting] = [last?.payment, !isBusy && kept];
  const isHonoured = last?.payment.outcome === "unknown" && last.isOver;
  const outcome = isBusy ? undefined : isHonoured ? "honoured" : payment?.outcome;
  const isBarred = outcome === "invalid";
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
        <button type="button" class="reader" disabled={isBusy || isUndrawn} onClick={tap}>
          {waiting && !isBarred ? "Tap again" : "Tap"}
        </button>
        <Outcome outcome={outcome} idle={isBusy ? "Waiting for a receipt…" : "Ready"} />
        {isBarred && (
          <button type="button" onClick={settleAsOperator}>
            As the operator, write that fare off
          </button>
        )}
        <Balances client={client} keeper={keeper} after={payment} />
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

function Outcome({ outcome, idle }: { outcome?: keyof typeof HEADLINES; idle: string }) {
  const [headline, meaning] = outcome ? HEADLINES[outcome] : [idle, ""];
  return (
    <output class={outcome}>
      <b>{headline}</b>
      <span class="note">{meaning}</span>
    </output>
  );
}

interface Reader {
  client: Client;
  keeper: Keeper;
  after?: Payment;
}

function Balances(reader: Reader) {
  const { card, merchant } = useDemoAccounts(reader.client);
  return (
    <table aria-label="Balances">
      <tbody>
        <Balance name="The card" account={card.address} {...reader} />
        <Balance name="The merchant" account={merchant} {...reader} />
      </tbody>
    </table>
  );
}

/** Read anew after each tap. The client's read token makes it include that fare, whichever shard the account is on. */
function Balance({ name, account, client, keeper, after }: Reader & { name: string; account: string }) {
  const [shown, show] = useState({ where: "", amount: "…" });
  useEffect(() => {
    const stop = new AbortController();
    show((shown) => ({ ...shown, amount: "…" }));
    // Q2: the read starts from the kept token, and is in it before it is shown.
    keeper
      .get()
      .then(() => client.balance(account, { signal: stop.signal }))
      .finally(() => keeper.get())
      .then(({ balance, reading }) => ({
        where: `proven by shard ${reading.at.header.shard}`,
        amount: grouped(balance),
      }))
      .catch(() => ({ where: "no proof came", amount: "unknown" }))
      .then((read) => stop.signal.aborted || show(read));
    return () => stop.abort();
  }, [client, keeper, account, after]);
  return (
    <tr class="balance">
      <td title={account}>{name}</td>
      <td class="note">{shown.where}</td>
      <td class="number">{shown.amount}</td>
    </tr>
  );
}
