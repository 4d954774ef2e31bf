// A gate's way to its merchant's `ridgeline refund-service`.

import { base64 } from "@scure/base";
import { encodeTransaction, idOf } from "../transaction.js";
import { costsNothing, Setback } from "./charge.js";
import type { Refunds } from "./reports.js";
import type { GateTerms } from "./terms.js";

const PATIENCE_MS = 10_000;

/** The gate takes its word, since it is the merchant's own, and has the key that would sign any proof. */
export function refundService(url: string, { bearer, refundsBearer, fetch: given }: GateTerms): Refunds {
  if (!/^https?:\/\//i.test(url.trim())) throw new TypeError(`\`refunds\` must begin with http or https: ${url}`);
  if (!refundsBearer || refundsBearer === bearer) {
    throw new TypeError("`refundsBearer` must be a token or a credential for the refund service alone");
  }
  const headers = { "content-type": "application/json", authorization: `Bearer ${refundsBearer.trim()}` };
  const path = new URL(`${url.trim().replace(/\/+$/, "")}/v1/unused-fares`);
  return async ({ fare, amount, receipt, attested }) => {
    const bytes = base64.encode(encodeTransaction(fare));
    const body = JSON.stringify({
      bytes,
      amount: amount?.toString(),
      receipt,
      attested: attested && base64.encode(attested),
    });
    const request = { method: "POST", headers, body, signal: AbortSignal.timeout(PATIENCE_MS) };
    const reply = await (given ?? fetch)(path, request).catch((error) => {
      throw new Setback(`the refund service gives no answer: ${error.cause ?? error}`);
    });
    const answer = Object(await reply.json().catch(() => undefined));
    // A proxy or a wrong URL may say 200 to anything.
    if (reply.status === 200 && answer.fare === idOf(fare) && costsNothing(answer.outcome)) return answer.outcome;
    const detail = JSON.stringify(answer.detail ?? null).slice(0, 300);
    throw new Setback(`the refund service has not settled it: it says ${reply.status}, and ${detail}`);
  };
}
