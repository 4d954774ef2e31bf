// What the look-up shows is all in its URL's fragment, which a browser sends to no server.

const PAGE = "#look-up";

/** Each names the cursor of its page. */
export type List = "history" | "sent" | "received";

/** `q` is an account or an id. `until` is the day from whose end the history goes back. */
export type Search = Partial<Record<"q" | "reference" | "until" | List, string>>;

export const isLookUpPage = (hash: string): boolean => hash.split("?", 1)[0] === PAGE;

export const searchIn = (hash: string): Search => Object.fromEntries(new URLSearchParams(hash.slice(PAGE.length)));

export const urlOf = (search: Search): string =>
  `${PAGE}?${new URLSearchParams(Object.entries(search).filter(([, value]) => value))}`;

export function go(search: Search): void {
  location.hash = urlOf(search);
}
