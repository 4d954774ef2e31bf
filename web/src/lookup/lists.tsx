// The archive's lists, a page at a time: an account's history, and its payments with a reference.

import type { ArchivedTransfer, Movement, Page, Paging } from "@ridgeline/sdk";
import type { ComponentChildren } from "preact";
import { useEffect, useState } from "preact/hooks";
import { dated, grouped, shortened } from "../words.js";
import { Asked, type Desk, isId, Link, Reference, ShortId } from "./asked.js";
import { go, type List, urlOf } from "./search.js";

const LINES = 20;

type Props = Desk & { account: string };

interface PagedProps<T> extends Props {
  list: List;
  ask(paging: Paging): Promise<Page<T>>;
  /** What an empty page lacks. */
  subject: string;
  children(items: T[]): ComponentChildren;
}

function Paged<T>({ list, ask, subject, children, account, search, access, remember }: PagedProps<T>) {
  const cursor = search[list];
  const paging = { cursor, limit: LINES, acceptGaps: true, acceptUnchecked: true };
  return (
    <Asked
      key={`${cursor} ${search.until}`}
      ask={(patience) => ask({ ...patience, ...paging }).finally(remember)}
      scopes={`history:${account}`}
      access={access}
    >
      {({ items, next, asOf, behind, wholeSince, unchecked }) => (
        <>
          {behind && <p role="alert">The archive is behind. It may lack anything after {dated(asOf)}.</p>}
          {wholeSince !== null && (
            <p role="alert">The archive has a gap. It may lack anything before {dated(wholeSince)}.</p>
          )}
          {items.length > 0 && children(items)}
          {items.length === 0 && !next && (
            <p>
              The archive has no {(cursor || search.until) && "earlier "}
              {subject}.
            </p>
          )}
          <div class="controls">
            {(cursor || search.until) && <a href={urlOf({ ...search, [list]: "", until: "" })}>Newest</a>}
            {next && <a href={urlOf({ ...search, [list]: next })}>Older</a>}
            <p class="note">
              As of {dated(asOf)}, on the archive's word{unchecked && ", and not checked against a proven balance"}.
              {items.length > 0 && " Choose a transfer to verify it."}
            </p>
          </div>
        </>
      )}
    </Asked>
  );
}

export function History(props: Props) {
  const { client, account, search } = props;
  const ask = async (paging: Paging) => {
    const from = search.until && !paging.cursor ? new Date(`${search.until}T23:59:59.999`) : undefined;
    return client.archive.history(account, { ...paging, from });
  };
  const jump = (event: SubmitEvent) => {
    event.preventDefault();
    go({ q: search.q, until: String(new FormData(event.currentTarget as HTMLFormElement).get("until")) });
  };
  return (
    <section class="panel" aria-label="History">
      <form class="controls" onSubmit={jump}>
        <h2>History</h2>
        <label>
          Up to
          <input key={search.until} name="until" type="date" max="9999-12-31" defaultValue={search.until} />
        </label>
        <button type="submit" class="quiet">
          Go
        </button>
      </form>
      <Paged {...props} list="history" ask={ask} subject="debit or credit">
        {(items) => <Lines {...props} last="Balance" lines={items.map(movementLine)} />}
      </Paged>
    </section>
  );
}

/** The archive keeps references by account, and apart for each direction. */
export function ByReference({ list, reference, ...props }: Props & { list: "sent" | "received"; reference: string }) {
  const [outgoing, title] = [list === "sent", list === "sent" ? "Sent" : "Received"];
  const search = (text: string, paging: Paging) =>
    props.client.archive.search(props.account, text, { ...paging, outgoing });
  /** Spaces around it were most likely pasted with it, unless some payment has them. */
  const ask = async (paging: Paging) => {
    const isExact =
      reference === reference.trim() || (await search(reference, { ...paging, cursor: undefined })).items.length > 0;
    return search(isExact ? reference : reference.trim(), paging);
  };
  return (
    <section class="panel" aria-label={title}>
      <h2>
        {title} with the reference “<bdi>{reference}</bdi>”
      </h2>
      <Paged {...props} list={list} ask={ask} subject="payment with exactly that reference">
        {(items) => <Lines {...props} last="Outcome" lines={items.map((it) => foundLine(it, outgoing))} />}
      </Paged>
    </section>
  );
}

interface Line {
  key: string;
  time: bigint;
  /** Null for a credit whose payer's block the archive lacks. */
  transfer: ArchivedTransfer | null;
  isDebit: boolean;
  amount: string;
  last: string;
}

function movementLine({ cursor, time, kind, amount, balance, transfer }: Movement): Line {
  const isDebit = kind === "debit";
  return {
    key: cursor,
    time,
    transfer,
    isDebit,
    amount: (isDebit ? "−" : "+") + grouped(amount),
    last: grouped(balance),
  };
}

function foundLine(transfer: ArchivedTransfer, isDebit: boolean): Line {
  const { id, leg, time, amount, outcome } = transfer;
  return { key: `${id} ${leg}`, time, transfer, isDebit, amount: grouped(amount), last: outcome };
}

/** Any payment may have an id as its reference. Only its receipt tells a refund. */
function RefundOf({ id, client, remember }: Desk & { id: string }) {
  const [isRefund, setRefund] = useState(false);
  useEffect(() => {
    const stop = new AbortController();
    client
      .lookUp(id, { signal: stop.signal })
      .finally(remember)
      .then((receipt) => {
        const action = receipt && "operation" in receipt ? receipt.operation.action : undefined;
        setRefund(action?.kind === "debit" && !!action.refund);
      }, console.warn);
    return () => stop.abort();
  }, [id, client, remember]);
  return isRefund ? "refund of " : null;
}

function Lines({ lines, last, ...desk }: Desk & { lines: Line[]; last: string }) {
  return (
    <table>
      <thead>
        <tr>
          <th>Time</th>
          <th>Transfer</th>
          <th>To or from</th>
          <th>Reference</th>
          <th class="number">Amount</th>
          <th class="number">{last}</th>
        </tr>
      </thead>
      <tbody>
        {lines.map(({ key, time, transfer, isDebit, amount, last: value }) => {
          const other = isDebit ? transfer?.payee : transfer?.payer;
          return (
            <tr key={key}>
              <td>{dated(time)}</td>
              <td>{transfer && <ShortId id={transfer.id} />}</td>
              <td data-label={isDebit ? "To" : "From"}>{other && <Link to={other} shown={shortened(other)} />}</td>
              <td data-label="Reference">
                {transfer && isId(transfer.reference) && <RefundOf {...desk} id={transfer.id} />}
                {transfer?.reference ? <Reference text={transfer.reference} /> : null}
              </td>
              <td class="number">
                <b>{amount}</b>
              </td>
              <td class="number" data-label={last}>
                {value}
              </td>
            </tr>
          );
        })}
      </tbody>
    </table>
  );
}
