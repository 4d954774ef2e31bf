import { type AnyReceipt, accountOf, anchoredHeader, legsOf, settlementOf, shardName } from "@ridgeline/sdk";
import { Fragment } from "preact";
import { dated, grouped } from "../words.js";
import { Asked, type Desk, Link, PATIENCE } from "./asked.js";

/** Or an operation, such as a card's debit. */
export function Transfer({ id, ...desk }: Desk & { id: string }) {
  return (
    <section class="panel" aria-label="Transfer">
      <h2>
        Transfer <code>{id}</code>
      </h2>
      <Asked
        ask={() => desk.client.lookUp(id, PATIENCE).finally(desk.remember)}
        scopes="history:ADDRESS"
        access={desk.access}
      >
        {(receipt) => (receipt ? <Facts receipt={receipt} {...desk} /> : <p>The archive has nothing with this id.</p>)}
      </Asked>
    </section>
  );
}

function Facts({ receipt, genesis, lookUp }: Desk & { receipt: AnyReceipt }) {
  const { shard, height, time } = anchoredHeader(receipt);
  return (
    <>
      <dl>
        <dt>Outcome</dt>
        <dd>
          <b>{settlementOf(receipt).outcome.kind}</b>
        </dd>
        <dt>From</dt>
        <dd>
          <Link to={accountOf(receipt)} lookUp={lookUp} />
        </dd>
        {[...legsOf(receipt).entries()].map(([leg, { payee, amount, reference }]) => (
          <Fragment key={leg}>
            <dt>To</dt>
            <dd>
              <Link to={payee} lookUp={lookUp} />
            </dd>
            <dt>Amount</dt>
            <dd>{grouped(amount)}</dd>
            <dt>Reference</dt>
            <dd>{reference || "–"}</dd>
          </Fragment>
        ))}
        <dt>Block</dt>
        <dd>
          {grouped(height)} of shard {shardName(shard)}, dated {dated(time)}
        </dd>
      </dl>
      <p class="note">Its receipt was verified in this browser, against the genesis {genesis}.</p>
    </>
  );
}
