// The SDK's client, for the pages that verify what the gateway says.

import { Client, type Patience } from "@ridgeline/sdk";
import { call, GATEWAY } from "./api.js";
import { shortened } from "./words.js";

/** `genesis` says which one it trusts, and why. */
export async function connect(bearer: string, patience: Patience): Promise<{ client: Client; genesis: string }> {
  const linked = new URLSearchParams(location.search).get("genesis");
  const pinned = linked ?? (await call<{ hash: string }>("GET", "v1/genesis", "")).hash;
  const client = await Client.connect(pinned, { gateways: GATEWAY, bearer }, patience);
  const source = linked
    ? "pinned by the link that you opened"
    : "taken on the gateway's word, since your link pins none";
  return { client, genesis: `${shortened(pinned)}, ${source}` };
}
