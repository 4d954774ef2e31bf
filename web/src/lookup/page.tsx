// An account or a transfer. It asks the public API with the caller's own token, so the gateway decides what it shows.

import { type Client, parseAddress, ReadToken, Wallet } from "@ridgeline/sdk";
import { useState } from "preact/hooks";
import { connect } from "../connection.js";
import { Kept } from "../gate/kept.js";
import type { Access } from "../token.js";
import { Account } from "./account.js";
import { Asked, PATIENCE } from "./asked.js";
import { Transfer } from "./transfer.js";

function accountNamed(text: string, { genesis }: Client): string {
  const [, kind, number] = (genesis.derivedKeys && /^([wm])(\d{1,9})$/.exec(text)) || [];
  if (kind) return Wallet.demo(genesis, kind === "w" ? "wallet" : "merchant", Number(number)).address;
  if (!/^toll1/i.test(text)) throw new Error("expected an address (toll1…), or an id of 64 hexadecimal digits");
  return parseAddress(text);
}

/** By network. Over plain HTTP, or in a browser that keeps no data, this is all that the console has seen. */
const seen = new Map<string, ReadToken>();

/** Q2: tells the client all that the console has seen. The function passes on what it has seen since. */
async function sharingReadToken({ genesis: { network }, readToken }: Client): Promise<() => Promise<void>> {
  const kept = await Kept.open(network).catch(() => undefined);
  const share = async () => {
    seen.set(network, readToken.merge(seen.get(network) ?? new ReadToken()));
    await kept?.share(readToken);
  };
  await share();
  return share;
}

export function LookUpPage(access: Access) {
  const [typed, setTyped] = useState("");
  const [{ text, count }, setAsked] = useState({ text: "", count: 0 });
  const lookUp = (text: string) => {
    setTyped(text);
    setAsked({ text, count: count + 1 });
  };
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    lookUp(typed.trim());
  };
  const start = async () => {
    const connection = await connect(access.bearer, PATIENCE);
    const remember = await sharingReadToken(connection.client);
    return {
      ...connection,
      remember,
      account: /^[0-9a-f]{64}$/i.test(text) ? null : accountNamed(text, connection.client),
    };
  };
  return (
    <div class="column look-up">
      <form class="search" onSubmit={submit}>
        <input
          aria-label="Account or transfer"
          placeholder="An address or a transfer's id. On a demo network, also w0 or m0"
          value={typed}
          onInput={(event) => setTyped(event.currentTarget.value)}
          spellcheck={false}
          required
        />
        <button type="submit">Look up</button>
      </form>
      {text && (
        // With another token, nothing that the last one was shown stays.
        <Asked key={`${count} ${access.bearer}`} ask={start} scopes="balance:all,history:all" access={access}>
          {({ account, ...connection }) => {
            const desk = { ...connection, access, lookUp };
            return account ? <Account account={account} {...desk} /> : <Transfer id={text} {...desk} />;
          }}
        </Asked>
      )}
    </div>
  );
}
