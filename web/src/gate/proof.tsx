// A verified receipt, link by link from the genesis to the fare.

import * as sdk from "@ridgeline/sdk";
import { useState } from "preact/hooks";
import { clock, counted, grouped, shortened } from "../words.js";

export function Proof({ receipt, client, genesis }: { receipt: sdk.AnyReceipt; client: sdk.Client; genesis: string }) {
  const { anchor } = receipt;
  const { id, outcome } = sdk.settlementOf(receipt);
  const steps = ("transfer" in receipt ? receipt.proof : receipt.settlements[0]?.[1])?.outside.length ?? 0;
  const { header, certificate } = anchor.certified;
  const block = sdk.anchoredHeader(receipt);
  const isFast = certificate.statement.kind === "vote";
  const seats = certificate.signatures.map(([seat]) => seat);
  const links = [
    ["The genesis", genesis],
    [
      `The committee of shard ${header.shard}`,
      header.epoch === 0n ? "named by the genesis" : `of epoch ${header.epoch}, introduced by those before it`,
    ],
    [
      isFast ? "A fast certificate" : "A commit certificate",
      isFast ? "all 7 signed in one round" : `seats ${seats.join(", ")} signed in a second round`,
    ],
    [
      `Block ${grouped(block.height)}`,
      `${shortened(sdk.headerHash(block))} at ${clock(Number(block.time / 1000n))}` +
        (anchor.ancestor ? `, an ancestor of the certified block ${grouped(header.height)}` : ""),
    ],
    ["The settlement", steps === 0 ? "the only one in it" : `shown by a Merkle path of ${counted(steps, "step")}`],
    [
      `${subjectOf(receipt)}: ${outcome.kind}${outcome.kind === "denied" ? `, ${outcome.denial}` : ""}`,
      `its id is ${shortened(id)}`,
    ],
  ];
  return (
    <>
      <h3 class="fast">Verified in this browser</h3>
      <ol class="links">
        {links.map(([what, how]) => (
          <li key={what}>
            <b>{what}</b>
            <span class="note">{how}</span>
          </li>
        ))}
      </ol>
      <Forgery receipt={receipt} client={client} />
    </>
  );
}

function subjectOf(receipt: sdk.AnyReceipt): string {
  const action = "operation" in receipt ? receipt.operation.action : undefined;
  if (action?.kind === "authorize") return `A ${sdk.kindOf(action)} for up to ${grouped(action.limit)}`;
  if (action?.kind === "close") return "A close";
  if (action?.kind === "control") return "A change of the account's key or control";
  if (action?.kind === "import") return "An import of idempotency keys";
  return `A ${action?.close ? "capture" : "fare"} of ${sdk
    .legsOf(receipt)
    .map(({ amount }) => grouped(amount))
    .join(" + ")}`;
}

/** What a lying gateway would try: a true receipt, rewritten to be that of a fare that never ran. */
function forged(receipt: sdk.AnyReceipt): Uint8Array {
  const nonce = "00".repeat(16);
  if ("transfer" in receipt) {
    const transfer = { ...receipt.transfer, nonce };
    return sdk.encode(sdk.Receipt, {
      ...receipt,
      transfer,
      settlement: { ...receipt.settlement, id: sdk.transferId(transfer) },
    });
  }
  const copy = structuredClone({ ...receipt, operation: { ...receipt.operation, nonce } });
  sdk.settlementOf(copy).id = sdk.operationId(copy.operation);
  return sdk.encode(sdk.OperationReceipt, copy);
}

function Forgery({ receipt, client }: { receipt: sdk.AnyReceipt; client: sdk.Client }) {
  const [verdict, setVerdict] = useState("");
  const forge = () => {
    client.verifyAny(forged(receipt)).then(
      () => setVerdict("It was accepted. That is a bug: please report it."),
      (error: Error) => setVerdict(`Passed off as another fare's, it is refused: ${error.message}.`),
    );
  };
  return (
    <p class="forgery">
      <button type="button" class="quiet" onClick={forge}>
        Try to forge it
      </button>
      <span class="note">{verdict}</span>
    </p>
  );
}
