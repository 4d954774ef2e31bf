// An account's balance, its control and its open authorizations, all from one proof.

import * as sdk from "@ridgeline/sdk";
import { counted, dated, grouped } from "../words.js";
import { Asked, Copy, type Desk, Link, ShortId } from "./asked.js";

/** In microseconds. The year 9999 is as good as never, and a `Date` cannot hold all that the ledger can. */
const LAST_DATE = BigInt(Date.UTC(9999, 0)) * 1000n;
const PERIODS = [
  ["day", 86_400],
  ["hour", 3_600],
  ["minute", 60],
] as const;

export function Account({ account, client, genesis, access, remember }: Desk & { account: string }) {
  return (
    <section class="panel" aria-label="Account">
      <h2>
        Account <code>{account}</code> <Copy text={account} />
      </h2>
      <Asked
        ask={(patience) => client.balance(account, patience).finally(remember)}
        scopes={`balance:${account}`}
        access={access}
      >
        {({ balance, available, authorizations, reading }) => {
          const { key, controller, isFrozen } = sdk.controlOf(account, authorizations);
          const { shard, time } = reading.at.header;
          return (
            <>
              <dl>
                <dt>Balance</dt>
                <dd>{grouped(balance)}</dd>
                <dt>Available</dt>
                <dd>{grouped(available)}</dd>
                <dt>Frozen</dt>
                <dd>{isFrozen ? <b class="frozen">Yes. It receives, and pays only its open holds</b> : "No"}</dd>
                <dt>Controller</dt>
                <dd>{controller ? <Link to={controller} /> : "None"}</dd>
                {key !== account && (
                  <>
                    <dt>New key</dt>
                    <dd>
                      <code>{key}</code>
                    </dd>
                  </>
                )}
              </dl>
              <Authorizations records={authorizations.filter((it) => !sdk.isControl(it))} time={time} />
              <p class="note">
                As of {dated(time)}, in shard {sdk.shardName(shard)}. Verified in this browser, against the genesis{" "}
                {genesis}.
              </p>
            </>
          );
        }}
      </Asked>
    </section>
  );
}

export function limitOf({ limit, periodS }: { limit: bigint; periodS: number }): string {
  if (periodS === 0) return grouped(limit);
  const [unit, seconds] = PERIODS.find(([, seconds]) => periodS % seconds === 0) ?? ["second", 1];
  return `${grouped(limit)} per ${periodS === seconds ? unit : counted(periodS / seconds, unit)}`;
}

export const expiryOf = (until: bigint): string => (until > LAST_DATE ? "never" : dated(until));

function kindOf(record: sdk.Authorization): string {
  if (sdk.isKeyDeposit(record)) return "deposit for idempotency keys";
  return sdk.isLien(record) ? "lien" : sdk.kindOf(record);
}

function Authorizations({ records, time }: { records: sdk.Authorization[]; time: bigint }) {
  if (records.length === 0) return <p>It has no open card, mandate or hold.</p>;
  return (
    <table aria-label="Cards and holds">
      <thead>
        <tr>
          <th>Kind</th>
          <th>Id</th>
          <th class="number">Limit</th>
          <th class="number">Used</th>
          <th class="number">Left</th>
          <th>Expires</th>
        </tr>
      </thead>
      <tbody>
        {records.map((it) => (
          <tr key={it.id}>
            <td>
              <b>{kindOf(it)}</b>
            </td>
            <td>{!sdk.isKeyDeposit(it) && !sdk.isLien(it) && <ShortId id={it.id} />}</td>
            <td class="number" data-label="Limit">
              {limitOf(it)}
            </td>
            <td class="number" data-label="Used">
              {grouped(it.limit - sdk.remainingOf(it, time))}
            </td>
            <td class="number" data-label="Left">
              {grouped(sdk.remainingOf(it, time))}
            </td>
            <td data-label="Expires">
              {sdk.isKeyDeposit(it) ? "as its keys do" : expiryOf(it.until)}
              {time > it.until && <b>, {it.reserve ? "overdue" : "lapsed"}</b>}
            </td>
          </tr>
        ))}
      </tbody>
    </table>
  );
}
