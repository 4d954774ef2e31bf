// M6: the SDK takes the yes of Chromium's Ed25519, so that must accept nothing that ZIP-215 refuses.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { build } from "esbuild";
import { oddCases, type putToTheTest } from "../../sdk/typescript/test/odd-points.js";
import { ROOT, VECTORS, VERDICTS } from "../../sdk/typescript/test/repository.js";
import { NEEDS_CHROMIUM, Window } from "./browser.js";

declare const odd: { putToTheTest: typeof putToTheTest };

test("in Chromium the SDK judges signatures with odd points by ZIP-215", NEEDS_CHROMIUM, async (context) => {
  const window = await Window.open();
  context.after(() => window.close());
  const entryPoints = [join(ROOT, "sdk/typescript/test/odd-points.ts")];
  const { outputFiles } = await build({ entryPoints, bundle: true, globalName: "odd", write: false });
  // WebCrypto needs a secure origin. No request leaves the browser.
  await window.page.route("**/*", (route) => route.fulfill({ contentType: "text/html", body: "<title>odd</title>" }));
  await window.page.goto("https://console.invalid/");
  await window.page.addScriptTag({ content: outputFiles[0]?.text });
  const { accepted, ...wrong } = await window.page.evaluate(
    (cases) => odd.putToTheTest(cases),
    oddCases(VECTORS, VERDICTS),
  );
  context.diagnostic(`accepted: ${JSON.stringify(accepted)}`);
  assert.deepEqual(wrong, { wronglyAccepted: [], misjudged: [] });
});
