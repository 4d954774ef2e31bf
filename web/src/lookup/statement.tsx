// An account's statement, as the CSV file that `ridgeline statement` prints. Only a whole one is saved.

import type { CsvLine, Patience } from "@ridgeline/sdk";
import { useState } from "preact/hooks";
import { counted, dated } from "../words.js";
import { Asked, type Desk, download } from "./asked.js";

/** A browser keeps a blob outside the page's memory, so a long statement is gathered in those. */
const LINES_IN_A_BLOB = 10_000;

type Days = Record<"day" | "lastDay" | "zone", string>;

export function Statement(props: Desk & { account: string }) {
  const [asked, setAsked] = useState<Days & { count: number }>();
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    const days = Object.fromEntries(new FormData(event.currentTarget as HTMLFormElement)) as Days;
    setAsked({ ...days, count: (asked?.count ?? 0) + 1 });
  };
  // Sweden writes dates as a date's input takes them.
  const [today] = useState(new Date().toLocaleDateString("sv"));
  return (
    <section class="panel" aria-label="Statement">
      <form class="controls" onSubmit={submit}>
        <h2>Statement</h2>
        <label>
          From
          <input name="day" type="date" defaultValue={today} required />
        </label>
        <label>
          To
          <input name="lastDay" type="date" defaultValue={today} required />
        </label>
        <label>
          Time zone
          <input name="zone" defaultValue={Intl.DateTimeFormat().resolvedOptions().timeZone} required />
        </label>
        <button type="submit" class="quiet">
          Download CSV
        </button>
      </form>
      {asked && <Download key={asked.count} days={asked} {...props} />}
    </section>
  );
}

function Download({
  days: { day, lastDay, zone },
  account,
  client,
  access,
  remember,
}: Desk & { account: string; days: Days }) {
  const [progress, setProgress] = useState(0);
  const save = async (patience: Patience) => {
    const period = { ...patience, lastDay, zone: zone.trim(), acceptUnchecked: true };
    const blobs: Blob[] = [];
    let [lines, movements, end]: [string[], number, CsvLine?] = [[], 0];
    for await (end of client.archive.statementCsv(account, day, period)) {
      if (end.kind === "debit" || end.kind === "credit") movements += 1;
      if (lines.push(`${end.text}\n`) < LINES_IN_A_BLOB) continue;
      blobs.push(new Blob(lines));
      lines = [];
      setProgress(movements);
    }
    await remember();
    const name = `statement-${account.slice(0, 14)}-${day}-${lastDay}.csv`;
    download(name, new Blob([...blobs, ...lines], { type: "text/csv" }));
    return { name, movements, ...end };
  };
  const waiting = progress ? `${counted(progress, "movement")} so far…` : undefined;
  return (
    <Asked ask={save} scopes={`history:${account}`} access={access} waiting={waiting}>
      {({ name, movements, kind, unchecked, wholeSince }) => (
        <>
          <p>
            Saved {name}, with {counted(movements, "movement")}.{kind === "so far" && " Its last day is not over."}
          </p>
          {unchecked && <p role="alert">It was not checked against a proven balance, and may lack movements.</p>}
          {wholeSince && <p role="alert">It lacks what came before the recovery of {dated(wholeSince)}.</p>}
        </>
      )}
    </Asked>
  );
}
