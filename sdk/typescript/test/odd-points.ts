// The signatures on which implementations of Ed25519 differ. This runs in Node, and in a browser.

import {
  nodeAccepts,
  nodesPoolAccepts,
  prepareSignature,
  verifySignature,
  webCryptoAccepts,
} from "../src/signature.js";

export type Case = Record<"key" | "message" | "signature" | "verdict", string>;

/** The order of the base point. As `S` it fits the equation wherever 0 does, and must be refused. */
const L = `edd3f55c1a631258d69cf7a2def9de14${"00".repeat(15)}10`;

export function oddCases(vectors: { small_order_keys: string[] }, verdicts: { signatures: Case[] }): Case[] {
  const [points, message] = [vectors.small_order_keys, "07".repeat(32)];
  const pairs = points.flatMap((key) =>
    points.flatMap((r) => [
      { key, message, signature: r + "00".repeat(32), verdict: "ok" },
      { key, message, signature: r + L, verdict: "BadSignature" },
    ]),
  );
  return [...verdicts.signatures, ...pairs];
}

export async function putToTheTest(cases: Case[]) {
  const found = { wronglyAccepted: [] as Case[], misjudged: [] as Case[], accepted: { node: 0, webCrypto: 0, sdk: 0 } };
  for (const it of cases) {
    const signed = [it.key, it.message, it.signature] as const;
    const [node, webCrypto] = [nodeAccepts(...signed), await webCryptoAccepts(...signed)];
    const sdk = await prepareSignature(...signed)
      .then(() => verifySignature(...signed))
      .then(
        () => true,
        () => false,
      );
    if ((node || webCrypto || (await nodesPoolAccepts(...signed))) && it.verdict !== "ok")
      found.wronglyAccepted.push(it);
    if (sdk !== (it.verdict === "ok")) found.misjudged.push(it);
    found.accepted.node += Number(node);
    found.accepted.webCrypto += Number(webCrypto);
    found.accepted.sdk += Number(sdk);
  }
  return found;
}
