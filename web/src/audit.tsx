// X6: balances + money in flight = the supply.

import { useState } from "preact/hooks";
import { type Audit, type Books, call, isSilence, usePolled } from "./api.js";
import { clock, counted, grouped, sentence } from "./words.js";

const VERDICTS = {
  balanced: ["fast", "The books balance"],
  unbalanced: ["stalled", "The books do not balance"],
  unknown: ["slow", "It could not tell"],
};

export function AuditPanel({ bearer }: { bearer: string }) {
  const polled = usePolled<Audit>("v1/audit", bearer).value;
  // The answer to the button, shown until the next poll.
  const [started, setStarted] = useState<{ after?: Audit; audit?: Audit; error?: Error }>({});
  const start = () =>
    call<Audit>("POST", "v1/audit", bearer).then(
      (audit) => setStarted({ after: polled, audit }),
      (error: Error) => setStarted({ after: polled, error }),
    );
  const { running, last } = (started.after === polled && started.audit) || polled || {};
  const error = isSilence(started.error) && started.after !== polled ? undefined : started.error;
  const [tone, verdict] = last ? VERDICTS[last.verdict] : [];
  return (
    <section class="panel audit" aria-label="Audit">
      <div class="heading">
        <h2>Audit</h2>
        <button type="button" class="quiet" disabled={!!running} onClick={start}>
          {running ? `${sentence(running.step)}: ${running.done} of ${running.total}` : "Audit now"}
        </button>
      </div>
      {error && <p class="note">No audit was started: {error.message}</p>}
      {last ? (
        <>
          <h3 class={tone}>
            {verdict} <time dateTime={last.time}>at {clock(last.time)}</time>
          </h3>
          {last.remarks.map((remark) => (
            <p key={remark}>{sentence(remark)}</p>
          ))}
          {last.books && <Sum books={last.books} />}
        </>
      ) : (
        <p class="note">It verifies every shard's state, adds up every account again, and matches every stream.</p>
      )}
    </section>
  );
}

function Sum({ books }: { books: Books }) {
  const rows = [
    [`In ${counted(Number(books.accounts), "account")}`, grouped(books.balances)],
    [`In flight, on ${counted(books.streams, "stream")}`, `+ ${grouped(books.in_flight)}`],
    ["Seen in two shards as it moved", `− ${grouped(books.counted_twice)}`],
    ["The supply", grouped(books.supply)],
  ];
  return (
    <table>
      <tbody>
        {rows.map(([label, amount]) => (
          <tr key={label}>
            <td>{label}</td>
            <td class="number">{amount}</td>
          </tr>
        ))}
      </tbody>
    </table>
  );
}
