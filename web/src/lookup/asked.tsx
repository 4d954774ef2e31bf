// What the look-ups share.

import { type Client, type Patience, Unknown } from "@ridgeline/sdk";
import type { ComponentChildren } from "preact";
import { useEffect, useState } from "preact/hooks";
import { onceHeard } from "../api.js";
import { type Access, TokenForm } from "../token.js";
import { sentence, shortened } from "../words.js";
import { type Search, urlOf } from "./search.js";

const PATIENCE_MS = 15_000;

export interface Desk {
  client: Client;
  genesis: string;
  access: Access;
  search: Search;
  /** Q2: keeps what the client has seen for every later look-up. Call it before an answer is shown. */
  remember(): Promise<void>;
}

interface Props<T> {
  /** Only the first that is given counts. It is given up when this leaves the page. */
  ask(patience: Patience): Promise<T>;
  /** What a token needs for it. */
  scopes: string;
  access: Access;
  /** What is shown meanwhile. */
  waiting?: string;
  children(answer: T): ComponentChildren;
}

function whyNot(error: Error): string {
  if (!(error instanceof Unknown)) return error.message;
  if (error.code === "no-archive") return "this takes an archive, and this gateway has none";
  if (error.code === "archive-down") return "the archive does not answer";
  if (error.code === "behind") return "the archive is behind, and cannot tell yet";
  return error.message;
}

/** The answer, or why there is none. */
export function Asked<T>({ ask, scopes, access, waiting = "Asking…", children }: Props<T>) {
  const [state, setState] = useState<{ answer: T } | { error: Error }>();
  const [attempt, setAttempt] = useState({ ask });
  useEffect(() => {
    const stop = new AbortController();
    setState(undefined);
    const { signal } = stop;
    const fail = (error: Error) => signal.aborted || setState({ error });
    onceHeard(() => attempt.ask({ patienceMs: PATIENCE_MS, signal }), fail, signal).then(
      (answer) => setState({ answer }),
      fail,
    );
    return () => stop.abort();
  }, [attempt]);
  if (!state) return <p class="note">{waiting}</p>;
  if ("answer" in state) return <>{children(state.answer)}</>;
  const reason = state.error instanceof Unknown && state.error.reason;
  if (reason === "unauthorized") return <TokenForm scopes={scopes} {...access} />;
  return (
    <div class="controls">
      <p role="alert">{sentence(whyNot(state.error))}.</p>
      {reason && reason !== "no-archive" && (
        <button type="button" class="quiet" onClick={() => setAttempt({ ...attempt })}>
          Ask again
        </button>
      )}
    </div>
  );
}

/** An address or an id, which a click looks up. */
export function Link({ to, shown = to }: { to: string; shown?: string }) {
  return (
    <a href={urlOf({ q: to })} title={to}>
      <code>{shown}</code>
    </a>
  );
}

/** A browser gives a page no clipboard over plain HTTP. A click on an id in a heading selects it all the same. */
export function Copy({ text }: { text: string }) {
  const [word, setWord] = useState("Copy");
  const copy = async () => {
    setWord(
      await navigator.clipboard.writeText(text).then(
        () => "Copied",
        () => "Not allowed",
      ),
    );
    setTimeout(() => setWord("Copy"), 2_000);
  };
  return isSecureContext ? (
    <button type="button" class="quiet" onClick={copy}>
      {word}
    </button>
  ) : null;
}

export function ShortId({ id }: { id: string }) {
  return (
    <span class="id">
      <Link to={id} shown={shortened(id)} /> <Copy text={id} />
    </span>
  );
}

/** A refund's is the id of its fare. */
export function Reference({ text }: { text: string }) {
  return isId(text) ? <Link to={text} shown={shortened(text)} /> : <bdi>{text}</bdi>;
}

export const isId = (text: string): boolean => /^[0-9a-f]{64}$/i.test(text);

export function download(name: string, file: Blob): void {
  const href = URL.createObjectURL(file);
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
