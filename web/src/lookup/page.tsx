// The support desk. It asks the public API with the caller's own token, so the gateway decides what it shows.

import { type Client, type Patience, parseAddress, ReadToken, Wallet } from "@ridgeline/sdk";
import { useState } from "preact/hooks";
import { connect } from "../connection.js";
import { Kept } from "../gate/kept.js";
import type { Access } from "../token.js";
import { Account } from "./account.js";
import { Asked, isId } from "./asked.js";
import { ByReference, History } from "./lists.js";
import { go, type Search, searchIn, urlOf } from "./search.js";
import { Statement } from "./statement.js";
import { SavedReceipt, Transfer } from "./transfer.js";

function accountNamed(text: string, { genesis }: Client): string {
  const [, kind, number] = (genesis.derivedKeys && /^([wm])(\d{1,9})$/.exec(text)) || [];
  if (kind) return Wallet.demo(genesis, kind === "w" ? "wallet" : "merchant", Number(number)).address;
  if (!/^toll1/i.test(text)) {
    const advice = "To find a reference, give its payer's or payee's address too";
    throw new Error(`expected an address (toll1…), or an id of 64 hexadecimal digits. ${advice}`);
  }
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

export function LookUpPage({ hash, ...access }: Access & { hash: string }) {
  const search = searchIn(hash);
  const { q = "", reference = "" } = search;
  /** It counts up to have the same thing asked anew. */
  const [round, setRound] = useState(0);
  const [checked, setChecked] = useState<{ file: File; hash: string }>();
  const file = checked?.hash === hash ? checked.file : undefined;

  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    const typed = Object.fromEntries(new FormData(event.currentTarget as HTMLFormElement)) as Required<Search>;
    const next = { q: typed.q.trim(), reference: isId(typed.q.trim()) ? "" : typed.reference };
    setChecked(undefined);
    if (urlOf(next) === hash) setRound(round + 1);
    else go(next);
  };
  const check = ({ currentTarget: input }: { currentTarget: HTMLInputElement }) => {
    const [file] = input.files ?? [];
    go({});
    setChecked(file && { file, hash: urlOf({}) });
    setRound(round + 1);
    input.value = "";
  };
  const start = async (patience: Patience) => {
    const connection = await connect(access.bearer, patience);
    const remember = await sharingReadToken(connection.client);
    return { ...connection, remember, account: file || isId(q) ? null : accountNamed(q, connection.client) };
  };
  return (
    <div class="column look-up">
      <form key={`${q} ${reference}`} class="search" onSubmit={submit}>
        <input
          name="q"
          aria-label="Account or transfer"
          placeholder="An address or a transfer's id"
          defaultValue={q}
          spellcheck={false}
          autocapitalize="none"
          required
        />
        <input
          name="reference"
          aria-label="Reference"
          placeholder="Reference (optional)"
          defaultValue={reference}
          spellcheck={false}
          autocapitalize="none"
        />
        <button type="submit">Look up</button>
      </form>
      <div class="controls">
        <label>
          Or check a saved receipt
          <input type="file" onChange={check} />
        </label>
      </div>
      {(q || file) && (
        // With another token, nothing that the last one was shown stays.
        <Asked
          key={`${round} ${q} ${reference} ${access.bearer}`}
          ask={start}
          scopes="balance:all,history:all"
          access={access}
        >
          {({ account, ...connection }) => {
            const desk = { ...connection, access, search };
            if (file) return <SavedReceipt file={file} {...desk} />;
            if (!account) return <Transfer id={q.toLowerCase()} {...desk} />;
            return reference ? (
              <>
                <ByReference list="sent" reference={reference} account={account} {...desk} />
                <ByReference list="received" reference={reference} account={account} {...desk} />
                <p class="note">
                  A card's debit that was declined or denied is found only by its id. Or see{" "}
                  <a href={urlOf({ q })}>the whole account</a>.
                </p>
              </>
            ) : (
              <>
                <Account account={account} {...desk} />
                <Statement account={account} {...desk} />
                <History account={account} {...desk} />
              </>
            );
          }}
        </Asked>
      )}
    </div>
  );
}
