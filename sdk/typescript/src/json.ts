// JSON whose numbers may not fit a double.

/** A string, with its colon if it is a name; or a number. */
const TOKEN = /"[^"\\]*(?:\\.[^"\\]*)*"(\s*:)?|(-?\d[\d.eE+-]*)/g;

/** Every number comes as its text. */
export function parseExactly(text: string) {
  return JSON.parse(text.replace(TOKEN, (token, _, number) => (number === undefined ? token : `"${number}"`)));
}

/** Those that are repeated too, which a parser drops. */
export function countNames(text: string): number {
  return [...text.matchAll(TOKEN)].filter(([, colon]) => colon !== undefined).length;
}

/** As `JSON.stringify` with an indent of 2, which takes no bigint. */
export function formatExactly(value: unknown, indent = ""): string {
  if (typeof value === "bigint") return String(value);
  if (typeof value !== "object" || value === null) return JSON.stringify(value);
  const [isList, inner] = [Array.isArray(value), `${indent}  `];
  const lines = Object.entries(value)
    .filter(([, item]) => item !== undefined)
    .map(([name, item]) => `${inner}${isList ? "" : `"${name}": `}${formatExactly(item, inner)}`);
  const body = lines.length === 0 ? "" : `\n${lines.join(",\n")}\n${indent}`;
  return isList ? `[${body}]` : `{${body}}`;
}
