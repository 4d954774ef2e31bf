// What the look-ups share.

import { type Client, Unknown } from "@ridgeline/sdk";
import type { ComponentChildren } from "preact";
import { useEffect, useState } from "preact/hooks";
import { type Access, TokenForm } from "../token.js";
import { sentence } from "../words.js";

export const PATIENCE = { patienceMs: 15_000 };

export interface Desk {
  client: Client;
  genesis: string;
  access: Access;
  lookUp(text: string): void;
  /** Q2: keeps what the client has seen for every later look-up. Call it before an answer is shown. */
  remember(): Promise<void>;
}

interface Props<T> {
  /** Called once. */
  ask(): Promise<T>;
  /** What a token needs for it. */
  scopes: string;
  access: Access;
  children(answer: T): ComponentChildren;
}

/** The answer, or why there is none. */
export function Asked<T>({ ask, scopes, access, children }: Props<T>) {
  const [state, setState] = useState<{ answer: T } | { error: Error }>();
  const [firstAsk] = useState(() => ask);
  useEffect(() => {
    firstAsk().then(
      (answer) => setState({ answer }),
      (error) => setState({ error }),
    );
  }, [firstAsk]);
  if (!state) return <p class="note">Asking…</p>;
  if ("answer" in state) return <>{children(state.answer)}</>;
  const reason = state.error instanceof Unknown && state.error.reason;
  if (reason === "unauthorized") return <TokenForm scopes={scopes} {...access} />;
  const why = reason === "no-archive" ? "this takes an archive, and this gateway has none" : state.error.message;
  return <p role="alert">{sentence(why)}.</p>;
}

/** An address or an id, which a click looks up. */
export function Link({ to, shown = to, lookUp }: { to: string; shown?: string } & Pick<Desk, "lookUp">) {
  return (
    <button type="button" class="link" title={to} onClick={() => lookUp(to)}>
      <code>{shown}</code>
    </button>
  );
}
