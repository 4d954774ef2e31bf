// The operator's page: is anything wrong, and since when?

import { needsToken, type Overview, type Shard, usePolled } from "./api.js";
import { AuditPanel } from "./audit.js";
import { Chart } from "./chart.js";
import { Decisions } from "./decisions.js";
import { FAULTS, type Faults } from "./faults.js";
import { isServing, lacksQuorum, Shards } from "./shards.js";
import { type Access, TokenForm } from "./token.js";
import { clock, counted, grouped, millis, titleOf } from "./words.js";

export function NetworkPage(access: Access) {
  const { value: overview, error } = usePolled<Overview>("v1/overview", access.bearer);
  const faults = usePolled<Faults>(FAULTS, "").value;
  if (needsToken(error)) return <TokenForm scopes="operate" {...access} />;
  if (!overview) return <p class="note">{error ? "The gateway does not answer." : "Asking every validator…"}</p>;

  const { samples, shards } = overview;
  const [tone, headline] = error
    ? ["stalled", `The gateway does not answer. This is how things were at ${clock(overview.time)}`]
    : summary(shards);
  const seats = shards.flatMap((shard) => shard.seats);
  const unknown = samples.reduce((sum, sample) => sum + sample.unknown, 0);
  return (
    <div class={error ? "network outdated" : "network"}>
      <div class="summary">
        <h1 class={tone} aria-live="polite">
          {headline}
        </h1>
        <p class="note">
          {counted(shards.length - 1, "shard")} and governance · {grouped(seats.filter(isServing).length)} of{" "}
          {counted(seats.length, "validator")} serving
          {unknown > 0 && ` · ${counted(unknown, "request")} lately ended as unknown`}
        </p>
      </div>
      <div class="column">
        <div class="charts">
          <Chart
            title="Transfers a second"
            samples={samples}
            marks={faults?.events}
            show={grouped}
            series={[
              { name: "network", of: (sample) => sample.transfers_per_s },
              { name: "this gateway", of: (sample) => sample.fares_per_s },
            ]}
          />
          <Chart
            title="Wait at this gateway"
            samples={samples}
            marks={faults?.events}
            show={millis}
            label={(ms) => (ms < 1000 ? `${ms} ms` : `${ms / 1000} s`)}
            logarithmic
            series={[
              { name: "median", of: (sample) => sample.p50_ms },
              { name: "p99", of: (sample) => sample.p99_ms },
              { name: "longest", of: (sample) => sample.max_ms },
            ]}
          />
        </div>
        <Shards shards={shards} faults={faults} />
      </div>
      <div class="column">
        <AuditPanel bearer={access.bearer} />
        <Decisions governance={overview.governance} />
      </div>
    </div>
  );
}

/** The worst that there is to say. */
function summary(shards: Shard[]): [tone: string, headline: string] {
  const named = (some: Shard[], one: string, many: string) =>
    some.length === 1 ? `${titleOf(some[0]?.shard ?? "")} ${one}` : `${some.length} shards ${many}`;
  const stalled = shards.filter((shard) => shard.pace === "stalled");
  if (stalled.length > 0) return ["stalled", named(stalled, "has stalled", "have stalled")];
  const few = shards.filter(lacksQuorum);
  if (few.length > 0) return ["stalled", `${named(few, "has", "have")} fewer than five validators serving`];
  const misdated = shards.filter((shard) => shard.fault === "wrong-time");
  if (misdated.length > 0) return ["stalled", `${named(misdated, "has", "have")} the wrong time`];
  const refusing = shards.filter((shard) => shard.fault === "refusing");
  if (refusing.length > 0) return ["stalled", `${named(refusing, "refuses", "refuse")} transfers`];
  const short = shards.filter((shard) => !shard.seats.every(isServing));
  if (short.length > 0) return ["slow", `${named(short, "is", "are")} short of validators, and still finalizing`];
  return ["fast", "All shards are well"];
}
