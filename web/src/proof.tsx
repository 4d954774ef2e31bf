// A verified receipt, link by link from the genesis to the fare.

import * as sdk from "@ridgeline/sdk";
import { useState } from "preact/hooks";
import { clock, counted, grouped, shortened } from "./words.js";

export function Proof({ receipt, client, genesis }: { receipt: sdk.Receipt; client: sdk.Client; genesis: string }) {
  const { transfer, settlement, proof, anchor } = receipt;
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
    [
      "Its record of this fare",
      proof.outside.length === 0
        ? "the only one in it"
        : `shown by a Merkle path of ${counted(proof.outside.length, "step")}`,
    ],
    [
      `${grouped(transfer.amount)} ${settlement.outcome.kind}`,
      `transfer ${shortened(settlement.id)}` +
        (settlement.balance === null ? "" : `, which leaves the card with ${grouped(settlement.balance)}`),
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

/** What a lying gateway would try: a true receipt, rewritten to be that of a larger fare. */
function Forgery({ receipt, client }: { receipt: sdk.Receipt; client: sdk.Client }) {
  const [verdict, setVerdict] = useState("");
  const forge = () => {
    const transfer = { ...receipt.transfer, amount: 10n * receipt.transfer.amount };
    const forged = { ...receipt, transfer, settlement: { ...receipt.settlement, id: sdk.transferId(transfer) } };
    client.verify(sdk.encode(sdk.Receipt, forged)).then(
      () => setVerdict("It was accepted. That is a bug: please report it."),
      (error: Error) => setVerdict(`Ten times the fare is refused: ${error.message}.`),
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
