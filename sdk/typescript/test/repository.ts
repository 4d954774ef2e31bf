// Where things are, wherever the compiler has put this file.

import { existsSync, readFileSync } from "node:fs";
import { dirname, join, resolve } from "node:path";
import { fileURLToPath } from "node:url";

function above(folder: string): string {
  return existsSync(join(folder, "Cargo.lock")) || folder === "/" ? folder : above(dirname(folder));
}

export const ROOT = above(fileURLToPath(import.meta.url));
export const TARGET = resolve(ROOT, process.env.CARGO_TARGET_DIR ?? "target");

export const VECTORS = JSON.parse(readFileSync(join(ROOT, "crates/protocol/tests/vectors.json"), "utf8"));
export const VERDICTS = JSON.parse(readFileSync(join(ROOT, "crates/client/tests/verdicts.json"), "utf8"));
export const CASES = JSON.parse(readFileSync(join(ROOT, "crates/client/tests/cases.json"), "utf8"));
