import { kindOf, type Movement, shardName } from "@ridgeline/sdk";
import { dated, grouped, shortened } from "../words.js";
import { Asked, type Desk, Link, PATIENCE } from "./asked.js";

const LINES = 20;

export function Account({ account, client, genesis, access, lookUp, remember }: Desk & { account: string }) {
  const history = () =>
    client.archive
      .history(account, { ...PATIENCE, limit: LINES, acceptGaps: true, acceptUnchecked: true })
      .finally(remember);
  return (
    <>
      <section class="panel" aria-label="Account">
        <h2>
          Account <code>{account}</code>
        </h2>
        <Asked
          ask={() => client.balance(account, PATIENCE).finally(remember)}
          scopes={`balance:${account}`}
          access={access}
        >
          {({ balance, available, authorizations, reading }) => (
            <>
              <dl>
                <dt>Balance</dt>
                <dd>{grouped(balance)}</dd>
                <dt>Available</dt>
                <dd>{grouped(available)}</dd>
                <dt>Authorizations</dt>
                <dd>{authorizations.map((it) => kindOf(it)).join(", ") || "none"}</dd>
                <dt>Shard</dt>
                <dd>{shardName(reading.at.header.shard)}</dd>
              </dl>
              <p class="note">Verified in this browser, against the genesis {genesis}.</p>
            </>
          )}
        </Asked>
      </section>
      <section class="panel" aria-label="History">
        <h2>History</h2>
        <Asked ask={history} scopes={`history:${account}`} access={access}>
          {({ items, asOf, behind, wholeSince, unchecked }) => (
            <>
              {behind && <p role="alert">The archive is behind. It may lack anything after {dated(asOf)}.</p>}
              {wholeSince !== null && (
                <p role="alert">The archive has a gap. It may lack anything before {dated(wholeSince)}.</p>
              )}
              {items.length > 0 ? (
                <Movements items={items} lookUp={lookUp} />
              ) : (
                <p>The archive has no debit or credit up to {dated(asOf)}.</p>
              )}
              <p class="note">
                The latest {LINES} at most, as of {dated(asOf)}, on the archive's word
                {unchecked && ", and not checked against a proven balance"}. Choose a transfer to verify it.
              </p>
            </>
          )}
        </Asked>
      </section>
    </>
  );
}

function Movements({ items, lookUp }: { items: Movement[] } & Pick<Desk, "lookUp">) {
  const link = (to?: string) => to && <Link to={to} shown={shortened(to)} lookUp={lookUp} />;
  return (
    <table>
      <thead>
        <tr>
          <th>Time</th>
          <th>Transfer</th>
          <th>To or from</th>
          <th>Reference</th>
          <th class="number">Amount</th>
          <th class="number">Balance</th>
        </tr>
      </thead>
      <tbody>
        {items.map(({ cursor, time, kind, amount, balance, transfer }) => (
          <tr key={cursor}>
            <td>{dated(time)}</td>
            <td>{link(transfer?.id)}</td>
            <td>{link(kind === "debit" ? transfer?.payee : transfer?.payer)}</td>
            <td>{transfer?.reference}</td>
            <td class="number">{(kind === "debit" ? "−" : "+") + grouped(amount)}</td>
            <td class="number">{grouped(balance)}</td>
          </tr>
        ))}
      </tbody>
    </table>
  );
}
