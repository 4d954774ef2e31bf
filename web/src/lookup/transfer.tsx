// A verified receipt: of a transfer or an operation that the archive has, or from a file.

import * as sdk from "@ridgeline/sdk";
import { Fragment } from "preact";
import { dated, grouped, sentence } from "../words.js";
import { expiryOf, limitOf } from "./account.js";
import { Asked, Copy, type Desk, download, Link, Reference } from "./asked.js";
import { urlOf } from "./search.js";

/** Far more than any receipt takes. */
const MOST_BYTES = 4 << 20;

export function Transfer({ id, ...desk }: Desk & { id: string }) {
  const { client, remember, access } = desk;
  return (
    <section class="panel" aria-label="Transfer">
      <h2>
        Transfer <code>{id}</code> <Copy text={id} />
      </h2>
      <Asked ask={(patience) => client.lookUp(id, patience).finally(remember)} scopes="history:ADDRESS" access={access}>
        {(receipt) => (receipt ? <Facts receipt={receipt} {...desk} /> : <p>The archive has nothing with this id.</p>)}
      </Asked>
    </section>
  );
}

/** Unlike `file.text()`, this heeds a byte order mark. */
function textOf(file: File): Promise<string> {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(String(reader.result));
    reader.onerror = () => reject(reader.error);
    reader.readAsText(file);
  });
}

export function SavedReceipt({ file, ...desk }: Desk & { file: File }) {
  const verify = async (patience: sdk.Patience) => {
    if (file.size > MOST_BYTES) throw new Error("this file is too large to be a receipt");
    return desk.client.verifyAny(await textOf(file), patience).catch((error) => {
      throw error instanceof sdk.Invalid ? new Error(`this file proves nothing: ${error.message}`) : error;
    });
  };
  return (
    <section class="panel" aria-label="Saved receipt">
      <h2>
        The receipt in <bdi>{file.name}</bdi>
      </h2>
      <Asked ask={(patience) => verify(patience).finally(desk.remember)} scopes="pay" access={desk.access}>
        {(receipt) => (
          <>
            <p>
              It is genuine. Its id is <Link to={sdk.settlementOf(receipt).id} />{" "}
              <Copy text={sdk.settlementOf(receipt).id} />
            </p>
            <Facts receipt={receipt} {...desk} />
          </>
        )}
      </Asked>
    </section>
  );
}

function summaryOf(action: sdk.Operation["action"]): string {
  switch (action.kind) {
    case "authorize":
      return `a ${sdk.kindOf(action)} of ${limitOf(action)}`;
    case "debit":
      return action.refund ? "a refund" : action.close ? "a capture" : "a debit";
    case "control":
      if (action.change.kind === "set-frozen") return action.change.isFrozen ? "a freeze" : "the end of a freeze";
      return `a new ${action.change.kind.slice("set-".length).replace("-", " ")}`;
    case "close":
      return "a close";
    case "import":
      return "an import of idempotency keys";
  }
}

function Facts({ receipt, client, genesis }: Desk & { receipt: sdk.AnyReceipt }) {
  const { shard, height, time } = sdk.anchoredHeader(receipt);
  const { id, outcome } = sdk.settlementOf(receipt);
  const action = "operation" in receipt ? receipt.operation.action : undefined;
  const under = action && ("card" in action ? action.card : "authorization" in action && action.authorization);
  const isFare = outcome.kind === "paid" && !(action && "refund" in action);
  const save = () => download(`${id}.json`, new Blob([client.save(receipt)], { type: "application/json" }));
  return (
    <>
      <dl>
        <dt>Outcome</dt>
        <dd>
          <b>{outcome.kind}</b>
          {outcome.kind === "denied" && `, as ${outcome.denial}`}
          {outcome.kind !== "paid" && outcome.kind !== "done" && ". It changed nothing"}
        </dd>
        {outcome.kind === "denied" && outcome.first && (
          <>
            <dt>A repeat of</dt>
            <dd>
              <Link to={outcome.first} />
            </dd>
          </>
        )}
        <dt>Kind</dt>
        <dd>{sentence(action ? summaryOf(action) : "a transfer")}</dd>
        {action?.kind === "authorize" && (
          <>
            <dt>Expires</dt>
            <dd>{expiryOf(action.until)}</dd>
          </>
        )}
        <dt>From</dt>
        <dd>
          <Link to={sdk.accountOf(receipt)} />
        </dd>
        {under && (
          <>
            <dt>{action?.kind === "close" ? "Closes" : "Under"}</dt>
            <dd>
              <Link to={under} />
            </dd>
          </>
        )}
        {action && "reference" in action && (
          <>
            <dt>Reference</dt>
            <dd>
              <Reference text={action.reference || "–"} />
            </dd>
          </>
        )}
        {[...sdk.legsOf(receipt).entries()].map(([leg, { payee, amount, reference }]) => (
          <Fragment key={leg}>
            <dt>To</dt>
            <dd>
              <Link to={payee} />
            </dd>
            <dt>Amount</dt>
            <dd>
              <b>{grouped(amount)}</b>{" "}
              {isFare && amount > 0n && <a href={urlOf({ q: payee, reference: id })}>Find its refunds</a>}
            </dd>
            <dt>Reference</dt>
            <dd>
              <Reference text={reference || "–"} />
            </dd>
          </Fragment>
        ))}
        <dt>Block</dt>
        <dd>
          {grouped(height)} of shard {sdk.shardName(shard)}, dated {dated(time)}
        </dd>
      </dl>
      <div class="controls">
        <button type="button" class="quiet" onClick={save}>
          Save the receipt
        </button>
        <p class="note">Its receipt was verified in this browser, against the genesis {genesis}.</p>
      </div>
    </>
  );
}
